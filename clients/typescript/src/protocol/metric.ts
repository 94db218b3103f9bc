/** Metric definitions, their limits and their digests. */

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";
import { Attribute, validateName, type AttributeDefinition } from "./attribute.js";
import { encodeInteger, encodeText, hashParts } from "./encoding.js";

export const DEFAULT_THRESHOLD = 50;
const MIN_PRIVATE_THRESHOLD = 20;
/** The index of a mode is in the digest. */
const MODES = ["all_values", "single_value", "differentially_private"] as const;
/** The index of an aggregate, plus 1, is in the digest. */
const AGGREGATES = ["count", "sum", "max", "last"] as const;
const HEADER_SIZE_BYTES = 27;
/** The OPRF input has at most 65,535 bytes: a digest, an epoch, and each value with its length. */
const MAX_MEASUREMENT_SIZE_BYTES = 65_535 - 36;
/** A layer's tag, `y` and authentication tag. */
const LAYER_OVERHEAD_BYTES = 48;

/**
 * Which measurements a client reports: all, the first of each epoch, or that one only in the 10.5%
 * of the epochs in which it is in a secret sample.
 */
export type Mode = (typeof MODES)[number];

/** What a client computes from the calls of `add` or `set` in an epoch, and reports in the next. */
export type Aggregate = (typeof AGGREGATES)[number];

/** A metric. It must equal the cluster's `[[metric]]` table of the same name. */
export interface MetricDefinition {
  name: string;
  /** Distinct clients that reveal a value. Default: 50. */
  threshold?: number;
  /** Default: "all_values". An `aggregate` without leading attributes, and "last", imply "single_value". */
  mode?: Mode;
  /** The name of one of the cluster's further schedules. */
  schedule?: string;
  /** Makes the metric take `add` or `set` in place of `record`. */
  aggregate?: Aggregate;
  /** Selects smaller reports. An attribute with `values` or `boundaries` implies it. */
  compact?: boolean;
  /** One per layer, outermost first. */
  attributes: readonly AttributeDefinition[];
}

/** A validated {@link MetricDefinition}. */
export class Metric {
  readonly name: string;
  readonly threshold: number;
  readonly mode: Mode;
  readonly schedule?: string;
  readonly aggregate?: Aggregate;
  readonly isCompact: boolean;
  /** The size of a share's first coordinate. */
  readonly xSizeBytes: number;
  readonly attributes: Attribute[];
  readonly reportSizeBytes: number;
  readonly digest: Uint8Array;
  /** Hexadecimal. */
  readonly id: string;

  constructor({
    name,
    threshold = DEFAULT_THRESHOLD,
    mode = "all_values",
    schedule,
    aggregate,
    compact = false,
    attributes,
    ...unknown
  }: MetricDefinition) {
    this.name = validateName(name);
    rejectUnknownKeys(`metric ${name}`, unknown);
    if (!MODES.includes(mode)) {
      const message = `mode of metric ${name} is ${JSON.stringify(mode)}, expected one of ${MODES.join(", ")}`;
      throw new ClientError("config", message);
    }
    if (aggregate !== undefined && !AGGREGATES.includes(aggregate)) {
      const message = `aggregate of metric ${name} is ${JSON.stringify(aggregate)}, expected one of ${AGGREGATES.join(", ")}`;
      throw new ClientError("config", message);
    }
    if (mode === "all_values" && aggregate && (aggregate === "last" || attributes.length === 1))
      mode = "single_value";
    [this.mode, this.aggregate] = [mode, aggregate];
    const minThreshold = mode === "differentially_private" ? MIN_PRIVATE_THRESHOLD : 2;
    this.threshold = validateInteger(`threshold of metric ${name}`, threshold, minThreshold, 1024);
    validateInteger(`attribute count of metric ${name}`, attributes.length, 1, 16);
    if (typeof compact !== "boolean")
      throw new ClientError("config", `compact of metric ${name} is not a boolean`);
    if (schedule !== undefined) this.schedule = validateName(schedule);
    this.isCompact = compact || attributes.some(({ values, boundaries }) => values ?? boundaries);
    this.xSizeBytes = this.isCompact ? 6 : 16;
    this.attributes = attributes.map((attribute) => new Attribute(attribute, this.isCompact));
    const sizeBytes = this.attributes.reduce(
      (sum, { fieldSizeBytes }) => sum + LAYER_OVERHEAD_BYTES + this.xSizeBytes + fieldSizeBytes,
      HEADER_SIZE_BYTES,
    );
    this.reportSizeBytes = validateInteger(`report length of metric ${name}`, sizeBytes, 0, 32768);
    this.digest = hashParts(
      utf8ToBytes("asterism-v1 metric"),
      encodeText(name),
      encodeInteger(threshold, 2),
      encodeInteger(attributes.length, 1),
      ...this.attributes.flatMap(({ name, maxBytes }) => [
        encodeText(name),
        encodeInteger(maxBytes, 2),
      ]),
      mode === "all_values" ? new Uint8Array() : encodeInteger(MODES.indexOf(mode), 1),
      ...this.attributes.flatMap(({ buckets }, index) =>
        buckets?.encoding ? [encodeInteger(index, 1), buckets.encoding] : [],
      ),
    );
    if (this.isCompact || schedule !== undefined || aggregate) {
      this.digest = hashParts(
        utf8ToBytes("asterism-v2 metric"),
        this.digest,
        encodeText(schedule ?? ""),
        encodeInteger(Number(this.isCompact), 1),
        ...this.attributes.map(({ extendedEncoding }) => extendedEncoding),
        aggregate ? encodeInteger(AGGREGATES.indexOf(aggregate) + 1, 1) : new Uint8Array(),
      );
    }
    this.id = bytesToHex(this.digest.subarray(0, 8));
  }

  /** Validates a measurement, and returns the label or the text that is reported for each value. */
  encodeValues(values: unknown): string[] {
    if (!Array.isArray(values) || values.length !== this.attributes.length) {
      throw new ClientError(
        "value",
        `metric ${this.name} expects an array of ${this.attributes.length} values`,
      );
    }
    const encoded = this.attributes.map((attribute, index) => attribute.encodeValue(values[index]));
    const sizeBytes = encoded.reduce((sum, value) => sum + encodeText(value).length, 0);
    if (sizeBytes <= MAX_MEASUREMENT_SIZE_BYTES) return encoded;
    const message = `the values have ${sizeBytes} bytes with their lengths, expected at most ${MAX_MEASUREMENT_SIZE_BYTES}`;
    throw new ClientError("value", message);
  }

  buildContext(epoch: number): Uint8Array {
    return concatBytes(this.digest, encodeInteger(epoch, 4));
  }

  /** Returns the OPRF input of each prefix of `values`, shortest first. */
  buildOprfInputs(epoch: number, values: readonly string[]): Uint8Array[] {
    let input = this.buildContext(epoch);
    return values.map((value) => (input = concatBytes(input, encodeText(value))));
  }
}
