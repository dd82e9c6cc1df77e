// GO, BACK, stop, the grand master and blackout, which are visible in every view.

import { runAction, showNotice } from "../lib/actions.js";
import { getElement, setText } from "../lib/dom.js";
import { frameRate } from "../lib/format.js";
import { playback, sendPlaybackCommand, show, view } from "./state.js";

const defaultMinGoIntervalSeconds = 0.3;
const master = getElement("master", HTMLInputElement);
let isSendingMaster = false;
let lastPress = { name: "", pressedAt: 0 };

/**
 * Sends a press, unless it doubles the previous one. The hubs check that too, but cannot tell how long a stalled hub or network has delayed it.
 * @param {"go" | "back" | "stop"} name @param {number} pressedAt in milliseconds @param {object} body
 */
async function sendPress(name, pressedAt, body) {
  const intervalMs = 1000 * (show.get()?.min_go_interval ?? defaultMinGoIntervalSeconds);
  if (name !== "stop" && name === lastPress.name && pressedAt - lastPress.pressedAt < intervalMs) {
    return showNotice(`${name.toUpperCase()} was pressed twice, and the second press was ignored.`, "warning");
  }
  lastPress = { name, pressedAt };
  await sendPlaybackCommand("POST", name, body);
}

/**
 * The action of each button, by id. GO and BACK name the cue on the screen, so that a second operator cannot skip one.
 * @type {Record<string, (event: Event) => Promise<void>>}
 */
const buttonActions = {
  go: (event) => sendPress("go", event.timeStamp, { expected_next: playback.get()?.next?.number, resume_only: playback.get()?.stopped }),
  back: (event) => sendPress("back", event.timeStamp, { expected_current: playback.get()?.current?.number }),
  stop: (event) => sendPress("stop", event.timeStamp, {}),
  blackout: () => sendPlaybackCommand("PUT", "blackout", { on: !playback.get()?.blackout }),
};

/** The id of the button that each key presses. @type {Record<string, string | undefined>} */
const shortcuts = { " ": "go", "Shift+ ": "back", "Shift+S": "stop", "Shift+B": "blackout" };

/** @param {KeyboardEvent} event */
function findShortcut(event) {
  const isBlocked = view.get() !== "live" || event.ctrlKey || event.altKey || event.metaKey || document.querySelector("dialog[open]");
  return isBlocked ? undefined : shortcuts[`${event.shiftKey ? "Shift+" : ""}${event.key.toUpperCase()}`];
}

/** Sends the fader's newest position, one request at a time so that they cannot overtake each other. */
async function sendMaster() {
  if (isSendingMaster) return;
  isSendingMaster = true;
  try {
    for (let sent = NaN; sent !== master.valueAsNumber; ) {
      sent = master.valueAsNumber;
      await sendPlaybackCommand("PUT", "master", { level: sent / 100 });
    }
  } finally {
    isSendingMaster = false;
  }
}

/** @param {API.Playback} status */
function describeProgress({ frame, start_frame: start, fade_end_frame: fadeEnd = 0, follow_frame: follow = 0, stopped }) {
  if (stopped) return { text: "Stopped: GO resumes", share: 0 };
  const [verb, end] = fadeEnd > frame && fadeEnd > start ? ["Fading", fadeEnd] : ["Next cue in", follow];
  if (frame === 0 || end <= frame) return { text: "", share: 0 };
  return { text: `${verb} ${((end - frame) / frameRate).toFixed(1)} s`, share: Math.max(frame - start, 0) / (end - start) };
}

/** @param {API.Playback | undefined} status */
function showPlayback(status) {
  if (!status) return;
  setText("current-number", status.current?.number ?? "");
  setText("current-label", status.current ? status.current.label : "No cue");
  setText("next-number", status.next?.number ?? "");
  setText("next-label", status.next ? status.next.label : status.show_version ? "End of show" : "No show");
  const progress = describeProgress(status);
  setText("cue-timing", progress.text);
  getElement("cue-progress", HTMLProgressElement).value = progress.share;
  getElement("go", HTMLButtonElement).disabled = !status.next && !status.stopped;
  getElement("back", HTMLButtonElement).disabled = !status.current;
  getElement("stop").ariaPressed = String(status.stopped);
  getElement("blackout").ariaPressed = String(status.blackout);
  setText("master-level", `${Math.round(status.master * 100)}%`);
  if (!isSendingMaster && !master.matches(":active")) master.valueAsNumber = Math.round(status.master * 100);
}

for (const [id, action] of Object.entries(buttonActions)) {
  getElement(id).addEventListener("click", (event) => runAction(() => action(event)));
}
master.addEventListener("input", () => runAction(sendMaster));
addEventListener("keydown", (event) => {
  const id = findShortcut(event);
  if (!id) return;
  event.preventDefault();
  if (!event.repeat && !getElement(id, HTMLButtonElement).disabled) runAction(() => buttonActions[id](event));
});
// Releasing the space bar would otherwise also press whichever button has the focus.
addEventListener("keyup", (event) => findShortcut(event) && event.preventDefault());
playback.subscribe(showPlayback);
