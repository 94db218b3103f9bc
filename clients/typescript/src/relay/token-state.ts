/** The stored session tokens, and the times that keep their use apart from their issuance. */

import type { Config } from "../config.js";
import type { BlindedToken, IssuerKey } from "../protocol/token.js";
import { drawInteger } from "../random.js";

export interface TokenState {
  /** At most one for each epoch of the default schedule. */
  batches: TokenBatch[];
  /** The uploads without a receipt, the latest first. Their repeats have the same token. */
  uploads: { receipt: string; epoch: number; token: string }[];
  /** When to ask for the next epoch's batch. */
  prefetchMs: number;
  /** When the latest token was taken. */
  spendMs?: number;
  /** No issuance starts before this time, which follows the latest use of a token. */
  issuanceDueMs: number;
  /** Only a flush takes a token before this time. */
  spendDueMs: number;
  /** The tokens that were taken since the latest receipt. */
  unconfirmedCount: number;
}

export interface TokenBatch extends IssuerKey {
  /** Absent once the issuer has answered it. It answers no other request for this epoch. */
  request?: BlindedToken[];
  /** Those that no server has seen. */
  tokens: string[];
  /** Not even a flush takes one before this time. */
  usableMs: number;
}

export function createTokenState(): TokenState {
  return {
    batches: [],
    uploads: [],
    prefetchMs: 0,
    issuanceDueMs: 0,
    spendDueMs: 0,
    unconfirmedCount: 0,
  };
}

export function findBatch({ batches }: TokenState, epoch: number): TokenBatch | undefined {
  return batches.find((batch) => batch.epoch === epoch);
}

/** Returns a time that is a random part of `maxTokenDelayMs` from now. */
export function drawTokenTimeMs({ maxTokenDelayMs, readUnixMs }: Config): number {
  return readUnixMs() + drawInteger(maxTokenDelayMs);
}

/** Removes the tokens of ended epochs, and limits the times in case the clock was set back. */
export function expireTokens(tokens: TokenState, config: Config, currentEpoch = 0): void {
  const [nowMs, lengthMs] = [config.readUnixMs(), config.schedule.maxLengthMs];
  tokens.batches = tokens.batches.filter(({ epoch }) => epoch >= currentEpoch);
  tokens.uploads = tokens.uploads.filter(({ epoch }) => epoch >= currentEpoch);
  for (const batch of tokens.batches)
    batch.usableMs = Math.min(batch.usableMs, nowMs + config.maxTokenDelayMs);
  tokens.issuanceDueMs = Math.min(tokens.issuanceDueMs, nowMs + config.maxTokenDelayMs);
  tokens.spendDueMs = Math.min(tokens.spendDueMs, nowMs + lengthMs / 8);
  tokens.prefetchMs = Math.min(tokens.prefetchMs, nowMs + 2 * lengthMs);
}
