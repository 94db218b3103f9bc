// Compares a few values across epochs. The legend has the counts of one selectable epoch.

import { encodeParameters, fetchDocument } from "./api.js";
import { isNumeric } from "./catalog.js";
import { findColumnIndex, renderLineChart } from "./chart.js";
import { renderNote, renderSwatch } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import {
  describeClients,
  formatAbsence,
  formatChange,
  formatClients,
  formatShareInterval,
  isPrivate,
} from "./figures.js";
import { formatPeriod, formatShortTime } from "./format.js";
import { buildSelection, readRoute, replaceRoute, storeRoute } from "./route.js";
import { formatEpoch, formatFinality } from "./schedules.js";
import { updateStatisticsTrend } from "./statistics-trend.js";
import { TREND_EPOCH_COUNT, bindTrendSearch, clearTrendSearch } from "./trend-search.js";
import { renderValue } from "./value.js";

/** @import { Display } from "./explore.js" */
/** @import { Route, View } from "./route.js" */
/** @import { Trend, TrendPoint, ValuesPage } from "./types.js" */

/** The number of `--series-N` colors. */
const MAX_TREND_VALUE_COUNT = 8;
const DEFAULT_TREND_VALUE_COUNT = 5;
/** Lets a breakdown's trend reuse the scan that the table has just requested. */
const MAX_AGE_S = 30;
/** Beyond this, each value gets a request of its own, because nodes and proxies limit a URL. */
const MAX_QUERY_LENGTH = 4096;

/** @type {{view: View, trend: Trend} | undefined} */
let displayed;

/** @param {() => Display | undefined} getDisplay */
export function bindTrend(getDisplay) {
  /**
   * @param {string} value
   * @param {boolean} [isIncluded] By default the opposite of the current state.
   */
  const toggleValue = (value, isIncluded) => {
    const values = getDisplay()?.trendValues ?? [];
    const others = values.filter((other) => other !== value);
    const trend = (isIncluded ?? !values.includes(value)) ? [...others, value] : others;
    replaceRoute({ trend: trend.slice(-MAX_TREND_VALUE_COUNT) });
  };
  getElement("results").addEventListener("click", (event) => {
    if (!(event.target instanceof Element)) return;
    const value = event.target.closest("[data-trend-value]")?.getAttribute("data-trend-value");
    if (typeof value === "string") return toggleValue(value);
    if (!displayed) return;
    const { points } = displayed.trend;
    const chart = event.target.closest("#trend .chart");
    const step = event.target.closest("[data-step]")?.getAttribute("data-step");
    if (!chart && !step) return;
    const index = chart
      ? findColumnIndex(chart, event.clientX, points.length)
      : findSelectedIndex(points) + Number(step);
    if (points[index]) storeRoute({ trend_epoch: String(points[index].epoch) });
    updateTrend();
  });
  bindTrendSearch(
    () => getDisplay()?.view,
    (value) => toggleValue(value, true),
  );
}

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

export function clearTrend() {
  displayed = undefined;
  updateContent("trend");
  updateStatisticsTrend([]);
  clearTrendSearch();
}

/**
 * @param {Display} display
 * @param {AbortSignal} signal
 */
export async function refreshTrend({ view, trendValues }, signal) {
  if (!trendValues.length) {
    updateContent("trend", createElement("p", { class: "empty" }, "No value to compare."));
    if (!isNumeric(view.metric.attributes[view.attributeIndex])) return;
  }
  /** @type {(values: string[]) => Promise<Trend>} */
  const fetchTrend = (values) =>
    fetchDocument(`${view.apiPath}/trend`, signal, {
      ...buildSelection(view),
      value: values,
      epoch_count: TREND_EPOCH_COUNT,
      max_age_s: MAX_AGE_S,
      allow_unavailable: true,
    });
  const isShort = encodeParameters({ value: trendValues }).length <= MAX_QUERY_LENGTH;
  const groups = isShort ? [trendValues] : trendValues.map((value) => [value]);
  const [trend, ...others] = await Promise.all(groups.map(fetchTrend));
  for (const { values, points } of others) {
    trend.values.push(...values);
    for (const point of trend.points) {
      const other = points.find(({ epoch }) => epoch === point.epoch);
      point.counts.push(other?.counts[0] ?? null);
      // The point gets the weakest state of the responses, which holds for all of its counts.
      // An earlier version may lack one value's label, so the absence can differ as well.
      const isSameState = other?.state === point.state && !other.is_incomplete;
      if (!isSameState || other.absence !== point.absence) point.absence = "unknown";
      const [own, further] = [point.unpublished_share, isSameState && other.unpublished_share];
      point.unpublished_share =
        own && further ? { min: 0, max: Math.max(own.max ?? 1, further.max ?? 1) } : null;
      if (other && other.state !== "closed") point.state = other.state;
      point.is_incomplete ||= other?.is_incomplete ?? false;
      point.is_stale ||= other?.is_stale;
      point.is_lower_bound ||= other?.is_lower_bound ?? false;
      if (other?.is_unavailable)
        Object.assign(point, { is_unavailable: true, absence: "unknown", unpublished_share: null });
    }
  }
  updateStatisticsTrend(trend.points);
  if (!trendValues.length) return;
  displayed = { view, trend };
  updateTrend();
}

