/**
 * The transitions of the persistent state, without I/O.
 *
 * Other tabs may run any transition between two of this tab's. So each one checks its own
 * preconditions, and addresses a measurement by ID instead of by queue position.
 */

import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { findSchedule, type Config, type DroppedMeasurement, type DropReason } from "./config.js";
import { MAX_PLAUSIBLE_AGE_MS, measureStepMs } from "./dating.js";
import { listAnnouncedEpochs, type AnnouncedEpoch, type Announcement } from "./delivery-path.js";
import { ClientError } from "./errors.js";
import { countEntries } from "./history.js";
import { PresealedReports } from "./presealing.js";
import { hashParts } from "./protocol/encoding.js";
import type { Metric } from "./protocol/metric.js";
import {
  assignCarriers,
  getScheduleId,
  parseNumbering,
  type Schedule,
} from "./protocol/schedule.js";
import { isSampled } from "./protocol/seal.js";
import {
  advanceFinalSession,
  advanceFirstRunSession,
  createSessionBudget,
  getFinalStartMs,
  observeActivity,
  observeSession,
  type LaterWindows,
} from "./relay/session-budget.js";
import { checkAge, checkRestoredTime, hasClockPaused, type TimeBounds } from "./single-values.js";
import type {
  Entry,
  EpochKey,
  EpochState,
  MetricList,
  SealedReport,
  SentMeasurement,
  SessionBudget,
  StateData,
  UnansweredUpload,
} from "./state-data.js";
import { isTest } from "./test-mode.js";
import { Totals } from "./totals.js";

/** The maximum age of a measurement that the session budget may have deferred. It covers monthly use. */
const DEFERRED_EPOCH_COUNT = 5;
/** A larger difference between the wall clock and the uptime is a step of the wall clock. */
const CLOCK_TOLERANCE_MS = 5000;

/** What the state contained at a call of `disable`. */
export interface OptOut {
  enableCount: number;
  /** Those of the totals too. */
  entryIds: Set<string>;
}

/** The state as a client with one set of schedules and metrics sees it. */
export class State {
  /** The application is told of these once the transition is durable. */
  readonly drops: DroppedMeasurement[] = [];
  /** Like `drops`, for the entries that were never stored. Their drops are not stored either. */
  readonly redundantDrops: DroppedMeasurement[] = [];
  /** Whether this update must report `state_lost`. */
  isLost = false;
  readonly totals: Totals;
  /** That of the default schedule. */
  private readonly numbering: string;

  constructor(
    private readonly data: StateData,
    private readonly config: Config,
  ) {
    this.numbering = config.schedule.numbering;
    this.totals = new Totals(data, config, ({ metricName, hasOnDrop }, reason) => {
      if (config.hasOnDrop || hasOnDrop) this.drops.push({ metricName, reason });
    });
  }

  isEnabled(): boolean {
    return !this.data.isDisabled;
  }

  /** Each schedule's last epoch stays pinned without a secret, so it yields no second share. */
  disable(): void {
    this.data.isDisabled = true;
    this.data.entries = [];
    delete this.data.aggregates;
    delete this.data.metricLists;
    delete this.data.sessionBudgets;
    delete this.data.unreportedDrops;
    delete this.data.retractedIds;
    for (const epochs of Object.values(this.data.epochsByNumbering)) {
      epochs?.splice(0, epochs.length - 1);
      delete epochs?.[0].secrets;
    }
  }

  /** The totals of the current periods lack the calls during an opt-out, so they will be dropped. */
  enable(): void {
    const wasDisabled = this.data.isDisabled;
    this.data.isDisabled = false;
    this.data.enableCount = (this.data.enableCount ?? 0) + 1;
    if (this.data.aggregates) this.data.aggregates.enableCount = this.data.enableCount;
    if (wasDisabled) this.totals.endGap();
  }

  /** Adds to `drops` those that an earlier process may not have reported. */
  resumeDrops(): void {
    for (const drop of Object.values(this.data.unreportedDrops ?? {}).flat()) this.drops.push(drop);
    delete this.data.unreportedDrops;
  }

  resumeLoss(): void {
    this.isLost = this.data.hasUnreportedLoss ?? false;
  }

  /** Also clears `isLost`, so that a store that loses every write causes no endless recursion. */
  forgetLoss(): void {
    this.isLost = false;
    delete this.data.hasUnreportedLoss;
  }

  forgetDrops(updateId: string): void {
    const others = Object.entries(this.data.unreportedDrops ?? {}).filter(
      ([id]) => id !== updateId,
    );
    this.data.unreportedDrops = others.length > 0 ? Object.fromEntries(others) : undefined;
  }

  createOptOut(): OptOut {
    const { enableCount = 0, entries } = this.data;
    const ids = [...entries, ...this.totals.listAll()].map(({ id }) => id);
    return { enableCount, entryIds: new Set(ids) };
  }

