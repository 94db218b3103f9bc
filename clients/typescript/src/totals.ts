/**
 * The totals of the metrics with an `aggregate`. `docs/protocol.md` has the rules.
 *
 * A total is final only when its epoch has ended, and that epoch's key is then destroyed. So it becomes
 * a measurement of the following epoch, and of no other: servers label it by that distance.
 *
 * Until then it is stored in *parts*: one for the dated calls, and one for each bin of `timeline.ts`.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { findSchedule, type Config, type DropReason } from "./config.js";
import { isClockWrong } from "./dating.js";
import type { AnnouncedEpoch } from "./delivery-path.js";
import { ClientError } from "./errors.js";
import type { Metric } from "./protocol/metric.js";
import { MAX_CLOCK_ERROR_MS, parseNumbering, type Schedule } from "./protocol/schedule.js";
import type { Recording } from "./recording.js";
import type { Aggregates, Bin, StateData, Total } from "./state-data.js";
import { Timeline } from "./timeline.js";

/** What undoes an update, unless another has followed it. */
export interface TotalUpdate {
  updateId: string;
  previous?: Total;
}

/**
 * Pages with other metrics may share the totals. Each client dates all calls of its schedules, but
 * combines and finishes only the totals of its own metrics.
 */
export class Totals {
  constructor(
    private readonly data: StateData,
    private readonly config: Config,
    private readonly reportDrop: (total: Total, reason: DropReason) => void,
  ) {
    if (data.isDisabled) delete data.aggregates;
    for (const total of this.listAll()) this.migrateTotal(total);
    for (const part of this.listAll()) this.moveLatestValues(part);
    // A page of release 0.3.1 does not erase them at an opt-out, and counts an `enable` without one too.
    if (data.aggregates && data.aggregates.enableCount !== (data.enableCount ?? 0)) {
      this.dropTotals("expired", () => true);
      this.endGap();
    }
  }

  /** Notes that collection resumes now, after an opt-out or a lost state has erased calls. */
  endGap(): void {
    delete this.data.aggregates;
    if (!this.data.isDisabled) this.getAggregates().gapEndMs = this.config.readUnixMs();
  }

  /** Returns the parts of all totals, in the order of their calls. */
  listAll(): Total[] {
    return this.data.aggregates?.totals ?? [];
  }

  /** Returns the totals of this client's metrics, by the estimated epochs of their calls. */
  listOwn(): Total[] {
    const parts = this.listAll().filter((part) => this.findMetric(part));
    return this.combineParts(parts).flatMap((total) => this.encodeIfValid(total) ?? []);
  }

  /** Returns the totals whose period appears to have ended. */
  listDue(nowMs: number): Total[] {
    const isDue = ({ epoch, numbering }: Total) =>
      epoch < this.getTimeline(numbering).estimateEpoch(nowMs, this.getPinnedEpoch(numbering));
    const epochs = new Map(this.listAll().map((part) => [`${part.numbering} ${part.epoch}`, part]));
    return [...epochs.values()].some(isDue) ? this.listOwn().filter(isDue) : [];
  }

  /** Whether a period has ended, or the totals depend on a clock that needs a reading. */
  needsAnnouncement(nowMs: number): boolean {
    const needsReading = ({ numbering }: Schedule) =>
      this.listAll().some((part) => part.numbering === numbering && this.findMetric(part)) &&
      this.getTimeline(numbering).needsReading(this.getPinnedEpoch(numbering), nowMs);
    return this.config.schedules.some(needsReading) || this.listDue(nowMs).length > 0;
  }

