/**
 * Copies each measurement to the further attribute orders of its metric.
 *
 * That happens when a session first considers the measurement, and not when it is recorded. A total is
 * then final and a single value is decided, so all orders report the same values, also if an update of
 * the application has added an order during the epoch.
 */

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Attribute } from "./protocol/attribute.js";
import type { Metric } from "./protocol/metric.js";
import type { Entry } from "./state-data.js";

const ORDER_INFIX = ".by.";
const ID_SEPARATOR = "+";
const SHARED_OPTIONS = ["threshold", "mode", "schedule", "aggregate", "isCompact"] as const;

/** If `other` is a further order of `metric`, returns the index in `metric` of each of its attributes. */
export function matchOrder(metric: Metric, other: Metric): number[] | undefined {
  const isOrder =
    other.name.startsWith(metric.name + ORDER_INFIX) &&
    other.name === metric.name + ORDER_INFIX + other.attributes.map(({ name }) => name).join(".") &&
    metric.mode !== "differentially_private" &&
    SHARED_OPTIONS.every((option) => metric[option] === other[option]);
  if (!isOrder) return undefined;
  const definitions = metric.attributes.map(formatDefinition);
  const indexes = other.attributes.map((own) => definitions.indexOf(formatDefinition(own)));
  return indexes.includes(-1) ? undefined : indexes;
}

/** Returns a copy of each of `entries` for each registered order of its metric, and marks it as copied. */
export function copyToOrders(
  entries: Entry[],
  metricsById: Map<string, Metric>,
  registeredIds: ReadonlySet<string>,
): Entry[] {
  const orders = [...metricsById.values()].filter(
    ({ id, name }) => name.includes(ORDER_INFIX) && registeredIds.has(id),
  );
  const copies: Entry[] = [];
  for (const entry of entries.filter(({ isCopied }) => !isCopied)) {
    const [metric, original] = [metricsById.get(entry.metricId), { ...entry, timer: undefined }];
    for (const order of orders) {
      const values = metric && matchOrder(metric, order)?.map((index) => entry.values[index]);
      if (!values) continue;
      const id = entry.id + ID_SEPARATOR + order.id;
      copies.push({ ...original, id, metricId: order.id, metricName: order.name, values });
      entry.isCopied = true;
    }
  }
  return copies;
}

/** Returns the ID of the entry of which this is a copy, or else its own. */
export function getOriginalId({ id }: Entry): string {
  return id.split(ID_SEPARATOR)[0];
}

function formatDefinition({ name, maxBytes, buckets, extendedEncoding }: Attribute): string {
  const encodings = [buckets?.encoding ?? new Uint8Array(), extendedEncoding];
  return [name, maxBytes, ...encodings.map(bytesToHex)].join(" ");
}
