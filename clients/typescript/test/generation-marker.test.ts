/** A slow Cache API must not hide a marker that exists. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { readMarker, writeMarker } from "../src/stores/generation-marker.js";

/** Reads a marker of generation 7 in virtual time, with the given durations of the two calls. */
async function readSlowMarker(
  context: TestContext,
  hasDelayMs: number,
  matchDelayMs: number,
): Promise<number | string | undefined> {
  const delayResult = (result: unknown, delayMs: number) =>
    new Promise((resolve) => setTimeout(() => resolve(result), delayMs));
  const entry = { headers: new Map([["generation", "7"]]) };
  const caches = {
    has: () => delayResult(true, hasDelayMs),
    match: () => delayResult(entry, matchDelayMs),
  };
  Object.assign(globalThis, { caches });
  const result = readMarker(context.name).then(
    ({ generation, isUnconfirmed }) => (isUnconfirmed ? `unconfirmed ${generation}` : generation),
    () => "error",
  );
  for (let second = 0; second < 200; second++) {
    await new Promise(setImmediate);
    context.mock.timers.tick(1000);
  }
  return result;
}

test("a slow first read returns the marker", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  assert.equal(await readSlowMarker(context, 0, 13_000), 7);
});

test("a first read that times out is an error, and can be retried", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  assert.equal(await readSlowMarker(context, 100_000, 0), "error");
  assert.equal(await readSlowMarker(context, 0, 0), 7);
});

test("a later read that times out in an existing cache returns the previous marker", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  assert.equal(await readSlowMarker(context, 0, 0), 7);
  assert.equal(await readSlowMarker(context, 0, 100_000), 7);
});

test("a later read that cannot tell whether the cache exists returns the latest marker", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  assert.equal(await readSlowMarker(context, 0, 0), 7);
  assert.equal(await readSlowMarker(context, 100_000, 0), "unconfirmed 7");
  await writeMarker(context.name, 8);
  assert.equal(await readSlowMarker(context, 100_000, 0), "unconfirmed 8");
});
