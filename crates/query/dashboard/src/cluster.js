// The cluster page: health, ingestion rate, nodes, relays and shards.

import { ApiError, fetchDocument } from "./api.js";
import { renderBadge, renderNote, renderStatistic } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { formatBytes, formatInteger, formatPeriod, formatQuantity } from "./format.js";
import { Freshness } from "./freshness.js";
import { displayUnknownHealth, displayVerdict } from "./health.js";
import { expireRate, getLatestRate, refreshRate, resetRate } from "./rate.js";
import { repeatEachSecond, repeatRefresh } from "./refresh.js";
import { RELAY_COLUMNS, renderUploadStatus } from "./relays.js";
import { describeEpoch } from "./schedules.js";
import { refreshClosedCounts, updateTimeline } from "./timeline.js";

/** @import { ClusterStatus, EpochStatus, GroupStatus, Health, NodeStatus } from "./types.js" */

/**
 * A process that is down has no cell in a column with `isNumber` or `isMeasured`.
 * @template Row
 * @typedef {{name: string, isNumber?: boolean, isMeasured?: boolean, renderCell: (row: Row) => Node | string}} Column
 */

/** @type {Column<NodeStatus>[]} */
const NODE_COLUMNS = [
  { name: "Node", renderCell: ({ member }) => `node-${member.id}` },
  { name: "State", renderCell: renderNodeState },
  { name: "Role", renderCell: ({ member }) => (member.is_storage ? "storage" : "collector only") },
  { name: "Peer address", renderCell: ({ member }) => member.peer_address },
  { name: "Zone", renderCell: ({ member }) => member.zone || "–" },
  { name: "Replicas", isNumber: true, renderCell: (node) => formatInteger(node.replica_count) },
  { name: "Leaders", isNumber: true, renderCell: (node) => formatInteger(node.leader_count) },
  { name: "Backlog", isNumber: true, renderCell: (node) => formatBytes(node.backlog_bytes) },
  {
    name: "Free disk",
    isNumber: true,
    renderCell: (node) => formatBytes(node.available_disk_bytes),
  },
  {
    name: "Clock offset",
    isNumber: true,
    renderCell: ({ clock_offset_ms }) =>
      clock_offset_ms === null ? "unknown" : `${formatInteger(clock_offset_ms)} ms`,
  },
];

/**
 * Refreshes the page until `signal` aborts.
 * @param {AbortSignal} signal
 */
export function openClusterPage(signal) {
  document.title = "Cluster · Asterism";
  resetRate();
  /** @type {ClusterStatus | undefined} */
  let status;
  /** @type {{health: Health, note: string} | undefined} */
  let verdict;
  const freshness = new Freshness();
  const updateVerdict = () => {
    freshness.updateDisplay();
    if (verdict && !freshness.isStale()) displayVerdict(verdict.health, verdict.note);
    else displayUnknownHealth(freshness.isStale());
    getElement("cluster-details").hidden = !status;
    // The rate and the timeline claim to show the present.
    if (expireRate() && status) updateStatistics(status);
    if (freshness.isStale())
      updateContent("timeline", renderNote("Unknown without a current status."));
  };
  repeatEachSecond(signal, updateVerdict);

  /** @param {AbortSignal} requestSignal */
  const refresh = async (requestSignal) => {
    const startMs = Date.now();
    try {
      status = /** @type {ClusterStatus} */ (await fetchDocument("status", requestSignal));
      verdict = { health: status.health, note: `As seen by node-${status.observer}.` };
    } catch (error) {
      if (!(error instanceof ApiError && error.health)) throw error;
      status = undefined;
      verdict = { health: error.health, note: "As seen by the node that serves this page." };
    }
    freshness.recordSuccess(startMs, status?.age_ms ?? 0);
    updateVerdict();
    if (!status) return;
    updateDetails(status);
    if (!hasStartedCounters) startCounters();
  };
  let hasStartedCounters = false;
  // The counters need every shard, and the rest of the page must not wait for an unavailable one.
  const startCounters = () => {
    hasStartedCounters = true;
    void repeatRefresh(signal, {
      refresh: async (requestSignal) => {
        if (status) await refreshRate(status, requestSignal);
        if (status && !freshness.isStale()) updateDetails(status);
      },
      handleError: resetRate,
    });
    void repeatRefresh(signal, {
      refresh: async (requestSignal) => status && refreshClosedCounts(status, requestSignal),
    });
  };
  /** @param {Error} error */
  const handleError = (error) => {
    freshness.recordFailure(`Cannot refresh this view: ${error.message}.`);
    updateVerdict();
  };
  void repeatRefresh(signal, { refresh, handleError });
}

