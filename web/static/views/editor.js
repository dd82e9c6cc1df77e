// Edits a draft of the show. Nothing reaches the hub until the operator saves.

import { confirmAction, downloadFile, handleClick, handleFileChoice, handleSubmit, runAction } from "../lib/actions.js";
import { getElement, handleButtonGroup, setSelectedButton, setText, updateChildren } from "../lib/dom.js";
import { createFields } from "../lib/fields.js";
import { readJSON, sendCommand } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { collapseCue, expandCue, showCueForm } from "./cueform.js";
import { createCueRow } from "./cuelist.js";
import { mediaNames } from "./media.js";
import { playback, refreshPlayback, sendPlaybackCommand, show } from "./state.js";

/** @type {import("../lib/fields.js").Field[]} */
const showFields = [
  { key: "name", label: "Show name", type: "text", isWide: true },
  { key: "min_go_interval", label: "Double-GO guard (s)", type: "number", hint: "0.3" },
];

/** @type {API.Show} */
let draft = { name: "", cues: [] };
let selectedIndex = 0;
/** The number of edits that the hub does not have. */
let editCount = 0;
/** @type {API.Effect[]} */
let effects = [];

function showDraftList() {
  updateChildren(getElement("draft-list"), draft.cues.map((cue, index) =>
    Object.assign(createCueRow(cue, String(index)), { ariaPressed: String(index === selectedIndex) })));
  const isOutdated = (show.get()?.version ?? 0) > (draft.version ?? 0);
  const unsavedState = isOutdated ? "Someone else has saved the show since you began" : "Unsaved changes";
  setText("draft-state", editCount > 0 ? unsavedState : draft.version ? `Version ${draft.version} is on the hub` : "No show is loaded");
  getElement("draft-state").classList.toggle("warning", editCount > 0);
  for (const id of ["save-show", "revert-show"]) getElement(id, HTMLButtonElement).disabled = editCount === 0;
}

function recordEdit() {
  editCount++;
  showDraftList();
}

/** @param {number} index */
function selectCue(index) {
  selectedIndex = Math.max(0, Math.min(index, draft.cues.length - 1));
  setSelectedButton("draft-list", String(selectedIndex));
  const cue = draft.cues[selectedIndex];
  if (cue) showCueForm(getElement("cue-form"), cue, effects, recordEdit);
  else getElement("cue-form").replaceChildren();
  showDraftList();
}

function resetDraft() {
  const loaded = structuredClone(show.get()) ?? { name: "New show", cues: [] };
  [draft, editCount] = [{ ...loaded, cues: loaded.cues.map(expandCue) }, 0];
  getElement("show-fields").replaceChildren(createFields(showFields, draft, recordEdit));
  selectCue(selectedIndex);
}

/** Inserts cue after the selected one, with a number that no other has. @param {API.Cue} cue */
function insertCue(cue) {
  const highestNumber = draft.cues.reduce((highest, { number }) => Math.max(highest, Math.floor(Number(number)) || 0), 0);
  draft.cues.splice(selectedIndex + 1, 0, { ...cue, number: String(highestNumber + 1) });
  selectCue(selectedIndex + 1);
}

/** @param {number} step */
function moveCue(step) {
  if (!draft.cues[selectedIndex + step]) return;
  draft.cues.splice(selectedIndex + step, 0, ...draft.cues.splice(selectedIndex, 1));
  selectCue(selectedIndex + step);
}

/** @type {Record<string, () => void>} */
const listOperations = {
  add: () => insertCue({ layers: [{ effect: "solid" }] }),
  copy: () => insertCue(structuredClone(draft.cues[selectedIndex])),
  up: () => moveCue(-1),
  down: () => moveCue(1),
  delete: () => {
    draft.cues.splice(selectedIndex, 1);
    selectCue(selectedIndex);
  },
};

async function saveShow() {
  const savedEditCount = editCount;
  // The draft's version makes the hub refuse it if someone else has saved since.
  /** @type {API.Playback} */
  const status = await sendCommand("PUT", "/v1/show", { ...draft, cues: draft.cues.map(collapseCue) });
  draft.version = status.show_version;
  editCount -= savedEditCount;
  showDraftList();
  refreshPlayback();
  return "The show is saved";
}

/** @param {File} file */
async function importShow(file) {
  if ((show.get() || editCount > 0) && !(await confirmAction("Replace the show", `${file.name} replaces the cue list and any unsaved changes.`))) return;
  await sendCommand("PUT", "/v1/show.yaml", new Blob([file], { type: "application/yaml" }));
  resetDraft();
  refreshPlayback();
  return `Loaded ${file.name}`;
}

async function fireSelectedCue() {
  if (!draft.cues[selectedIndex] || !(await confirmAction("Fire on the crowd", "The audience sees this look at once. The cue list does not move."))) return;
  const { layers, exclusive, fade } = draft.cues[selectedIndex];
  await sendCommand("POST", "/v1/cues", { layers, exclusive, fade });
}

async function switchFlashLimiter() {
  const on = !playback.get()?.flash_limiter;
  if (!on && !(await confirmAction("Switch the limiter off", "More than three large flashes a second can cause seizures."))) return;
  await sendPlaybackCommand("PUT", "flash-limiter", { on });
}

startPolling("effects", 1000, async () => {
  effects = (await readJSON("/v1/effects")).effects;
  selectCue(selectedIndex);
}, () => effects.length === 0);
show.subscribe((loaded) => (editCount > 0 || (loaded && loaded.version === draft.version) ? showDraftList() : resetDraft()));
mediaNames.subscribe(() => selectCue(selectedIndex));
playback.subscribe((status) => setText("flash-limiter", `Flash limiter: ${status?.flash_limiter === false ? "off" : "on"}`));
handleButtonGroup("draft-list", (index) => selectCue(Number(index)));
handleButtonGroup("list-operations", (name) => {
  if (draft.cues.length === 0 && name !== "add") return;
  listOperations[name]();
  recordEdit();
});
handleSubmit("show-form", saveShow);
getElement("revert-show").addEventListener("click", () => runAction(async () => {
  if (await confirmAction("Discard changes", "The editor returns to the show that is on the hub.")) resetDraft();
}));
handleFileChoice("show-file", importShow);
handleClick("export-show", () => downloadFile("/v1/show.yaml", "show.yaml"));
handleClick("fire-cue", fireSelectedCue);
handleClick("flash-limiter", switchFlashLimiter);
addEventListener("beforeunload", (event) => editCount > 0 && event.preventDefault());
