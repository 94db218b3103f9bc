/** The timers of one client instance: its backoffs, and the pauses that servers have requested. */

import type { Config } from "./config.js";
import type { Announcement } from "./delivery-path.js";
import { MAX_CLOCK_ERROR_MS } from "./protocol/schedule.js";
import { drawInteger } from "./random.js";
import type { Service } from "./transport.js";

/** A part of a pass that fails as a whole. A single report's failure has a timer in the state. */
export type Step = "preparation" | "destruction_check" | "sending";

/** A service, one of its servers by URL, the time between two uploads, or a backoff. */
type Pause = Service | `${Service} ${string}` | "upload_interval" | "overload";

export class Timers {
  private readonly retries = new Map<Step, { dueMs: number; failureCount: number }>();
  private readonly pauseEndsMs = new Map<Pause, number>();
  private validated?: { announcement: Announcement; expiryMs: number; earliestRolloverMs: number };
  private latestMs = -Infinity;

  constructor(private readonly config: Config) {}

  /** Reads the clock, and discards the timers that a backward jump has invalidated. */
  observeTime(): number {
    const nowMs = this.config.readUnixMs();
    if (nowMs < this.latestMs) {
      this.resetBackoffs();
      this.pauseEndsMs.clear();
    }
    this.latestMs = nowMs;
    return nowMs;
  }

  resetBackoffs(): void {
    this.retries.clear();
    this.pauseEndsMs.delete("overload");
    this.invalidateAnnouncement();
  }

  /** Under an outdated announcement, a new epoch's first single value would be dropped as a second. */
  getAnnouncement(nowMs: number, hasSingleValue: boolean): Announcement | undefined {
    if (!this.validated) return undefined;
    const { announcement, expiryMs, earliestRolloverMs } = this.validated;
    const isOutdated = expiryMs <= nowMs || (hasSingleValue && earliestRolloverMs <= nowMs);
    return isOutdated ? undefined : announcement;
  }

  cacheAnnouncement(announcement: Announcement, nowMs: number): void {
    const { schedule, maxIntervalMs } = this.config;
    const endMs = schedule.getStartMs(announcement.epoch + 1);
    const expiryMs = Math.min(nowMs + maxIntervalMs, nowMs < endMs ? endMs : Infinity);
    const earliestRolloverMs = nowMs + endMs - announcement.serviceMs[1] - MAX_CLOCK_ERROR_MS;
    this.validated = { announcement, expiryMs, earliestRolloverMs };
  }

  invalidateAnnouncement(): void {
    this.validated = undefined;
  }

  startPause(pause: Pause, durationMs: number): void {
    const endMs = this.config.readUnixMs() + Math.min(durationMs, this.config.maxIntervalMs);
    this.pauseEndsMs.set(pause, Math.max(endMs, this.getPauseEndMs(pause)));
  }

  pauseService(service: Service, retryAfterMs: number): void {
    this.startPause(service, retryAfterMs);
    const failureCount = this.retries.get("preparation")?.failureCount ?? 0;
    this.scheduleRetry("preparation", failureCount);
  }

  getPauseEndMs(pause: Pause): number {
    return this.pauseEndsMs.get(pause) ?? -Infinity;
  }

  isStepDue(step: Step, nowMs: number): boolean {
    return (this.retries.get(step)?.dueMs ?? this.getEarliestStartMs(step)) <= nowMs;
  }

  hasFailedStep(): boolean {
    return this.retries.size > 0;
  }

  finishStep(step: Step, hasFailed: boolean): void {
    if (hasFailed) this.scheduleRetry(step, (this.retries.get(step)?.failureCount ?? 0) + 1);
    else this.retries.delete(step);
  }

  /** The end of an epoch is no deadline, or the whole fleet would send requests at that instant. */
  getNextDelayMs(reportDueMs: number): number {
    const dueMs = Math.min(reportDueMs, ...[...this.retries.values()].map(({ dueMs }) => dueMs));
    return Math.max(0, Math.min(this.config.maxIntervalMs, dueMs - this.config.readUnixMs()));
  }

  private scheduleRetry(step: Step, failureCount: number): void {
    const startMs = Math.max(this.config.readUnixMs(), this.getEarliestStartMs(step));
    const dueMs = startMs + drawBackoffMs(this.config, failureCount);
    this.retries.set(step, { dueMs, failureCount });
  }

  /** Preparation needs every service. The timers of reports account for a pause themselves. */
  private getEarliestStartMs(step: Step): number {
    const services: Service[] = step === "preparation" ? ["relay", "collector", "randomness"] : [];
    return Math.max(...services.map((service) => this.getPauseEndMs(service)));
  }
}

export function drawBackoffMs({ maxIntervalMs }: Config, failureCount: number): number {
  const backoffMs = Math.min(1000 * 2 ** (failureCount - 1), maxIntervalMs);
  return backoffMs - drawInteger(backoffMs / 2);
}

/** Resolves after `delayMs`, or as soon as one of `signals` is aborted. */
export async function waitForTimeout(
  delayMs: number,
  signals: (AbortSignal | undefined)[],
): Promise<void> {
  if (signals.some((signal) => signal?.aborted)) return;
  await new Promise<void>((resolve) => {
    const finishWait = () => {
      clearTimeout(timeout);
      for (const signal of signals) signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timeout = setTimeout(finishWait, delayMs);
    for (const signal of signals) signal?.addEventListener("abort", finishWait);
  });
}
