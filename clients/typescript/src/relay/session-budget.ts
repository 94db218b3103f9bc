/**
 * How a client spends its 8 sessions per epoch. `journal/session-budget.md` compares the options.
 *
 * An epoch has 8 windows: its sevenths, of which the last hours are a window of their own. One session
 * is reserved for each window that has not started, so that every day's first run delivers. The others
 * are spare, and are spread over the expected duration of the current visit: a period of use of up to
 * 16 slots. What the epoch's last visit leaves behind misses the epoch, so the visit that is probably
 * the last also gets the reserved sessions, except one. The epoch of a shorter named schedule has 3 windows.
 *
 * A single value cannot move to a later epoch. If no session of its epoch remains, it gets a *final* one.
 */

import type { Config } from "../config.js";
import { SLOTS_PER_EPOCH } from "../protocol/schedule.js";
import { drawInteger } from "../random.js";
import type { SessionBudget } from "../state-data.js";

/** The slots at which the windows end, through the first window of the next epoch. */
const WINDOW_END_SLOTS = [24, 48, 72, 96, 120, 144, 162, 168, 192];
const NAMED_WINDOW_END_SLOTS = [84, 162, 168, 252];
/** Less than a day, so that daily use at varying hours is one visit per day. */
const MAX_VISIT_SLOTS = 16;
/** Before the jitter, unless the visit is expected to be too short for it. */
const MIN_SPARE_DELAY_MS = 750_000;
/** A visit is not the last while this many of the intervals before it fit in the rest of the epoch. */
const MAX_REMAINING_INTERVAL_COUNT = 3;

/** Many new clients run only once, and briefly. What they record in this time gets a second session. */
const FIRST_RUN_MS = 60_000;
/** That session leaves a few seconds for its requests. */
const FIRST_RUN_SESSION_MS = 55_000;

/** A final session is in this many slots before the epoch's end, so that it takes all values until then. */
const FINAL_SLOT_COUNT = 2;
/** A relay keeps a document for its `max_delay`, which exceeds the slots of a short epoch. */
const MAX_RELAY_DELAY_MS = 600_000;

/** The windows after that of a session, on the local clock. */
export interface LaterWindows {
  epoch: number;
  /** Their number in `epoch`. */
  count: number;
  nextMs: [number, number];
  /** The first window of the next epoch. */
  nextEpochMs: [number, number];
}

export function createSessionBudget(): SessionBudget {
  return {
    sessionCount: 0,
    visitCount: 0,
    visitStartMs: 0,
    visitEndMs: 0,
    previousDurationMs: 0,
    visitIntervalMs: 0,
  };
}

function listWindowEndSlots({ sessionSchedule }: Config): number[] {
  return sessionSchedule.id === 0 ? WINDOW_END_SLOTS : NAMED_WINDOW_END_SLOTS;
}

function getMaxSessionCount(config: Config): number {
  return listWindowEndSlots(config).length - 1;
}

export function isExhausted(
  budget: SessionBudget | undefined,
  config: Config,
  epoch: number,
): boolean {
  return budget?.latest?.epoch === epoch && budget.sessionCount >= getMaxSessionCount(config);
}

export function observeActivity(
  budget: SessionBudget,
  { sessionSchedule }: Config,
  nowMs: number,
): void {
  const elapsedMs = Math.abs(nowMs - budget.visitStartMs);
  if (elapsedMs >= (sessionSchedule.maxLengthMs * MAX_VISIT_SLOTS) / SLOTS_PER_EPOCH) {
    budget.previousDurationMs = budget.visitEndMs - budget.visitStartMs;
    budget.visitStartMs = budget.visitEndMs = nowMs;
    budget.visitIntervalMs = elapsedMs;
    budget.visitCount += 1;
  }
  budget.visitEndMs = Math.max(budget.visitEndMs, nowMs);
}

/**
 * After a measurement in a new client's first minute, moves the next session to the end of that minute.
 * If no session is spare, the epoch's last window loses its own.
 */
export function advanceFirstRunSession(budget: SessionBudget, nowMs: number): void {
  const { latest, previousVisitCount, visitCount, visitStartMs, sessionCount } = budget;
  const isNew = previousVisitCount === undefined && visitCount === 1;
  if (!latest || !isNew || sessionCount > 1 || Math.abs(nowMs - visitStartMs) >= FIRST_RUN_MS)
    return;
  latest.dueMs = Math.min(latest.dueMs, visitStartMs + FIRST_RUN_SESSION_MS);
  latest.earliestMs = Math.min(latest.earliestMs, latest.dueMs);
}

/** Returns the earliest time of a final session before `endMs`. */
export function getFinalStartMs({ sessionSchedule }: Config, endMs: number): number {
  return endMs - (FINAL_SLOT_COUNT * sessionSchedule.maxLengthMs) / SLOTS_PER_EPOCH;
}

