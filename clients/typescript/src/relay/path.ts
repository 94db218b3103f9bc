/** Gives all pending reports to a mixing relay in one upload. The relay supplies the delay. */

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Config, RelaySettings } from "../config.js";
import {
  listAnnouncedEpochs,
  type Announcement,
  type DeliveryPath,
  type Pass,
  type ServiceTime,
} from "../delivery-path.js";
import {
  getAttemptCount,
  isOverdue,
  leaseEntry,
  scheduleRetry,
  setTimer,
} from "../entry-timers.js";
import { ClientError, convertError, hasStatus } from "../errors.js";
import { PresealedReports } from "../presealing.js";
import { getScheduleId, SLOTS_PER_EPOCH } from "../protocol/schedule.js";
import { MAX_ENVELOPE_COUNT, UploadLayout } from "../protocol/upload.js";
import {
  buildEvaluation,
  decodeKeysDocument,
  limitResponseAge,
  parseDocument,
  sendExchange,
  Status,
  type Exchange,
} from "../requests.js";
import { clampTime, MAX_UNVERIFIED_AGE_MS, readServiceTimeMs } from "../single-values.js";
import type { Entry, EpochKey, LatestSession, UnansweredUpload } from "../state-data.js";
import { formatUploadId, isSealed, startsWithIds, type State } from "../state.js";
import type { StoredState } from "../stored-state.js";
import { TimeSlicer } from "../time-slice.js";
import type { Timers } from "../timers.js";
import { REQUEST_TIMEOUT_MS } from "../transport.js";
import { Relays, type PendingUpload } from "./relays.js";
import { ServerPool, type Attempt } from "./server-pool.js";
import { computeLaterWindows, isExhausted, type LaterWindows } from "./session-budget.js";
import { countUploadAttempt, getUploadLimit, uncountUploadAttempt } from "./upload-size.js";

const MAX_SESSION_MS = 600_000;
/** Browsers delay the timers of a hidden tab by up to a minute. */
const SUSPENSION_TOLERANCE_MS = 120_000;
const RANDOMNESS_HEDGE_DELAY_MS = 1000;
/** After this wait for a replica, the pass first delivers what does not depend on the answer. */
const EPOCH_CHECK_TIMEOUT_MS = 5000;
const FORWARDING_POLL_INTERVAL_MS = 500;
/** It is blinded, and its output is discarded. */
const PROBE_INPUT = utf8ToBytes("epoch probe");
/** Outlasts an attempt, because a second tab must not hedge an upload. */
const UPLOAD_LEASE_MS = REQUEST_TIMEOUT_MS + 5000;

/** The oldest reports that one epoch carries, which this client has reserved for one attempt. */
interface Lease {
  epoch: number;
  envelopeKey: string;
  layout: UploadLayout;
  ids: string[];
  reports: string[];
  /** Those of their metrics. A report outside a private sample is empty. */
  reportSizes: number[];
  /** A relay may have stored one of the reports before this lease. */
  mayBeStored: boolean;
  attemptCount: number;
  resumed?: UnansweredUpload;
}

export class RelayPath implements DeliveryPath {
  exceedsBudget = false;
  private readonly relays: Relays;
  private readonly randomness: ServerPool;
  /** Present if this pass counts as a session once it succeeds. One that only erases secrets does not. */
  private windows?: LaterWindows;
  private isFlushing = false;
  private previousPassMs = -Infinity;
  /** When the application started or resumed. */
  private resumeMs = -Infinity;
  private isNewEpoch = false;
  /** By epoch, this session's upload that has no receipt yet. */
  private readonly unconfirmed = new Map<number, { lease: Lease; upload: PendingUpload }>();
  private sessionStartMs = -Infinity;
  /** An announced epoch that a replica has refuted since the latest announcement. */
  private endedEpoch?: number;

  constructor(
    private readonly config: Config,
    settings: RelaySettings,
    private readonly stored: StoredState,
    private readonly timers: Timers,
  ) {
    this.relays = new Relays(config, settings, timers);
    this.randomness = new ServerPool(config, "randomness", config.randomnessUrls, timers);
  }

