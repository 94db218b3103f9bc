// The recent epochs on a time axis, each with its grace period.

import { fetchDocument } from "./api.js";
import { renderBadge, renderNote } from "./components.js";
import { createElement, updateContent } from "./dom.js";
import { formatPeriod, formatQuantity, formatTime } from "./format.js";
import { getLiveReportCount } from "./rate.js";
import { describeEpoch, selectRecentEpochs } from "./schedules.js";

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
  for (const { epoch, state } of selectRecentEpochs(
    status,
    status.epochs,
    RECENT_EPOCH_COUNT,
  ).reverse()) {
    if (state !== "closed" || closedCounts.has(epoch)) continue;
    /** @type {EpochDocument} */
    const document = await fetchDocument(`epochs/${epoch}`, signal);
    if (document.state === "closed") closedCounts.set(epoch, document.reports.accepted);
  }
}

/** @param {ClusterStatus} status */
export function updateTimeline(status) {
  const { cluster_time_ms, is_time_known } = status;
  const recentEpochs = selectRecentEpochs(status, status.epochs, RECENT_EPOCH_COUNT);
  const epochs = status.epochs.filter(
    (entry) =>
      recentEpochs.includes(entry) ||
      entry.state === "closing" ||
      entry.is_draining ||
      entry.deletion === "pending",
  );
  const descriptions = epochs.map(({ epoch }) => describeEpoch(status, epoch));
  const axisStartMs = Math.min(cluster_time_ms, ...descriptions.map(({ startMs }) => startMs));
  const axisEndMs = Math.max(cluster_time_ms, ...descriptions.map(({ closeMs }) => closeMs));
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

  const rows = epochs.map((epochStatus, index) => {
    const { scheduleName, hasStarted, startMs, endMs, closeMs } = descriptions[index];
    const { epoch, state, is_incomplete, is_draining } = epochStatus;
    const phase = is_draining ? "draining" : state;
    const label = is_incomplete ? "incomplete" : hasStarted ? phase : "scheduled";

    const track = createElement(
      "span",
      { class: `track ${SEVERITIES[label]}` },
      renderInterval("bar grace", startMs, closeMs),
      renderInterval("bar", startMs, endMs),
      is_time_known && renderInterval("now", cluster_time_ms, cluster_time_ms),
    );
    const reportCount = state === "closed" ? closedCounts.get(epoch) : getLiveReportCount(epoch);
    const facts = [
      formatPeriod(startMs, endMs),
      reportCount !== undefined &&
        (is_incomplete ? "≥" : "") + formatQuantity(reportCount, "report"),
      state !== "closed" && `close due ${formatTime(closeMs)}`,
    ];
    return createElement(
      "li",
      {},
      createElement("span", { class: "number" }, scheduleName ?? String(epoch)),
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
