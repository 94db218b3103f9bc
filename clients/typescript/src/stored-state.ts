/** Transactions on the state. */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Config } from "./config.js";
import { ClientError, convertError } from "./errors.js";
import type { Recording } from "./recording.js";
import { RedundantEntries } from "./redundancy.js";
import { RejectedEntries } from "./rejected-entries.js";
import { replaceDamagedState, StateCodec } from "./state-codec.js";
import type { Entry, StateData } from "./state-data.js";
import { State, type OptOut } from "./state.js";
import type { TotalUpdate } from "./totals.js";

const STATE_LOST_MESSAGE =
  "the stored state is missing or damaged; its measurements are lost, and reporting resumes in the next epoch";

/** One call of `recordBatch`, `add` or `set`, and what it has done in the latest transaction. */
interface Call {
  recordings: Recording[];
  nowMs: number;
  entryIds: string[];
  updates: TotalUpdate[];
  error?: ClientError;
}

/** The calls of one transaction. */
interface Calls {
  list: Call[];
  /** The transaction has not read the state yet. */
  isOpen: boolean;
}

/** Each transaction reads the store, because another tab or process can change the state at any time. */
export class StoredState {
  /**
   * The write of an opt-out has failed. It applies to every read and update until one is durable.
   * If the store was unreadable too, `optOut` is absent until the next read.
   */
  private unsaved?: { optOut?: OptOut };
  /** The calls whose write has failed. The store may have their changes until an update is durable. */
  private readonly retractedCalls = new Set<Call>();
  /** No other update has started since, so a call that joins it keeps its order with an opt-out. */
  private openTransaction?: { calls: Calls; result: Promise<boolean> };
  private readonly rejected = new RejectedEntries();
  private readonly redundant = new RedundantEntries();
  private readonly codec: StateCodec;
  /** The result of the latest update. It only decides whether a single value is redundant. */
  private latest?: { state: State; enableCount?: number };

  constructor(private readonly config: Config) {
    this.codec = new StateCodec(config);
  }

  /**
   * Returns true if all `recordings` are redundant, and then keeps them without a transaction. An
   * opt-out since the latest update discards them at the next.
   */
  keepRedundant(recordings: Recording[], nowMs: number): boolean {
    const { latest, unsaved, redundant } = this;
    if (recordings.length === 0) return true;
    if (!latest || unsaved) return false;
    const entries: Entry[] = [];
    for (const { metric, values } of recordings) {
      const entry = metric.aggregate ? undefined : latest.state.createEntry(metric, values, nowMs);
      if (!entry?.isRedundant) return false;
      entries.push(entry);
    }
    for (const entry of entries) {
      if (redundant.size >= this.config.maxPendingCount) redundant.evictEntry(entry.metricId);
      redundant.addEntry(entry, latest.enableCount);
    }
    return true;
  }

  /**
   * Resolves to whether the sender has new work. The calls that arrive before a transaction reads the
   * state share it, so a burst of them costs one write.
   */
  async saveRecordings(recordings: Recording[], nowMs: number): Promise<boolean> {
    const call: Call = { recordings, nowMs, entryIds: [], updates: [] };
    let transaction = this.openTransaction;
    if (transaction?.calls.isOpen) {
      transaction.calls.list.push(call);
    } else {
      const calls = { list: [call], isOpen: true };
      this.openTransaction = transaction = { calls, result: this.saveCalls(calls) };
    }
    const hasWork = await transaction.result;
    if (call.error) throw call.error;
    return hasWork;
  }

  /** A write can fail after it has taken effect, so a rejection retracts the calls. */
  private async saveCalls(calls: Calls): Promise<boolean> {
    try {
      return await this.updateState((state) => {
        calls.isOpen = false;
        for (const call of calls.list) this.applyCall(state, call);
        const hasEntry = calls.list.some(({ entryIds }) => entryIds.length > 0);
        return hasEntry || state.totals.needsAnnouncement(this.config.readUnixMs());
      });
    } catch (error) {
      calls.isOpen = false;
      const applied = calls.list.filter((call) => call.entryIds.length + call.updates.length > 0);
      for (const call of calls.list) this.rejected.releaseEntries(call);
      for (const call of applied) {
        this.retractedCalls.add(call);
        this.rejected.addEntries(call.entryIds, call.nowMs);
      }
      if (applied.length > 0) await this.updateState(() => undefined).catch(() => undefined);
      throw error;
    }
  }