  async startPass(nowMs: number, isFlushing: boolean): Promise<number> {
    [this.windows, this.isFlushing] = [undefined, isFlushing];
    if (Math.abs(nowMs - this.previousPassMs) > this.config.maxIntervalMs + SUSPENSION_TOLERANCE_MS)
      this.resumeMs = nowMs;
    this.previousPassMs = nowMs;
    // Each pass fetches the configuration, for its slot and to find a relay that answers.
    this.timers.invalidateAnnouncement();
    if (nowMs < this.sessionStartMs || nowMs - this.sessionStartMs >= MAX_SESSION_MS) {
      this.endSession();
      this.sessionStartMs = nowMs;
    }
    // The pass itself reports a store that is unreadable.
    const state = await this.stored.readState().catch(() => undefined);
    const sessionMs = this.config.hasSessionBudget
      ? this.getNextSessionMs(state?.findApplicableBudget()?.latest, nowMs)
      : this.timers.getPauseEndMs("upload_interval");
    const dueMs = Math.max(sessionMs, this.timers.getPauseEndMs("overload"));
    return Math.max(isFlushing ? -Infinity : dueMs, this.timers.getPauseEndMs("relay"));
  }

  private getNextSessionMs(latest: LatestSession | undefined, nowMs: number): number {
    // A session in the future shows that the clock was set back.
    if (!latest || nowMs < latest.timeMs) return -Infinity;
    // An application that has started may be online for only a few seconds.
    return latest.earliestMs <= this.resumeMs ? latest.earliestMs : latest.dueMs;
  }

  endSession(): void {
    this.unconfirmed.clear();
    this.relays.endSession();
    this.randomness.endSession();
  }

  async fetchAnnouncement(): Promise<Announcement> {
    const state = await this.stored.readState();
    // An old configuration would make the client skip a past epoch instead of the current one.
    const { schedules, sessionSchedule } = this.config;
    const minimumEpochs = schedules.some((schedule) => state.mustSkipEpoch(schedule))
      ? await this.fetchReplicaEpochs()
      : schedules.map((schedule) => state.getPinnedEpoch(schedule) ?? 0);
    if (this.endedEpoch !== undefined) {
      const id = getScheduleId(this.endedEpoch);
      minimumEpochs[id] = Math.max(minimumEpochs[id], this.endedEpoch + 1);
      this.endedEpoch = undefined;
    }
    // Duplicates from two relays are easier to link than those from one.
    const upload = state
      .listPendingEntries()
      .find((entry) => entry.unansweredUpload)?.unansweredUpload;
    this.relays.setUnansweredUrl(upload?.relayUrl);
    let announcement = await this.relays.fetchAnnouncement(minimumEpochs, state);
    const needsEpoch = state.listPendingEntries().some(({ epoch }) => epoch === undefined);
    for (const [id, schedule] of schedules.entries()) {
      const key = listAnnouncedEpochs(announcement)[id];
      if (!needsEpoch || schedule.getEpoch(this.config.readUnixMs()) <= key.epoch) continue;
      // Either the local clock is ahead or the relay's is behind.
      const hasEnded = await this.hasEpochEnded(key).catch((error: unknown) => {
        announcement.disputeError = convertError("transport", "cannot check the epoch", error);
      });
      if (announcement.disputeError) break;
      if (!hasEnded) continue;
      minimumEpochs[id] = key.epoch + 1;
      announcement = await this.relays.fetchAnnouncement(minimumEpochs, state);
    }
    const announced = listAnnouncedEpochs(announcement);
    const { epoch, signed } = announced[sessionSchedule.id];
    this.isNewEpoch = announced.some(
      ({ epoch }, id) => epoch !== state.getPinnedEpoch(schedules[id]),
    );
    // A clock that was set back, or a frozen slot, makes a session due that the count does not allow.
    this.exceedsBudget =
      this.config.hasSessionBudget &&
      !this.isFlushing &&
      !state.hasExpiringSingleValue(this.config.readUnixMs()) &&
      isExhausted(state.findApplicableBudget(), this.config, epoch);
    const hasTotals = this.isNewEpoch && state.totals.listOwn().length > 0;
    if (signed && (hasTotals || state.listPendingIds().length > 0))
      this.windows = computeLaterWindows(this.config, epoch, signed.slot);
    return announcement;
  }