  /**
   * After a later `enable`, only the values from before `optOut` are erased. Sealed reports stay,
   * because later reports omit their shares.
   */
  applyOptOut(optOut: OptOut): void {
    if ((this.data.enableCount ?? 0) <= optOut.enableCount) this.disable();
    this.removeUnsealedEntries(optOut.entryIds);
    this.totals.setTotals(this.totals.listAll().filter(({ id }) => !optOut.entryIds.has(id)));
  }

  removeUnsealedEntries(ids: ReadonlySet<string>): void {
    this.data.entries = this.data.entries.filter((entry) => isSealed(entry) || !ids.has(entry.id));
  }

  /** Excludes the entries that only a client with other metrics or another schedule can send. */
  listPendingEntries(): Entry[] {
    return this.data.entries.filter((entry) => this.hasSchedule(entry) && this.findMetric(entry));
  }

  /** Includes the totals whose epoch has ended. */
  listPendingIds(): string[] {
    const totals = this.totals.listDue(this.config.readUnixMs());
    return [...this.listPendingEntries(), ...totals].map(({ id }) => id);
  }

  /** Omits the schedules whose pinned epoch appears to have ended. */
  listSentMeasurements(nowMs: number): SentMeasurement[] {
    return this.config.schedules.flatMap(({ numbering, gracePeriodS }) => {
      const pinned = this.getEpochs(numbering).at(-1);
      const isCurrent = pinned && nowMs < pinned.localCloseMs - gracePeriodS * 1000;
      return isCurrent ? (pinned.secrets?.sent ?? []) : [];
    });
  }

  /** Returns the ID of the new entry. The client must be enabled. */
  pushMeasurement(metric: Metric, values: string[], nowMs: number): string {
    const { maxPendingCount } = this.config;
    const isFull = () =>
      this.data.entries.length >= maxPendingCount &&
      this.listPendingEntries().filter(({ metricId }) => metricId === metric.id).length >=
        maxPendingCount;
    if (isFull()) this.removeExpiredData(nowMs);
    if (isFull() && !this.evictSingleValue(metric)) {
      throw new ClientError(
        "queue_full",
        `the queue of metric ${metric.name} has reached maxPendingCount ${maxPendingCount}`,
      );
    }
    const entry = this.createEntry(metric, values, nowMs);
    if (this.config.hasSessionBudget && !entry.isRedundant) {
      const budget = this.getSessionBudget();
      observeActivity(budget, this.config, nowMs);
      advanceFirstRunSession(budget, nowMs);
      const endMs = this.findSingleValueEndMs(metric, nowMs);
      if (endMs !== undefined && this.data.entries.every(({ metricId }) => metricId !== metric.id))
        advanceFinalSession(budget, this.config, endMs);
    }
    this.data.entries.push(entry);
    return entry.id;
  }

  /** Changes nothing. */
  createEntry(metric: Metric, values: string[], nowMs: number): Entry {
    const schedule = findSchedule(this.config.schedules, metric);
    return {
      id: bytesToHex(randomBytes(12)),
      metricId: metric.id,
      metricName: metric.name,
      numbering: schedule.numbering,
      recordedMs: nowMs,
      recordedEpoch: this.getPinnedEpoch(schedule),
      isDeferrable: this.config.hasSessionBudget,
      instanceId: this.config.instanceId,
      uptimeMs: metric.mode === "all_values" ? undefined : performance.now(),
      origin: metric.mode === "all_values" ? undefined : this.config.readClockOrigin(),
      // A virtual machine's pause stops this clock too, and must not move a single value to a later epoch.
      systemUptimeMs: metric.mode === "all_values" ? this.config.readSystemUptimeMs() : undefined,
      hasOnDrop: this.config.hasOnDrop,
      isRedundant: this.isRedundant(metric, schedule, nowMs) || undefined,
      values,
    };
  }

  /** Whether a measurement, or the erasure of used secrets, depends on the current epoch. */
  needsCurrentEpoch(nowMs: number): boolean {
    const isOutdated = (state: EpochState) =>
      (state.epoch !== this.getSchedule(state.epoch).getEpoch(nowMs) ||
        state.localCloseMs <= nowMs) &&
      hasRandomness(state);
    const ageMs = nowMs - (this.getEpochs().at(-1)?.announcedMs ?? -Infinity);
    const isRecent = ageMs >= 0 && ageMs < this.config.maxIntervalMs;
    return (
      this.listPendingEntries().some(({ epoch }) => epoch === undefined || !isRecent) ||
      this.totals.needsAnnouncement(nowMs) ||
      this.data.entries.some((entry) => this.hasSchedule(entry) && this.isExpired(entry)) ||
      this.config.schedules.some(({ numbering }) => this.getEpochs(numbering).some(isOutdated))
    );
  }

