/** A client with daily, weekly and monthly metrics. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import vectors from "../../../crates/protocol/tests/data/schedule-vectors.json" with { type: "json" };
import { convertKeysToCamelCase } from "../src/config-document.js";
import {
  Client,
  parseClientConfig,
  type ClientOptions,
  type NamedScheduleDefinition,
} from "../src/index.js";
import {
  assignCarriers,
  createSchedules,
  getScheduleId,
  parseNumbering,
} from "../src/protocol/schedule.js";
import { FileStore } from "../src/stores/file.js";
import { retryAssertion, startCluster } from "./harness/cluster.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS } from "./harness/mock.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const DEFINITIONS = convertKeysToCamelCase(vectors.named_schedules) as NamedScheduleDefinition[];
const SCHEDULES = createSchedules(undefined, DEFINITIONS);
/** In the order of `SCHEDULES`. */
const METRICS = [undefined, "daily", "monthly"].map((schedule) => {
  const name = schedule ?? "weekly";
  return { name, schedule, attributes: [{ name, maxBytes: 8 }] };
});
/** A Wednesday. Its week and its month end at the same time. */
const START_MS = Date.parse("2027-01-27T12:30:00Z");
const [WEEK, DAY, MONTH] = SCHEDULES.map((schedule) => schedule.getEpoch(START_MS));

class ScheduledRelays extends MockRelays {
  override trueMs = START_MS;
  override namedSchedules = SCHEDULES.slice(1);
  override registeredMetrics = METRICS;

  override openClient(overrides: Partial<ClientOptions> = {}): Promise<Client> {
    return super.openClient({
      metrics: this.registeredMetrics,
      namedSchedules: DEFINITIONS,
      ...overrides,
    });
  }

  /** Restarts the client, records a value for each of `names`, and runs one pass. */
  async runSession(names: string[], overrides: Partial<ClientOptions> = {}) {
    const client = await this.openClient(overrides);
    await client.recordBatch(names.map((metricName) => ({ metricName, values: ["yes"] })));
    return client.processPending();
  }
}

test("epochs and carriers match the schedule vectors", () => {
  for (const { unix_s: unixS, epochs } of vectors.cases) {
    const carriers = assignCarriers(
      SCHEDULES,
      epochs.map(({ epoch }) => epoch),
    );
    for (const [id, { epoch, slot, start_s: startS, close_s: closeS }] of epochs.entries()) {
      const schedule = parseNumbering(SCHEDULES[id].numbering);
      assert.deepEqual(
        [
          schedule.getEpoch(unixS * 1000),
          schedule.getSlot(epoch, unixS * 1000),
          schedule.getStartMs(epoch),
          schedule.getCloseMs(epoch),
        ],
        [epoch, slot, startS * 1000, closeS * 1000],
      );
      assert.equal(carriers.get(epoch), epochs[1].epoch);
    }
    const [week, , month] = epochs;
    const canShare = week.can_carry.includes(month.epoch) || month.can_carry.includes(week.epoch);
    assert.equal(
      new Set(assignCarriers(SCHEDULES, [week.epoch, month.epoch]).values()).size,
      canShare ? 1 : 2,
    );
  }
});

test("requests do not depend on which schedules have values", async () => {
  const observeSession = async (names: string[]) => {
    const mock = new ScheduledRelays();
    assert.equal((await mock.runSession(names)).acknowledgedCount, names.length);
    return [
      mock.urls.map((url) => new URL(url).pathname),
      mock.evaluationSizes,
      mock.uploads.map(({ epoch, envelopes }) => [epoch, envelopes.length]),
    ];
  };
  const expected = await observeSession(["daily", "weekly", "monthly"]);
  assert.deepEqual(
    expected.map(({ length }) => length),
    [5, 3, 1],
  );
  for (const { name } of METRICS) assert.deepEqual(await observeSession([name]), expected);
});

test("a schedule whose evaluation fails does not hold up the others", async () => {
  for (const slotCount of [0, 1, 2]) {
    const mock = new ScheduledRelays();
    mock.trueMs += (slotCount * DAY_MS) / 168;
    const transport = {
      sendRequest: async (request: Request) =>
        request.url.includes(`/epochs/${WEEK}/`)
          ? new Response(null, { status: 410 })
          : await mock.sendRequest(request),
    };
    const { lastError } = await mock.runSession(["weekly", "daily", "monthly"], { transport });
    assert.deepEqual([mock.listEpochs(), lastError?.code], [[DAY, MONTH], "status"]);
  }
});

test("the first evaluation of a session is not always of one schedule", async () => {
  const ids = new Set<number>();
  for (const dayCount of [0, 1, 2]) {
    const mock = new ScheduledRelays();
    mock.trueMs += dayCount * DAY_MS;
    await mock.runSession(["weekly"]);
    ids.add(getScheduleId(Number(/epochs\/(\d+)/.exec(mock.urls[1])?.[1])));
  }
  assert.equal(ids.size, 3);
});

test("a day carries the reports of its week and month, and its slot is rounded", async () => {
  const mock = new ScheduledRelays();
  await mock.runSession(["weekly", "daily", "monthly"]);
  assert.deepEqual([mock.uploads[0].epoch, ...mock.listEpochs()], [DAY, WEEK, DAY, MONTH]);
  assert.deepEqual(
    mock.reports.map((report) => report.readUInt16BE(13)),
    [60, 84, 143],
  );
});

