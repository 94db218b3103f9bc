import { Client, parseMetrics } from "asterism-client";
import {
  DEFINITIONS,
  Metrics,
  parseClassTypeLabel,
  parseQuotesAndMoreTypeLabel,
} from "./metrics.js";

const client = await Client.openForTest({ metrics: parseMetrics(DEFINITIONS) });
const metrics = new Metrics(client);
await metrics.recordLanguage({ locale: "es", platform: "linux" });
await metrics.recordClass({ self: "a", in: "b", client: "default", type: "init" });
for (const argument of process.argv.slice(2)) {
  const type = parseQuotesAndMoreTypeLabel(Buffer.from(argument, "hex").toString());
  await metrics.recordQuotesAndMore({ type });
}
await metrics.addLaunches();
await metrics.addLaunches(6);
await metrics.addBytes({ amount: "up" }, -3);
await metrics.setTabs({ count: 42 });
await metrics.setZoom({ factor: 1.5 });
if (parseClassTypeLabel("absent") !== undefined) throw new Error("absent is a label");
// INVALID CALLS
for (const { metricName, values } of await client.listPending()) {
  console.log(metricName, ...values.map((value) => Buffer.from(value).toString("hex")));
}
