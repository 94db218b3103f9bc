/** A measurement is lost only for a stated reason, and never because of another metric or a proxy. */

import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";
import type { Transport } from "../src/index.js";
import { DAY_MS, METRICS, Mock, SCHEDULE } from "./harness/mock.js";

/** Answers the first `failureCount` reports in place of the collector. */
function createProxy(mock: Mock, failureCount: number, buildResponse: () => Response): Transport {
  return {
    sendRequest: async (request) =>
      request.url.endsWith("/v1/reports") && failureCount-- > 0
        ? buildResponse()
        : mock.sendRequest(request),
  };
}

test("an unregistered metric fills only its own queue, gets no randomness, and expires", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: METRICS.slice(1) });
  const client = await mock.openClient({ maxPendingCount: 2 });
  for (const value of ["a", "b"]) await client.record("m0", [value]);
  await assert.rejects(client.record("m0", ["c"]), { code: "queue_full", message: /metric m0/ });
  await client.record("m1", ["es"]);
  const { acknowledgedCount, lastError } = await client.processPending();
  assert.deepEqual([acknowledgedCount, lastError?.code], [1, "unregistered_metric"]);
  await client.record("m1", ["de"]);
  assert.equal((await client.processPending()).acknowledgedCount, 1);
  assert.deepEqual(mock.evaluationSizes, [1, 1]);
  mock.trueMs += 7 * DAY_MS + 1;
  await client.record("m0", ["c"]);
  assert.deepEqual(mock.drops, Array(2).fill({ metricName: "m0", reason: "expired" }));
});

test("a metric's backlog does not take the randomness of another", async () => {
  const mock = Object.assign(new Mock(), { evaluationStatuses: [200, 429] });
  const client = await mock.openClient({ maxSendDelayMs: 0 });
  mock.reportStatuses = [500];
  for (let index = 0; index < 130; index++) await client.record("m0", [`${index}`]);
  await client.record("m1", ["es"]);
  assert.equal((await client.processPending()).acknowledgedCount, 1);
});

test("a proxy's refusal drops no report", async () => {
  const bodies = [
    "<html>error</html>",
    '{"status":STATUS,"detail":"blocked by policy"}',
    '{"status":410,"detail":"epoch 99 is closed"}',
    '{"status":410,"detail":"epoch 100 is closed"}',
  ];
  for (const status of [400, 410, 413, 422]) {
    for (const body of bodies) {
      const mock = new Mock();
      const buildResponse = () => new Response(body.replace("STATUS", `${status}`), { status });
      const client = await mock.openClient({ transport: createProxy(mock, 2, buildResponse) });
      await mock.deliverValue("es", client);
      assert.deepEqual([mock.listEpochs(), mock.listShareFlags()], [[100], [true]]);
    }
  }
});

test("the application is told of each report that the collector refuses", async () => {
  const mock = Object.assign(new Mock(), { reportStatuses: [400, 410] });
  for (const value of ["es", "de"]) await mock.deliverValue(value);
  assert.deepEqual(mock.drops, [
    { metricName: "m0", reason: "refused" },
    { metricName: "m0", reason: "unconfirmed" },
  ]);
});

test("Retry-After, as seconds or as a date, pauses all reports", async () => {
  const date = "Thu, 01 Jan 2015 00:00:00 GMT";
  for (const retryAfter of ["120", "Thu, 01 Jan 2015 00:02:00 GMT"]) {
    const mock = new Mock();
    const startMs = mock.trueMs;
    const headers = { "retry-after": retryAfter, date };
    const transport = createProxy(mock, 1, () => new Response(null, { status: 429, headers }));
    const client = await mock.openClient({ transport });
    for (const name of ["m0", "m1", "m2"]) await client.record(name, ["es"]);
    await mock.drainClient(client);
    const delaysMs = mock.attempts.map(({ timeMs }) => timeMs - startMs);
    assert.equal(delaysMs.filter((delayMs) => delayMs >= 120_000 && delayMs <= 121_000).length, 3);
  }
});

test("a measurement that is more than an epoch old is dropped, online or offline", async () => {
  for (const [offlineMs, isOnline, expectedEpochs] of [
    [7 * DAY_MS, true, [101]],
    [7 * DAY_MS + 1, true, []],
    [21 * DAY_MS, true, []],
    [21 * DAY_MS, false, []],
  ] as const) {
    const mock = new Mock();
    await (await mock.openClient()).record("m0", ["es"]);
    mock.trueMs += offlineMs;
    mock.unreachablePattern = isOnline ? undefined : "invalid";
    await mock.drainClient(await mock.openClient());
    assert.deepEqual(mock.listEpochs(), expectedEpochs);
    const expectedDrops = expectedEpochs.length ? [] : [{ metricName: "m0", reason: "expired" }];
    assert.deepEqual(mock.drops, expectedDrops);
  }
});

test("a clock jump within the announced epoch drops nothing", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  await mock.deliverValue("de", client);
  await client.record("m0", ["es"]);
  mock.clockErrorMs = 30 * DAY_MS;
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [100, 100]);
  assert.ok(mock.trueMs < SCHEDULE.getStartMs(101));
});

test("correcting the clock drops nothing", async () => {
  // The mock starts 705 days after the start of 1970.
  for (const [errorDays, hasPinnedEpoch] of [
    [-705, false],
    [30, false],
    [4000, false],
    [-30, true],
  ] as const) {
    for (const mode of ["all_values", "single_value"] as const) {
      const metrics = [{ ...METRICS[0], mode }];
      const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
      const client = await mock.openClient({ metrics });
      if (hasPinnedEpoch) {
        await mock.deliverValue("de", client);
        mock.trueMs += 7 * DAY_MS;
      }
      mock.clockErrorMs = errorDays * DAY_MS;
      await client.record("m0", ["es"]);
      mock.clockErrorMs = 0;
      await mock.drainClient(client);
      assert.deepEqual(mock.listEpochs(), hasPinnedEpoch ? [100, 101] : [100], `${errorDays}`);
    }
  }
});

test("the application is told once of a lost state", async () => {
  const mock = Object.assign(new Mock(), { state: "damaged" });
  const codes: string[] = [];
  const client = await mock.openClient({ onError: ({ code }) => codes.push(code) });
  await client.record("m0", ["es"]);
  assert.deepEqual(codes, ["state_lost"]);
});

test("in Node, sleep expires a measurement, but a forward correction does not", async (context) => {
  let mock = new Mock();
  context.mock.method(Date, "now", () => mock.trueMs + mock.clockErrorMs);
  context.mock.method(os, "uptime", () => mock.trueMs / 1000);
  for (const isCorrection of [true, false]) {
    mock = Object.assign(new Mock(), { clockErrorMs: isCorrection ? -8 * DAY_MS : 0 });
    const client = await mock.openClient({ readUnixMs: undefined });
    await client.record("m0", ["es"]);
    mock.clockErrorMs = 0;
    if (!isCorrection) mock.trueMs += 8 * DAY_MS;
    await mock.drainClient(client);
    assert.deepEqual([mock.reports.length, mock.drops.length], isCorrection ? [1, 0] : [0, 1]);
  }
});

// With the mock's `readUnixMs`, the client has no system uptime, as in a browser.
test("without an uptime, a forward correction before the first session counts as sleep", async () => {
  const mock = Object.assign(new Mock(), { clockErrorMs: -8 * DAY_MS });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  mock.clockErrorMs = 0;
  await mock.drainClient(client);
  assert.deepEqual([mock.reports, mock.drops], [[], [{ metricName: "m0", reason: "expired" }]]);
});
