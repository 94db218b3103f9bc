/**
 * Elects one tab to send. Counts are exact without the election, but each report would leave after
 * the shortest of the tabs' random delays, and so closer to the others.
 */

interface SendingOptions {
  signal?: AbortSignal;
  /** Another tab has recorded a measurement. */
  onRecord: () => void;
  /** The browser has regained its network connection. */
  onOnline: () => void;
}

/** Runs `task` under the Web Lock `lockName`, which the browser releases if the tab closes. */
export async function runAsSendingTab(
  lockName: string | undefined,
  { signal, onRecord, onOnline }: SendingOptions,
  task: () => Promise<void>,
): Promise<void> {
  if (lockName === undefined) return task();
  const channel = new BroadcastChannel(lockName);
  channel.onmessage = onRecord;
  addEventListener("online", onOnline);
  try {
    // Only secure contexts have Web Locks.
    await ("locks" in navigator ? navigator.locks.request(lockName, { signal }, task) : task());
  } finally {
    removeEventListener("online", onOnline);
    channel.close();
  }
}

export function notifySendingTab(lockName: string | undefined): void {
  if (lockName === undefined) return;
  const channel = new BroadcastChannel(lockName);
  channel.postMessage(null);
  channel.close();
}
