/**
 * Obtains session tokens from the issuer, which knows who asks, and when. So the client asks an epoch
 * ahead and at a random time, and keeps each issuance a random delay apart from the use of any token.
 */

import type { Config } from "../config.js";
import { convertError, hasStatus } from "../errors.js";
import {
  blindTokens,
  encodeIssuanceRequest,
  finalizeTokens,
  verifyIssuerAnnouncement,
  type IssuerKey,
} from "../protocol/token.js";
import { drawInteger } from "../random.js";
import { sendExchange, Status, type Exchange } from "../requests.js";
import type { State } from "../state.js";
import type { StoredState } from "../stored-state.js";
import { drawBackoffMs, waitForTimeout } from "../timers.js";
import {
  drawTokenTimeMs,
  expireTokens,
  findBatch,
  type TokenBatch,
  type TokenState,
} from "./token-state.js";

/** A pass waits this long for an issuance, which then continues beside it. */
const MAX_WAIT_MS = 3000;

export class Issuance {
  credential?: string;
  /** The issuances that have ended, so that a session can tell when to look for tokens again. */
  endedCount = 0;
  private isRunning = false;
  private backoff = { startMs: 0, dueMs: 0, count: 0 };

  constructor(
    private readonly config: Config,
    private readonly issuerUrl: string,
    private readonly verificationKeys: string[],
    private readonly stored: StoredState,
  ) {}

  /** Starts an issuance if one is due. */
  async startIfDue(isFlushing: boolean): Promise<void> {
    if (this.isRunning || this.credential === undefined) return;
    const state = await this.stored.updateState((state) => {
      expireTokens(state.getTokens(), this.config, state.getPinnedEpoch(this.config.schedule));
      return state;
    });
    if (this.getDueMs(state, isFlushing) > this.config.readUnixMs()) return;
    const end = new AbortController();
    this.isRunning = true;
    void this.runIssuance(state).finally(() => end.abort());
    await waitForTimeout(MAX_WAIT_MS, [end.signal]);
  }

  /** Returns when a pass must start for the issuance, or to see the result of a running one. */
  getDueMs(state: State, isFlushing: boolean): number {
    const nowMs = this.config.readUnixMs();
    if (this.isRunning) return nowMs + MAX_WAIT_MS;
    if (this.credential === undefined || !state.isEnabled()) return Infinity;
    const [tokens, { startMs, dueMs }] = [state.getTokens(), this.backoff];
    const earliestMs = Math.max(tokens.issuanceDueMs, nowMs < startMs ? 0 : dueMs);
    if (this.lacksCurrentBatch(state)) return earliestMs;
    // A prefetch delays a session, which a client that starts once per epoch could not make up for.
    const { schedule } = this.config;
    const hasSpent = schedule.getEpoch(tokens.spendMs ?? 0) === schedule.getEpoch(nowMs);
    return hasSpent && !isFlushing ? Math.max(earliestMs, tokens.prefetchMs) : Infinity;
  }

  private async runIssuance(state: State): Promise<void> {
    try {
      await this.fetchBatches(state);
      if (!this.lacksCurrentBatch(await this.stored.readState())) this.backoff.count = 0;
    } catch (error) {
      this.config.onError(convertError("transport", "cannot obtain tokens", error));
    }
    // It also follows a success, after which an issuer with a wrong clock would be asked again at once.
    const [startMs, count] = [this.config.readUnixMs(), this.backoff.count + 1];
    this.backoff = { startMs, dueMs: startMs + drawBackoffMs(this.config, count), count };
    this.isRunning = false;
    this.endedCount++;
  }

