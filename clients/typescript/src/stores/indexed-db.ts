import { drawInteger } from "../random.js";
import { readMarker, writeMarker, type Marker } from "./generation-marker.js";
import type { StateStore } from "./store.js";

const DATABASE_VERSION = 1;
const OBJECT_STORE_NAME = "client";
const STATE_KEY = "state";
/** Exists from the creation of the database to its first state. Without either, the state is lost. */
const NEW_STORE_KEY = "new";
/** Increases with each change of the state. Releases up to 0.3.0 leave it unchanged. */
const GENERATION_KEY = "generation";
/** A random number that tells a rollback of this database from a new one. It comes with the first change. */
const ID_KEY = "id";
/** The time of the first failure to read the state since its latest update. */
const UNREADABLE_SINCE_KEY = "unreadable-since";
/** Turns a state that is older than the marker into damaged text, of which only an opt-out is kept. */
const OUTDATED_PREFIX = "outdated:";
const READ_ATTEMPT_COUNT = 3;
const READ_RETRY_DELAY_MS = 500;
/** Chromium reports a truncated blob file like a transient failure, so only its duration tells them apart. */
const MAX_UNREADABLE_MS = 86_400_000;

/** The store for pages, workers and extensions. Any number of tabs can share it. */
export class IndexedDbStore implements StateStore {
  readonly lockName: string;
  private readonly markerName: string;
  /** The marker as this instance has last read or written it. */
  private marker?: Promise<Marker>;
  /** What this instance has last found in the database. It shows a rollback without the Cache API. */
  private latest?: { id: number; generation: number };

  /** @param databaseName Use one name for each cluster to which the origin reports. */
  constructor(private readonly databaseName = "asterism") {
    this.lockName = `asterism-sender:${databaseName}`;
    this.markerName = `asterism-store:${databaseName}`;
  }

  readState(): Promise<string | undefined> {
    return this.runTransaction();
  }

  async updateState(transform: (state: string | undefined) => string): Promise<void> {
    await this.runTransaction(transform);
  }

  /** Opens a connection each time, because browsers close those of suspended pages. */
  private async runTransaction(
    transform?: (state: string | undefined) => string,
    { hasReloadedMarker = false, attemptCount = 1 } = {},
  ): Promise<string | undefined> {
    // Read before the transaction, so that another tab's later write is not taken for a loss.
    this.marker ??= readMarker(this.markerName).catch((error: unknown) => {
      this.marker = undefined;
      throw error;
    });
    const { generation: markedGeneration, isUnconfirmed } = await this.marker;
    const { latest } = this;
    const opening = indexedDB.open(this.databaseName, DATABASE_VERSION);
    let creation: IDBTransaction | null | undefined;
    opening.onupgradeneeded = (event: IDBVersionChangeEvent & { dataLoss?: string }) => {
      creation = opening.transaction;
      const objectStore = opening.result.createObjectStore(OBJECT_STORE_NAME);
      // After damage, Chromium deletes the origin's databases, and sets `dataLoss` for the first open.
      if (event.dataLoss !== "total") objectStore.put(true, NEW_STORE_KEY);
    };
    const database = await waitForRequest(opening).catch((error: unknown) => {
      // The request only says that the transaction was aborted.
      throw creation?.error ?? error;
    });
    // A deletion waits for this connection, and a nested call waits for the deletion.
    database.onversionchange = () => database.close();
    try {
      // With the default durability, a power loss could undo a secret whose share was already sent.
      const transaction = database.transaction(
        OBJECT_STORE_NAME,
        transform ? "readwrite" : "readonly",
        { durability: "strict" },
      );
      const objectStore = transaction.objectStore(OBJECT_STORE_NAME);
      const [generation = 0, unreadableSinceMs, storedId] = await readMetadata(objectStore);
      let stored: unknown;
      try {
        stored = await waitForRequest<unknown>(objectStore.get(STATE_KEY));
      } catch (error) {
        if (!isBlobError(error)) throw error;
        if (attemptCount < READ_ATTEMPT_COUNT) {
          await new Promise((resolve) => setTimeout(resolve, READ_RETRY_DELAY_MS));
          return await this.runTransaction(transform, { attemptCount: attemptCount + 1 });
        }
        // Chromium has aborted the transaction.
        await repairState(database, generation, error);
        return await this.runTransaction(transform);
      }
      const isNew =
        stored === undefined && (await waitForRequest(objectStore.count(NEW_STORE_KEY))) > 0;
      const seenGeneration =
        latest && !isNew && (storedId ?? latest.id) === latest.id ? latest.generation : 0;
      const isLost =
        generation < seenGeneration ||
        (markedGeneration !== undefined &&
          (isNew || (!isUnconfirmed && generation < markedGeneration)));
      if ((isNew || isLost) && !hasReloadedMarker) {
        this.marker = undefined;
        return await this.runTransaction(transform, { hasReloadedMarker: true });
      }
      const text = typeof stored === "string" ? stored : "";
      const previous = isLost ? text && OUTDATED_PREFIX + text : isNew ? undefined : text;
      if (!isLost) this.observeGeneration(storedId, generation);
      if (!transform) return previous;
      const state = transform(previous);
      let [nextGeneration, id] = [generation, storedId];
      if (state !== previous) {
        nextGeneration = Math.max(generation, seenGeneration, markedGeneration ?? 0) + 1;
        if (id === undefined) objectStore.put((id = drawInteger(2 ** 31)), ID_KEY);
        objectStore.put(state, STATE_KEY);
        objectStore.put(nextGeneration, GENERATION_KEY);
      }
      if (isNew) objectStore.delete(NEW_STORE_KEY);
      if (unreadableSinceMs !== undefined) objectStore.delete(UNREADABLE_SINCE_KEY);
      await waitForCommit(transaction);
      this.observeGeneration(id, nextGeneration);
      if (nextGeneration > (markedGeneration ?? -1)) {
        this.marker = Promise.resolve({ generation: nextGeneration });
        await writeMarker(this.markerName, nextGeneration);
      }
      return state;
    } finally {
      database.close();
    }
  }

