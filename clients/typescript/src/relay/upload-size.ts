/**
 * Splitting an upload that may be too large for the client's link.
 *
 * After two attempts with an unknown outcome, the reports of a large upload go in uploads of at most
 * half its size. The count is stored with each report, because a short visit ends before the timeout.
 */

import { ClientError } from "../errors.js";
import type { Entry } from "../state-data.js";

/** A smaller upload is never split, because a relay recognizes only a repeat with the same envelopes. */
const MIN_SPLIT_BYTES = 16_384;
/** An upload has at least this many envelopes. */
const MIN_REPORT_COUNT = 8;

export function getUploadLimit([first]: Entry[]): number {
  return first.uploadLimit ?? Infinity;
}

/** Counts an attempt before it starts. Throws if the upload must be split instead. */
export function countUploadAttempt(entries: Entry[], sizeBytes: number): void {
  if (entries.length > getUploadLimit(entries)) {
    const message = `an upload of ${sizeBytes} bytes got no answer twice, and will be split`;
    throw new ClientError("transport", message);
  }
  if (sizeBytes <= MIN_SPLIT_BYTES) return;
  const unansweredCount = (entries[0].unansweredCount ?? 0) + 1;
  const halfCount = Math.max(MIN_REPORT_COUNT, Math.ceil(entries.length / 2));
  const uploadLimit = unansweredCount % 2 === 0 ? halfCount : entries[0].uploadLimit;
  for (const entry of entries) Object.assign(entry, { unansweredCount, uploadLimit });
}

/** Undoes the count of an attempt that was refused. */
export function uncountUploadAttempt(entries: Entry[], sizeBytes: number): void {
  if (sizeBytes <= MIN_SPLIT_BYTES) return;
  const unansweredCount = (entries[0].unansweredCount ?? 1) - 1;
  const uploadLimit = unansweredCount % 2 === 1 ? entries.length : entries[0].uploadLimit;
  for (const entry of entries) Object.assign(entry, { unansweredCount, uploadLimit });
}
