// The media library, and the progress of uploads.

import { confirmAction, handleFileChoice, runAction } from "../lib/actions.js";
import { createBadge, createElement, getElement, handleButtonGroup, updateChildren } from "../lib/dom.js";
import { bulkOptions, readJSON, sendCommand } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { Signal } from "../lib/signal.js";
import { view } from "./state.js";

/** It is set only when the names change. @type {Signal<string[]>} */
export const mediaNames = new Signal([]);
/** The names of the files that this page is sending. @type {Set<string>} */
const sendingNames = new Set();

/** @param {string} name @param {string} stage @param {number} [progress] undefined if it is unknown */
function createUploadItem(name, stage, progress) {
  return createElement("li", {},
    createElement("strong", {}, name),
    createElement("span", { className: "hint" }, stage),
    createElement("progress", progress === undefined ? {} : { value: progress }));
}

/** @param {API.MediaItem} item @param {number} hubCount */
function createMediaItem({ name, kind, width, height, duration_s: duration, loaded_hubs: hubs }, hubCount) {
  const loadedCount = hubs?.length ?? 0;
  return createElement("li", {},
    createElement("strong", {}, name),
    createBadge(`${loadedCount} of ${hubCount} hubs`, loadedCount >= hubCount ? "good" : "warning"),
    createElement("span", { className: "hint" }, `${kind} · ${width} × ${height}${kind === "image" ? "" : ` · ${duration.toFixed(1)} s`}`),
    createElement("button", { type: "button", className: "quiet", value: name }, "Delete"));
}

const refreshMedia = startPolling("media", 500, async () => {
  /** @type {API.MediaList} */
  const list = await readJSON("/v1/media");
  const [media, uploads] = [list.media ?? [], list.uploads ?? []];
  updateChildren(getElement("media-list"), [
    ...[...sendingNames].filter((name) => !uploads.some((upload) => upload.name === name)).map((name) => createUploadItem(name, "sending")),
    ...uploads.map(({ name, stage, progress }) => createUploadItem(name, stage, progress)),
    ...media.map((item) => createMediaItem(item, list.hub_count)),
  ]);
  const names = media.map((item) => item.name);
  if (JSON.stringify(names) !== JSON.stringify(mediaNames.get())) mediaNames.set(names);
}, () => view.get() === "show");

/** @param {string} name */
const getMediaPath = (name) => `/v1/media/${encodeURIComponent(name)}`;

handleFileChoice("media-file", async (file) => {
  if (mediaNames.get().includes(file.name) && !(await confirmAction("Replace the media", `Cues that use ${file.name} show the new file from now on.`))) return;
  sendingNames.add(file.name);
  refreshMedia();
  try {
    await sendCommand("PUT", getMediaPath(file.name), file.slice(), bulkOptions);
  } finally {
    sendingNames.delete(file.name);
    refreshMedia();
  }
  return `${file.name} is ready for cues`;
});

handleButtonGroup("media-list", (name) => runAction(async () => {
  if (await confirmAction("Delete the media", `${name} is removed from every hub.`)) await sendCommand("DELETE", getMediaPath(name));
  refreshMedia();
}));
