/**
 * Single values that are not worth a write.
 *
 * Applications record a single value at each start, although an epoch takes only the first. A
 * measurement is *redundant* if the pinned epoch has its metric's value, and the local clock is still in
 * that epoch. Another instance could only drop it, because a stored single value never counts in an
 * epoch after that of its recording time. So it is not stored. It does stay in memory: if the clock is
 * behind, this instance's next session finds that it is the first value of a new epoch.
 */

import type { Entry, StateData } from "./state-data.js";

/** The redundant entries of one instance, which take part in each of its transactions. */
export class RedundantEntries {
  /** With `StateData.enableCount` at the recording, which reveals another tab's opt-out. */
  private readonly entries = new Map<string, { entry: Entry; enableCount?: number }>();

  get size(): number {
    return this.entries.size;
  }

  addEntry(entry: Entry, enableCount: number | undefined): void {
    this.entries.set(entry.id, { entry, enableCount });
  }

  /** Removes the oldest entry of a metric, if it has one. */
  evictEntry(metricId: string): void {
    for (const [id, { entry }] of this.entries) {
      if (entry.metricId !== metricId) continue;
      this.entries.delete(id);
      return;
    }
  }

  /** Inserts copies into `data`, and returns the IDs for `extractEntries`. */
  insertEntries(data: StateData): string[] {
    const storedIds = new Set(data.entries.map(({ id }) => id));
    for (const { entry, enableCount } of [...this.entries.values()].reverse()) {
      if (data.isDisabled || data.enableCount !== enableCount || storedIds.has(entry.id)) continue;
      // A waiting entry of the same metric was recorded later.
      const index = data.entries.findIndex(
        ({ metricId, epoch }) => metricId === entry.metricId && epoch === undefined,
      );
      data.entries.splice(index < 0 ? data.entries.length : index, 0, { ...entry });
    }
    return [...this.entries.keys()];
  }

  /** Removes the redundant entries from `data`. Call the result once `data` is durable. */
  extractEntries(data: StateData, insertedIds: string[]): () => void {
    const remaining = new Map(
      data.entries.filter(({ isRedundant }) => isRedundant).map((entry) => [entry.id, entry]),
    );
    data.entries = data.entries.filter(({ isRedundant }) => !isRedundant);
    return () => {
      for (const id of insertedIds) if (!remaining.delete(id)) this.entries.delete(id);
      for (const entry of remaining.values()) this.addEntry(entry, data.enableCount);
    };
  }
}
