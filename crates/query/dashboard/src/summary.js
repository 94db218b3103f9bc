// The parts of the explore page that describe the view: header, attribute path and totals.

import {
  renderBadge,
  renderBar,
  renderHeading,
  renderNote,
  renderStatistic,
  renderSwatch,
} from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { formatAbsence, formatClientBounds, formatClients, isPrivate } from "./figures.js";
import {
  formatCompact,
  formatCompactMinimum,
  formatCount,
  formatInteger,
  formatMinimumShare,
  formatPeriod,
  formatQuantity,
  formatShare,
  formatTime,
} from "./format.js";
import { buildValuesLink, splitFilter } from "./route.js";
import { findMeasuredPeriod } from "./schedules.js";
import { renderValue } from "./value.js";

/** @import { View } from "./route.js" */
/** @import { EpochSummary, Metric, ValuesPage } from "./types.js" */

const EXPIRY_NOTICE_MS = 30 * 86_400_000;
const OUTCOMES = /** @type {const} */ ([
  {
    key: "counted",
    description: "with the first attribute revealed",
    color: "var(--accent)",
    className: "accent",
  },
  {
    key: "sealed",
    description: "with no attribute revealed",
    color: "var(--muted)",
    className: "sealed",
  },
  {
    key: "invalid",
    description: "with an invalid first layer",
    color: "var(--bad)",
    className: "bad",
  },
]);

/**
 * @param {View | undefined} view `undefined` if the route cannot be resolved.
 * @param {ValuesPage} [page] Its counts may be older than the state of the view's epoch.
 */
export function updateHeader(view, page) {
  for (const id of ["copy-link", "open-download"])
    getElement(id, HTMLButtonElement).disabled = !view;
  document.title = view ? `${view.metric.name} · Asterism` : "Asterism";
  if (!view) {
    updateContent("metric-heading");
    return updateContent("attribute-path");
  }
  const [start_ms, end_ms] = findMeasuredPeriod(view.epoch);
  const { badge, note } = describeFinality({
    ...view.epoch,
    ...(view.metric.aggregate && { start_ms, end_ms }),
    state: (page ?? view.epoch).state,
    is_incomplete: view.epoch.is_incomplete || !!page?.is_incomplete,
    is_stale: (page ?? view.epoch).is_stale,
  });
  const isRetired = view.metric.lastEpoch !== undefined;
  const { description, owner, expires_ms } = view.metric.annotations ?? {};
  const expiryMs = !isRetired && expires_ms;
  const badges = [
    badge,
    isRetired && renderBadge("neutral", "Retired"),
    !!expiryMs &&
      expiryMs <= Date.now() + EXPIRY_NOTICE_MS &&
      renderBadge("warning", "Expires soon"),
  ];
  const retirement = isRetired ? " This metric is retired, so clients no longer send it." : "";
  const details = [
    owner && `Owner: ${owner}`,
    expiryMs && `Expires: ${formatTime(expiryMs)}`,
  ].filter(Boolean);
  updateContent(
    "metric-heading",
    renderHeading(view.metric.name, badges, note + retirement),
    !!description && createElement("p", { class: "description", dir: "auto" }, description),
    !!view.metric.aggregate &&
      renderNote(
        `Each client's ${view.metric.aggregate} from ${formatPeriod(start_ms, end_ms)}, reported in the next epoch. `,
        describeReturnRate(page),
      ),
    details.length > 0 && renderNote(details.join(" · ")),
  );
  updateContent(
    "attribute-path",
    ...view.metric.attributes.map((_, index) => renderAttribute(view, index)),
  );
}

/**
 * @param {EpochSummary[]} epochs
 * @param {string} requestedEpoch Empty for the latest.
 * @param {Metric | undefined} metric
 */
