/** Interchangeable servers, of which a dead or frozen one must not cost a short session. */

import type { Config } from "../config.js";
import { ClientError, StatusError } from "../errors.js";
import { drawInteger, shuffleItems } from "../random.js";
import type { Timers } from "../timers.js";
import type { Service } from "../transport.js";

/** The upper bound of the first overload backoff. It doubles with each further one. */
const OVERLOAD_BACKOFF_MS = 150_000;
/** After this many consecutive refusals, a larger pool counts as overloaded too. */
const MAX_REFUSAL_COUNT = 3;
/** Status 503 with at most this `Retry-After` may be a short refusal, such as during a failover. */
const MAX_SHORT_RETRY_AFTER_MS = 1000;
/** The wait for the one further attempt that a short refusal gets before the first overload backoff. */
const MIN_SHORT_BACKOFF_MS = 2000;
const MAX_SHORT_BACKOFF_MS = 5000;

export type Attempt<T> = (signal: AbortSignal) => Promise<T>;

function isShortRefusal(error: unknown): boolean {
  if (!(error instanceof StatusError) || error.status !== 503) return false;
  return error.retryAfterMs > 0 && error.retryAfterMs <= MAX_SHORT_RETRY_AFTER_MS;
}

export class ServerPool {
  /** Is tried first. A server that answers takes its place, because a connection to it is open. */
  preferredUrl?: string;
  /** Is tried last. */
  unresponsiveUrl?: string;
  /**
   * A relay that may have stored the pending upload. It and its successor in `urls` precede the others:
   * the collector sees which two relays delivered a duplicate, and a random second relay would split
   * the duplicates into small sets, in which they are easier to link.
   */
  unansweredUrl?: string;
  /** The refusals since the last success or overload backoff. */
  private refusalCount = 0;
  private overloadCount = 0;
  /** The relay has answered the previous forwarded request with 503. */
  private isForwardingRetry = false;

  constructor(
    private readonly config: Config,
    private readonly service: Service,
    private readonly urls: readonly string[],
    private readonly timers: Timers,
    /** The last `fallbackCount` of `urls` are in another region than the others. */
    private readonly fallbackCount = 0,
  ) {}

  /** The next session starts at a random server, so the choice identifies no client. */
  endSession(): void {
    this.preferredUrl = this.unresponsiveUrl = undefined;
  }

  /**
   * Returns the first result of `sendRequest`. Asks the next server after a failure, or after
   * `hedgeDelayMs` with one request in flight, and each at most once. `sendThroughRelay` precedes them.
   * All attempts are aborted after `timeoutMs`.
   */
  async sendHedged<T>(
    hedgeDelayMs: number,
    sendRequest: (url: string, signal: AbortSignal) => Promise<T>,
    sendThroughRelay?: Attempt<T>,
    timeoutMs?: number,
  ): Promise<T> {
    const controller = new AbortController();
    const queue = this.listAvailableUrls().map((url): Attempt<T> => async (signal) => {
      try {
        const output = await sendRequest(url, signal);
        if (!signal.aborted) this.preferredUrl = url;
        return output;
      } catch (error) {
        this.observeFailure(url, error);
        if (!signal.aborted && this.countRefusal(url, error)) queue.length = 0;
        throw error;
      }
    });
    if (sendThroughRelay) {
      const isRetry = this.isForwardingRetry;
      this.isForwardingRetry = false;
      queue.unshift((signal) =>
        sendThroughRelay(signal).catch((error: unknown) => {
          // The servers are overloaded, and a direct request would cost them more. But the relay's
          // own link to them may be at fault, so it gets only one retry.
          if (error instanceof StatusError && error.status === 503 && !isRetry) {
            this.isForwardingRetry = true;
            queue.length = 0;
            this.timers.pauseService(this.service, error.retryAfterMs);
          }
          throw error;
        }),
      );
    }
    const attempts = new Set<Promise<{ output: T } | undefined>>();
    let lastError: unknown = this.createPauseError();
    let timeout: ReturnType<typeof setTimeout> | undefined;
    const abortAttempts = () => {
      queue.length = 0;
      controller.abort();
    };
    const abortTimer = timeoutMs === undefined ? undefined : setTimeout(abortAttempts, timeoutMs);
    try {
      while (queue.length > 0 || attempts.size > 0) {
        const sendAttempt = queue.shift();
        if (sendAttempt) {
          const attempt = sendAttempt(controller.signal).then(
            (output) => ({ output }),
            (error: unknown) => {
              attempts.delete(attempt);
              lastError = error;
              return undefined;
            },
          );
          attempts.add(attempt);
        }
        const hedge = new Promise<undefined>((resolve) => {
          if (queue.length > 0 && attempts.size === 1)
            timeout = setTimeout(() => resolve(undefined), hedgeDelayMs);
        });
        const result = await Promise.race([...attempts, hedge]);
        clearTimeout(timeout);
        if (result) return result.output;
      }
    } finally {
      clearTimeout(abortTimer);
      controller.abort();
    }
    throw lastError;
  }

