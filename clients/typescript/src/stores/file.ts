/**
 * The store for Node, which has no file locks. An update is a compare-and-swap instead: it reads
 * `state.N` and hard-links its result as `state.N+1`, which fails if another process was first.
 *
 * Old generations are removed, so a paused writer could find its target name free again. To prevent
 * that, a writer creates its temporary file before it reads, and a successful writer removes all
 * temporary files before any generation.
 */

import { randomUUID } from "node:crypto";
import { link, mkdir, open, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { StateStore } from "./store.js";
import { WritePriority } from "./write-priority.js";

const TEMPORARY_PREFIX = "state.temporary-";
/** Created after the first state, so that a missing state is not mistaken for a new store. */
const MARKER_NAME = "initialized";
/**
 * The Rust client, which the other languages share, has files of its own. One user must not report
 * with both. So a client that finds the other's files takes the directory over with a marker, and
 * treats a missing state of its own as lost. The other client then refuses the directory.
 */
const FOREIGN_LOCK_NAME = "lock";
/** A store has its state, or the marker of a new one. */
const FOREIGN_STATE_NAMES = ["state", "new"];
/** The takeover removes these, because no opt-out could erase their values and secrets. */
const FOREIGN_DATA_NAMES = ["state", "state.tmp"];
const OWN_TAKEOVER_NAME = "taken-over-by-typescript";
const FOREIGN_TAKEOVER_NAME = "taken-over-by-rust";
const MAX_ATTEMPT_COUNT = 1000;

/** A file of mode 0600 on a local file system with hard links. Processes can share it. */
export class FileStore implements StateStore {
  private readonly directory: string;
  private previousOperation: Promise<unknown> = Promise.resolve();

  /** @param directory The profile's directory. It is created if needed. */
  constructor(directory: string) {
    this.directory = resolve(directory);
  }

  async readState(): Promise<string | undefined> {
    return (await this.runOperation(() => this.readLatestGeneration())).state;
  }

  async updateState(transform: (state: string | undefined) => string): Promise<void> {
    const priority = new WritePriority(this.directory);
    const update = this.runOperation(async () => {
      await priority.waitForTurn();
      const generation = await this.commitGeneration(transform);
      await priority.releasePriority();
      await syncDirectory(this.directory);
      // An update that changes nothing also completes the work of a writer that was killed.
      const names = await readdir(this.directory);
      if (generation > 0 && !names.includes(MARKER_NAME))
        await writeFile(join(this.directory, MARKER_NAME), "", { flag: "a", mode: 0o600 });
      await this.removeObsoleteFiles(names, generation);
    });
    await update.finally(() => priority.releasePriority());
  }

  /** Serializes this instance's operations, and repeats one that conflicts with another process. */
  private runOperation<T>(operation: () => Promise<T>): Promise<T> {
    const result = this.previousOperation.then(async () => {
      await createDirectory(this.directory);
      for (let attemptCount = 1; ; attemptCount++) {
        try {
          return await operation();
        } catch (error) {
          const isConflict = ["ENOENT", "EEXIST"].includes((error as { code?: string }).code ?? "");
          if (!isConflict || attemptCount === MAX_ATTEMPT_COUNT) throw error;
        }
      }
    });
    this.previousOperation = result.catch(() => undefined);
    return result;
  }

  /** Returns the generation that holds the result. */
  private async commitGeneration(
    transform: (state: string | undefined) => string,
  ): Promise<number> {
    const temporaryPath = join(this.directory, TEMPORARY_PREFIX + randomUUID());
    const file = await open(temporaryPath, "wx", 0o600);
    try {
      const { generation, state: previous } = await this.readLatestGeneration();
      const state = transform(previous);
      if (state === previous) return generation;
      await file.writeFile(state);
      await file.sync();
      await link(temporaryPath, join(this.directory, `state.${generation + 1}`));
      return generation + 1;
    } finally {
      await file.close();
      await rm(temporaryPath, { force: true });
    }
  }

  private async readLatestGeneration(): Promise<{ generation: number; state?: string }> {
    const names = await readdir(this.directory);
    const generation = Math.max(0, ...names.map((name) => parseGeneration(name) ?? 0));
    const hasForeignFiles = await this.takeOverDirectory(names);
    if (generation === 0)
      return { generation, state: hasForeignFiles || names.includes(MARKER_NAME) ? "" : undefined };
    return {
      generation,
      state: await readFile(join(this.directory, `state.${generation}`), "utf8"),
    };
  }

  /** Returns whether the Rust client has used the directory, whose entries are `names`. */
  private async takeOverDirectory(names: string[]): Promise<boolean> {
    if (names.includes(FOREIGN_TAKEOVER_NAME))
      throw new Error(
        `a client in another language has taken over ${this.directory}, and a user must report with only one`,
      );
    if (!names.includes(OWN_TAKEOVER_NAME)) {
      const hasForeignState = FOREIGN_STATE_NAMES.some((name) => names.includes(name));
      if (!hasForeignState || !names.includes(FOREIGN_LOCK_NAME)) return false;
      await writeFile(join(this.directory, OWN_TAKEOVER_NAME), "", { flag: "a", mode: 0o600 });
      await syncDirectory(this.directory);
    }
    for (const name of FOREIGN_DATA_NAMES.filter((name) => names.includes(name))) {
      await rm(join(this.directory, name), { force: true });
      await syncDirectory(this.directory);
    }
    return true;
  }

  private async removeObsoleteFiles(names: string[], generation: number): Promise<void> {
    const temporaryNames = names.filter((name) => name.startsWith(TEMPORARY_PREFIX));
    const oldNames = names.filter((name) => (parseGeneration(name) ?? Infinity) < generation);
    if (oldNames.length === 0) return;
    for (const name of [...temporaryNames, ...oldNames]) {
      await rm(join(this.directory, name), { force: true });
    }
    // Otherwise a power loss could bring back the values that an opt-out has erased.
    await syncDirectory(this.directory);
  }
}

function parseGeneration(name: string): number | undefined {
  const match = /^state\.(\d+)$/.exec(name);
  return match ? Number(match[1]) : undefined;
}

async function createDirectory(directory: string): Promise<void> {
  const outermostPath = await mkdir(directory, { recursive: true, mode: 0o700 });
  if (outermostPath === undefined) return;
  for (let path = directory; path.length >= outermostPath.length; path = dirname(path)) {
    await syncDirectory(dirname(path));
  }
}

async function syncDirectory(path: string): Promise<void> {
  // Windows refuses to flush a directory handle.
  if (process.platform === "win32") return;
  const directory = await open(path);
  await directory.sync().finally(() => directory.close());
}
