// Formats numbers and times.

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const DAY_MS = 86_400_000;

export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatCompact = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;

/** Rounds down, so that a lower bound stays true. */
export const formatCompactMinimum = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
  roundingMode: "floor",
}).format;

/**
 * @param {number} count
 * @param {boolean} isLowerBound
 */
export function formatCount(count, isLowerBound) {
  return (isLowerBound ? "≥" : "") + formatInteger(count);
}

/**
 * Rounds down, so that the bound stays true.
 * @param {number} fraction
 */
export function formatMinimumShare(fraction) {
  return `≥${(Math.floor(fraction * 1000) / 10).toFixed(1)}%`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const durationS = Math.floor(durationMs / 1000);
  if (durationS < 120) return `${durationS} s`;
  return durationS < 7200
    ? `${Math.floor(durationS / 60)} min`
    : `${Math.floor(durationS / 3600)} h`;
}

/**
 * Never rounds a partial share to 0% or 100%.
 * @param {number} fraction
 */
export function formatShare(fraction) {
  if (fraction > 0 && fraction < 0.001) return "<0.1%";
  if (fraction > 0.999 && fraction < 1) return ">99.9%";
  return `${(fraction * 100).toFixed(1)}%`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatQuantity(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} sizeBytes */
export function formatBytes(sizeBytes) {
  const exponent = Math.min(Math.floor(Math.log2(sizeBytes || 1) / 10), BYTE_UNITS.length - 1);
  return `${(sizeBytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

/**
 * Formats a time in UTC, without the trailing fields that are zero.
 * @param {number} unixMs
 */
export function formatTime(unixMs) {
  const [date, time] = new Date(unixMs).toISOString().split("T");
  return unixMs % DAY_MS ? `${date} ${time.slice(0, unixMs % 60_000 ? 8 : 5)} UTC` : date;
}

/**
 * Omits the second date if it equals the first.
 * @param {number} startMs
 * @param {number} endMs
 */
export function formatPeriod(startMs, endMs) {
  const [start, end] = [formatTime(startMs), formatTime(endMs)];
  return `${start.replace(" UTC", "")} to ${end.replace(`${start.slice(0, 10)} `, "")}`;
}

/**
 * Formats the start of an epoch for an axis: its date, or its time if it is shorter than a day.
 * @param {{start_ms: number, end_ms: number}} epoch
 */
export function formatShortTime({ start_ms, end_ms }) {
  const text = new Date(start_ms).toISOString();
  return end_ms - start_ms < DAY_MS ? `${text.slice(11, 19)} UTC` : text.slice(0, 10);
}
