/**
 * The times of one schedule's calls of `add` and `set`.
 *
 * Calls wait in *bins* with their local time, until the client has compared its clock with that of the
 * services. Only then does `dating.ts` give them an epoch. Before that, an epoch is only an estimate, for
 * scheduling and for lists.
 */

import { dateBins, getToleranceMs, isClockWrong, measureStepMs, type Dating } from "./dating.js";
import { MAX_CLOCK_ERROR_MS, type Schedule } from "./protocol/schedule.js";
import type { Bin, ClockOrigin, TimelineData } from "./state-data.js";

/** Bounds the size of the state. Beyond it, any two bins become one that is longer than a slot. */
const MAX_BIN_COUNT = 8;
/** How often in an epoch a wrong clock is read again, because it may have been corrected. */
const CLOCK_CHECK_COUNT = 7;

export class Timeline {
  constructor(
    readonly data: TimelineData,
    private readonly schedule: Schedule,
  ) {}

  /** Returns the bin that a call at `nowMs` would have if it were the first one in it. */
  createBin(nowMs: number, minEpoch: number | undefined, origin?: ClockOrigin): Bin {
    const { id = 0, lastMs = nowMs } = this.data.bins.at(-1) ?? {};
    // Calls around a small correction of the clock can be out of order across an epoch's start.
    const timeMs =
      lastMs - nowMs <= getToleranceMs(this.schedule) ? Math.max(nowMs, lastMs) : nowMs;
    return { id: id + 1, firstMs: timeMs, lastMs: timeMs, minEpoch, origin };
  }

  /**
   * Adds the call of `created`, and returns its bin. If another bin must make room, `moveTotals`
   * receives that one and the bin that has absorbed it.
   */
  insertBin(created: Bin, moveTotals: (source: Bin, target: Bin) => void): Bin {
    const { bins } = this.data;
    const last = bins.at(-1);
    if (last && this.haveSameSlot(last, created) && this.haveSameOrigin(last, created))
      return this.extendBin(last, created);
    const index = this.selectMergeIndex(created);
    if (index !== undefined) {
      const [source] = bins.splice(index, 1);
      moveTotals(source, this.extendBin(bins[index - 1], source));
    }
    bins.push(created);
    return created;
  }

  /**
   * Returns the latest bin if it has the slot of `created`. The dated calls never count as concurrent,
   * because the clock may have stood still since their reading.
   */
  findConcurrentBin(created: Bin): Bin | undefined {
    const last = this.data.bins.at(-1);
    return last && this.haveSameSlot(last, created) ? last : undefined;
  }

  /**
   * Removes the bins, and returns their epochs by ID. A bin of an unknown epoch gets the latest
   * possible one, and makes each possible one incomplete.
   */
  dateCalls(dating: Omit<Dating, "schedule" | "previous">): Map<number, number> {
    const { data, schedule } = this;
    const bins = data.bins.splice(0);
    const ranges = dateBins({ ...dating, schedule, previous: data.reading }, bins);
    for (const [index, [first, last]] of ranges.entries()) {
      if (first < last || (index === 0 && data.hasGap))
        data.incompleteEpoch = Math.max(last, data.incompleteEpoch ?? last);
    }
    data.reading = dating.reading;
    delete data.hasGap;
    return new Map(bins.map(({ id }, index) => [id, ranges[index][1]]));
  }

  /** Whether the estimates depend on a clock that the services have not confirmed lately. */
  needsReading(pinnedEpoch: number | undefined, nowMs: number): boolean {
    const { bins, reading } = this.data;
    if (!reading || bins.some(({ firstMs }) => this.estimateEpoch(firstMs) !== pinnedEpoch))
      return true;
    const ageMs = nowMs - reading.localMs;
    // The clock was set back.
    if (ageMs < -MAX_CLOCK_ERROR_MS) return true;
    return isClockWrong(reading) && ageMs * CLOCK_CHECK_COUNT >= this.schedule.maxLengthMs;
  }

  /** Corrects `localMs` by the latest reading. */
  estimateEpoch(localMs: number, minEpoch = 0): number {
    return Math.max(minEpoch, this.schedule.getEpoch(localMs + (this.data.reading?.offsetMs ?? 0)));
  }

  private extendBin(bin: Bin, later: Bin): Bin {
    bin.firstMs = Math.min(bin.firstMs, later.firstMs);
    bin.lastMs = Math.max(bin.lastMs, later.lastMs);
    if (!this.haveSameOrigin(bin, later)) delete bin.origin;
    return bin;
  }

  /**
   * An epoch's start is least likely to be in the shortest pause between two bins that appear to be of
   * one epoch. Without such bins, the oldest two are least likely to count.
   *
   * After a reading, the estimates are right unless the clock is set, so such bins merge at once.
   */
  private selectMergeIndex({ origin }: Bin): number | undefined {
    const { bins, reading } = this.data;
    const isFull = bins.length >= MAX_BIN_COUNT;
    const pausesMs = bins.slice(1).map((later, index) => {
      const earlier = bins[index];
      const keepsUptime =
        this.haveSameOrigin(earlier, later) ||
        [earlier, later].every((bin) => measureStepMs(bin.origin, origin) === undefined);
      const isMergeable =
        earlier.minEpoch === later.minEpoch &&
        this.estimateEpoch(earlier.firstMs) === this.estimateEpoch(later.lastMs) &&
        (isFull || (reading !== undefined && keepsUptime));
      return isMergeable && earlier.lastMs <= later.firstMs
        ? later.firstMs - earlier.lastMs
        : Infinity;
    });
    const shortestMs = Math.min(...pausesMs);
    return isFull || shortestMs < Infinity ? 1 + pausesMs.indexOf(shortestMs) : undefined;
  }

  private haveSameSlot(earlier: Bin, later: Bin): boolean {
    return earlier.minEpoch === later.minEpoch && this.isSameSlot(earlier.lastMs, later.firstMs);
  }

  private haveSameOrigin(earlier: Bin, later: Bin): boolean {
    if (!earlier.origin && !later.origin) return true;
    const stepMs = measureStepMs(earlier.origin, later.origin) ?? Infinity;
    return Math.abs(stepMs) <= getToleranceMs(this.schedule);
  }

  private isSameSlot(leftMs: number, rightMs: number): boolean {
    const [epoch, offsetMs] = [this.estimateEpoch(leftMs), this.data.reading?.offsetMs ?? 0];
    const [left, right] = [leftMs, rightMs].map((ms) =>
      this.schedule.getSlot(epoch, ms + offsetMs),
    );
    return epoch === this.estimateEpoch(rightMs) && left === right;
  }
}
