/** The check element, with the vectors that the Rust crate also tests against. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import checkVectors from "../../../crates/oprf/tests/check-element-vectors.json" with { type: "json" };
import rfcVectors from "../../../crates/oprf/tests/rfc9497-vectors.json" with { type: "json" };
import { BlindedBatch, generateSecrets } from "../src/protocol/oprf.js";
import { multiplyElements, splitElements } from "./harness/elements.js";

const { Point } = ristretto255;
const [PRIVATE_KEY, PUBLIC_KEY] = [rfcVectors.skSm, rfcVectors.pkSm].map(hexToBytes);
const INPUTS = [Uint8Array.of(1), Uint8Array.of(1)];

/** Finalizes a new batch with the elements that `modify` makes of the correct ones. */
function finalizeModified(modify: (elements: Uint8Array[]) => Uint8Array[], key = PUBLIC_KEY) {
  const batch = new BlindedBatch(INPUTS);
  const elements = splitElements(multiplyElements(batch.request, PRIVATE_KEY));
  return batch.finalize(key, concatBytes(...modify(elements)));
}

test("requests match the vectors, and outputs match RFC 9497", () => {
  const decodeList = (text: string) => text.split(",").map(hexToBytes);
  for (const [index, vector] of rfcVectors.vectors.entries()) {
    const { Weight, Mask, Request, Response } = checkVectors[index];
    const items = decodeList(Weight).map((weight, index) => ({
      blind: decodeList(vector.Blind)[index],
      blinded: decodeList(vector.BlindedElement)[index],
      weight: bytesToNumberLE(weight),
    }));
    const mask = bytesToNumberLE(hexToBytes(Mask));
    const batch = new BlindedBatch(decodeList(vector.Input), { items, mask });
    assert.equal(bytesToHex(batch.request), Request);
    assert.deepEqual(batch.finalize(PUBLIC_KEY, hexToBytes(Response)), decodeList(vector.Output));
  }
});

test("every batch has new secrets, and weights have 128 random bits", () => {
  const batches = Array.from({ length: 32 }, () => generateSecrets(INPUTS));
  const items = batches.flatMap((batch) => batch.items);
  const scalars = items.flatMap(({ blind, weight }) => [bytesToNumberLE(blind), weight]);
  assert.equal(new Set([...scalars, ...batches.map(({ mask }) => mask)]).size, 32 * 5);
  const weightBits = items.reduce((bits, { weight }) => bits | weight, 0n);
  assert.equal(weightBits, 2n ** 128n - 1n);
});

test("a batch checks only one response", () => {
  const batch = new BlindedBatch(INPUTS);
  assert.throws(() => batch.finalize(PUBLIC_KEY, batch.request), /does not verify/);
  const response = multiplyElements(batch.request, PRIVATE_KEY);
  assert.throws(() => batch.finalize(PUBLIC_KEY, response), /already checked/);
});

test("a response with any element under another key is refused", () => {
  for (let subset = 1; subset < 8; subset++) {
    const modify = (element: Uint8Array, index: number) =>
      multiplyElements(element, Uint8Array.of(1 + ((subset >> index) & 1)));
    assert.throws(() => finalizeModified((elements) => elements.map(modify)), /does not verify/);
  }
});

test("errors that cancel in an unweighted sum are refused", () => {
  const addOffsets = ([first, second, check]: Uint8Array[]) => [
    Point.fromBytes(first).add(Point.BASE).toBytes(),
    Point.fromBytes(second).subtract(Point.BASE).toBytes(),
    check,
  ];
  assert.throws(() => finalizeModified(addOffsets), /does not verify/);
});

test("a response has the length of the request", () => {
  const appendBytes = (count: number) =>
    finalizeModified((elements) => [...elements, new Uint8Array(count)]);
  assert.equal(appendBytes(0).length, INPUTS.length);
  for (const count of [1, 32, 63, 64, 65, 96])
    assert.throws(() => appendBytes(count), /expected 96/);
  assert.throws(() => finalizeModified((elements) => elements.slice(1)), /expected 96/);
});

test("the identity and non-canonical encodings are refused", () => {
  // With the identity as the key, a response of identities satisfies the equation.
  const identity = new Uint8Array(32);
  assert.throws(
    () => finalizeModified((elements) => elements.fill(identity), identity),
    /identity/,
  );
  assert.throws(() => finalizeModified((elements) => elements, identity), /identity/);
  for (const index of [0, 1, 2]) {
    const setTopBit = (elements: Uint8Array[]) => {
      elements[index][31] |= 0x80;
      return elements;
    };
    assert.throws(() => finalizeModified(setTopBit), { code: "oprf" });
  }
});
