/** What differs between uploads to a mixing relay and single reports to a collector. */

import type { Exchange } from "./requests.js";
import type { TimeBounds } from "./single-values.js";
import type { EpochKey, MetricList } from "./state-data.js";

/** The current epoch, according to the cluster. */
export interface Announcement extends EpochKey {
  /** Includes each configured metric that the cluster has registered. */
  metricIds: Set<string>;
  retiredMetricIds: Set<string>;
  isClockWrong: boolean;
  serviceMs: TimeBounds;
  /** Only from a signed configuration. */
  signed?: { slot: number; envelopeKey: string; standbyKey?: string; metricList: MetricList };
}

/** The pass in which a path sends. */
export interface Pass {
  readonly startMs: number;
  readonly signal?: AbortSignal;
  /** Fetches and pins the current epoch, unless that is known already. */
  getAnnouncement(): Promise<Announcement>;
  countAcknowledged(reportCount: number): void;
  reportError(error: unknown): void;
}

export interface DeliveryPath {
  /** The epoch of the latest announcement allows no further session. */
  readonly exceedsBudget?: boolean;
  /** Returns the time before which a pass must do nothing, and forgets what a pass must not reuse. */
  startPass(nowMs: number, isFlushing: boolean): number | Promise<number>;
  fetchAnnouncement(): Promise<Announcement>;
  /** Returns the time of the services, on a path whose announcement only has bounds. */
  fetchServiceTime?(announcement: Announcement): Promise<number>;
  /** Each attempt builds its own exchange, so that none repeats a blinded element. */
  sendEvaluation<T>(buildExchange: () => Exchange<T>): Promise<T>;
  /** Returns the time at which the next report is due. */
  sendDueReports(pass: Pass): Promise<number>;
  /** The same beside a slow preparation, whose end aborts `endSignal`. */
  sendDuringPreparation(pass: Pass, endSignal: AbortSignal): Promise<number>;
  /** The announcement was outdated, or the network has changed. */
  endSession?(): void;
}
