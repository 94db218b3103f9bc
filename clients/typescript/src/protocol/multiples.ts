/**
 * Scalar multiplications that share their doublings, which cost most of a single one.
 *
 * A table's entry `d` is `d + 1` times its element, and the surplus is subtracted. So every scalar takes
 * the same group operations, and none involves the identity. `bigint` guarantees no more.
 */

import { ristretto255 } from "@noble/curves/ed25519.js";
import type { TimeSlicer } from "../time-slice.js";

export const Point: typeof ristretto255.Point = ristretto255.Point;
export type Element = InstanceType<typeof Point>;

export const WEIGHT_BITS = 128;
const WEIGHT_DIGIT_BITS = 4;
const SCALAR_BITS = 253;
const SCALAR_DIGIT_BITS = 5;

/** The multiples of one element, for many multiplications by reduced scalars. */
export class FixedBase {
  private constructor(
    private readonly rows: Element[][],
    private readonly correction: Element,
  ) {}

  static async create(base: Element, slicer: TimeSlicer): Promise<FixedBase> {
    const rows: Element[][] = [];
    for (let shift = 0; shift < SCALAR_BITS; shift += SCALAR_DIGIT_BITS) {
      await slicer.yieldIfDue();
      rows.push(listMultiples(rows.at(-1)?.at(-1) ?? base, SCALAR_DIGIT_BITS));
    }
    return new FixedBase(rows, sumElements(rows.map(([first]) => first)).negate());
  }

  multiply(scalar: bigint): Element {
    return this.rows.reduce(
      (sum, row, index) => sum.add(row[readDigit(scalar, index, SCALAR_DIGIT_BITS)]),
      this.correction,
    );
  }
}

/** Returns `Σ weights[i]·elements[i]`, for at least one element and weights of `WEIGHT_BITS`. */
export async function computeWeightedSum(
  elements: Element[],
  weights: bigint[],
  slicer: TimeSlicer,
): Promise<Element> {
  const tables = await slicer.map(elements, (element) => listMultiples(element, WEIGHT_DIGIT_BITS));
  const correction = sumElements(elements).negate();
  let sum: Element | undefined;
  for (let digitIndex = WEIGHT_BITS / WEIGHT_DIGIT_BITS - 1; digitIndex >= 0; digitIndex--) {
    await slicer.yieldIfDue();
    for (let bit = 0; bit < WEIGHT_DIGIT_BITS; bit++) sum = sum?.double();
    const terms = tables.map(
      (table, index) => table[readDigit(weights[index], digitIndex, WEIGHT_DIGIT_BITS)],
    );
    sum = sumElements([...(sum ? [sum] : []), ...terms, correction]);
  }
  return sum ?? Point.ZERO;
}

function listMultiples(element: Element, digitBits: number): Element[] {
  const multiples = [element];
  while (multiples.length < 2 ** digitBits)
    multiples.push(multiples[multiples.length - 1].add(element));
  return multiples;
}

function sumElements(elements: Element[]): Element {
  return elements.reduce((sum, element) => sum.add(element));
}

function readDigit(scalar: bigint, index: number, digitBits: number): number {
  return Number(BigInt.asUintN(digitBits, scalar >> BigInt(index * digitBits)));
}
