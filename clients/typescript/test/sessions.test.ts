/** When a client with mixing relays has its sessions. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS, SCHEDULE } from "./harness/mock.js";

const OPTIONS = { maxSendDelayMs: undefined, metrics: METRICS.slice(0, 1) };
const RECORDS_PER_RUN = 10;

/**
 * Runs for `durationMs` from 06:00 on each of `days`, and records throughout. Asserts that each
 * run starts with an upload, and that no epoch has over 8.
 */
async function runOnDays(days: number[], durationMs: number): Promise<MockRelays> {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: OPTIONS.metrics });
  for (const day of days) {
    mock.trueMs = SCHEDULE.getSlotStartMs(100, 6) + day * DAY_MS;
    const client = await mock.openClient(OPTIONS);
    for (let index = 0; index < RECORDS_PER_RUN; index++) {
      await client.record("m0", ["es"]);
      for (const endMs = mock.trueMs + durationMs / RECORDS_PER_RUN; mock.trueMs < endMs;) {
        const { nextDelayMs } = await client.processPending();
        assert.ok(index > 0 || (await client.countPending()) === 0, `day=${day}`);
        mock.trueMs = Math.min(endMs, mock.trueMs + nextDelayMs);
      }
    }
  }
  const epochs = mock.uploads.map(({ timeMs }) => SCHEDULE.getEpoch(timeMs));
  assert.ok(epochs.every((epoch, index) => epoch !== epochs[index + 8]));
  return mock;
}

test("an epoch's last run delivers most of its measurements, and none expires", async () => {
  for (const [minutes, ...days] of [
    [5, 0, 7],
    [120, 0, 7],
    [480, 0, 35],
    [120, 2, 3, 4, 9, 10, 11],
  ]) {
    const { drops, reports } = await runOnDays(days, minutes * 60_000);
    assert.deepEqual(drops, []);
    assert.ok(days.length * RECORDS_PER_RUN - reports.length <= 2, `${minutes}, ${days.join()}`);
  }
});

test("an unexpected run has a session", async () => {
  // After the usual last run, and after a first run on Sunday.
  await runOnDays([0, 7, 10], DAY_MS / 12);
  await runOnDays([6, 7, 8, 9], DAY_MS / 12);
});

test("a weekly client that starts to run all day still has 8 sessions", async () => {
  const mock = await runOnDays([0], DAY_MS / 12);
  for (let hours = 0; hours < 168; hours++) {
    mock.trueMs = SCHEDULE.getSlotStartMs(101, hours);
    const client = await mock.openClient(OPTIONS);
    await client.record("m0", ["es"]);
    await client.processPending();
  }
  assert.equal(mock.uploads.length, 1 + 8);
});

test("only a deferred measurement is kept for five epochs", async () => {
  for (const [isDeferred, dayCount, isKept] of [
    [false, 8, false],
    [true, 34, true],
    [true, 36, false],
  ] as const) {
    const mock = new MockRelays();
    const client = await mock.openClient(OPTIONS);
    if (isDeferred) await mock.deliverValue("es", client);
    await client.record("m0", ["es"]);
    mock.trueMs += dayCount * DAY_MS;
    assert.equal((await client.processPending()).acknowledgedCount, Number(isKept));
    // An expired backlog uses no session.
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).acknowledgedCount, Number(!isKept));
  }
});

test("a page without a session budget keeps another page's deferred measurement", async () => {
  const mock = new MockRelays();
  const client = await mock.openClient(OPTIONS);
  await mock.deliverValue("es", client);
  await client.record("m0", ["es"]);
  mock.trueMs += 8 * DAY_MS;
  await (await mock.openClient({ maxSendDelayMs: 0, metrics: METRICS.slice(1) })).processPending();
  assert.equal((await client.processPending()).acknowledgedCount, 1);
});

