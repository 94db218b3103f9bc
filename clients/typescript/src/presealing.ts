/**
 * Reports that are sealed before their transaction, which cannot yield the thread.
 *
 * Nothing of such a report has left the memory. The transaction uses it only if sealing again would
 * give the same report but for its nonce.
 */

import { bytesToHex } from "@noble/hashes/utils.js";
import { sealReport, type Sealed, type SealingInput } from "./protocol/seal.js";

export class PresealedReports {
  private readonly reports = new Map<string, { context: string; sealed: Sealed }>();

  /** `getRandomness` is called only if the entry has no usable report yet. */
  sealEntry(
    entryId: string,
    input: Omit<SealingInput, "randomness">,
    getRandomness: () => Uint8Array[],
  ): Sealed {
    const context = [input.epoch, input.slot, bytesToHex(input.clientSecret)].join();
    const earlier = this.reports.get(entryId);
    if (earlier?.context === context) {
      const { tags, newTags } = earlier.sealed;
      if (tags.every((tag) => newTags.includes(tag) !== input.sharedTags.includes(tag)))
        return earlier.sealed;
    }
    const sealed = sealReport({ ...input, randomness: getRandomness() });
    this.reports.set(entryId, { context, sealed });
    return sealed;
  }
}
