// Sends the bytes of a file as DMX levels until it is killed, through a library that we did not write.
// Usage: node send.cjs sacn|artnet ADDRESS FILE
"use strict";

const [protocol, address, path] = process.argv.slice(2);
const levels = require("node:fs").readFileSync(path);
const channelCount = 510;
const artNet = protocol === "artnet" && new (require("dmxnet").dmxnet)({ log: { level: "error" } });

for (let index = 0; index * channelCount < levels.length; index++) {
  const slots = [...levels.subarray(index * channelCount, (index + 1) * channelCount)];
  if (artNet) {
    const sender = artNet.newSender({ ip: address, universe: index, base_refresh_interval: 100 });
    slots.forEach((level, channel) => sender.prepChannel(channel, level));
  } else {
    const sender = new (require("sacn").Sender)({ universe: index + 1, useUnicastDestination: address, minRefreshRate: 10 });
    const payload = Object.fromEntries(slots.map((level, channel) => [channel + 1, level]));
    sender.send({ payload, useRawDmxValues: true, sourceName: "npm sacn", priority: 150 });
  }
}