  /**
   * Replicas refuse to evaluate in an epoch that has ended, so a verified evaluation that the relay
   * forwards proves its epoch without another connection. A retry has no deadline, because the link
   * may only be slow.
   */
  private async hasEpochEnded(key: EpochKey): Promise<boolean> {
    const isRetry = this.timers.hasFailedStep();
    const sendProbe = this.relays.prepareProbe(() =>
      limitResponseAge(buildEvaluation(key, [PROBE_INPUT]), this.config.readUnixMs),
    );
    const timeoutMs = isRetry ? REQUEST_TIMEOUT_MS : RANDOMNESS_HEDGE_DELAY_MS;
    try {
      if (await sendProbe?.(AbortSignal.timeout(timeoutMs))) return false;
    } catch (error) {
      if (hasStatus(error, Status.gone)) return true;
    }
    const epochs = await this.fetchReplicaEpochs(isRetry ? undefined : EPOCH_CHECK_TIMEOUT_MS);
    return epochs[getScheduleId(key.epoch)] > key.epoch;
  }

  private fetchReplicaEpochs(timeoutMs?: number): Promise<number[]> {
    return this.fetchKeys((body) => this.decodeEpochs(body), timeoutMs);
  }

  /** Returns the current epoch of each schedule, at the index of its ID. */
  private decodeEpochs(body: Uint8Array): number[] {
    const { epoch, namedEpochs } = decodeKeysDocument(body);
    const epochs = [epoch, ...namedEpochs];
    const missing = this.config.schedules.find(({ id }) => getScheduleId(epochs[id]) !== id);
    if (missing) throw new Error(`the replica has no epoch of the schedule with id ${missing.id}`);
    return epochs;
  }

  /** `decodeBody` also receives the local time of its request. */
  private fetchKeys<T>(
    decodeBody: (body: Uint8Array, startMs: number) => T,
    timeoutMs?: number,
  ): Promise<T> {
    const { readUnixMs } = this.config;
    const buildExchange = () => {
      const startMs = readUnixMs();
      const exchange = {
        path: "/v1/keys",
        decodeBody: (body: Uint8Array) => decodeBody(body, startMs),
      };
      return limitResponseAge(exchange, readUnixMs);
    };
    return this.sendToReplicas(buildExchange, undefined, timeoutMs);
  }

  async fetchServiceTime(announcement: Announcement, hasDeadline: boolean): Promise<ServiceTime> {
    const { sessionSchedule: schedule, readUnixMs } = this.config;
    const announced = listAnnouncedEpochs(announcement);
    const [{ epoch, serviceMs }, announcedMs] = [announced[schedule.id], readUnixMs()];
    const decodeBody = (body: Uint8Array, startMs: number) => {
      const [epochs, localMs] = [this.decodeEpochs(body), readUnixMs()];
      const ended = announced.find(({ epoch }, id) => epochs[id] > epoch);
      if (ended) return ended.epoch;
      const timeMs = readServiceTimeMs(parseDocument(body), schedule, epoch, [startMs, localMs]);
      if (timeMs === undefined) throw new Error(`unix_time_s is not a time in epoch ${epoch}`);
      return { timeMs: Math.max(timeMs, serviceMs[0]), localMs };
    };
    const timeoutMs = hasDeadline ? EPOCH_CHECK_TIMEOUT_MS : undefined;
    const result = await this.fetchKeys(decodeBody, timeoutMs).catch((error: unknown) => {
      const localMs = readUnixMs();
      const earliestMs = serviceMs[0] + Math.max(0, localMs - announcedMs);
      const timeMs = clampTime(localMs, earliestMs, earliestMs + MAX_UNVERIFIED_AGE_MS);
      return { timeMs, localMs, error: convertError("transport", "cannot fetch the time", error) };
    });
    if (typeof result !== "number") return result;
    // The next attempt takes only a later epoch, which another relay may have.
    this.endedEpoch = result;
    throw new ClientError(
      "epoch_disagreement",
      `a relay announces epoch ${result}, which has ended at a randomness replica`,
    );
  }

