/** One attribute of a metric, and the value field of its layers. */

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";
import { Buckets, DECIMAL_PATTERN, type BucketsDefinition } from "./buckets.js";
import { encodeInteger, encodeText } from "./encoding.js";

const DEFAULT_MAX_BYTES = 30;
const MAX_LABEL_COUNT = 4096;

/** One layer of a metric. It has at most one of `buckets`, `boundaries` and `values`. */
export interface AttributeDefinition {
  name: string;
  /** Limit on the length of a value or a label in UTF-8. Default: 30. */
  maxBytes?: number;
  /** Makes the attribute numeric: a number, or its decimal text, is reported as its bucket. */
  buckets?: BucketsDefinition;
  /** Like `buckets`, with each boundary listed in ascending order. */
  boundaries?: readonly number[];
  /** Makes the attribute an enumeration of these labels. A report carries the label's index. */
  values?: readonly string[];
  /** The one of `values` that replaces any other string. Without it, such a string is an error. */
  fallback?: string;
}

/** A validated {@link AttributeDefinition}. */
export class Attribute {
  readonly name: string;
  readonly maxBytes: number;
  readonly buckets?: Buckets;
  /** The fields that enter the digest of a compact or scheduled metric. */
  readonly extendedEncoding: Uint8Array;
  readonly fieldSizeBytes: number;
  private readonly fallback?: string;
  /** Present if the value field holds an index, and otherwise it holds a length and padded text. */
  private readonly labels?: readonly string[];
  private readonly integerSizeBytes: number;

  constructor(definition: AttributeDefinition, isCompact: boolean) {
    const {
      name,
      maxBytes = DEFAULT_MAX_BYTES,
      buckets,
      boundaries,
      values,
      fallback,
      ...unknown
    } = definition;
    rejectUnknownKeys(`attribute ${name}`, unknown);
    this.name = validateName(name);
    this.maxBytes = validateInteger(`maxBytes of attribute ${name}`, maxBytes, 1, 8192);
    if ([buckets, boundaries, values].filter(Boolean).length > 1)
      this.refuseDefinition("expected at most one of buckets, boundaries and values");
    if (buckets) this.buckets = Buckets.fromScale(name, maxBytes, buckets);
    if (boundaries) this.buckets = Buckets.fromBoundaries(name, maxBytes, boundaries);
    if (values) this.validateLabels(values);
    if (fallback !== undefined && !values?.includes(fallback))
      this.refuseDefinition(`fallback is ${JSON.stringify(fallback)}, expected one of values`);
    this.fallback = fallback;
    this.labels = isCompact ? (values?.slice() ?? this.buckets?.labels) : undefined;
    const maxInteger = this.labels ? this.labels.length - 1 : maxBytes;
    this.integerSizeBytes = isCompact && maxInteger <= 255 ? 1 : 2;
    this.fieldSizeBytes = this.integerSizeBytes + (this.labels ? 0 : maxBytes);
    this.extendedEncoding = concatBytes(
      encodeInteger(values?.length ?? 0, 2),
      ...(values ?? []).map(encodeText),
      encodeInteger((values ?? []).findIndex((label) => label === fallback) + 1, 2),
      encodeInteger(boundaries?.length ?? 0, 2),
      ...(boundaries ?? []).map((boundary) => encodeInteger(boundary >>> 0, 4)),
    );
  }

  /** Validates a recorded value, and returns what the client reports for it. */
  encodeValue(value: unknown): string {
    if (this.buckets) return this.buckets.findLabel(value);
    if (!isWellFormedString(value)) this.refuseValue("is not a well-formed string");
    if (this.labels && !this.labels.includes(value))
      return this.fallback ?? this.refuseValue("is not one of its declared values");
    const sizeBytes = utf8ToBytes(value).length;
    if (sizeBytes > this.maxBytes)
      this.refuseValue(`has ${sizeBytes} bytes, above maxBytes ${this.maxBytes}`);
    return value;
  }

  /** Returns the one text of `number`: the first declared value that equals it, or its shortest form. */
  formatNumber(number: number): string {
    const isEqual = (label: string) => DECIMAL_PATTERN.test(label) && Number(label) === number;
    return this.labels?.find(isEqual) ?? String(number);
  }

  /** Returns the value field for a result of `encodeValue`. */
  encodeField(value: string): Uint8Array {
    const text = utf8ToBytes(this.labels ? "" : value);
    const field = new Uint8Array(this.fieldSizeBytes);
    field.set(encodeInteger(this.labels?.indexOf(value) ?? text.length, this.integerSizeBytes));
    field.set(text, this.integerSizeBytes);
    return field;
  }

  private validateLabels(labels: unknown): void {
    if (!Array.isArray(labels) || !labels.every(isWellFormedString))
      this.refuseDefinition("values is not an array of well-formed strings");
    validateInteger(
      `number of values of attribute ${this.name}`,
      labels.length,
      1,
      MAX_LABEL_COUNT,
    );
    const distinctLabels = new Set<string>();
    for (const label of labels) {
      if (utf8ToBytes(label).length > this.maxBytes)
        this.refuseDefinition(`label ${JSON.stringify(label)} exceeds maxBytes ${this.maxBytes}`);
      if (distinctLabels.has(label))
        this.refuseDefinition(`label ${JSON.stringify(label)} occurs more than once`);
      distinctLabels.add(label);
    }
  }

  private refuseDefinition(cause: string): never {
    throw new ClientError("config", `attribute ${this.name}: ${cause}`);
  }

  private refuseValue(cause: string): never {
    throw new ClientError("value", `value of attribute ${this.name} ${cause}`);
  }
}

export function validateName(name: unknown): string {
  const pattern = /^[A-Za-z][A-Za-z0-9_.-]{0,127}$/;
  if (typeof name === "string" && pattern.test(name)) return name;
  throw new ClientError("config", `name ${JSON.stringify(name)} does not match ${pattern.source}`);
}

/** TextEncoder would replace an unpaired surrogate, and so report another value. */
function isWellFormedString(value: unknown): value is string {
  return typeof value === "string" && !/\p{Surrogate}/u.test(value);
}