  /** Whether an unsealed measurement is assigned to an epoch that has closed by the local clock. */
  hasOutdatedAssignment(nowMs: number): boolean {
    return this.listPendingEntries().some(
      (entry) =>
        !isSealed(entry) && (this.findEpoch(entry.epoch)?.localCloseMs ?? Infinity) <= nowMs,
    );
  }

  /**
   * Pins the current epochs, and retires the epochs that have closed. Returns whether totals wait for
   * `finishPeriods` with the time of a replica.
   */
  pinEpochs(announcement: Announcement, nowMs: number): boolean {
    if (this.data.isDisabled) return false;
    const { standbyKey, metricList } = announcement;
    if (standbyKey) this.data.activeStandbyKey = standbyKey;
    if (metricList) this.setMetricList(metricList);
    for (const entry of this.listPendingEntries()) entry.numbering ??= this.numbering;
    let needsServiceTime = false;
    for (const announced of listAnnouncedEpochs(announcement)) {
      const schedule = this.getSchedule(announced.epoch);
      this.pinEpoch(announced, nowMs);
      const offsetMs = this.totals.findClockOffsetMs(schedule, announced);
      if (offsetMs !== undefined) this.finishPeriods(announced.epoch, offsetMs);
      else needsServiceTime ||= this.totals.hasTotals(schedule);
    }
    return needsServiceTime;
  }

  /** Dates the calls, and queues the totals of the epoch before `epoch`, if that is the pinned one. */
  finishPeriods(epoch: number, clockOffsetMs: number): void {
    const [schedule, recordedMs] = [this.getSchedule(epoch), this.config.readUnixMs()];
    if (this.data.isDisabled || epoch !== this.getPinnedEpoch(schedule)) return;
    for (const total of this.totals.finishPeriods(schedule, clockOffsetMs)) {
      const { id, metricId, metricName, numbering, values, hasOnDrop } = total;
      const timing = { numbering, recordedMs, recordedEpoch: epoch };
      this.data.entries.push({
        id,
        metricId,
        metricName,
        ...timing,
        hasOnDrop,
        isTotal: true,
        values,
      });
    }
  }

  private pinEpoch(announced: AnnouncedEpoch, nowMs: number): void {
    const { epoch, publicKey, isClockWrong, serviceMs, signed } = announced;
    const [schedule, { holdUntilKeyDestroyed }] = [this.getSchedule(epoch), this.config];
    const epochs = (this.data.epochsByNumbering[schedule.numbering] ??= []);
    const localCloseMs = schedule.estimateLocalCloseMs(epoch, nowMs);
    const lag = { maxMs: serviceMs[1] - nowMs, origin: this.config.readClockOrigin() };
    const observation = { localCloseMs, announcedMs: nowMs, isClockWrong, lag };
    const pinned = epochs.at(-1);
    const isAgeUnknown = hasClockPaused(pinned?.lag, serviceMs[0] - nowMs, lag.origin);
    // A relay can serve a signed key that a reseed has replaced. No evaluation passes under it.
    if (signed && pinned?.epoch === epoch && !hasRandomness(pinned)) pinned.publicKey = publicKey;
    if (!pinned || epoch > pinned.epoch) {
      const secrets = this.mustSkipEpoch(schedule)
        ? undefined
        : { clientSecret: bytesToHex(randomBytes(32)), randomness: {}, sharedTags: [] };
      delete pinned?.secrets?.sent;
      epochs.push({ epoch, publicKey, ...observation, secrets });
    } else if (epoch === pinned.epoch && publicKey === pinned.publicKey) {
      Object.assign(pinned, observation);
    } else {
      throw new ClientError(
        "pin_violation",
        `the key announced for epoch ${epoch} contradicts the pinned epoch ${pinned.epoch}`,
      );
    }
    // If each relay got its own key, an earlier one would identify the relay of an earlier session.
    if (signed) epochs[epochs.length - 1].envelopeKey = signed.envelopeKey;
    for (const earlier of epochs.slice(0, -1)) {
      const closeMs = schedule.getCloseMs(earlier.epoch);
      if (closeMs <= schedule.getSlotStartMs(epoch, signed?.slot ?? 0)) {
        this.closeEpoch(earlier.epoch);
      } else if (closeMs <= nowMs && !holdUntilKeyDestroyed) {
        // A clock that is ahead would move a held measurement to the next epoch indefinitely.
        this.eraseSecrets(earlier.epoch);
      } else if (signed && !earlier.envelopeKey) {
        // It was pinned through a collector, and relays serve only the current epoch's key.
        this.eraseSecrets(earlier.epoch);
      }
    }
    const isEarlier = (entry: Entry) => entry.recordedMs < schedule.getStartMs(epoch);
    const undated = isAgeUnknown ? this.listUndecidedSingleValues(schedule).filter(isEarlier) : [];
    this.dropEntries("expired", (entry) => undated.includes(entry));
    this.expireSingleValues(epoch, serviceMs);
    this.removeUnusedEpochs();
  }

