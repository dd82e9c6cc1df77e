// Repeats reads. Over plain HTTP a browser opens only six connections to a hub, so polls take turns and leave some for commands.

import { isSigningIn } from "./session.js";
import { Signal } from "./signal.js";

const maxActivePollCount = 3;
let activePollCount = 0;
/** @type {(() => void)[]} */
const waitingPolls = [];

/** The error of each poll whose last read failed, by name. @type {Signal<Map<string, unknown>>} */
export const pollErrors = new Signal(new Map());

/** @param {number} milliseconds @returns {Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** @param {() => Promise<void>} update */
async function runInTurn(update) {
  if (activePollCount < maxActivePollCount) activePollCount++;
  else await new Promise((resolve) => waitingPolls.push(() => resolve(undefined)));
  try {
    await update();
  } finally {
    const next = waitingPolls.shift();
    if (next) next();
    else activePollCount--;
  }
}

/** @param {string} name @param {unknown} error undefined after a success */
function recordOutcome(name, error) {
  const errors = pollErrors.get();
  if (error !== undefined) pollErrors.set(errors.set(name, error));
  else if (errors.delete(name)) pollErrors.set(errors);
}

/**
 * Calls update repeatedly, never twice at once, while the page is visible and isNeeded returns true.
 * Reads are linearizable, so the result of one call is never older than that of the one before.
 * @param {string} name what update reads, for error messages
 * @param {number} intervalMs
 * @param {() => Promise<void>} update
 * @param {() => boolean} [isNeeded]
 * @returns {() => void} a function that makes the next call happen at once
 */
export function startPolling(name, intervalMs, update, isNeeded = () => true) {
  let wake = () => {};
  const refresh = () => wake();
  addEventListener("hashchange", refresh);
  document.addEventListener("visibilitychange", refresh);
  queueMicrotask(async () => {
    for (;;) {
      const woken = new Promise((resolve) => (wake = () => resolve(undefined)));
      const canRun = !document.hidden && !isSigningIn() && isNeeded();
      const elapsed = sleep(canRun ? intervalMs : Math.min(intervalMs, 250));
      recordOutcome(name, canRun ? await runInTurn(update).catch((error) => error) : undefined);
      await Promise.race([woken, elapsed]);
    }
  });
  return refresh;
}
