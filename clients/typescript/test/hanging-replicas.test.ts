/** A slow request to a replica is interrupted for sealed reports. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { ClientOptions } from "../src/index.js";
import { METRICS, Mock } from "./harness/mock.js";
import { MockRelays, RELAY_URLS } from "./harness/mock-relays.js";

/** Exceeds the wait of a sealed report. */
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
  const sendRequest = async (request: Request) => {
    const name = new URL(request.url).pathname.split("/").at(-1) ?? "";
    if (name === "evaluate")
      await setTimeout(SLOW_RESPONSE_MS, undefined, { signal: request.signal });
    if (request.method === "POST" && names.at(-1) !== name) names.push(name);
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ transport: { sendRequest }, ...options });
  await client.record("m1", ["de"]);
  await client.processPending();
  return names;
}

void describe("slow replicas", { concurrency: true }, () => {
  for (const [MockClass, name] of [
    [Mock, "reports"],
    [MockRelays, "uploads"],
  ] as const) {
    test(`${name}: a sealed report interrupts an evaluation, which is repeated`, async () => {
      const mock = new MockClass();
      await sealReport(mock);
      assert.deepEqual(await runSlowPass(mock), [name, "evaluate", name]);
      assert.deepEqual(mock.listEpochs(), [100, 100]);
    });

    test(`${name}: a single value does not wait for a sealed report`, async () => {
      const metrics = METRICS.map((metric) => ({ ...metric, mode: "single_value" as const }));
      const mock = Object.assign(new MockClass(), { registeredMetrics: metrics });
      await sealReport(mock, { metrics });
      assert.deepEqual(await runSlowPass(mock, { metrics }), ["evaluate", name]);
    });

    test(`${name}: a failing report interrupts only once`, async () => {
      const mock = new MockClass();
      await sealReport(mock);
      Object.assign(mock, {
        reportStatuses: Array(9).fill(500),
        uploadResults: Array(9).fill(500),
      });
      // The backoff of the report ends between any two readings.
      const names = await runSlowPass(mock, { readUnixMs: () => (mock.trueMs += 10_000) });
      assert.deepEqual(names, [name, "evaluate", name]);
    });
  }

  test("an interrupted forwarding does not move an upload to a second relay", async () => {
    const mock = Object.assign(new MockRelays(), { featureBytes: [2, 1] });
    await sealReport(mock);
    // A second unknown outcome uses up the resumption, which would select the relay by itself.
    await sealReport(mock);
    await runSlowPass(mock, { relayUrls: RELAY_URLS });
    assert.deepEqual(mock.listEpochs(), [100, 100, 100]);
    assert.equal(new Set(mock.uploads.map(({ url }) => url)).size, 1);
  });

  test("an interrupted request is not repeated after an opt-out", async () => {
    const mock = new Mock();
    await sealReport(mock);
    let requestCount = 0;
    const sendRequest = async (request: Request) => {
      if (request.url.endsWith("/v1/reports")) await client.disable();
      if (request.url.endsWith("/v1/keys") && ++requestCount === 1)
        await setTimeout(SLOW_RESPONSE_MS, undefined, { signal: request.signal });
      return mock.sendRequest(request);
    };
    const client = await mock.openClient({ transport: { sendRequest } });
    await client.processPending();
    assert.deepEqual([await client.isEnabled(), requestCount], [false, 1]);
  });

  test("a sealed report follows the failover of a hanging collector", async () => {
    const mock = new Mock();
    await sealReport(mock);
    let hangingHost: string | undefined;
    const sendRequest = async (request: Request) => {
      const { host, pathname } = new URL(request.url);
      const isHanging = host.startsWith("collector") && host === (hangingHost ??= host);
      if (isHanging || (pathname === "/v1/keys" && mock.reports.length === 0))
        await setTimeout(SLOW_RESPONSE_MS, undefined, { signal: request.signal });
      if (isHanging) throw new Error("timeout");
      return mock.sendRequest(request);
    };
    await (await mock.openClient({ transport: { sendRequest } })).processPending();
    assert.deepEqual(mock.listEpochs(), [100]);
  });
});
