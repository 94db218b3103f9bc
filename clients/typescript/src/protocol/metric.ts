/** Metric definitions, their limits and their digests. */

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";
import { Buckets, type BucketsDefinition } from "./buckets.js";
import { encodeInteger, encodeText, hashParts } from "./encoding.js";

export const DEFAULT_THRESHOLD = 50;
const DEFAULT_MAX_BYTES = 30;
const MIN_PRIVATE_THRESHOLD = 20;
/** The index of a mode is in the digest. */
const MODES = ["all_values", "single_value", "differentially_private"] as const;
const HEADER_SIZE_BYTES = 27;
const LAYER_OVERHEAD_BYTES = 66;

/**
 * Which measurements a client reports: all, the first of each epoch, or that one only in the 10.5%
 * of the epochs in which it is in a secret sample.
 */
export type Mode = (typeof MODES)[number];

/** A metric. It must equal the cluster's `[[metric]]` table of the same name. */
export interface MetricDefinition {
  name: string;
  /** Distinct clients that reveal a value. Default: 50. */
  threshold?: number;
  /** Default: "all_values". */
  mode?: Mode;
  /** One per layer, outermost first. */
  attributes: readonly AttributeDefinition[];
}

/** One layer of a metric. */
export interface AttributeDefinition {
  name: string;
  /** Limit on a value's length in UTF-8. Default: 30. */
  maxBytes?: number;
  /** Makes the attribute numeric: a number, or its decimal text, is reported as its bucket. */
  buckets?: BucketsDefinition;
}

interface Attribute {
  name: string;
  maxBytes: number;
  buckets?: Buckets;
}

/** A validated {@link MetricDefinition}. */
export class Metric {
  readonly name: string;
  readonly threshold: number;
  readonly mode: Mode;
  readonly attributes: Attribute[];
  readonly reportSizeBytes: number;
  readonly digest: Uint8Array;
  /** Hexadecimal. */
  readonly id: string;

  constructor({
    name,
    threshold = DEFAULT_THRESHOLD,
    mode = "all_values",
    attributes,
    ...unknown
  }: MetricDefinition) {
    this.name = validateName(name);
    rejectUnknownKeys(`metric ${name}`, unknown);
    if (!MODES.includes(mode)) {
      const message = `mode of metric ${name} is ${JSON.stringify(mode)}, expected one of ${MODES.join(", ")}`;
      throw new ClientError("config", message);
    }
    this.mode = mode;
    const minThreshold = mode === "differentially_private" ? MIN_PRIVATE_THRESHOLD : 2;
    this.threshold = validateInteger(`threshold of metric ${name}`, threshold, minThreshold, 1024);
    validateInteger(`attribute count of metric ${name}`, attributes.length, 1, 16);
    this.attributes = attributes.map(resolveAttribute);
    const sizeBytes = this.attributes.reduce(
      (sum, { maxBytes }) => sum + LAYER_OVERHEAD_BYTES + maxBytes,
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
        buckets ? [encodeInteger(index, 1), buckets.encoding] : [],
      ),
    );
    this.id = bytesToHex(this.digest.subarray(0, 8));
  }

  /** Validates a measurement, and replaces each number with the label of its bucket. */
  encodeValues(values: unknown): string[] {
    if (!Array.isArray(values) || values.length !== this.attributes.length) {
      throw new ClientError(
        "value",
        `metric ${this.name} expects an array of ${this.attributes.length} values`,
      );
    }
    return this.attributes.map(({ name, maxBytes, buckets }, index) => {
      const value: unknown = values[index];
      if (buckets) return buckets.findLabel(value);
      // TextEncoder would replace an unpaired surrogate, and so report another value.
      if (typeof value !== "string" || /\p{Surrogate}/u.test(value)) {
        throw new ClientError("value", `value of attribute ${name} is not a well-formed string`);
      }
      const sizeBytes = utf8ToBytes(value).length;
      if (sizeBytes > maxBytes) {
        throw new ClientError(
          "value",
          `value of attribute ${name} has ${sizeBytes} bytes, above maxBytes ${maxBytes}`,
        );
      }
      return value;
    });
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

function resolveAttribute({
  name,
  maxBytes = DEFAULT_MAX_BYTES,
  buckets,
  ...unknown
}: AttributeDefinition): Attribute {
  rejectUnknownKeys(`attribute ${name}`, unknown);
  return {
    name: validateName(name),
    maxBytes: validateInteger(`maxBytes of attribute ${name}`, maxBytes, 1, 8192),
    ...(buckets && { buckets: new Buckets(name, maxBytes, buckets) }),
  };
}

function validateName(name: unknown): string {
  const pattern = /^[A-Za-z][A-Za-z0-9_.-]{0,127}$/;
  if (typeof name === "string" && pattern.test(name)) return name;
  throw new ClientError("config", `name ${JSON.stringify(name)} does not match ${pattern.source}`);
}