  /** Drops the single values and totals from before `epoch`. If `serviceMs` is one instant, all are decided. */
  expireSingleValues(epoch: number, serviceMs: TimeBounds): void {
    const schedule = this.getSchedule(epoch);
    if (epoch !== this.getPinnedEpoch(schedule)) return;
    const [startMs, nowMs] = [schedule.getStartMs(epoch), this.config.readUnixMs()];
    for (const entry of this.listUndecidedSingleValues(schedule)) {
      // The end of a virtual machine's pause looks like a forward step, so only a backward one counts.
      const stepMs = measureStepMs(entry.origin, this.config.readClockOrigin()) ?? 0;
      const recordedMs = entry.recordedMs + (stepMs < -CLOCK_TOLERANCE_MS ? stepMs : 0);
      const isCurrent =
        !entry.isTotal &&
        (this.isRestoredSingleValue(entry)
          ? checkRestoredTime(recordedMs, startMs, serviceMs, nowMs)
          : checkAge(this.measureOwnAgeMs(entry), startMs, serviceMs, nowMs));
      if (isCurrent) Object.assign(entry, { recordedEpoch: epoch, isRedundant: undefined });
      else if (isCurrent === false || serviceMs[0] === serviceMs[1])
        this.dropEntries("expired", (other) => other === entry);
    }
  }

  hasUnassignedSingleValue(): boolean {
    return this.listPendingEntries().some(
      (entry) => this.getMetric(entry).mode !== "all_values" && entry.epoch === undefined,
    );
  }

  /** Whether a single value waits in the time of a final session. */
  hasExpiringSingleValue(nowMs: number): boolean {
    return this.listPendingEntries().some((entry) => {
      const endMs = this.findSingleValueEndMs(this.getMetric(entry), nowMs) ?? Infinity;
      return !entry.isRedundant && getFinalStartMs(this.config, endMs) <= nowMs;
    });
  }

  /** Whether `expireSingleValues` needs the exact time of the services. */
  hasUndecidedSingleValue(): boolean {
    return this.config.schedules.some(
      (schedule) => this.listUndecidedSingleValues(schedule).length > 0,
    );
  }

  /**
   * Erases secrets whose epoch has closed by the local clock, and drops measurements that are more
   * than an epoch old. `announcement` overrules the clock for this client's schedules.
   */
  removeExpiredData(nowMs: number, announcement?: Announcement): void {
    const announced = announcement ? listAnnouncedEpochs(announcement) : [];
    const announcedEpochs = new Map(
      announced.map(({ epoch }) => [this.getSchedule(epoch).numbering, epoch]),
    );
    for (const [numbering, epochs = []] of Object.entries(this.data.epochsByNumbering)) {
      if (announcedEpochs.has(numbering)) continue;
      for (const { epoch, localCloseMs } of epochs) {
        if (localCloseMs <= nowMs) this.eraseSecrets(epoch, numbering);
      }
    }
    this.totals.expireOtherTotals(nowMs);
    this.correctRecordingTimes();
    for (const entry of this.data.entries) {
      if (this.getAgeMs(entry) === undefined && !this.isRestoredSingleValue(entry)) {
        entry.recordedMs = this.config.readUnixMs() - this.measureOwnAgeMs(entry);
        delete entry.isRedundant;
      }
    }
    const isInAnnouncedEpoch = ({ numbering = "", recordedEpoch = -1 }: Entry) =>
      recordedEpoch === announcedEpochs.get(numbering);
    this.dropEntries("expired", (entry) => this.isExpired(entry) && !isInAnnouncedEpoch(entry));
  }

  getPinnedEpoch({ numbering } = this.config.schedule): number | undefined {
    return this.getEpochs(numbering).at(-1)?.epoch;
  }

  /** Maps each pinned epoch to the epoch of its upload. An ended epoch has its own upload. */
  getCarriers(): Map<number, number> {
    const { schedules } = this.config;
    return assignCarriers(
      schedules,
      schedules.flatMap((schedule) => this.getPinnedEpoch(schedule) ?? []),
    );
  }

  /** Whether the next pinned epoch gets no secret, because a lost state may have had one. */
  mustSkipEpoch({ numbering } = this.config.schedule): boolean {
    return this.data.hasLostSecret && this.getEpochs(numbering).length === 0;
  }

  getEnvelopeKey(epoch: number): string | undefined {
    return this.findEpoch(epoch)?.envelopeKey;
  }

  getMetricList(): MetricList | undefined {
    return this.data.metricLists?.[this.config.budgetKey];
  }

  /** Erases what other sets of metrics had stored about another list. */
  private setMetricList(list: MetricList): void {
    const others = Object.entries(this.data.metricLists ?? {}).filter(
      ([, other]) => other?.version.digest === list.version.digest,
    );
    this.data.metricLists = { ...Object.fromEntries(others), [this.config.budgetKey]: list };
  }

