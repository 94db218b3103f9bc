import type { StateStore } from "./store.js";

const DATABASE_VERSION = 1;
const OBJECT_STORE_NAME = "client";
const STATE_KEY = "state";
/** Exists from the creation of the database to its first state. Without either, the state is lost. */
const NEW_STORE_KEY = "new";

/** The store for pages, workers and extensions. Any number of tabs can share it. */
export class IndexedDbStore implements StateStore {
  readonly lockName: string;

  /** @param databaseName Use one name for each cluster to which the origin reports. */
  constructor(private readonly databaseName = "asterism") {
    this.lockName = `asterism-sender:${databaseName}`;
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
  ): Promise<string | undefined> {
    const opening = indexedDB.open(this.databaseName, DATABASE_VERSION);
    opening.onupgradeneeded = (event: IDBVersionChangeEvent & { dataLoss?: string }) => {
      const objectStore = opening.result.createObjectStore(OBJECT_STORE_NAME);
      // Chromium deletes a damaged database, and reports that only in `dataLoss`.
      if (event.dataLoss !== "total") objectStore.put(true, NEW_STORE_KEY);
    };
    const database = await waitForRequest(opening);
    try {
      // With the default durability, a power loss could undo a secret whose share was already sent.
      const transaction = database.transaction(
        OBJECT_STORE_NAME,
        transform ? "readwrite" : "readonly",
        { durability: "strict" },
      );
      const objectStore = transaction.objectStore(OBJECT_STORE_NAME);
      const stored = await waitForRequest<unknown>(objectStore.get(STATE_KEY));
      const isNew =
        stored === undefined && (await waitForRequest(objectStore.count(NEW_STORE_KEY))) > 0;
      const previous = typeof stored === "string" ? stored : isNew ? undefined : "";
      const state = transform ? transform(previous) : previous;
      if (state !== previous) objectStore.put(state, STATE_KEY);
      if (transform && isNew) objectStore.delete(NEW_STORE_KEY);
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () =>
          reject(transaction.error ?? new Error("IndexedDB transaction was aborted"));
      });
      return state;
    } finally {
      database.close();
    }
  }
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB request failed"));
  });
}