export function updateEpochMenu(epochs, requestedEpoch, metric) {
  const options = epochs.toReversed().map((summary) => {
    const { epoch, schedule, period, start_ms } = summary;
    let label = schedule ? `${schedule} · ${period}` : `Epoch ${epoch} · ${formatTime(start_ms)}`;
    if (metric?.aggregate) label = `Measured from ${formatTime(findMeasuredPeriod(summary)[0])}`;
    return createElement("option", { value: epoch }, label);
  });
  const selected = epochs.findLast(({ epoch }) => !requestedEpoch || `${epoch}` === requestedEpoch);
  if (!selected)
    options.unshift(createElement("option", { value: "", disabled: true }, "Select an epoch"));
  updateContent("epoch", ...options);
  const select = getElement("epoch", HTMLSelectElement);
  select.hidden = !epochs.length;
  const value = String(selected?.epoch ?? "");
  if (select.value !== value || select.selectedIndex < 0) select.value = value;
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 */
export function updateStatistics(view, page) {
  const [clients, reports] = describeTotals(view, page);
  const isSampled = isPrivate(view.metric);
  updateMetricTotals(view, page);
  updateContent(
    "value-statistics",
    renderStatistic("Clients", ...clients),
    isSampled
      ? renderStatistic("Sample", "10.5%", "of the clients")
      : renderStatistic("Reports", ...reports),
    renderStatistic(
      "Published values",
      formatInteger(page.value_count),
      `≥${view.metric.threshold}${isSampled ? " sampled" : ""} clients each`,
    ),
    isSampled
      ? renderStatistic("Coverage", "Hidden", "for differential privacy")
      : renderStatistic("Coverage", ...describeCoverage(view, page)),
  );
}

/**
 * Returns the figure and note of the clients, then those of the reports.
 * @param {View} view
 * @param {ValuesPage} page
 * @returns {[string, string][]}
 */
function describeTotals(
  { metric, route },
  {
    parent,
    parent_absence,
    revealed,
    distinct_clients,
    coverage,
    metric_reports,
    is_incomplete,
    matching,
  },
) {
  if (matching)
    return [matching.clients, matching.reports].map((bounds) => [
      formatClientBounds(bounds),
      "match the filters",
    ]);
  if (route.filter.length && isPrivate(metric)) return [["Hidden", "for differential privacy"]];
  if (parent) {
    const figures = [formatClients(parent), formatCount(parent.reports, parent.is_lower_bound)];
    return figures.map((figure) => [
      figure,
      route.filter.length ? "match the filters" : "with this prefix",
    ]);
  }
  if (parent_absence === "not_collected") return Array(2).fill(["–", "not collected"]);
  if (route.prefix.length || route.filter.length) {
    /** @type {[string, string]} */
    const unknown = ["Unknown", "the prefix is not published"];
    const hasBound = parent_absence === "below_threshold";
    return [
      hasBound ? [formatAbsence(parent_absence, metric), "sealed, if any"] : unknown,
      unknown,
    ];
  }
  if (isPrivate(metric)) return [["Hidden", "for differential privacy"]];
  const isLowerBound = is_incomplete || coverage !== 1;
  /** @type {(count: number, note: string) => [string, string]} */
  const describeSum = (count, note) =>
    revealed.reports
      ? [formatCount(count, isLowerBound), note]
      : ["Unknown", "nothing is published"];
  return [
    distinct_clients && revealed.reports
      ? [
          formatClientBounds(distinct_clients),
          `distinct; row sum ${formatInteger(revealed.clients)}`,
        ]
      : describeSum(revealed.clients, "summed over published rows"),
    metric_reports
      ? [formatCount(metric_reports.accepted, is_incomplete), "accepted for this metric"]
      : describeSum(revealed.reports, "in published rows"),
  ];
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 * @returns {[string, string]}
 */
function describeCoverage({ route, attributeIndex }, page) {
  const { coverage, max_coverage, sealed, revealed, metric_reports, is_incomplete } = page;
  if (is_incomplete) return ["Unknown", "reports were lost"];
  if (coverage === null || max_coverage === null) return ["–", "needs a row"];
  if (coverage < max_coverage)
    return [formatMinimumShare(coverage), `at most ${formatShare(max_coverage)}`];
  const sealedCount = metric_reports ? metric_reports.accepted - revealed.reports : sealed?.reports;
  const outcome = metric_reports?.invalid ? "sealed or invalid" : "sealed";
  const depth = attributeIndex > route.prefix.length ? "at or before" : "at";
  const note =
    sealedCount === undefined
      ? `of ${page.matching ? "the matching" : "all"} reports`
      : `${formatQuantity(sealedCount, "report")} ${outcome} ${depth} ${page.attribute}`;
  return [formatShare(coverage), note];
}

/**
 * The page has no total over all metrics, which would disclose the size of a private one's sample.
 * @param {View} view
 * @param {ValuesPage} page
 */
function updateMetricTotals({ metric }, { metric_reports: reports, is_incomplete }) {
  getElement("metric-totals").hidden = !reports && !isPrivate(metric);
  if (!reports) {
    const note = is_incomplete
      ? "The guarantee of differential privacy does not cover an incomplete epoch."
      : "Once the epoch is final, these results are differentially private for readers whose token permits only private metrics and closed epochs.";
    return updateContent("metric-totals", renderNote(note));
  }
  const bars = OUTCOMES.filter(({ key }) => reports[key] > 0).map(({ key, className }) =>
    renderBar(reports[key] / reports.accepted, className),
  );
  /** @param {(typeof OUTCOMES)[number]["key"]} key */
  const formatOutcome = (key) => {
    const count = is_incomplete
      ? `≥${formatCompactMinimum(reports[key])}`
      : formatCompact(reports[key]);
    return `${count} ${key}${key === "sealed" ? ` at ${metric.attributes[0].name}` : ""}`;
  };
  const legend = OUTCOMES.map(({ key, description, color }) =>
    createElement(
      "li",
      { title: `${formatInteger(reports[key])} ${description}` },
      renderSwatch(color),
      formatOutcome(key),
    ),
  );
  updateContent(
    "metric-totals",
    createElement(
      "h2",
      { class: "note" },
      `This metric and epoch: ${is_incomplete ? "≥" : ""}${formatQuantity(reports.accepted, "report")}`,
    ),
    createElement("div", { class: "stacked-bar" }, ...bars),
    createElement("ul", { class: "note" }, ...legend),
  );
}

/** @param {ValuesPage | undefined} page */
function describeReturnRate(page) {
  if (!page?.return_rate) return "Clients that did not return are missing.";
  const { population, population_clients, rate } = page.return_rate;
  const share = [...new Set([rate.min, rate.max].map(formatShare))].join(" to ");
  return `Return rate: ${share} of the ${formatQuantity(population_clients, "client")} of ${population}.`;
}

/** @param {EpochSummary} epoch */
function describeFinality({ state, is_incomplete, is_stale, start_ms, end_ms, close_ms }) {
  if (is_incomplete) {
    return {
      badge: renderBadge("bad", "Incomplete"),
      note: "Acknowledged reports may have been lost, so counts may be too low and values missing.",
    };
  }
  if (state === "closed" && is_stale) {
    return {
      badge: renderBadge("warning", "Unconfirmed"),
      note: "This node reaches no metadata leader, so the epoch may have been marked incomplete.",
    };
  }
  if (state === "closed") {
    return {
      badge: renderBadge("good", "Final"),
      note: `Counts from ${formatPeriod(start_ms, end_ms)}.`,
    };
  }
  const note =
    state === "closing"
      ? "The final counts are being computed."
      : `Counts can still increase. The close is due at ${formatTime(close_ms)}.`;
  return { badge: renderBadge("warning", "Provisional"), note };
}

/**
 * Renders the link that lists the values of one attribute.
 * @param {View} view
 * @param {number} index
 */
function renderAttribute(view, index) {
  const { prefix } = view.route;
  const { name } = view.metric.attributes[index];
  const isListed = index === view.attributeIndex;
  const isFiltered = view.route.filter.some((text) => splitFilter(text).name === name);
  const attributes = {
    href: buildValuesLink(view, prefix.slice(0, index), index > prefix.length ? name : ""),
    class: index >= prefix.length && !isListed && "unfiltered",
    "aria-current": isListed,
    title: `Break down by ${name}`,
  };
  return createElement(
    "a",
    attributes,
    createElement("span", { class: "name" }, name),
    index < prefix.length
      ? renderValue(prefix[index])
      : createElement("span", {}, isListed ? "by value" : isFiltered ? "filtered" : "any"),
  );
}