  getActiveStandbyKey(): string | undefined {
    return this.data.activeStandbyKey;
  }

  /** The budget does not apply to sealed reports, because they cannot move to a later epoch. */
  findApplicableBudget(): SessionBudget | undefined {
    return this.listPendingEntries().some(isSealed) ? undefined : this.findSessionBudget();
  }

  countSession(windows: LaterWindows, isFlush: boolean): void {
    if (!this.data.isDisabled)
      observeSession(this.getSessionBudget(), this.config, windows, isFlush);
  }

  /** Returns the unanswered upload of an earlier session, if it has the first reports of `queue`. */
  resumeUpload(queue: Entry[], carrier: number): UnansweredUpload | undefined {
    const [upload, state] = [queue[0].unansweredUpload, this.findEpoch(carrier)];
    const ids = queue.map((entry) => formatUploadId(entry, carrier));
    if (
      !upload ||
      !state ||
      state.hasResumedUpload ||
      upload.ids.some((id, index) => id !== ids[index])
    )
      return undefined;
    if (upload.envelopeSizeBytes !== undefined) return undefined;
    state.hasResumedUpload = true;
    return upload;
  }

  findEntry(id: string): Entry | undefined {
    return this.data.entries.find((entry) => entry.id === id);
  }

  hasEnded(epoch: number): boolean {
    return (this.getPinnedEpoch(this.getSchedule(epoch)) ?? epoch) > epoch;
  }

  /**
   * Assigns those of the measurements `ids` whose randomness is cached to the current epoch of
   * `schedule`. Returns up to `maxCount` inputs that the others lack, taken from each metric in turn.
   */
  assignMeasurements(
    schedule: Schedule,
    ids: Set<string>,
    maxCount: number,
  ): { key: EpochKey; inputs: Uint8Array[] } | undefined {
    const current = this.getEpochs(schedule.numbering).at(-1);
    if (!current?.secrets) return undefined;
    const { epoch, publicKey, secrets } = current;
    // Another tab may have pinned the epoch, and it decides only the values of its own metrics.
    const undecidedIds = new Set(
      this.listUndecidedSingleValues(schedule).map(({ metricId }) => metricId),
    );
    const listCandidates = () =>
      this.listScheduleEntries(schedule).filter(
        ({ epoch, id, metricId }) =>
          epoch === undefined && ids.has(id) && !undecidedIds.has(metricId),
      );
    this.discardExcludedEntries(listCandidates(), epoch, secrets);
    const missingInputs = new Map<string, Uint8Array>();
    for (const entry of interleaveMetrics(listCandidates())) {
      if (missingInputs.size >= maxCount) break;
      const metric = this.getMetric(entry);
      const inputs = metric
        .buildOprfInputs(epoch, entry.values)
        .filter((input) => !(hashInput(input) in secrets.randomness));
      for (const input of inputs) missingInputs.set(hashInput(input), input);
      if (inputs.length > 0) continue;
      Object.assign(entry, { epoch, numbering: schedule.numbering, isRedundant: undefined });
      if (!isSampled(metric, hexToBytes(secrets.clientSecret)))
        entry.report = { epoch, bytes: "", newTags: [] };
    }
    const inputs = [...missingInputs.values()].slice(0, maxCount);
    return inputs.length > 0 ? { key: { epoch, publicKey }, inputs } : undefined;
  }

  cacheRandomness(key: EpochKey, inputs: Uint8Array[], outputs: Uint8Array[]): void {
    const state = this.findEpoch(key.epoch);
    if (!state?.secrets || state.publicKey !== key.publicKey) return;
    for (const [index, input] of inputs.entries()) {
      state.secrets.randomness[hashInput(input)] = bytesToHex(outputs[index]);
    }
  }

  /** Returns each metric's measurements up to the first that lacks randomness or is held. */
  listReadyEntries(): Entry[] {
    const blockedMetricIds = new Set<string>();
    return this.listPendingEntries().filter(({ epoch, metricId }) => {
      if (epoch === undefined || this.isHeld(epoch)) blockedMetricIds.add(metricId);
      return !blockedMetricIds.has(metricId);
    });
  }

  /** Returns an ended epoch that has measurements, and whose key may still exist. */
  findHeldEpoch(): number | undefined {
    return this.listPendingEntries().find(
      ({ epoch }) => epoch !== undefined && this.hasEnded(epoch) && this.isHeld(epoch),
    )?.epoch;
  }

  releaseEpochs(firstEpochWithKey: number): void {
    for (const state of this.getEpochs().slice(0, -1))
      if (state.epoch < firstEpochWithKey) state.isKeyDestroyed = true;
  }

