/** Uploads from Node and Chromium to real mixing relays. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { Client, FetchTransport, type ClientOptions, type Transport } from "../src/index.js";
import { FileStore } from "../src/stores/file.js";
import { countPending, LAUNCH_OPTIONS, servePage, startLoop } from "./harness/browser.js";
import { retryAssertion, startCluster } from "./harness/cluster.js";
import { createTemporaryDirectory } from "./harness/processes.js";
import { createTraffic, startProxies } from "./harness/proxy.js";

const VALUES = ["web", "es-MX"];

test("50 clients reveal a value through mixing relays, and 49 do not", async (context) => {
  const cluster = await startCluster(context);
  const { relayOptions } = cluster;
  let [clientCount, reportCount] = [0, 0];
  const deliverValues = async (options: Partial<ClientOptions> = {}, valueCount = 1) => {
    const store = new FileStore(createTemporaryDirectory());
    const client = await Client.open({ ...relayOptions, store, ...options });
    for (let index = 0; index < valueCount; index++) await client.record("language", VALUES);
    await client.flush(AbortSignal.timeout(60_000));
    clientCount += 1;
    reportCount += valueCount;
  };
  // One server of each kind, so that a slow test machine causes no hedged request.
  const observeTraffic = async () => {
    const traffic = createTraffic();
    const urls = {
      relayUrls: await startProxies(context, relayOptions.relayUrls.slice(0, 1), traffic),
      randomnessUrls: await startProxies(context, relayOptions.randomnessUrls.slice(0, 1), traffic),
    };
    return { traffic, urls };
  };

  await context.test("a session in Node takes one connection", async () => {
    const { traffic, urls } = await observeTraffic();
    await deliverValues(urls, 9);
    assert.equal(traffic.connectionCount, 1);
  });

  await context.test(
    "tabs on another origin upload without a preflight, as one client",
    async () => {
      const { traffic, urls } = await observeTraffic();
      const url = (await servePage(context))({ ...relayOptions, ...urls, maxSendDelayMs: 600_000 });
      const directory = createTemporaryDirectory();
      for (const tabCount of [1, 3]) {
        const profile = await chromium.launchPersistentContext(directory, LAUNCH_OPTIONS);
        context.after(() => profile.close());
        const tabs = await Promise.all(Array.from({ length: tabCount }, () => profile.newPage()));
        for (const tab of tabs) {
          await tab.goto(url);
          await tab.evaluate(
            async (values) => (await clientPromise).record("language", values),
            VALUES,
          );
          reportCount += 1;
        }
        await Promise.all(tabs.map(startLoop));
        await retryAssertion(async () => assert.equal(await countPending(tabs[0]), 0));
        await profile.close();
      }
      clientCount += 1;
      assert.equal(traffic.preflightCount, 0);
    },
  );

  await context.test("an upload whose receipts are lost counts once", async () => {
    let lossCount = 0;
    const transport: Transport = {
      async sendRequest(request, service) {
        const response = await new FetchTransport().sendRequest(request, service);
        if (request.url.includes("/v1/uploads") && lossCount++ < 4) throw new Error("reset");
        return response;
      },
    };
    await deliverValues({ transport }, 3);
  });

  await context.test("49 clients leave the value sealed", async () => {
    await Promise.all(Array.from({ length: 40 - clientCount }, () => deliverValues()));
    cluster.processes["relay-1"].kill("SIGSTOP");
    cluster.processes["randomness-1"].kill("SIGSTOP");
    await Promise.all(Array.from({ length: 49 - clientCount }, () => deliverValues()));
    cluster.processes["relay-1"].kill("SIGKILL");
    cluster.processes["randomness-1"].kill("SIGCONT");
    await cluster.waitForResults({ counted: 0, sealed: reportCount, rows: {} });
  });

  await context.test("the 50th client reveals it with exact counts", async () => {
    await deliverValues();
    const rows = { web: [50, reportCount], "web/es-MX": [50, reportCount] };
    await cluster.waitForResults({ counted: reportCount, sealed: 0, rows });
  });
});

test("a held report reaches its epoch through a relay in the grace period", async (context) => {
  const cluster = await startCluster(context, { lengthS: 10, gracePeriodS: 60 });
  const epochs: number[] = [];
  const sendRequest = async (request: Request) => {
    if (request.url.includes("/v1/uploads"))
      epochs.push(new DataView(await request.clone().arrayBuffer()).getUint32(2));
    return fetch(request);
  };
  const client = await Client.open({
    ...cluster.relayOptions,
    store: new FileStore(createTemporaryDirectory()),
    transport: { sendRequest },
    holdUntilKeyDestroyed: true,
  });
  await client.record("language", VALUES);
  await client.flush(AbortSignal.timeout(45_000));
  const { originS, lengthS } = cluster.relayOptions.schedule;
  assert.ok(Date.now() / 1000 >= originS + (epochs[0] + 1) * lengthS);
  await cluster.waitForResults({ counted: 0, sealed: 1, rows: {} }, epochs[0]);
});
