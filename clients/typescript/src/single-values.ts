/**
 * For the metrics with one value per epoch, deciding whether a measurement is of the current epoch.
 *
 * One of an earlier epoch would be published in the wrong epoch and displace this epoch's value, so a
 * measurement is kept only on evidence. Each check returns `undefined` if it cannot tell.
 */

import { measureStepMs } from "./dating.js";
import { MAX_CLOCK_ERROR_MS, type Schedule } from "./protocol/schedule.js";
import type { JsonObject } from "./requests.js";
import type { ClockLag, ClockOrigin } from "./state-data.js";

/**
 * If no service tells the time, a single value of this age still counts in the announced epoch. It
 * covers the delay from a recording to its session.
 */
export const MAX_UNVERIFIED_AGE_MS = 10_000;

/** The earliest and the latest time that the services can have. */
export type TimeBounds = readonly [number, number];

/**
 * Returns whether another instance of the client made a recording after `startMs`.
 *
 * A clock that restarts at each boot makes any age look small. If such a clock is behind, the
 * recording time shows the earlier epoch. If it is ahead, nothing tells it from a constant error.
 */
export function checkRestoredTime(
  recordedMs: number,
  startMs: number,
  serviceMs: TimeBounds,
  nowMs: number,
): boolean | undefined {
  if (recordedMs < startMs) return false;
  const wasAhead = recordedMs > Math.max(nowMs, serviceMs[0]);
  if (wasAhead || nowMs > serviceMs[1] + MAX_CLOCK_ERROR_MS) return undefined;
  return checkAge(nowMs - recordedMs, startMs, serviceMs, nowMs);
}

/**
 * Returns whether the clock and the uptime have both lost time since `previous`, as in a paused virtual
 * machine, so that no age is known. The clock is now at least `minLagMs` behind the services.
 */
export function hasClockPaused(
  previous: ClockLag | undefined,
  minLagMs: number,
  origin: ClockOrigin | undefined,
): boolean {
  const stepMs = measureStepMs(previous?.origin, origin);
  if (!previous || stepMs === undefined) return false;
  const growthMs = minLagMs - previous.maxMs;
  return Math.min(minLagMs, growthMs, growthMs + stepMs) > MAX_CLOCK_ERROR_MS;
}

/** Returns whether `ageMs` ago was after `startMs`. */
export function checkAge(
  ageMs: number,
  startMs: number,
  [earliestMs, latestMs]: TimeBounds,
  nowMs: number,
): boolean | undefined {
  if (ageMs <= Math.max(0, earliestMs - startMs)) return true;
  // If the local clock is beyond the bound, the relay may have an outdated slot.
  return ageMs > latestMs - startMs && nowMs <= latestMs ? false : undefined;
}

/**
 * Returns the time of the replica at `nowMs`, unless it is far from `epoch`. The client has requested
 * `keys` at `startMs`. A local clock that this time does not refute is right.
 */
export function readServiceTimeMs(
  keys: JsonObject,
  schedule: Schedule,
  epoch: number,
  [startMs, nowMs]: TimeBounds,
): number | undefined {
  const secondMs = Number(keys.unix_time_s) * 1000;
  const epochMs = clampTime(secondMs, schedule.getStartMs(epoch), schedule.getStartMs(epoch + 1));
  if (!(Math.abs(epochMs - secondMs) <= MAX_CLOCK_ERROR_MS)) return undefined;
  const isRight = startMs <= secondMs + 999 && secondMs <= nowMs;
  return isRight ? nowMs : clampTime(nowMs, secondMs, secondMs + 999);
}

export function clampTime(timeMs: number, earliestMs: number, latestMs: number): number {
  return Math.min(Math.max(timeMs, earliestMs), latestMs);
}
