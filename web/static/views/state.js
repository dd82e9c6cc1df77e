// The hub's state that more than one view shows.

import { showNotice } from "../lib/actions.js";
import { formatError } from "../lib/format.js";
import { readJSON, readOptionalJSON, sendCommand, setHubs } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { Signal } from "../lib/signal.js";

/** The name of the visible view. @type {Signal<string>} */
export const view = new Signal("live");
/** @type {Signal<API.Cluster | undefined>} */
export const cluster = new Signal(undefined);
/** @type {Signal<API.Venue | undefined>} */
export const venue = new Signal(undefined);
/** @type {Signal<API.Playback | undefined>} */
export const playback = new Signal(undefined);
/** @type {Signal<API.Show | undefined>} */
export const show = new Signal(undefined);
/** @type {Signal<API.EventList | undefined>} */
export const events = new Signal(undefined);
/** @type {Signal<API.Survey | undefined>} */
export const survey = new Signal(undefined);

/** Options for the reads that visit every band, which are slow in a large venue whichever hub answers. */
export const surveyOptions = { hedgeDelayMs: 5000, timeoutMs: 10_000 };

let finishedCommandCount = 0;

/** Sends a command of the desk and shows its result. @param {string} method @param {string} name @param {unknown} body */
export async function sendPlaybackCommand(method, name, body) {
  try {
    /** @type {API.Playback} */
    const status = await sendCommand(method, `/v1/playback/${name}`, body);
    playback.set(status);
    // The text must not suggest a failure, or the operator would press again and skip a cue.
    if (status.repeated) showNotice(`${name.toUpperCase()} had already taken effect, so this press was ignored.`, "warning");
  } catch (error) {
    throw new Error(`${name.toUpperCase()}: ${formatError(error)}`, { cause: error });
  } finally {
    finishedCommandCount++;
  }
}

export const refreshCluster = startPolling("cluster health", 1000, async () => {
  /** @type {API.Cluster} */
  const current = await readJSON("/v1/cluster");
  setHubs(current);
  cluster.set(current);
  if (current.venue_version > 0 && current.venue_version !== venue.get()?.version) venue.set(await readJSON("/v1/venue"));
});

export const refreshPlayback = startPolling("playback", 200, async () => {
  const countBefore = finishedCommandCount;
  /** @type {API.Playback} */
  const current = await readJSON("/v1/playback");
  if (current.show_version !== (show.get()?.version ?? 0)) show.set(await readOptionalJSON("/v1/show"));
  // A read that overlapped a command may be older than that command's reply.
  if (finishedCommandCount === countBefore) playback.set(current);
});

export const refreshEvents = startPolling("events", 1000, async () => events.set(await readJSON("/v1/events")));

export const refreshSurvey = startPolling("readiness", 2000, async () => survey.set(await readJSON("/v1/survey", surveyOptions)),
  () => venue.get() !== undefined && ["live", "venue"].includes(view.get()));
