/** What an application ships with its client. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "./errors.js";
import { validateVerificationKey } from "./protocol/configuration.js";
import { hashParts } from "./protocol/encoding.js";
import { DEFAULT_THRESHOLD, Metric, type MetricDefinition } from "./protocol/metric.js";
import {
  createSchedules,
  type NamedScheduleDefinition,
  type Schedule,
  type ScheduleDefinition,
} from "./protocol/schedule.js";
import { drawInteger } from "./random.js";
import type { StateStore } from "./stores/store.js";
import type { ClockOrigin } from "./state-data.js";
import { readClockOrigin, readNodeUptimeMs } from "./uptime.js";
import { FetchTransport, validateRelayUrl, validateUrl, type Transport } from "./transport.js";

const MIN_INTERVAL_MS = 250;
const MAX_INTERVAL_MS = 3_600_000;
/** No single wait takes more than this fraction of the grace period. */
const GRACE_PERIOD_DIVISOR = 8;

/** Metrics and schedule never come from a server, which could lower a threshold or mark a client. */
export interface ClientOptions {
  /** Base URLs of the mixing relays: `relay_urls` in cluster.json. */
  relayUrls?: readonly string[];
  /**
   * How many of the last `relayUrls` lead to another region than the client's. A session starts at
   * one of the others, and tries one of these second. Default: 0.
   */
  fallbackRelayCount?: number;
  /** Required with `relayUrls`: the hexadecimal `verification_key` in cluster.json. */
  verificationKey?: string;
  /** Keys that may replace `verificationKey`. A signature by one revokes the keys before it. */
  standbyVerificationKeys?: readonly string[];
  /** In place of `relayUrls`: the client sends each report by itself. */
  collectorUrls?: readonly string[];
  /** Base URLs of the randomness replicas. */
  randomnessUrls: readonly string[];
  metrics: readonly MetricDefinition[];
  /** `IndexedDbStore` in a browser, `FileStore` in Node. One store is one client. */
  store: StateStore;
  schedule?: ScheduleDefinition;
  /** The schedules that metrics select by name. They need `relayUrls`, and exclude `holdUntilKeyDestroyed`. */
  namedSchedules?: readonly NamedScheduleDefinition[];
  /** Default: `FetchTransport`. With `collectorUrls`, `ObliviousTransport` hides the client's address. */
  transport?: Transport;
  /** A metric with a lower threshold is refused. Default: 50. */
  minimumThreshold?: number;
  /**
   * With `relayUrls`, the time from one upload to the next, unless `flush` is called. Without it, an
   * epoch has at most 8 sessions. With `collectorUrls`, the bound of each report's random delay, by
   * default 10 minutes. Capped at `gracePeriodS / 8`.
   */
  maxSendDelayMs?: number;
  /**
   * Sends only after the epoch's key is destroyed, so nobody can evaluate a new guess after seeing a
   * report. Guesses from during the epoch still match, so it does not protect a value from a small
   * set. Off by default: results come up to an epoch later, and lack clients that are offline in the
   * grace period. See `journal/client-state-and-time.md`.
   */
  holdUntilKeyDestroyed?: boolean;
  /** Limit on the undelivered measurements of each metric. Default: 4096. */
  maxPendingCount?: number;
  /** Receives each delivery failure, whether the step is retried or the report is dropped. */
  onError?: (error: ClientError) => void;
  /** Receives each measurement that the client gives up. `disable` does not call it. */
  onDrop?: (measurement: DroppedMeasurement) => void;
  /** The clock, which may be wrong or jump. Default: `Date.now`. */
  readUnixMs?: () => number;
}

export interface DroppedMeasurement {
  metricName: string;
  reason: DropReason;
}

/**
 * - `expired`: it was too old before it could be sealed. With one value per epoch, it could
 *   not be sealed in its own epoch. A total could not be sealed in the epoch after its own, or its period
 *   may lack calls: after an opt-out or a lost state, or if the clock was set and a call's period is unknown.
 * - `already_recorded`: its metric takes one value per epoch, and an earlier measurement is that value.
 * - `epoch_closed`: its epoch closed, and the relays had refused every upload of it.
 * - `unconfirmed`: it was sent, and its epoch closed before an acknowledgement arrived. It may have
 *   counted, so recording it again may count it twice.
 * - `refused`: the collector found the report malformed.
 * - `metric_retired`: the cluster no longer collects its metric, so stop recording it.
 */