  private async fetchBatches(state: State): Promise<void> {
    const { readUnixMs, schedule } = this.config;
    const activeIndex = this.verificationKeys.indexOf(state.getActiveStandbyKey() ?? "");
    const { keys, remainingMs } = await this.sendExchange({
      path: "/v1/issuer-configuration",
      decodeBody: (body) =>
        verifyIssuerAnnouncement(body, this.verificationKeys.slice(Math.max(0, activeIndex))),
    });
    const lengthMs = schedule.maxLengthMs;
    const nextPrefetchMs =
      readUnixMs() + Math.min(remainingMs, lengthMs) + drawInteger(lengthMs / 2);
    const newBatches: TokenBatch[] = [];
    for (const key of keys.filter((key) => needsNewBatch(state.getTokens(), key)))
      newBatches.push({ ...key, request: await blindTokens(key), tokens: [], usableMs: 0 });
    const requests = await this.stored.updateState((state) => {
      const tokens = state.getTokens();
      // A session has not waited for this answer.
      if (!state.isEnabled() || readUnixMs() < tokens.issuanceDueMs) return undefined;
      return this.prepareRequests(tokens, keys[0].epoch, newBatches);
    });
    if (!requests) return;
    for (const batch of requests) await this.fetchBatch(batch);
    await this.stored.updateState((state) => void (state.getTokens().prefetchMs = nextPrefetchMs));
  }

  /** Returns the batches to request. They are saved before they leave, with the delays after them. */
  private prepareRequests(
    tokens: TokenState,
    currentEpoch: number,
    newBatches: TokenBatch[],
  ): TokenBatch[] {
    // Another tab may have added them meanwhile.
    const added = newBatches.filter((batch) => needsNewBatch(tokens, batch));
    const isKept = ({ epoch }: TokenBatch) =>
      Math.abs(epoch - currentEpoch) <= 1 && !added.some((batch) => batch.epoch === epoch);
    tokens.batches = [...tokens.batches.filter(isKept), ...added].sort(
      (first, second) => first.epoch - second.epoch,
    );
    const requests = tokens.batches.filter(
      ({ epoch, request }) => request && epoch >= currentEpoch,
    );
    const [usableMs, lengthMs] = [drawTokenTimeMs(this.config), this.config.schedule.maxLengthMs];
    for (const batch of requests)
      [batch.usableMs, tokens.spendDueMs] = [usableMs, Math.max(usableMs, tokens.spendDueMs)];
    // Each attempt delays a session, so a prefetch that fails leaves time for some.
    tokens.prefetchMs = this.config.readUnixMs() + lengthMs / 8 + drawInteger(lengthMs / 8);
    return requests;
  }

  private async fetchBatch(batch: TokenBatch): Promise<void> {
    const [{ request = [] }, { credential = "" }] = [batch, this];
    let tokens: string[] = [];
    try {
      tokens = await this.sendExchange({
        path: "/v1/tokens",
        body: encodeIssuanceRequest(batch, request, credential),
        decodeBody: (body) => finalizeTokens(batch, request, body),
      });
    } catch (error) {
      if (hasStatus(error, Status.forbidden) && this.credential === credential)
        this.credential = undefined;
      if (!hasStatus(error, Status.conflict)) throw error;
      // An earlier installation has the batch, or the client has erased it.
      this.config.onError(convertError("status", "cannot obtain tokens", error));
    }
    await this.stored.updateState((state) => {
      const stored = findBatch(state.getTokens(), batch.epoch);
      // Another tab may already have used some of these tokens.
      if (stored?.request?.[0][0] === request[0][0])
        [stored.tokens, stored.request] = [tokens, undefined];
    });
  }

  private lacksCurrentBatch(state: State): boolean {
    const currentEpoch = state.getPinnedEpoch(this.config.schedule) ?? 0;
    return state.getTokens().batches.every(({ epoch, request }) => epoch < currentEpoch || request);
  }

  private sendExchange<T>(exchange: Exchange<T>): Promise<T> {
    return sendExchange(this.config.transport, "issuer", this.issuerUrl, exchange);
  }
}

function needsNewBatch(tokens: TokenState, key: IssuerKey): boolean {
  const batch = findBatch(tokens, key.epoch);
  return (
    batch?.publicKey !== key.publicKey ||
    (batch.request?.length ?? key.tokenCount) !== key.tokenCount
  );
}