  /**
   * Applies a call of `add` or `set`. Returns `undefined` if that changes nothing. The call has the time
   * of its transaction, so that the calls of all pages are in order.
   */
  updateTotal({ metric, values, number = 0 }: Recording): TotalUpdate | undefined {
    const { numbering } = findSchedule(this.config.schedules, metric);
    const [timeline, updateId] = [this.getTimeline(numbering), bytesToHex(randomBytes(6))];
    const minEpoch = this.getPinnedEpoch(numbering);
    const created = timeline.createBin(
      this.config.readUnixMs(),
      minEpoch,
      this.config.readClockOrigin(),
    );
    const later: Total = {
      id: updateId,
      updateId,
      metricId: metric.id,
      metricName: metric.name,
      numbering,
      epoch: timeline.estimateEpoch(created.lastMs, minEpoch),
      values,
      number,
      hasOnDrop: this.config.hasOnDrop || undefined,
    };
    this.checkTotal(metric, later);
    const concurrentBin = timeline.findConcurrentBin(created);
    const concurrent = concurrentBin && this.findPart({ ...later, binId: concurrentBin.id });
    if (concurrent && absorbsTotal(metric, concurrent, later)) return undefined;
    later.binId = this.insertBin(numbering, timeline, created).id;
    const previous = this.findPart(later);
    if (previous)
      this.replaceTotal(previous, { ...mergeTotals(metric, previous, later), updateId });
    else {
      for (const part of this.listParts(later)) part.finalUpdateId ??= part.updateId;
      this.getAggregates().totals.push(later);
    }
    return { updateId, previous };
  }

  retractUpdate({ updateId, previous }: TotalUpdate): void {
    const total = this.listAll().find((total) => total.updateId === updateId);
    if (total) this.replaceTotal(total, previous);
  }

  /**
   * Returns the local clock's offset if `announced` has it, or confirms that clock. A signed slot is only
   * a lower bound of the time, so it never corrects the clock.
   */
  findClockOffsetMs(schedule: Schedule, announced: AnnouncedEpoch): number | undefined {
    const { epoch, serviceMs, clockOffsetMs } = announced;
    const nowMs = this.config.readUnixMs();
    const isConfirmed =
      schedule.getEpoch(nowMs) <= epoch &&
      epoch <= schedule.getAnnouncedEpoch(nowMs) &&
      serviceMs[0] - MAX_CLOCK_ERROR_MS <= nowMs &&
      nowMs <= serviceMs[1] &&
      !isClockWrong(this.getTimeline(schedule.numbering).data.reading);
    return clockOffsetMs ?? (isConfirmed ? 0 : undefined);
  }

  hasTotals({ numbering }: Schedule): boolean {
    return this.listAll().some((part) => part.numbering === numbering);
  }

  /**
   * Dates the calls of `schedule`, given the local clock's offset in the pinned epoch. Then removes and
   * returns the totals of the epoch before it, and drops earlier and incomplete ones.
   */
  finishPeriods(schedule: Schedule, offsetMs: number): Total[] {
    const { metricsById, readUnixMs, readClockOrigin, readSystemUptimeMs } = this.config;
    const [{ numbering }, localMs] = [schedule, readUnixMs()];
    const currentEpoch = this.getPinnedEpoch(numbering) ?? -1;
    const isNeeded = this.hasTotals(schedule) || [...metricsById.values()].some((m) => m.aggregate);
    // A later epoch may have started since the announcement.
    if (!isNeeded || schedule.getEpoch(localMs + offsetMs) > currentEpoch) return [];
    const timeline = this.storeTimeline(numbering, this.getTimeline(numbering));
    const epochs = timeline.dateCalls({
      currentEpoch,
      reading: { localMs, offsetMs },
      origin: readClockOrigin(),
      hasSystemUptime: readSystemUptimeMs() !== undefined,
    });
    this.movePartsTo(numbering, ({ binId, epoch }) =>
      binId === undefined ? undefined : { binId: undefined, epoch: epochs.get(binId) ?? epoch },
    );
    const hasEnded = (total: Total) =>
      total.numbering === numbering && total.epoch < currentEpoch && !!this.findMetric(total);
    const ended = this.listAll().filter(hasEnded);
    this.setTotals(this.listAll().filter((total) => !hasEnded(total)));
    const minEpoch = Math.max(currentEpoch - 1, (timeline.data.incompleteEpoch ?? -1) + 1);
    return ended.flatMap((total) => {
      const encoded = total.epoch >= minEpoch ? this.encodeIfValid(total) : undefined;
      if (!encoded) this.reportDrop(total, "expired");
      return encoded ?? [];
    });
  }

  /** Drops the totals of other metrics that can no longer count. */
  expireOtherTotals(nowMs: number): void {
    this.dropTotals("expired", (part) => {
      const { numbering, epoch, binId } = part;
      if (this.findMetric(part)) return false;
      // No service announces another schedule to this client, so the local clock decides there.
      return this.config.schedules.some((schedule) => schedule.numbering === numbering)
        ? binId === undefined && epoch + 1 < (this.getPinnedEpoch(numbering) ?? epoch)
        : epoch + 1 < this.getTimeline(numbering).estimateEpoch(nowMs);
    });
  }

