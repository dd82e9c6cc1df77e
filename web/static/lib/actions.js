// Runs what the operator asks for, and says how it went.

import { createElement, getElement } from "./dom.js";
import { formatError } from "./format.js";
import { readBlob } from "./hubs.js";

const noticeDurationsMs = { good: 4000, critical: 15_000 };
const maxNoticeCount = 3;

/** @param {string} message @param {"good" | "critical"} severity */
function showNotice(message, severity) {
  const notices = getElement("notices");
  const notice = createElement("p", { className: `notice ${severity}`, onclick: () => notice.remove() }, message);
  notices.append(notice);
  if (notices.children.length > maxNoticeCount) notices.firstElementChild?.remove();
  setTimeout(() => notice.remove(), noticeDurationsMs[severity]);
}

/** Runs action, and shows the message that it returns or the error that it throws. @param {() => Promise<string | void>} action */
export async function runAction(action) {
  try {
    const message = await action();
    if (message) showNotice(message, "good");
  } catch (error) {
    showNotice(formatError(error), "critical");
  }
}

/** Runs action unless element is still busy with the previous one. @param {Element} element @param {() => Promise<string | void>} action */
async function runExclusively(element, action) {
  if (element.ariaBusy) return;
  element.ariaBusy = "true";
  await runAction(action);
  element.ariaBusy = null;
}

/** @param {string} id @param {() => Promise<string | void>} action */
export function handleClick(id, action) {
  const button = getElement(id);
  button.addEventListener("click", () => runExclusively(button, action));
}

/** Passes action the text of the form's named fields. @param {string} id @param {(fields: Record<string, string>) => Promise<string | void>} action */
export function handleSubmit(id, action) {
  const form = getElement(id, HTMLFormElement);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
    runExclusively(form, () => action(fields));
  });
}

/** Runs action for a file as soon as it is chosen. @param {string} id @param {(file: File) => Promise<string | void>} action */
export function handleFileChoice(id, action) {
  const input = getElement(id, HTMLInputElement);
  input.addEventListener("change", () => {
    const file = input.files?.[0];
    input.value = ""; // Choosing the same file again must fire another event.
    if (file) runAction(() => action(file));
  });
}

/** Asks before something that the audience would see or that cannot be undone. @param {string} verb @param {string} consequence @returns {Promise<boolean>} */
export function confirmAction(verb, consequence) {
  const dialog = createElement("dialog", { id: "confirmation" },
    createElement("form", { method: "dialog" },
      createElement("h2", {}, `${verb}?`),
      createElement("p", { className: "hint" }, consequence),
      createElement("div", { className: "actions" },
        createElement("button", {}, "Cancel"),
        createElement("button", { id: "confirm", className: "danger", value: "confirm" }, verb))));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => {
    dialog.remove();
    resolve(dialog.returnValue === "confirm");
  }));
}

/** Saves a reply as a file, byte for byte. @param {string} path @param {string} fileName @param {string} [method] */
export async function downloadFile(path, fileName, method) {
  const href = URL.createObjectURL(await readBlob(path, { method }));
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Returns the bytes of the chosen file in base64, so that only the hub interprets its encoding. @param {string} id @returns {Promise<string>} */
export function readChosenFile(id) {
  const file = getElement(id, HTMLInputElement).files?.[0];
  return new Promise((resolve, reject) => {
    if (!file) return reject(new Error("Choose a file first"));
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file.slice()); // A slice has no media type, which could contain a comma.
  });
}
