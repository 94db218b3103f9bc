/** One pass of delivery: pin the epoch, fetch randomness, then let the path send what is due. */

import type { Config } from "./config.js";
import {
  listAnnouncedEpochs,
  type Announcement,
  type DeliveryPath,
  type Pass,
} from "./delivery-path.js";
import { DirectPath } from "./direct/path.js";
import { resetBackoffs } from "./entry-timers.js";
import { ClientError, hasStatus, StatusError } from "./errors.js";
import { fetchFirstEpochWithKey } from "./key-destruction.js";
import { deliverDuring } from "./overtaking.js";
import { RelayPath } from "./relay/path.js";
import { prepareEvaluation, Status } from "./requests.js";
import type { Entry, EpochKey } from "./state-data.js";
import type { StoredState } from "./stored-state.js";
import { runWithLock } from "./tabs.js";
import { Timers, type Step } from "./timers.js";

/** Below the protocol's limit of 1024, so that a short visit keeps the randomness of its first batches. */
const MAX_BATCH_SIZE = 128;
/** It is blinded, and its output is discarded. */
const PADDING_INPUT = new Uint8Array(1);

/** The outcome of `Client.processPending`. */
export interface Progress {
  /** Reports that were acknowledged in this pass, and measurements outside a private sample. */
  acknowledgedCount: number;
  /** The last failure of this pass. A later pass retries the failed step. */
  lastError?: ClientError;
  /** Time until the next pass is due, unless a measurement is recorded earlier. */
  nextDelayMs: number;
}

export class Sender {
  private readonly timers: Timers;
  private readonly path: DeliveryPath;
  private hasNetworkChanged = false;
  /** The latest announcement has not confirmed the local clock, on which totals depend. */
  private hasUndatedTotals = false;
  /** They are not stored, so that one wrong announcement cannot end a metric for good. */
  private retiredMetricIds = new Set<string>();

  constructor(
    private readonly config: Config,
    private readonly stored: StoredState,
  ) {
    const { destination } = config;
    this.timers = new Timers(config);
    this.path =
      "relayUrls" in destination
        ? new RelayPath(config, destination, stored, this.timers)
        : new DirectPath(config, destination.collectorUrls, stored, this.timers);
  }

  /** Passes must not overlap. */
  async runPass(isFlushing: boolean, signal?: AbortSignal): Promise<Progress> {
    const progress: Progress = { acknowledgedCount: 0, nextDelayMs: 0 };
    const pass = this.createPass(progress, signal);
    // No pause or backoff of the network applies to this write.
    await this.stored.retryFailedWrite().catch((error: unknown) => pass.reportError(error));
    const earliestMs = await this.path.startPass(pass.startMs, isFlushing);
    if (pass.startMs < earliestMs)
      return {
        ...progress,
        nextDelayMs: Math.min(earliestMs - pass.startMs, this.config.maxIntervalMs),
      };
    let dueMs = Infinity;
    await runWithLock(this.config.store.lockName, async () => {
      await deliverDuring(this.runPreparation(pass), (endSignal) =>
        this.sendDuringPreparation(pass, endSignal),
      );
      // After a failed preparation, measurements that already have their randomness are still sent.
      await this.runStep(pass, "sending", async () => {
        if (this.hasNetworkChanged)
          await this.stored.updateState((state) => resetBackoffs(state.listPendingEntries()));
        this.hasNetworkChanged = false;
        dueMs = await this.path.sendDueReports(pass);
      });
    });
    return { ...progress, nextDelayMs: this.timers.getNextDelayMs(dueMs) };
  }

  isRetired(metricId: string): boolean {
    return this.retiredMetricIds.has(metricId);
  }

  handleNetworkChange(): void {
    this.timers.resetBackoffs();
    this.path.endSession?.();
    this.hasNetworkChanged = true;
  }

  private async runPreparation(pass: Pass): Promise<void> {
    await this.runStep(pass, "preparation", () => this.prepareMeasurements(pass));
    if (this.config.holdUntilKeyDestroyed)
      await this.runStep(pass, "destruction_check", () => this.releaseHeldReports(pass));
  }

