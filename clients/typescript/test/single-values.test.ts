/** A single value counts only in the epoch of its recording, whatever the local clock shows. */

import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";
import { MockRelays } from "./harness/mock-relays.js";
import { METRICS, Mock, SCHEDULE } from "./harness/mock.js";

const HOUR_S = 3600;
const DAY_S = 86_400;
const metrics = [{ ...METRICS[0], mode: "single_value" as const }];

/** Seconds from the start of epoch 101, and the error of the local clock in seconds. */
type Time = [number, number];

/** Records one value at each time. Returns the reason for which the other one was dropped. */
async function recordTwice(mock: Mock, times: Time[], isRestart: boolean): Promise<string> {
  mock.registeredMetrics = metrics;
  let client = await mock.openClient({ metrics });
  for (const [timeS, errorS] of times) {
    mock.trueMs = SCHEDULE.getStartMs(101) + timeS * 1000;
    mock.clockErrorMs = errorS * 1000;
    if (isRestart) client = await mock.openClient({ metrics });
    await client.record("m0", ["es"]);
  }
  mock.trueMs += 2000;
  await mock.drainClient(client);
  assert.deepEqual([mock.listEpochs(), mock.drops.length], [[101], 1], times.join());
  return mock.drops[0].reason;
}

async function assertDropReason(times: Time[], isRestart: boolean, expected: string) {
  for (const mock of [new Mock(), new MockRelays()]) {
    const description = JSON.stringify([times, isRestart, mock.constructor.name]);
    assert.equal(await recordTwice(mock, times, isRestart), expected, description);
  }
}

test("a constant clock error moves no value to the next epoch", async () => {
  for (const errorS of [0, 120, -120, HOUR_S, 3 * HOUR_S, -3 * HOUR_S]) {
    for (const [firstS, secondS] of [
      [-3 * DAY_S, 10],
      [-HOUR_S, 10],
      [-3, DAY_S + 1800],
    ]) {
      const times = [firstS, secondS].map((timeS): Time => [timeS, errorS]);
      for (const isRestart of [false, true]) await assertDropReason(times, isRestart, "expired");
    }
  }
});

test("a clock that restarts at each boot moves no value to the next epoch", async () => {
  for (const bootS of [-600 * DAY_S, -DAY_S, 3 * DAY_S, 4000 * DAY_S]) {
    const times: Time[] = [
      [-HOUR_S, bootS + HOUR_S],
      [DAY_S, bootS + 3 - DAY_S],
    ];
    await assertDropReason(times, true, "expired");
  }
});

test("a clock that is set back in a running page moves no value to the next epoch", async (context) => {
  for (const errorS of [-2 * HOUR_S, -600 * DAY_S]) {
    const mock = new Mock();
    const clock = context.mock.method(performance, "now", () => mock.trueMs);
    const times: Time[] = [
      [-HOUR_S, 0],
      [2 * HOUR_S, errorS],
    ];
    assert.equal(await recordTwice(mock, times, false), "expired");
    clock.mock.restore();
  }
});

test("a value from just after the rollover counts", async () => {
  for (const secondS of [600, DAY_S + 1800]) {
    for (const errorS of [0, 120, -120, 3 * HOUR_S, -600 * DAY_S]) {
      const times = [180, secondS].map((timeS): Time => [timeS, errorS]);
      await assertDropReason(times, false, "already_recorded");
      if (Math.abs(errorS) <= 120) await assertDropReason(times, true, "already_recorded");
    }
  }
});

test("only a value from near the rollover needs the time of a replica", async () => {
  for (const [firstS, expectedCount] of [
    [-DAY_S, 0],
    [180, 1],
    [DAY_S / 2, 0],
  ]) {
    const mock = new MockRelays();
    const times = [firstS, DAY_S + 1800].map((timeS): Time => [timeS, 0]);
    await recordTwice(mock, times, true);
    assert.equal(mock.urls.filter((url) => url.endsWith("/keys")).length, expectedCount);
  }
});

test("a failed request for the time neither blocks a session nor moves a value", async () => {
  const mock = Object.assign(new MockRelays(), { unreachablePattern: "/keys" });
  const times = [-60, HOUR_S - 1].map((timeS): Time => [timeS, 120]);
  assert.equal(await recordTwice(mock, times, true), "expired");
});