  /** Seals a ready measurement, or returns the report that it already has. */
  sealMeasurement(
    entry: Entry,
    nowMs: number,
    signedSlot?: number,
    presealed = new PresealedReports(),
  ): SealedReport {
    const [metric, state] = [this.getMetric(entry), this.findEpoch(entry.epoch)];
    if (entry.report) {
      if (isSealed(entry)) return entry.report;
      state?.secrets?.sharedTags.push(metric.id);
      [entry.report.values, entry.values] = [entry.values, []];
      return entry.report;
    }
    if (!state?.secrets) throw new Error("the epoch of a ready entry must have secrets");
    const { epoch, secrets, isClockWrong } = state;
    const input = {
      metric,
      epoch,
      slot: signedSlot ?? (isClockWrong ? 0 : this.config.schedule.getSlot(epoch, nowMs)),
      nonce: randomBytes(12),
      values: entry.values,
      clientSecret: hexToBytes(secrets.clientSecret),
      sharedTags: secrets.sharedTags,
    };
    const { bytes, newTags } = presealed.sealEntry(entry.id, input, () =>
      metric
        .buildOprfInputs(epoch, entry.values)
        .map((prefix) => hexToBytes(secrets.randomness[hashInput(prefix)])),
    );
    secrets.sharedTags.push(...newTags);
    entry.report = { epoch, bytes: bytesToHex(bytes), newTags, values: entry.values };
    entry.values = [];
    return entry.report;
  }

  acknowledgeReports(ids: string[]): void {
    const idSet = new Set(ids);
    for (const schedule of this.config.schedules) {
      const entries = this.listScheduleEntries(schedule).filter(({ id }) => idSet.has(id));
      const secrets = this.getEpochs(schedule.numbering).at(-1)?.secrets;
      if (secrets && entries.length > 0) countEntries((secrets.sent ??= []), entries);
    }
    this.data.entries = this.data.entries.filter(({ id }) => !idSet.has(id));
    this.removeUnusedEpochs();
  }

  /** For a report that no collector can have stored. Later reports carry its shares. */
  dropRefusedReport(id: string): void {
    const report = this.findEntry(id)?.report;
    const secrets = this.findEpoch(report?.epoch)?.secrets;
    if (report && secrets) {
      secrets.sharedTags = secrets.sharedTags.filter((tag) => !report.newTags.includes(tag));
    }
    this.dropEntries("refused", (entry) => entry.id === id);
    this.removeUnusedEpochs();
  }

  /** Drops sealed reports too. No later report of the metric needs their shares. */
  dropRetiredMetrics(metricIds: Set<string>): void {
    if (metricIds.size === 0) return;
    this.totals.dropTotals("metric_retired", ({ metricId }) => metricIds.has(metricId));
    this.dropEntries(
      "metric_retired",
      (entry) => this.hasSchedule(entry) && metricIds.has(entry.metricId),
    );
    this.removeUnusedEpochs();
  }

  /** Drops the sealed reports of `epoch`, and never seals in it again. */
  closeEpoch(epoch: number): void {
    this.eraseSecrets(epoch);
    const hasEpoch = (entry: Entry) => this.hasSchedule(entry) && entry.epoch === epoch;
    // A report is sealed for its first attempt, so only refusals prove that no server has it.
    this.dropEntries("epoch_closed", (entry) => hasEpoch(entry) && entry.isRefused === true);
    this.dropEntries("unconfirmed", hasEpoch);
    this.removeUnusedEpochs();
  }

  /**
   * Makes room in the full queue of `metric`, so that it does not refuse the next epoch's first value.
   * Returns whether it has removed a value that follows another one of its epoch.
   */
  private evictSingleValue(metric: Metric): boolean {
    if (metric.mode === "all_values") return false;
    const schedule = findSchedule(this.config.schedules, metric);
    const queue = this.listPendingEntries().filter(({ metricId }) => metricId === metric.id);
    const epochs = queue.map(({ recordedMs }) => schedule.getEpoch(recordedMs));
    const evicted = queue.find(
      ({ epoch, isRedundant }, index) =>
        epoch === undefined && (isRedundant ?? epochs[index - 1] === epochs[index]),
    );
    if (evicted?.isRedundant) this.removeUnsealedEntries(new Set([evicted.id]));
    else this.dropEntries("already_recorded", (entry) => entry === evicted);
    return evicted !== undefined;
  }

  /** Keeps at most one measurement of a metric with one value per epoch. */
  private discardExcludedEntries(
    candidates: Entry[],
    epoch: number,
    { sharedTags }: NonNullable<EpochState["secrets"]>,
  ): void {
    const entries = this.listPendingEntries();
    const takenIds = new Set(
      entries.filter((entry) => entry.epoch === epoch).map(({ metricId }) => metricId),
    );
    const excluded = new Set<Entry>();
    for (const entry of candidates) {
      const metric = this.getMetric(entry);
      if (metric.mode === "all_values") continue;
      if (takenIds.has(metric.id) || sharedTags.includes(metric.id)) excluded.add(entry);
      takenIds.add(metric.id);
    }
    this.dropEntries("already_recorded", (entry) => excluded.has(entry));
  }

