import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Client, parseClientConfig, parseMetrics } from "asterism-client";
import { FileStore } from "asterism-client/node";
import { DEFINITIONS, Metrics } from "./metrics.js";

const client = await Client.open({
  ...parseClientConfig(readFileSync("client.json", "utf8")),
  metrics: parseMetrics(DEFINITIONS),
  store: new FileStore(process.argv[2]), // In a browser: new IndexedDbStore()
  onError: (error) => console.log(error.message),
});
const controller = new AbortController();
void client.run(controller.signal);
const metrics = new Metrics(client);
for (let index = 0; index < 7; index++) await metrics.addSearches({ engine: "wikipedia" });

// An application keeps running here. The client sends the count after the epoch's end.
while ((await client.listSent()).length === 0) await setTimeout(1000);
console.log("sent", ...(await client.listSent())[0].values);
controller.abort();