test("an announcement from before the rollover drops no value of the next epoch", async () => {
  for (const errorS of [0, -120, 120]) {
    for (const mock of [new Mock(), new MockRelays()]) {
      Object.assign(mock, { registeredMetrics: metrics, clockErrorMs: errorS * 1000 });
      const client = await mock.openClient({ metrics });
      for (const timeS of [-20, 20]) {
        mock.trueMs = SCHEDULE.getStartMs(101) + timeS * 1000;
        await client.record("m0", ["es"]);
        await client.flush();
      }
      assert.deepEqual(mock.listEpochs(), [100, 101], `${errorS} s, ${mock.constructor.name}`);
    }
  }
});

test("a relay with a slow clock moves no measurement to the previous epoch", async () => {
  for (const registeredMetrics of [METRICS, metrics]) {
    const mock = Object.assign(new MockRelays(), { registeredMetrics });
    mock.trueMs = SCHEDULE.getStartMs(101) - 20_000;
    const client = await mock.openClient({ metrics: registeredMetrics });
    await mock.deliverValue("es", client);
    mock.documents = { relay: await mock.signConfiguration() };
    mock.trueMs += 40_000;
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).lastError?.code, "pin_violation");
    mock.documents = {};
    await mock.drainClient(client);
    assert.deepEqual(mock.listEpochs(), [100, 101]);
  }
});

test("a local clock in the next epoch blocks no session that reaches a replica", async () => {
  const clockErrorMs = 7 * DAY_S * 1000;
  for (const faults of [
    {},
    { unreachablePattern: "randomness", forwardsEvaluations: true },
    { frozenPattern: "randomness", forwardsEvaluations: true },
  ]) {
    const mock = Object.assign(new MockRelays(), { clockErrorMs }, faults);
    const client = await mock.openClient();
    await client.record("m0", ["es"]);
    await client.processPending();
    assert.deepEqual(mock.listEpochs(), [100]);
  }
});

test("a measurement waits in a disputed epoch while the replicas hang", async () => {
  const mock = new MockRelays();
  await mock.deliverValue("es");
  Object.assign(mock, { frozenPattern: "randomness", clockErrorMs: 7 * DAY_S * 1000 });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  assert.equal((await client.processPending()).lastError?.code, "transport");
  assert.deepEqual(mock.listEpochs(), [100]);
  mock.frozenPattern = undefined;
  await mock.drainClient(client);
  assert.deepEqual([mock.listEpochs(), mock.drops], [[100, 100], []]);
});

test("the uptime of one boot shows that the clock was ahead in an earlier run", async (context) => {
  for (const [first, expected] of [
    [[-HOUR_S, 3 * HOUR_S], "expired"],
    [[2 * HOUR_S, 0], "already_recorded"],
  ] as [Time, string][]) {
    const mock = new MockRelays();
    mock.replaceSystemClocks(context);
    assert.equal(await recordTwice(mock, [first, [DAY_S, 0]], true), expected);
  }
});

test("a forwarded evaluation decides a disputed epoch without a request to a replica", async () => {
  for (const isRelayBehind of [false, true]) {
    const mock = Object.assign(new MockRelays(), { forwardsEvaluations: true });
    mock.trueMs = SCHEDULE.getStartMs(101) - 20_000;
    const client = await mock.openClient();
    await mock.deliverValue("es", client);
    if (isRelayBehind) {
      mock.documents = { relay: await mock.signConfiguration() };
      mock.trueMs += 40_000;
    } else mock.clockErrorMs = 40_000;
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).acknowledgedCount, Number(!isRelayBehind));
    assert.ok(mock.urls.every((url) => url.includes("relay")));
  }
});

test("a clock that stands still with the uptime moves no value to the next epoch", async (context) => {
  for (const mock of [new Mock(), new MockRelays()]) {
    const both = [...metrics, METRICS[1]];
    mock.registeredMetrics = both;
    mock.replaceSystemClocks(context);
    const client = await mock.openClient({ metrics: both });
    await client.record("m1", ["es"]);
    await mock.drainClient(client);
    await client.record("m0", ["es"]);
    mock.trueMs += 8 * DAY_S * 1000;
    mock.clockErrorMs = -8 * DAY_S * 1000;
    context.mock.method(os, "uptime", () => (mock.trueMs + mock.clockErrorMs) / 1000);
    await mock.drainClient(client);
    assert.deepEqual([mock.listEpochs(), mock.drops.length], [[100], 1], mock.constructor.name);
  }
});
