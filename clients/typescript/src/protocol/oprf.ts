/**
 * The client side of the RFC 9497 VOPRF, verified by a check element instead of a proof.
 *
 * The request ends with `T = r·G + Σ w_i·B_i`, and the response is accepted if it ends with
 * `r·K + Σ w_i·Z_i`. The mask `r` makes `T` independent of the weights `w_i`, so a server that changes
 * any `Z_i` must guess a weight.
 */

import { ristretto255, ristretto255_oprf } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { ClientError, convertError } from "../errors.js";

const ELEMENT_SIZE_BYTES = 32;
const WEIGHT_SIZE_BYTES = 16;
/** Twice the size of a scalar, so that the reduction has no measurable bias. */
const MASK_SOURCE_BYTES = 64;

const { Point } = ristretto255;
type Element = InstanceType<typeof Point>;

export interface BatchSecrets {
  items: { blind: Uint8Array; blinded: Uint8Array; weight: bigint }[];
  mask: bigint;
}

/** Returns the path and query to which a client sends a batch. */
export function formatEvaluationPath(epoch: number): string {
  return `/v1/epochs/${epoch}/evaluate?proof=none`;
}

/** One request. Each attempt needs a new batch, because equal elements would link the attempts. */
export class BlindedBatch {
  /** The blinded elements and the check element. */
  readonly request: Uint8Array;
  readonly #inputs: Uint8Array[];
  #secrets?: BatchSecrets;

  /** Only test vectors pass `secrets`. */
  constructor(inputs: Uint8Array[], secrets = generateSecrets(inputs)) {
    const blinded = secrets.items.map((item) => item.blinded);
    const check = computeCheck(secrets, blinded.map(decodeElement), Point.BASE);
    this.request = concatBytes(...blinded, check.toBytes());
    this.#inputs = inputs;
    this.#secrets = secrets;
  }

  /**
   * Verifies `response`, and returns the 64-byte output of each input.
   * The result of a check depends on the weights, so a second call throws.
   */
  finalize(publicKey: Uint8Array, response: Uint8Array): Uint8Array[] {
    const secrets = this.#secrets;
    if (!secrets) throw new ClientError("oprf", "batch has already checked a response");
    this.#secrets = undefined;
    const expectedBytes = this.request.length;
    if (response.length !== expectedBytes) {
      throw new ClientError(
        "oprf",
        `evaluation has ${response.length} bytes, expected ${expectedBytes}`,
      );
    }
    const getElement = (index: number) =>
      response.subarray(index * ELEMENT_SIZE_BYTES, (index + 1) * ELEMENT_SIZE_BYTES);
    try {
      const evaluated = this.#inputs.map((_, index) => decodeElement(getElement(index)));
      const check = decodeElement(getElement(evaluated.length));
      if (!computeCheck(secrets, evaluated, decodeElement(publicKey)).equals(check)) {
        throw new Error("check element does not verify under the public key");
      }
      // `Finalize` differs between the RFC's base mode and its verifiable mode only by the proof.
      return this.#inputs.map((input, index) =>
        ristretto255_oprf.oprf.finalize(input, secrets.items[index].blind, getElement(index)),
      );
    } catch (error) {
      throw convertError("oprf", "evaluation is invalid", error);
    }
  }
}

export function validatePublicKey(hex: string): void {
  try {
    decodeElement(hexToBytes(hex));
  } catch (error) {
    throw convertError("oprf", "public key is invalid", error);
  }
}

export function generateSecrets(inputs: Uint8Array[]): BatchSecrets {
  const items = inputs.map((input) => ({
    ...ristretto255_oprf.voprf.blind(input),
    weight: generateNonzeroScalar(WEIGHT_SIZE_BYTES),
  }));
  return { items, mask: generateNonzeroScalar(MASK_SOURCE_BYTES) };
}

function generateNonzeroScalar(sizeBytes: number): bigint {
  const scalar = Point.Fn.create(bytesToNumberLE(randomBytes(sizeBytes)));
  return scalar || generateNonzeroScalar(sizeBytes);
}

/** `multiply` runs the same group operations for every scalar. `bigint` guarantees no more. */
function computeCheck({ items, mask }: BatchSecrets, elements: Element[], base: Element): Element {
  const terms = elements.map((element, index) => element.multiply(items[index].weight));
  return terms.reduce((sum, term) => sum.add(term), base.multiply(mask));
}

function decodeElement(bytes: Uint8Array): Element {
  const element = Point.fromBytes(bytes);
  if (element.is0()) throw new Error("identity element");
  return element;
}
