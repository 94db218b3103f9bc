/** When the client contacts a server. Not persisted: a reload draws new delays. */

import type { Config } from "./config.js";
import { StatusError } from "./errors.js";
import { drawInteger } from "./random.js";

const MIN_INTERVAL_MS = 250;
const MAX_INTERVAL_MS = 3_600_000;
/** No single wait takes more than this fraction of the grace period. */
const GRACE_PERIOD_DIVISOR = 8;
/** A timer that is later than this indicates a suspended tab or a clock jump. */
const OVERDUE_TOLERANCE_MS = 5000;

interface Timer {
  dueMs: number;
  failureCount: number;
}

export class Timers {
  /** The longest backoff, and the time for which a fetched epoch counts as current. */
  private readonly maxIntervalMs: number;
  private readonly maxSendDelayMs: number;
  private readonly sends = new Map<string, Timer>();
  private preparationRetry?: Timer;
  private epochExpiryMs = -Infinity;
  private latestMs = -Infinity;

  constructor(private readonly config: Config) {
    const graceFractionMs = (config.schedule.gracePeriodS * 1000) / GRACE_PERIOD_DIVISOR;
    this.maxIntervalMs = Math.min(Math.max(graceFractionMs, MIN_INTERVAL_MS), MAX_INTERVAL_MS);
    this.maxSendDelayMs = Math.min(config.maxSendDelayMs, graceFractionMs);
  }

  /** Reads the clock, and discards the timers that a jump or a suspension has invalidated. */
  observeTime(): number {
    const nowMs = this.config.readUnixMs();
    if (nowMs < this.latestMs) this.resetTimers();
    this.latestMs = nowMs;
    // Overdue reports would arrive together, so only one keeps its timer.
    const overdue = [...this.sends].filter(([, { dueMs }]) => nowMs - dueMs > OVERDUE_TOLERANCE_MS);
    for (const [id] of overdue.slice(1)) this.sends.delete(id);
    return nowMs;
  }

  resetTimers(): void {
    this.sends.clear();
    this.preparationRetry = undefined;
    this.invalidateEpoch();
  }

  isEpochValid(nowMs: number): boolean {
    return nowMs < this.epochExpiryMs;
  }

  validateEpoch(epoch: number, nowMs: number): void {
    const endMs = this.config.schedule.getStartMs(epoch + 1);
    this.epochExpiryMs = Math.min(nowMs + this.maxIntervalMs, nowMs < endMs ? endMs : Infinity);
  }

  invalidateEpoch(): void {
    this.epochExpiryMs = -Infinity;
  }

  isPreparationDue(nowMs: number): boolean {
    return !this.preparationRetry || this.preparationRetry.dueMs <= nowMs;
  }

  finishPreparation(error?: Error): void {
    this.preparationRetry = error && this.createRetryTimer(this.preparationRetry, error);
  }

  /**
   * Starts a random delay for each of `sendableIds` that has none, and returns one that is due. A
   * retry must have been due at `startMs`, so that a pass ends even if every request times out.
   */
  selectDueId(sendableIds: string[], startMs: number): string | undefined {
    const nowMs = this.observeTime();
    for (const id of this.sends.keys()) {
      if (!sendableIds.includes(id)) this.sends.delete(id);
    }
    for (const id of sendableIds.filter((id) => !this.sends.has(id))) {
      this.sends.set(id, { dueMs: nowMs + drawInteger(this.maxSendDelayMs), failureCount: 0 });
    }
    const isDue = ({ dueMs, failureCount }: Timer) =>
      dueMs <= (failureCount === 0 ? nowMs : Math.min(startMs, nowMs));
    return [...this.sends].find(([, timer]) => isDue(timer))?.[0];
  }

  finishSend(id: string, error?: Error): void {
    if (error) this.sends.set(id, this.createRetryTimer(this.sends.get(id), error));
    else this.sends.delete(id);
  }

  /** The end of an epoch is no deadline, or the whole fleet would send requests at that instant. */
  getNextDelayMs(): number {
    const nowMs = this.config.readUnixMs();
    const delaysMs = [...this.sends.values(), this.preparationRetry].map(
      (timer) => (timer?.dueMs ?? Infinity) - nowMs,
    );
    return Math.max(0, Math.min(this.maxIntervalMs, ...delaysMs));
  }

  private createRetryTimer(previous: Timer | undefined, error: Error): Timer {
    const failureCount = previous?.failureCount ?? 0;
    const backoffMs = Math.min(1000 * 2 ** failureCount, this.maxIntervalMs);
    const retryAfterMs =
      error instanceof StatusError ? Math.min(error.retryAfterMs, this.maxIntervalMs) : 0;
    const delayMs = retryAfterMs + backoffMs - drawInteger(backoffMs / 2);
    return { dueMs: this.config.readUnixMs() + delayMs, failureCount: failureCount + 1 };
  }
}
