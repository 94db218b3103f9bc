/**
 * The totals of the metrics with an `aggregate`. `docs/protocol.md` has the rules.
 *
 * A total is final only when its epoch has ended, and that epoch's key is then destroyed. So it becomes
 * a measurement of the following epoch, and of no other: servers label it by that distance.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { findSchedule, type Config, type DropReason } from "./config.js";
import type { AnnouncedEpoch } from "./delivery-path.js";
import { ClientError } from "./errors.js";
import type { Metric } from "./protocol/metric.js";
import { MAX_CLOCK_ERROR_MS, parseNumbering, type Schedule } from "./protocol/schedule.js";
import type { Recording } from "./recording.js";
import type { StateData, Total } from "./state-data.js";

/** A clock that was reset, as to 1970, is far more likely than a profile that was offline for longer. */
export const MAX_PLAUSIBLE_AGE_MS = 5 * 365 * 86_400_000;
/** Two periods can still count. The others are for a clock that is wrong in some runs. */
const MAX_PERIOD_COUNT = 4;
/** How often in an epoch the error of a wrong clock is measured again. */
const CLOCK_CHECK_COUNT = 7;

/** What undoes an update, unless another has followed it. */
export interface TotalUpdate {
  updateId: string;
  previous?: Total;
}

/** Each client finishes only the totals of its own metrics, because pages with others may share them. */
export class Totals {
  constructor(
    private readonly data: StateData,
    private readonly config: Config,
    private readonly reportDrop: (total: Total, reason: DropReason) => void,
  ) {
    // A page of release 0.3.1 does not erase them at an opt-out.
    if (data.isDisabled || data.aggregates?.enableCount !== (data.enableCount ?? 0))
      delete data.aggregates;
  }

  listAll(): Total[] {
    return this.data.aggregates?.totals ?? [];
  }

  listOwn(): Total[] {
    return this.listAll().filter(({ metricId, numbering }) => {
      const metric = this.config.metricsById.get(metricId);
      return metric && findSchedule(this.config.schedules, metric).numbering === numbering;
    });
  }

  /** Returns the totals whose period appears to have ended. */
  listDue(nowMs: number): Total[] {
    return this.listOwn().filter(
      ({ epoch, numbering }) => epoch < this.estimateEpoch(numbering, nowMs),
    );
  }

  /** Whether a period has ended, or depends on a clock that the services have not checked lately. */
  needsAnnouncement(nowMs: number): boolean {
    const isUnchecked = ({ unconfirmed, numbering }: Total) => {
      if (unconfirmed) return true;
      const offset = this.data.aggregates?.clockOffsets[numbering];
      if (!offset) return false;
      const ageMs = nowMs - offset.measuredMs;
      return ageMs < 0 || ageMs * CLOCK_CHECK_COUNT >= parseNumbering(numbering).maxLengthMs;
    };
    return this.listOwn().some(isUnchecked) || this.listDue(nowMs).length > 0;
  }

  /** Applies a call of `add` or `set`. Returns `undefined` if that changes nothing. */
  updateTotal(
    { metric, values, number = 0 }: Recording,
    pinnedEpoch: number | undefined,
    nowMs: number,
  ): TotalUpdate | undefined {
    const { numbering } = findSchedule(this.config.schedules, metric);
    const [epoch, updateId] = [this.estimateEpoch(numbering, nowMs), bytesToHex(randomBytes(6))];
    const later: Total = {
      id: updateId,
      updateId,
      metricId: metric.id,
      metricName: metric.name,
      numbering,
      epoch,
      unconfirmed: epoch === pinnedEpoch ? undefined : { startMs: nowMs, pinnedEpoch },
      values,
      number,
    };
    const peers = this.listAll().filter((total) => haveSamePeriod(total, later));
    const previous = peers.find((total) => haveSameLeadingValues(metric, total, later));
    if (previous) {
      const merged = mergeTotals(metric, previous, later);
      if (JSON.stringify(merged) === JSON.stringify(previous)) return undefined;
      this.replaceTotal(previous, { ...merged, updateId });
      return { updateId, previous };
    }
    const { maxPendingCount } = this.config;
    if (peers.length >= maxPendingCount) {
      const message = `the totals of metric ${metric.name} have reached maxPendingCount ${maxPendingCount}`;
      throw new ClientError("queue_full", message);
    }
    this.getAggregates().totals.push(later);
    const totals = this.listAll().filter((total) => total.numbering === numbering);
    if (new Set(totals.map((total) => total.epoch)).size > MAX_PERIOD_COUNT)
      this.dropTotals("expired", (own) => totals.includes(own) && own.epoch === totals[0].epoch);
    return { updateId };
  }

  retractUpdate({ updateId, previous }: TotalUpdate): void {
    const total = this.listAll().find((total) => total.updateId === updateId);
    if (total) this.replaceTotal(total, previous);
  }