  sendEvaluation<T>(buildExchange: () => Exchange<T>): Promise<T> {
    return this.sendToReplicas(buildExchange, this.relays.prepareForwarding(buildExchange));
  }

  private async sendToReplicas<T>(
    buildExchange: () => Exchange<T>,
    sendThroughRelay?: Attempt<T>,
    timeoutMs?: number,
  ): Promise<T> {
    const output = await this.randomness.sendHedged(
      RANDOMNESS_HEDGE_DELAY_MS,
      (url, signal) =>
        sendExchange(this.config.transport, "randomness", url, buildExchange(), signal),
      sendThroughRelay,
      timeoutMs,
    );
    this.randomness.resetBackoff();
    return output;
  }

  async sendDueReports(pass: Pass): Promise<number> {
    const state = await this.stored.readState();
    // Otherwise each rare visit would spend its only session on the previous one's expired backlog.
    if (this.isNewEpoch && state.listPendingEntries().length === 0) this.windows = undefined;
    let dueMs = this.getNextDueMs(state);
    if (dueMs <= this.timers.observeTime()) dueMs = await this.sendUploads(pass);
    const { windows } = this;
    const isComplete = dueMs === Infinity && !this.timers.hasFailedStep() && !pass.signal?.aborted;
    if (windows && isComplete && this.config.hasSessionBudget)
      await this.stored.updateState((state) => state.countSession(windows, this.isFlushing));
    return dueMs;
  }

  async sendDuringPreparation(pass: Pass): Promise<number> {
    const state = await this.stored.readState();
    // New measurements wait, so that they share one upload with those that lack randomness.
    if (!state.listPendingEntries().some(isSealed)) return Infinity;
    await pass.getAnnouncement();
    const nowMs = this.timers.observeTime();
    // A relay that owes an answer may be frozen, and an upload to it would have an unknown outcome.
    if (this.relays.isForwarding) return nowMs + FORWARDING_POLL_INTERVAL_MS;
    const pauseEndMs = this.isFlushing ? -Infinity : this.timers.getPauseEndMs("overload");
    const dueMs = Math.max(this.getNextDueMs(state), pauseEndMs);
    return dueMs <= nowMs ? this.sendUploads(pass) : dueMs;
  }

  private async sendUploads(pass: Pass): Promise<number> {
    const announcement = await pass.getAnnouncement();
    if (this.exceedsBudget) return Infinity;
    const failedEpochs = new Set<number>();
    let hasReceipt = false;
    while (!pass.signal?.aborted) {
      const presealed = await this.presealReports(announcement, failedEpochs);
      const lease = await this.stored.updateState((state) =>
        this.leaseReports(state, announcement, failedEpochs, presealed),
      );
      if (!lease) break;
      if (await this.sendReports(pass, lease)) hasReceipt = true;
      else failedEpochs.add(lease.epoch);
    }
    const nextDueMs = this.getNextDueMs(await this.stored.readState(), announcement);
    // Fewer uploads need less padding and fewer connections. A retry does not wait for that.
    if (hasReceipt && nextDueMs === Infinity && !this.timers.hasFailedStep())
      this.timers.startPause("upload_interval", this.config.maxSendDelayMs);
    return nextDueMs;
  }

  private getNextDueMs(state: State, announcement?: Announcement): number {
    const nowMs = this.timers.observeTime();
    const queues = [...this.groupByCarrier(state, announcement).values()];
    return Math.min(...queues.map(([oldest]) => getRetryMs(oldest, nowMs)));
  }

