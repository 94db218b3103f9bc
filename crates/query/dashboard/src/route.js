// The URL fragment holds the whole view, so that a link reproduces it.

import { encodeParameters } from "./api.js";

/** @import { EpochList, EpochSummary, Metric } from "./types.js" */

/**
 * An empty string selects the default.
 * @typedef {object} Route
 * @property {string} page "cluster", or by default the explore page.
 * @property {string} metric By default the first.
 * @property {string} epoch By default the latest.
 * @property {string[]} prefix
 * @property {string} attribute By default the one after the prefix.
 * @property {string} search
 * @property {string[]} trend The values of the trend. By default the highest ranked.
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

/** @returns {Route} */
export function readRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    page: parameters.get("page") ?? "",
    metric: parameters.get("metric") ?? "",
    epoch: parameters.get("epoch") ?? "",
    prefix: parameters.getAll("prefix"),
    attribute: parameters.get("attribute") ?? "",
    search: parameters.get("search") ?? "",
    trend: parameters.getAll("trend"),
  };
}

/** @param {Partial<Route>} route */
export function buildLink(route) {
  return `#${encodeParameters(route)}`;
}

/**
 * Returns the link to other values of the view's metric and epoch.
 * @param {View} view
 * @param {string[]} prefix
 * @param {string} [attribute]
 */
export function buildValuesLink(view, prefix, attribute) {
  return buildLink({ metric: view.metric.name, epoch: view.route.epoch, prefix, attribute });
}

/**
 * Changes the route without a history entry.
 * @param {Partial<Route>} changes
 */
export function replaceRoute(changes) {
  location.replace(buildLink({ ...readRoute(), ...changes }));
}

/** Returns the `token` of the fragment, and removes it from the address bar. */
export function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  if (token !== null) history.replaceState(null, "", buildLink(readRoute()));
  return token;
}

/**
 * @param {Route} route
 * @param {Metric[]} metrics
 * @param {EpochList} epochList
 * @returns {View}
 */
export function resolveRoute(route, metrics, { epochs }) {
  const metric = metrics.find(({ name }) => !route.metric || name === route.metric);
  if (!metric) {
    throw new Error(
      route.metric
        ? `metric ${route.metric} is not registered`
        : "no metric is registered; run asterism metrics apply",
    );
  }
  const epoch = epochs.findLast(({ epoch }) => !route.epoch || String(epoch) === route.epoch);
  if (!epoch) {
    throw new Error(
      route.epoch ? `epoch ${route.epoch} does not exist or has expired` : "no epoch has started",
    );
  }
  const attributeIndex = metric.attributes.findIndex(
    ({ name }, index) =>
      index >= route.prefix.length && (!route.attribute || name === route.attribute),
  );
  if (attributeIndex < 0)
    throw new Error(`the link's prefix or attribute does not match metric ${metric.name}`);
  const apiPath = `epochs/${epoch.epoch}/metrics/${metric.name}`;
  return { route, metric, epoch, epochs, attributeIndex, apiPath };
}
