/** Nothing that the client tells the application depends on a private metric's secret sample. */

import assert from "node:assert/strict";
import { test } from "node:test";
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
    let secret = secrets[0];
    const getRandomValues = crypto.getRandomValues.bind(crypto);
    // The client's secret is the first draw of its size.
    let isSecretDrawn = false;
    context.mock.method(crypto, "getRandomValues", (bytes: Uint8Array<ArrayBuffer>) => {
      if (bytes.length !== secret.length || isSecretDrawn) return getRandomValues(bytes);
      isSecretDrawn = true;
      bytes.set(secret);
      return bytes;
    });
    const histories = [];
    for (const isInSample of [false, true]) {
      const metric = new Metric(metrics[0]);
      secret = secrets.filter((secret) => isSampled(metric, secret) === isInSample)[0];
      isSecretDrawn = false;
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

function createFailingRelays(): Mock {
  return Object.assign(new MockRelays(), { uploadResults: [503] });
}
