// One page of values, the sealed remainder, and the definitions of their figures.

import { renderBadge, renderBar, renderSwatch } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { describeClients, formatClients, formatShareInterval, isPrivate } from "./figures.js";
import { formatCount, formatInteger, formatQuantity } from "./format.js";
import { buildLink, buildValuesLink, splitFilter } from "./route.js";
import { getSeriesColor } from "./trend.js";
import { renderValue } from "./value.js";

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
    .map(({ name }) => name)
    .filter(
      (name) => view.route.filter.filter((text) => splitFilter(text).name === name).length !== 1,
    );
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
  };
  const labels = page.histogram?.buckets.map(({ value }) => value) ?? [];
  // In the order of the buckets, one that is on another page would look sealed.
  const sortedRows =
    page.values.length < page.match_count
      ? page.values
      : page.values.toSorted((a, b) => labels.indexOf(a.value) - labels.indexOf(b.value));
  const isSampled = isPrivate(view.metric);
  const headings = isSampled ? ["Sampled", "Estimate"] : ["Clients", "Reports", "Share"];
  const rowTexts = sortedRows.map((row) =>
    isSampled
      ? [formatCount(row.clients, row.is_lower_bound), formatClients(row)]
      : [
          formatClients(row),
          formatCount(row.reports, row.is_lower_bound),
          formatShareInterval(row.share) || "unknown",
        ],
  );
  const { sealed } = page;
  const sealedShare = sealed && sealed.reports / (sealed.reports + page.revealed.reports);
  const sealedTexts = sealed && [
    // One client can report several values, so the remainder of clients is a lower bound.
    formatCount(sealed.clients, sealed.reports > 0),
    formatInteger(sealed.reports),
    formatShareInterval({ min: sealedShare, max: sealedShare }),
  ];
  const { style } = getElement("value-table");
  for (const index of headings.keys()) {
    const lengths = [headings, sealedTexts, ...rowTexts].map((texts) => texts?.[index].length ?? 0);
    style.setProperty(`--length-${index}`, String(Math.max(...lengths)));
  }
  const values = page.values.map(({ value }) => value);
  const valueLength = Math.max(0, ...values.map((value) => value.length));
  style.setProperty("--value-length", String(valueLength));
  const rows = sortedRows.map((row, index) => {
    const isNew = newValues.has(row.value);
    const title = !!row.distinct_clients && describeClients(row);
    return createElement(
      "tr",
      { "data-key": row.value, tabindex: index ? -1 : 0, class: isNew && "new", title },
      renderValueCell(view, row.value, values, trendValues.indexOf(row.value), isNew),
      ...renderCountCells(row, scale, rowTexts[index]),
    );
  });
  const header = createElement(
    "tr",
    {},
    createElement("th", { scope: "col" }, "Value"),
    ...headings.map((name) =>
      createElement("th", { scope: "col" }, createElement("span", { class: "number count" }, name)),
    ),
  );
  const sealedRow =
    sealed &&
    sealedTexts &&
    createElement(
      "tr",
      {},
      createElement("td", {}, "Sealed remainder"),
      ...renderCountCells(sealed, scale, sealedTexts, "sealed"),
    );
  updateContent(
    "value-table",
    createElement("thead", {}, header),
    createElement("tbody", {}, ...rows, !rows.length && renderEmptyRow(view, page)),
    sealedRow && createElement("tfoot", {}, sealedRow),
  );
  updateContent("table-notes", listDefinitions(view, page).join(" "));
}

/**
 * Returns the sentences that explain the figures of this table.
 * @param {View} view
 * @param {ValuesPage} page
 */