  /** Seals the reports that the next lease probably has, in a copy of the state. */
  private async presealReports(
    announcement: Announcement,
    excludedEpochs: Set<number>,
  ): Promise<PresealedReports> {
    const [state, presealed] = [await this.stored.readState(), new PresealedReports()];
    const [nowMs, slicer] = [this.timers.observeTime(), new TimeSlicer()];
    const [, queue = []] =
      [...this.groupByCarrier(state, announcement)].find(
        ([epoch, [oldest]]) => !excludedEpochs.has(epoch) && getRetryMs(oldest, nowMs) <= nowMs,
      ) ?? [];
    await slicer.map(queue.slice(0, MAX_ENVELOPE_COUNT), (entry) =>
      state.sealMeasurement(entry, nowMs, this.getSlot(entry, announcement), presealed),
    );
    return presealed;
  }

  private leaseReports(
    state: State,
    announcement: Announcement,
    excludedEpochs: Set<number>,
    presealed: PresealedReports,
  ): Lease | undefined {
    const nowMs = this.timers.observeTime();
    for (const [epoch, queue] of this.groupByCarrier(state, announcement)) {
      const envelopeKey = state.getEnvelopeKey(epoch);
      if (!envelopeKey || excludedEpochs.has(epoch) || getRetryMs(queue[0], nowMs) > nowMs)
        continue;
      // After a suspension the client may have another address, which equal envelopes would link.
      if (isOverdue(queue[0], nowMs)) this.unconfirmed.delete(epoch);
      const previousIds = this.unconfirmed.get(epoch)?.lease.ids;
      const limit = getUploadLimit(queue);
      if ((queue[0].unansweredUpload?.ids.length ?? 0) > limit) delete queue[0].unansweredUpload;
      const isRetry =
        previousIds && previousIds.length <= limit && startsWithIds(queue, previousIds);
      const resumed = isRetry ? undefined : state.resumeUpload(queue, epoch);
      const fixedIds = isRetry ? previousIds : resumed?.ids;
      const layout = new UploadLayout([...this.config.metricsById.values()]);
      const reportSizes = queue.map((entry) => state.getMetric(entry).reportSizeBytes);
      const fitting = queue.slice(
        0,
        fixedIds?.length ?? Math.min(limit, layout.countFittingReports(reportSizes)),
      );
      const storedFlags = fitting.map((entry) => isSealed(entry) && !entry.isRefused);
      const mayBeStored = storedFlags.includes(true);
      // A new report would share the long delay of a possible duplicate.
      const entries =
        mayBeStored && !fixedIds ? fitting.slice(0, storedFlags.lastIndexOf(true) + 1) : fitting;

      leaseEntry(entries[0], nowMs);
      return {
        epoch,
        envelopeKey,
        layout,
        ids: entries.map(({ id }) => id),
        reports: entries.map(
          (entry) =>
            state.sealMeasurement(entry, nowMs, this.getSlot(entry, announcement), presealed).bytes,
        ),
        reportSizes: reportSizes.slice(0, entries.length),
        mayBeStored,
        attemptCount: getAttemptCount(entries[0]),
        resumed,
      };
    }
    return undefined;
  }

  private getSlot({ epoch = 0 }: Entry, announcement: Announcement): number {
    const id = getScheduleId(epoch);
    const { epoch: currentEpoch, signed } = listAnnouncedEpochs(announcement)[id];
    return signed && epoch === currentEpoch
      ? this.config.schedules[id].roundSlot(signed.slot)
      : SLOTS_PER_EPOCH;
  }

  /** Without `announcement`, includes the entries that only a configuration can unblock. */
  private groupByCarrier(state: State, announcement?: Announcement): Map<number, Entry[]> {
    const [queues, carriers] = [new Map<number, Entry[]>(), state.getCarriers()];
    const announced = announcement ? listAnnouncedEpochs(announcement) : [];
    const isEarly = (epoch: number) => epoch > announced[getScheduleId(epoch)].epoch;
    for (const entry of state.listReadyEntries()) {
      const { epoch = 0, metricId } = entry;
      const carrier = carriers.get(epoch) ?? epoch;
      const isBlocked =
        announcement &&
        ([epoch, carrier].some(isEarly) ||
          !announcement.metricIds.has(metricId) ||
          !state.getEnvelopeKey(carrier));
      if (isBlocked) continue;
      if (!queues.get(carrier)?.push(entry)) queues.set(carrier, [entry]);
    }
    return queues;
  }