  private isRedundant({ id, mode }: Metric, schedule: Schedule, nowMs: number): boolean {
    const pinned = this.getEpochs(schedule.numbering).at(-1);
    // A test pins no epoch, and must still show that only the first single value is reported.
    if (isTest(this.config) && mode !== "all_values")
      return this.data.entries.some(({ metricId }) => metricId === id);
    if (mode === "all_values" || pinned?.epoch !== schedule.getEpoch(nowMs)) return false;
    return (
      pinned.secrets?.sharedTags.includes(id) === true ||
      this.listPendingEntries().some(
        ({ metricId, epoch }) => metricId === id && epoch === pinned.epoch,
      )
    );
  }

  /** Returns the end of the pinned epoch, if the local clock is in it and it can take a single value. */
  private findSingleValueEndMs(metric: Metric, nowMs: number): number | undefined {
    const schedule = findSchedule(this.config.schedules, metric);
    const pinned = this.getEpochs(schedule.numbering).at(-1);
    return metric.mode !== "all_values" &&
      pinned?.secrets &&
      pinned.epoch === schedule.getEpoch(nowMs)
      ? schedule.getStartMs(pinned.epoch + 1)
      : undefined;
  }

  private isHeld(epoch: number): boolean {
    return this.config.holdUntilKeyDestroyed && !this.findEpoch(epoch)?.isKeyDestroyed;
  }

  private listScheduleEntries(schedule: Schedule): Entry[] {
    return this.listPendingEntries().filter(
      ({ numbering = this.numbering }) => numbering === schedule.numbering,
    );
  }

  private listUndecidedSingleValues(schedule: Schedule): Entry[] {
    const pinnedEpoch = this.getPinnedEpoch(schedule);
    return this.listScheduleEntries(schedule).filter(
      (entry) =>
        (entry.isTotal ?? this.getMetric(entry).mode !== "all_values") &&
        entry.epoch === undefined &&
        entry.recordedEpoch !== pinnedEpoch,
    );
  }

  /** If the age of such a value is unknown, it may be of any epoch. */
  private isRestoredSingleValue(entry: Entry): boolean {
    const mode = this.findMetric(entry)?.mode ?? "all_values";
    const isSingleValue = mode !== "all_values" || entry.uptimeMs !== undefined;
    return isSingleValue && entry.instanceId !== this.config.instanceId;
  }

  /** Keeps a step of the wall clock from changing the age of this instance's measurements. */
  private correctRecordingTimes(): void {
    const [nowMs, uptimeMs] = [this.config.readUnixMs(), this.config.readSystemUptimeMs()];
    if (uptimeMs === undefined) return;
    for (const entry of this.data.entries) {
      if (entry.instanceId !== this.config.instanceId || entry.systemUptimeMs === undefined)
        continue;
      const expectedMs = Math.round(nowMs - (uptimeMs - entry.systemUptimeMs));
      if (Math.abs(expectedMs - entry.recordedMs) > CLOCK_TOLERANCE_MS)
        entry.recordedMs = expectedMs;
    }
  }

  /** For an entry of this instance. The uptime may stop during sleep, so it is only a lower bound. */
  private measureOwnAgeMs(entry: Entry): number {
    const elapsedMs = entry.uptimeMs === undefined ? 0 : performance.now() - entry.uptimeMs;
    const ageMs = this.getAgeMs(entry) ?? -Infinity;
    return ageMs < elapsedMs - CLOCK_TOLERANCE_MS ? elapsedMs : ageMs;
  }

  private dropEntries(reason: DropReason, shouldDrop: (entry: Entry) => boolean): void {
    this.data.entries = this.data.entries.filter((entry) => {
      if (!shouldDrop(entry)) return true;
      const drops = entry.isRedundant ? this.redundantDrops : this.drops;
      if (this.config.hasOnDrop || entry.hasOnDrop)
        drops.push({ metricName: this.findMetric(entry)?.name ?? entry.metricName, reason });
      return false;
    });
  }

  /** Unsealed measurements move to a later epoch. */
  private eraseSecrets(epoch: number, numbering = this.getSchedule(epoch).numbering): void {
    delete this.findEpoch(epoch, numbering)?.secrets;
    for (const entry of this.data.entries) {
      if (entry.numbering === numbering && entry.epoch === epoch && !isSealed(entry))
        entry.epoch = entry.report = undefined;
    }
  }

  private removeUnusedEpochs(): void {
    const entries = this.data.entries.filter((entry) => this.hasSchedule(entry));
    const usedEpochs = new Set(entries.map(({ epoch }) => epoch));
    for (const { numbering } of this.config.schedules) {
      this.data.epochsByNumbering[numbering] &&= this.getEpochs(numbering).filter(
        ({ epoch }) => usedEpochs.has(epoch) || !this.hasEnded(epoch),
      );
    }
  }

