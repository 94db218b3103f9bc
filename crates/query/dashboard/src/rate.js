// Derives the ingestion rate from successive readings of the epochs' `accepted` counters.

import { fetchDocument } from "./api.js";
import { renderLineChart } from "./chart.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { describeEpoch, selectRecentEpochs } from "./schedules.js";

/** @import { ClusterStatus, EpochDocument } from "./types.js" */

const MAX_SAMPLE_COUNT = 90;
/** Short epochs with a long grace period leave hundreds of epochs in that state. */
const MAX_EPOCH_COUNT = 8;
/** After a longer interval the chart restarts, because its columns are evenly spaced. */
const MAX_SAMPLE_INTERVAL_MS = 30_000;
/** Four refresh intervals. */
const MAX_RATE_AGE_MS = 8000;

/** @type {{label: string, rate: number}[]} */
let samples = [];
let previousReading = {
  timeMs: -Infinity,
  acceptedCounts: /** @type {Map<number, number>} */ (new Map()),
};

export function getLatestRate() {
  return samples.at(-1)?.rate;
}

/** Discards a rate whose next reading is overdue. Returns whether it did. */
export function expireRate() {
  const isExpired =
    samples.length > 0 && performance.now() - previousReading.timeMs > MAX_RATE_AGE_MS;
  if (isExpired) resetRate(new Error(`no reading within ${MAX_RATE_AGE_MS / 1000} s`));
  return isExpired;
}

/** @param {number} epoch */
export function getLiveReportCount(epoch) {
  return previousReading.acceptedCounts.get(epoch);
}

/** @param {Error} [error] Why the rate cannot be measured. */
export function resetRate(error) {
  samples = [];
  previousReading = { timeMs: -Infinity, acceptedCounts: new Map() };
  displayPlaceholder(error);
}

/**
 * @param {ClusterStatus} status
 * @param {AbortSignal} signal
 */
export async function refreshRate(status, signal) {
  const liveEpochs = status.epochs.filter(
    ({ epoch, state }) => state !== "closed" && describeEpoch(status, epoch).hasStarted,
  );
  const epochs = selectRecentEpochs(status, liveEpochs, MAX_EPOCH_COUNT);
  const documents = [];
  // One at a time: a browser has six connections per host, and the status needs one of them.
  for (const { epoch } of epochs) documents.push(await fetchDocument(`epochs/${epoch}`, signal));
  recordReading(documents);
  if (!samples.length) return displayPlaceholder();
  const chart = renderLineChart({
    description: "Reports accepted per second",
    widthPx: getElement("rate-chart").clientWidth,
    columns: samples,
    series: [{ color: "var(--accent)", values: samples.map(({ rate }) => rate) }],
  });
  updateContent("rate-chart", chart);
}

/** @param {Error} [error] */
function displayPlaceholder(error) {
  const text = error ? `The rate is unknown: ${error.message}.` : "Measuring the rate.";
  updateContent("rate-chart", createElement("p", { class: "empty" }, text));
}

/** @param {EpochDocument[]} epochs */
function recordReading(epochs) {
  const timeMs = performance.now();
  const intervalMs = timeMs - previousReading.timeMs;
  const increase = epochs.reduce(
    (sum, { epoch, reports }) =>
      sum + reports.accepted - (previousReading.acceptedCounts.get(epoch) ?? 0),
    0,
  );
  const sample = {
    label: `${new Date().toISOString().slice(11, 19)} UTC`,
    rate: (increase * 1000) / intervalMs,
  };
  samples =
    intervalMs > MAX_SAMPLE_INTERVAL_MS ? [] : [...samples, sample].slice(-MAX_SAMPLE_COUNT);
  previousReading = {
    timeMs,
    acceptedCounts: new Map(epochs.map(({ epoch, reports }) => [epoch, reports.accepted])),
  };
}
