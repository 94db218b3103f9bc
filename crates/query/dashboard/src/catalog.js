// What the token may read: its scope and its metrics.

import { fetchDocument } from "./api.js";

/** @import { Annotations, Metric, TokenScope } from "./types.js" */

const LIFETIME_MS = 30_000;

/** @type {{metrics: Metric[], scope?: TokenScope, expiryMs: number}} */
const catalog = { metrics: [], expiryMs: 0 };

export function getCatalog() {
  return catalog;
}

/** Returns whether the token is known to permit the cluster's status and totals. */
export function isTokenUnlimited() {
  return catalog.scope?.metric_names === null && !catalog.scope.is_closed_only;
}

/**
 * @param {string} expectedName The cache is not used if it lacks this metric. May be empty.
 * @param {AbortSignal} signal
 */
export async function refreshCatalog(expectedName, signal) {
  const hasMetric = catalog.metrics.some(({ name }) => !expectedName || name === expectedName);
  if (hasMetric && performance.now() < catalog.expiryMs) return;
  // A node without a majority still answers this request, but not the next.
  catalog.scope = await fetchDocument("token", signal);
  /** @type {{metrics: Metric[], numeric_metrics?: Metric[], extended_metrics?: Metric[], retired?: Record<string, number>, annotations?: Record<string, Annotations>}} */
  const {
    metrics,
    numeric_metrics = [],
    extended_metrics = [],
    retired = {},
    annotations = {},
  } = await fetchDocument("metrics", signal);
  const lastEpochs = new Map(Object.entries(retired));
  const annotationsByName = new Map(Object.entries(annotations));
  catalog.metrics = [...metrics, ...numeric_metrics, ...extended_metrics].map((metric) => ({
    ...metric,
    lastEpoch: lastEpochs.get(metric.name),
    annotations: annotationsByName.get(metric.name),
  }));
  catalog.expiryMs = performance.now() + LIFETIME_MS;
}

/** @param {import("./types.js").Attribute | undefined} attribute */
export function isNumeric(attribute) {
  return Boolean(attribute?.buckets ?? attribute?.boundaries);
}
