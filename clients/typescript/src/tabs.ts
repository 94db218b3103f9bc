/** Coordination of tabs. It only saves requests: counts are exact without it. */

/** A tab that holds the lock for longer may be hung, and must not block the others. */
const LOCK_TIMEOUT_MS = 2000;

/** Runs `task` under the Web Lock `lockName`, or without it after a timeout. */
export async function runWithLock(
  lockName: string | undefined,
  task: () => Promise<void>,
): Promise<void> {
  // Only secure contexts have Web Locks.
  if (lockName === undefined || !("locks" in navigator)) return task();
  let result: Promise<void> | undefined;
  const signal = AbortSignal.timeout(LOCK_TIMEOUT_MS);
  await navigator.locks
    .request(lockName, { signal }, () => (result = task()))
    .catch(() => undefined);
  return result ?? task();
}

interface Listeners {
  /** Another tab has changed the queue. */
  onChange: () => void;
  /** The browser has regained its network connection. */
  onOnline: () => void;
}

/** Returns a function that removes the listeners. */
export function addTabListeners(
  lockName: string | undefined,
  { onChange, onOnline }: Listeners,
): () => void {
  if (lockName === undefined) return () => undefined;
  let channel: BroadcastChannel | undefined;
  const openChannel = () => {
    channel ??= Object.assign(new BroadcastChannel(lockName), { onmessage: onChange });
  };
  // A message to an open channel would evict the page from the back/forward cache.
  const closeChannel = () => {
    channel?.close();
    channel = undefined;
  };
  const resumePage = ({ persisted }: PageTransitionEvent) => {
    openChannel();
    if (persisted) onChange();
  };
  openChannel();
  addEventListener("online", onOnline);
  addEventListener("pagehide", closeChannel);
  addEventListener("pageshow", resumePage);
  return () => {
    removeEventListener("online", onOnline);
    removeEventListener("pagehide", closeChannel);
    removeEventListener("pageshow", resumePage);
    closeChannel();
  };
}

export function notifyTabs(lockName: string | undefined): void {
  if (lockName === undefined) return;
  const channel = new BroadcastChannel(lockName);
  channel.postMessage(null);
  channel.close();
}