  private isExpired(entry: Entry): boolean {
    const schedule = parseNumbering(entry.numbering ?? this.numbering);
    // The client had already had a session in the epoch of the recording.
    const isDeferred =
      (entry.isDeferrable === true || this.config.hasSessionBudget) &&
      schedule.getEpoch(entry.recordedMs) <= (entry.recordedEpoch ?? -1);
    const maxAgeMs = schedule.maxLengthMs * (isDeferred ? DEFERRED_EPOCH_COUNT : 1);
    return entry.epoch === undefined && (this.getAgeMs(entry) ?? 0) > maxAgeMs;
  }

  private findSessionBudget(): SessionBudget | undefined {
    const budgets = this.data.sessionBudgets;
    return budgets?.[this.config.budgetKey] ?? budgets?.[this.config.sessionSchedule.numbering];
  }

  /** Takes over the budget of an earlier release, and removes those of metrics that are out of use. */
  private getSessionBudget(): SessionBudget {
    const { sessionSchedule } = this.config;
    const budget = this.findSessionBudget() ?? createSessionBudget();
    const others = Object.entries(this.data.sessionBudgets ?? {}).filter(
      ([key, other]) =>
        other !== budget &&
        !(
          key.startsWith(`${sessionSchedule.numbering} `) &&
          isUnused(other, this.getPinnedEpoch(sessionSchedule))
        ),
    );
    this.data.sessionBudgets = { ...Object.fromEntries(others), [this.config.budgetKey]: budget };
    return budget;
  }

  /** Returns `undefined` if the clock must have been set since the recording. */
  private getAgeMs({
    numbering = this.numbering,
    recordedMs,
    recordedEpoch = 0,
  }: Entry): number | undefined {
    const nowMs = this.config.readUnixMs();
    // That epoch had started at the recording, so a right clock cannot pass its start later.
    // Only an error of over an epoch counts, because a smaller one may never have been corrected.
    const schedule = parseNumbering(numbering);
    const wasBehind =
      recordedMs < schedule.getStartMs(Math.max(0, recordedEpoch - 1)) &&
      schedule.getStartMs(recordedEpoch) <= nowMs;
    const ageMs = nowMs - recordedMs;
    return ageMs < 0 || ageMs > MAX_PLAUSIBLE_AGE_MS || wasBehind ? undefined : ageMs;
  }

  private hasSchedule({ numbering = this.numbering }: Entry): boolean {
    return this.config.schedules.some((schedule) => schedule.numbering === numbering);
  }

  /** A collector may name any epoch, and the default schedule has none of that number. */
  private getSchedule(epoch: number): Schedule {
    return this.config.schedules.at(getScheduleId(epoch)) ?? this.config.schedule;
  }

  private getEpochs(numbering = this.numbering): EpochState[] {
    return this.data.epochsByNumbering[numbering] ?? [];
  }

  private findEpoch(
    epoch: number | undefined,
    numbering = this.getSchedule(epoch ?? 0).numbering,
  ): EpochState | undefined {
    return this.getEpochs(numbering).find((state) => state.epoch === epoch);
  }

  private findMetric(entry: Entry): Metric | undefined {
    return this.config.metricsById.get(entry.metricId);
  }

  getMetric(entry: Entry): Metric {
    const metric = this.findMetric(entry);
    if (!metric) throw new Error("the metric of a pending entry must be configured");
    return metric;
  }
}

export function isSealed({ report, values }: Entry): boolean {
  return report !== undefined && values.length === 0;
}

/** Envelopes are valid only under their `carrier`, which can change while `entry` is pending. */
export function formatUploadId(
  { id, epoch }: Pick<Entry, "id" | "epoch">,
  carrier: number,
): string {
  return epoch === carrier ? id : `${id}@${carrier}`;
}

export function startsWithIds(queue: Entry[], ids: string[]): boolean {
  return ids.every((id, index) => id === queue.at(index)?.id);
}

/** Returns the first entry of each metric, then the second of each, and so on. */
function interleaveMetrics(entries: Entry[]): Entry[] {
  const counts = new Map<string, number>();
  const rankedEntries = entries.map((entry) => {
    const rank = counts.get(entry.metricId) ?? 0;
    counts.set(entry.metricId, rank + 1);
    return { entry, rank };
  });
  return rankedEntries.sort((left, right) => left.rank - right.rank).map(({ entry }) => entry);
}

function isUnused(budget: SessionBudget | undefined, pinnedEpoch = 0): boolean {
  return (budget?.latest?.epoch ?? Infinity) + DEFERRED_EPOCH_COUNT < pinnedEpoch;
}

function hasRandomness({ secrets }: EpochState): boolean {
  return Object.keys(secrets?.randomness ?? {}).length > 0;
}

function hashInput(input: Uint8Array): string {
  return bytesToHex(hashParts(input));
}
