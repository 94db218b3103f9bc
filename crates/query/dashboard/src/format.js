// Formats numbers, times and published values.

import { createElement } from "./dom.js";

/** Characters that are invisible or change the layout of their neighbors, and outer spaces. */
const INVISIBLE_CHARACTER = /([\p{Cc}\p{Cf}\p{Zl}\p{Zp}]|[^\S ]|^ | $)/u;
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const DAY_MS = 86_400_000;

export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatCompact = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;
export const formatChange = new Intl.NumberFormat("en", {
  style: "percent",
  signDisplay: "exceptZero",
  minimumFractionDigits: 1,
}).format;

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
 * Renders an untrusted value with its invisible characters as code points.
 * @param {string} value
 */
export function renderValue(value) {
  /** @param {string} text */
  const renderEscape = (text) => createElement("span", { class: "escape" }, text);
  const parts = value.split(INVISIBLE_CHARACTER).map((part, index) => {
    const codePoint = part.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0");
    return index % 2 ? renderEscape(`U+${codePoint}`) : part;
  });
  return createElement(
    "bdi",
    { class: "value", title: value },
    ...(value ? parts : [renderEscape("empty")]),
  );
}
