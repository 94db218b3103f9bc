/** Enumerations, explicit boundaries and the compact layout. */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, type AttributeDefinition } from "../src/index.js";
import { Metric } from "../src/protocol/metric.js";
import { FileStore } from "../src/stores/file.js";
import { startCluster } from "./harness/cluster.js";
import { MockRelays } from "./harness/mock-relays.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const METRIC = {
  name: "tabs",
  attributes: [
    { name: "channel", values: ["release", "beta", "other"], fallback: "other" },
    { name: "theme", values: ["light", "dark"] },
    { name: "count", boundaries: [1, 5, 50] },
    { name: "windows", buckets: { scale: "linear", min: 0, max: 9, step: 3 } as const },
    { name: "locale", maxBytes: 5 },
  ],
};

test("invalid labels are refused with their cause", () => {
  const cases: [object, RegExp][] = [
    [{ values: [] }, /number of values/],
    [{ values: [1] }, /well-formed strings/],
    [{ values: ["a", "a"] }, /more than once/],
    [{ values: ["abc"], maxBytes: 2 }, /exceeds maxBytes 2/],
    [{ values: ["a"], fallback: "b" }, /fallback is "b"/],
    [{ values: ["a"], boundaries: [1] }, /at most one of/],
    [{ boundaries: [] }, /number of boundaries/],
    [{ boundaries: [1, 1] }, /ascending/],
    [{ boundaries: [0.5] }, /entry 0/],
  ];
  for (const [fields, expected] of cases) {
    const attributes: AttributeDefinition[] = [{ name: "a", ...fields }];
    assert.throws(() => new Metric({ name: "m", attributes }), expected);
  }
});

test("record refuses an undeclared value, and envelopes are rounded to 8 bytes", async () => {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: [METRIC] });
  const client = await mock.openClient({ metrics: [METRIC] });
  await assert.rejects(client.record("tabs", ["beta", "Dark", 1, 1, ""]), /declared values/);
  await client.record("tabs", ["beta", "dark", 1, 1, ""]);
  await mock.drainClient(client);
  assert.deepEqual([mock.reports[0].length, mock.uploads[0].envelopes.readUInt16BE()], [307, 360]);
});

test("a client reveals the labels that 49 clients of submit reported", async (context) => {
  const cluster = await startCluster(context, { metrics: [METRIC] });
  const directory = createTemporaryDirectory();
  const rows = Array.from({ length: 49 }, (_, index) => `${index},canary,dark,5,3,es\n`);
  const header = "client_id,channel,theme,count,windows,locale\n";
  await writeFile(join(directory, "rows.csv"), [header, ...rows]);
  await cluster.runOperatorCommand("submit", "--metric=tabs", join(directory, "rows.csv"));
  const store = new FileStore(join(directory, "profile"));
  const client = await Client.open({ ...cluster.relayOptions, store });
  await client.record("tabs", ["nightly", "dark", 49.5, 5, "es"]);
  await client.flush(AbortSignal.timeout(45_000));
  const labels = ["other", "dark", "[5,50)", "[3,6)", "es"];
  const prefixes = labels.map((_, index) => labels.slice(0, index + 1).join("/"));
  const expectedRows = Object.fromEntries(prefixes.map((prefix) => [prefix, [50, 50]]));
  await cluster.waitForResults({ counted: 50, sealed: 0, rows: expectedRows });
});
