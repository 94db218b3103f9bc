/** What the shared scenarios cannot show of totals: tabs, failed writes, the test mode and a real cluster. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { dateBins } from "../src/dating.js";
import { Client, parseMetrics, type MetricDefinition, type StateStore } from "../src/index.js";
import { hashParts } from "../src/protocol/encoding.js";
import { Metric } from "../src/protocol/metric.js";
import { Schedule } from "../src/protocol/schedule.js";
import type { StateData } from "../src/state-data.js";
import { FileStore } from "../src/stores/file.js";
import { startCluster } from "./harness/cluster.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS, Mock } from "./harness/mock.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const SEARCHES = { name: "searches", aggregate: "count" as const, attributes: [{ name: "total" }] };
const metrics: MetricDefinition[] = [SEARCHES, METRICS[0]];

async function listValues(client: Client): Promise<string[]> {
  return (await client.listPending()).map(({ values }) => values.join());
}

test("60 clients that each counted 7 publish 7", async (context) => {
  const [originS, lengthS] = [Math.floor(Date.now() / 1000) - 604_800, 604_800];
  const cluster = await startCluster(context, { metrics: [SEARCHES], originS, lengthS });
  for (let index = 0; index < 60; index++) {
    const options = { ...cluster.relayOptions, store: new Mock() };
    // The application ran offline in epoch 0, and the cluster is in epoch 1.
    const earlier = await Client.open({ ...options, readUnixMs: () => Date.now() - DAY_MS });
    for (let count = 0; count < 7; count++) await earlier.add("searches");
    await (await Client.open(options)).flush();
  }
  await cluster.waitForResults({ counted: 60, sealed: 0, rows: { 7: [60, 60] } }, 1);
});

test("each aggregate has the ID that the Rust crate tests", () => {
  const ids = (["count", "sum", "max", "last"] as const).map(
    (aggregate) =>
      new Metric({ name: "m0", aggregate, attributes: [{ name: "total", maxBytes: 8 }] }).id,
  );
  assert.deepEqual(ids, [
    "974607c069eee8c4",
    "3048b6b644321eb4",
    "638e0b8102fc0059",
    "47019df57d07cf9d",
  ]);
});

test("concurrent calls of two tabs share writes, and each counts", async () => {
  const [mock, directory] = [new Mock(), createTemporaryDirectory()];
  let updateCount = 0;
  const openTab = () => {
    const files = new FileStore(directory);
    const store: StateStore = {
      readState: () => files.readState(),
      updateState: (transform) => (updateCount++, files.updateState(transform)),
    };
    return mock.openClient({ metrics, store });
  };
  const tabs = [await openTab(), await openTab()];
  updateCount = 0;
  await Promise.all(Array.from({ length: 100 }, (_, index) => tabs[index % 2].add("searches")));
  assert.equal(updateCount, 2);
  assert.deepEqual(await listValues(tabs[0]), ["100"]);
});

test("calls that share a write fail separately, and keep their order with an opt-out", async () => {
  const store = new FileStore(createTemporaryDirectory());
  const client = await new Mock().openClient({ metrics, store, maxPendingCount: 1 });
  const calls = [client.record("m0", ["a"]), client.record("m0", ["b"]), client.add("searches")];
  const statuses = (await Promise.allSettled(calls)).map(({ status }) => status);
  assert.deepEqual(statuses, ["fulfilled", "rejected", "fulfilled"]);
  assert.deepEqual(await listValues(client), ["1", "a"]);
  await client.disable();
  await Promise.all([client.add("searches"), client.enable(), client.add("searches", [], 5)]);
  assert.deepEqual(await listValues(client), ["5"]);
});

test("an add that rejects after its write has taken effect can be repeated", async () => {
  const mock = new Mock();
  let shouldFail = false;
  const store: StateStore = {
    readState: () => mock.readState(),
    updateState: async (transform) => {
      await mock.updateState(transform);
      if (shouldFail) throw new Error("sync failed");
    },
  };
  const client = await mock.openClient({ metrics, store });
  for (const expected of [[], ["1"]]) {
    shouldFail = true;
    await assert.rejects(client.add("searches", [], 10), { code: "store" });
    shouldFail = false;
    assert.deepEqual(await listValues(await mock.openClient({ metrics })), expected);
    await client.add("searches");
  }
  assert.deepEqual(await listValues(client), ["2"]);
});

test("a running client sends each total of an epoch that is shorter than the grace period", async () => {
  const schedule = { lengthS: 30 };
  const mock = Object.assign(new MockRelays(), {
    registeredMetrics: metrics,
    schedule: new Schedule(schedule),
  });
  const client = await mock.openClient({ metrics, schedule, maxSendDelayMs: undefined });
  for (let expectedCount = 1; expectedCount < 4; expectedCount++) {
    await client.add("searches", [], 7);
    for (const endMs = mock.trueMs + 60_000; mock.trueMs < endMs;)
      mock.trueMs += (await client.processPending()).nextDelayMs;
    assert.equal(mock.reports.length, expectedCount);
  }
});

test("a page without the metric neither reports nor loses its total", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  await (await mock.openClient({ metrics })).add("searches", [], 7);
  mock.trueMs += 7 * DAY_MS;
  await mock.deliverValue("es");
  await mock.drainClient(await mock.openClient({ metrics }));
  assert.deepEqual(mock.listEpochs(), [101, 101]);
  assert.ok(mock.isReportOf(mock.reports[1], SEARCHES, ["7"]));
});

test("the session of a page without the metric dates its calls", async () => {
  const CLICKS = { ...SEARCHES, name: "clicks" };
  for (const mock of [new Mock(), new MockRelays()]) {
    Object.assign(mock, { registeredMetrics: [SEARCHES, CLICKS], clockErrorMs: -7 * DAY_MS });
    const pages = [];
    for (const metric of [CLICKS, SEARCHES]) {
      pages.push(await mock.openClient({ metrics: [metric] }));
      await pages.at(-1)?.add(metric.name, [], 7);
    }
    for (const page of pages) await mock.drainClient(page);
    assert.deepEqual(mock.listEpochs(), []);
    mock.trueMs += 7 * DAY_MS;
    for (const page of pages) await mock.drainClient(page);
    assert.deepEqual([mock.listEpochs(), mock.drops], [[101, 101], []]);
    assert.ok(mock.isReportOf(mock.reports[1], SEARCHES, ["7"]));
  }
});

test("the calls of many slots after a session take two bins", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  const client = await mock.openClient({ metrics });
  await mock.deliverValue("es", client);
  for (let hourCount = 0; hourCount < 12; hourCount++) {
    await client.add("searches");
    mock.trueMs += DAY_MS / 24;
  }
  assert.deepEqual([mock.state?.match(/"binId"/g)?.length, await listValues(client)], [2, ["12"]]);
});

test("a stored total has the values that a page of release 0.4.0 would report", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  const client = await mock.openClient({ metrics });
  for (const amount of [3, 4, 5]) await client.add("searches", [], amount);
  await client.processPending();
  assert.match(mock.state ?? "", /"values":\["12"\],"number":12/);
});

test("a call that waits for the store across an epoch's start drops no period", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  let delay: Promise<unknown> = Promise.resolve();
  const store: StateStore = {
    readState: () => mock.readState(),
    updateState: (transform) => delay.then(() => mock.updateState(transform)),
  };
  const [first, second] = [
    await mock.openClient({ metrics, store }),
    await mock.openClient({ metrics }),
  ];
  await second.add("searches", [], 3);
  const release = new AbortController();
  delay = once(release.signal, "abort");
  const waitingCall = first.add("searches", [], 1);
  mock.trueMs += 7 * DAY_MS;
  await second.add("searches", [], 4);
  release.abort();
  await waitingCall;
  await mock.drainClient(second);
  assert.deepEqual([await listValues(second), mock.drops], [["5"], []]);
  assert.ok(mock.isReportOf(mock.reports[0], SEARCHES, ["3"]));
});

test("a page whose clock has jumped ahead does not expire the total of another page", async () => {
  const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
  await (await mock.openClient({ metrics })).add("searches", [], 7);
  await mock.deliverValue("es");
  mock.clockErrorMs = 21 * DAY_MS;
  await mock.deliverValue("es");
  assert.deepEqual([await listValues(await mock.openClient({ metrics })), mock.drops], [["7"], []]);
});

test("a page without onDrop leaves the drop of a total in the store", async () => {
  // The total expires as such, or as the measurement that it has become.
  for (const dayCounts of [[14], [7, 7]]) {
    const mock = Object.assign(new Mock(), { registeredMetrics: metrics });
    await (await mock.openClient({ metrics })).add("searches", [], 7);
    mock.unreachablePattern = "evaluate";
    for (const dayCount of dayCounts) {
      mock.trueMs += dayCount * DAY_MS;
      await (await mock.openClient({ metrics, onDrop: undefined })).processPending();
    }
    await mock.openClient({ metrics });
    assert.deepEqual(mock.drops, [{ metricName: "searches", reason: "expired" }]);
  }
});

test("the stores of releases 0.3.1 and 0.4.0 open with their measurements and totals", async () => {
  const [count, last] = (["count", "last"] as const).map((aggregate) => ({
    name: aggregate,
    aggregate,
    attributes: ["label", "total"].map((name) => ({ name, maxBytes: 8 })),
  }));
  // Each was last used one day into epoch 101, after a session in epoch 100.
  for (const release of ["0.3.1", "0.4.0"]) {
    const state = await readFile(new URL(`data/${release}/state.txt`, import.meta.url), "utf8");
    const registeredMetrics = [METRICS[0], count, last];
    const mock = Object.assign(new MockRelays(), { state, registeredMetrics });
    const expected: [number, MetricDefinition, string[]][] = [[101, METRICS[0], ["de"]]];
    if (release === "0.4.0")
      expected.push(
        [101, count, ["a", "3"]],
        [101, count, ["b", "1"]],
        [101, last, ["a", "x"]],
        [102, count, ["a", "4"]],
      );
    for (let weekCount = 0; weekCount < 2; weekCount++) {
      mock.trueMs += 7 * DAY_MS;
      await mock.drainClient(await mock.openClient({ metrics: registeredMetrics }));
    }
    assert.deepEqual([mock.listEpochs(), mock.drops], [expected.map(([epoch]) => epoch), []]);
    for (const [index, [, metric, values]] of expected.entries())
      assert.ok(mock.isReportOf(mock.reports[index], metric, values), values.join());
  }
});

function editState(mock: Mock, edit: (data: StateData) => void): void {
  const data = JSON.parse(mock.state?.replace(/^2:\w+:/, "") ?? "") as StateData;
  edit(data);
  const json = JSON.stringify(data);
  mock.state = `2:${bytesToHex(hashParts(utf8ToBytes(`2:${json}`)))}:${json}`;
}

test("an opt-in by a page of release 0.3.1 erases the totals, and the application is told", async () => {
  const mock = new Mock();
  const client = await mock.openClient({ metrics });
  await client.add("searches");
  editState(mock, (data) => (data.enableCount = 1));
  assert.deepEqual(await listValues(client), []);
  await client.processPending();
  assert.equal(mock.drops.length, 1);
});

test("the call of a page of release 0.4.0-dev is the last, although it changes the first part", async () => {
  const theme = { name: "theme", aggregate: "last" as const, attributes: [{ name: "color" }] };
  const mock = Object.assign(new Mock(), { registeredMetrics: [theme] });
  const client = await mock.openClient({ metrics: [theme] });
  await client.set("theme", ["dark"]);
  await client.processPending();
  await client.set("theme", ["light"]);
  editState(mock, ({ aggregates }) => {
    assert.equal(aggregates?.totals.length, 2);
    Object.assign(aggregates.totals[0], { values: ["system"], updateId: "1" });
  });
  assert.deepEqual(await listValues(client), ["system"]);
  await client.set("theme", ["light"]);
  assert.deepEqual(await listValues(client), ["light"]);
});

test("a call before a pause of the clock and the uptime is not dated by the later offset", () => {
  const schedule = new Schedule();
  const localMs = schedule.getStartMs(100) + 3 * DAY_MS;
  const origin = { originMs: 0, instanceId: 1 };
  const [previous, reading] = [0, 5 * DAY_MS].map((offsetMs) => ({ localMs, offsetMs }));
  const bin = { id: 1, firstMs: localMs, lastMs: localMs, minEpoch: 100, origin };
  for (const hasSystemUptime of [false, true]) {
    const dating = { schedule, currentEpoch: 101, previous, reading, origin, hasSystemUptime };
    assert.deepEqual(dateBins(dating, [bin]), [[100, 101]]);
  }
});

test("a call of an earlier process before a forward step is not dated by the first offset", () => {
  const schedule = new Schedule();
  const localMs = schedule.getStartMs(100) + 2 * DAY_MS;
  const [origin, laterOrigin] = [0, 3].map((dayCount) => ({
    originMs: dayCount * DAY_MS,
    instanceId: dayCount,
    bootId: "1",
  }));
  const reading = { localMs: localMs + 3 * DAY_MS, offsetMs: -3 * DAY_MS };
  const dating = { schedule, currentEpoch: 100, reading, origin: laterOrigin };
  const bin = { id: 1, firstMs: localMs, lastMs: localMs, origin };
  assert.deepEqual(dateBins({ ...dating, hasSystemUptime: true }, [bin]), [[99, 100]]);
});

test("the test mode returns what a real client would report", async () => {
  const definitions = parseMetrics(`[
    {"name": "theme", "mode": "single_value", "attributes": [{"name": "color", "max_bytes": 5}]},
    {"name": "tabs", "aggregate": "max", "schedule": "daily", "threshold": 2,
     "attributes": [{"name": "count", "boundaries": [10, 20]}]}]`);
  const client = await Client.openForTest({ metrics: definitions });
  for (const [color, count] of [["dark", 12] as const, ["light", 3] as const]) {
    await client.record("theme", [color]);
    await client.set("tabs", [count]);
  }
  await assert.rejects(client.record("theme", ["purple"]), { code: "value" });
  await client.flush();
  assert.deepEqual(await client.listPending(), [
    { metricName: "theme", values: ["dark"], count: 1 },
    { metricName: "tabs", values: ["[10,20)"], count: 1, aggregateValue: 12 },
  ]);
});
