// Runs what the operator asks for, and says how it went.

import { createElement, getElement } from "./dom.js";
import { formatError } from "./format.js";
import { readBlob } from "./hubs.js";

const noticeDurationsMs = { good: 4000, warning: 4000, critical: 15_000 };
const maxNoticeCount = 3;

/** @param {string} message @param {keyof typeof noticeDurationsMs} severity */
export function showNotice(message, severity) {
  const notices = getElement("notices");
  const notice = createElement("p", { className: `notice ${severity}`, onclick: () => notice.remove() }, message);
  [...notices.children].find((earlier) => earlier.textContent === message)?.remove();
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

/** Returns the text of a form's named fields. A checkbox is present only if it is checked. @param {string} id */
export function readFields(id) {
  return Object.fromEntries([...new FormData(getElement(id, HTMLFormElement))].map(([name, value]) => [name, String(value).trim()]));
}

/** Passes action the form's fields. @param {string} id @param {(fields: Record<string, string>) => Promise<string | void>} action */
export function handleSubmit(id, action) {
  const form = getElement(id, HTMLFormElement);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runExclusively(form, () => action(readFields(id)));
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

/**
 * Returns a JSON body with the keys of values and, in base64, the file chosen in each input, whose encoding only the hub interprets.
 * It converts in slices, because converting a million seats at once would freeze the page for a second.
 * @param {Record<string, string>} inputIDs by key
 * @param {object} values at least one
 */
export async function encodeUpload(inputIDs, values) {
  const sliceSize = 3 << 18; // A multiple of three bytes has no padding.
  /** @type {BlobPart[]} */
  const parts = ["{"];
  for (const [key, id] of Object.entries(inputIDs)) {
    const file = getElement(id, HTMLInputElement).files?.[0];
    if (!file) throw new Error("Choose every file first");
    parts.push(`"${key}":"`);
    for (let start = 0; start < file.size; start += sliceSize) parts.push(new Blob([await readBase64(file.slice(start, start + sliceSize))]));
    parts.push('",');
  }
  return new Blob([...parts, JSON.stringify(values).slice(1)], { type: "application/json" });
}

/** @param {Blob} blob one without a media type @returns {Promise<string>} */
function readBase64(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1]);
    reader.onerror = () => reject(new Error("The file has changed or cannot be read. Choose it again."));
    reader.readAsDataURL(blob);
  });
}
