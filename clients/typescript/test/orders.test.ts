/** Metrics with a further attribute order. `orders.rs` of the Rust client has the same tests. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { matchOrder } from "../src/orders.js";
import { Metric, type MetricDefinition } from "../src/protocol/metric.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, type Mock } from "./harness/mock.js";

const ATTRIBUTES = ["engine", "count"].map((name) => ({ name, maxBytes: 8 }));

/** Registers the metric `usage`, and its order with the attributes swapped. */
function registerMetrics(mock: Mock, options: Partial<MetricDefinition> = {}): MetricDefinition[] {
  return (mock.registeredMetrics = [
    { ...options, name: "usage", attributes: ATTRIBUTES },
    { ...options, name: "usage.by.count.engine", attributes: [...ATTRIBUTES].reverse() },
  ]);
}

/** Each expected report has its epoch, its index among the registered metrics and its values. */
function assertReports(mock: Mock, expected: [number, number, ...string[]][]): void {
  assert.equal(mock.reports.length, expected.length);
  for (const [epoch, index, ...values] of expected) {
    const isExpected = (report: Buffer) =>
      report.readUInt32BE(9) === epoch &&
      mock.isReportOf(report, mock.registeredMetrics[index], values);
    assert.ok(mock.reports.some(isExpected), `no report is ${epoch} ${values.join(" ")}`);
  }
}

test("an order is recognized by its whole definition", () => {
  const [metric, order] = registerMetrics(new MockRelays());
  const match = (changes: Partial<MetricDefinition>, shared: Partial<MetricDefinition> = {}) =>
    matchOrder(
      new Metric({ ...metric, ...shared }),
      new Metric({ ...order, ...shared, ...changes }),
    );
  assert.deepEqual(match({}), [1, 0]);
  assert.equal(match({ threshold: 51 }), undefined);
  assert.equal(match({ attributes: ATTRIBUTES }), undefined);
  assert.equal(match({ attributes: [{ name: "count" }, ATTRIBUTES[0]] }), undefined);
  assert.equal(match({}, { mode: "differentially_private" }), undefined);
});

test("one call sends every order in one upload", async () => {
  const mock = new MockRelays();
  const client = await mock.openClient({ metrics: [...registerMetrics(mock)].reverse() });
  await assert.rejects(client.record("usage.by.count.engine", ["3", "maps"]), {
    code: "unknown_metric",
  });
  await client.record("usage", ["maps", "3"]);
  await mock.drainClient(client);
  assertReports(mock, [
    [100, 0, "maps", "3"],
    [100, 1, "3", "maps"],
  ]);
  assert.deepEqual([mock.uploads.length, mock.evaluationSizes.length], [1, 1]);
});

test("a restart between the copy and the delivery makes no second copy", async () => {
  const mock = Object.assign(new MockRelays(), { unreachablePattern: "evaluate" });
  const metrics = registerMetrics(mock);
  const client = await mock.openClient({ metrics });
  await client.record("usage", ["maps", "3"]);
  await client.processPending();
  assert.equal(await client.countPending(), 2);
  Object.assign(mock, { unreachablePattern: undefined });
  await mock.drainClient(await mock.openClient({ metrics }));
  assertReports(mock, [
    [100, 0, "maps", "3"],
    [100, 1, "3", "maps"],
  ]);
});

test("an order that the cluster lacks delays nothing", async () => {
  const mock = new MockRelays();
  const client = await mock.openClient({ metrics: registerMetrics(mock) });
  mock.registeredMetrics = mock.registeredMetrics.slice(0, 1);
  await client.record("usage", ["maps", "3"]);
  await mock.drainClient(client);
  assertReports(mock, [[100, 0, "maps", "3"]]);
});

test("an order added after the single value of an epoch gets no other value", async () => {
  const mock = new MockRelays();
  const metrics = registerMetrics(mock, { mode: "single_value" });
  for (const [metricCount, count, sleepMs] of [
    [1, 1, 0],
    [2, 2, 7 * DAY_MS],
    [2, 3, 0],
  ]) {
    const client = await mock.openClient({ metrics: metrics.slice(0, metricCount) });
    await client.record("usage", ["maps", String(count)]);
    await mock.drainClient(client);
    mock.trueMs += sleepMs;
  }
  assertReports(mock, [
    [100, 0, "maps", "1"],
    [101, 0, "maps", "3"],
    [101, 1, "3", "maps"],
  ]);
});

test("an order added during a period gets the whole total", async () => {
  const mock = new MockRelays();
  const metrics = registerMetrics(mock, { aggregate: "count" });
  for (const [metricCount, amount] of [
    [1, 5],
    [2, 3],
  ]) {
    const client = await mock.openClient({ metrics: metrics.slice(0, metricCount) });
    await client.add("usage", ["maps"], amount);
    await mock.drainClient(client);
  }
  mock.trueMs += 7 * DAY_MS;
  await mock.drainClient(await mock.openClient({ metrics }));
  assertReports(mock, [
    [101, 0, "maps", "8"],
    [101, 1, "8", "maps"],
  ]);
});
