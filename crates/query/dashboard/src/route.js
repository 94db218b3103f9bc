// The URL fragment holds the whole view, so that a link reproduces it.

import { encodeParameters } from "./api.js";
import { getCatalog } from "./catalog.js";

/** @import { EpochSummary, Metric } from "./types.js" */

/**
 * An empty string selects the default.
 * @typedef {object} Route
 * @property {string} page "cluster", or by default the explore page.
 * @property {string} metric By default the first.
 * @property {string} epoch By default the latest, or for a retired metric the last with results.
 * @property {string[]} prefix
 * @property {string[]} filter Each is ATTRIBUTE=VALUE.
 * @property {string} attribute By default the one after the prefix.
 * @property {string} search
 * @property {number} offset The number of matching values before the page.
 * @property {string[]} trend The values of the trend. By default the highest ranked.
 * @property {string} trend_epoch The epoch of the trend's legend. By default `epoch`.
 * @property {string} by The attribute whose values are compared. By default there is no comparison.
 * @property {string[]} group The baseline and the treatment. By default the two most common values.
 */

/**
 * A route whose names and defaults are resolved.
 * @typedef {object} View
 * @property {Route} route
 * @property {Metric} metric
 * @property {EpochSummary} epoch
 * @property {EpochSummary[]} epochs
 * @property {number} attributeIndex
 * @property {string} apiPath
 */

/** A route that names something that does not exist. */
export class RouteError extends Error {
  /**
   * @param {string} message
   * @param {{text: string, link: string}} [remedy]
   */
  constructor(message, remedy) {
    super(message);
    this.remedy = remedy;
  }
}

let showRoute = () => {};

/**
 * Calls `handler` after each change of the route. A link within the page calls it before the next
 * key is handled, which the `hashchange` event does not guarantee.
 * @param {() => void} handler
 */
export function bindNavigation(handler) {
  showRoute = handler;
  addEventListener("hashchange", handler);
  addEventListener("click", (event) => {
    const link = event.target instanceof Element && event.target.closest("a[href^='#']");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
    event.preventDefault();
    navigateTo(link.getAttribute("href") ?? "#");
  });
}

/** @returns {Route} */
export function readRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    page: parameters.get("page") ?? "",
    metric: parameters.get("metric") ?? "",
    epoch: parameters.get("epoch") ?? "",
    prefix: parameters.getAll("prefix"),
    filter: parameters.getAll("filter"),
    by: parameters.get("by") ?? "",
    group: parameters.getAll("group"),
    attribute: parameters.get("attribute") ?? "",
    search: parameters.get("search") ?? "",
    offset: Math.max(0, parseInt(parameters.get("offset") ?? "") || 0),
    trend: parameters.getAll("trend"),
    trend_epoch: parameters.get("trend_epoch") ?? "",
  };
}

/** @param {Partial<Route>} route */
export function buildLink(route) {
  return `#${encodeParameters({ ...route, offset: route.offset || "" })}`;
}

/**
 * Returns the link to other values of the view's metric and epoch. It keeps the filters that follow `prefix`.
 * @param {View} view
 * @param {string[]} prefix
 * @param {string} [attribute]
 */
export function buildValuesLink(view, prefix, attribute) {
  const names = view.metric.attributes.slice(prefix.length).map(({ name }) => name);
  const filter = view.route.filter.filter((text) => names.includes(splitFilter(text).name));
  return buildLink({
    metric: view.metric.name,
    epoch: view.route.epoch,
    prefix,
    filter,
    attribute,
  });
}

/** @param {string} text ATTRIBUTE=VALUE. */
export function splitFilter(text) {
  const [name, ...parts] = text.split("=");
  return { name, value: parts.join("=") };
}

/**
 * Returns the parameters that select the view's rows in the API.
 * @param {View} view
 */
export function buildSelection({ metric, attributeIndex, route: { prefix, filter } }) {
  return { attribute: metric.attributes[attributeIndex].name, prefix, filter };
}

/** @param {string} link */
export function navigateTo(link) {
  if (link !== (location.hash || "#")) history.pushState(null, "", link);
  showRoute();
}

/**
 * Changes the route without a history entry.
 * @param {Partial<Route>} changes
 */
export function replaceRoute(changes) {
  storeRoute(changes);
  showRoute();
}

/**
 * Like `replaceRoute`, for a change that needs no request.
 * @param {Partial<Route>} changes
 */
export function storeRoute(changes) {
  history.replaceState(null, "", buildLink({ ...readRoute(), ...changes }));
}

/** Returns the `token` of the fragment, and removes it from the address bar. */
export function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  if (token !== null) storeRoute({});
  return token;
}

/**
 * @param {Route} route
 * @param {Metric[]} metrics
 * @param {EpochSummary[]} epochs
 * @returns {View}
 */
export function resolveRoute(route, metrics, epochs) {
  const metric = metrics.find(({ name }) => !route.metric || name === route.metric);
  const { scope } = getCatalog();
  if (!metric && scope?.metric_names)
    throw new RouteError(`this token permits only the metrics ${scope.metric_names.join(", ")}`);
  if (!metrics.length) throw new RouteError("no metric is registered; run asterism metrics apply");
  if (!metric) throw new RouteError(`metric ${route.metric} is not registered`);
  if (!epochs.length)
    throw new RouteError(
      scope?.is_closed_only
        ? "this token permits only closed epochs, and there is none"
        : "no epoch has started",
    );
  const epoch = epochs.findLast(({ epoch }) => !route.epoch || String(epoch) === route.epoch);
  if (!epoch) {
    const cause = scope?.is_closed_only
      ? "is not among the closed epochs that this token permits"
      : "does not exist or has expired";
    throw new RouteError(`epoch ${route.epoch} ${cause}`, {
      text: "Show the latest epoch",
      link: buildLink({ ...route, epoch: "", offset: 0 }),
    });
  }
  const attributeIndex = metric.attributes.findIndex(
    ({ name }, index) =>
      index >= route.prefix.length && (!route.attribute || name === route.attribute),
  );
  if (attributeIndex < 0) {
    throw new RouteError(`the link's prefix or attribute does not match metric ${metric.name}`, {
      text: "Show its first attribute",
      link: buildLink({ metric: metric.name, epoch: route.epoch }),
    });
  }
  const apiPath = `epochs/${epoch.epoch}/metrics/${metric.name}`;
  return { route, metric, epoch, epochs, attributeIndex, apiPath };
}