  private observeGeneration(id: number | undefined, generation: number): void {
    if (id !== undefined && (id !== this.latest?.id || generation > this.latest.generation))
      this.latest = { id, generation };
  }
}

/** Returns the records `GENERATION_KEY`, `UNREADABLE_SINCE_KEY` and `ID_KEY`. */
function readMetadata(objectStore: IDBObjectStore): Promise<(number | undefined)[]> {
  const readNumber = (key: string) =>
    waitForRequest(objectStore.get(key) as IDBRequest<number | undefined>);
  return Promise.all([GENERATION_KEY, UNREADABLE_SINCE_KEY, ID_KEY].map(readNumber));
}

/** Chromium stores a large record in a blob file. `NotReadableError` means that the file is missing. */
function isBlobError(error: unknown): error is DOMException {
  return error instanceof DOMException && ["NotReadableError", "UnknownError"].includes(error.name);
}

/**
 * Replaces an unreadable state with a lost one, unless another tab has changed it since `failedGeneration`.
 * Throws `error` instead while it may be transient.
 */
async function repairState(
  database: IDBDatabase,
  failedGeneration: number,
  error: DOMException,
): Promise<void> {
  const transaction = database.transaction(OBJECT_STORE_NAME, "readwrite");
  const objectStore = transaction.objectStore(OBJECT_STORE_NAME);
  const nowMs = Date.now();
  const [generation = 0, sinceMs = nowMs] = await readMetadata(objectStore);
  if (generation !== failedGeneration) return;
  if (error.name !== "NotReadableError" && nowMs - sinceMs < MAX_UNREADABLE_MS) {
    objectStore.put(Math.min(sinceMs, nowMs), UNREADABLE_SINCE_KEY);
    await waitForCommit(transaction);
    throw error;
  }
  objectStore.put("", STATE_KEY);
  objectStore.put(generation + 1, GENERATION_KEY);
  await waitForCommit(transaction);
}

function waitForCommit(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () =>
      reject(transaction.error ?? new Error("IndexedDB transaction was aborted"));
  });
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB request failed"));
  });
}
