/** The client of one user profile, and its background loop. */

import { resolveConfig, type ClientOptions, type Config } from "./config.js";
import { ClientError } from "./errors.js";
import { listPending, listSent, type ListedMeasurement } from "./history.js";
import type { Metric, MetricDefinition } from "./protocol/metric.js";
import { encodeAdd, encodeRecord, encodeSet, type Recording } from "./recording.js";
import { Sender, type Progress } from "./sender.js";
import type { State } from "./state.js";
import { StoredState } from "./stored-state.js";
import { addTabListeners, notifyTabs } from "./tabs.js";
import { createTestOptions, isTest } from "./test-mode.js";
import { drawBackoffMs, waitForTimeout } from "./timers.js";

/** Lets a burst of measurements share one randomness request and one upload. */
const DEBOUNCE_MS = 2000;
/** Continuous recording postpones a pass by no more than this. */
const MAX_DEBOUNCE_MS = 5000;
/** Another process cannot signal its changes of the store, so a waiting flush reads it this often. */
const FLUSH_POLL_INTERVAL_MS = 1000;
const OPT_OUT_RETRY_DELAY_MS = 5000;

/** The arguments of `Client.record`. */
export interface Measurement {
  metricName: string;
  values: readonly (string | number)[];
}

/** Records measurements and delivers each as one report, with one share per tag and epoch. */
export class Client {
  private readonly stored: StoredState;
  private readonly sender: Sender;
  private previousPass: Promise<unknown> = Promise.resolve();
  /** Aborted and replaced whenever there is new work. */
  private wakeup = new AbortController();

  private constructor(private readonly config: Config) {
    this.stored = new StoredState(config);
    this.sender = new Sender(config, this.stored);
  }

  /**
   * Validates `options` and opens the store. Sends no request. A damaged state is discarded, and new
   * measurements then wait for the next epoch, since a second secret would count as a second client.
   */
  static async open(options: ClientOptions): Promise<Client> {
    const client = new Client(resolveConfig(options));
    // This also saves a new, migrated or damaged state in the current format.
    await client.stored.updateState((state) => {
      if (client.config.hasOnDrop) state.resumeDrops();
      state.resumeLoss();
    });
    return client;
  }

  /**
   * Creates a client for an application's tests, without a server or a store. It validates each call,
   * and `listPending` returns what a real client would report.
   */
  static async openForTest({ metrics }: { metrics: readonly MetricDefinition[] }): Promise<Client> {
    return await Client.open(createTestOptions(metrics));
  }

  /**
   * Queues one value per attribute. Resolves once they are durable, without waiting for the network.
   * A value above its attribute's `maxBytes` is refused, never truncated. Stores nothing while the
   * client is disabled, or once it knows that the metric is retired.
   */
  record(metricName: string, values: readonly (string | number)[]): Promise<void> {
    return this.recordBatch([{ metricName, values }]);
  }

  /** Like `record` for each of `measurements`, with one write. After a rejection, none is queued. */
  async recordBatch(measurements: readonly Measurement[]): Promise<void> {
    await this.saveRecordings(
      measurements.map(({ metricName, values }) =>
        encodeRecord(this.findMetric(metricName), values),
      ),
    );
  }

  /**
   * Adds the integer `amount` to this epoch's `count` or `sum`, which is reported in the next epoch.
   * `leadingValues` has one value for each attribute but the last, which holds the total. An `amount`
   * of 0 makes the client report a zero. Otherwise it is like `record`.
   */
  async add(
    metricName: string,
    leadingValues: readonly (string | number)[] = [],
    amount = 1,
  ): Promise<void> {
    await this.saveRecordings([encodeAdd(this.findMetric(metricName), leadingValues, amount)]);
  }

  /**
   * Like `record`, for this epoch's `max` or `last`, which is reported in the next epoch. A call that
   * changes neither writes nothing.
   */
  async set(metricName: string, values: readonly (string | number)[]): Promise<void> {
    await this.saveRecordings([encodeSet(this.findMetric(metricName), values)]);
  }

  /**
   * Stops collection for every user of the store, and erases both lists and all secrets in one write.
   * Call this instead of deleting the store, which would create a second client. After a rejection
   * this instance still collects nothing, and its next pass or change retries the write, until
   * any user of the store calls `enable`.
   */
  async disable(): Promise<void> {
    await this.stored.saveOptOut().finally(() => this.announceChange());
  }

  /** Resumes collection. If this epoch's secret was erased, measurements wait for the next epoch. */
  enable(): Promise<void> {
    return this.changeState((state) => state.enable());
  }

  async isEnabled(): Promise<boolean> {
    return (await this.stored.readState()).isEnabled();
  }

  /** Returns the number of undelivered measurements. A total counts once its epoch has ended. */
  async countPending(): Promise<number> {
    return (await this.stored.readState()).listPendingIds().length;
  }

  /** Returns the measurements that are not acknowledged yet, and the totals so far, by metric. */
  async listPending(): Promise<ListedMeasurement[]> {
    return listPending(this.config, await this.stored.readState());
  }

  /** Returns the measurements that were acknowledged in the current epoch of their schedule. */
  async listSent(): Promise<ListedMeasurement[]> {
    return listSent(this.config, await this.stored.readState());
  }