  /**
   * Gives each total of `schedule` its epoch by the time of the services. Removes and returns those of
   * the epoch before the announced one, and drops earlier ones.
   */
  finishPeriods(schedule: Schedule, announced: AnnouncedEpoch, nowMs: number): Total[] {
    if (![...this.config.metricsById.values()].some(({ aggregate }) => aggregate)) return [];
    const hasNewOffset = this.observeClockOffset(schedule, announced, nowMs);
    const own = this.listOwn().filter(({ numbering }) => numbering === schedule.numbering);
    const kept: Total[] = [];
    for (const { unconfirmed, ...total } of own) {
      if (unconfirmed) {
        const { startMs, pinnedEpoch = 0 } = unconfirmed;
        const epoch = hasNewOffset ? this.estimateEpoch(total.numbering, startMs) : total.epoch;
        const isAgeKnown = startMs <= nowMs && nowMs - startMs <= MAX_PLAUSIBLE_AGE_MS;
        // Any other epoch shows that the clock was set since, so the age is unknown.
        const isPossible = isAgeKnown && pinnedEpoch <= epoch && epoch < announced.epoch;
        total.epoch = isPossible ? epoch : announced.epoch;
      }
      if (total.epoch < announced.epoch - 1 || !this.insertTotal(kept, total))
        this.reportDrop(total, "expired");
    }
    const ownSet = new Set(own);
    this.setTotals([
      ...this.listAll().filter((total) => !ownSet.has(total)),
      ...kept.filter(({ epoch }) => epoch >= announced.epoch),
    ]);
    return kept.filter(({ epoch }) => epoch < announced.epoch);
  }

  /** No announcement finishes the totals of other metrics or schedules, so the clock expires them. */
  expireOtherTotals(nowMs: number): void {
    const own = new Set(this.listOwn());
    this.dropTotals(
      "expired",
      (total) => !own.has(total) && total.epoch + 1 < this.estimateEpoch(total.numbering, nowMs),
    );
  }

  dropTotals(reason: DropReason, shouldDrop: (total: Total) => boolean): void {
    for (const total of this.listAll().filter(shouldDrop)) this.reportDrop(total, reason);
    this.setTotals(this.listAll().filter((total) => !shouldDrop(total)));
  }

  setTotals(totals: Total[]): void {
    if (this.data.aggregates) this.data.aggregates.totals = totals;
  }

  /** Returns false if the merged total does not fit in its attribute. */
  private insertTotal(totals: Total[], later: Total): boolean {
    const metric = this.config.metricsById.get(later.metricId);
    if (!metric) return false;
    const index = totals.findIndex(
      (total) => haveSamePeriod(total, later) && haveSameLeadingValues(metric, total, later),
    );
    try {
      if (index < 0) totals.push(later);
      else totals[index] = mergeTotals(metric, totals[index], later);
      return true;
    } catch {
      return false;
    }
  }

  private replaceTotal(total: Total, replacement: Total | undefined): void {
    const totals = this.listAll();
    totals.splice(totals.indexOf(total), 1, ...(replacement ? [replacement] : []));
  }

  /** Returns the epoch of a local time, after correcting the clock's known error. */
  private estimateEpoch(numbering: string, localMs: number): number {
    const offsetMs = this.data.aggregates?.clockOffsets[numbering]?.offsetMs ?? 0;
    return parseNumbering(numbering).getEpoch(localMs + offsetMs);
  }

  /** Returns whether the offset has changed by more than the announcement's precision. */
  private observeClockOffset(
    schedule: Schedule,
    { epoch, serviceMs: [earliestMs, latestMs] }: AnnouncedEpoch,
    nowMs: number,
  ): boolean {
    const isRight =
      schedule.getEpoch(nowMs) === epoch &&
      earliestMs - MAX_CLOCK_ERROR_MS <= nowMs &&
      nowMs <= latestMs + MAX_CLOCK_ERROR_MS;
    const [{ clockOffsets }, offsetMs] = [this.getAggregates(), isRight ? 0 : earliestMs - nowMs];
    const previousMs = clockOffsets[schedule.numbering]?.offsetMs ?? 0;
    clockOffsets[schedule.numbering] = isRight ? undefined : { offsetMs, measuredMs: nowMs };
    return Math.abs(offsetMs - previousMs) > latestMs - earliestMs + MAX_CLOCK_ERROR_MS;
  }

  private getAggregates(): NonNullable<StateData["aggregates"]> {
    const enableCount = this.data.enableCount ?? 0;
    return (this.data.aggregates ??= { enableCount, totals: [], clockOffsets: {} });
  }
}

export function clampTotal(number: number): number {
  return Math.min(Math.max(number, Number.MIN_SAFE_INTEGER), Number.MAX_SAFE_INTEGER);
}

function haveSamePeriod(left: Total, right: Total): boolean {
  return (
    left.metricId === right.metricId &&
    left.numbering === right.numbering &&
    left.epoch === right.epoch
  );
}

/** A metric with one value per epoch has one total, which takes the leading values of the deciding call. */
function haveSameLeadingValues(metric: Metric, left: Total, right: Total): boolean {
  if (metric.mode !== "all_values") return true;
  return left.values.slice(0, -1).every((value, index) => value === right.values[index]);
}

function mergeTotals(metric: Metric, earlier: Total, { values, number }: Total): Total {
  if (metric.aggregate === "max" && number <= earlier.number) return earlier;
  if (metric.aggregate === "max" || metric.aggregate === "last")
    return { ...earlier, values, number };
  const sum = clampTotal(earlier.number + number);
  const label = metric.attributes[values.length - 1].encodeValue(String(sum));
  return { ...earlier, values: [...values.slice(0, -1), label], number: sum };
}
