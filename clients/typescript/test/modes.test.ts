/** Metrics with one value per epoch, and with a sample of the clients. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Metric } from "../src/protocol/metric.js";
import { isSampled } from "../src/protocol/seal.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS, Mock, SCHEDULE } from "./harness/mock.js";

test("a single-value metric reports only the first measurement of each epoch", async () => {
  const mock = new Mock();
  const metrics = [{ ...METRICS[0], mode: "single_value" as const }];
  mock.registeredMetrics = metrics;
  for (const epoch of [100, 100, 101]) {
    mock.trueMs = Math.max(mock.trueMs, SCHEDULE.getStartMs(epoch));
    const client = await mock.openClient({ metrics });
    await client.record("m0", ["yes"]);
    await mock.deliverValue("no", client);
  }
  assert.deepEqual(mock.listEpochs(), [100, 101]);
  assert.deepEqual(mock.evaluationSizes, [1, 1]);
  assert.deepEqual(mock.drops, Array(4).fill({ metricName: "m0", reason: "already_recorded" }));
});

test("a single value does not move to the next epoch", async () => {
  const metrics = [{ ...METRICS[0], mode: "single_value" as const }];
  const getTags = ({ reports }: Mock) => reports.map((report) => report.subarray(27, 43));
  const reference = Object.assign(new Mock(), {
    registeredMetrics: metrics,
    trueMs: SCHEDULE.getStartMs(101),
  });
  await reference.deliverValue("new", await reference.openClient({ metrics }));
  for (const errorDays of [0, 3, -600]) {
    for (const mock of [new Mock(), new MockRelays()]) {
      Object.assign(mock, { registeredMetrics: metrics, clockErrorMs: errorDays * DAY_MS });
      mock.trueMs += 5 * DAY_MS;
      await (await mock.openClient({ metrics })).record("m0", ["old"]);
      mock.trueMs += 3 * DAY_MS;
      await mock.deliverValue("new", await mock.openClient({ metrics }));
      assert.deepEqual(getTags(mock), getTags(reference));
      assert.deepEqual(mock.drops, [{ metricName: "m0", reason: "expired" }]);
    }
  }
});

test("an old value is dropped even before a new one is recorded", async () => {
  const weekMs = 7 * DAY_MS;
  for (const [recordingMs, restartMs, clockErrorMs] of [
    [60_000, weekMs + 60_000, 0],
    [60_000, 30 * weekMs, 0],
    [60_000, weekMs + DAY_MS, -120_000],
    [weekMs - 600_000, weekMs, -2000],
  ]) {
    for (const mode of ["single_value", "differentially_private"] as const) {
      const metrics = [METRICS[0], { ...METRICS[1], mode }];
      const mock = Object.assign(new MockRelays(), { registeredMetrics: metrics, clockErrorMs });
      mock.trueMs = SCHEDULE.getStartMs(100) + recordingMs;
      let client = await mock.openClient({ metrics });
      await mock.deliverValue("pin", client);
      await client.record("m1", ["old"]);
      mock.trueMs = SCHEDULE.getStartMs(100) + restartMs;
      client = await mock.openClient({ metrics });
      await mock.drainClient(client);
      await client.record("m1", ["new"]);
      await mock.drainClient(client);
      assert.deepEqual(mock.drops, [{ metricName: "m1", reason: "expired" }], `${restartMs}`);
    }
  }
});

test("a client outside the sample sends nothing, and gets no second draw", async () => {
  const mock = new Mock();
  const metrics = METRICS.map((metric) => ({ ...metric, mode: "differentially_private" as const }));
  mock.registeredMetrics = metrics;
  const reportCounts = [];
  for (let index = 0; index < 5; index++) {
    const client = await mock.openClient({ metrics });
    for (const { name } of metrics) await client.record(name, [`v${index}`]);
    await mock.drainClient(client);
    reportCounts.push(mock.reports.length);
    assert.equal(mock.drops.length, index * metrics.length, "the drops disclose the sample");
  }
  assert.ok(reportCounts[0] < 18);
  assert.deepEqual(new Set(reportCounts), new Set([reportCounts[0]]));
});

test("the digest and the sample equal those of the Rust client", () => {
  const metric = new Metric({ ...METRICS[0], mode: "differentially_private" });
  const isInSample = (byte: number) => isSampled(metric, new Uint8Array(32).fill(byte));
  const sample = Array.from({ length: 64 }, (_, byte) => byte).filter(isInSample);
  assert.deepEqual(
    [metric.id, sample],
    ["474556029f915594", [4, 9, 13, 16, 18, 36, 43, 46, 47, 48, 56, 63]],
  );
});

test("a single value of unknown age counts only in its own epoch", async () => {
  const metrics = [METRICS[0], { ...METRICS[1], mode: "single_value" as const }];
  // The clock's errors at the recording and after the restart, and the true days of both.
  for (const { errorDays, days, expectedEpochs } of [
    { errorDays: [-705, 0], days: [0, 1], expectedEpochs: [100, 100] },
    { errorDays: [0, -705], days: [7, 8], expectedEpochs: [100, 101] },
    { errorDays: [-705, 0], days: [0, 7], expectedEpochs: [100] },
    { errorDays: [-30, 0], days: [0, 7], expectedEpochs: [100] },
    { errorDays: [4000, 0], days: [0, 7], expectedEpochs: [100] },
    { errorDays: [0, -705], days: [0, 7], expectedEpochs: [100] },
  ]) {
    for (const unreachablePattern of [undefined, "invalid"]) {
      const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
      const client = await mock.openClient({ metrics });
      await mock.deliverValue("pin", client);
      mock.trueMs += days[0] * DAY_MS;
      mock.clockErrorMs = errorDays[0] * DAY_MS;
      await client.record("m1", ["old"]);
      mock.trueMs += (days[1] - days[0]) * DAY_MS;
      Object.assign(mock, { clockErrorMs: errorDays[1] * DAY_MS, unreachablePattern });
      await (await mock.openClient({ metrics })).processPending();
      mock.unreachablePattern = undefined;
      await mock.drainClient(await mock.openClient({ metrics }));
      assert.deepEqual(mock.listEpochs(), expectedEpochs, [errorDays, days].join());
      assert.equal(mock.drops.length, 2 - expectedEpochs.length);
    }
  }
});
