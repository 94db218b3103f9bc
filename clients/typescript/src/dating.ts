/**
 * Finding the epoch of a call from its local time. `docs/protocol.md` has the rules.
 *
 * A call's time on the clock of the services is its local time plus the local clock's offset at the call.
 * That offset is unknown if the clock was set between the readings before and after the call. So a call
 * has a range of possible epochs, and it is *dated* if that range has one element.
 */

import { MAX_CLOCK_ERROR_MS, SLOTS_PER_EPOCH, type Schedule } from "./protocol/schedule.js";
import type { Bin, ClockOrigin, ClockReading } from "./state-data.js";

/** A clock that was reset, as to 1970, is far more likely than a profile that was offline for longer. */
export const MAX_PLAUSIBLE_AGE_MS = 5 * 365 * 86_400_000;
/** The tolerance is at most this fraction of an epoch. */
const TOLERANCE_DIVISOR = 8;

export type EpochRange = [first: number, last: number];

/** What the client knows at a reading of the clock. */
export interface Dating {
  schedule: Schedule;
  currentEpoch: number;
  /** The latest reading before the calls. */
  previous?: ClockReading;
  reading: ClockReading;
  origin?: ClockOrigin;
  /** The uptime behind `origin` keeps running during sleep. */
  hasSystemUptime: boolean;
}

/** Returns the possible epochs of each of `bins`, which are in the order of their calls. */
export function dateBins(dating: Dating, bins: Bin[]): EpochRange[] {
  const bounds = bins.map((bin) => boundEpochs(dating, bin));
  // A later call is not of an earlier epoch.
  return bounds.map((_, index) => {
    const low = Math.max(...bounds.slice(0, index + 1).map(([first]) => first));
    const high = Math.min(...bounds.slice(index).map(([, last]) => last));
    // If the bounds have crossed, the clock was wrong for one of the calls, and it is unknown which.
    return [Math.min(low, high), Math.max(low, high)];
  });
}

export function isClockWrong(reading: ClockReading | undefined): boolean {
  return Math.abs(reading?.offsetMs ?? 0) > MAX_CLOCK_ERROR_MS;
}

/** Returns by how much the clock was set forward in between, or `undefined` if that is unknown. */
export function measureStepMs(earlier?: ClockOrigin, later?: ClockOrigin): number | undefined {
  if (!earlier || !later) return undefined;
  const isSameBoot = earlier.bootId !== undefined && earlier.bootId === later.bootId;
  return isSameBoot || earlier.instanceId === later.instanceId
    ? later.originMs - earlier.originMs
    : undefined;
}

/** Returns the largest difference of two times that counts as none. */
export function getToleranceMs({ maxLengthMs }: Schedule): number {
  return Math.min(MAX_CLOCK_ERROR_MS, maxLengthMs / TOLERANCE_DIVISOR);
}

function boundEpochs(dating: Dating, bin: Bin): EpochRange {
  const { schedule, currentEpoch } = dating;
  const { firstMs, lastMs, minEpoch = schedule.getEpoch(0) } = bin;
  // Calls that cross an epoch's start by less than the tolerance count on one side of it.
  const marginMs = Math.min(getToleranceMs(schedule), (lastMs - firstMs) / 2);
  const epochs = listOffsets(dating, bin)
    .flatMap((offsetMs) => [firstMs + marginMs + offsetMs, lastMs - marginMs + offsetMs])
    .map((serviceMs) => Math.min(Math.max(schedule.getEpoch(serviceMs), minEpoch), currentEpoch));
  return epochs.length > 0 ? [Math.min(...epochs), Math.max(...epochs)] : [minEpoch, currentEpoch];
}

/** Returns the offsets that the clock can have had at the calls. Without any, nothing is known. */
function listOffsets(dating: Dating, bin: Bin): number[] {
  const { schedule, previous, reading, origin, hasSystemUptime } = dating;
  const isPrevious = (offsetMs: number) =>
    previous !== undefined && Math.abs(previous.offsetMs - offsetMs) <= getPrecisionMs(schedule);
  const selectPlausible = (offsetsMs: number[]) =>
    offsetsMs.filter((offsetMs) => isPlausible(dating, bin, offsetMs));
  const isUnchanged = isPrevious(reading.offsetMs);
  const readings = previous && !isUnchanged ? [reading, previous] : [reading];
  let offsetsMs = selectPlausible(readings.map(({ offsetMs }) => offsetMs));
  const stepMs = measureStepMs(bin.origin, origin);
  if (stepMs === undefined) return offsetsMs;
  const hasStep = Math.abs(stepMs) > getToleranceMs(schedule);
  const uptimeOffsetMs = reading.offsetMs + (hasStep ? stepMs : 0);
  // The end of a virtual machine's pause looks like a forward step, so such a step is only a further
  // possibility, unless it explains the change of the offset. During that pause the uptime stands still
  // too, so the lack of a step excludes no offset.
  if (hasStep && ((stepMs < 0 && hasSystemUptime) || (!isUnchanged && isPrevious(uptimeOffsetMs))))
    offsetsMs = [];
  // A page's uptime stops during sleep, so it only shows that a call is not more recent.
  offsetsMs = offsetsMs.filter((offsetMs) => hasSystemUptime || offsetMs <= uptimeOffsetMs);
  if (offsetsMs.length === 0 || (hasSystemUptime && !isUnchanged))
    offsetsMs.push(...selectPlausible([uptimeOffsetMs]));
  return offsetsMs;
}

/** Whether `offsetMs` puts the calls between the two readings. */
function isPlausible(
  { schedule, previous, reading }: Dating,
  { firstMs, lastMs, minEpoch }: Bin,
  offsetMs: number,
): boolean {
  const [nowMs, precisionMs] = [reading.localMs + reading.offsetMs, getPrecisionMs(schedule)];
  const earliestMs = Math.max(
    nowMs - MAX_PLAUSIBLE_AGE_MS,
    previous ? previous.localMs + previous.offsetMs - precisionMs : -Infinity,
    minEpoch === undefined ? -Infinity : schedule.getStartMs(minEpoch) - getToleranceMs(schedule),
  );
  return earliestMs <= firstMs + offsetMs && lastMs + offsetMs <= nowMs + precisionMs;
}

/** Returns the largest error of a clock that agrees with a signed slot. */
function getPrecisionMs({ maxLengthMs }: Schedule): number {
  return (2 * maxLengthMs) / SLOTS_PER_EPOCH + MAX_CLOCK_ERROR_MS;
}
