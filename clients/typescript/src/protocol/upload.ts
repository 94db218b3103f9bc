/** Envelopes, uploads and receipts, as docs/protocol.md specifies them. */

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from "hpke";
import { TimeSlicer } from "../time-slice.js";
import { encodeInteger, hashParts } from "./encoding.js";

const UPLOAD_VERSION = 2;
const HPKE_OVERHEAD_BYTES = 48;
const LENGTH_PREFIX_BYTES = 2;
const STANDARD_UNIT_BYTES = 128;
const COMPACT_UNIT_BYTES = 8;
const MIN_ENVELOPE_COUNT = 8;
export const MAX_ENVELOPE_COUNT = 256;
const MAX_TOTAL_BYTES = 524_288;
/** Up to this size, larger envelopes cost less than those of another class would. */
const MAX_NARROW_SIZE_BYTES = 1024;
/** Each wide class has one envelope for this many of the first class. */
const WIDE_CLASS_DIVISOR = 8;

export interface Upload {
  epoch: number;
  /** One of its reports may be stored already. */
  isRepeat: boolean;
  /** Each with a length prefix. */
  envelopes: Uint8Array;
}

export function createCipherSuite(): CipherSuite {
  return new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM);
}

function getEnvelopeSizeBytes(reportSizeBytes: number, unitBytes: number): number {
  const sizeBytes = HPKE_OVERHEAD_BYTES + LENGTH_PREFIX_BYTES + reportSizeBytes;
  return Math.ceil(sizeBytes / unitBytes) * unitBytes;
}

/** The size classes of one application's uploads. They do not depend on what a client has recorded. */
export class UploadLayout {
  /** Ascending. All but the first are wide. */
  private readonly classSizes: number[];

  constructor(metrics: { reportSizeBytes: number; isCompact?: boolean }[]) {
    const sizes = metrics.map(({ reportSizeBytes, isCompact }) =>
      getEnvelopeSizeBytes(reportSizeBytes, isCompact ? COMPACT_UNIT_BYTES : STANDARD_UNIT_BYTES),
    );
    sizes.sort((left, right) => right - left);
    const medianBytes = sizes[sizes.length >> 1];
    this.classSizes = [sizes[0]];
    for (const size of sizes) {
      if (this.classSizes[0] > Math.max(2 * size, 2 * medianBytes, MAX_NARROW_SIZE_BYTES))
        this.classSizes.unshift(size);
    }
  }

  /** Returns how many of the leading reports fit into one upload. */
  countFittingReports(reportSizesBytes: number[]): number {
    return this.listPaddedCounts(reportSizesBytes).length;
  }

  /**
   * Returns one envelope per report, and padding envelopes. The padding is for `reportSizesBytes`, so
   * an empty report can replace any report without a change of the upload's size.
   */
  async sealEnvelopes(
    envelopeKey: Uint8Array,
    epoch: number,
    reports: Uint8Array[],
    reportSizesBytes = reports.map(({ length }) => length),
  ): Promise<Uint8Array> {
    const paddedCount = this.listPaddedCounts(reportSizesBytes).at(reports.length - 1);
    if (!paddedCount) throw new Error(`${reports.length} reports do not fit into one upload`);
    const suite = createCipherSuite();
    const publicKey = await suite.DeserializePublicKey(envelopeKey);
    const info = concatBytes(utf8ToBytes("asterism-v1 envelope"), encodeInteger(epoch, 4));
    const [envelopes, slicer] = [[] as Uint8Array[], new TimeSlicer()];
    for (const [classIndex, { size, count }] of this.listClasses(paddedCount).entries()) {
      const members = reports.filter(({ length }) => this.findClass(length) === classIndex);
      const prefix = encodeInteger(size, LENGTH_PREFIX_BYTES);
      for (let index = 0; index < count; index++) {
        // A browser may complete these operations without ending the task.
        await slicer.yieldIfDue();
        const report = members.at(index) ?? new Uint8Array();
        const plaintext = new Uint8Array(size - HPKE_OVERHEAD_BYTES);
        plaintext.set(concatBytes(encodeInteger(report.length, LENGTH_PREFIX_BYTES), report));
        const { encapsulatedSecret, ciphertext } = await suite.Seal(publicKey, plaintext, { info });
        envelopes.push(prefix, encapsulatedSecret, ciphertext);
      }
    }
    return concatBytes(...envelopes);
  }

  /** Returns the padded count after each report, until one does not fit. */
  private listPaddedCounts(reportSizesBytes: number[]): number[] {
    // Index 0 counts the reports of all classes.
    const requiredCounts = this.classSizes.map(() => 0);
    const paddedCounts = [];
    for (const sizeBytes of reportSizesBytes) {
      const classIndex = this.findClass(sizeBytes);
      requiredCounts[0]++;
      if (classIndex > 0) requiredCounts[classIndex] += WIDE_CLASS_DIVISOR;
      const paddedCount = this.padCount(Math.max(...requiredCounts));
      let [totalCount, totalBytes] = [0, 0];
      for (const { size, count } of this.listClasses(paddedCount)) {
        totalCount += count;
        totalBytes += count * (LENGTH_PREFIX_BYTES + size);
      }
      if (totalCount > MAX_ENVELOPE_COUNT || totalBytes > MAX_TOTAL_BYTES) break;
      paddedCounts.push(paddedCount);
    }
    return paddedCounts;
  }

  private findClass(reportSizeBytes: number): number {
    return this.classSizes.findIndex((size) => size >= getEnvelopeSizeBytes(reportSizeBytes, 1));
  }

  private listClasses(paddedCount: number): { size: number; count: number }[] {
    const wideCount = Math.floor(paddedCount / WIDE_CLASS_DIVISOR);
    return this.classSizes.map((size, index) => ({ size, count: index ? wideCount : paddedCount }));
  }

  private padCount(count: number): number {
    let powerOfTwo = MIN_ENVELOPE_COUNT;
    while (powerOfTwo < count) powerOfTwo *= 2;
    const step = count <= 16 ? powerOfTwo : powerOfTwo / 16;
    return Math.ceil(count / step) * step;
  }
}

export function encodeUpload({ epoch, isRepeat, envelopes }: Upload): Uint8Array {
  return concatBytes(
    Uint8Array.of(UPLOAD_VERSION, Number(isRepeat)),
    encodeInteger(epoch, 4),
    envelopes,
  );
}

export function computeReceipt({ epoch, envelopes }: Upload): Uint8Array {
  return hashParts(encodeInteger(epoch, 4), envelopes);
}