function listDefinitions({ metric, route }, page) {
  const { revealed, sealed, constancy } = page;
  const parent = page.matching ? null : page.parent;
  const hiddenNote =
    page.has_hidden_rows &&
    "An administrator has hidden rows, which may be among these. They count as sealed.";
  if (isPrivate(metric)) {
    return [
      "Sampled counts a 10.5% sample. The estimate and the trend are for all clients, ± one standard error.",
      `Only measurements whose attributes all match in ${metric.threshold} sampled clients count. The others are hidden, so shares are unknown.`,
      page.is_lower_bound &&
        `≥\u00a0means at least, because ${page.is_incomplete ? "reports may be lost" : "rarer measurements are left out"}.`,
      hiddenNote,
    ].filter(Boolean);
  }
  const isSingle = metric.mode === "single_value";
  const rowClientCount = revealed.clients + (sealed?.clients ?? 0);
  const totalReports = parent?.reports ?? page.metric_reports?.accepted;
  const base = totalReports === undefined ? "reports" : formatQuantity(totalReports, "report");
  const sentences = [
    parent &&
      rowClientCount > parent.clients &&
      `The rows sum to ${formatInteger(rowClientCount)} clients, more than the ${formatInteger(parent.clients)} above, because a client that changed its answer counts in each of its rows.`,
    !parent &&
      revealed.clients > 0 &&
      (isSingle
        ? `Each client counts once, with its ${metric.aggregate ? "total of the period" : "first answer of the epoch"}.`
        : "A client that changed its answer counts in each of its rows."),
    page.values.some((row) => row.distinct_clients) &&
      "Clients are the bounds of the distinct clients. The order and the bars follow the row sum.",
    page.unpublished_share &&
      `Share is of the ${base} ${route.filter.length ? "that match the filters" : parent ? "with this prefix" : "of this metric"}.`,
    page.unpublished_share &&
      (page.is_lower_bound || page.state !== "closed") &&
      "Its interval allows for any content of the sealed ones.",
    sealed && `Sealed: rows with fewer than ${metric.threshold} clients, and invalid layers.`,
    (page.is_lower_bound || (sealed ? sealed.reports > 0 : page.coverage !== 1)) &&
      revealed.reports + (totalReports ?? 0) > 0 &&
      `≥\u00a0means at least, because ${page.is_incomplete ? "lost" : "sealed"} reports cannot be attributed to a value or a client.`,
    constancy &&
      (constancy.is_contradicted
        ? `Clients have changed ${constancy.attributes.join(", ")} within the epoch, so the declaration as constant is ignored.`
        : `The lower bounds of clients assume that none changed ${constancy.attributes.join(", ")} within the epoch.`),
    hiddenNote,
  ];
  return sentences.filter(Boolean);
}

/**
 * @param {View} view
 * @param {string} value
 * @param {string[]} siblings
 * @param {number} seriesIndex -1 if the value is not in the trend.
 * @param {boolean} isNew
 */
function renderValueCell(view, value, siblings, seriesIndex, isNew) {
  const { prefix } = view.route;
  const hasChildren =
    view.attributeIndex === prefix.length && prefix.length + 1 < view.metric.attributes.length;
  const toggle = createElement(
    "button",
    {
      class: "trend-toggle",
      "data-trend-value": value,
      "aria-label": "Show in the trend",
      "aria-pressed": String(seriesIndex >= 0),
      tabindex: -1,
    },
    renderSwatch(seriesIndex >= 0 ? getSeriesColor(seriesIndex) : undefined),
  );
  const label = hasChildren
    ? createElement(
        "a",
        { href: buildValuesLink(view, [...prefix, value]), tabindex: -1 },
        renderValue(value, siblings),
      )
    : renderValue(value, siblings);
  return createElement(
    "td",
    {},
    createElement("div", { class: "cell" }, toggle, label, isNew && renderBadge("good", "new")),
  );
}

/**
 * @param {Counts} counts
 * @param {Counts} scale The counts of a full bar.
 * @param {string[]} texts One per cell. The first two cells have a bar.
 * @param {string} [barClass]
 */
function renderCountCells(counts, scale, texts, barClass) {
  return texts.map((text, index) => {
    const name = /** @type {const} */ (["clients", "reports"]).at(index);
    const content = [
      createElement("span", { class: "number count" }, text),
      name &&
        createElement("span", { class: "track" }, renderBar(counts[name] / scale[name], barClass)),
    ];
    return createElement(
      "td",
      { class: name ?? "share neutral" },
      createElement("div", { class: "cell" }, ...content),
    );
  });
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 */
function renderEmptyRow({ route, metric, epoch, epochs, attributeIndex }, page) {
  const previous = epochs[epochs.indexOf(epoch) - 1];
  const threshold = `${metric.threshold} ${isPrivate(metric) ? "sampled clients with equal measurements" : "clients"}`;
  let cause = `Values appear here as they reach ${threshold}. `;
  if (page.absence === "not_collected") cause = "The metric was not collected in this epoch. ";
  else if (route.filter.length) cause = "No published row matches the filters. ";
  else if (page.has_hidden_rows) cause = "No value is shown. ";
  else if (attributeIndex > route.prefix.length)
    cause = `No row is published, so the values of ${page.attribute} are unknown. A common one can be spread over sealed rows. `;
  else if (page.state === "closed")
    cause = page.is_incomplete
      ? "No value is published. "
      : `No value reached ${threshold} in this epoch. `;
  const content =
    page.value_count > 0
      ? [
          page.match_count
            ? "The list ends before this page."
            : "No published value matches the search.",
        ]
      : [
          cause,
          previous &&
            createElement(
              "a",
              { href: buildLink({ ...route, epoch: String(previous.epoch), offset: 0 }) },
              "Show the previous epoch",
            ),
        ];
  return createElement("tr", {}, createElement("td", { class: "empty", colspan: 4 }, ...content));
}