export type DropReason =
  "expired" | "already_recorded" | "epoch_closed" | "unconfirmed" | "refused" | "metric_retired";

type DestinationOptions = Pick<
  ClientOptions,
  | "relayUrls"
  | "fallbackRelayCount"
  | "verificationKey"
  | "standbyVerificationKeys"
  | "collectorUrls"
>;

export interface RelaySettings {
  relayUrls: string[];
  fallbackRelayCount: number;
  /** Hexadecimal, in the order in which they replace each other. */
  verificationKeys: string[];
}

export type Config = Required<
  Omit<
    ClientOptions,
    keyof DestinationOptions | "metrics" | "schedule" | "namedSchedules" | "minimumThreshold"
  >
> & {
  destination: RelaySettings | { collectorUrls: string[] };
  metricsById: Map<string, Metric>;
  /** The longest backoff, and the time for which an announced epoch counts as current. */
  maxIntervalMs: number;
  /** The application uses relays, and has not set `maxSendDelayMs`. */
  hasSessionBudget: boolean;
  /** Equal for the clients whose sessions deliver each other's measurements. */
  budgetKey: string;
  /** Random for each `Client`. It is stored with its measurements, and never sent. */
  instanceId: number;
  /** Without a callback, the client leaves its notifications in the store for a page that has one. */
  hasOnDrop: boolean;
  hasOnError: boolean;
  /** Returns `undefined` in a browser, and with a custom `readUnixMs`, which may run at another rate. */
  readSystemUptimeMs: () => number | undefined;
  /** Returns `undefined` with a custom `readUnixMs`. */
  readClockOrigin: () => ClockOrigin | undefined;
  /** The default schedule. */
  schedule: Schedule;
  /** By ID, starting with `schedule`. */
  schedules: Schedule[];
  /** Those that have metrics. */
  usedSchedules: Schedule[];
  /** Its epochs have the session budget: the shortest of `usedSchedules` and `schedule`. */
  sessionSchedule: Schedule;
};

export function resolveConfig(options: ClientOptions): Config {
  const {
    relayUrls,
    fallbackRelayCount,
    verificationKey,
    standbyVerificationKeys,
    collectorUrls,
    randomnessUrls,
    metrics,
    store,
    schedule,
    namedSchedules = [],
    transport = new FetchTransport(),
    minimumThreshold = DEFAULT_THRESHOLD,
    maxSendDelayMs = 600_000,
    holdUntilKeyDestroyed = false,
    maxPendingCount = 4096,
    onError = () => undefined,
    onDrop = () => undefined,
    readUnixMs = () => Date.now(),
    ...unknown
  } = options;
  rejectUnknownKeys("options", unknown);
  if (!(store as unknown))
    throw new ClientError("config", "store is missing, expected an IndexedDbStore or a FileStore");
  if (holdUntilKeyDestroyed && schedule?.gracePeriodS === 0) {
    throw new ClientError("config", "holdUntilKeyDestroyed needs a gracePeriodS above 0");
  }
  if (namedSchedules.length > 0 && (holdUntilKeyDestroyed || collectorUrls !== undefined))
    throw new ClientError(
      "config",
      "namedSchedules excludes collectorUrls and holdUntilKeyDestroyed",
    );
  const schedules = createSchedules(schedule, namedSchedules);
  const graceFractionMs =
    (Math.min(...schedules.map(({ gracePeriodS }) => gracePeriodS)) * 1000) / GRACE_PERIOD_DIVISOR;
  const metricsById = resolveMetrics(
    metrics,
    validateInteger("minimumThreshold", minimumThreshold, 0),
  );
  const metricSchedules = new Set(
    [...metricsById.values()].map((metric) => findSchedule(schedules, metric)),
  );
  const usedSchedules = schedules.filter((schedule) => metricSchedules.has(schedule));
  const sessionSchedule = usedSchedules.reduce(
    (shortest, other) => (other.maxLengthMs < shortest.maxLengthMs ? other : shortest),
    schedules[0],
  );
  // A total must be sent in the epoch after its own, which may be shorter than the grace period.
  const epochFractionsMs = [...metricsById.values()]
    .filter(({ aggregate }) => aggregate)
    .map((metric) => findSchedule(schedules, metric).maxLengthMs / GRACE_PERIOD_DIVISOR);
  const intervalMs = Math.min(graceFractionMs, ...epochFractionsMs);
  const metricsDigest = hashParts(...[...metricsById.keys()].sort().map(hexToBytes));
  const instanceId = drawInteger(2 ** 31);
  return {
    destination: resolveDestination({
      relayUrls,
      fallbackRelayCount,
      verificationKey,
      standbyVerificationKeys,
      collectorUrls,
    }),
    randomnessUrls: validateList("randomnessUrls", randomnessUrls).map((url) =>
      validateUrl("randomnessUrls", url),
    ),
    metricsById,
    schedule: schedules[0],
    schedules,
    usedSchedules,
    sessionSchedule,
    maxIntervalMs: Math.min(Math.max(intervalMs, MIN_INTERVAL_MS), MAX_INTERVAL_MS),
    maxSendDelayMs: Math.min(validateInteger("maxSendDelayMs", maxSendDelayMs, 0), graceFractionMs),
    hasSessionBudget: collectorUrls === undefined && options.maxSendDelayMs === undefined,
    budgetKey: `${sessionSchedule.numbering} ${bytesToHex(metricsDigest.subarray(0, 8))}`,
    instanceId,
    maxPendingCount: validateInteger("maxPendingCount", maxPendingCount, 1),
    store,
    transport,
    holdUntilKeyDestroyed,
    onError: isolateCallback(onError),
    onDrop: isolateCallback(onDrop),
    hasOnDrop: options.onDrop !== undefined,
    hasOnError: options.onError !== undefined,
    readUnixMs,
    readSystemUptimeMs: options.readUnixMs ? () => undefined : readNodeUptimeMs,
    readClockOrigin: () => (options.readUnixMs ? undefined : readClockOrigin(instanceId)),
  };
}

