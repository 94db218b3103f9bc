/** From verified randomness to the bytes of a report, as docs/protocol.md specifies them. */

import { gcm } from "@noble/ciphers/aes.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { shake128 } from "@noble/hashes/sha3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeInteger, encodeText, hashParts } from "./encoding.js";
import type { Metric } from "./metric.js";

const PROTOCOL_VERSION = 1;
/** 0.105 of the 32-bit draws. */
const SAMPLING_LIMIT = 450_971_566n;
const MODULUS = 2n ** 128n - 159n;
/** The size of field elements, keys, tags and share digests. */
const BLOCK_BYTES = 16;

export interface SealingInput {
  metric: Metric;
  epoch: number;
  slot: number;
  nonce: Uint8Array;
  values: readonly string[];
  /** The OPRF output of each prefix of `values`. */
  randomness: Uint8Array[];
  clientSecret: Uint8Array;
  /** Hexadecimal tags whose share is in an earlier report. */
  sharedTags: readonly string[];
}

export interface Sealed {
  bytes: Uint8Array;
  /** Hexadecimal, one per layer. */
  tags: string[];
  /** Those for which it carries a share. For a metric with one value per epoch, also its ID. */
  newTags: string[];
}

/** Whether the client reports `metric` in the epoch of `clientSecret`. */
export function isSampled(metric: Metric, clientSecret: Uint8Array): boolean {
  if (metric.mode !== "differentially_private") return true;
  const message = concatBytes(utf8ToBytes("asterism-v1 sample"), metric.digest);
  return bytesToNumberBE(hmac(sha256, clientSecret, message).subarray(0, 4)) < SAMPLING_LIMIT;
}

export function sealReport(input: SealingInput): Sealed {
  const { metric, epoch, slot, nonce } = input;
  const header = concatBytes(
    encodeInteger(PROTOCOL_VERSION, 1),
    hexToBytes(metric.id),
    encodeInteger(epoch, 4),
    encodeInteger(slot, 2),
    nonce,
  );
  const newTags = metric.mode === "all_values" ? [] : [metric.id];
  let parentTag: Uint8Array = new Uint8Array(BLOCK_BYTES);
  let shareDigest: Uint8Array = new Uint8Array(BLOCK_BYTES);

  const layers = metric.attributes.map((attribute, index) => {
    const seed = concatBytes(utf8ToBytes("asterism-v1 polynomial"), input.randomness[index]);
    const stream = shake128(seed, { dkLen: BLOCK_BYTES * metric.threshold });
    const secret = encodeInteger(
      bytesToNumberBE(stream.subarray(0, BLOCK_BYTES)) % MODULUS,
      BLOCK_BYTES,
    );
    const value = encodeText(input.values[index]);
    const key = hashToBlock(utf8ToBytes("asterism-v1 key"), secret);
    const tag = hashToBlock(
      utf8ToBytes("asterism-v1 tag"),
      metric.buildContext(epoch),
      parentTag,
      secret,
      value,
    );
    let share: Uint8Array = new Uint8Array(metric.xSizeBytes + BLOCK_BYTES);
    if (!input.sharedTags.includes(bytesToHex(tag))) {
      newTags.push(bytesToHex(tag));
      share = computeShare(stream, input.clientSecret, tag, metric.xSizeBytes);
    }
    shareDigest = hashToBlock(shareDigest, share);
    const cipher = gcm(key, nonce, concatBytes(header, parentTag, tag, shareDigest));
    parentTag = tag;
    return {
      tag,
      share,
      cipher,
      field: attribute.encodeField(input.values[index]),
    };
  });

  const body = layers.reduceRight<Uint8Array>(
    (innerLayer, { tag, share, cipher, field }) =>
      concatBytes(tag, share, cipher.encrypt(concatBytes(field, innerLayer))),
    new Uint8Array(),
  );
  return {
    bytes: concatBytes(header, body),
    tags: layers.map(({ tag }) => bytesToHex(tag)),
    newTags,
  };
}

function computeShare(
  coefficients: Uint8Array,
  clientSecret: Uint8Array,
  tag: Uint8Array,
  xSizeBytes: number,
): Uint8Array {
  const digest = hmac(sha256, clientSecret, concatBytes(utf8ToBytes("asterism-v1 x"), tag));
  const xLimit = xSizeBytes < BLOCK_BYTES ? 256n ** BigInt(xSizeBytes) : MODULUS;
  const x = 1n + (bytesToNumberBE(digest.subarray(0, xSizeBytes)) % (xLimit - 1n));
  const view = new DataView(coefficients.buffer, coefficients.byteOffset, coefficients.length);
  let y = 0n;
  for (let offset = coefficients.length - BLOCK_BYTES; offset >= 0; offset -= BLOCK_BYTES) {
    y = (y * x + (view.getBigUint64(offset) << 64n) + view.getBigUint64(offset + 8)) % MODULUS;
  }
  return concatBytes(encodeInteger(x, xSizeBytes), encodeInteger(y, BLOCK_BYTES));
}

function hashToBlock(...parts: Uint8Array[]): Uint8Array {
  return hashParts(...parts).subarray(0, BLOCK_BYTES);
}
