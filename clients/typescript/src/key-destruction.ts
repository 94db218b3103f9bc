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
/** After that wait, a replica that hangs must not outlast short sessions. */
const CHECK_TIMEOUT_MS = 3000;

/**
 * Returns the first epoch whose key a replica may still have, or 0 if none has answered.
 * @param isRetry Disables `CHECK_TIMEOUT_MS`, which may be why the previous round got no answer.
 */
export async function fetchFirstEpochWithKey(
  config: Config,
  heldEpoch: number,
  reportError: (error: unknown) => void,
  isRetry = false,
): Promise<number> {
  const { randomnessUrls, schedule, transport, readUnixMs } = config;
  const waitMs = (schedule.gracePeriodS * 1000) / UNANSWERED_WAIT_DIVISOR;
  const hasTimeout = !isRetry && schedule.getEpoch(readUnixMs() - waitMs) > heldEpoch;
  const answers: ReturnType<typeof decodeKeysDocument>[] = [];
  let hasTimedOut = false;
  for (const [index, url] of randomnessUrls.entries()) {
    const exchange = { path: "/v1/keys", decodeBody: decodeKeysDocument };
    const isRequired = answers.length === 0 && index === randomnessUrls.length - 1;
    const signal = hasTimeout && !isRequired ? AbortSignal.timeout(CHECK_TIMEOUT_MS) : undefined;
    try {
      answers.push(await sendExchange(transport, "randomness", url, exchange, signal));
    } catch (error) {
      if (signal?.aborted) hasTimedOut = true;
      reportError(error);
    }
  }
  if (hasTimedOut && answers.length === 0)
    return fetchFirstEpochWithKey(config, heldEpoch, reportError, true);
  const epochs = answers.map(({ oldestKeyEpoch }) => oldestKeyEpoch);
  if (answers.length < randomnessUrls.length) {
    epochs.push(...answers.map(({ timeMs = readUnixMs() }) => schedule.getEpoch(timeMs - waitMs)));
  }
  return epochs.length > 0 ? Math.min(...epochs) : 0;
}
