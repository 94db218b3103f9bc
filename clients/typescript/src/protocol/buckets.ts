/** The buckets of a numeric attribute. Boundaries are integers, so every client computes the same. */

import { concatBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";
import { encodeInteger } from "./encoding.js";

/** The index of a scale is in the digest. */
const SCALES = ["linear", "exponential"] as const;
const MAX_BUCKET_COUNT = 200;
/** `Number` alone also accepts an empty string and other bases. */
const DECIMAL_PATTERN = /^ *[+-]?(\d+(\.\d*)?|\.\d+)(e[+-]?\d+)? *$/i;

/** Divides the numbers from `min` up to `max`. Two more buckets hold those below and the rest. */
export interface BucketsDefinition {
  scale: (typeof SCALES)[number];
  min: number;
  max: number;
  /** The width of a bucket: if exponential, in percent of its lower boundary. */
  step: number;
}

/** A validated {@link BucketsDefinition}. */
export class Buckets {
  /** The parameters as they enter the metric's digest. */
  readonly encoding: Uint8Array;
  private readonly attributeName: string;
  private readonly boundaries: bigint[];
  private readonly labels: string[];

  constructor(attributeName: string, maxBytes: number, definition: BucketsDefinition) {
    const { scale, min, max, step, ...unknown } = definition;
    const subject = `buckets of attribute ${attributeName}`;
    rejectUnknownKeys(subject, unknown);
    if (!SCALES.includes(scale))
      throw new ClientError("config", `scale of ${subject} is not ${SCALES.join(" or ")}`);
    validateInteger(`min of ${subject}`, min, scale === "linear" ? -(2 ** 31) : 0, 2 ** 31 - 2);
    validateInteger(`max of ${subject}`, max, min + 1, 2 ** 31 - 1);
    validateInteger(`step of ${subject}`, step, 1, 2 ** 32 - 1);
    this.attributeName = attributeName;
    this.boundaries = [BigInt(min)];
    this.labels = [`<${min}`];
    for (let start = BigInt(min); start < max;) {
      validateInteger(`number of ${subject}`, this.boundaries.length, 1, MAX_BUCKET_COUNT);
      const width = scale === "linear" ? BigInt(step) : (start * BigInt(step)) / 100n || 1n;
      const end = start + width < max ? start + width : BigInt(max);
      this.labels.push(`[${start},${end})`);
      this.boundaries.push(end);
      start = end;
    }
    this.labels.push(`>=${max}`);
    for (const label of this.labels)
      validateInteger(`label size of ${subject}`, label.length, 1, maxBytes);
    this.encoding = concatBytes(
      encodeInteger(SCALES.indexOf(scale), 1),
      ...[min, max, step].map((parameter) => encodeInteger(parameter >>> 0, 4)),
    );
  }

  findLabel(value: unknown): string {
    const number = typeof value === "string" && DECIMAL_PATTERN.test(value) ? Number(value) : value;
    if (typeof number !== "number" || !Number.isFinite(number)) {
      const message = `value of attribute ${this.attributeName} is not a decimal number such as 12 or -0.5`;
      throw new ClientError("value", message);
    }
    return this.labels[this.boundaries.filter((boundary) => boundary <= number).length];
  }
}
