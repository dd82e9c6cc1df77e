// Reads the hubs' endless responses. EventSource cannot send a token, so these use fetch.

import { fetchOnce, getCurrentOrigin, leaveOrigin } from "./hubs.js";

// Hubs write at least twice a second, so this much silence means a paused or unreachable hub.
const silenceTimeoutMs = 2000;
// A stream is given less time once other requests have left its hub.
const abandonedTimeoutMs = 200;
const frameHeaderSize = 12;

/**
 * Passes each chunk to handleChunk until that returns false. If the stream fails or ends first, it moves to the next hub and throws.
 * @param {string} path
 * @param {(chunk: Uint8Array) => boolean} handleChunk
 */
async function readStream(path, handleChunk) {
  const origin = getCurrentOrigin();
  const controller = new AbortController();
  let receivedAt = performance.now();
  const timer = setInterval(() => {
    const timeoutMs = origin === getCurrentOrigin() ? silenceTimeoutMs : abandonedTimeoutMs;
    if (performance.now() - receivedAt > timeoutMs) controller.abort(new Error("The hub stopped sending"));
  }, abandonedTimeoutMs);
  try {
    const response = await fetchOnce(origin + path, { signal: controller.signal });
    for (const reader = response.body?.getReader(); ; ) {
      const chunk = (await reader?.read())?.value;
      if (!chunk) throw new Error("The hub ended the stream");
      receivedAt = performance.now();
      if (!handleChunk(chunk)) return;
    }
  } catch (error) {
    leaveOrigin(origin);
    throw error;
  } finally {
    clearInterval(timer);
    controller.abort();
  }
}

/** Passes the newest server-sent event of each chunk to handleEvent. @param {string} path @param {(event: any) => void} handleEvent */
export function readEvents(path, handleEvent) {
  const decoder = new TextDecoder();
  let pending = "";
  return readStream(path, (chunk) => {
    const lines = (pending + decoder.decode(chunk, { stream: true })).split("\n");
    pending = lines.pop() ?? "";
    const newest = lines.findLast((line) => line.startsWith("data:"));
    if (newest) handleEvent(JSON.parse(newest.slice("data:".length)));
    return true;
  });
}

/**
 * Passes the colours of every stride-th seat to handleFrame, which borrows them, for as long as isNeeded returns true
 * and the venue has the given version.
 * @param {{version: number, stride: number, pointCount: number}} layout
 * @param {(rgb: Uint8Array) => void} handleFrame
 * @param {() => boolean} isNeeded
 */
export function readFrames({ version, stride, pointCount }, handleFrame, isNeeded) {
  const record = new Uint8Array(frameHeaderSize + 3 * pointCount);
  const header = new DataView(record.buffer);
  let filledSize = 0;
  return readStream(`/v1/frame/stream?stride=${stride}`, (chunk) => {
    while (chunk.length > 0 && isNeeded()) {
      const part = chunk.subarray(0, record.length - filledSize);
      record.set(part, filledSize);
      filledSize += part.length;
      chunk = chunk.subarray(part.length);
      if (filledSize >= frameHeaderSize && header.getUint32(4, true) !== version) return false;
      if (filledSize === record.length) {
        filledSize = 0;
        handleFrame(record.subarray(frameHeaderSize));
      }
    }
    return isNeeded();
  });
}
