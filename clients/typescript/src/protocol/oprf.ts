/** The client side of the RFC 9497 VOPRF, in the framing of the randomness service. */

import { ristretto255, ristretto255_oprf } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { ClientError, convertError } from "../errors.js";

const ELEMENT_SIZE_BYTES = 32;
const PROOF_SIZE_BYTES = 64;

export interface BlindedInput {
  input: Uint8Array;
  blind: Uint8Array;
  blinded: Uint8Array;
}

export function blindInput(input: Uint8Array): BlindedInput {
  return { input, ...ristretto255_oprf.voprf.blind(input) };
}

export function encodeBatch(batch: BlindedInput[]): Uint8Array {
  return concatBytes(...batch.map(({ blinded }) => blinded));
}

/** Verifies the proof in `response`, and returns the 64-byte output of each input. */
export function finalizeBatch(
  batch: BlindedInput[],
  publicKey: Uint8Array,
  response: Uint8Array,
): Uint8Array[] {
  const expectedBytes = batch.length * ELEMENT_SIZE_BYTES + PROOF_SIZE_BYTES;
  if (response.length !== expectedBytes) {
    throw new ClientError(
      "oprf",
      `evaluation has ${response.length} bytes, expected ${expectedBytes}`,
    );
  }
  const items = batch.map((item, index) => ({
    ...item,
    evaluated: response.subarray(index * ELEMENT_SIZE_BYTES, (index + 1) * ELEMENT_SIZE_BYTES),
  }));
  try {
    return ristretto255_oprf.voprf.finalizeBatch(
      items,
      publicKey,
      response.subarray(-PROOF_SIZE_BYTES),
    );
  } catch (error) {
    throw convertError("oprf", "evaluation is invalid", error);
  }
}

export function validatePublicKey(hex: string): void {
  try {
    if (ristretto255.Point.fromHex(hex).is0()) throw new Error("identity element");
  } catch (error) {
    throw convertError("oprf", "public key is invalid", error);
  }
}
