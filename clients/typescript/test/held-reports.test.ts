/** With `holdUntilKeyDestroyed`, a report waits for the randomness replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { MockRelays } from "./harness/mock-relays.js";
import { METRICS, Mock, SCHEDULE } from "./harness/mock.js";

const HOUR_MS = 3_600_000;

/** Returns the time from the end of the report's epoch, when `faults` start, to its delivery. */
async function measureDelayMs(mock: Mock, faults: Partial<Mock>): Promise<number | undefined> {
  const metrics = (mock.registeredMetrics = METRICS.slice(0, 1));
  const client = await mock.openClient({ holdUntilKeyDestroyed: true, metrics });
  await client.record("m0", ["es"]);
  await client.processPending();
  Object.assign(mock, faults, { trueMs: SCHEDULE.getStartMs(101) });
  await mock.drainClient(client);
  return mock.reports.length > 0 ? mock.trueMs - SCHEDULE.getStartMs(101) : undefined;
}

test("a held report waits for every replica that still has the key", async () => {
  for (const lagMs of [0, 2000, 120_000, 8 * HOUR_MS]) {
    for (const replicaLagsMs of [
      [lagMs, 0],
      [0, lagMs],
      [lagMs, lagMs],
    ]) {
      for (const mock of [new Mock(), new MockRelays()]) {
        const delayMs = (await measureDelayMs(mock, { replicaLagsMs })) ?? NaN;
        const maxDelayMs = Math.min(8 * lagMs + 5000, lagMs + 2 * HOUR_MS);
        assert.ok(lagMs <= delayMs && delayMs < maxDelayMs, `${replicaLagsMs.join()}: ${delayMs}`);
      }
    }
  }
});

test("an unreachable replica delays a held report by a quarter of the grace period", async () => {
  for (const mock of [new Mock(), new MockRelays()]) {
    const delayMs = (await measureDelayMs(mock, { unreachablePattern: "randomness-2" })) ?? NaN;
    assert.ok(6 * HOUR_MS <= delayMs && delayMs < 8 * HOUR_MS, `${delayMs}`);
  }
});

test("a held report is never sent while no replica answers", async () => {
  const mock = new MockRelays();
  await measureDelayMs(mock, { unreachablePattern: "randomness" }).catch(() => undefined);
  assert.deepEqual(mock.uploads, []);
  assert.ok(mock.trueMs >= SCHEDULE.getCloseMs(100));
});

test("a held report waits for a key that outlives its epoch", async () => {
  const delayMs = (await measureDelayMs(new Mock(), { destructionDelayMs: 6 * HOUR_MS })) ?? NaN;
  assert.ok(6 * HOUR_MS <= delayMs && delayMs < 8 * HOUR_MS, `${delayMs}`);
});

test("the request to a hanging replica is aborted after a quarter of the grace period", async () => {
  const mock = new MockRelays();
  const metrics = (mock.registeredMetrics = METRICS.slice(0, 1));
  let isHanging = false;
  let wasAborted = false;
  const sendRequest = async (request: Request) => {
    if (!isHanging || !request.url.includes("randomness-1")) return mock.sendRequest(request);
    wasAborted = await setTimeout(10_000, false, { signal: request.signal }).catch(() => true);
    throw new Error(`${request.url} timed out`);
  };
  const transport = { sendRequest };
  const client = await mock.openClient({ holdUntilKeyDestroyed: true, metrics, transport });
  await client.record("m0", ["es"]);
  await client.processPending();
  [mock.trueMs, isHanging] = [SCHEDULE.getStartMs(101) + 7 * HOUR_MS, true];
  await mock.drainClient(client);
  assert.deepEqual([wasAborted, mock.listEpochs()], [true, [100]]);
});

test("one pass releases held reports if a replica is slow and the last is down", async () => {
  const mock = new Mock();
  let hasFault = false;
  const sendRequest = async (request: Request) => {
    if (hasFault && request.url.includes("randomness-2")) throw new Error("connection refused");
    if (hasFault && request.url.includes("randomness-1"))
      await setTimeout(3500, undefined, { signal: request.signal });
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ holdUntilKeyDestroyed: true, transport: { sendRequest } });
  await client.record("m0", ["es"]);
  await client.processPending();
  [mock.trueMs, hasFault] = [SCHEDULE.getStartMs(101) + 7 * HOUR_MS, true];
  assert.notEqual((await client.processPending()).lastError?.code, "key_not_destroyed");
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [100]);
});
