/** Decryption of a report whose values are known. */

import { gcm } from "@noble/ciphers/aes.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { shake128 } from "@noble/hashes/sha3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, hashParts } from "../../src/protocol/encoding.js";
import type { Metric } from "../../src/protocol/metric.js";

/** Returns whether each layer of `report` opens under the key from its `randomness`, and has its value. */
export function openReport(
  metric: Metric,
  report: Buffer,
  values: string[],
  randomness: Uint8Array[],
): boolean {
  const header = report.subarray(0, 27);
  let layer: Uint8Array = report.subarray(27);
  let [parentTag, digest]: Uint8Array[] = [new Uint8Array(16), new Uint8Array(16)];
  return metric.attributes.every((attribute, index) => {
    const seed = concatBytes(utf8ToBytes("asterism-v1 polynomial"), randomness[index]);
    const secret = bytesToNumberBE(shake128(seed, { dkLen: 16 })) % (2n ** 128n - 159n);
    const key = hashParts(utf8ToBytes("asterism-v1 key"), encodeInteger(secret, 16));
    const [tag, shareEnd] = [layer.subarray(0, 16), 32 + metric.xSizeBytes];
    digest = hashParts(digest, layer.subarray(16, shareEnd)).subarray(0, 16);
    const aad = concatBytes(header, parentTag, tag, digest);
    try {
      layer = gcm(key.subarray(0, 16), header.subarray(15), aad).decrypt(layer.subarray(shareEnd));
    } catch {
      return false;
    }
    const field = layer.subarray(0, attribute.fieldSizeBytes);
    [layer, parentTag] = [layer.subarray(field.length), tag];
    return Buffer.from(field).equals(attribute.encodeField(values[index]));
  });
}