function updateTrend() {
  if (!displayed) return;
  const { view, trend } = displayed;
  const { values, points } = trend;
  const selectedIndex = findSelectedIndex(points);
  const hasRowSums = points.some(({ counts }) => counts.some((entry) => entry?.distinct_clients));
  const chart = renderLineChart({
    description: `${hasRowSums ? "Row sums" : "Clients"} by epoch`,
    widthPx: getElement("trend").clientWidth,
    columns: points.map((point) => ({
      label: formatShortTime(point.measured ?? point),
      isProvisional: point.state !== "closed" || point.is_lower_bound,
    })),
    series: values.map((_, index) => ({
      color: getSeriesColor(index),
      values: points.map(
        ({ counts }) => counts[index]?.estimated_clients ?? counts[index]?.clients,
      ),
      tooltips: points.map(({ counts }) => (counts[index] ? describeClients(counts[index]) : "")),
    })),
    selectedIndex,
  });
  // A provisional count is compared with nothing, so the latest final change takes its place.
  const finalPoints = points.slice(0, selectedIndex + 1).filter(({ state }) => state === "closed");
  const compared = finalPoints.length > 1 ? finalPoints.slice(-2) : [];
  const changes = values.map(
    (_, index) => compared[1] && formatChange(compared[1].counts[index]?.change),
  );
  const unavailableEpochs = points.filter((point) => point.is_unavailable).map(formatEpoch);
  const { counts, absence, unpublished_share } = points[selectedIndex];
  const items = values.map((value, index) =>
    createElement(
      "li",
      {},
      createElement(
        "button",
        { class: "trend-toggle", "data-trend-value": value, "aria-label": "Remove from the trend" },
        renderSwatch(getSeriesColor(index)),
      ),
      renderValue(value, values),
      createElement(
        "span",
        { class: "figures" },
        createElement(
          "span",
          { class: "number" },
          counts[index] ? formatClients(counts[index]) : formatAbsence(absence, view.metric),
        ),
        createElement(
          "span",
          { class: "share neutral", title: "Share of the reports" },
          formatShareInterval(counts[index] ? counts[index].share : unpublished_share),
        ),
        createElement("span", { class: "number neutral change" }, changes[index]),
      ),
    ),
  );
  updateContent(
    "trend",
    chart,
    renderEpochStepper(points, selectedIndex),
    createElement("ul", { class: "legend" }, ...items),
    renderNote(
      unpublished_share && "Clients, then the share of the reports. ",
      compared.length > 0 &&
        `Change from epoch ${formatEpoch(compared[0])} to ${formatEpoch(compared[1])}. `,
      compared.length > 0 && isPrivate(view.metric) && "It is a 95% confidence interval. ",
      changes.includes("?") && "?: unknown. ",
      trend.joined_metrics && `Includes the superseded ${trend.joined_metrics.join(", ")}. `,
      hasRowSums && "Lines are row sums, in which a client counts once for each of its rows. ",
      "Dotted: provisional or a lower bound. Gap: not published.",
      unavailableEpochs.length > 0 && ` Cannot be read now: epoch ${unavailableEpochs.join(", ")}.`,
    ),
  );
}

/** @param {TrendPoint[]} points */
function findSelectedIndex(points) {
  const index = points.findIndex(({ epoch }) => String(epoch) === readRoute().trend_epoch);
  return index < 0 ? points.length - 1 : index;
}

/**
 * @param {TrendPoint[]} points
 * @param {number} selectedIndex
 */
function renderEpochStepper(points, selectedIndex) {
  const point = points[selectedIndex];
  const { start_ms, end_ms } = point.measured ?? point;
  const finality = formatFinality(point);
  /**
   * `aria-disabled` keeps the focus on the button at either end.
   * @param {number} step
   * @param {string} label
   * @param {string} symbol
   */
  const renderButton = (step, label, symbol) => {
    const isDisabled = String(!points[selectedIndex + step]);
    const attributes = { "data-step": step, "aria-label": label, "aria-disabled": isDisabled };
    return createElement("button", { class: "button", ...attributes }, symbol);
  };
  return createElement(
    "div",
    { class: "stepper" },
    renderButton(-1, "Earlier epoch", "‹"),
    createElement(
      "output",
      {},
      `${point.measured ? "Measured in" : "Epoch"} ${formatEpoch(point)}${finality && `, ${finality}`}`,
      renderNote(formatPeriod(start_ms, end_ms)),
    ),
    renderButton(1, "Later epoch", "›"),
  );
}