  /** Returns the delay until the next call. After a failure, the pass's last step repeats it. */
  private async sendDuringPreparation(pass: Pass, endSignal: AbortSignal): Promise<number> {
    const { maxIntervalMs, readUnixMs } = this.config;
    if (pass.signal?.aborted || !this.timers.isStepDue("sending", readUnixMs()))
      return maxIntervalMs;
    const dueMs = await this.path.sendDuringPreparation(pass, endSignal).catch((error: unknown) => {
      pass.reportError(error);
      return Infinity;
    });
    return Math.max(0, Math.min(dueMs - readUnixMs(), maxIntervalMs));
  }

  private createPass(progress: Progress, signal?: AbortSignal): Pass {
    const startMs = this.timers.observeTime();
    let announcement: Promise<Announcement> | undefined;
    return {
      startMs,
      signal,
      getAnnouncement: () => (announcement ??= this.pinCurrentEpoch(startMs)),
      countAcknowledged: (reportCount) => (progress.acknowledgedCount += reportCount),
      reportError: (error) => {
        if (!(error instanceof ClientError)) throw error;
        if (error !== progress.lastError) this.config.onError((progress.lastError = error));
      },
    };
  }

  private async runStep(pass: Pass, step: Step, task: () => Promise<void>): Promise<void> {
    if (!this.timers.isStepDue(step, this.timers.observeTime())) return;
    try {
      await task();
      this.timers.finishStep(step, false);
    } catch (error) {
      this.timers.finishStep(step, true);
      pass.reportError(error);
    }
  }

  private async prepareMeasurements(pass: Pass): Promise<void> {
    const nowMs = this.config.readUnixMs();
    const state = await this.stored.readState();
    const needsRollover =
      state.hasUnassignedSingleValue() || state.totals.listDue(nowMs).length > 0;
    let announcement = this.timers.getAnnouncement(nowMs, needsRollover);
    let totals: Entry[] = [];
    let timeError: ClientError | undefined;
    try {
      if (!announcement && state.needsCurrentEpoch(nowMs)) {
        announcement = await pass.getAnnouncement();
        if (announcement.disputeError) throw announcement.disputeError;
        timeError = await this.applyServiceTime(announcement, pass);
      }
    } finally {
      await this.stored.updateState((state) => {
        // Another tab may have recorded them since the announcement.
        state.dropRetiredMetrics(this.retiredMetricIds);
        state.removeExpiredData(nowMs, announcement);
        totals = state.listPendingEntries().filter(({ isTotal }) => isTotal);
      });
    }
    if (!announcement || this.path.exceedsBudget) return;
    // Later measurements wait for the next pass, or continuous recording would postpone sending.
    const ids = this.selectRegisteredIds(
      pass,
      [...state.listPendingEntries(), ...totals],
      announcement,
    );
    await this.assignMeasurements(pass, announcement, ids);
    if (timeError) throw timeError;
  }

  private async assignMeasurements(
    pass: Pass,
    announcement: Announcement,
    ids: Set<string>,
  ): Promise<void> {
    const { usedSchedules, sessionSchedule } = this.config;
    const announced = listAnnouncedEpochs(announcement);
    // The first schedule varies with the signed slot, so that a page that always closes within a round
    // gets the randomness of each schedule in turn.
    const { epoch, signed } = announced[sessionSchedule.id];
    const rotation = epoch - sessionSchedule.getEpoch(0) + (signed?.slot ?? 0);
    const schedules = usedSchedules.map(
      (_, index) => usedSchedules[(index + rotation) % usedSchedules.length],
    );
    let refusal: StatusError | undefined;
    while (!pass.signal?.aborted && ids.size > 0) {
      const batches = await this.stored.updateState((state) =>
        schedules.map((schedule) => state.assignMeasurements(schedule, ids, MAX_BATCH_SIZE)),
      );
      // An evaluation's path names its schedule, so each schedule gets one, and all have the same size.
      const elementCount = Math.max(...batches.map((batch) => batch?.inputs.length ?? 0));
      if (elementCount === 0 || refusal) break;
      for (const [index, { id }] of schedules.entries()) {
        const { key, inputs } = batches[index] ?? { key: announced[id], inputs: [] };
        await this.fetchRandomness(key, inputs, elementCount).catch((error: unknown) => {
          // A schedule whose key is unavailable must not hold up the others.
          if (!(error instanceof StatusError) || error.retryAfterMs > 0) throw error;
          refusal = error;
        });
      }
    }
    if (refusal) throw refusal;
  }

