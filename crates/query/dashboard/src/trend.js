// Compares a few values across epochs.

import { fetchDocument } from "./api.js";
import { renderLineChart } from "./chart.js";
import { renderNote, renderSwatch } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { formatChange, formatInteger, renderValue } from "./format.js";

/** @import { Route, View } from "./route.js" */
/** @import { Trend, ValuesPage } from "./types.js" */

/** The number of `--series-N` colors. */
export const MAX_TREND_VALUE_COUNT = 8;
const DEFAULT_TREND_VALUE_COUNT = 5;
/** Lets a breakdown's trend reuse the scan that the table has just requested. */
const MAX_AGE_S = 30;

/** @param {number} seriesIndex */
export function getSeriesColor(seriesIndex) {
  return `var(--series-${seriesIndex})`;
}

/**
 * @param {Route} route
 * @param {ValuesPage} page
 */
export function selectTrendValues(route, page) {
  if (route.trend.length) return route.trend.slice(0, MAX_TREND_VALUE_COUNT);
  return page.values.slice(0, DEFAULT_TREND_VALUE_COUNT).map(({ value }) => value);
}

/**
 * @param {View} view
 * @param {string[]} values
 * @param {AbortSignal} signal
 */
export async function refreshTrend(view, values, signal) {
  if (!values.length)
    return updateContent("trend", createElement("p", { class: "empty" }, "No value to compare."));
  /** @type {Trend} */
  const trend = await fetchDocument(`${view.apiPath}/trend`, signal, {
    attribute: view.metric.attributes[view.attributeIndex].name,
    prefix: view.route.prefix,
    value: values,
    max_age_s: MAX_AGE_S,
  });
  const chart = renderLineChart({
    description: "Clients by epoch",
    widthPx: getElement("trend").clientWidth,
    columns: trend.points.map((point) => ({
      label: String(point.epoch),
      isProvisional: !isFinal(point),
    })),
    series: values.map((_, index) => ({
      color: getSeriesColor(index),
      values: trend.points.map(({ counts }) => counts[index]?.clients),
    })),
  });
  updateContent(
    "trend",
    chart,
    createElement(
      "ul",
      { class: "legend" },
      ...values.map((_, index) => renderLegendItem(trend, index)),
    ),
    renderNote(
      "Dotted: not final. Gap: not published. The change is between the last two final epochs.",
    ),
  );
}

/**
 * @param {Trend} trend
 * @param {number} index
 */
function renderLegendItem({ values, points }, index) {
  const latest = points.at(-1)?.counts[index];
  const [last, previous] = points
    .filter(isFinal)
    .map(({ counts }) => counts[index])
    .reverse();
  return createElement(
    "li",
    {},
    renderSwatch(getSeriesColor(index)),
    renderValue(values[index]),
    createElement("span", { class: "number" }, latest ? formatInteger(latest.clients) : "–"),
    createElement(
      "span",
      { class: "number neutral change" },
      last && previous ? formatChange(last.clients / previous.clients - 1) : "–",
    ),
  );
}

/** @param {Trend["points"][number]} point */
function isFinal({ state, is_incomplete }) {
  return state === "closed" && !is_incomplete;
}