  dropTotals(reason: DropReason, shouldDrop: (part: Total) => boolean): void {
    for (const total of this.combineParts(this.listAll().filter(shouldDrop)))
      this.reportDrop(total, reason);
    this.setTotals(this.listAll().filter((part) => !shouldDrop(part)));
  }

  setTotals(totals: Total[]): void {
    if (this.data.aggregates) this.data.aggregates.totals = totals;
  }

  /** Throws unless the period that appears to be that of `later` can take it. */
  private checkTotal(metric: Metric, later: Total): void {
    const { metricId, numbering, epoch } = later;
    const parts = this.listAll().filter(
      (part) => part.metricId === metricId && part.numbering === numbering && part.epoch === epoch,
    );
    const [totals, key] = [this.combineParts([...parts, later]), this.formatKey(later)];
    const { maxPendingCount } = this.config;
    if (totals.length > maxPendingCount && parts.every((part) => this.formatKey(part) !== key)) {
      const message = `the totals of metric ${metric.name} have reached maxPendingCount ${maxPendingCount}`;
      throw new ClientError("queue_full", message);
    }
    encodeTotal(metric, totals.find((total) => this.formatKey(total) === key) ?? later);
  }

  /** Returns the latest part with the bin, the period and the leading values of `other`. */
  private findPart(other: Total): Total | undefined {
    return this.listParts(other).findLast((part) => part.binId === other.binId);
  }

  /** Returns the parts with the period and the leading values of `other`. */
  private listParts(other: Total): Total[] {
    const key = this.formatKey(other);
    return this.listAll().filter(
      (part) => part.metricId === other.metricId && this.formatKey(part) === key,
    );
  }

  private insertBin(numbering: string, timeline: Timeline, created: Bin): Bin {
    return this.storeTimeline(numbering, timeline).insertBin(created, (source, target) => {
      const epoch = timeline.estimateEpoch(target.lastMs, target.minEpoch);
      this.movePartsTo(numbering, ({ binId }) =>
        binId === source.id || binId === target.id ? { binId: target.id, epoch } : undefined,
      );
    });
  }

  /** Changes the parts for which `findTarget` has a result, and combines those that then coincide. */
  private movePartsTo(
    numbering: string,
    findTarget: (part: Total) => Pick<Total, "binId" | "epoch"> | undefined,
  ): void {
    for (const part of this.listAll()) {
      const target = part.numbering === numbering && findTarget(part);
      // A retraction would restore the previous bin.
      if (target) Object.assign(part, target, { updateId: "" });
    }
    const formatGroup = (part: Total) =>
      this.findMetric(part) ? `${part.binId} ${this.formatKey(part)}` : part.id;
    this.setTotals(this.combineParts(this.listAll(), formatGroup));
  }

  /** Merges the `parts` of each group. Of another client's metric, it only keeps the first. */
  private combineParts(parts: Total[], formatGroup = (part: Total) => this.formatKey(part)) {
    const totals = new Map<string, Total>();
    for (const part of parts) {
      const [group, metric] = [formatGroup(part), this.findMetric(part)];
      const earlier = totals.get(group);
      if (!earlier) totals.set(group, part);
      else if (metric) totals.set(group, { ...mergeTotals(metric, earlier, part), updateId: "" });
    }
    return [...totals.values()];
  }

  /**
   * Returns what the parts of one total have in common. A metric with one value per epoch has one total,
   * which takes the leading values of the deciding call.
   */
  private formatKey(part: Total): string {
    const hasOneTotal = (this.findMetric(part)?.mode ?? "all_values") !== "all_values";
    const leadingValues = hasOneTotal ? [] : part.values.slice(0, -1);
    return JSON.stringify([part.metricId, part.numbering, part.epoch, leadingValues]);
  }

  private encodeIfValid(total: Total): Total | undefined {
    const metric = this.findMetric(total);
    return metric && tryEncodeTotal(metric, total);
  }

  private replaceTotal(total: Total, replacement: Total | undefined): void {
    const totals = this.listAll();
    totals.splice(totals.indexOf(total), 1, ...(replacement ? [replacement] : []));
  }

