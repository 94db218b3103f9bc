// The schedule and the times of an epoch in the status, which lists only its number.

/** @import { ClusterStatus, EpochSummary } from "./types.js" */

/** The epochs of the named schedules start at this number. Each schedule has `EPOCH_COUNT` of them. */
const FIRST_NAMED_EPOCH = 2 ** 31;
const EPOCH_COUNT = 2 ** 28;

/**
 * @param {ClusterStatus} status
 * @param {number} epoch
 */
export function describeEpoch({ settings, current_epoch, cluster_time_ms }, epoch) {
  const named = settings.named_schedules?.[Math.floor((epoch - FIRST_NAMED_EPOCH) / EPOCH_COUNT)];
  const { origin_s, length_s, grace_period_s } = named ?? settings.schedule;
  const index = named ? epoch % EPOCH_COUNT : epoch;
  const [startMs, endMs] = [index, index + 1].map((count) =>
    length_s ? (origin_s + count * length_s) * 1000 : Date.UTC(1970, count),
  );
  return {
    scheduleName: named?.name,
    hasStarted: named ? startMs <= cluster_time_ms : epoch <= current_epoch,
    startMs,
    endMs,
    closeMs: endMs + grace_period_s * 1000,
  };
}

/**
 * Returns the last `count` of `epochs` for each schedule.
 * @template {{epoch: number}} T
 * @param {ClusterStatus} status
 * @param {T[]} epochs By schedule, and then ascending.
 * @param {number} count
 */
export function selectRecentEpochs(status, epochs, count) {
  const names = epochs.map(({ epoch }) => describeEpoch(status, epoch).scheduleName ?? "");
  return epochs.filter((_, index) => names[index] !== names[index + count]);
}

/**
 * The number of an epoch of a named schedule says nothing to a reader, so its period replaces it.
 * @param {EpochSummary} summary
 */
export function formatEpoch({ epoch, schedule, period, measured }) {
  return measured?.period ?? (schedule ? period : String(epoch));
}

/**
 * Returns why an epoch's counts are not final, or an empty string if they are.
 * @param {EpochSummary} summary
 */
export function formatFinality({ state, is_incomplete, is_stale }) {
  if (is_incomplete) return "incomplete";
  if (state !== "closed") return "provisional";
  return is_stale ? "unconfirmed" : "";
}

/**
 * Returns the start and the end of the period before an epoch, which its aggregates describe.
 * @param {EpochSummary} summary
 * @returns {[number, number]}
 */
export function findMeasuredPeriod({ period, start_ms, end_ms }) {
  const [start, isMonth] = [new Date(start_ms), /^\d+-\d+$/.test(period)];
  const startMs = isMonth ? start.setUTCMonth(start.getUTCMonth() - 1) : 2 * start_ms - end_ms;
  return [startMs, start_ms];
}
