// The explore page: its requests, search and paging.

import { bindActions, resetActions } from "./actions.js";
import { ApiError, fetchDocument } from "./api.js";
import { isNumeric, isTokenUnlimited } from "./catalog.js";
import { bindComparison, refreshComparison, updateComparisonForm } from "./comparison.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { bindFilters, updateFilters } from "./filters.js";
import { formatInteger } from "./format.js";
import { Freshness } from "./freshness.js";
import { updateHistogram } from "./histogram.js";
import { bindKeys, discardKeys, resumeKeys, runAfterLoad, suspendKeys } from "./keyboard.js";
import { updateNextSteps } from "./next-steps.js";
import { repeatEachSecond, repeatRefresh } from "./refresh.js";
import { renderUploadStatus } from "./relays.js";
import {
  RouteError,
  buildLink,
  buildSelection,
  navigateTo,
  readRoute,
  replaceRoute,
  resolveRoute,
} from "./route.js";
import { bindShortcuts, selectEpoch, selectNextRow } from "./shortcuts.js";
import { updateEpochMenu, updateHeader, updateStatistics } from "./summary.js";
import { bindTrend, clearTrend, refreshTrend, selectTrendValues } from "./trend.js";
import { updateValueTable } from "./value-table.js";

/** @import { Route, View } from "./route.js" */
/** @import { EpochList, Metric, ValuesPage } from "./types.js" */
/** @typedef {{view: View, page: ValuesPage, trendValues: string[], timeMs: number}} Display */

const PAGE_SIZE = 100;
/** Above the number of buckets, because the server pages by count and the table is in their order. */
const NUMERIC_PAGE_SIZE = 1000;
const MAX_SEARCHED_EPOCH_COUNT = 104;
const SEARCH_DELAY_MS = 120;
const NEW_VALUE_LIFETIME_MS = 10_000;
/** A search or another page reuses the server's list if the displayed data is at most this old. */
const MAX_REUSED_AGE_S = 60;

const searchInput = getElement("search", HTMLInputElement);
const results = getElement("results");

/** @type {Display | undefined} */
let displayed;
/** @type {View | undefined} */
let requestedView;
let searchTimer = 0;

export function bindExplorePage() {
  bindActions(() => requestedView);
  bindShortcuts(() => requestedView);
  bindTrend(() => displayed);
  bindFilters(() => requestedView);
  bindComparison();
  bindSearch();
  const epochSelect = getElement("epoch", HTMLSelectElement);
  epochSelect.addEventListener("change", () => selectEpoch(epochSelect.value));
  getElement("next-page").addEventListener("click", () => turnPage(1));
  getElement("previous-page").addEventListener("click", () => turnPage(-1));
}

/**
 * Refreshes the page for `route` until `signal` aborts.
 * @param {Route} route
 * @param {AbortSignal} signal
 * @param {(signal: AbortSignal) => Promise<Metric[]>} loadMetrics
 */
export function openExplorePage(route, signal, loadMetrics) {
  clearTimeout(searchTimer);
  if (searchInput.value !== route.search) searchInput.value = route.search;
  requestedView = undefined;
  resetActions();
  suspendKeys();
  results.ariaBusy = "true";
  const findNewValues = createNewValueDetector();
  const freshness = new Freshness();
  repeatEachSecond(signal, () => freshness.updateDisplay());

  /** @param {AbortSignal} requestSignal */
  const refresh = async (requestSignal) => {
    const startMs = Date.now();
    const view = await loadView(route, loadMetrics, requestSignal);
    const isFirstLoad = displayed?.view.route !== route;
    const reusedTimeMs = isFirstLoad ? findReusableTimeMs(view) : undefined;
    /** @type {ValuesPage} */
    const page = await fetchDocument(`${view.apiPath}/breakdown`, requestSignal, {
      ...buildSelection(view),
      search: route.search,
      offset: route.offset,
      limit: getPageSize(view),
      max_age_s: reusedTimeMs ? Math.ceil((startMs - reusedTimeMs) / 1000) : 0,
    });
    displayPage(view, page, findNewValues(page), reusedTimeMs ?? startMs);
    freshness.recordSuccess(startMs, startMs - (reusedTimeMs ?? startMs));
    if (isFirstLoad) refreshSideCards(signal);
    resumeKeys();
  };
  /** @param {Error} error */
  const handleError = (error) => {
    freshness.recordFailure(`Cannot refresh this view: ${error.message}. `, renderRemedy(error));
    discardKeys();
    if (displayed?.view.route === route) return;
    // The results of the previous route must not remain under this route's header.
    displayed = undefined;
    results.ariaBusy = "false";
    results.classList.add("no-data");
    updateContent("value-heading", "Values");
    updateHeader(requestedView);
    updateFilters(requestedView);
    updateComparisonForm(undefined);
    updateNextSteps(undefined);
    updateContent("histogram");
    updateContent("upload-status");
  };
  void repeatRefresh(signal, { refresh, handleError, isScan: true });
}

