// The parts of the explore page that describe the view: header, attribute path and totals.

import {
  renderBadge,
  renderBar,
  renderHeading,
  renderStatistic,
  renderSwatch,
} from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import {
  formatCompact,
  formatInteger,
  formatQuantity,
  formatShare,
  formatTime,
  renderValue,
} from "./format.js";
import { buildValuesLink } from "./route.js";

/** @import { View } from "./route.js" */
/** @import { EpochDocument, EpochSummary, ValuesPage } from "./types.js" */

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

/** @param {View} view */
export function updateHeader(view) {
  const { metric, epoch, epochs } = view;
  document.title = `${metric.name} · Asterism`;
  const { badge, note } = describeFinality(epoch);
  updateContent("metric-heading", renderHeading(metric.name, badge, note));
  const options = epochs
    .toReversed()
    .map(({ epoch, start_ms }) =>
      createElement("option", { value: epoch }, `Epoch ${epoch} · ${formatTime(start_ms)}`),
    );
  updateContent("epoch", ...options);
  const select = getElement("epoch", HTMLSelectElement);
  if (select.value !== String(epoch.epoch)) select.value = String(epoch.epoch);
  updateContent(
    "attribute-path",
    ...metric.attributes.map((_, index) => renderAttribute(view, index)),
  );
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 */
export function updateStatistics({ metric }, { parent, revealed, sealed, coverage, value_count }) {
  const { clients, reports } = parent ?? revealed;
  const coverageNote = sealed
    ? `${formatQuantity(sealed.reports, "report")} sealed`
    : `of reports with ${metric.attributes[0].name} revealed`;
  updateContent(
    "value-statistics",
    renderStatistic(
      "Clients",
      formatInteger(clients),
      parent ? "with this prefix" : "summed over published rows",
    ),
    renderStatistic(
      "Reports",
      formatInteger(reports),
      parent ? "with this prefix" : "in published rows",
    ),
    renderStatistic(
      "Published values",
      formatInteger(value_count),
      `≥${metric.threshold} clients each`,
    ),
    coverage === null
      ? renderStatistic("Coverage", "–", "needs a published parent row")
      : renderStatistic("Coverage", formatShare(coverage), coverageNote),
  );
}

/** @param {EpochDocument} epoch */
export function updateEpochTotals({ reports }) {
  const bars = OUTCOMES.filter(({ key }) => reports[key] > 0).map(({ key, className }) =>
    renderBar(reports[key] / reports.accepted, className),
  );
  const legend = OUTCOMES.map(({ key, description, color }) =>
    createElement(
      "li",
      { title: `${formatInteger(reports[key])} ${description}` },
      renderSwatch(color),
      `${formatCompact(reports[key])} ${key}`,
    ),
  );
  updateContent(
    "epoch-totals",
    createElement(
      "h2",
      { class: "note" },
      `This epoch, all metrics: ${formatQuantity(reports.accepted, "report")}`,
    ),
    createElement("div", { class: "stacked-bar" }, ...bars),
    createElement("ul", { class: "note" }, ...legend),
  );
}

/** @param {EpochSummary} epoch */
function describeFinality({ state, is_incomplete, start_ms, end_ms, close_ms }) {
  if (is_incomplete) {
    return {
      badge: renderBadge("bad", "Incomplete"),
      note: "A shard was lost, so counts are too low and values are missing.",
    };
  }
  if (state === "closed") {
    return {
      badge: renderBadge("good", "Final"),
      note: `Counts from ${formatTime(start_ms)} to ${formatTime(end_ms)}.`,
    };
  }
  const note =
    state === "closing"
      ? "The final counts are being computed."
      : `Live counts, which can increase until ${formatTime(close_ms)}.`;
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
      : createElement("span", {}, isListed ? "by value" : "any"),
  );
}
