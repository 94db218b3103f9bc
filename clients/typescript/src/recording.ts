/** The validation of the calls `record`, `add` and `set`. */

import { ClientError } from "./errors.js";
import { parseNumber } from "./protocol/buckets.js";
import type { Metric } from "./protocol/metric.js";
import { clampTotal } from "./totals.js";

const METHODS = { count: "add", sum: "add", max: "set", last: "set" } as const;

/** A valid call. */
export interface Recording {
  metric: Metric;
  /** As a report would have them. For `add`, the last one encodes the amount. */
  values: string[];
  /** The amount, or the number of a maximum. */
  number?: number;
}

export function encodeRecord(metric: Metric, values: unknown): Recording {
  checkMethod(metric, "record");
  return { metric, values: metric.encodeValues(values) };
}

export function encodeAdd(metric: Metric, leadingValues: unknown, amount: number): Recording {
  checkMethod(metric, "add");
  const [isCount, leadingCount] = [metric.aggregate === "count", metric.attributes.length - 1];
  if (!Number.isInteger(amount) || (isCount && amount < 0)) {
    const expected = isCount ? "an integer of at least 0" : "an integer";
    throw new ClientError("value", `amount for metric ${metric.name} is not ${expected}`);
  }
  if (!Array.isArray(leadingValues) || leadingValues.length !== leadingCount) {
    const message = `metric ${metric.name} expects an array of ${leadingCount} leading values`;
    throw new ClientError("value", message);
  }
  const number = clampTotal(amount);
  const values = metric.encodeValues([...(leadingValues as unknown[]), String(number)]);
  return { metric, values, number };
}

export function encodeSet(metric: Metric, values: unknown): Recording {
  checkMethod(metric, "set");
  if (metric.aggregate === "last" || !Array.isArray(values))
    return { metric, values: metric.encodeValues(values) };
  const [leadingValues, value] = [values.slice(0, -1) as unknown[], values.at(-1) as unknown];
  if (values.length !== metric.attributes.length)
    return { metric, values: metric.encodeValues(values) };
  const attribute = metric.attributes[leadingValues.length];
  const number = parseNumber(attribute.name, value);
  const encoded = metric.encodeValues([...leadingValues, attribute.formatNumber(number)]);
  return { metric, values: encoded, number };
}

function checkMethod({ name, aggregate }: Metric, method: string): void {
  const expected = aggregate ? METHODS[aggregate] : "record";
  if (method !== expected)
    throw new ClientError(
      "wrong_method",
      `metric ${name} takes its values from the method ${expected}`,
    );
}
