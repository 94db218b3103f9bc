/**
 * The latest generation of a database, kept in the Cache API. Damage can delete a database or roll it
 * back without an error, and the marker exposes both. Clearing site data removes it too.
 */

/** Only a key, which is never requested. The Cache API refuses the URL scheme of an extension. */
const ENTRY_URL = "https://asterism.invalid/generation";
const HEADER_NAME = "generation";
/** If the site's data is cleared during a call, Chromium settles no more calls of that page. */
const CALL_TIMEOUT_MS = 2000;
const READ_ATTEMPT_COUNT = 5;
const FIRST_READ_ATTEMPT_COUNT = 15;

/** Until any call settles, nothing waits again for an operation that has timed out. */
const hasTimedOut = { read: false, write: false };

/** By cache name, the marker that this page has last read or written. */
const latestMarkers = new Map<string, number | undefined>();
/** The caches whose existence the latest read has confirmed, even if it has timed out afterwards. */
const existingNames = new Set<string>();

export interface Marker {
  /** `undefined` if there is no marker. */
  generation?: number;
  /** The site's data may have been cleared since, so `generation` may be that of an earlier database. */
  isUnconfirmed?: boolean;
}

/**
 * If the Cache API does not answer, returns the latest known marker. The first read rejects instead,
 * because only the marker shows damage from before this page.
 */
export async function readMarker(cacheName: string): Promise<Marker> {
  const laterAttemptCount = hasTimedOut.read ? 0 : READ_ATTEMPT_COUNT;
  const attemptCount = latestMarkers.has(cacheName) ? laterAttemptCount : FIRST_READ_ATTEMPT_COUNT;
  if (attemptCount > 0) existingNames.delete(cacheName);
  const attempts: Promise<Marker>[] = [];
  while (attempts.length < attemptCount) {
    attempts.push(readEntry(cacheName).then((generation) => ({ generation })));
    const result = await applyTimeout(Promise.race(attempts));
    if (!result) continue;
    latestMarkers.set(cacheName, result.generation);
    return result;
  }
  if (!latestMarkers.has(cacheName))
    throw new Error(`the Cache API did not answer within ${attemptCount * CALL_TIMEOUT_MS} ms`);
  hasTimedOut.read = true;
  return { generation: latestMarkers.get(cacheName), isUnconfirmed: !existingNames.has(cacheName) };
}

/** After a timeout, the write continues in the background. */
export async function writeMarker(cacheName: string, generation: number): Promise<void> {
  latestMarkers.set(cacheName, generation);
  const writing = applyTimeout(writeEntry(cacheName, generation).then(() => true));
  if (!hasTimedOut.write && !(await writing)) hasTimedOut.write = true;
}

function applyTimeout<T>(promise: Promise<T>): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(undefined), CALL_TIMEOUT_MS);
    void promise.then(resolve, reject).finally(() => {
      clearTimeout(timer);
      hasTimedOut.read = hasTimedOut.write = false;
    });
  });
}

async function readEntry(cacheName: string): Promise<number | undefined> {
  try {
    if (!(await caches.has(cacheName))) return undefined;
  } catch {
    return undefined;
  }
  existingNames.add(cacheName);
  const entry = await caches.match(ENTRY_URL, { cacheName }).catch(() => undefined);
  return Number(entry?.headers.get(HEADER_NAME)) || 0;
}

async function writeEntry(cacheName: string, generation: number): Promise<void> {
  try {
    const entry = new Response(null, { headers: { [HEADER_NAME]: String(generation) } });
    await (await caches.open(cacheName)).put(ENTRY_URL, entry);
  } catch {
    // The store works without the Cache API, which needs a secure context.
  }
}