test("a value has one share in each epoch of its own schedule", async () => {
  const mock = new ScheduledRelays();
  const listShareFlags = async (name: string) => {
    mock.reports.length = 0;
    for (const dayCount of [0, 1, 5, 12]) {
      mock.trueMs = START_MS + dayCount * DAY_MS;
      await mock.runSession([name]);
    }
    mock.state = undefined;
    return mock.listShareFlags();
  };
  assert.deepEqual(await listShareFlags("daily"), [true, true, true, true]);
  assert.deepEqual(await listShareFlags("weekly"), [true, false, true, true]);
  assert.deepEqual(await listShareFlags("monthly"), [true, false, true, false]);
});

test("a single value is one per epoch of its own schedule", async () => {
  const mock = new ScheduledRelays();
  mock.registeredMetrics = METRICS.map((metric) => ({ ...metric, mode: "single_value" }));
  for (const dayCount of [0, 0, 1]) {
    mock.trueMs = START_MS + dayCount * DAY_MS;
    await mock.runSession(["weekly", "daily", "monthly"]);
  }
  assert.deepEqual(mock.listEpochs(), [WEEK, DAY, MONTH, DAY + 1]);
});

test("an unanswered upload is resumed only under its carrier", async () => {
  for (const [delayMs, carrier] of [
    [60_000, DAY],
    [DAY_MS / 2, DAY + 1],
  ]) {
    const mock = Object.assign(new ScheduledRelays(), { uploadResults: [0] });
    await mock.runSession(["weekly", "monthly"]);
    mock.trueMs += delayMs;
    assert.equal((await mock.runSession([])).acknowledgedCount, 2);
    const [first, second] = mock.uploads;
    assert.deepEqual(
      [
        second.epoch,
        second.isRepeat,
        second.envelopes.equals(first.envelopes),
        mock.reports.length,
      ],
      [carrier, true, carrier === DAY, 2],
    );
  }
});

test("a report of an ended epoch is uploaded under that epoch", async () => {
  const mock = Object.assign(new ScheduledRelays(), { uploadResults: [503] });
  await mock.runSession(["daily", "weekly"]);
  mock.trueMs += DAY_MS / 2;
  await mock.runSession([]);
  assert.deepEqual(
    [mock.uploads.map(({ epoch }) => epoch), mock.listEpochs()],
    [
      [DAY, DAY, DAY + 1],
      [DAY, WEEK],
    ],
  );
});

test("a relay that omits a schedule gets no further request", async () => {
  const mock = new ScheduledRelays();
  mock.namedSchedules.pop();
  const { lastError } = await mock.runSession(["weekly"]);
  assert.match(lastError?.message ?? "", /no configuration of schedule monthly/);
  assert.equal(mock.urls.length, 1);
});

test("a day has at most 3 sessions", async () => {
  const mock = Object.assign(new ScheduledRelays(), { trueMs: SCHEDULES[1].getStartMs(DAY) });
  for (; SCHEDULES[1].getEpoch(mock.trueMs) === DAY; mock.trueMs += 600_000)
    await mock.runSession(["weekly"], { maxSendDelayMs: undefined });
  assert.equal(mock.uploads.length, 3);
});

test("a damaged state suspends each schedule until its own next epoch", async () => {
  const mock = Object.assign(new ScheduledRelays(), { state: "damaged" });
  await mock.runSession(["weekly", "daily", "monthly"]);
  mock.trueMs += DAY_MS / 2;
  await mock.runSession([]);
  assert.deepEqual(mock.listEpochs(), [DAY + 1]);
});

test("unsupported settings are refused", async () => {
  const cases: [Partial<ClientOptions>, RegExp][] = [
    [{ namedSchedules: [] }, /metric daily has schedule daily/],
    [{ namedSchedules: DEFINITIONS.slice(1) }, /expected id 1/],
    [{ holdUntilKeyDestroyed: true }, /namedSchedules excludes/],
    [{ collectorUrls: ["http://collector.invalid"] }, /namedSchedules excludes/],
  ];
  for (const [options, message] of cases)
    await assert.rejects(new ScheduledRelays().openClient(options), message);
});

test("a real cluster counts the reports of three schedules", async (context) => {
  const cluster = await startCluster(context, {
    metrics: METRICS,
    scheduleArguments: ["daily=1d", "monthly=month"],
  });
  let document = "";
  await retryAssertion(async () => (document = await cluster.runOperatorCommand("client-config")));
  const directory = createTemporaryDirectory();
  const reportOnce = async (_: unknown, index: number) => {
    const store = new FileStore(join(directory, `${index}.state`));
    const client = await Client.open({ ...parseClientConfig(document), store });
    await client.recordBatch(METRICS.map(({ name }) => ({ metricName: name, values: ["yes"] })));
    await client.flush(AbortSignal.timeout(60_000));
  };
  await Promise.all(Array.from({ length: 50 }, reportOnce));
  for (const { name } of METRICS) {
    await retryAssertion(async () => {
      assert.match(
        await cluster.runOperatorCommand(
          "export",
          `--metric=${name}`,
          "--epoch=current",
          "--format=csv",
        ),
        /"yes",1,50,50/,
      );
    });
  }
});
