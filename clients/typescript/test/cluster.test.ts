/** The client in Node, the packed package and a third-party OHTTP client, against real clusters. */

import assert from "node:assert/strict";
import { copyFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
// The entry point of the package omits this class.
import { ClientConstructor } from "../node_modules/ohttp-js/esm/src/ohttp.js";
import {
  Client,
  FetchTransport,
  ObliviousTransport,
  type ClientOptions,
  type StateStore,
  type Transport,
} from "../src/index.js";
import { hasProblemType } from "../src/errors.js";
import { FileStore } from "../src/stores/file.js";
import { retryAssertion, startCluster } from "./harness/cluster.js";
import { createTemporaryDirectory, PACKAGE_DIRECTORY, runCommand } from "./harness/processes.js";
import { createTraffic, startProxies } from "./harness/proxy.js";

test("Oblivious HTTP through the relay and the gateway", async (context) => {
  const cluster = await startCluster(context);
  const { relayUrl, gatewayKeys, clientOptions } = cluster;

  await context.test("49 clients report, and the relay sees one size", async () => {
    const requestSizes = new Set<number>();
    const transport = new ObliviousTransport(relayUrl, gatewayKeys, {
      async sendRequest(request, service) {
        if (service === "collector") requestSizes.add((await request.clone().blob()).size);
        return new FetchTransport().sendRequest(request);
      },
    });
    await Promise.all(
      Array.from({ length: 49 }, () => reportFromNewProfile({ ...clientOptions, transport })),
    );
    // The header, the encapsulated key, one padded block and the AEAD tag.
    assert.deepEqual([...requestSizes], [7 + 32 + 1024 + 16]);
    await cluster.waitForResults({ counted: 0, sealed: 49, rows: {} });
  });

  await context.test("the 50th client reports through ohttp-js", async () => {
    // ohttp-js takes one key configuration, without the list's length prefix.
    const peer = await new ClientConstructor().clientForConfig(gatewayKeys.slice(2));
    const transport: Transport = {
      async sendRequest(request, service) {
        if (service === "randomness") return fetch(request);
        const exchange = await peer.encapsulateRequest(request);
        const response = await fetch(exchange.request.request(relayUrl));
        if (request.method === "GET") return exchange.decapsulateResponse(response);
        // ohttp-js gives every Response a body, which throws for status 204, so it only decrypts.
        // The expected bytes are the framing indicator of a response, and 204 as a varint.
        const plaintext = await exchange.decodeAndDecapsulate(
          new Uint8Array(await response.arrayBuffer()),
        );
        assert.deepEqual([...plaintext.subarray(0, 3)], [1, 0x40, 204]);
        return new Response(null, { status: 204 });
      },
    };
    await reportFromNewProfile({ ...clientOptions, transport });
    await cluster.waitForResults({
      counted: 50,
      sealed: 0,
      rows: { node: [50, 50], "node/ñ": [50, 50] },
    });
  });

  await context.test("a session's reports share a connection to the relay", async () => {
    const traffic = createTraffic();
    const [proxyUrl] = await startProxies(context, [relayUrl], traffic);
    const transport = new ObliviousTransport(proxyUrl, gatewayKeys);
    for (let index = 0; index < 5; index++)
      await reportFromNewProfile({ ...clientOptions, transport });
    assert.equal(traffic.connectionCount, 1);
  });

  await context.test("only an encapsulated 400 reaches the client as a status", async () => {
    const sendReport = (keys: Uint8Array) => {
      const request = new Request(`${clientOptions.collectorUrls[0]}/v1/reports`, {
        method: "POST",
        body: "short",
      });
      return new ObliviousTransport(relayUrl, keys).sendRequest(request, "collector");
    };
    assert.equal((await sendReport(gatewayKeys)).status, 400);
    const keysWithUnknownId = gatewayKeys.with(2, 99);
    await assert.rejects(sendReport(keysWithUnknownId), /relay status is 400/);
    assert.throws(() => sendReport(gatewayKeys.slice(0, -1)), { code: "config" });
  });
});

test("a held report is sent after its key is destroyed, and is accepted", async (context) => {
  const cluster = await startCluster(context, { lengthS: 10, gracePeriodS: 60 });
  const observations: { epoch: number; status: number }[] = [];
  const transport: Transport = {
    async sendRequest(request) {
      if (request.url.endsWith("/v1/reports")) {
        const epoch = new DataView(await request.clone().arrayBuffer()).getUint32(9);
        const url = `${cluster.clientOptions.randomnessUrls[0]}/v1/epochs/${epoch}/evaluate`;
        const { status } = await fetch(url, { method: "POST", body: new Uint8Array(32) });
        observations.push({ epoch, status });
      }
      return fetch(request);
    },
  };
  const randomnessUrls = cluster.clientOptions.randomnessUrls.slice(0, 1);
  await reportFromNewProfile({
    ...cluster.clientOptions,
    randomnessUrls,
    transport,
    holdUntilKeyDestroyed: true,
  });
  assert.equal(observations[0].status, 410);
  await cluster.waitForResults({ counted: 0, sealed: 1, rows: {} }, observations[0].epoch);
});

test("one store that alternates between two clusters is one client in each", async (context) => {
  const clusters = [await startCluster(context), await startCluster(context, { lengthS: 86_400 })];
  const store = new FileStore(createTemporaryDirectory());
  for (let index = 0; index < 100; index++) {
    const client = await Client.open({ ...clusters[index % 2].clientOptions, store });
    await client.record("language", ["node", "es-MX"]);
    await client.flush(AbortSignal.timeout(45_000));
  }
  for (const cluster of clusters)
    await cluster.waitForResults({ counted: 0, sealed: 50, rows: {} });
});

test("the client recognizes a collector's own refusals", async (context) => {
  const originS = Math.floor(Date.now() / 1000) - 3 * 604_800;
  const { clientOptions } = await startCluster(context, { originS });
  const corruptions = {
    refused: (report: Buffer) => report.subarray(0, -1),
    // Another epoch's close says nothing about this report, so the client retries it.
    none: (report: Buffer) => report.fill(0, 9, 13),
  };
  for (const [expectedReason, corruptReport] of Object.entries(corruptions)) {
    let reason = "none";
    let closedEpoch: unknown;
    const sendRequest = async (request: Request) => {
      if (!request.url.endsWith("/v1/reports")) return fetch(request);
      const body = new Uint8Array(corruptReport(Buffer.from(await request.arrayBuffer())));
      return fetch(request.url, { method: "POST", body });
    };
    const client = await Client.open({
      ...clientOptions,
      store: createMemoryStore(),
      transport: { sendRequest },
      onDrop: (drop) => (reason = drop.reason),
      onError: (error) => (closedEpoch = hasProblemType(error, "epoch-closed") && error.epoch),
    });
    await client.record("language", ["node", "es-MX"]);
    await retryAssertion(async () => {
      await client.processPending();
      assert.deepEqual([reason, closedEpoch === 0], [expectedReason, expectedReason === "none"]);
    });
  }
});

test("the packed package installs outside the checkout, with types and example", async (context) => {
  const directory = createTemporaryDirectory();
  await runCommand(PACKAGE_DIRECTORY, "npm", "pack", "--pack-destination", directory);
  const [archiveName] = await readdir(directory);
  await writeFile(join(directory, "package.json"), '{ "type": "module" }');
  await runCommand(
    directory,
    "npm",
    "install",
    "--prefer-offline",
    "--no-audit",
    `./${archiveName}`,
  );

  const examplePath = join(directory, "node_modules/asterism-client/examples/report.js");
  await copyFile(examplePath, join(directory, "report.ts"));
  const modulesDirectory = join(PACKAGE_DIRECTORY, "node_modules");
  const flags = "--noEmit --strict --module nodenext --skipLibCheck --types node --typeRoots".split(
    " ",
  );
  await runCommand(
    directory,
    join(modulesDirectory, ".bin/tsc"),
    "report.ts",
    ...flags,
    join(modulesDirectory, "@types"),
  );

  // The released examples have the default schedule.
  const cluster = await startCluster(context, { originS: 345_600 });
  await writeFile(
    join(directory, "client.json"),
    await cluster.runOperatorCommand("client-config"),
  );
  const output = await runCommand(
    directory,
    process.execPath,
    examplePath,
    "client.json",
    "profile",
    "es-MX",
  );
  assert.equal(output, "delivered\n");

  const skip = !process.env.ASTERISM_RELEASED_COMMITS;
  await context.test("the examples of earlier releases run unchanged", { skip }, async () => {
    const { relayUrls, randomnessUrls, verificationKey } = cluster.relayOptions;
    const [collectorUrl, relayUrl, randomnessUrl] = [
      cluster.clientOptions.collectorUrls,
      relayUrls,
      randomnessUrls,
    ].map((urls) => urls[0]) as [string, string, string];
    for (const [commit, serviceArguments, expected] of [
      ["5c48e36", [collectorUrl, randomnessUrl], "1 acknowledged\n"],
      ["9e1b233", [relayUrl, verificationKey, randomnessUrl], "delivered\n"],
      ["9215673", ["client.json"], "delivered\n"],
    ] as const) {
      const path = `${commit}:clients/typescript/examples/report.js`;
      const source = await runCommand(PACKAGE_DIRECTORY, "git", "show", path);
      await writeFile(join(directory, "released.js"), source);
      const line = [...serviceArguments, commit, "es-MX"];
      assert.equal(await runCommand(directory, process.execPath, "released.js", ...line), expected);
    }
  });
});

/** With `FileStore`, this file's duration would be that of thousands of consecutive fsyncs. */
function createMemoryStore(): StateStore {
  let state: string | undefined;
  return {
    readState: () => Promise.resolve(state),
    updateState(transform) {
      state = transform(state);
      return Promise.resolve();
    },
  };
}

async function reportFromNewProfile(options: Omit<ClientOptions, "store">): Promise<void> {
  const messages: string[] = [];
  const client = await Client.open({
    ...options,
    store: createMemoryStore(),
    onError: (error) => messages.push(error.message),
  });
  await client.record("language", ["node", "ñ"]);
  await client
    .flush(AbortSignal.timeout(45_000))
    .catch((error: unknown) => assert.fail([String(error), ...messages].join("\n")));
}
