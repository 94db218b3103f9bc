/**
 * The client side of the RFC 9497 VOPRF, verified by a check element instead of a proof.
 *
 * The request ends with `T = r·G + Σ w_i·B_i`, and the response is accepted if it ends with
 * `r·K + Σ w_i·Z_i`. The mask `r` makes `T` independent of the weights `w_i`, so a server that changes
 * any `Z_i` must guess a weight.
 *
 * An input's element `H` is blinded as `B = H + b·G`, and unblinded as `Z - b·K`, because both products
 * have a fixed base. `B` is uniform as in the RFC. This is safe only because `Z` is verified first.
 */

import { ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ClientError, convertError } from "../errors.js";
import { TimeSlicer } from "../time-slice.js";
import { encodeInteger } from "./encoding.js";
import { computeWeightedSum, FixedBase, Point, WEIGHT_BITS, type Element } from "./multiples.js";

const ELEMENT_SIZE_BYTES = 32;
/** Twice the size of a scalar, so that the reduction has no measurable bias. */
const SCALAR_SOURCE_BYTES = 64;
const HASH_TO_GROUP_TAG = "HashToGroup-OPRFV1-\x01-ristretto255-SHA512";

let generatorTable: Promise<FixedBase> | undefined;

export interface CheckSecrets {
  weights: bigint[];
  mask: bigint;
}

export interface BatchSecrets extends CheckSecrets {
  blinds: bigint[];
}

/** Returns the path and query to which a client sends a batch. */
export function formatEvaluationPath(epoch: number): string {
  return `/v1/epochs/${epoch}/evaluate?proof=none`;
}

/** One request. Each attempt needs a new batch, because equal elements would link the attempts. */
export class BlindedBatch {
  readonly #inputs: Uint8Array[];
  #secrets?: BatchSecrets;

  /** `request` has the blinded elements and the check element. */
  private constructor(
    readonly request: Uint8Array,
    inputs: Uint8Array[],
    secrets: BatchSecrets,
  ) {
    this.#inputs = inputs;
    this.#secrets = secrets;
  }

  static async create(inputs: Uint8Array[]): Promise<BlindedBatch> {
    const [slicer, secrets] = [new TimeSlicer(), generateSecrets(inputs.length)];
    const generator = await getGeneratorTable(slicer);
    const blinded = await slicer.map(inputs, (input, index) =>
      ristretto255_hasher
        .hashToCurve(input, { DST: HASH_TO_GROUP_TAG })
        .add(generator.multiply(secrets.blinds[index])),
    );
    return new BlindedBatch(await buildRequest(blinded, secrets, slicer), inputs, secrets);
  }

  /**
   * Verifies `response`, and returns the 64-byte output of each input.
   * The result of a check depends on the weights, so a second call rejects.
   */
  async finalize(publicKey: Uint8Array, response: Uint8Array): Promise<Uint8Array[]> {
    const [slicer, secrets] = [new TimeSlicer(), this.#secrets];
    if (!secrets) throw new ClientError("oprf", "batch has already checked a response");
    this.#secrets = undefined;
    const expectedBytes = this.request.length;
    if (response.length !== expectedBytes) {
      throw new ClientError(
        "oprf",
        `evaluation has ${response.length} bytes, expected ${expectedBytes}`,
      );
    }
    try {
      const key = await FixedBase.create(decodeElement(publicKey), slicer);
      const evaluated = await verifyResponse(response, key, secrets, slicer);
      return await slicer.map(this.#inputs, (input, index) =>
        hashOutput(input, evaluated[index].subtract(key.multiply(secrets.blinds[index]))),
      );
    } catch (error) {
      throw convertError("oprf", "evaluation is invalid", error);
    }
  }
}

/** Returns the encoding of `blinded` and of their check element. */
export async function buildRequest(
  blinded: Element[],
  { weights, mask }: CheckSecrets,
  slicer: TimeSlicer,
): Promise<Uint8Array> {
  const sum = await computeWeightedSum(blinded, weights, slicer);
  const check = sum.add((await getGeneratorTable(slicer)).multiply(mask));
  return concatBytes(...(await slicer.map([...blinded, check], (element) => element.toBytes())));
}

/** Returns the evaluated elements of a response that has the length of its request. */
export async function verifyResponse(
  response: Uint8Array,
  key: FixedBase,
  { weights, mask }: CheckSecrets,
  slicer: TimeSlicer,
): Promise<Element[]> {
  const readElement = (index: number) =>
    decodeElement(response.subarray(index * ELEMENT_SIZE_BYTES, (index + 1) * ELEMENT_SIZE_BYTES));
  const evaluated = await slicer.map(weights, (_, index) => readElement(index));
  const check = readElement(weights.length);
  const sum = await computeWeightedSum(evaluated, weights, slicer);
  if (!sum.add(key.multiply(mask)).equals(check))
    throw new Error("check element does not verify under the public key");
  return evaluated;
}

export function validatePublicKey(hex: string): void {
  try {
    decodeElement(hexToBytes(hex));
  } catch (error) {
    throw convertError("oprf", "public key is invalid", error);
  }
}

export function generateSecrets(inputCount: number): BatchSecrets {
  const generateScalars = (sizeBytes: number) =>
    Array.from({ length: inputCount }, () => generateNonzeroScalar(sizeBytes));
  return {
    blinds: generateScalars(SCALAR_SOURCE_BYTES),
    weights: generateScalars(WEIGHT_BITS / 8),
    mask: generateNonzeroScalar(SCALAR_SOURCE_BYTES),
  };
}

function generateNonzeroScalar(sizeBytes: number): bigint {
  const scalar = Point.Fn.create(bytesToNumberLE(randomBytes(sizeBytes)));
  return scalar || generateNonzeroScalar(sizeBytes);
}

function getGeneratorTable(slicer: TimeSlicer): Promise<FixedBase> {
  return (generatorTable ??= FixedBase.create(Point.BASE, slicer));
}

/** The last step of the RFC's `Finalize`. */
function hashOutput(input: Uint8Array, unblinded: Element): Uint8Array {
  const parts = [input, unblinded.toBytes()].flatMap((part) => [
    encodeInteger(part.length, 2),
    part,
  ]);
  return sha512(concatBytes(...parts, utf8ToBytes("Finalize")));
}

function decodeElement(bytes: Uint8Array): Element {
  const element = Point.fromBytes(bytes);
  if (element.is0()) throw new Error("identity element");
  return element;
}
