/** The check element, with the vectors that the Rust crate also tests against. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import checkVectors from "../../../crates/oprf/tests/check-element-vectors.json" with { type: "json" };
import rfcVectors from "../../../crates/oprf/tests/rfc9497-vectors.json" with { type: "json" };
import { computeWeightedSum, FixedBase } from "../src/protocol/multiples.js";
import {
  BlindedBatch,
  buildRequest,
  generateSecrets,
  verifyResponse,
} from "../src/protocol/oprf.js";
import { prepareEvaluation } from "../src/requests.js";
import { TimeSlicer } from "../src/time-slice.js";
import { multiplyElements, splitElements } from "./harness/elements.js";

const { Point } = ristretto255;
const [PRIVATE_KEY, PUBLIC_KEY] = [rfcVectors.skSm, rfcVectors.pkSm].map(hexToBytes);
const INPUTS = [Uint8Array.of(1), Uint8Array.of(1)];

/** Finalizes a new batch with the elements that `modify` makes of the correct ones. */
async function finalizeModified(
  modify: (elements: Uint8Array[]) => Uint8Array[],
  key = PUBLIC_KEY,
) {
  const batch = await BlindedBatch.create(INPUTS);
  const elements = splitElements(multiplyElements(batch.request, PRIVATE_KEY));
  return batch.finalize(key, concatBytes(...modify(elements)));
}

test("requests match the vectors, and outputs match RFC 9497", async () => {
  const decodeList = (text: string) => text.split(",").map(hexToBytes);
  const slicer = new TimeSlicer();
  const key = await FixedBase.create(Point.fromBytes(PUBLIC_KEY), slicer);
  for (const [index, vector] of rfcVectors.vectors.entries()) {
    const { Weight, Mask, Request, Response } = checkVectors[index];
    const weights = decodeList(Weight).map(bytesToNumberLE);
    const secrets = { weights, mask: bytesToNumberLE(hexToBytes(Mask)) };
    const blinded = decodeList(vector.BlindedElement).map((bytes) => Point.fromBytes(bytes));
    assert.equal(bytesToHex(await buildRequest(blinded, secrets, slicer)), Request);
    const evaluated = await verifyResponse(hexToBytes(Response), key, secrets, slicer);
    assert.deepEqual(
      evaluated.map((element) => element.toBytes()),
      decodeList(vector.EvaluationElement),
    );
    const batch = await BlindedBatch.create(decodeList(vector.Input));
    const response = multiplyElements(batch.request, PRIVATE_KEY);
    assert.deepEqual(await batch.finalize(PUBLIC_KEY, response), decodeList(vector.Output));
  }
});

test("shared multiplications equal single ones at the extremes of their scalars", async () => {
  const [slicer, element] = [new TimeSlicer(), Point.fromBytes(PUBLIC_KEY)];
  const table = await FixedBase.create(element, slicer);
  for (const scalar of [1n, 31n, 32n, 2n ** 252n - 1n, Point.Fn.ORDER - 1n])
    assert.ok(table.multiply(scalar).equals(element.multiply(scalar)));
  const sum = await computeWeightedSum([element, Point.BASE], [2n ** 128n - 1n, 1n], slicer);
  assert.ok(sum.equals(element.multiply(2n ** 128n - 1n).add(Point.BASE)));
});

test("every batch has new secrets, and weights have 128 random bits", async () => {
  const batches = Array.from({ length: 32 }, () => generateSecrets(INPUTS.length));
  const scalars = batches.flatMap(({ blinds, weights, mask }) => [...blinds, ...weights, mask]);
  assert.equal(new Set(scalars).size, 32 * 5);
  const weights = batches.flatMap(({ weights }) => weights);
  assert.equal(
    weights.reduce((bits, weight) => bits | weight),
    2n ** 128n - 1n,
  );
  const requests = [await BlindedBatch.create(INPUTS), await BlindedBatch.create(INPUTS)];
  assert.equal(
    new Set(requests.flatMap(({ request }) => splitElements(request)).map(bytesToHex)).size,
    6,
  );
});

test("a batch checks only one response", async () => {
  const batch = await BlindedBatch.create(INPUTS);
  await assert.rejects(() => batch.finalize(PUBLIC_KEY, batch.request), /does not verify/);
  const response = multiplyElements(batch.request, PRIVATE_KEY);
  await assert.rejects(() => batch.finalize(PUBLIC_KEY, response), /already checked/);
});

test("a response with any element under another key is refused", async () => {
  for (let subset = 1; subset < 8; subset++) {
    const modify = (element: Uint8Array, index: number) =>
      multiplyElements(element, Uint8Array.of(1 + ((subset >> index) & 1)));
    await assert.rejects(
      () => finalizeModified((elements) => elements.map(modify)),
      /does not verify/,
    );
  }
});

test("errors that cancel in an unweighted sum are refused", async () => {
  const addOffsets = ([first, second, check]: Uint8Array[]) => [
    Point.fromBytes(first).add(Point.BASE).toBytes(),
    Point.fromBytes(second).subtract(Point.BASE).toBytes(),
    check,
  ];
  await assert.rejects(() => finalizeModified(addOffsets), /does not verify/);
});

test("a response has the length of the request", async () => {
  const appendBytes = (count: number) =>
    finalizeModified((elements) => [...elements, new Uint8Array(count)]);
  assert.equal((await appendBytes(0)).length, INPUTS.length);
  for (const count of [1, 32, 63, 64, 65, 96])
    await assert.rejects(() => appendBytes(count), /expected 96/);
  await assert.rejects(() => finalizeModified((elements) => elements.slice(1)), /expected 96/);
});

test("the identity and non-canonical encodings are refused", async () => {
  // With the identity as the key, a response of identities satisfies the equation.
  const identity = new Uint8Array(32);
  await assert.rejects(
    () => finalizeModified((elements) => elements.fill(identity), identity),
    /identity/,
  );
  await assert.rejects(() => finalizeModified((elements) => elements, identity), /identity/);
  for (const index of [0, 1, 2]) {
    const setTopBit = (elements: Uint8Array[]) => {
      elements[index][31] |= 0x80;
      return elements;
    };
    await assert.rejects(() => finalizeModified(setTopBit), { code: "oprf" });
  }
});

test("a hedge has a request only once the response that is being verified has failed", async () => {
  const key = { epoch: 0, publicKey: rfcVectors.pkSm };
  for (const isValid of [true, false]) {
    const buildExchange = await prepareEvaluation(key, INPUTS);
    const first = buildExchange();
    const request = (await first.body) ?? assert.fail("no body");
    const response = isValid ? multiplyElements(request, PRIVATE_KEY) : request;
    const verification = Promise.allSettled([first.decodeBody(response)]);
    const { body } = buildExchange();
    await verification;
    if (isValid) assert.equal(await Promise.race([body, setTimeout(200)]), undefined);
    else assert.notDeepEqual(await body, request);
  }
});
