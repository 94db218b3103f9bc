/** Nothing that the client tells the application depends on a private metric's secret sample. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { MetricDefinition } from "../src/index.js";
import { Metric } from "../src/protocol/metric.js";
import { isSampled } from "../src/protocol/seal.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS, Mock } from "./harness/mock.js";

const metrics = [{ ...METRICS[0], mode: "differentially_private" as const }];
const secrets = Array.from({ length: 64 }, (_, byte) => new Uint8Array(32).fill(byte));

for (const [name, createMock, holdUntilKeyDestroyed, days, isDelivered] of [
  ["an acknowledgement by a collector", () => new Mock(), false, [0], true],
  ["an acknowledgement by a relay", () => new MockRelays(), false, [0], true],
  ["a repeated upload", createFailingRelays, false, [0, 1], true],
  ["a closed epoch", createFailingRelays, false, [0, 8], false],
  ["a held report", () => new MockRelays(), true, [0, 6], true],
  ["an expired held measurement", () => new MockRelays(), true, [0, 8], false],
] as const) {
  test(`${name} does not disclose the sample`, async (context) => {
    const histories = [];
    for (const isInSample of [false, true]) {
      mockSecret(context, metrics[0], isInSample);
      const mock = Object.assign(createMock(), { registeredMetrics: metrics });
      const [startMs, history] = [mock.trueMs, [] as unknown[]];
      for (const day of days) {
        mock.trueMs = startMs + day * DAY_MS;
        const client = await mock.openClient({ metrics, holdUntilKeyDestroyed });
        if (day === 0) await client.record("m0", ["es"]);
        const { acknowledgedCount, lastError } = await client.processPending();
        history.push(acknowledgedCount, lastError?.code, await client.countPending());
      }
      histories.push([history, mock.drops]);
      assert.equal(mock.reports.length, Number(isInSample && isDelivered));
    }
    assert.deepEqual(histories[0], histories[1]);
  });
}

test("the size of an upload does not disclose the sample of a wide metric", async (context) => {
  const plain = { name: "plain", attributes: [{ name: "url", maxBytes: 1200 }] };
  const sampled = { ...plain, name: "sampled", mode: "differentially_private" as const };
  const metrics = [...METRICS, plain, sampled];
  const sizes = [];
  for (const isInSample of [false, true]) {
    mockSecret(context, sampled, isInSample);
    const mock = Object.assign(new MockRelays(), { registeredMetrics: metrics });
    const client = await mock.openClient({ metrics });
    for (const { name } of [plain, sampled]) await client.record(name, ["a"]);
    await client.processPending();
    assert.equal(mock.reports.length, 1 + Number(isInSample));
    sizes.push(mock.uploads.map(({ envelopes }) => envelopes.length));
  }
  assert.deepEqual(sizes[0], sizes[1]);
});

test("the receipt for a part of a split upload does not disclose the samples", async () => {
  const attributes = [{ name: "url", maxBytes: 600 }];
  const wideMetrics = Array.from({ length: 32 }, (_, index) => ({
    ...metrics[0],
    name: `wide${index}`,
    attributes,
  }));
  const mock = Object.assign(new MockRelays(), {
    registeredMetrics: wideMetrics,
    uploadResults: [0, 0, 200, 503],
  });
  const client = await mock.openClient({ metrics: wideMetrics });
  for (const { name } of wideMetrics) await client.record(name, ["a"]);
  const acknowledgedCounts = [];
  while ((await client.countPending()) > 0) {
    const { acknowledgedCount, nextDelayMs } = await client.processPending();
    if (acknowledgedCount > 0) acknowledgedCounts.push(acknowledgedCount);
    mock.trueMs += nextDelayMs;
  }
  assert.deepEqual(acknowledgedCounts, [16, 16]);
});

/** Sets the secret of the next client, which is the first draw of its size. */
function mockSecret(context: TestContext, definition: MetricDefinition, isInSample: boolean): void {
  const metric = new Metric(definition);
  const [secret] = secrets.filter((secret) => isSampled(metric, secret) === isInSample);
  context.mock.restoreAll();
  const getRandomValues = crypto.getRandomValues.bind(crypto);
  let isSecretDrawn = false;
  context.mock.method(crypto, "getRandomValues", (bytes: Uint8Array<ArrayBuffer>) => {
    if (bytes.length !== secret.length || isSecretDrawn) return getRandomValues(bytes);
    isSecretDrawn = true;
    bytes.set(secret);
    return bytes;
  });
}

function createFailingRelays(): Mock {
  return Object.assign(new MockRelays(), { uploadResults: [503] });
}
