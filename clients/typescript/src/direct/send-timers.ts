/** When each report is sent on a path without mixing, where the client supplies the delay. */

import type { Config } from "../config.js";
import { drawInteger } from "../random.js";
import type { Entry } from "../state-data.js";
import { getAttemptCount, getDueMs, isOverdue, leaseEntry, setTimer } from "../entry-timers.js";

/** Each miss divides the bound of the next delay by 10: by default 600 s, 60 s, then 6 s. */
const MAX_MISSED_COUNT = 2;

/** The timers of the ready `entries` at `nowMs`, within one transition of the state. */
export class SendTimers {
  /** The first entry of each metric. The others wait for it, because it may carry their shares. */
  private readonly heads = new Set<Entry>();
  /** By metric. */
  private readonly queues = new Map<string, Entry[]>();

  constructor(
    private readonly config: Config,
    private readonly entries: Entry[],
    private readonly nowMs: number,
  ) {
    for (const entry of entries) {
      if (this.queues.get(entry.metricId)?.push(entry)) continue;
      this.queues.set(entry.metricId, [entry]);
      this.heads.add(entry);
    }
  }

  /**
   * Shortens the delays that the application was not running long enough to finish. Only timers that
   * expired before `passStartMs` count, or a slow server could make reports arrive together.
   */
  countMisses(passStartMs: number): void {
    const isMissed = (entry: Entry) => isOverdue(entry, passStartMs);
    const firstMissed = [...this.heads].find(isMissed);
    if (!firstMissed) return;
    for (const entry of this.entries.filter(isMissed)) {
      entry.missedCount = Math.min((entry.missedCount ?? 0) + 1, MAX_MISSED_COUNT);
      if (entry !== firstMissed) this.drawDelay(entry);
    }
  }

  /** Of the entries that became due during one wait, all but the first draw again. */
  spreadDueEntries(): void {
    const dueEntries = [...this.heads].filter((entry) => getDueMs(entry) < this.nowMs);
    dueEntries.sort((left, right) => getDueMs(left) - getDueMs(right));
    for (const entry of dueEntries.slice(1)) this.drawDelay(entry);
  }

  /** Draws a delay for each entry whose timer is absent, invalid or before `pauseEndMs`. */
  startTimers(pauseEndMs: number): void {
    const { nowMs } = this;
    // Overdue reports would arrive together, so only one keeps its timer.
    const overdueHeads = [...this.heads].filter((entry) => isOverdue(entry, nowMs)).slice(1);
    for (const entry of this.entries) {
      const dueMs = entry.timer?.dueMs ?? -Infinity;
      if (nowMs < pauseEndMs && dueMs < pauseEndMs) {
        this.drawDelay(entry, pauseEndMs - nowMs);
      } else if (
        !entry.timer ||
        nowMs < entry.timer.startMs ||
        overdueHeads.includes(entry) ||
        // It would follow its predecessor at once.
        (dueMs < nowMs && !this.heads.has(entry))
      ) {
        this.drawDelay(entry);
      }
    }
    for (const queue of this.queues.values()) sortTimers(queue);
  }

  /** Returns the entry that has been due for longest, and defers it for the other tabs. */
  leaseDueEntry(excludedIds: Set<string>): Entry | undefined {
    const entry = [...this.heads]
      .filter((entry) => getDueMs(entry) <= this.nowMs && !excludedIds.has(entry.id))
      .sort((left, right) => getDueMs(left) - getDueMs(right))
      .at(0);
    if (entry) leaseEntry(entry, this.nowMs);
    return entry;
  }

  getNextDueMs(): number {
    return Math.min(...[...this.heads].map(getDueMs));
  }

  private drawDelay(entry: Entry, offsetMs = 0): void {
    const maxDelayMs = this.config.maxSendDelayMs / 10 ** (entry.missedCount ?? 0);
    setTimer(entry, this.nowMs, offsetMs + drawInteger(maxDelayMs));
  }
}

/**
 * The reports of a metric leave in order, so the earliest timer goes to the first. Otherwise each
 * would wait for its predecessor and draw again. A report that was attempted keeps its backoff.
 */
function sortTimers(queue: Entry[]): void {
  const entries = queue.filter((entry) => getAttemptCount(entry) === 0);
  const sorted = [...entries].sort((left, right) => getDueMs(left) - getDueMs(right));
  for (const [index, timer] of sorted.map(({ timer }) => timer).entries())
    entries[index].timer = timer;
}