/**
 * @param {Route} route
 * @param {(signal: AbortSignal) => Promise<Metric[]>} loadMetrics
 * @param {AbortSignal} signal
 */
async function loadView(route, loadMetrics, signal) {
  /** @type {[Metric[], EpochList]} */
  const [metrics, list] = await Promise.all([
    loadMetrics(signal),
    fetchDocument("epochs", signal),
  ]).catch(async (error) => {
    // A node without metadata refuses the status too, and that error has the cause and its remedy.
    if (error instanceof ApiError && error.status === 503 && isTokenUnlimited())
      await fetchDocument("status", signal);
    throw error;
  });
  const { lastEpoch, name, schedule } =
    metrics.find(({ name }) => !route.metric || name === route.metric) ?? {};
  const epochs = list.epochs.filter((summary) => summary.schedule === schedule);
  // The list of metrics keeps the selected epoch, which may be of another schedule.
  const linked = list.epochs.find(({ epoch }) => String(epoch) === route.epoch);
  let epoch = linked && linked.schedule !== schedule ? "" : route.epoch;
  if (!epoch && name && lastEpoch !== undefined) {
    const candidates = epochs.map(({ epoch }) => epoch).filter((epoch) => epoch <= lastEpoch);
    epoch = String(
      requestedView?.epoch.epoch ?? (await findLastResults(name, candidates, signal)) ?? "",
    );
  }
  // The menu, the header and the actions describe the displayed table until a new one replaces it.
  const current = displayed?.view.route === route ? displayed : undefined;
  updateEpochMenu(
    epochs,
    current ? String(current.view.epoch.epoch) : epoch,
    metrics.find((metric) => metric.name === name),
  );
  const view = { ...resolveRoute({ ...route, epoch }, metrics, epochs), route };
  if (!current) requestedView = view;
  if (!displayed) updateHeader(view);
  else if (current?.view.epoch.epoch === view.epoch.epoch) updateHeader(view, current.page);
  return view;
}

/**
 * Clients stop sending a retired metric at once, so the last epochs that accept it can be empty.
 * @param {string} metricName
 * @param {number[]} epochs Ascending.
 * @param {AbortSignal} signal
 */
async function findLastResults(metricName, epochs, signal) {
  for (const epoch of epochs.slice(-MAX_SEARCHED_EPOCH_COUNT).reverse()) {
    /** @type {ValuesPage} */
    const page = await fetchDocument(`epochs/${epoch}/metrics/${metricName}/values`, signal, {
      limit: 1,
    });
    if (page.value_count > 0) return epoch;
  }
  return epochs.at(-1);
}

/** @param {AbortSignal} signal */
function refreshSideCards(signal) {
  void repeatRefresh(signal, {
    refresh: async (signal) => {
      const isRelevant = isTokenUnlimited() && displayed?.page.state !== "closed";
      const content = isRelevant ? renderUploadStatus(await fetchDocument("status", signal)) : [];
      updateContent("upload-status", ...content);
    },
    handleError: () => updateContent("upload-status"),
  });
  void repeatRefresh(signal, {
    refresh: async (signal) => displayed && refreshTrend(displayed, signal),
    handleError: ({ message }) =>
      updateContent("trend", createElement("p", { class: "warning" }, `Unknown: ${message}.`)),
    isScan: true,
  });
  void repeatRefresh(signal, {
    refresh: async (signal) => displayed && refreshComparison(displayed.view, signal),
    handleError: ({ message }) =>
      updateContent("comparison", createElement("p", { class: "warning" }, `Unknown: ${message}.`)),
    isScan: true,
  });
}

/** @param {Error} error */
function renderRemedy(error) {
  if (error instanceof RouteError)
    return error.remedy && createElement("a", { href: error.remedy.link }, error.remedy.text);
  if (!isTokenUnlimited() || (error instanceof ApiError && error.status < 500)) return undefined;
  const href = buildLink({ ...readRoute(), page: "cluster" });
  return createElement("a", { href }, "Show the cluster's health");
}