  /** Delivers measurements and erases expired secrets. Resolves after `signal` is aborted. */
  async run(signal?: AbortSignal): Promise<void> {
    try {
      // Applications record right after their start.
      await this.waitForEndOfBurst(signal);
      await this.runLoop(false, signal);
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  /**
   * Delivers until nothing is pending: to a mixing relay at once, otherwise with the usual delays.
   * Rejects if `signal` is aborted.
   */
  async flush(signal?: AbortSignal): Promise<void> {
    if (!isTest(this.config)) await this.runLoop(true, signal);
  }

  /** Does the work that is due, for applications that schedule the client themselves. */
  processPending(signal?: AbortSignal): Promise<Progress> {
    return this.runPass(false, signal);
  }

  private findMetric(metricName: string): Metric {
    const metric = [...this.config.metricsById.values()].find(({ name }) => name === metricName);
    if (metric) return metric;
    throw new ClientError("unknown_metric", `metric ${metricName} is not in options.metrics`);
  }

  private async saveRecordings(recordings: Recording[]): Promise<void> {
    const retired = recordings.filter(({ metric }) => this.sender.isRetired(metric.id));
    const collected = recordings.filter((recording) => !retired.includes(recording));
    const nowMs = this.config.readUnixMs();
    if (this.stored.keepRedundant(collected, nowMs)) this.wakeLoops();
    else if (await this.stored.saveRecordings(collected, nowMs)) this.announceChange();
    for (const { metric } of retired)
      this.config.onDrop({ metricName: metric.name, reason: "metric_retired" });
  }

  private runPass(isFlushing: boolean, signal?: AbortSignal): Promise<Progress> {
    if (isTest(this.config))
      return Promise.resolve({ acknowledgedCount: 0, nextDelayMs: this.config.maxIntervalMs });
    const pass = this.previousPass.then(async () => {
      const progress = await this.sender.runPass(isFlushing, signal);
      if (progress.acknowledgedCount > 0) notifyTabs(this.config.store.lockName);
      if (this.stored.hasUnsavedOptOut())
        progress.nextDelayMs = Math.min(progress.nextDelayMs, OPT_OUT_RETRY_DELAY_MS);
      return progress;
    });
    this.previousPass = pass.catch(() => undefined);
    return pass;
  }

  private async changeState(applyTransition: (state: State) => void): Promise<void> {
    await this.stored.updateState(applyTransition);
    this.announceChange();
  }

  private announceChange(): void {
    this.wakeLoops();
    notifyTabs(this.config.store.lockName);
  }

  private async runLoop(isFlushing: boolean, signal?: AbortSignal): Promise<void> {
    const removeListeners = addTabListeners(this.config.store.lockName, {
      onChange: () => this.wakeLoops(),
      onOnline: () => {
        this.sender.handleNetworkChange();
        this.wakeLoops();
      },
    });
    let retryCount = 0;
    try {
      for (;;) {
        signal?.throwIfAborted();
        const wakeup = this.wakeup.signal;
        const knownIds = new Set(isFlushing ? await this.listPendingIds() : []);
        const { nextDelayMs, lastError } = await this.runPass(isFlushing, signal);
        if (!isFlushing) {
          const dueMs = performance.now() + nextDelayMs;
          await waitForTimeout(nextDelayMs, [wakeup, signal]);
          if (wakeup.aborted) await this.waitForEndOfBurst(signal, dueMs);
          continue;
        }
        // A relay lists a new metric within minutes.
        const isRetry = lastError?.code === "unregistered_metric";
        const backoffMs = isRetry ? drawBackoffMs(this.config, ++retryCount) : Infinity;
        const delayMs = Math.min(nextDelayMs, backoffMs);
        if (await this.waitForEmptyQueue(knownIds, delayMs, [wakeup, signal])) return;
      }
    } finally {
      removeListeners();
    }
  }

  /** Returns false after `delayMs`, an abort, or a measurement that is not among `knownIds`. */
  private async waitForEmptyQueue(
    knownIds: Set<string>,
    delayMs: number,
    signals: (AbortSignal | undefined)[],
  ): Promise<boolean> {
    const deadlineMs = performance.now() + delayMs;
    for (;;) {
      const ids = await this.listPendingIds();
      if (ids?.length === 0) return true;
      if (ids?.some((id) => !knownIds.has(id))) return false;
      const remainingMs = deadlineMs - performance.now();
      await waitForTimeout(Math.max(0, Math.min(remainingMs, FLUSH_POLL_INTERVAL_MS)), signals);
      if (remainingMs <= FLUSH_POLL_INTERVAL_MS || signals.some((signal) => signal?.aborted))
        return false;
    }
  }

  /** Returns `undefined` if the store is unreadable, which the next pass reports. */
  private async listPendingIds(): Promise<string[] | undefined> {
    const state = await this.stored.readState().catch(() => undefined);
    return state?.listPendingIds();
  }

  /** Does not postpone a pass that is due at `dueMs` anyway. */
  private async waitForEndOfBurst(signal?: AbortSignal, dueMs = Infinity): Promise<void> {
    const maxDelayMs = Math.min(MAX_DEBOUNCE_MS, this.config.maxSendDelayMs);
    const deadlineMs = Math.min(performance.now() + maxDelayMs, dueMs);
    for (;;) {
      const wakeup = this.wakeup.signal;
      const remainingMs = deadlineMs - performance.now();
      if (remainingMs <= 0) return;
      await waitForTimeout(Math.min(DEBOUNCE_MS, remainingMs), [wakeup, signal]);
      if (!wakeup.aborted) return;
    }
  }

  private wakeLoops(): void {
    this.wakeup.abort();
    this.wakeup = new AbortController();
  }
}
