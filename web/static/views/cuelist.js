// The running show's cue list. Selecting a cue fires nothing; only its "Go to" button does.

import { handleClick } from "../lib/actions.js";
import { createElement, getElement, handleButtonGroup, setText } from "../lib/dom.js";
import { formatCueSummary } from "../lib/format.js";
import { playback, sendPlaybackCommand, show } from "./state.js";

const list = getElement("cue-list");
let selectedNumber = "";
let markedPosition = "";

/** Returns the row of a cue in the live list or the editor's. @param {API.Cue} cue @param {string} value */
export function createCueRow(cue, value) {
  return createElement("button", { type: "button", className: "cue", value },
    createElement("span", { className: "cue-number" }, cue.number),
    createElement("span", { className: "cue-label" }, cue.label || "Untitled"),
    createElement("span", { className: "cue-summary" }, formatCueSummary(cue)));
}

/** @param {string} number */
function selectCue(number) {
  selectedNumber = number;
  for (const row of list.querySelectorAll("button")) row.ariaPressed = String(row.value === number);
  setText("go-to", number ? `Go to cue ${number}` : "Go to cue");
  getElement("go-to", HTMLButtonElement).disabled = !number;
}

function markPosition() {
  const { current, next } = playback.get() ?? {};
  const position = JSON.stringify([current?.number, next?.number]);
  if (position === markedPosition) return;
  markedPosition = position;
  for (const row of list.querySelectorAll("button")) {
    row.classList.toggle("current", row.value === current?.number);
    row.classList.toggle("next", row.value === next?.number);
  }
  for (const selector of [".next", ".current"]) list.querySelector(selector)?.scrollIntoView({ block: "nearest" });
}

show.subscribe((loaded) => {
  setText("show-name", loaded?.name ?? "Cue list");
  list.replaceChildren(...(loaded?.cues ?? []).map((cue) => createCueRow(cue, cue.number ?? "")));
  markedPosition = "";
  selectCue("");
  markPosition();
});
playback.subscribe(markPosition);
handleButtonGroup("cue-list", (number) => selectCue(number === selectedNumber ? "" : number));
handleClick("go-to", async () => {
  await sendPlaybackCommand("POST", "goto", { number: selectedNumber });
  selectCue("");
});
