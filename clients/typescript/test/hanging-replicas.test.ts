/** A sealed report overtakes a slow request to a replica, without aborting it or leaving together with it. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { ClientOptions } from "../src/index.js";
import { DAY_MS, METRICS, Mock } from "./harness/mock.js";
import { MockRelays } from "./harness/mock-relays.js";

const SLOW_RESPONSE_MS = 12_000;

/** Leaves a sealed report of `m0` in the store of `mock`, which is due. */
async function sealReport(mock: Mock, options: Partial<ClientOptions> = {}): Promise<void> {
  // Without a problem document, the outcome of the upload is unknown.
  const uploadResults = [new Response(null, { status: 502 })];
  Object.assign(mock, { reportStatuses: [503], uploadResults });
  const client = await mock.openClient(options);
  await client.record("m0", ["es"]);
  await client.processPending();
  assert.deepEqual(mock.listEpochs(), []);
  mock.trueMs += 3_600_000;
}

/**
 * Records a value of `m1` and runs one pass, in which each evaluation is slow. Returns the path names of
 * the reports, uploads and evaluations that were answered, with repeats removed.
 */
async function runSlowPass(mock: Mock, options: Partial<ClientOptions> = {}): Promise<string[]> {
  const names: string[] = [];
  let firstEvaluation: Promise<string> | undefined;
  const sendRequest = async (request: Request) => {
    const name = new URL(request.url).pathname.split("/").at(-1) ?? "";
    if (name === "evaluate") {
      const evaluation = setTimeout(SLOW_RESPONSE_MS, "answered", { signal: request.signal });
      firstEvaluation ??= evaluation.catch(() => "aborted");
      await evaluation;
    }
    if (request.method === "POST" && names.at(-1) !== name) names.push(name);
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ transport: { sendRequest }, ...options });
  await client.record("m1", ["de"]);
  await client.processPending();
  assert.equal(await firstEvaluation, "answered");
  return names;
}

void describe("slow replicas", { concurrency: true }, () => {
  for (const [MockClass, name] of [
    [Mock, "reports"],
    [MockRelays, "uploads"],
  ] as const)
    for (const mode of ["all_values", "single_value"] as const)
      test(`${name}, ${mode}: a sealed report does not abort an evaluation`, async () => {
        const metrics = METRICS.map((metric) => ({ ...metric, mode }));
        const mock = Object.assign(new MockClass(), { registeredMetrics: metrics });
        await sealReport(mock, { metrics });
        assert.deepEqual(await runSlowPass(mock, { metrics }), [name, "evaluate", name]);
      });

  test("a report follows a hanging request to a replica at a random time", async () => {
    const measureDelayMs = async () => {
      const mock = new Mock();
      await sealReport(mock);
      const [timesMs, controller] = [[] as number[], new AbortController()];
      const sendRequest = async (request: Request, service: string) => {
        if (!request.url.endsWith("/config")) timesMs.push(performance.now());
        if (service === "randomness") await once(controller.signal, "abort");
        if (request.url.endsWith("/reports")) controller.abort();
        return mock.sendRequest(request);
      };
      await (await mock.openClient({ transport: { sendRequest } })).processPending();
      assert.deepEqual(mock.listEpochs(), [100]);
      return timesMs[1] - timesMs[0];
    };
    const delaysMs = await Promise.all(Array.from({ length: 24 }, measureDelayMs));
    const [shortestMs, longestMs] = [Math.min(...delaysMs), Math.max(...delaysMs)];
    assert.ok(shortestMs >= 1000 && longestMs - shortestMs > 1000, delaysMs.join());
  });

  test("a slow replica gets no measurement sealed in a closed epoch", async () => {
    const mock = new Mock();
    mock.trueMs += 5 * DAY_MS;
    const client = await mock.openClient({ maxSendDelayMs: 600_000 });
    await client.record("m0", ["es"]);
    await client.processPending();
    mock.trueMs += 3 * DAY_MS;
    const sendRequest = async (request: Request) =>
      setTimeout(request.url.endsWith("/keys") ? 6000 : 0, await mock.sendRequest(request));
    await mock.drainClient(await mock.openClient({ transport: { sendRequest } }));
    assert.deepEqual(mock.listEpochs(), [101]);
  });

  test("two concurrent failures of a collector do not lead back to it", async () => {
    const mock = new Mock();
    await sealReport(mock);
    const [origins, controller] = [[] as string[], new AbortController()];
    const sendRequest = async (request: Request, service: string) => {
      if (service === "collector" && origins.push(new URL(request.url).origin) <= 2) {
        if (origins.length === 1) await once(controller.signal, "abort");
        controller.abort();
        throw new Error("timeout");
      }
      return mock.sendRequest(request);
    };
    await mock.drainClient(await mock.openClient({ transport: { sendRequest } }));
    assert.deepEqual([origins[1] === origins[0], origins[2] === origins[0]], [true, false]);
  });

  test("no upload overtakes an evaluation that a frozen relay has not answered", async () => {
    const mock = Object.assign(new MockRelays(), { forwardsEvaluations: true });
    await sealReport(mock);
    assert.deepEqual(await runSlowPass(mock), ["evaluate", "uploads"]);
  });
});
