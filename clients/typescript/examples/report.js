// Reports one measurement as one client. docs/typescript-client.md shows how to start the cluster.

import process from "node:process";
import { setTimeout } from "node:timers/promises";
import { Client } from "asterism-client";
import { FileStore } from "asterism-client/node";

if (process.argv.length !== 6) {
  console.error("usage: node report.js COLLECTOR_URL RANDOMNESS_URL PROFILE_DIRECTORY LOCALE");
  process.exit(2);
}
const [collectorUrl, randomnessUrl, profileDirectory, locale] = process.argv.slice(2);

const client = await Client.open({
  collectorUrls: [collectorUrl],
  randomnessUrls: [randomnessUrl],
  metrics: [{ name: "language", attributes: [{ name: "platform" }, { name: "locale" }] }],
  store: new FileStore(profileDirectory),
  // An application keeps the default delay, and calls `run` instead of the loop below.
  maxSendDelayMs: 0,
  onError: (error) => console.error(error.message),
});
await client.record("language", [process.platform, locale]);

let acknowledgedCount = 0;
for (;;) {
  const progress = await client.processPending();
  acknowledgedCount += progress.acknowledgedCount;
  if ((await client.countPending()) === 0) break;
  await setTimeout(progress.nextDelayMs);
}
console.log(`${acknowledgedCount} acknowledged`);
