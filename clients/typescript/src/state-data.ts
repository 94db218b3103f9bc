/** The persistent state as it is stored in JSON. Byte strings are hexadecimal. */

import type { ListVersion } from "./protocol/configuration.js";
import type { DroppedMeasurement } from "./config.js";

export interface StateData {
  /**
   * The pinned epochs of each schedule that a collector has confirmed, by `Schedule.numbering`.
   * Ascending. The last stays until a later one is pinned, so that it never gets a second secret.
   */
  epochsByNumbering: Partial<Record<string, EpochState[]>>;
  /** In recording order. */
  entries: Entry[];
  aggregates?: Aggregates;
  /** An earlier state was lost. It may have held a secret for the first epoch of any schedule. */
  hasLostSecret: boolean;
  isDisabled: boolean;
  /** The calls of `enable`. It orders them against another tab's opt-out whose write has failed. */
  enableCount?: number;
  /** The standby key that has replaced the keys before it. */
  activeStandbyKey?: string;
  /** By `Config.budgetKey`, because pages with different metrics may share the state. */
  metricLists?: Partial<Record<string, MetricList>>;
  /** By `Config.budgetKey`. Releases up to 0.3.0 had one for each `Schedule.numbering`. */
  sessionBudgets?: Partial<Record<string, SessionBudget>>;
  /** The drops of each update, by a random ID, until `onDrop` has received them. */
  unreportedDrops?: Record<string, DroppedMeasurement[]>;
  /** The latest entries that were removed because their `record` had rejected. */
  retractedIds?: string[];
  /** Set from the write that replaces a lost state until `onError` has received `state_lost`. */
  hasUnreportedLoss?: boolean;
}

export interface Aggregates {
  /** `StateData.enableCount` at their creation or at a later `enable`. */
  enableCount: number;
  /** In the order of their calls. */
  totals: Total[];
  /** By `Schedule.numbering`. */
  timelines?: Partial<Record<string, TimelineData>>;
  /** The local time at which collection resumed after an opt-out or a lost state. */
  gapEndMs?: number;
  /** Only an earlier release, whose pages may share the state, reads it. */
  clockOffsets: object;
}

/** A part of the aggregate of one metric and its leading values in one epoch. */
export interface Total {
  id: string;
  /** Identifies its latest change, so that a call whose write has failed can be retracted. */
  updateId: string;
  /** `updateId` when a later part was added. Only an earlier release changes this part after that. */
  finalUpdateId?: string;
  metricId: string;
  metricName: string;
  numbering: string;
  /** It is an estimate while the part has a `binId`. */
  epoch: number;
  /** The bin of its calls, until they are dated. */
  binId?: number;
  /** An earlier release has this instead of `binId`: the time of the first call and the epoch pinned then. */
  unconfirmed?: { startMs: number; pinnedEpoch?: number };
  /** The values of the report. The last one of a count or a sum encodes `number`, if that fits. */
  values: string[];
  /** The count, the sum or the maximum. */
  number: number;
  /** A client that has made one of its calls has an `onDrop` callback. */
  hasOnDrop?: boolean;
}

/** The times of one schedule's calls of `add` and `set`. */
export interface TimelineData {
  /** The calls since `reading`, in their order. */
  bins: Bin[];
  reading?: ClockReading;
  /** An opt-out or a lost state has erased calls. That ended at the start of the first bin. */
  hasGap?: true;
  /** The totals of this epoch and of earlier ones may lack calls, so they are never reported. */
  incompleteEpoch?: number;
}

/** When a sequence of calls took place. */
export interface Bin {
  id: number;
  /** The local times of the first and the last call, without any correction. */
  firstMs: number;
  lastMs: number;
  /** The epoch that was pinned at the first call, and so had started. */
  minEpoch?: number;
  origin?: ClockOrigin;
}

/** One comparison of the local clock with that of the services. */
export interface ClockReading {
  localMs: number;
  /** The time of the services minus `localMs`. */
  offsetMs: number;
}

/** Two of them are comparable if they have the same `instanceId` or `bootId`. */
export interface ClockOrigin {
  /** The local time minus the uptime, which changes when the clock is set. */
  originMs: number;
  instanceId: number;
  bootId?: string;
}

/** The most by which the local clock was behind the services at the latest announcement. */
export interface ClockLag {
  maxMs: number;
  origin?: ClockOrigin;
}

/** Equal measurements. */
export type SentMeasurement = [count: number, metricId: string, ...values: string[]];

/** The state of an application's metrics in the cluster's list. */
export interface MetricList {
  version: ListVersion;
  /** Includes `retiredIds`. */
  unlistedIds: string[];
  retiredIds: string[];
}

/** All times are on the local clock. Its errors affect the predictions, but not the count. */
export interface SessionBudget {
  latest?: LatestSession;
  /** In the epoch of `latest`, like `visitCount`. */
  sessionCount: number;
  visitCount: number;
  /** That of the previous epoch with a session. */
  previousVisitCount?: number;
  /** The first and the latest measurement or session of the current visit. */
  visitStartMs: number;
  visitEndMs: number;
  previousDurationMs: number;
  /** From the start of the previous visit to that of the current one. */
  visitIntervalMs: number;
}