/**
 * Returns the time of the displayed data if `view` shows other rows of the same list.
 * @param {View} view
 */
function findReusableTimeMs(view) {
  if (!displayed || buildListLink(displayed.view) !== buildListLink(view)) return undefined;
  const ageMs = Date.now() - displayed.timeMs;
  return ageMs >= 0 && ageMs < MAX_REUSED_AGE_S * 1000 ? displayed.timeMs : undefined;
}

/**
 * @param {View} view
 * @param {ValuesPage} page
 * @param {Set<string>} newValues
 * @param {number} timeMs
 */
function displayPage(view, page, newValues, timeMs) {
  const { offset, search } = view.route;
  const sameList = displayed && buildListLink(displayed.view) === buildListLink(view) && displayed;
  const trendValues = selectTrendValues(view.route, page);
  if (!sameList || sameList.view.route.offset !== offset || sameList.view.route.search !== search)
    getElement("value-scroller").scrollTop = 0;
  if (!sameList) clearTrend();
  displayed = { view, page, trendValues, timeMs };
  requestedView = view;

  updateEpochMenu(view.epochs, String(view.epoch.epoch), view.metric);
  updateHeader(view, page);
  results.classList.remove("no-data");
  results.ariaBusy = "false";
  updateFilters(view);
  updateComparisonForm(view);
  updateStatistics(view, page);
  const isUnused = page.state === "open" && page.metric_reports?.accepted === 0;
  const isSubmittable = view.metric.lastEpoch === undefined && isTokenUnlimited();
  updateNextSteps(isUnused && isSubmittable ? view : undefined);
  updateHistogram(page);
  updateValueTable(view, page, trendValues, newValues);
  const [first, last, total] = [offset + 1, offset + page.values.length, page.match_count].map(
    formatInteger,
  );
  updateContent("page-range", page.values.length ? `${first}–${last} of ${total}` : "");
  getElement("previous-page", HTMLButtonElement).disabled = offset === 0;
  getElement("next-page", HTMLButtonElement).disabled = page.next_cursor === null;
}

/** @param {View | undefined} view */
function getPageSize(view) {
  return isNumeric(view?.metric.attributes[view.attributeIndex]) ? NUMERIC_PAGE_SIZE : PAGE_SIZE;
}

/** @param {number} direction 1 for the next page, -1 for the previous one. */
function turnPage(direction) {
  const route = readRoute();
  const pageSize = getPageSize(displayed?.view);
  const lastOffset = (Math.ceil((displayed?.page.match_count ?? 0) / pageSize) - 1) * pageSize;
  const offset = Math.max(0, Math.min(route.offset + direction * pageSize, lastOffset));
  // The route names the values of the trend, because its default is the first values of the page.
  navigateTo(buildLink({ ...route, offset, trend: displayed?.trendValues }));
}

/** Returns a function that takes successive pages and returns their recently published values. */
function createNewValueDetector() {
  /** @type {Map<string, number>} */
  let expiryTimesMs = new Map();
  let wasListComplete = false;
  /** @param {ValuesPage} page */
  return (page) => {
    const nowMs = performance.now();
    // A value that is absent from a partial list may have been on another page.
    const newExpiryMs = wasListComplete ? nowMs + NEW_VALUE_LIFETIME_MS : 0;
    expiryTimesMs = new Map(
      page.values.map(({ value }) => [value, expiryTimesMs.get(value) ?? newExpiryMs]),
    );
    wasListComplete = page.values.length === page.match_count;
    return new Set(
      [...expiryTimesMs].filter(([, expiryMs]) => expiryMs > nowMs).map(([value]) => value),
    );
  };
}

/**
 * Identifies the list of values, whatever its search and page.
 * @param {View} view
 */
function buildListLink({ route: { prefix, filter, attribute }, metric, epoch }) {
  return buildLink({ metric: metric.name, epoch: String(epoch.epoch), prefix, filter, attribute });
}

function bindSearch() {
  const applySearch = () => {
    if (searchInput.value !== readRoute().search)
      replaceRoute({ search: searchInput.value, offset: 0 });
  };
  searchInput.addEventListener("input", () => {
    clearTimeout(searchTimer);
    searchTimer = setTimeout(applySearch, SEARCH_DELAY_MS);
  });
  const leaveSearch = () => {
    applySearch();
    searchInput.blur();
  };
  const focusTable = () => {
    leaveSearch();
    runAfterLoad("j", selectNextRow);
  };
  bindKeys(searchInput, { ArrowDown: focusTable, Enter: focusTable, Escape: leaveSearch });
}