export function findSchedule(schedules: Schedule[], metric: Metric): Schedule {
  const schedule = schedules.find(({ name }) => name === metric.schedule);
  if (schedule) return schedule;
  throw new ClientError(
    "config",
    `metric ${metric.name} has schedule ${metric.schedule}, expected one of namedSchedules`,
  );
}

function resolveDestination({
  relayUrls,
  fallbackRelayCount = 0,
  verificationKey,
  standbyVerificationKeys = [],
  collectorUrls,
}: DestinationOptions): Config["destination"] {
  if (collectorUrls === undefined) {
    const urls = validateList("relayUrls", relayUrls);
    return {
      relayUrls: urls.map((url) => validateRelayUrl("relayUrls", url)),
      fallbackRelayCount: validateInteger(
        "fallbackRelayCount",
        fallbackRelayCount,
        0,
        urls.length - 1,
      ),
      verificationKeys: [
        validateVerificationKey("verificationKey", verificationKey),
        ...standbyVerificationKeys.map((key) =>
          validateVerificationKey("an entry of standbyVerificationKeys", key),
        ),
      ],
    };
  }
  if (relayUrls !== undefined || verificationKey !== undefined)
    throw new ClientError("config", "collectorUrls excludes relayUrls and verificationKey");
  return {
    collectorUrls: validateList("collectorUrls", collectorUrls).map((url) =>
      validateUrl("collectorUrls", url),
    ),
  };
}

function validateList<T>(name: string, list: readonly T[] | undefined): readonly T[] {
  if (Array.isArray(list) && list.length > 0) return list as readonly T[];
  throw new ClientError("config", `${name} must be a non-empty array`);
}

function resolveMetrics(
  definitions: readonly MetricDefinition[],
  minimumThreshold: number,
): Map<string, Metric> {
  const metrics = validateList("metrics", definitions).map((definition) => new Metric(definition));
  const names = new Set<string>();
  for (const { name, threshold } of metrics) {
    if (threshold < minimumThreshold) {
      throw new ClientError(
        "config",
        `threshold of metric ${name} is ${threshold}, below minimumThreshold ${minimumThreshold}`,
      );
    }
    if (names.has(name)) throw new ClientError("config", `metric ${name} is defined twice`);
    names.add(name);
  }
  return new Map(metrics.map((metric) => [metric.id, metric]));
}

/** An exception in the application's callback must not cancel later notices, or the client's pass. */
function isolateCallback<T>(callback: (argument: T) => void): (argument: T) => void {
  return (argument) => {
    try {
      callback(argument);
    } catch (error) {
      console.error(error);
    }
  };
}
