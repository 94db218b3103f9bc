/** The big-endian primitives of the wire format. */

import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export function encodeInteger(value: number | bigint, sizeBytes: number): Uint8Array {
  return numberToBytesBE(value, sizeBytes);
}

/** Returns the UTF-8 of `text` after its 16-bit length. */
export function encodeText(text: string): Uint8Array {
  const bytes = utf8ToBytes(text);
  return concatBytes(encodeInteger(bytes.length, 2), bytes);
}

export function hashParts(...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(...parts));
}
