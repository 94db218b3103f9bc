/** Holds one string for one client. It contains secrets and values in plaintext. */
export interface StateStore {
  /** Browsers only: tabs whose stores have the same `lockName` notify each other and share requests. */
  readonly lockName?: string;

  /** Returns `undefined` only if nothing was ever saved. Damaged text is returned as it is, and a
   * state that has disappeared as the empty string. */
  readState(): Promise<string | undefined>;

  /**
   * Replaces the state by the result of `transform`, atomically among all users of the store, and
   * resolves once that is durable. May call `transform` again after a conflict. If `transform`
   * throws, rejects with its error and changes nothing.
   */
  updateState(transform: (state: string | undefined) => string): Promise<void>;
}
