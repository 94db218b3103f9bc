/**
 * With `holdUntilKeyDestroyed`, confirming with the randomness replicas that a key is gone.
 *
 * The cluster starts an epoch by its own clocks, so its announcement says nothing of a replica that
 * is down or late. The client therefore asks every replica.
 */

import type { Config } from "./config.js";
import { decodeKeysDocument, sendExchange } from "./requests.js";

/**
 * After this fraction of the grace period, the replicas that answer suffice. One that was removed
 * would otherwise cost installed clients all their reports.
 */
const UNANSWERED_WAIT_DIVISOR = 4;

/** Returns the first epoch whose key a replica may still have. */
export async function fetchFirstEpochWithKey(
  { randomnessUrls, schedule, transport, readUnixMs }: Config,
  reportError: (error: unknown) => void,
): Promise<number> {
  const answers = [];
  for (const url of randomnessUrls) {
    const exchange = { path: "/v1/keys", decodeBody: decodeKeysDocument };
    try {
      answers.push(await sendExchange(transport, "randomness", url, exchange));
    } catch (error) {
      reportError(error);
    }
  }
  const epochs = answers.map(({ oldestKeyEpoch }) => oldestKeyEpoch);
  if (answers.length < randomnessUrls.length) {
    const waitMs = (schedule.gracePeriodS * 1000) / UNANSWERED_WAIT_DIVISOR;
    epochs.push(...answers.map(({ timeMs = readUnixMs() }) => schedule.getEpoch(timeMs - waitMs)));
  }
  return epochs.length > 0 ? Math.min(...epochs) : 0;
}
