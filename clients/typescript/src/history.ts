/**
 * What an application can show its user: the pending measurements, and those sent in this epoch.
 *
 * A measurement outside a private metric's sample is listed like any other, because the sample is secret.
 */

import type { Config } from "./config.js";
import type { Entry, SentMeasurement } from "./state-data.js";
import type { State } from "./state.js";

/** A measurement in the list of those that are pending or sent. */
export interface ListedMeasurement {
  metricName: string;
  /** As they are reported, so a number is the label of its bucket. Empty if release 0.3 has sealed them. */
  values: string[];
  /** The number of equal measurements. */
  count: number;
  /** The exact count, sum or maximum, until its period has ended. It never leaves the device. */
  aggregateValue?: number;
}

export function listPending(config: Config, state: State): ListedMeasurement[] {
  const counted: SentMeasurement[] = [];
  countEntries(
    counted,
    state.listPendingEntries().filter(({ isRedundant }) => !isRedundant),
  );
  const totals = state.totals.listOwn();
  return [...config.metricsById.values()].flatMap(({ id, name: metricName, aggregate }) => [
    ...selectMetric(counted, id, metricName),
    ...totals
      .filter(({ metricId }) => metricId === id)
      .map(({ values, number }) => ({
        metricName,
        values,
        count: 1,
        ...(aggregate !== "last" && { aggregateValue: number }),
      })),
  ]);
}

export function listSent(config: Config, state: State): ListedMeasurement[] {
  const sent = state.listSentMeasurements(config.readUnixMs());
  return [...config.metricsById.values()].flatMap(({ id, name }) => selectMetric(sent, id, name));
}

/** Adds `entries` to `list`, in which equal measurements share an element. */
export function countEntries(list: SentMeasurement[], entries: Entry[]): void {
  const elements = new Map(list.map((element) => [JSON.stringify(element.slice(1)), element]));
  for (const { metricId, values, report } of entries) {
    const element: SentMeasurement = [0, metricId, ...(report?.values ?? values)];
    const key = JSON.stringify(element.slice(1));
    const known = elements.get(key);
    if (!known) list.push(element);
    elements.set(key, known ?? element);
    (known ?? element)[0] += 1;
  }
}

function selectMetric(list: SentMeasurement[], id: string, metricName: string) {
  return list
    .filter(([, metricId]) => metricId === id)
    .map(([count, , ...values]) => ({ metricName, values, count }));
}
