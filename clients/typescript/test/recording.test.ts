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
