/** The buckets of a numeric attribute. Boundaries are integers, so every client computes the same. */

import { concatBytes } from "@noble/hashes/utils.js";
import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";
import { encodeInteger } from "./encoding.js";

/** The index of a scale is in the digest. */
const SCALES = ["linear", "exponential"] as const;
const MAX_BUCKET_COUNT = 200;
/** `Number` alone also accepts an empty string and other bases. */
export const DECIMAL_PATTERN = /^ *[+-]?(\d+(\.\d*)?|\.\d+)(e[+-]?\d+)? *$/i;

/** Divides the numbers from `min` up to `max`. Two more buckets hold those below and the rest. */
export interface BucketsDefinition {
  scale: (typeof SCALES)[number];
  min: number;
  max: number;
  /** The width of a bucket: if exponential, in percent of its lower boundary. */
  step: number;
}

/** A validated {@link BucketsDefinition}, or explicit boundaries. */
export class Buckets {
  readonly labels: string[];

  /** `encoding` has the parameters of a scale as they enter the metric's digest. */
  private constructor(
    private readonly attributeName: string,
    maxBytes: number,
    private readonly boundaries: number[],
    readonly encoding?: Uint8Array,
  ) {
    this.labels = [
      `<${boundaries[0]}`,
      ...boundaries.slice(1).map((end, index) => `[${boundaries[index]},${end})`),
      `>=${boundaries[boundaries.length - 1]}`,
    ];
    const subject = `label size of buckets of attribute ${attributeName}`;
    for (const label of this.labels) validateInteger(subject, label.length, 1, maxBytes);
  }

  static fromBoundaries(attributeName: string, maxBytes: number, list: readonly number[]): Buckets {
    const subject = `boundaries of attribute ${attributeName}`;
    validateInteger(`number of ${subject}`, list.length, 1, MAX_BUCKET_COUNT + 1);
    const boundaries = Array.from(list, (boundary, index) => {
      const min = index === 0 ? -(2 ** 31) : list[index - 1] + 1;
      return validateInteger(
        `entry ${index} of the ascending ${subject}`,
        boundary,
        min,
        2 ** 31 - 1,
      );
    });
    return new Buckets(attributeName, maxBytes, boundaries);
  }

  static fromScale(
    attributeName: string,
    maxBytes: number,
    definition: BucketsDefinition,
  ): Buckets {
    const { scale, min, max, step, ...unknown } = definition;
    const subject = `buckets of attribute ${attributeName}`;
    rejectUnknownKeys(subject, unknown);
    if (!SCALES.includes(scale))
      throw new ClientError("config", `scale of ${subject} is not ${SCALES.join(" or ")}`);
    validateInteger(`min of ${subject}`, min, scale === "linear" ? -(2 ** 31) : 0, 2 ** 31 - 2);
    validateInteger(`max of ${subject}`, max, min + 1, 2 ** 31 - 1);
    validateInteger(`step of ${subject}`, step, 1, 2 ** 32 - 1);
    const boundaries = [min];
    for (let start = BigInt(min); start < max;) {
      validateInteger(`number of ${subject}`, boundaries.length, 1, MAX_BUCKET_COUNT);
      const width = scale === "linear" ? BigInt(step) : (start * BigInt(step)) / 100n || 1n;
      const end = start + width < max ? start + width : BigInt(max);
      boundaries.push(Number(end));
      start = end;
    }
    const encoding = concatBytes(
      encodeInteger(SCALES.indexOf(scale), 1),
      ...[min, max, step].map((parameter) => encodeInteger(parameter >>> 0, 4)),
    );
    return new Buckets(attributeName, maxBytes, boundaries, encoding);
  }

  findLabel(value: unknown): string {
    const number = parseNumber(this.attributeName, value);
    return this.labels[this.boundaries.filter((boundary) => boundary <= number).length];
  }
}

/** Accepts a finite number, or its decimal text. */
export function parseNumber(attributeName: string, value: unknown): number {
  const number = typeof value === "string" && DECIMAL_PATTERN.test(value) ? Number(value) : value;
  if (typeof number === "number" && Number.isFinite(number)) return number;
  const message = `value of attribute ${attributeName} is not a decimal number such as 12 or -0.5`;
  throw new ClientError("value", message);
}
