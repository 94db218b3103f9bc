/**
 * Fairness among the writers of a `FileStore`. A slow update would lose every compare-and-swap against
 * a frequent writer, so after some conflicts it creates a file, for whose removal the others wait.
 * The file is only advisory: updates are atomic without it.
 */

import { access, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const FILE_NAME = "priority";
const MIN_CONFLICT_COUNT = 2;
const POLL_INTERVAL_MS = 10;
/** A writer that keeps the priority for longer may be paused or dead. */
const TIMEOUT_MS = 5000;

/** The priority of one update. */
export class WritePriority {
  private readonly path: string;
  private attemptCount = 0;
  private isOwner = false;

  constructor(directory: string) {
    this.path = join(directory, FILE_NAME);
  }

  /** Resolves when the update's next attempt may start. */
  async waitForTurn(): Promise<void> {
    if (!this.isOwner) await this.waitForRemoval();
    if (this.attemptCount++ < MIN_CONFLICT_COUNT) return;
    const creation = writeFile(this.path, "", { flag: "wx", mode: 0o600 });
    if (await isFulfilled(creation)) this.isOwner = true;
  }

  async releasePriority(): Promise<void> {
    if (this.isOwner) await isFulfilled(rm(this.path));
    this.isOwner = false;
  }

  private async waitForRemoval(): Promise<void> {
    const deadlineMs = performance.now() + TIMEOUT_MS;
    while (await isFulfilled(access(this.path))) {
      if (performance.now() >= deadlineMs) return rm(this.path, { force: true });
      await setTimeout(POLL_INTERVAL_MS);
    }
  }
}

function isFulfilled(promise: Promise<unknown>): Promise<boolean> {
  return promise.then(
    () => true,
    () => false,
  );
}
