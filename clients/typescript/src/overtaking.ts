/**
 * Delivery beside a slow preparation, so that hanging replicas do not block reports that are ready.
 *
 * The preparation never waits for such a delivery, and is never aborted. A delivery waits for it at
 * first, because its answers may make the delivery unnecessary or let it carry more reports. That wait
 * has a random limit: a replica sees the client's address, so a report that followed a request to it by
 * a fixed time could be linked to that address.
 */

import { drawInteger } from "./random.js";
import { waitForTimeout } from "./timers.js";

/** Above a healthy response time, and within a short session. */
const MIN_WAIT_MS = 2000;
const MAX_WAIT_MS = 5000;

/**
 * Resolves after `preparation` and the delivery in progress. `sendReports` returns the delay until
 * its next call.
 */
export async function deliverDuring(
  preparation: Promise<void>,
  sendReports: (signal: AbortSignal) => Promise<number>,
): Promise<void> {
  const controller = new AbortController();
  const { signal } = controller;
  const runDeliveries = async () => {
    let delayMs = MIN_WAIT_MS + drawInteger(MAX_WAIT_MS - MIN_WAIT_MS);
    for (;;) {
      await waitForTimeout(delayMs, [signal]);
      if (signal.aborted) return;
      delayMs = await sendReports(signal);
    }
  };
  const tasks = [preparation.finally(() => controller.abort()), runDeliveries()];
  await Promise.allSettled(tasks);
  await Promise.all(tasks);
}
