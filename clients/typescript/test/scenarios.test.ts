/** Runs the scenarios that all clients share. `clients/scenarios/README.md` has their format. */

import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import type { ErrorCode, ListedMeasurement, MetricDefinition, Mode } from "../src/index.js";
import { MockRelays } from "./harness/mock-relays.js";
import { METRICS, Mock } from "./harness/mock.js";
import { REPOSITORY_DIRECTORY } from "./harness/processes.js";

const SCENARIO_DIRECTORY = join(REPOSITORY_DIRECTORY, "clients/scenarios");
/** The mocks' statuses. */
const FAULT_STATUSES = { refusal: 503, lost_response: 0 };

const AGGREGATED_METRICS = (["count", "sum", "max", "last"] as const).map((aggregate) => ({
  name: aggregate,
  aggregate,
  attributes: ["label", "total"].map((name) => ({ name, maxBytes: 8 })),
}));

interface TotalStep {
  metric: string;
  label: string;
  amount: number;
  value: string;
  error?: ErrorCode;
}

interface Scenario {
  name: string;
  paths?: ("relays" | "collectors")[];
  mode?: Mode;
  has_session_budget?: boolean;
  max_pending_count?: number;
  steps: (string | Record<string, unknown>)[];
}

async function runScenario(scenario: Scenario, mock: Mock): Promise<void> {
  const metrics: MetricDefinition[] = [...METRICS, ...AGGREGATED_METRICS].map((metric) => ({
    ...metric,
    mode: scenario.mode,
  }));
  mock.registeredMetrics = metrics;
  let hasLostState = false;
  const openClient = () =>
    mock.openClient({
      metrics,
      maxSendDelayMs: scenario.has_session_budget ? undefined : 0,
      maxPendingCount: scenario.max_pending_count,
      onError: ({ code }) => (hasLostState ||= code === "state_lost"),
    });
  let client = await openClient();
  let copiedState: string | undefined;
  const collectObservations = async (): Promise<Record<string, unknown>> => ({
    epochs: mock.listEpochs(),
    share_epochs: mock.listEpochs().filter((_, index) => mock.listShareFlags()[index]),
    distinct_share_count: new Set(
      mock
        .listShares()
        .filter((share) => share.some(Boolean))
        .map((share) => share.toString("hex")),
    ).size,
    repeat_flags: mock instanceof MockRelays ? mock.uploads.map(({ isRepeat }) => isRepeat) : [],
    evaluated_count: mock.evaluationSizes.reduce((sum, size) => sum + size, 0),
    request_count: mock instanceof MockRelays ? mock.urls.length : mock.requestCount,
    write_count: mock.writeSizes.length,
    pending_count: await client.countPending(),
    pending: (await client.listPending()).map(formatListed),
    sent: (await client.listSent()).map(formatListed),
    is_enabled: await client.isEnabled(),
    drops: mock.drops.map(({ reason }) => reason),
    has_lost_state: hasLostState,
  });
  const handlers: Record<string, (argument: never) => unknown> = {
    record: async ({ measurements, error }: { measurements: string[][]; error?: ErrorCode }) => {
      const batch = measurements.map(([metricName, value]) => ({ metricName, values: [value] }));
      await expectError(client.recordBatch(batch), error);
    },
    add: ({ metric, label, amount, error }: TotalStep) =>
      expectError(client.add(metric, [label], amount), error),
    set: ({ metric, label, value, error }: TotalStep) =>
      expectError(client.set(metric, [label, value]), error),
    flush: () => client.flush(),
    run_pass: () => client.processPending(),
    deliver: () => mock.drainClient(client),
    restart: async () => (client = await openClient()),
    disable: () => client.disable(),
    enable: () => client.enable(),
    sleep_s: (durationS: number) => (mock.trueMs += durationS * 1000),
    set_clock_error_s: (errorS: number) => (mock.clockErrorMs = errorS * 1000),
    fail_deliveries: (faults: (keyof typeof FAULT_STATUSES)[]) => {
      const results = mock instanceof MockRelays ? mock.uploadResults : mock.reportStatuses;
      results.push(...faults.map((fault) => FAULT_STATUSES[fault]));
    },
    damage_state: () => (mock.state = ""),
    copy_state: () => (copiedState = mock.state),
    restore_state: () => (mock.state = copiedState),
    reset_write_count: () => mock.writeSizes.splice(0),
    reset_request_count: () => {
      mock.requestCount = 0;
      if (mock instanceof MockRelays) mock.urls.splice(0);
    },
    fail_evaluations: (shouldFail: boolean) =>
      (mock.unreachablePattern = shouldFail ? "evaluate" : undefined),
    fail_replicas: (shouldFail: boolean) =>
      (mock.unreachablePattern = shouldFail ? "randomness" : undefined),
    freeze_configuration: async (isFrozen: boolean) => {
      assert.ok(mock instanceof MockRelays);
      mock.documents = isFrozen ? { relay: await mock.signConfiguration() } : {};
    },
    suspend_in_request_s: (durationS: number) => (mock.suspensionMs = durationS * 1000),
    expect_reports: (expected: [number, string, string, string][]) => {
      const reports = [...mock.reports];
      assert.equal(reports.length, expected.length);
      for (const [epoch, metricName, ...values] of expected) {
        const metric = metrics.find(({ name }) => name === metricName) ?? assert.fail(metricName);
        const index = reports.findIndex(
          (report) => report.readUInt32BE(9) === epoch && mock.isReportOf(report, metric, values),
        );
        assert.ok(index >= 0, `no report is ${[epoch, metricName, ...values].join(" ")}`);
        reports.splice(index, 1);
      }
    },
    expect: async (expected: Record<string, unknown>) => {
      const observations = await collectObservations();
      const actual = Object.keys(expected).map((key) => [key, observations[key]]);
      assert.deepEqual(Object.fromEntries(actual), expected);
    },
  };
  for (const step of scenario.steps) {
    const [name, argument] = typeof step === "string" ? [step] : Object.entries(step)[0];
    await handlers[name](argument as never);
  }
}

function expectError(call: Promise<void>, code?: ErrorCode): Promise<void> {
  return code ? assert.rejects(call, { code }) : call;
}

/** The metrics `m0` to `m24` have two equal values in the scenarios, and one here. */
function formatListed({ metricName, values, count, aggregateValue }: ListedMeasurement): string {
  const total = aggregateValue === undefined ? "" : ` =${aggregateValue}`;
  return `${metricName} ${values[0]} ${values[values.length - 1]} x${count}${total}`;
}

const fileNames = (await readdir(SCENARIO_DIRECTORY)).filter((name) => name.endsWith(".json"));
assert.ok(fileNames.length > 0, `${SCENARIO_DIRECTORY} has no scenarios`);
for (const fileName of fileNames) {
  const text = await readFile(join(SCENARIO_DIRECTORY, fileName), "utf8");
  for (const scenario of JSON.parse(text) as Scenario[])
    for (const path of scenario.paths ?? ["relays", "collectors"])
      test(`${fileName}, ${path}: ${scenario.name}`, () =>
        runScenario(scenario, path === "relays" ? new MockRelays() : new Mock()));
}