  private async fetchRandomness(
    key: EpochKey,
    inputs: Uint8Array[],
    elementCount: number,
  ): Promise<void> {
    const padded = Array.from(
      { length: elementCount },
      (_, index) => inputs.at(index) ?? PADDING_INPUT,
    );
    try {
      const outputs = await this.path.sendEvaluation(await prepareEvaluation(key, padded));
      await this.stored.updateState((state) => state.cacheRandomness(key, inputs, outputs));
    } catch (error) {
      if (hasStatus(error, Status.gone)) {
        this.timers.invalidateAnnouncement();
        this.path.endSession?.();
      }
      throw error;
    }
  }

  private async releaseHeldReports(pass: Pass): Promise<void> {
    const epoch = (await this.stored.readState()).findHeldEpoch();
    if (epoch === undefined) return;
    const firstEpoch = await fetchFirstEpochWithKey(this.config, epoch, (error) =>
      pass.reportError(error),
    );
    const heldEpoch = await this.stored.updateState((state) => {
      state.releaseEpochs(firstEpoch);
      return state.findHeldEpoch();
    });
    if (heldEpoch === undefined) return;
    throw new ClientError(
      "key_not_destroyed",
      `reports of epoch ${heldEpoch} are held, because not every randomness replica has confirmed that its key is destroyed`,
    );
  }

  private async pinCurrentEpoch(nowMs: number): Promise<Announcement> {
    const announcement = await this.path.fetchAnnouncement();
    const isPinned = await this.stored.updateState((state) => {
      this.hasUndatedTotals = state.pinEpochs(announcement, nowMs);
      state.dropRetiredMetrics(announcement.retiredMetricIds);
      return state.isEnabled();
    });
    this.retiredMetricIds = announcement.retiredMetricIds;
    if (isPinned) this.timers.cacheAnnouncement(announcement, nowMs);
    return announcement;
  }

  /**
   * Asks a replica for the time if single values or totals depend on it. Without an answer, the signed
   * slot decides the single values, and the totals wait. Returns the error if some of those are due.
   */
  private async applyServiceTime(
    announcement: Announcement,
    pass: Pass,
  ): Promise<ClientError | undefined> {
    if (!this.path.fetchServiceTime || this.path.exceedsBudget) return undefined;
    const state = await this.stored.readState();
    const hasSingleValue = state.hasUndecidedSingleValue();
    if (!hasSingleValue && !this.hasUndatedTotals) return undefined;
    // A retry has no deadline, because the link may only be slow.
    const hasDeadline =
      !hasSingleValue && state.listPendingEntries().length > 0 && !this.timers.hasFailedStep();
    const { timeMs, localMs, error } = await this.path.fetchServiceTime(announcement, hasDeadline);
    const hasDueTotals = await this.stored.updateState((state) => {
      const nowMs = this.config.readUnixMs();
      const serviceMs = timeMs + nowMs - localMs;
      for (const { epoch } of listAnnouncedEpochs(announcement)) {
        state.expireSingleValues(epoch, [serviceMs, serviceMs]);
        if (!error) state.finishPeriods(epoch, timeMs - localMs);
      }
      return state.totals.listDue(nowMs).length > 0;
    });
    if (error && !hasDueTotals) pass.reportError(error);
    return hasDueTotals ? error : undefined;
  }

  /** Includes assigned measurements, because the announcement may have closed their epoch. */
  private selectRegisteredIds(
    pass: Pass,
    pending: Entry[],
    { metricIds }: Announcement,
  ): Set<string> {
    const entries = pending.filter(({ metricId }) => !this.isRetired(metricId));
    for (const { id, name } of this.config.metricsById.values()) {
      if (metricIds.has(id) || !entries.some(({ metricId }) => metricId === id)) continue;
      const message = `the cluster has no metric ${name} with this definition`;
      pass.reportError(new ClientError("unregistered_metric", message));
    }
    return new Set(entries.filter(({ metricId }) => metricIds.has(metricId)).map(({ id }) => id));
  }
}
