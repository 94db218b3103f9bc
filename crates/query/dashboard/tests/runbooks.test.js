// The cluster page during the runbooks of docs/operations.md.

import assert from "node:assert/strict";
import { existsSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { VERDICT, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";

test("the cluster is healthy again after the recovery of a lost shard", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start("1d", "1h", "--nodes=5", "--replication-factor=3");
  const page = await openPage(context, cluster, "page=cluster");
  await expectTexts(page, VERDICT, ["Healthy"]);
  const { epoch, shards } = (await cluster.fetchDocument("status")).epochs.at(-1);
  const lostNodes = shards[0].replicas.filter((id) => id !== 1).slice(0, 2);
  for (const id of lostNodes) await cluster.killProcess(`node-${id}`);
  await expectTexts(page, VERDICT, ["Critical"]);

  await cluster.runCommand("recover", "--yes", ...lostNodes.map((id) => `--lost-node=${id}`));
  await expectMatch(page, "#health-causes", /acknowledge removed_node_not_erased/);
  await cluster.runCommand("acknowledge", "removed_node_not_erased");
  await expectTexts(page, VERDICT, ["Healthy"]);
  await page.goto(`${cluster.url}/#epoch=${epoch}`);
  // The epoch is rebuilt from the report log, so it is not marked.
  await expectTexts(page, "#metric-heading .badge", ["Provisional"]);
});

test("an epoch that waits for confirm-time is shown with the remedy", async (context) => {
  const libraryPath = readdirSync("/usr/lib")
    .map((directory) => `/usr/lib/${directory}/faketime/libfaketimeMT.so.1`)
    .find(existsSync);
  if (!libraryPath) return context.skip("libfaketime is not installed");
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start("1d", "1h");
  const names = ["randomness-1", "node-1", "node-2", "node-3"];
  // The page outlives the restart, so it also has to recover from a dead node.
  const page = await openPage(context, cluster, "page=cluster");
  await expectTexts(page, VERDICT, ["Healthy"]);
  for (const name of names) await cluster.killProcess(name);
  const environment = {
    LD_PRELOAD: libraryPath,
    FAKETIME: "+26h",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
  };
  for (const name of names) cluster.startProcess(name, environment);
  await expectMatch(page, "#health-causes", /warning[^]*epoch confirm-time --yes/);
  assert.notEqual(await page.locator(VERDICT).textContent(), "Healthy");
  await cluster.runCommand("epoch", "confirm-time", "--yes");
  await expectMatch(page, "#timeline", /Sealed data is deleted everywhere/);
});