/** @param {ClusterStatus} status */
function updateDetails(status) {
  updateStatistics(status);
  updateTimeline(status);
  updateProcessTable("node-table", NODE_COLUMNS, status.nodes);
  updateProcessTable("relay-table", RELAY_COLUMNS, status.relays);
  getElement("relays").hidden = status.can_upload === null;
  updateContent("relay-status", ...renderUploadStatus(status));
  updateContent(
    "shards",
    ...status.epochs
      .filter(hasNotableShards)
      .toReversed()
      .flatMap((entry) => renderShards(status, entry)),
  );
}

/** @param {ClusterStatus} status */
function updateStatistics(status) {
  const upNodes = status.nodes.filter((node) => node.is_up);
  const storageCount = status.nodes.filter((node) => node.member.is_storage).length;
  const backlogBytes = upNodes.reduce((sum, node) => sum + node.backlog_bytes, 0);
  const rate = getLatestRate();
  updateContent(
    "cluster-statistics",
    renderStatistic(
      "Nodes up",
      `${upNodes.length} of ${status.nodes.length}`,
      formatQuantity(storageCount, "storage node"),
    ),
    renderStatistic(
      "Further failures tolerated",
      String(Math.max(0, countToleratedFailures(status))),
      "by the least replicated shard",
    ),
    renderStatistic(
      "Reports per second",
      rate === undefined ? "–" : formatInteger(rate),
      "without duplicates",
    ),
    renderStatistic("Backlog", formatBytes(backlogBytes), "to apply or deliver"),
  );
}

/**
 * @template {{is_up: boolean}} Row
 * @param {string} id
 * @param {Column<Row>[]} columns
 * @param {Row[]} processes
 */
function updateProcessTable(id, columns, processes) {
  const headers = columns.map(({ name, isNumber }) =>
    createElement("th", { scope: "col", class: isNumber && "number" }, name),
  );
  const rows = processes.map((process) => {
    const cells = columns.map(({ isNumber, isMeasured, renderCell }) =>
      createElement(
        "td",
        { class: isNumber && "number" },
        (isNumber || isMeasured) && !process.is_up ? "–" : renderCell(process),
      ),
    );
    return createElement("tr", {}, ...cells);
  });
  updateContent(
    id,
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...rows),
  );
}

/** @param {NodeStatus} node */
function renderNodeState(node) {
  if (!node.is_up) return renderBadge("bad", "down");
  if (node.is_disk_failing) return renderBadge("bad", "disk failing");
  return node.is_draining ? renderBadge("warning", "draining") : renderBadge("good", "up");
}

/**
 * @param {ClusterStatus} status
 * @param {EpochStatus} epoch
 */
function renderShards(status, { epoch, shards, tolerated_failure_count, availability }) {
  const cells = shards.map((shard, index) => {
    let severity =
      shard.tolerated_failure_count < 0 ? "bad" : isUnderReplicated(shard) ? "warning" : "good";
    if (availability === "preparing") severity = "neutral";
    const title = `Shard ${index}: replicas on nodes ${shard.replicas.join(", ")}; healthy on ${shard.healthy_replicas.join(", ") || "none"}`;
    return createElement("li", { class: `badge ${severity}`, title }, String(shard.leader ?? "–"));
  });
  let tolerance = `tolerates ${formatQuantity(tolerated_failure_count, "further failure")}`;
  if (tolerated_failure_count < 0)
    tolerance = availability === "lost" ? "shards lost" : "electing a leader";
  if (availability === "preparing" || availability === "unavailable") tolerance = availability;
  const note = createElement(
    "span",
    { class: "note" },
    `${formatQuantity(shards.length, "shard")} · ${tolerance}`,
  );
  const { scheduleName, startMs, endMs } = describeEpoch(status, epoch);
  const title = scheduleName
    ? `${scheduleName} · ${formatPeriod(startMs, endMs)}`
    : `Epoch ${epoch}`;
  return [
    createElement("h3", { class: "title" }, title, note),
    createElement("ul", { class: "shard-grid" }, ...cells),
  ];
}

/** @param {ClusterStatus} status */
function countToleratedFailures({ metadata, epochs }) {
  const remaining = epochs.filter(
    ({ availability }) => availability !== "preparing" && availability !== "lost",
  );
  return Math.min(...[metadata, ...remaining].map((group) => group.tolerated_failure_count));
}

/** @param {EpochStatus} epoch */
function hasNotableShards({ state, availability }) {
  return state !== "closed" || availability === "degraded" || availability === "unavailable";
}

/** @param {GroupStatus} group */
function isUnderReplicated({ replicas, healthy_replicas }) {
  return healthy_replicas.length < replicas.length;
}
