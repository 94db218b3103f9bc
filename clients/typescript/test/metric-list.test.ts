/** When a client with mixing relays downloads the cluster's metric list. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Metric } from "../src/protocol/metric.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, METRICS } from "./harness/mock.js";

const FIRST_ID = new Metric(METRICS[0]).id;

function createMock(): MockRelays {
  return Object.assign(new MockRelays(), { hasLongList: true });
}

/** Restarts the client. Returns the number of requests for the list, and the reasons of the drops. */
async function runSession(mock: MockRelays, name: string, metrics = METRICS) {
  const client = await mock.openClient({ metrics });
  await client.record(name, ["es"]);
  await mock.drainClient(client);
  const urls = mock.urls.splice(0).filter((url) => url.endsWith("metric_list=full"));
  return [urls.length, ...mock.drops.splice(0).map(({ reason }) => reason)];
}

test("the list is downloaded only after a change of the cluster or the application", async () => {
  const mock = createMock();
  assert.deepEqual(await runSession(mock, "m0"), [1]);
  assert.deepEqual(await runSession(mock, "m0"), [0]);
  mock.trueMs += 7 * DAY_MS;
  assert.deepEqual(await runSession(mock, "m1"), [0]);
  assert.deepEqual(await runSession(mock, "m1", METRICS.slice(1)), [1]);
  assert.deepEqual(await runSession(mock, "m1"), [0]);
  mock.retiredMetricIds = [FIRST_ID];
  assert.deepEqual(await runSession(mock, "m0"), [1, "metric_retired"]);
  assert.deepEqual(await runSession(mock, "m0"), [0, "metric_retired"]);
  assert.equal(mock.reports.length, 5);
});

test("the stored list keeps an unlisted metric from being sealed", async () => {
  const mock = Object.assign(createMock(), { registeredMetrics: METRICS.slice(1) });
  assert.deepEqual(await runSession(mock, "m1"), [1]);
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  await client.processPending();
  assert.deepEqual([mock.urls.length, await client.countPending()], [1, 1]);
});

test("a list older than its summary is refused, and a replayed summary causes no download", async () => {
  const mock = createMock();
  const oldDocument = await mock.signConfiguration();
  Object.assign(mock, { retiredMetricIds: [FIRST_ID], nextListDocument: oldDocument });
  assert.deepEqual(await runSession(mock, "m0"), [2, "metric_retired"]);
  mock.documents = { relay: oldDocument };
  assert.deepEqual(await runSession(mock, "m0"), [0, "metric_retired"]);
});

test("an unsigned summary is not trusted", async () => {
  const mock = createMock();
  assert.deepEqual(await runSession(mock, "m0"), [1]);
  const document = await mock.signConfiguration();
  mock.documents = { relay: document.fill(0, 2 + 64, 2 + 128) };
  assert.deepEqual(await runSession(mock, "m0"), [1]);
});