test("an epoch has 8 sessions, however often the application records and restarts", async () => {
  for (const isRestarting of [false, true]) {
    const mock = Object.assign(new MockRelays(), { trueMs: SCHEDULE.getStartMs(100) });
    let client = await mock.openClient(OPTIONS);
    while (mock.trueMs < SCHEDULE.getStartMs(101)) {
      if (isRestarting) client = await mock.openClient(OPTIONS);
      await client.record("m0", ["es"]);
      const { nextDelayMs } = await client.processPending();
      mock.trueMs += nextDelayMs;
    }
    const slots = mock.uploads.map(({ timeMs }) => SCHEDULE.getSlot(100, timeMs));
    const windowIndexes = slots.map((slot) => (slot < 162 ? Math.floor(slot / 24) : 7));
    assert.deepEqual([windowIndexes, mock.urls.length], [[0, 1, 2, 3, 4, 5, 6, 7], 2 * 8 + 1]);
    assert.equal(
      slots.slice(0, 7).every((slot) => slot % 24 === 0),
      isRestarting,
    );
  }
});

test("a returning client keeps one session in reserve", async () => {
  for (const isRestarting of [false, true]) {
    const mock = Object.assign(new MockRelays(), { trueMs: SCHEDULE.getStartMs(100) });
    let client = await mock.openClient(OPTIONS);
    await mock.deliverValue("es", client);
    mock.trueMs = SCHEDULE.getStartMs(101) + 4 * DAY_MS;
    for (let minutes = 0; minutes < 360; minutes += 5) {
      if (isRestarting) client = await mock.openClient(OPTIONS);
      await client.record("m0", ["es"]);
      await client.processPending();
      mock.trueMs += 300_000;
    }
    const timesMs = mock.uploads.map(({ timeMs }) => timeMs);
    assert.equal(timesMs.length, 1 + 7);
    assert.ok(timesMs.slice(1).every((timeMs, index) => timeMs - timesMs[index] >= 600_000));
    // The last intervals grow with the visit.
    assert.ok(timesMs[7] - timesMs[1] >= 6_000_000, timesMs.join());
  }
});

test("backward clock steps and a frozen slot add no session", async () => {
  for (const isFrozen of [false, true]) {
    const mock = Object.assign(new MockRelays(), { trueMs: SCHEDULE.getStartMs(101) - 1 });
    if (isFrozen) mock.documents = { relay: await mock.signConfiguration() };
    mock.trueMs -= 6 * DAY_MS;
    const runApplication = async (value: string) => {
      const client = await mock.openClient(OPTIONS);
      await client.record("m0", [value]);
      assert.ok((await client.processPending()).nextDelayMs > 0);
      await client.processPending();
    };
    for (let index = 0; index < 12; index++, mock.trueMs += DAY_MS / 12) {
      if (!isFrozen) mock.clockErrorMs -= DAY_MS;
      await runApplication(`${index}`);
    }
    // Each further run only asks for the epoch.
    assert.deepEqual([mock.uploads.length, mock.urls.length], [8, 3 * 8 + 4]);
    await (await mock.openClient(OPTIONS)).flush();
    mock.documents = {};
    mock.trueMs += 6 * DAY_MS;
    await runApplication("es");
    assert.equal(mock.reports.length, 13);
  }
});

test("an expired backlog uses no session of a rarely used client", async () => {
  const mock = new MockRelays();
  for (const runCount of [1, 2, 3]) {
    const client = await mock.openClient(OPTIONS);
    for (const durationMs of [60_000, DAY_MS / 24]) {
      await client.processPending();
      mock.trueMs += durationMs;
      await client.record("m0", ["es"]);
    }
    assert.equal(mock.reports.length, runCount);
    mock.trueMs += 36 * DAY_MS;
  }
});

test("pages with different metrics and one store each have their sessions", async () => {
  const mock = new MockRelays();
  for (let day = 0; day < 7; day++) {
    for (const [index, metric] of METRICS.slice(0, 2).entries()) {
      mock.trueMs = SCHEDULE.getSlotStartMs(100, 6 + index) + day * DAY_MS;
      const client = await mock.openClient({ ...OPTIONS, metrics: [metric] });
      await client.record(metric.name, ["es"]);
      assert.equal((await client.processPending()).acknowledgedCount, 1, `day=${day}`);
    }
  }
});