export interface LatestSession {
  epoch: number;
  timeMs: number;
  /** The time of the next session for a starting application. */
  earliestMs: number;
  /** The same for a running one. */
  dueMs: number;
}

/** An epoch and the public key of its randomness. */
export interface EpochKey {
  epoch: number;
  publicKey: string;
}

export interface EpochState extends EpochKey {
  /** From the latest signed configuration of this epoch. */
  envelopeKey?: string;
  localCloseMs: number;
  /** When the services last announced this epoch. */
  announcedMs?: number;
  /** The local clock disagreed with the services, so a slot derived from it would mark the client. */
  isClockWrong?: boolean;
  lag?: ClockLag;
  /** Only one upload per epoch is resumed, because equal envelopes let the relay link two sessions. */
  hasResumedUpload?: boolean;
  /** The randomness replicas have confirmed that this epoch's key is destroyed. */
  isKeyDestroyed?: boolean;
  /** Absent if the client must not seal in this epoch. */
  secrets?: {
    clientSecret: string;
    /** Verified OPRF outputs, by the hash of their input. */
    randomness: Record<string, string>;
    sharedTags: string[];
    /** What was acknowledged since the epoch was pinned. Here, every release erases it in time. */
    sent?: SentMeasurement[];
  };
}

export interface Entry {
  id: string;
  metricId: string;
  metricName: string;
  /** Releases up to 0.3.0 omitted it until the first session, whose schedule then applies. */
  numbering?: string;
  recordedMs: number;
  /** An epoch that had started at the recording: the pinned one, or one that was verified later. */
  recordedEpoch?: number;
  /** The client that recorded it has a session budget, so it may be deferred. */
  isDeferrable?: boolean;
  /** That of the client that recorded it. */
  instanceId?: number;
  /** For a metric with one value per epoch, that client's `performance.now()` at the recording. */
  uptimeMs?: number;
  /** For such a metric, this shows a later process that the clock was set back, if it has a `bootId`. */
  origin?: ClockOrigin;
  /** For any other metric, the system's uptime at the recording, if that client can read it. */
  systemUptimeMs?: number;
  /** That client has an `onDrop` callback. */
  hasOnDrop?: boolean;
  /** It is only in the memory of that client, as `redundancy.ts` describes. */
  isRedundant?: true;
  /** It is a total of the epoch before `recordedEpoch`, and counts in no other. */
  isTotal?: true;
  /** Empty once the entry is sealed. */
  values: string[];
  /** Set when this epoch's randomness is cached for every prefix. Final once sealed. */
  epoch?: number;
  /**
   * Outside a private metric's sample, the report is empty. That is set with `epoch`, because
   * release 0.3.1 would otherwise seal the values. Otherwise such an entry is treated like any other,
   * because the application must not learn the sample.
   */
  report?: SealedReport;
  /** Every attempt to upload `report` was refused. */
  isRefused?: boolean;
  /** The attempts with an unknown outcome of the large uploads that have contained `report`. */
  unansweredCount?: number;
  /** The maximum number of reports in an upload that starts with this one. */
  uploadLimit?: number;
  timer?: SendTimer;
  /** How often the application was not running when the delay of this report ended. */
  missedCount?: number;
  /** The upload that starts with this report, if a relay may have stored it. Saved before each attempt. */
  unansweredUpload?: UnansweredUpload;
}

export interface UnansweredUpload {
  relayUrl: string;
  /** See `formatUploadId`. */
  ids: string[];
  /** Present if an earlier release has stored envelopes of upload version 1, which no relay takes. */
  envelopeSizeBytes?: number;
  envelopes: string;
  /** Absent if one of its reports may have been sent in other envelopes. */
  firstAttemptMs?: number;
}

export interface SealedReport {
  epoch: number;
  bytes: string;
  newTags: string[];
  /** For the lists of pending and sent measurements. Releases up to 0.3.1 do not keep them. */
  values?: string[];
}

export interface SendTimer {
  startMs: number;
  dueMs: number;
  attemptCount: number;
}

export interface StateDataVersion1 {
  numbering?: string;
  epochs: EpochState[];
  entries: Pick<Entry, "id" | "metricId" | "values" | "epoch" | "report">[];
  hasLostSecret: boolean;
}

export function createStateData(hasLostSecret: boolean): StateData {
  return { epochsByNumbering: {}, entries: [], hasLostSecret, isDisabled: false };
}

/** Version 1 has no recording times, so its measurements age from `nowMs`. */
export function migrateVersion1(data: StateDataVersion1, nowMs: number): StateData {
  const { numbering, epochs, entries, hasLostSecret } = data;
  return {
    ...createStateData(hasLostSecret),
    epochsByNumbering: numbering === undefined ? {} : { [numbering]: epochs },
    entries: entries.map(({ id, metricId, values, epoch, report }) => ({
      id,
      metricId,
      metricName: metricId,
      numbering,
      recordedMs: nowMs,
      values,
      epoch,
      report,
    })),
  };
}
