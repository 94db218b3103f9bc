/** Aborting a slow request to the randomness service, so that short sessions deliver their sealed reports. */

import type { Pass } from "./delivery-path.js";
import type { State } from "./state.js";
import type { StoredState } from "./stored-state.js";

/** How long a sealed report waits for a request to the randomness service. */
const MAX_REPLICA_WAIT_MS = 5000;

export interface Interruptible<T> {
  sendRequest: (signal: AbortSignal) => Promise<T>;
  hasDueSealedReport: (state: State) => boolean;
  sendReports: () => Promise<unknown>;
}

/**
 * Returns the result of `sendRequest`. If that is slow, aborts it and repeats it after `sendReports`.
 * A pending single value prevents the interruption, because it could expire behind a slow report.
 */
export async function sendInterruptible<T>(
  pass: Pass,
  stored: StoredState,
  { sendRequest, hasDueSealedReport, sendReports }: Interruptible<T>,
): Promise<T> {
  let controller = new AbortController();
  let request = sendRequest(controller.signal);
  while (!pass.hasInterrupted && !(await waitUntilSettled(request, MAX_REPLICA_WAIT_MS))) {
    const state = await stored.readState().catch(() => undefined);
    if (!state || state.hasUnassignedSingleValue() || !hasDueSealedReport(state)) continue;
    if (pass.signal?.aborted || (await waitUntilSettled(request, 0))) break;
    pass.hasInterrupted = true;
    controller.abort();
    await sendReports();
    // No request starts after an opt-out.
    if (!(await stored.readState()).isEnabled()) break;
    controller = new AbortController();
    request = sendRequest(controller.signal);
  }
  return request;
}

/** Returns whether `promise` resolves or rejects within `timeoutMs`. */
function waitUntilSettled(promise: Promise<unknown>, timeoutMs: number): Promise<boolean> {
  return new Promise((resolve) => {
    const timeout = setTimeout(() => resolve(false), timeoutMs);
    const finishWait = () => {
      clearTimeout(timeout);
      resolve(true);
    };
    promise.then(finishWait, finishWait);
  });
}
