/** Three nodes, two randomness replicas and a relay, as real processes on loopback. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer, type Server } from "node:net";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createTemporaryDirectory, REPOSITORY_DIRECTORY, runCommand } from "./processes.js";

const BINARY_PATH = resolve(
  REPOSITORY_DIRECTORY,
  process.env.ASTERISM_BINARY ?? "target/release/asterism",
);
const PORT_COUNT = 100;
const TIMEOUT_MS = 60_000;
const METRICS_FILE =
  '[[metric]]\nname = "language"\nattributes = [{ name = "platform" }, { name = "locale" }]';

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

interface ClusterFile {
  collector_urls: string[];
  operator_urls: string[];
  randomness_urls: string[];
  operator_token: string;
}

/** By default epoch 0 starts now, so no test crosses an epoch boundary. */
export async function startCluster(
  context: TestContext,
  { originS = Math.floor(Date.now() / 1000), lengthS = 604_800, gracePeriodS = 86_400 } = {},
) {
  const directory = createTemporaryDirectory();
  const startProcess = (...args: string[]) => {
    const child = spawn(BINARY_PATH, args, {
      cwd: directory,
      stdio: ["ignore", "ignore", "inherit"],
    });
    const exit = once(child, "exit");
    context.after(async () => {
      child.kill();
      await exit;
    });
  };
  const basePort = await reservePorts(context);
  await writeFile(join(directory, "metrics.toml"), METRICS_FILE);
  const initCommand =
    `init --directory cluster --metrics metrics.toml --set cluster.disk_reserve_mib=64 ` +
    `--base-port ${basePort} --epoch-origin ${originS} --epoch-length ${lengthS} --grace-period ${gracePeriodS}`;
  await runCommand(directory, BINARY_PATH, ...initCommand.split(" "));
  const file = JSON.parse(
    await readFile(join(directory, "cluster/cluster.json"), "utf8"),
  ) as ClusterFile;
  const relayAddress = `127.0.0.1:${basePort + PORT_COUNT - 2}`;
  await writeFile(
    join(directory, "relay.toml"),
    `log.level = "warn"
    relay.gateway_urls = ${JSON.stringify(file.collector_urls)}
    relay.listener.address = "${relayAddress}"`,
  );
  startProcess("up", "--directory", "cluster");
  startProcess("serve", "--config", "relay.toml");
  const relayUrl = `http://${relayAddress}`;
  for (const url of [...file.collector_urls, ...file.randomness_urls, relayUrl]) {
    await retryAssertion(async () => assert.equal((await fetch(`${url}/healthz`)).status, 200));
  }
  const keysResponse = await fetch(`${file.collector_urls[0]}/.well-known/ohttp-gateway`);
  const queryEpoch = async (path: string) => {
    const headers = { authorization: `Bearer ${file.operator_token}` };
    const response = await fetch(`${file.operator_urls[0]}/v1/epochs/${path}`, { headers });
    const text = await response.text();
    assert.equal(response.status, 200, text);
    return text;
  };

  return {
    relayUrl,
    gatewayKeys: new Uint8Array(await keysResponse.arrayBuffer()),
    clientOptions: {
      collectorUrls: file.collector_urls,
      randomnessUrls: file.randomness_urls,
      schedule: { originS, lengthS, gracePeriodS },
      metrics: [{ name: "language", attributes: [{ name: "platform" }, { name: "locale" }] }],
      maxSendDelayMs: 0,
    },

    /** Waits for exactly these counters, and these rows as `[clients, reports]` by joined values. */
    async waitForResults(
      expected: { counted: number; sealed: number; rows: Record<string, number[]> },
      epoch = 0,
    ) {
      await retryAssertion(async () => {
        const { reports } = JSON.parse(await queryEpoch(`${epoch}`)) as {
          reports: Record<string, number>;
        };
        const rows: typeof expected.rows = {};
        const lines = await queryEpoch(`${epoch}/metrics/language/export?format=jsonl`);
        for (const line of lines.split("\n").filter(Boolean)) {
          const row = JSON.parse(line) as { values: string[]; clients: number; reports: number };
          rows[row.values.join("/")] = [row.clients, row.reports];
        }
        assert.deepEqual({ counted: reports.counted, sealed: reports.sealed, rows }, expected);
        assert.equal(reports.accepted, expected.counted + expected.sealed);
      });
    },
  };
}

/** Repeats `assertion` until it passes, and throws its last error after a timeout. */
export async function retryAssertion(assertion: () => Promise<void>): Promise<void> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (Date.now() < deadlineMs) {
    try {
      await assertion();
      return;
    } catch {
      await setTimeout(50);
    }
  }
  await assertion();
}

/** The last port of the range stays bound, which excludes other tests from the range. */
async function reservePorts(context: TestContext): Promise<number> {
  const bindPort = async (port: number): Promise<Server | undefined> => {
    const server = createServer().listen(port, "127.0.0.1");
    return once(server, "listening").then(
      () => server,
      () => undefined,
    );
  };
  for (let attemptCount = 0; attemptCount < 1000; attemptCount++) {
    const basePort = randomInt(101, 320) * PORT_COUNT;
    const reservation = await bindPort(basePort + PORT_COUNT - 1);
    if (!reservation) continue;
    context.after(() => reservation.close());
    const servers = await Promise.all(
      Array.from({ length: PORT_COUNT - 1 }, (_, index) => bindPort(basePort + index)),
    );
    for (const server of servers) server?.close();
    if (servers.every(Boolean)) return basePort;
  }
  throw new Error(`no range of ${PORT_COUNT} loopback ports is free`);
}
