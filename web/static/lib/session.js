// Keeps the bearer token for this tab, and asks for one when a hub refuses it.

import { createElement } from "./dom.js";

const storageKey = "serinth-token";

// A header can hold only visible ASCII, and fetch would report anything else as a network failure.
const input = createElement("input", { id: "token", type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autocomplete: "off" });
const explanation = createElement("p", { className: "hint" });
const dialog = createElement("dialog", { id: "sign-in" },
  createElement("form", { method: "dialog", onsubmit: () => sessionStorage.setItem(storageKey, input.value.trim()) },
    createElement("h2", {}, "Sign in"),
    explanation,
    createElement("label", {}, "Token", input),
    createElement("div", { className: "actions" }, createElement("button", { className: "primary" }, "Sign in"))));
document.body.append(dialog);

// A fragment is never sent to a server. It is removed so that the address bar does not show the token.
const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkedToken) {
  sessionStorage.setItem(storageKey, linkedToken);
  history.replaceState(null, "", location.pathname + location.search);
}

export function getToken() {
  return sessionStorage.getItem(storageKey) ?? "";
}

export function isSigningIn() {
  return dialog.open;
}

/** Opens the sign-in dialog, unless the token has changed since. @param {string} refusedToken @param {string} reason */
export function requestToken(refusedToken, reason) {
  if (dialog.open || refusedToken !== getToken()) return;
  explanation.textContent = reason;
  input.value = "";
  dialog.showModal();
}

if (!getToken()) requestToken("", "Paste the operator token to run the show, or the reader token to watch it.");
