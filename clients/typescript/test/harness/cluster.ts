/** Three nodes, two randomness replicas, three mixing relays and an RFC 9458 relay, as real processes on loopback. */

import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { get as getHttp, type IncomingMessage } from "node:http";
import { get as getHttps } from "node:https";
import { createServer, type Server } from "node:net";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { AttributeDefinition } from "../../src/protocol/attribute.js";
import type { MetricDefinition } from "../../src/protocol/metric.js";
import { createTemporaryDirectory, REPOSITORY_DIRECTORY, runCommand } from "./processes.js";

const BINARY_PATH = resolve(
  REPOSITORY_DIRECTORY,
  process.env.ASTERISM_BINARY ?? "target/release/asterism",
);
const PORT_COUNT = 100;
const TIMEOUT_MS = 60_000;
const METRICS: (Omit<MetricDefinition, "attributes"> & { attributes: { name: string }[] })[] = [
  { name: "language", attributes: [{ name: "platform" }, { name: "locale" }] },
];

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

interface ClusterFile {
  collector_urls: string[];
  operator_urls: string[];
  randomness_urls: string[];
  relay_urls: string[];
  verification_key: string;
  operator_token: string;
  ca_certificate?: string;
  randomness_ca_certificate?: string;
  relay_ca_certificate?: string;
}

/** By default epoch 0 starts now, so no test crosses an epoch boundary. */
export async function startCluster(
  context: TestContext,
  {
    originS = Math.floor(Date.now() / 1000),
    lengthS = 604_800,
    gracePeriodS = 86_400,
    metrics = METRICS,
    hasTls = false,
    scheduleArguments = [] as string[],
  } = {},
) {
  const directory = createTemporaryDirectory();
  const processes: Record<string, ChildProcess> = {};
  const startProcess = (name: string, configPath: string) => {
    const child = spawn(BINARY_PATH, ["serve", "--config", configPath], {
      cwd: directory,
      stdio: ["ignore", "ignore", "pipe"],
    });
    createInterface(child.stderr).on("line", (line) => {
      if (!/"level":"(INFO|WARN)"/.test(line)) console.error(`${name}: ${line}`);
    });
    processes[name] = child;
    const exit = once(child, "exit");
    context.after(async () => {
      child.kill("SIGKILL");
      await exit;
    });
  };
  const basePort = await reservePorts(context);
  const metricTables = metrics.map(({ attributes, ...fields }) => {
    const tables = attributes.map(({ maxBytes = 30, ...fields }: AttributeDefinition) =>
      JSON.stringify({ max_bytes: maxBytes, ...fields }).replaceAll(":", "="),
    );
    const lines = Object.entries(fields)
      .filter(([, value]) => Boolean(value))
      .map(([key, value]) => `${key} = ${JSON.stringify(value)}\n`);
    return `[[metric]]\n${lines.join("")}attributes = [${tables.join()}]\n`;
  });
  await writeFile(join(directory, "metrics.toml"), metricTables.join(""));
  const initCommand =
    `init --directory cluster --metrics metrics.toml --set cluster.disk_reserve_mib=64 ` +
    `--base-port ${basePort} --epoch-origin ${originS} --epoch-length ${lengthS} --grace-period ${gracePeriodS}` +
    scheduleArguments.map((argument) => ` --schedule ${argument}`).join("") +
    (hasTls ? " --tls" : "");
  await runCommand(directory, BINARY_PATH, ...initCommand.split(" "));
  const file = JSON.parse(
    await readFile(join(directory, "cluster/cluster.json"), "utf8"),
  ) as ClusterFile;
  const authorityPath = join(directory, "authorities.pem");
  const ca = [file.ca_certificate, file.randomness_ca_certificate, file.relay_ca_certificate].join(
    "",
  );
  await writeFile(authorityPath, ca);
  const relayAddress = `127.0.0.1:${basePort + PORT_COUNT - 2}`;
  await writeFile(
    join(directory, "relay.toml"),
    `log.level = "warn"
    relay.gateway_urls = ${JSON.stringify(file.collector_urls)}
    ${hasTls ? 'relay.gateway_ca_certificate_path = "authorities.pem"' : ""}
    relay.listener.address = "${relayAddress}"`,
  );
  for (const name of await readdir(join(directory, "cluster"))) {
    if (/-\d+$/.test(name)) startProcess(name, `cluster/${name}/config.toml`);
  }
  startProcess("relay", "relay.toml");
  const options = {
    ca,
    headers: { authorization: `Bearer ${file.operator_token}` },
  };
  const fetchBody = async (url: string) => {
    const request = (url.startsWith("https:") ? getHttps : getHttp)(url, options);
    const [response] = (await once(request, "response")) as [IncomingMessage];
    const body = await buffer(response);
    assert.equal(response.statusCode, 200, `${url}: ${body.toString()}`);
    return body;
  };
  const relayUrl = `http://${relayAddress}`;
  for (const url of [
    ...file.collector_urls,
    ...file.randomness_urls,
    ...file.relay_urls,
    relayUrl,
  ]) {
    await retryAssertion(() => fetchBody(`${url}/healthz`));
  }
  const sharedOptions = {
    randomnessUrls: file.randomness_urls,
    schedule: { originS, lengthS, gracePeriodS },
    metrics,
  };
  const queryEpoch = async (path: string) =>
    (await fetchBody(`${file.operator_urls[0]}/v1/epochs/${path}`)).toString();

  return {
    runOperatorCommand: (...parameters: string[]) =>
      runCommand(directory, BINARY_PATH, ...parameters, "--directory=cluster"),
    processes,
    authorityPath,
    relayUrl,
    gatewayKeys: new Uint8Array(
      await fetchBody(`${file.collector_urls[0]}/.well-known/ohttp-gateway`),
    ),
    clientOptions: { ...sharedOptions, collectorUrls: file.collector_urls, maxSendDelayMs: 0 },
    relayOptions: {
      ...sharedOptions,
      relayUrls: file.relay_urls,
      verificationKey: file.verification_key,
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
        const lines = await queryEpoch(`${epoch}/metrics/${metrics[0].name}/export?format=jsonl`);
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
export async function retryAssertion(assertion: () => Promise<unknown>): Promise<void> {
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
    const basePort = randomInt(160, 320) * PORT_COUNT;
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
