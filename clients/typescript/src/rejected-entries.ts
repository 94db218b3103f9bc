/**
 * The entries of calls of `record` that have rejected, although their write may have taken effect.
 *
 * The client retracts such an entry. If that write fails too, another process can send the entry first.
 * It then stands in for the application's retry, which would otherwise count a second time.
 */

import type { Entry, StateData } from "./state-data.js";
import { isSealed } from "./state.js";

/** An equal call after this time is taken for a new measurement. */
const MAX_RETRY_DELAY_MS = 3_600_000;
const MAX_RETRACTED_ID_COUNT = 256;

interface RejectedEntry {
  /** See `formatKey`. It is present once the store has shown the entry. */
  key?: string;
  enableCount?: number;
  rejectedMs: number;
  /** Another process has sealed it. */
  isSent?: boolean;
  /** The call for which it stands in. */
  retry?: object;
}

export class RejectedEntries {
  private readonly entries = new Map<string, RejectedEntry>();

  addEntries(ids: string[], nowMs: number): void {
    for (const [id, entry] of this.entries) if (!isRecent(entry, nowMs)) this.entries.delete(id);
    for (const id of ids) this.entries.set(id, { rejectedMs: nowMs });
  }

  /** Precedes the retraction of `ids` from `data`. */
  observeRetraction(data: StateData, ids: string[]): void {
    for (const id of ids) {
      const [rejected, stored] = [this.entries.get(id), data.entries.find((own) => own.id === id)];
      if (!rejected) continue;
      if (!stored) {
        const wasErased = data.isDisabled || data.enableCount !== rejected.enableCount;
        const wasRetracted = data.retractedIds?.includes(id) ?? false;
        rejected.isSent ||= rejected.key !== undefined && !wasErased && !wasRetracted;
        continue;
      }
      const values = stored.report?.values ?? stored.values;
      rejected.key = formatKey({ metricId: stored.metricId, values });
      [rejected.enableCount, rejected.isSent] = [data.enableCount, isSealed(stored)];
      // A retraction can take effect although it fails, and must not look like a delivery.
      if (!rejected.isSent)
        data.retractedIds = [...(data.retractedIds ?? []), id].slice(-MAX_RETRACTED_ID_COUNT);
    }
  }

  /** Returns whether a sent entry stands in for `measurement` of the call `retry`. */
  claimEntry(
    retry: object,
    measurement: Pick<Entry, "metricId" | "values">,
    nowMs: number,
  ): boolean {
    const entry = [...this.entries.values()].find(
      (own) =>
        own.isSent && !own.retry && own.key === formatKey(measurement) && isRecent(own, nowMs),
    );
    if (entry) entry.retry = retry;
    return entry !== undefined;
  }

  /** For a call that has failed, or whose transaction is repeated. */
  releaseEntries(retry: object): void {
    for (const entry of this.entries.values()) if (entry.retry === retry) entry.retry = undefined;
  }
}

function formatKey({ metricId, values }: Pick<Entry, "metricId" | "values">): string {
  return JSON.stringify([metricId, values]);
}

function isRecent({ rejectedMs }: RejectedEntry, nowMs: number): boolean {
  return Math.abs(nowMs - rejectedMs) <= MAX_RETRY_DELAY_MS;
}
