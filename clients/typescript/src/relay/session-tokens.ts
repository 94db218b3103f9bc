/**
 * Which token pays for a session's request. Its evaluations and its first upload share one, and each
 * further upload takes another. A token leaves the stored state before a server sees it, so no later
 * session shows it again. The exception is the repeat of an upload, whose envelopes are equal anyway.
 */

import type { Config } from "../config.js";
import { ClientError } from "../errors.js";
import type { TokenMode } from "../protocol/configuration.js";
import { SLOTS_PER_EPOCH } from "../protocol/schedule.js";
import type { Payment } from "../requests.js";
import type { State } from "../state.js";
import type { StoredState } from "../stored-state.js";
import type { Issuance } from "./issuance.js";
import { drawTokenTimeMs, expireTokens, findBatch, type TokenState } from "./token-state.js";

/** There is one unconfirmed upload per carrier, and the others are of ended sessions. */
const MAX_UPLOAD_COUNT = 8;
/**
 * After this many tokens without a receipt, each further one waits twice as long as the previous.
 * Otherwise the sessions of one outage would use up the epoch's tokens.
 */
const MAX_UNDELAYED_COUNT = 2;

export class SessionTokens {
  /** The epoch of the tokens, if the session's relay accepts any. */
  private epoch?: number;
  /** The relay does not require a token, so the session goes without one instead of waiting. */
  private skipsDelayedToken = false;
  /** The token of the evaluations. */
  private current?: { epoch: number; token: string; hasUpload: boolean };
  private wait?: { startMs: number; dueMs: number; issuanceCount?: number };

  constructor(
    private readonly config: Config,
    private readonly stored: StoredState,
    private readonly issuance?: Issuance,
  ) {}

  endSession(): void {
    this.current = undefined;
  }

  /** Returns the time until which the latest session waits for a token. An issuance ends that wait. */
  getWaitEndMs(): number {
    const { wait, issuance, config } = this;
    const isValid =
      wait && wait.issuanceCount === issuance?.endedCount && wait.startMs <= config.readUnixMs();
    return isValid ? wait.dueMs : -Infinity;
  }

  /** Returns whether the session must wait, after its relay has announced `epoch` and `mode`. */
  async startSession(
    epoch: number,
    mode: TokenMode,
    isFlushing: boolean,
    hasRetry: boolean,
  ): Promise<boolean> {
    [this.epoch, this.wait] = [mode === "off" ? undefined : epoch, undefined];
    if (this.current?.epoch !== epoch) this.current = undefined;
    this.skipsDelayedToken = mode === "counted" && !isFlushing;
    if (mode !== "required" || this.current?.hasUpload === false) return false;
    const issuanceCount = this.issuance?.endedCount;
    const dueMs = await this.stored.updateState((state) => {
      const tokens = state.getTokens();
      expireTokens(tokens, this.config, epoch);
      const batch = findBatch(tokens, epoch);
      if (state.listPendingIds().length === 0 || (hasRetry && tokens.uploads.length > 0)) return 0;
      if (batch?.tokens.length) return Math.max(batch.usableMs, isFlushing ? 0 : tokens.spendDueMs);
      return state.canResumePaidUpload() ? 0 : this.describeLack(state, epoch);
    });
    const startMs = this.config.readUnixMs();
    if (dueMs instanceof ClientError) this.config.onError(dueMs);
    else if (dueMs <= startMs) return false;
    this.wait = {
      startMs,
      dueMs: dueMs instanceof ClientError ? startMs + this.config.maxIntervalMs : dueMs,
      issuanceCount,
    };
    return true;
  }

  /** Takes the token first, because a write of the store must not look like a slow server. */
  async payForEvaluation(): Promise<Payment | undefined> {
    const { epoch } = this;
    if (epoch === undefined || !this.issuance) return undefined;
    this.current ??= await this.stored.updateState((state) =>
      this.takeToken(state.getTokens(), epoch),
    );
    const { current } = this;
    return {
      getToken: () => current?.token,
      discardToken: () => void (this.current = this.current === current ? undefined : this.current),
    };
  }

  payForUpload(receipt: string): Payment | undefined {
    const { epoch } = this;
    if (epoch === undefined || !this.issuance) return undefined;
    const getToken = async () => {
      const { token, current } = await this.stored.updateState((state) => {
        const tokens = state.getTokens();
        const known = tokens.uploads.find((upload) => upload.receipt === receipt);
        if (known) return { token: known.token };
        const current =
          this.current?.hasUpload === false ? this.current : this.takeToken(tokens, epoch);
        if (current)
          tokens.uploads = [{ receipt, epoch, token: current.token }, ...tokens.uploads].slice(
            0,
            MAX_UPLOAD_COUNT,
          );
        return { token: current?.token, current };
      });
      if (current) this.current = { ...current, hasUpload: true };
      return token;
    };
    return {
      getToken,
      discardToken: () =>
        this.stored.updateState((state) => void removeUpload(state.getTokens(), receipt)),
    };
  }

  confirmUpload(state: State, receipt: string): void {
    const tokens = state.getTokens();
    if (!removeUpload(tokens, receipt)) return;
    if (tokens.unconfirmedCount > MAX_UNDELAYED_COUNT) tokens.spendDueMs = 0;
    tokens.unconfirmedCount = 0;
  }

  private takeToken(tokens: TokenState, epoch: number): SessionTokens["current"] {
    const [batch, nowMs] = [findBatch(tokens, epoch), this.config.readUnixMs()];
    if (this.skipsDelayedToken && nowMs < tokens.spendDueMs) return undefined;
    const token = batch && batch.usableMs <= nowMs ? batch.tokens.pop() : undefined;
    if (token === undefined) return undefined;
    [tokens.spendMs, tokens.issuanceDueMs] = [nowMs, drawTokenTimeMs(this.config)];
    const [exponent, lengthMs] = [
      tokens.unconfirmedCount++ - MAX_UNDELAYED_COUNT,
      this.config.schedule.maxLengthMs,
    ];
    if (exponent >= 0)
      tokens.spendDueMs =
        nowMs + Math.min((lengthMs / SLOTS_PER_EPOCH) * 2 ** exponent, lengthMs / 8);
    return { epoch, token, hasUpload: false };
  }

  private describeLack(state: State, epoch: number): ClientError {
    const batch = findBatch(state.getTokens(), epoch);
    let cause = "the issuer has not answered yet";
    if (!this.issuance) cause = "its options have no issuerUrl";
    else if (batch && !batch.request)
      cause = "it has used them all, or an earlier installation has them";
    else if (this.issuance.credential === undefined)
      cause = "it has no valid enrollment credential";
    const message = `the relay requires a session token, but the client has none of epoch ${epoch}, because ${cause}`;
    return new ClientError("no_token", message);
  }
}

/** Returns whether the upload had a token. */
function removeUpload(tokens: TokenState, receipt: string): boolean {
  const { length } = tokens.uploads;
  tokens.uploads = tokens.uploads.filter((upload) => upload.receipt !== receipt);
  return tokens.uploads.length < length;
}
