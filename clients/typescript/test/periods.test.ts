/** Compares the reported totals with a plaintext model, under wrong clocks, outages and sleep. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { resolveConfig } from "../src/config.js";
import type { Client } from "../src/index.js";
import { computeLaterWindows } from "../src/relay/session-budget.js";
import { MockRelays } from "./harness/mock-relays.js";
import { DAY_MS, Mock, SCHEDULE } from "./harness/mock.js";

const SEARCHES = { name: "searches", aggregate: "count" as const, attributes: [{ name: "total" }] };
const metrics = [SEARCHES];
const HOUR_MS = 3_600_000;
const SEED_COUNT = 48;
const STEP_COUNT = 60;
const MAX_DELAY_EPOCH_COUNT = 3;
/** Any two differ by more than the two slots within which a clock counts as right. */
const CLOCK_ERRORS_MS = [0, 0, 5, -5, 72.3, -72.3, 168, -168, 720, -14_400].map((h) => h * HOUR_MS);
const PAUSES_MS = [0.25, 1, 3, 11, 26, 50].map((hours) => hours * HOUR_MS);

class Run {
  /** By the epoch of their calls. */
  readonly expected = new Map<number, number>();
  private readonly mock: Mock;
  private client!: Client;
  /** The client has read its clock since that was last set. A second step could undo the first unseen. */
  private isClockKnown = false;
  private randomState: number;

  constructor(
    private readonly seed: number,
    context: TestContext,
  ) {
    this.randomState = seed + 1;
    this.mock = seed % 4 === 0 ? new Mock() : new MockRelays();
    this.mock.registeredMetrics = metrics;
    // No call is within minutes of an epoch's start, where the clock's tolerance applies.
    this.mock.trueMs += HOUR_MS / 8;
    if (seed % 2 === 1) this.mock.replaceSystemClocks(context);
  }

  /** Returns the number of reported periods. */
  async checkPeriods(): Promise<number> {
    const { mock, seed } = this;
    const hasRightClock = seed % 3 === 0;
    if (!hasRightClock) mock.clockErrorMs = this.drawItem(CLOCK_ERRORS_MS);
    await this.restartClient();
    for (let index = 0; index < STEP_COUNT; index++) {
      const epoch = SCHEDULE.getEpoch(mock.trueMs);
      await this.drawItem<() => unknown>([
        () => this.addAmount(this.drawItem([1, 2, 5])),
        () => this.addAmount(10),
        () => this.restartClient(),
        () => this.runSession(),
        () => this.runFaultySession(),
        () => (hasRightClock ? undefined : this.setClock()),
      ])();
      mock.trueMs += this.drawItem(PAUSES_MS);
      // With a right clock and a session in each epoch, no total may be dropped.
      if (hasRightClock && SCHEDULE.getEpoch(mock.trueMs) > epoch) await this.runSession();
    }
    // A clock that was set back by less than the time since its reading delays the last session.
    for (let epochCount = 0; epochCount < MAX_DELAY_EPOCH_COUNT; epochCount++) {
      mock.trueMs = SCHEDULE.getStartMs(SCHEDULE.getEpoch(mock.trueMs) + 1) + 4 * DAY_MS;
      await this.restartClient();
      await mock.drainClient(this.client);
    }
    for (const [index, epoch] of mock.listEpochs().entries()) {
      const values = [String(this.expected.get(epoch - 1))];
      assert.ok(mock.isReportOf(mock.reports[index], SEARCHES, values), `seed=${seed}, ${epoch}`);
      this.expected.delete(epoch - 1);
    }
    assert.deepEqual(await this.client.listPending(), [], `seed=${seed}`);
    assert.ok(
      this.expected.size === 0 || (mock.drops.length > 0 && !hasRightClock),
      `seed=${seed}`,
    );
    return mock.reports.length;
  }

  private async addAmount(amount: number): Promise<void> {
    const epoch = SCHEDULE.getEpoch(this.mock.trueMs);
    this.expected.set(epoch, (this.expected.get(epoch) ?? 0) + amount);
    await this.client.add("searches", [], amount);
  }

  private async restartClient(): Promise<void> {
    this.client = await this.mock.openClient({ metrics });
  }

  private async runSession(): Promise<void> {
    await this.restartClient();
    await this.addAmount(0);
    const { requestCount } = this.mock;
    const { lastError } = await this.client.processPending();
    this.isClockKnown ||= !lastError && this.mock.requestCount > requestCount;
  }

  private async runFaultySession(): Promise<void> {
    const { mock } = this;
    await this.restartClient();
    await this.addAmount(1);
    const lagMs = this.drawItem([0, 3 * HOUR_MS, 30 * HOUR_MS]);
    // A slot whose age equals the clock's error would confirm that clock.
    if (mock instanceof MockRelays && Math.abs(lagMs + mock.clockErrorMs) > 2.5 * HOUR_MS) {
      mock.trueMs -= lagMs;
      mock.documents = { relay: await mock.signConfiguration() };
      mock.trueMs += lagMs;
    }
    mock.unreachablePattern = this.drawItem([undefined, "randomness"]);
    mock.suspensionMs = mock.clockErrorMs === 0 ? this.drawItem([0, 4 * HOUR_MS]) : 0;
    await this.client.processPending();
    Object.assign(mock, { documents: {}, unreachablePattern: undefined, suspensionMs: 0 });
  }

  private setClock(): void {
    if (this.isClockKnown) this.mock.clockErrorMs = this.drawItem(CLOCK_ERRORS_MS);
    this.isClockKnown = false;
  }

  private drawItem<T>(items: T[]): T {
    this.randomState = (this.randomState * 48_271) % 2_147_483_647;
    return items[this.randomState % items.length];
  }
}

test("each period is reported exactly, or the application is told", async (context) => {
  let [reportedCount, droppedCount] = [0, 0];
  for (let seed = 0; seed < SEED_COUNT; seed++) {
    const run = new Run(seed, context);
    reportedCount += await run.checkPeriods();
    droppedCount += run.expected.size;
  }
  context.diagnostic(`${reportedCount} periods were reported, and ${droppedCount} dropped`);
  assert.ok(reportedCount > 2 * droppedCount);
});

test("a slot that a relay has kept for eight minutes does not move the last window", () => {
  let nowMs = 0;
  const config = resolveConfig({
    collectorUrls: ["http://collector.invalid"],
    randomnessUrls: ["http://randomness.invalid"],
    metrics,
    store: new Mock(),
    schedule: { lengthS: 3600 },
    readUnixMs: () => nowMs,
  });
  const getStartMs = (slot: number) => Math.round(config.schedule.getSlotStartMs(100, slot));
  nowMs = getStartMs(150);
  const { nextMs } = computeLaterWindows(
    config,
    100,
    config.schedule.getSlot(100, nowMs - 480_000),
  );
  assert.deepEqual(nextMs.map(Math.round), [162, 167].map(getStartMs));
});