  /**
   * Returns the servers without a pause: the preferred one, and then the others in random order. A
   * fallback follows the first choice, because the whole region of the first may have failed.
   */
  listAvailableUrls(): string[] {
    const nowMs = this.config.readUnixMs();
    const { urls, preferredUrl, unresponsiveUrl, unansweredUrl = "" } = this;
    const firstFallbackIndex = urls.length - this.fallbackCount;
    const groups = [urls.slice(0, firstFallbackIndex), urls.slice(firstFallbackIndex)];
    const group = groups.find((group) => group.includes(unansweredUrl));
    const firstUrls = group
      ? [unansweredUrl, group[(group.indexOf(unansweredUrl) + 1) % group.length]]
      : [];
    if (preferredUrl !== undefined) firstUrls.unshift(preferredUrl);
    const randomUrls = groups.flatMap((group) => shuffleItems(group).slice(0, 1));
    if (firstUrls.length > 0 || unresponsiveUrl !== undefined) randomUrls.reverse();
    return [...new Set([...firstUrls, ...randomUrls, ...shuffleItems(urls)])]
      .filter((url) => this.getPauseEndMs(url) <= nowMs)
      .sort((left, right) => Number(left === unresponsiveUrl) - Number(right === unresponsiveUrl))
      .slice(0, MAX_REFUSAL_COUNT);
  }

  /**
   * Starts a long backoff once all servers have refused. Ignores an `error` that neither an overload
   * nor an outage explains. Returns whether the short backoff, or its one attempt, ends the requests.
   */
  countRefusal(url: string, error: unknown): boolean {
    const isUnavailable =
      error instanceof StatusError
        ? error.status === 429 || error.status >= 500
        : error instanceof ClientError && error.code === "transport";
    this.refusalCount += Number(isUnavailable);
    const maxCount = Math.min(this.urls.length, MAX_REFUSAL_COUNT);
    if (this.refusalCount < maxCount || !isUnavailable) return false;
    if (this.refusalCount === maxCount && this.overloadCount === 0 && isShortRefusal(error)) {
      const delayMs =
        MAX_SHORT_BACKOFF_MS - drawInteger(MAX_SHORT_BACKOFF_MS - MIN_SHORT_BACKOFF_MS);
      this.timers.startPause("overload", Math.min(delayMs, this.config.maxIntervalMs));
      // The connection to this server is open, so the attempt costs it no handshake.
      this.preferredUrl = url;
      return true;
    }
    const maxDelayMs = Math.min(
      OVERLOAD_BACKOFF_MS * 2 ** this.overloadCount++,
      this.config.maxIntervalMs,
    );
    // The wide range spreads the clients of a short overload over several times its duration.
    this.timers.startPause("overload", maxDelayMs - drawInteger(0.8 * maxDelayMs));
    const hasHadShortBackoff = this.refusalCount > maxCount;
    this.refusalCount = 0;
    return hasHadShortBackoff;
  }

  resetBackoff(): void {
    this.refusalCount = this.overloadCount = 0;
  }

  createPauseError(): ClientError {
    return new ClientError(
      "transport",
      `every eligible ${this.service} server has requested a pause`,
    );
  }

  observeFailure(url: string, error: unknown): void {
    if (url === this.preferredUrl) this.preferredUrl = undefined;
    if (!(error instanceof StatusError) || error.retryAfterMs === 0) return;
    this.timers.startPause(`${this.service} ${url}`, error.retryAfterMs);
    const endMs = Math.min(...this.urls.map((url) => this.getPauseEndMs(url)));
    const remainingMs = endMs - this.config.readUnixMs();
    if (remainingMs > 0) this.timers.pauseService(this.service, remainingMs);
  }

  private getPauseEndMs(url: string): number {
    return this.timers.getPauseEndMs(`${this.service} ${url}`);
  }
}
