// The relays: whether clients can upload, and what has yet to reach the cluster.

import { renderBadge } from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger } from "./format.js";

/** @import { Column } from "./cluster.js" */
/** @import { ClusterStatus, Health, RelayStatus } from "./types.js" */

/** @type {Column<RelayStatus>[]} */
export const RELAY_COLUMNS = [
  { name: "Relay", renderCell: ({ report }) => report.name },
  { name: "State", renderCell: renderRelayState },
  {
    name: "Delivery",
    isMeasured: true,
    renderCell: renderDelivery,
  },
  {
    name: "Waiting minutes ago",
    isNumber: true,
    renderCell: ({ spool }) =>
      spool ? `≈${formatInteger(spool.waiting_envelope_count)}` : "unknown",
  },
  {
    name: "Copies",
    isNumber: true,
    renderCell: ({ report }) => (report.has_single_copy ? renderBadge("warning", "1") : "2"),
  },
  {
    name: "Spool used",
    isNumber: true,
    renderCell: ({ report }) => `${report.spool_usage_percent}%`,
  },
  { name: "Zone", renderCell: ({ zone }) => zone || "–" },
];

/**
 * Returns nothing for a cluster without relays.
 * @param {ClusterStatus} status
 */
export function renderUploadStatus({ can_upload, health, relays, epochs }) {
  if (can_upload === null) return [];
  const upRelays = relays.filter(({ is_up }) => is_up);
  const waitingCount = upRelays.reduce(
    (sum, { spool }) => sum + (spool?.waiting_envelope_count ?? 0),
    0,
  );
  /** @type {(text: string, subjects: RelayStatus[]) => string | false} */
  const describeRelays = (text, subjects) =>
    subjects.length > 0 && `${text}: ${subjects.map(({ report }) => report.name).join(", ")}.`;
  const delays = [
    waitingCount > 0 &&
      `Up to about ${formatInteger(waitingCount)} reports were waiting in the relays some minutes ago.`,
    describeRelays(
      "Holding reports until more sources upload",
      upRelays.filter(({ spool }) => spool?.is_below_min_sources),
    ),
    describeRelays(
      "Missing, possibly with reports",
      relays.filter(({ is_up }) => !is_up),
    ),
    ...epochs
      .filter(({ is_draining }) => is_draining)
      .map(({ epoch }) => `Epoch ${epoch} closes once the relays have delivered it.`),
  ].filter(Boolean);
  return [
    renderUploadBadge(can_upload, health),
    delays.length > 0 && createElement("span", { class: "delays" }, ` ${delays.join(" ")}`),
  ];
}

/**
 * Follows the verdict, which has no cause until the collectors have had time to hear from the relays.
 * @param {boolean} canUpload
 * @param {Health} health
 */
function renderUploadBadge(canUpload, { causes }) {
  const codes = causes.map(({ code }) => code);
  if (codes.includes("no_relay")) return renderBadge("bad", "Clients cannot upload");
  if (codes.includes("randomness_unavailable"))
    return renderBadge("bad", "Clients cannot create reports");
  return canUpload
    ? renderBadge("good", "Clients can upload")
    : renderBadge("neutral", "Waiting for the relays to report");
}

/** @param {RelayStatus} relay */
function renderRelayState({ is_up, report, role, spool }) {
  if (!is_up) return renderBadge("bad", "missing");
  if (report.fault !== null) return renderBadge("bad", "unhealthy");
  if (spool && role !== "member") return renderBadge("warning", role);
  return spool?.is_synchronized === false
    ? renderBadge("warning", "synchronizing")
    : renderBadge("good", "up");
}

/** @param {RelayStatus} relay */
function renderDelivery({ report, spool }) {
  if (spool?.is_below_min_sources) return renderBadge("warning", "below min_sources");
  return report.has_backlog ? renderBadge("warning", "behind") : "on time";
}