/** Unless the next session precedes `endMs`, moves it to shortly before that. */
export function advanceFinalSession(
  { latest }: SessionBudget,
  config: Config,
  endMs: number,
): void {
  if (!latest || latest.dueMs < endMs) return;
  const startMs = getFinalStartMs(config, endMs);
  // The second half is left for retries.
  latest.dueMs = startMs + drawInteger((endMs - startMs) / 2);
  latest.earliestMs = Math.min(latest.earliestMs, startMs);
}

/** Counts a successful session, and plans the next one. */
export function observeSession(
  budget: SessionBudget,
  config: Config,
  windows: LaterWindows,
  isFlush: boolean,
): void {
  const nowMs = config.readUnixMs();
  observeActivity(budget, config, nowMs);
  if (budget.latest && budget.latest.epoch !== windows.epoch)
    Object.assign(budget, {
      previousVisitCount: budget.visitCount - 1,
      visitCount: 1,
      sessionCount: 0,
    });
  budget.sessionCount += Number(!isFlush);
  const unusedCount = getMaxSessionCount(config) - budget.sessionCount;
  const [startMs, endMs] = unusedCount > 0 ? windows.nextMs : windows.nextEpochMs;
  let dueMs = startMs + drawInteger(endMs - startMs - 1);
  const spareCount = unusedCount - countReserved(budget, config, windows, nowMs);
  if (spareCount > 0) {
    const delayMs = Math.floor(computeSpareDelayMs(budget, spareCount, nowMs));
    dueMs = Math.min(dueMs, nowMs + delayMs - drawInteger(delayMs / 5));
  }
  budget.latest = {
    epoch: windows.epoch,
    timeMs: nowMs,
    earliestMs: Math.min(startMs, dueMs),
    dueMs,
  };
}

function countReserved(
  budget: SessionBudget,
  config: Config,
  windows: LaterWindows,
  nowMs: number,
): number {
  const { previousVisitCount = Infinity, visitCount, visitIntervalMs } = budget;
  // A client that runs all day has more visits than sessions.
  const isLastVisit =
    previousVisitCount <= Math.min(visitCount, getMaxSessionCount(config) - 1) &&
    windows.nextEpochMs[0] - nowMs < MAX_REMAINING_INTERVAL_COUNT * visitIntervalMs;
  // The last two windows are on the same day.
  return isLastVisit ? Number(windows.count > 1) : windows.count;
}

/** Beyond the expected duration, the delay grows with the visit. */
function computeSpareDelayMs(
  { visitStartMs, previousDurationMs }: SessionBudget,
  spareCount: number,
  nowMs: number,
): number {
  const elapsedMs = Math.max(0, nowMs - visitStartMs);
  if (elapsedMs >= previousDurationMs) return Math.max(MIN_SPARE_DELAY_MS, elapsedMs / spareCount);
  const minDelayMs = Math.min(MIN_SPARE_DELAY_MS, previousDurationMs / 2);
  return Math.max(minDelayMs, (previousDurationMs - elapsedMs) / spareCount);
}

/** Returns the windows after that of the signed `epoch` and `slot`. */
export function computeLaterWindows(config: Config, epoch: number, slot: number): LaterWindows {
  const [{ sessionSchedule: schedule, holdUntilKeyDestroyed }, nowMs] = [
    config,
    config.readUnixMs(),
  ];
  const getStartMs = (slot: number) => schedule.getSlotStartMs(epoch, slot);
  // If the clock is wrong, the window must not start early.
  const slotMs = getStartMs(Math.min(slot, SLOTS_PER_EPOCH - 1));
  const epochEndMs = schedule.getStartMs(epoch + 1);
  const latestMs = schedule.getLatestTimeMs(epoch, slot) + MAX_RELAY_DELAY_MS;
  const isPlausible = nowMs < Math.min(latestMs, epochEndMs);
  const timeMs = isPlausible ? Math.max(nowMs, slotMs) : slotMs;
  const endsMs = listWindowEndSlots(config)
    .map(getStartMs)
    .filter((ms) => ms > timeMs);
  const convertWindow = ([startMs, endMs]: number[]): [number, number] => {
    // The last slot is left for retries. Relays admit an epoch for at least half its grace period.
    let limitMs = getStartMs(SLOTS_PER_EPOCH - 1);
    if (endMs > epochEndMs)
      limitMs = holdUntilKeyDestroyed ? (epochEndMs + schedule.getCloseMs(epoch)) / 2 : Infinity;
    return [nowMs + startMs - timeMs, nowMs + Math.min(endMs, limitMs) - timeMs];
  };
  return {
    epoch,
    count: endsMs.length - 2,
    nextMs: convertWindow(endsMs),
    nextEpochMs: convertWindow(endsMs.slice(-2)),
  };
}
