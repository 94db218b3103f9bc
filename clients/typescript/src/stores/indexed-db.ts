import type { StateStore } from "./store.js";

const DATABASE_VERSION = 1;
const OBJECT_STORE_NAME = "client";
const STATE_KEY = "state";
/** Exists from the creation of the database to its first state. Without either, the state is lost. */
const NEW_STORE_KEY = "new";
const REPAIR_COUNT_KEY = "repair-count";

/** The store for pages, workers and extensions. Any number of tabs can share it. */
export class IndexedDbStore implements StateStore {
  readonly lockName: string;
  /** An empty cache of this name shows that the database has had a state. Clearing site data removes both. */
  private readonly markerName: string;
  private markerCreation?: Promise<void>;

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
    await (this.markerCreation ??= createMarker(this.markerName));
  }

  /**
   * Opens a connection each time, because browsers close those of suspended pages.
   * @param hasMarker Read before the transaction, so that another tab's first write is not taken for a loss.
   */
  private async runTransaction(
    transform?: (state: string | undefined) => string,
    hasMarker?: boolean,
  ): Promise<string | undefined> {
    const opening = indexedDB.open(this.databaseName, DATABASE_VERSION);
    opening.onupgradeneeded = (event: IDBVersionChangeEvent & { dataLoss?: string }) => {
      const objectStore = opening.result.createObjectStore(OBJECT_STORE_NAME);
      // After damage, Chromium deletes the origin's databases, and sets `dataLoss` for the first open.
      if (event.dataLoss !== "total") objectStore.put(true, NEW_STORE_KEY);
    };
    const database = await waitForRequest(opening);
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
      const repairCountRequest = objectStore.get(REPAIR_COUNT_KEY);
      let stored: unknown;
      try {
        stored = await waitForRequest<unknown>(objectStore.get(STATE_KEY));
      } catch (error) {
        if (!(error instanceof DOMException && error.name === "NotReadableError")) throw error;
        // The record's blob file is permanently lost, and Chromium has aborted the transaction.
        await repairState(database, repairCountRequest.result);
        return await this.runTransaction(transform);
      }
      const isNew =
        stored === undefined && (await waitForRequest(objectStore.count(NEW_STORE_KEY))) > 0;
      if (isNew && hasMarker === undefined) {
        this.markerCreation = undefined;
        return await this.runTransaction(transform, await checkMarker(this.markerName));
      }
      const previous = typeof stored === "string" ? stored : isNew && !hasMarker ? undefined : "";
      const state = transform ? transform(previous) : previous;
      if (state !== previous) objectStore.put(state, STATE_KEY);
      if (transform && isNew) objectStore.delete(NEW_STORE_KEY);
      await waitForCommit(transaction);
      return state;
    } finally {
      database.close();
    }
  }
}

/** Replaces an unreadable state with a lost one, unless another tab has done so since `repairCount` was read. */
async function repairState(database: IDBDatabase, repairCount: unknown): Promise<void> {
  const transaction = database.transaction(OBJECT_STORE_NAME, "readwrite");
  const objectStore = transaction.objectStore(OBJECT_STORE_NAME);
  if ((await waitForRequest<unknown>(objectStore.get(REPAIR_COUNT_KEY))) !== repairCount) return;
  objectStore.put(Number(repairCount ?? 0) + 1, REPAIR_COUNT_KEY);
  objectStore.put("", STATE_KEY);
  await waitForCommit(transaction);
}

function waitForCommit(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () =>
      reject(transaction.error ?? new Error("IndexedDB transaction was aborted"));
  });
}

async function createMarker(name: string): Promise<void> {
  try {
    await caches.open(name);
  } catch {
    // The store works without the Cache API, which needs a secure context.
  }
}

async function checkMarker(name: string): Promise<boolean> {
  try {
    return await caches.has(name);
  } catch {
    return false;
  }
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB request failed"));
  });
}
