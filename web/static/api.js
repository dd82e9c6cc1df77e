// Requests to the hub that served the page.

const tokenKey = "serinth-token";
const requestTimeoutMs = 10_000;

/** A response whose status is not a success. */
export class ResponseError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Stores the token for this tab. @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(tokenKey, token.trim());
}

/** Moves a token from the URL's fragment, which is never sent to a server, out of the address bar. */
export function takeTokenFromLocation() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    setToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

/** @param {string} path @returns {Promise<Response>} */
export async function sendRequest(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey) ?? ""}` },
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({}));
    throw new ResponseError(response.status, problem.detail ?? `${path} returned status ${response.status}`);
  }
  return response;
}

/** @param {string} path @returns {Promise<any>} */
export async function readJSON(path) {
  return (await sendRequest(path)).json();
}

/** @param {string} path @returns {Promise<ArrayBuffer>} */
export async function readBytes(path) {
  return (await sendRequest(path)).arrayBuffer();
}
