// Runs a real cluster in a temporary directory.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const BINARY = resolve(
  process.env.ASTERISM_BINARY ?? join(import.meta.dirname, "../../../../target/debug/asterism"),
);
const PORT_COUNT = 100;
const TIMEOUT_MS = 60_000;
const METRICS = `
[[metric]]
name = "usage"
attributes = [{ name = "age", max_bytes = 60 }, { name = "locale" }]

[[metric]]
name = "labels"
attributes = [{ name = "label" }]

[[metric]]
name = "pages"
attributes = [{ name = "page" }]

[[metric]]
name = "sites"
attributes = [{ name = "site", max_bytes = 60 }, { name = "answer" }]

[[metric]]
name = "themes"
attributes = [{ name = "theme" }]

[[metric]]
name = "Vendor.Core.PageURL"
attributes = [{ name = "URL", max_bytes = 8192 }]

[[metric]]
name = "private"
mode = "differentially_private"
attributes = [{ name = "platform" }, { name = "answer" }]
`;

export class Cluster {
  #directory;
  #processes = new Map();
  #clientCount = 0;
  hasReportLog = true;

  /** Epoch 0 starts now. `options` are further options of `init`. */
  async start(epochLength, gracePeriod, ...options) {
    this.#directory = await mkdtemp(join(tmpdir(), "asterism-dashboard-"));
    await writeFile(join(this.#directory, "metrics.toml"), METRICS);
    await this.runCommand(
      "init",
      "--metrics=metrics.toml",
      `--base-port=${await findBasePort()}`,
      `--epoch-length=${epochLength}`,
      `--grace-period=${gracePeriod}`,
      `--epoch-origin=${Math.floor(Date.now() / 1000)}`,
      "--set=cluster.disk_reserve_mib=64",
      ...options,
    );
    const description = JSON.parse(await this.readFile("cluster.json"));
    for (const index of this.hasReportLog ? [] : description.operator_urls.keys()) {
      const path = join(this.#directory, `cluster/node-${index + 1}/config.toml`);
      const settings = /^(\[report_log\]\n(.+\n)*|recovery_public_key = .*\n)/gm;
      await writeFile(path, (await readFile(path, "utf8")).replace(settings, ""));
    }
    if (!this.hasReportLog) await rm(join(this.#directory, "cluster/recovery-key.json"));
    this.randomnessUrls = description.randomness_urls;
    this.randomnessUrls.forEach((_, index) => this.startProcess(`randomness-${index + 1}`));
    description.operator_urls.forEach((_, index) => this.startProcess(`node-${index + 1}`));
    this.operatorUrls = description.operator_urls;
    this.url = description.operator_urls[0];
    this.token = description.operator_token;
    for (const url of [
      ...description.operator_urls,
      ...description.collector_urls,
      ...description.randomness_urls,
    ]) {
      await waitUntil(() =>
        fetch(`${url}/healthz`).then(
          ({ ok }) => ok,
          () => false,
        ),
      );
    }
  }

  async stop() {
    await Promise.all([...this.#processes.keys()].map((name) => this.killProcess(name)));
    await rm(this.#directory, { recursive: true });
  }

  readFile(path) {
    return readFile(join(this.#directory, "cluster", path), "utf8");
  }

  startProcess(name, environment = {}) {
    const env = { ...process.env, ...environment };
    const options = { cwd: this.#directory, stdio: "ignore", env };
    const child = spawn(BINARY, ["serve", `--config=cluster/${name}/config.toml`], options);
    this.#processes.set(name, { child, exit: once(child, "exit") });
  }

  signalProcess(name, signal) {
    this.#processes.get(name).child.kill(signal);
  }

  async killProcess(name) {
    const { child, exit } = this.#processes.get(name);
    child.kill("SIGKILL");
    await exit;
  }

  /** Restarts the nodes with empty disks. */
  async eraseNodes(names) {
    await Promise.all(names.map((name) => this.killProcess(name)));
    for (const name of names) {
      await rm(join(this.#directory, "cluster", name, "data"), { recursive: true });
      this.startProcess(name);
    }
    const isListening = (url) =>
      fetch(url).then(
        ({ ok }) => ok,
        () => false,
      );
    for (const url of this.operatorUrls) await waitUntil(() => isListening(url));
  }

  async fetchDocument(path) {
    const response = await fetch(`${this.url}/v1/${path}`, {
      headers: { Authorization: `Bearer ${this.token}` },
    });
    return response.json();
  }

  /**
   * Each group is a client count, then the values that each of these clients reports. The clients
   * are new, unless a negative `clientOffset` selects earlier ones.
   */
  async submitGroups(metric, attributes, groups, clientOffset = 0) {
    let clientIndex = this.#clientCount + clientOffset;
    const rows = groups.flatMap(([count, ...values]) =>
      Array.from({ length: count }, () => [`client-${clientIndex++}`, ...values]),
    );
    this.#clientCount = Math.max(this.#clientCount, clientIndex);
    const quoteField = (field) => `"${field.replaceAll('"', '""')}"`;
    const lines = [["client_id", ...attributes], ...rows].map((row) =>
      row.map(quoteField).join(","),
    );
    await writeFile(join(this.#directory, "reports.csv"), lines.join("\n"));
    await this.runCommand("submit", `--metric=${metric}`, "reports.csv");
  }

  async applyMetrics(definitions) {
    await writeFile(join(this.#directory, "new.toml"), definitions);
    await this.runCommand("metrics", "apply", "new.toml");
  }

  runCommand(...parameters) {
    return promisify(execFile)(BINARY, [...parameters, "--directory=cluster"], {
      cwd: this.#directory,
    });
  }
}

export async function waitUntil(condition) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    if (Date.now() > deadlineMs) throw new Error(`false after ${TIMEOUT_MS} ms: ${condition}`);
    await sleep(100);
  }
}

/** Returns the first of `PORT_COUNT` free loopback ports below the ephemeral range. */
async function findBasePort() {
  // `fetch` refuses port 10080.
  const basePort = PORT_COUNT * randomInt(160, 320);
  const servers = Array.from({ length: PORT_COUNT }, (_, index) =>
    createServer().listen(basePort + index, "127.0.0.1"),
  );
  const results = await Promise.allSettled(servers.map((server) => once(server, "listening")));
  // The last port stays bound, which keeps parallel tests out of the block.
  servers.pop().unref();
  await Promise.all(servers.map((server) => new Promise((resolve) => server.close(resolve))));
  return results.every(({ status }) => status === "fulfilled") ? basePort : findBasePort();
}
