/**
 * The latest generation of a database, kept in the Cache API. Damage can delete a database or roll it
 * back without an error, and the marker exposes both. Clearing site data removes it too.
 */

/** Only a key, which is never requested. The Cache API refuses the URL scheme of an extension. */
const ENTRY_URL = "https://asterism.invalid/generation";
const HEADER_NAME = "generation";
/** Chromium never settles a call that is in progress while the site's data is cleared. */
const READ_TIMEOUT_MS = 2000;
const READ_ATTEMPT_COUNT = 5;
/** A slow write continues in the background. */
const WRITE_TIMEOUT_MS = 2000;

/** Returns `undefined` if there is no marker, or if every attempt times out. */
export async function readMarker(cacheName: string): Promise<number | undefined> {
  const attempts: Promise<{ generation?: number }>[] = [];
  while (attempts.length < READ_ATTEMPT_COUNT) {
    attempts.push(readEntry(cacheName).then((generation) => ({ generation })));
    const result = await applyTimeout(Promise.race(attempts), READ_TIMEOUT_MS);
    if (result) return result.generation;
  }
  return undefined;
}

export function writeMarker(cacheName: string, generation: number): Promise<void> {
  return applyTimeout(writeEntry(cacheName, generation), WRITE_TIMEOUT_MS);
}

function applyTimeout<T>(promise: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(undefined), timeoutMs);
    void promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

async function readEntry(cacheName: string): Promise<number | undefined> {
  try {
    if (!(await caches.has(cacheName))) return undefined;
  } catch {
    return undefined;
  }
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
