// One page of values, with bars for clients and reports, and the sealed remainder.

import { renderBadge, renderBar, renderSwatch } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { formatInteger, formatShare, renderValue } from "./format.js";
import { buildLink, buildValuesLink } from "./route.js";
import { getSeriesColor } from "./trend.js";

/** @import { View } from "./route.js" */
/** @import { Counts, ValuesPage } from "./types.js" */

/**
 * @param {View} view
 * @param {ValuesPage} page
 * @param {string[]} trendValues
 * @param {Set<string>} newValues
 */
export function updateValueTable(view, page, trendValues, newValues) {
  const summedNames = view.metric.attributes
    .slice(view.route.prefix.length, view.attributeIndex)
    .map(({ name }) => name);
  updateContent(
    "value-heading",
    `Values of ${page.attribute} `,
    summedNames.length > 0 &&
      createElement("span", { class: "note" }, `summed over ${summedNames.join(", ")}`),
  );

  const allCounts = [...page.values, page.sealed ?? { clients: 0, reports: 0 }];
  const scale = {
    clients: Math.max(...allCounts.map(({ clients }) => clients)),
    reports: Math.max(...allCounts.map(({ reports }) => reports)),
    totalReports: page.parent?.reports ?? page.revealed.reports / (page.coverage ?? 1),
  };
  getElement("value-table").style.setProperty(
    "--digit-count",
    String(formatInteger(scale.reports).length + 1),
  );
  const rows = page.values.map((row, index) => {
    const isNew = newValues.has(row.value);
    return createElement(
      "tr",
      { "data-key": row.value, tabindex: index ? -1 : 0, class: isNew && "new" },
      renderValueCell(view, row.value, trendValues.indexOf(row.value), isNew),
      ...renderCountCells(row, scale, false),
    );
  });
  const header = createElement(
    "tr",
    {},
    createElement("th", { scope: "col" }, "Value"),
    ...["Clients", "Reports"].map((name) =>
      createElement("th", { scope: "col" }, createElement("span", { class: "number count" }, name)),
    ),
    createElement("th", { scope: "col", class: "number", title: "Share of reports" }, "Share"),
  );
  const sealedRow =
    page.sealed &&
    createElement(
      "tr",
      { title: `Values with fewer than ${view.metric.threshold} clients, and invalid layers` },
      createElement("td", {}, "Sealed remainder"),
      ...renderCountCells(page.sealed, scale, true),
    );
  updateContent(
    "value-table",
    createElement("thead", {}, header),
    createElement("tbody", {}, ...rows, !rows.length && renderEmptyRow(view, page)),
    sealedRow && createElement("tfoot", {}, sealedRow),
  );
}

/**
 * @param {View} view
 * @param {string} value
 * @param {number} seriesIndex -1 if the value is not in the trend.
 * @param {boolean} isNew
 */
function renderValueCell(view, value, seriesIndex, isNew) {
  const { prefix } = view.route;
  const hasChildren =
    view.attributeIndex === prefix.length && prefix.length + 1 < view.metric.attributes.length;
  const toggle = createElement(
    "button",
    {
      class: "trend-toggle",
      title: "Show in the trend",
      "aria-pressed": String(seriesIndex >= 0),
      tabindex: -1,
    },
    renderSwatch(seriesIndex >= 0 ? getSeriesColor(seriesIndex) : undefined),
  );
  const label = hasChildren
    ? createElement(
        "a",
        { href: buildValuesLink(view, [...prefix, value]), tabindex: -1 },
        renderValue(value),
      )
    : renderValue(value);
  return createElement(
    "td",
    {},
    createElement("div", { class: "cell" }, toggle, label, isNew && renderBadge("good", "new")),
  );
}

/**
 * @param {Counts} counts
 * @param {Counts & {totalReports: number}} scale The counts of a full bar, and the base of the share.
 * @param {boolean} isSealed
 */
function renderCountCells(counts, scale, isSealed) {
  /** @param {keyof Counts} name */
  const renderCell = (name) => {
    // One client can report several values, so the remainder of clients is a lower bound.
    const text = (isSealed && name === "clients" ? "≥" : "") + formatInteger(counts[name]);
    const bar = renderBar(counts[name] / scale[name], isSealed ? "sealed" : "");
    const content = [
      createElement("span", { class: "number count" }, text),
      createElement("span", { class: "track" }, bar),
    ];
    return createElement(
      "td",
      { class: name },
      createElement("div", { class: "cell" }, ...content),
    );
  };
  const share = formatShare(Math.min(counts.reports / scale.totalReports, 1));
  return [
    renderCell("clients"),
    renderCell("reports"),
    createElement("td", { class: "number neutral" }, share),
  ];
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 */
function renderEmptyRow({ route, metric, epoch, epochs }, page) {
  const previous = epochs[epochs.indexOf(epoch) - 1];
  const content =
    page.value_count > 0
      ? ["No published value matches the search."]
      : [
          page.state === "closed"
            ? `No value reached ${metric.threshold} clients in this epoch. `
            : `Values appear here as they reach ${metric.threshold} clients. `,
          previous &&
            createElement(
              "a",
              { href: buildLink({ ...route, epoch: String(previous.epoch) }) },
              "Show the previous epoch",
            ),
        ];
  return createElement("tr", {}, createElement("td", { class: "empty", colspan: 4 }, ...content));
}