  /** A store may run a transaction several times. After an error, the call has no effect. */
  private applyCall(state: State, call: Call): void {
    Object.assign(call, { entryIds: [], updates: [], error: undefined });
    this.rejected.releaseEntries(call);
    if (!state.isEnabled()) return;
    try {
      for (const recording of call.recordings) {
        const { metric, values } = recording;
        if (!metric.aggregate) {
          if (!this.rejected.claimEntry(call, { metricId: metric.id, values }, call.nowMs))
            call.entryIds.push(state.pushMeasurement(metric, values, call.nowMs));
          continue;
        }
        const update = state.totals.updateTotal(recording);
        if (update) call.updates.push(update);
      }
    } catch (error) {
      retractCall(state, call);
      this.rejected.releaseEntries(call);
      call.error = convertError("store", "cannot update the client's state", error);
    }
  }

  async saveOptOut(): Promise<void> {
    let optOut: OptOut | undefined;
    try {
      await this.updateState((state) => {
        optOut = state.createOptOut();
        // An earlier unsaved opt-out has removed its entries from `state`, but not from the store.
        for (const id of this.unsaved?.optOut?.entryIds ?? []) optOut.entryIds.add(id);
        state.disable();
      });
    } catch (error) {
      this.unsaved = { optOut };
      throw error;
    }
  }

  /** Writes an opt-out or a retraction that is not yet durable. */
  async retryFailedWrite(): Promise<void> {
    if (this.unsaved || this.retractedCalls.size > 0) await this.updateState(() => undefined);
  }

  hasUnsavedOptOut(): boolean {
    return this.unsaved !== undefined;
  }

  async readState(): Promise<State> {
    try {
      const text = await this.config.store.readState();
      const data = this.codec.decodeState(text) ?? replaceDamagedState(text);
      this.redundant.insertEntries(data);
      return this.createState(data);
    } catch (error) {
      throw convertError("store", "cannot read the client's state", error);
    }
  }

  /** Resolves once the change is durable, so nothing that a restart would forget is sent. */
  async updateState<T>(applyTransition: (state: State) => T): Promise<T> {
    this.openTransaction = undefined;
    let output!: T;
    let state!: State;
    let enableCount: number | undefined;
    let applied: typeof this.unsaved;
    let retractedCalls: Call[] = [];
    let commitRedundantEntries!: () => void;
    const updateId = bytesToHex(randomBytes(8));
    try {
      await this.config.store.updateState((text) => {
        const decoded = this.codec.decodeState(text);
        const data = decoded ?? replaceDamagedState(text);
        applied = this.unsaved;
        retractedCalls = [...this.retractedCalls];
        const redundantIds = this.redundant.insertEntries(data);
        state = this.createState(data);
        if (!decoded) {
          state.isLost = data.hasUnreportedLoss = true;
          state.totals.endGap();
        }
        output = applyTransition(state);
        if (state.drops.length > 0) (data.unreportedDrops ??= {})[updateId] = state.drops;
        commitRedundantEntries = this.redundant.extractEntries(data, redundantIds);
        enableCount = data.enableCount;
        return this.codec.encodeState(data);
      });
    } catch (error) {
      throw convertError("store", "cannot update the client's state", error);
    }
    commitRedundantEntries();
    this.latest = { state, enableCount };
    if (this.unsaved === applied) this.unsaved = undefined;
    for (const call of retractedCalls) this.retractedCalls.delete(call);
    if (state.isLost) this.config.onError(new ClientError("state_lost", STATE_LOST_MESSAGE));
    for (const drop of [...state.drops, ...state.redundantDrops]) this.config.onDrop(drop);
    // After a failure, the next start repeats these notifications.
    if (state.isLost && this.config.hasOnError)
      await this.updateState((next) => next.forgetLoss()).catch(() => undefined);
    if (state.drops.length > 0 && this.config.hasOnDrop)
      await this.updateState((next) => next.forgetDrops(updateId)).catch(() => undefined);
    return output;
  }

  private createState(data: StateData): State {
    const state = new State(data, this.config);
    for (const call of [...this.retractedCalls].reverse()) {
      this.rejected.observeRetraction(data, call.entryIds);
      retractCall(state, call);
    }
    if (this.unsaved) state.applyOptOut((this.unsaved.optOut ??= state.createOptOut()));
    return state;
  }
}

function retractCall(state: State, { entryIds, updates }: Call): void {
  state.removeUnsealedEntries(new Set(entryIds));
  for (const update of [...updates].reverse()) state.totals.retractUpdate(update);
}