  /** Returns whether a relay has confirmed the reports. */
  private async sendReports(pass: Pass, lease: Lease): Promise<boolean> {
    try {
      const upload = await this.buildUpload(lease);
      await this.relays.sendUpload(upload, (relayUrl) =>
        this.saveUpload(lease.ids, upload, relayUrl),
      );
    } catch (error) {
      await this.stored.updateState((state) => {
        const [nowMs, pauseEndMs] = [this.timers.observeTime(), this.timers.getPauseEndMs("relay")];
        scheduleRetry(this.config, state.findEntry(lease.ids[0]), nowMs, pauseEndMs);
      });
      pass.reportError(error);
      return false;
    }
    await this.stored.updateState((state) => state.acknowledgeReports(lease.ids));
    this.unconfirmed.delete(lease.epoch);
    pass.countAcknowledged(lease.ids.length);
    return true;
  }

  /** Rejects after an opt-out, or if another tab has delivered the reports. */
  private saveUpload(
    ids: string[],
    { epoch, envelopes, isRepeat, firstAttemptMs }: PendingUpload,
    relayUrl?: string,
  ): Promise<void> {
    return this.stored.updateState((state) => {
      const entry = state.findEntry(ids[0]);
      if (!entry) throw new ClientError("transport", "the upload's reports are no longer pending");
      setTimer(entry, this.timers.observeTime(), UPLOAD_LEASE_MS);
      const entries = ids.flatMap((id) => state.findEntry(id) ?? []);
      if (relayUrl === undefined) uncountUploadAttempt(entries, envelopes.length);
      else countUploadAttempt(entries, envelopes.length);
      for (const other of entries) other.isRefused = relayUrl === undefined && !isRepeat;
      // The relays recognize an earlier attempt only by its envelopes.
      if (relayUrl === undefined && isRepeat) return;
      // An entry that another tab has removed keeps the upload from being resumed.
      const uploadIds = ids.map((id) => formatUploadId(state.findEntry(id) ?? { id }, epoch));
      entry.unansweredUpload =
        relayUrl === undefined
          ? undefined
          : { relayUrl, ids: uploadIds, envelopes: bytesToHex(envelopes), firstAttemptMs };
    });
  }

  private async buildUpload(lease: Lease): Promise<PendingUpload> {
    const { epoch, envelopeKey, layout, reports, resumed } = lease;
    const previous = this.unconfirmed.get(epoch);
    if (previous?.lease.ids.join() === lease.ids.join()) {
      // A gap in the attempts is another tab's, whose outcome is unknown.
      if (lease.attemptCount !== previous.lease.attemptCount + 1)
        Object.assign(previous.upload, { isRepeat: true, firstAttemptMs: undefined });
      previous.lease = lease;
      return previous.upload;
    }
    const envelopes = resumed
      ? hexToBytes(resumed.envelopes)
      : await layout
          .sealEnvelopes(hexToBytes(envelopeKey), epoch, reports.map(hexToBytes), lease.reportSizes)
          .catch((error: unknown) => {
            throw convertError(
              "config",
              "cannot encrypt envelopes, expected WebCrypto with X25519",
              error,
            );
          });
    const upload = {
      epoch,
      isRepeat: lease.mayBeStored,
      envelopes,
      retryUrl: resumed?.relayUrl,
      firstAttemptMs: lease.mayBeStored ? resumed?.firstAttemptMs : this.timers.observeTime(),
    };
    this.unconfirmed.set(epoch, { lease, upload });
    return upload;
  }
}

/** A first attempt has no delay, and a timer from before a backward clock jump is void. */
function getRetryMs({ timer }: Entry, nowMs: number): number {
  return timer && timer.attemptCount > 0 && timer.startMs <= nowMs ? timer.dueMs : -Infinity;
}
