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
  type Transport,
} from "../src/index.js";
import { FileStore } from "../src/stores/file.js";
import { startCluster } from "./harness/cluster.js";
import { createTemporaryDirectory, PACKAGE_DIRECTORY, runCommand } from "./harness/processes.js";

const profilesDirectory = createTemporaryDirectory();
let profileCount = 0;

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

  const { collectorUrls, randomnessUrls } = (await startCluster(context, { originS: 345_600 }))
    .clientOptions;
  const output = await runCommand(
    directory,
    process.execPath,
    examplePath,
    collectorUrls[0],
    randomnessUrls[0],
    "profile",
    "es-MX",
  );
  assert.equal(output, "1 acknowledged\n");
});

async function reportFromNewProfile(options: Omit<ClientOptions, "store">): Promise<void> {
  const messages: string[] = [];
  const store = new FileStore(join(profilesDirectory, `${profileCount++}`));
  const client = await Client.open({
    ...options,
    store,
    onError: (error) => messages.push(error.message),
  });
  await client.record("language", ["node", "ñ"]);
  await client
    .flush(AbortSignal.timeout(45_000))
    .catch((error: unknown) => assert.fail([String(error), ...messages].join("\n")));
}
