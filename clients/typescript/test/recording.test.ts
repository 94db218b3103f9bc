/** What recording writes to the store. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FileStore } from "../src/stores/file.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS, Mock } from "./harness/mock.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const metrics = Array.from({ length: 194 }, (_, index) => ({
  ...METRICS[0],
  name: `m${index}`,
  mode: "single_value" as const,
}));

test("ten starts with 194 single values write under 2 MB", async (context) => {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: metrics });
  for (let startCount = 0; startCount < 10; startCount++, mock.trueMs += DAY_MS / 2) {
    const client = await mock.openClient({ metrics, maxSendDelayMs: undefined });
    await client.recordBatch(metrics.map(({ name }) => ({ metricName: name, values: ["es"] })));
    await client.processPending();
  }
  assert.deepEqual(mock.listEpochs(), Array(194).fill(100));
  const writtenBytes = mock.writeSizes.reduce((sum, size) => sum + size, 0);
  context.diagnostic(`writtenBytes=${writtenBytes}`);
  assert.ok(writtenBytes < 2_000_000);
});

test("another tab's opt-out erases a redundant value", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  const [client, other] = [await mock.openClient({ metrics }), await mock.openClient({ metrics })];
  await mock.deliverValue("es", client);
  await client.record("m0", ["de"]);
  assert.equal(await client.countPending(), 1);
  await other.disable();
  assert.equal(await client.countPending(), 0);
  await other.enable();
  assert.equal(await client.countPending(), 0);
});

test("concurrent redundant values are each reported once as dropped", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  const client = await mock.openClient({
    metrics,
    store: new FileStore(createTemporaryDirectory()),
  });
  await mock.deliverValue("es", client);
  await Promise.all(["a", "b", "c"].map((value) => client.record("m0", [value])));
  await mock.drainClient(client);
  assert.deepEqual(mock.drops, Array(3).fill({ metricName: "m0", reason: "already_recorded" }));
});

test("labels that exceed the OPRF's input together are refused", async () => {
  const values = ["x".repeat(8192), "y".repeat(8139), "z".repeat(8140)];
  const attributes = Array.from({ length: 8 }, (_, index) => ({
    name: `a${index}`,
    maxBytes: 8192,
    values,
  }));
  const metrics = [{ name: "long", attributes }];
  const mock = Object.assign(new MockRelays(), { registeredMetrics: metrics });
  const client = await mock.openClient({ metrics });
  const leadingValues = Array<string>(7).fill(values[0]);
  await assert.rejects(client.record("long", [...leadingValues, values[2]]), { code: "value" });
  await client.record("long", [...leadingValues, values[1]]);
  await client.flush();
  assert.deepEqual(mock.listEpochs(), [100]);
});

test("a maximum is reported as the label that equals its number", async () => {
  const attributes = [{ name: "scale", values: ["other", "1.0", "1.5"], fallback: "other" }];
  const client = await new Mock().openClient({
    metrics: [{ name: "zoom", aggregate: "max", attributes }],
  });
  await client.set("zoom", [1]);
  assert.deepEqual((await client.listPending())[0].values, ["1.0"]);
});
