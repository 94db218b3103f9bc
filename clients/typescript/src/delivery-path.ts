/** What differs between uploads to a mixing relay and single reports to a collector. */

import type { ClientError } from "./errors.js";
import type { Exchange } from "./requests.js";
import type { TimeBounds } from "./single-values.js";
import type { EpochKey, MetricList } from "./state-data.js";

/** The current epoch of one schedule, according to the cluster. */
export interface AnnouncedEpoch extends EpochKey {
  isClockWrong: boolean;
  /** The time of the services exceeds the upper bound only if the signed slot is outdated. */
  serviceMs: TimeBounds;
  /** What the local clock lacks, if a randomness replica has told the time. */
  clockOffsetMs?: number;
  /** Only from a signed configuration. */
  signed?: { slot: number; envelopeKey: string };
}

/** The default schedule's current epoch, and what applies to all schedules. */
export interface Announcement extends AnnouncedEpoch {
  /** Includes each configured metric that the cluster has registered. */
  metricIds: Set<string>;
  retiredMetricIds: Set<string>;
  /** These are only from a signed configuration. */
  namedEpochs?: AnnouncedEpoch[];
  standbyKey?: string;
  metricList?: MetricList;
  /**
   * Present if the local clock is in a later epoch, and no replica has decided which is right. No
   * measurement is assigned to such an epoch.
   */
  disputeError?: ClientError;
}

/** The outcome of a request for the time. */
export interface ServiceTime {
  /** With an `error`, the earliest time that the signed slot allows. */
  timeMs: number;
  /** The local time at `timeMs`. */
  localMs: number;
  error?: ClientError;
}

/** Returns the current epoch of each schedule, at the index of its ID. */
export function listAnnouncedEpochs(announcement: Announcement): AnnouncedEpoch[] {
  return [announcement, ...(announcement.namedEpochs ?? [])];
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
  /**
   * Returns the time of the services, on a path whose announcement only has bounds. It rejects if an
   * announced epoch has ended. With `hasDeadline`, it waits only a few seconds.
   */
  fetchServiceTime?(announcement: Announcement, hasDeadline: boolean): Promise<ServiceTime>;
  /** Each attempt builds its own exchange, so that none repeats a blinded element. */
  sendEvaluation<T>(buildExchange: () => Exchange<T>): Promise<T>;
  /** Returns the time at which the next report is due. */
  sendDueReports(pass: Pass): Promise<number>;
  /** The same beside a slow preparation, whose end aborts `endSignal`. */
  sendDuringPreparation(pass: Pass, endSignal: AbortSignal): Promise<number>;
  /** The announcement was outdated, or the network has changed. */
  endSession?(): void;
}
