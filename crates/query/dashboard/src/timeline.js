// The recent epochs on a time axis, each with its grace period.

import { fetchDocument } from "./api.js";
import { renderBadge, renderNote } from "./components.js";
import { createElement, updateContent } from "./dom.js";
import { formatPeriod, formatQuantity, formatTime } from "./format.js";
import { getLiveReportCount } from "./rate.js";

/** @import { ClusterStatus, EpochDocument, EpochStatus } from "./types.js" */

const RECENT_EPOCH_COUNT = 7;
const SEVERITIES = /** @type {const} */ ({
  scheduled: "neutral",
  open: "accent",
  grace: "warning",
  draining: "warning",
  closing: "warning",
  closed: "good",
  incomplete: "bad",
});

/** @type {Map<number, number>} The accepted reports of closed epochs, which never change. */
const closedCounts = new Map();

/**
 * @param {ClusterStatus} status
 * @param {AbortSignal} signal
 */
export async function refreshClosedCounts(status, signal) {
  for (const { epoch, state } of status.epochs.slice(-RECENT_EPOCH_COUNT).reverse()) {
    if (state !== "closed" || closedCounts.has(epoch)) continue;
    /** @type {EpochDocument} */
    const document = await fetchDocument(`epochs/${epoch}`, signal);
    if (document.state === "closed") closedCounts.set(epoch, document.reports.accepted);
  }
}

/** @param {ClusterStatus} status */
export function updateTimeline(status) {
  const { settings, current_epoch, cluster_time_ms, is_time_known } = status;
  const epochs = status.epochs.filter(
    ({ state, deletion, is_draining }, index) =>
      index >= status.epochs.length - RECENT_EPOCH_COUNT ||
      state === "closing" ||
      is_draining ||
      deletion === "pending",
  );
  const { origin_s, length_s, grace_period_s } = settings.schedule;
  /** @param {number} epoch */
  const computeStartMs = (epoch) => (origin_s + epoch * length_s) * 1000;
  /** @param {number} epoch */
  const computeCloseMs = (epoch) => computeStartMs(epoch + 1) + grace_period_s * 1000;
  const axisStartMs = Math.min(
    cluster_time_ms,
    ...epochs.map(({ epoch }) => computeStartMs(epoch)),
  );
  const axisEndMs = Math.max(cluster_time_ms, ...epochs.map(({ epoch }) => computeCloseMs(epoch)));
  /**
   * @param {string} className
   * @param {number} startMs
   * @param {number} endMs
   */
  const renderInterval = (className, startMs, endMs) => {
    const [left, width] = [startMs - axisStartMs, endMs - startMs].map(
      (durationMs) => (100 * durationMs) / (axisEndMs - axisStartMs),
    );
    return createElement("span", { class: className, style: `left: ${left}%; width: ${width}%` });
  };

  const rows = epochs.map((epochStatus) => {
    const { epoch, state, is_incomplete, is_draining } = epochStatus;
    const phase = is_draining ? "draining" : state;
    const label = is_incomplete ? "incomplete" : epoch > current_epoch ? "scheduled" : phase;
    const [startMs, closeMs] = [computeStartMs(epoch), computeCloseMs(epoch)];
    const track = createElement(
      "span",
      { class: `track ${SEVERITIES[label]}` },
      renderInterval("bar grace", startMs, closeMs),
      renderInterval("bar", startMs, computeStartMs(epoch + 1)),
      is_time_known && renderInterval("now", cluster_time_ms, cluster_time_ms),
    );
    const reportCount = state === "closed" ? closedCounts.get(epoch) : getLiveReportCount(epoch);
    const facts = [
      formatPeriod(startMs, computeStartMs(epoch + 1)),
      reportCount !== undefined &&
        (is_incomplete ? "≥" : "") + formatQuantity(reportCount, "report"),
      state !== "closed" && `close due ${formatTime(closeMs)}`,
    ];
    return createElement(
      "li",
      {},
      createElement("span", { class: "number" }, String(epoch)),
      renderBadge(SEVERITIES[label], label),
      track,
      renderNote(facts.filter(Boolean).join(" · ")),
      renderCloseProgress(epochStatus),
    );
  });
  updateContent(
    "timeline",
    createElement("ul", {}, ...rows.reverse()),
    renderNote(
      "The translucent segment is the grace period. ",
      is_time_known
        ? "The line is the current time."
        : "This node reaches no majority, so the states may be outdated.",
    ),
  );
}

/** @param {EpochStatus} epoch */
function renderCloseProgress({ is_draining, deletion, pending_deletions, pending_relays }) {
  if (deletion === "confirmed")
    return createElement("p", { class: "good" }, "Sealed data is deleted everywhere.");
  const names = [...pending_deletions.map((id) => `node-${id}`), ...pending_relays].join(", ");
  const text = is_draining
    ? `The close waits for ${names || "the relays"}.`
    : `Deletion of sealed data is unconfirmed on ${names}.`;
  return (is_draining || deletion === "pending") && createElement("p", { class: "warning" }, text);
}
