/**
 * The latest generation of a database, kept in the Cache API. Damage can delete a database or roll it
 * back without an error, and the marker exposes both. Clearing site data removes it too.
 */

/** Only a key, which is never requested. The Cache API refuses the URL scheme of an extension. */
const ENTRY_URL = "https://asterism.invalid/generation";
const HEADER_NAME = "generation";

/** Returns `undefined` if there is no marker. */
export async function readMarker(cacheName: string): Promise<number | undefined> {
  try {
    if (!(await caches.has(cacheName))) return undefined;
  } catch {
    return undefined;
  }
  const entry = await caches.match(ENTRY_URL, { cacheName }).catch(() => undefined);
  return Number(entry?.headers.get(HEADER_NAME)) || 0;
}

export async function writeMarker(cacheName: string, generation: number): Promise<void> {
  try {
    const entry = new Response(null, { headers: { [HEADER_NAME]: String(generation) } });
    await (await caches.open(cacheName)).put(ENTRY_URL, entry);
  } catch {
    // The store works without the Cache API, which needs a secure context.
  }
}