  /** Gives a bin to a total that an earlier release has not dated. */
  private migrateTotal(total: Total): void {
    if (!total.unconfirmed) return;
    const { numbering, unconfirmed } = total;
    const timeline = this.storeTimeline(numbering, this.getTimeline(numbering));
    const { bins } = timeline.data;
    const created = timeline.createBin(unconfirmed.startMs, unconfirmed.pinnedEpoch);
    total.epoch = timeline.estimateEpoch(created.lastMs, created.minEpoch);
    total.binId = created.id;
    delete total.unconfirmed;
    bins.push(created);
  }

  /** An earlier release writes its call to the first part of a total, but the last one decides. */
  private moveLatestValues(part: Total): void {
    const { updateId, finalUpdateId = updateId } = part;
    const metric = updateId && updateId !== finalUpdateId ? this.findMetric(part) : undefined;
    if (!metric) return;
    part.finalUpdateId = updateId;
    const last = this.listParts(part).at(-1) ?? part;
    const merged = mergeTotals(metric, last, isSummed(metric) ? { ...part, number: 0 } : part);
    Object.assign(last, merged);
  }

  /** Returns `undefined` for the total of another client's metric or schedule. */
  private findMetric({ metricId, numbering }: Total): Metric | undefined {
    const metric = this.config.metricsById.get(metricId);
    const isOwn = metric && findSchedule(this.config.schedules, metric).numbering === numbering;
    return isOwn ? metric : undefined;
  }

  private getPinnedEpoch(numbering: string): number | undefined {
    return this.data.epochsByNumbering[numbering]?.at(-1)?.epoch;
  }

  /** A new timeline is not part of the state until `storeTimeline`. */
  private getTimeline(numbering: string): Timeline {
    const { timelines, gapEndMs } = this.data.aggregates ?? {};
    const stored = timelines?.[numbering];
    const timeline = new Timeline(stored ?? { bins: [] }, parseNumbering(numbering));
    if (!stored && gapEndMs !== undefined) {
      timeline.data.bins.push(timeline.createBin(gapEndMs, undefined));
      timeline.data.hasGap = true;
    }
    return timeline;
  }

  private storeTimeline(numbering: string, timeline: Timeline): Timeline {
    (this.getAggregates().timelines ??= {})[numbering] = timeline.data;
    return timeline;
  }

  private getAggregates(): Aggregates {
    const enableCount = this.data.enableCount ?? 0;
    return (this.data.aggregates ??= { enableCount, totals: [], clockOffsets: {} });
  }
}

export function clampTotal(number: number): number {
  return Math.min(Math.max(number, Number.MIN_SAFE_INTEGER), Number.MAX_SAFE_INTEGER);
}

function isSummed({ aggregate }: Metric): boolean {
  return aggregate === "count" || aggregate === "sum";
}

/** Returns the total of the calls of `earlier` and then those of `later`. */
function mergeTotals(metric: Metric, earlier: Total, later: Total): Total {
  const isKept = metric.aggregate === "max" && later.number <= earlier.number;
  const { values, number } = isKept ? earlier : later;
  const merged = {
    ...earlier,
    values,
    number: isSummed(metric) ? clampTotal(earlier.number + later.number) : number,
    hasOnDrop: earlier.hasOnDrop ?? later.hasOnDrop,
  };
  // A page of an earlier release reports `values` as they are. A part need not fit if its total does.
  return tryEncodeTotal(metric, merged) ?? merged;
}

/** Whether `later` would leave `earlier` as it is. */
function absorbsTotal(metric: Metric, earlier: Total, later: Total): boolean {
  const formatContent = ({ values, number, hasOnDrop }: Total) =>
    JSON.stringify([isSummed(metric) ? values.slice(0, -1) : values, number, hasOnDrop]);
  return formatContent(mergeTotals(metric, earlier, later)) === formatContent(earlier);
}

function tryEncodeTotal(metric: Metric, total: Total): Total | undefined {
  try {
    return encodeTotal(metric, total);
  } catch {
    return undefined;
  }
}

/** Sets the last value of a count or a sum. Throws if the number does not fit in the attribute. */
function encodeTotal(metric: Metric, total: Total): Total {
  if (!isSummed(metric)) return total;
  const leadingValues = total.values.slice(0, -1);
  const label = metric.attributes[leadingValues.length].encodeValue(String(total.number));
  return { ...total, values: [...leadingValues, label] };
}
