/**
 * What the client remembers of the cluster's metric list, so that a session need not download it.
 *
 * A relay sees whether a client requests the list. So a client requests it only when a signed summary
 * shows a newer one, and must then get one at least as new. Otherwise a relay could keep an old list
 * at one client, and recognize that client in each session.
 */

import type { ListedIds, ListVersion } from "../protocol/configuration.js";
import type { MetricList } from "../state-data.js";

/** A registration raises the revision, and a retirement the count of retired metrics. */
export function isNewerVersion(version: ListVersion, other: ListVersion): boolean {
  const difference = version.revision - other.revision || version.retiredCount - other.retiredCount;
  return version.envelopeKey === other.envelopeKey && difference > 0;
}

/** Returns the state of the application's `metricIds` in a list that the client has received. */
export function createMetricList(
  version: ListVersion,
  listed: ListedIds,
  metricIds: string[],
): MetricList {
  return {
    version,
    unlistedIds: metricIds.filter((id) => !listed.metricIds.has(id)),
    retiredIds: metricIds.filter((id) => listed.retiredMetricIds.has(id)),
  };
}

/** Returns the list for a configuration that has only `version`, unless the client must request it. */
export function reuseMetricList(
  stored: MetricList | undefined,
  version: ListVersion,
): MetricList | undefined {
  if (!stored || isNewerVersion(stored.version, version)) return stored;
  return stored.version.digest === version.digest ? { ...stored, version } : undefined;
}

export function restoreIds(
  { unlistedIds, retiredIds }: MetricList,
  metricIds: string[],
): ListedIds {
  const unlisted = new Set(unlistedIds);
  return {
    metricIds: new Set(metricIds.filter((id) => !unlisted.has(id))),
    retiredMetricIds: new Set(retiredIds),
  };
}
