/** Sends each report by itself after a random delay, directly or through Oblivious HTTP. */

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Config } from "../config.js";
import type { Announcement, DeliveryPath, Pass } from "../delivery-path.js";
import { scheduleRetry } from "../entry-timers.js";
import { hasProblemType } from "../errors.js";
import type { Exchange } from "../requests.js";
import type { SealedReport } from "../state-data.js";
import type { StoredState } from "../stored-state.js";
import type { Timers } from "../timers.js";
import { SendTimers } from "./send-timers.js";
import { Services } from "./services.js";

export class DirectPath implements DeliveryPath {
  private readonly services: Services;

  constructor(
    private readonly config: Config,
    collectorUrls: readonly string[],
    private readonly stored: StoredState,
    private readonly timers: Timers,
  ) {
    this.services = new Services(config, collectorUrls, timers);
  }

  startPass(): number {
    return -Infinity;
  }

  fetchAnnouncement(): Promise<Announcement> {
    return this.services.fetchAnnouncement();
  }

  sendEvaluation<T>(buildExchange: () => Exchange<T>): Promise<T> {
    return this.services.randomness.sendExchange(buildExchange());
  }

  async sendDuringPreparation(pass: Pass, endSignal: AbortSignal): Promise<number> {
    // Sealing a measurement for an epoch that has closed would lose it. The announcement moves it.
    if ((await this.stored.readState()).hasOutdatedAssignment(this.config.readUnixMs()))
      return Infinity;
    return this.sendDueReports(pass, endSignal);
  }

  async sendDueReports(pass: Pass, endSignal?: AbortSignal): Promise<number> {
    // One attempt per report, so that a pass ends even if every request times out.
    const attemptedIds = new Set<string>();
    while (!pass.signal?.aborted && !endSignal?.aborted) {
      const { lease, dueMs } = await this.stored.updateState((state) => {
        // Read inside the transaction, so that no other tab's timer starts in the future.
        const nowMs = this.timers.observeTime();
        const timers = new SendTimers(this.config, state.listReadyEntries(), nowMs);
        if (attemptedIds.size === 0) timers.countMisses(pass.startMs);
        if (endSignal && attemptedIds.size === 0) timers.spreadDueEntries();
        timers.startTimers(this.timers.getPauseEndMs("collector"));
        const entry = timers.leaseDueEntry(attemptedIds);
        const lease = entry && { id: entry.id, report: state.sealMeasurement(entry, nowMs) };
        return { lease, dueMs: timers.getNextDueMs() };
      });
      if (!lease) return dueMs;
      attemptedIds.add(lease.id);
      await this.sendReport(pass, lease.id, lease.report);
    }
    return -Infinity;
  }

  private async sendReport(pass: Pass, id: string, report: SealedReport): Promise<void> {
    try {
      // It is empty outside a private metric's sample.
      if (report.bytes) await this.services.sendReport(hexToBytes(report.bytes));
    } catch (error) {
      await this.handleFailure(id, report.epoch, error);
      pass.reportError(error);
      return;
    }
    await this.stored.updateState((state) => state.acknowledgeReports([id]));
    pass.countAcknowledged(1);
  }

  private async handleFailure(id: string, epoch: number, error: unknown): Promise<void> {
    const isEpochClosed = hasProblemType(error, "epoch-closed") && error.epoch === epoch;
    const isMetricUnknown = hasProblemType(error, "unknown-metric");
    if (isEpochClosed || isMetricUnknown) this.timers.invalidateAnnouncement();
    await this.stored.updateState((state) => {
      const nowMs = this.timers.observeTime();
      // A collector checks the metric before the epoch, so its 422 can hide the close.
      const isClosed = state.hasEnded(epoch) && this.config.schedule.getCloseMs(epoch) <= nowMs;
      if (isEpochClosed || (isMetricUnknown && isClosed)) {
        state.closeEpoch(epoch);
      } else if (hasProblemType(error, "malformed-report")) {
        state.dropRefusedReport(id);
      } else {
        const pauseEndMs = this.timers.getPauseEndMs("collector");
        scheduleRetry(this.config, state.findEntry(id), nowMs, pauseEndMs);
      }
    });
    // The close has unassigned the epoch's unsealed measurements.
    if (isEpochClosed) this.timers.finishStep("preparation", true);
  }
}
