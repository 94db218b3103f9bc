/** One pass of delivery: pin the epoch, fetch randomness, then seal and send what is due. */

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Config } from "./config.js";
import { ClientError, hasStatus } from "./errors.js";
import { Services, Status } from "./services.js";
import type { StoredState } from "./stored-state.js";
import type { Timers } from "./timers.js";

/** Below the protocol's limit of 1024, because a batch is verified without yielding the thread. */
const MAX_BATCH_SIZE = 128;

/** The outcome of `Client.processPending`. */
export interface Progress {
  /** Reports that a collector acknowledged in this pass. */
  acknowledgedCount: number;
  /** The last failure of this pass. A later pass retries the failed step. */
  lastError?: ClientError;
  /** Time until the next pass is due, unless a measurement is recorded earlier. */
  nextDelayMs: number;
}

export class Sender {
  private readonly services: Services;

  constructor(
    private readonly config: Config,
    private readonly stored: StoredState,
    private readonly timers: Timers,
  ) {
    this.services = new Services(config);
  }

  async runPass(signal?: AbortSignal): Promise<Progress> {
    const progress: Progress = { acknowledgedCount: 0, nextDelayMs: 0 };
    const recordError = (error: unknown) => {
      if (!(error instanceof ClientError)) throw error;
      this.config.onError(error);
      return (progress.lastError = error);
    };
    const startMs = this.timers.observeTime();
    if (this.timers.isPreparationDue(startMs)) {
      // After a failure, measurements that already have their randomness are still sent.
      this.timers.finishPreparation(
        await this.prepareMeasurements(startMs, signal).then(() => undefined, recordError),
      );
    }
    while (!signal?.aborted) {
      const state = await this.stored
        .readState()
        .catch((error: unknown) => void recordError(error));
      const id = this.timers.selectDueId(state?.listSendableIds() ?? [], startMs);
      if (id === undefined) break;
      try {
        if (await this.sendMeasurement(id)) progress.acknowledgedCount += 1;
        this.timers.finishSend(id);
      } catch (error) {
        this.timers.finishSend(id, recordError(error));
      }
    }
    progress.nextDelayMs = this.timers.getNextDelayMs();
    return progress;
  }

  private async prepareMeasurements(nowMs: number, signal?: AbortSignal): Promise<void> {
    if (!(await this.stored.readState()).needsCurrentEpoch(nowMs)) return;
    if (!this.timers.isEpochValid(nowMs)) await this.pinCurrentEpoch(nowMs);
    while (!signal?.aborted) {
      const missing = await this.stored.updateState((state) =>
        state.assignMeasurements(MAX_BATCH_SIZE),
      );
      if (!missing) return;
      try {
        const outputs = await this.services.evaluateInputs(missing.key, missing.inputs);
        await this.stored.updateState((state) =>
          state.cacheRandomness(missing.key, missing.inputs, outputs),
        );
      } catch (error) {
        if (hasStatus(error, Status.gone)) this.timers.invalidateEpoch();
        throw error;
      }
    }
  }

  private async pinCurrentEpoch(nowMs: number): Promise<void> {
    try {
      const key = await this.services.fetchEpochKey();
      await this.stored.updateState((state) => state.pinEpoch(key, nowMs));
      this.timers.validateEpoch(key.epoch, nowMs);
    } catch (error) {
      await this.stored.updateState((state) => state.eraseExpiredSecrets(nowMs));
      throw error;
    }
  }

  /** Returns whether the report was acknowledged, and throws if it must be retried. */
  private async sendMeasurement(id: string): Promise<boolean> {
    const nowMs = this.config.readUnixMs();
    const report = await this.stored.updateState((state) => state.sealMeasurement(id, nowMs));
    if (!report) return false;
    try {
      await this.services.sendReport(hexToBytes(report.bytes));
    } catch (error) {
      if (!(error instanceof ClientError)) throw error;
      if (hasStatus(error, Status.gone, Status.unknownMetric)) this.timers.invalidateEpoch();
      const isExpired =
        hasStatus(error, Status.unknownMetric) &&
        this.config.schedule.getCloseMs(report.epoch) <= nowMs &&
        (await this.stored.readState()).hasEnded(report.epoch);
      if (hasStatus(error, Status.gone)) {
        await this.stored.updateState((state) => state.closeEpoch(report.epoch));
      } else if (isExpired || hasStatus(error, Status.malformed, Status.tooLarge)) {
        await this.stored.updateState((state) => state.removeEntry(id, "dropped"));
      } else {
        throw error;
      }
      this.config.onError(error);
      return false;
    }
    await this.stored.updateState((state) => state.removeEntry(id, "acknowledged"));
    return true;
  }
}
