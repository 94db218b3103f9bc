// Formats the figures that the server has computed. The page derives none of its own.

import { formatCount, formatInteger, formatShare } from "./format.js";

/** @import { Absence, ClientBounds, Figures, Interval, Metric, Quantile } from "./types.js" */

const formatSignedPercent = new Intl.NumberFormat("en", {
  style: "percent",
  signDisplay: "exceptZero",
  minimumFractionDigits: 1,
}).format;

const formatDecimal = new Intl.NumberFormat("en", { signDisplay: "negative" }).format;

/** @param {Metric} metric */
export function isPrivate(metric) {
  return metric.mode === "differentially_private";
}

/**
 * Formats the distinct clients of the whole fleet: a count, its bounds, or an estimate with its
 * standard error.
 * @param {Figures} figures
 */
export function formatClients(figures) {
  const { clients, distinct_clients, estimated_clients, standard_error, is_lower_bound } = figures;
  if (distinct_clients) return formatClientBounds(distinct_clients);
  const count = formatCount(estimated_clients ?? clients, is_lower_bound);
  return standard_error === undefined ? count : `${count} ±${formatInteger(standard_error)}`;
}

/** @param {ClientBounds} bounds */
export function formatClientBounds({ min, max }) {
  if (max === null || max === min) return formatCount(min, max === null);
  return `${formatInteger(min)}–${formatInteger(max)}`;
}

/**
 * Like `formatClients`, with the sum over rows that a bar or a line shows, if there is one.
 * @param {Figures} figures
 */
export function describeClients(figures) {
  const rowSum = figures.distinct_clients ? `, row sum ${formatInteger(figures.clients)}` : "";
  return `${formatClients(figures)} clients${rowSum}`;
}

/**
 * Formats the clients of a value that is not published.
 * @param {Absence} absence
 * @param {Metric} metric
 */
export function formatAbsence(absence, { threshold }) {
  return { unknown: "unknown", below_threshold: `<${threshold}`, not_collected: "not collected" }[
    absence
  ];
}

/** @param {Interval | null} share */
export function formatShareInterval(share) {
  return formatInterval(share, formatShare)?.replace("% to ", "–") ?? "";
}

/** @param {Interval | undefined} change */
export function formatChange(change) {
  if (typeof change?.min === "number" && change.min === change.max)
    return formatSignedPercent(change.min);
  return formatInterval(change, formatSignedPercent) ?? "?";
}

/**
 * Rounds each bound outward, so that it stays true.
 * @param {Interval} mean
 */
export function formatMean(mean) {
  return formatInterval(mean, formatDecimal) ?? "";
}

/**
 * Uses the notation of the bucket labels.
 * @param {Quantile} quantile
 */
export function formatQuantile({ at_least, below }) {
  if (at_least === null) return below === null ? "–" : `<${below}`;
  return below === null ? `≥${at_least}` : `[${at_least},${below})`;
}

/**
 * Rounds each bound outward, so that it stays true. Returns `undefined` without a bound.
 * @param {Interval | null | undefined} interval
 * @param {(fraction: number) => string} formatFraction
 */
function formatInterval(interval, formatFraction) {
  const { min = null, max = null } = interval ?? {};
  if (min === null && max === null) return undefined;
  const low = min !== null && formatFraction(Math.floor(min * 1000) / 1000);
  const high = max !== null && formatFraction(Math.ceil(max * 1000) / 1000);
  if (low && high) return low === high ? low : `${low} to ${high}`;
  return low ? `≥${low}` : `≤${high}`;
}
