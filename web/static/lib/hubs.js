// Sends requests to whichever hub answers. It starts with the one that served the page.

import { getToken, requestToken } from "./session.js";

/**
 * @typedef {object} RequestOptions
 * @property {string} [method]
 * @property {unknown} [body] a Blob, or a value to send as JSON
 * @property {number} [hedgeDelayMs] how long to wait for one hub before asking the next as well
 * @property {number} [timeoutMs] the limit for all attempts together
 */

const retryDelayMs = 100;
const readOptions = { hedgeDelayMs: 500, timeoutMs: 4000 };
const commandOptions = { hedgeDelayMs: 200, timeoutMs: 5000 };
/** Options for an upload or an export, which is too large to send to two hubs at once. */
export const bulkOptions = { hedgeDelayMs: 120_000, timeoutMs: 120_000 };

let origins = [location.origin];
let currentOrigin = location.origin;
/** A function for each unfinished request that makes it fail. @type {Set<() => void>} */
const pendingRequests = new Set();

/** A reply whose status is not a success. */
export class ResponseError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Reports whether another hub or another attempt would give the same error. @param {unknown} error */
function isFinal(error) {
  return error instanceof ResponseError && error.status < 500 && error.status !== 429;
}

/** Learns the addresses of the other hubs. @param {API.Cluster} cluster */
export function setHubs(cluster) {
  origins = [...new Set([location.origin, ...cluster.nodes.flatMap((node) => node.api_url ?? [])])];
}

export function getCurrentOrigin() {
  return currentOrigin;
}

/** Moves to the next hub, if origin is still the current one. @param {string} origin */
export function leaveOrigin(origin) {
  if (origin === currentOrigin) currentOrigin = origins[(origins.indexOf(origin) + 1) % origins.length];
}

/**
 * Makes one attempt at one URL, and returns once the headers of a success have arrived.
 * @param {string} url
 * @param {RequestInit} [init]
 */
export async function fetchOnce(url, init = {}) {
  const token = getToken();
  const response = await fetch(url, { ...init, cache: "no-store", headers: { ...init.headers, Authorization: `Bearer ${token}` } });
  if (response.ok) return response;
  // The demo's own paths, which are the only relative ones, also refuse a valid reader token.
  if (response.status === 401 && !url.startsWith("/")) requestToken(token, "The hub refused that token.");
  if (response.status === 403) requestToken(token, "That needs the operator token. Press Escape to keep watching.");
  /** @type {{detail?: string, errors?: {location?: string, message: string}[]}} */
  const problem = await response.json().catch(() => ({}));
  const causes = (problem.errors ?? []).map((cause) => [cause.location, cause.message].filter(Boolean).join(": "));
  throw new ResponseError(response.status, [problem.detail ?? `The hub answered with status ${response.status}`, ...causes].join("; "));
}

/** @param {RequestOptions} options @returns {RequestInit} */
function createRequestInit({ method = "GET", body }) {
  if (method === "GET") return {};
  // Every attempt carries the same key, so a command takes effect once however many hubs get it.
  const headers = { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  if (body === undefined) return { method, headers };
  if (body instanceof Blob) return { method, headers: { ...headers, "Content-Type": body.type || "application/octet-stream" }, body };
  return { method, headers: { ...headers, "Content-Type": "application/json" }, body: JSON.stringify(body) };
}

/** Tells the hub how late an attempt of a command is, so that it still recognises a double press. @param {RequestInit} init @param {number} createdAt */
function addRequestAge(init, createdAt) {
  return init.method ? { ...init, headers: { ...init.headers, "Request-Age-Ms": String(Math.floor(performance.now() - createdAt)) } } : init;
}

/**
 * Returns the first complete success of any hub, which becomes the current one.
 * @template T
 * @param {string} path
 * @param {RequestOptions & {hedgeDelayMs: number, timeoutMs: number}} options
 * @param {(response: Response) => Promise<T>} readBody
 * @returns {Promise<T>}
 */
function sendRequest(path, options, readBody) {
  const controller = new AbortController();
  const init = { ...createRequestInit(options), signal: controller.signal };
  const createdAt = performance.now();
  const firstOrigin = currentOrigin;
  const idleOrigins = [...new Set([firstOrigin, ...origins])];
  const maxAttemptCount = init.method && options.hedgeDelayMs < options.timeoutMs ? Infinity : idleOrigins.length;
  let startedCount = 0;
  let failedCount = 0;
  let hedgeTimer = 0;
  let timeoutTimer = 0;
  /** @type {Error} */
  let failure = new Error("No hub answered");
  let cancel = () => {};
  return new Promise((resolve, reject) => {
    cancel = () => reject(failure);
    pendingRequests.add(cancel);
    const startAttempt = () => {
      clearTimeout(hedgeTimer);
      const origin = startedCount < maxAttemptCount && !controller.signal.aborted && idleOrigins.shift();
      if (!origin) return;
      startedCount++;
      hedgeTimer = setTimeout(startAttempt, options.hedgeDelayMs);
      fetchOnce(origin + path, addRequestAge(init, createdAt)).then(readBody).then((body) => {
        if (currentOrigin === firstOrigin) currentOrigin = origin;
        resolve(body);
      }, (error) => {
        if (error instanceof ResponseError) failure = error;
        if (isFinal(error) || ++failedCount === maxAttemptCount) return reject(failure);
        idleOrigins.push(origin);
        setTimeout(startAttempt, startedCount < origins.length ? 0 : retryDelayMs);
      });
    };
    timeoutTimer = setTimeout(cancel, options.timeoutMs);
    startAttempt();
  }).finally(() => {
    clearTimeout(hedgeTimer);
    clearTimeout(timeoutTimer);
    pendingRequests.delete(cancel);
    controller.abort();
  });
}

/** Frees the browser's connections, all of which can be waiting for a cluster that has no quorum. */
export function cancelRequests() {
  for (const cancel of pendingRequests) cancel();
}

/** @param {string} path @param {RequestOptions} [options] @returns {Promise<any>} */
export function readJSON(path, options) {
  return sendRequest(path, { ...readOptions, ...options }, (response) => response.json());
}

/** Like readJSON, but returns undefined for status 404. @param {string} path @returns {Promise<any>} */
export async function readOptionalJSON(path) {
  try {
    return await readJSON(path);
  } catch (error) {
    if (error instanceof ResponseError && error.status === 404) return undefined;
    throw error;
  }
}

/** @param {string} path @param {RequestOptions} [options] */
export function readBlob(path, options) {
  return sendRequest(path, { ...bulkOptions, ...options }, (response) => response.blob());
}

/**
 * Sends a request that changes state, and retries it until its timeout.
 * @param {string} method @param {string} path @param {unknown} [body] @param {RequestOptions} [options]
 * @returns {Promise<any>}
 */
export async function sendCommand(method, path, body, options) {
  try {
    return await sendRequest(path, { ...commandOptions, ...options, method, body },
      async (response) => (response.status === 204 ? undefined : response.json()));
  } catch (error) {
    if (isFinal(error) || !(error instanceof Error)) throw error;
    throw new Error(`Not confirmed, and may still take effect. ${error.message}`, { cause: error });
  }
}
