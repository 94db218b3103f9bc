// What the pages say before and after `recover`. SCREENSHOT_DIRECTORY saves the views.

import { test } from "node:test";
import { expectMatch, expectTexts, openPage, saveScreenshot } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const NODE_NAMES = ["node-1", "node-2", "node-3"];

test("after the loss of all disks, both pages ask for a recovery", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start("1d", "1h");
  await cluster.eraseNodes(NODE_NAMES);
  const page = await openPage(context, cluster, "metric=themes");
  await expectMatch(page, "#error", /3 of 3 nodes have empty disks.*Run `?asterism recover/);
  await saveScreenshot(page, "erased-explore");
  await page.getByText("Show the cluster's health").click();
  await expectMatch(
    page,
    "#health-causes",
    /3 of 3 nodes have empty disks.*\s+Run asterism recover/,
  );
  await saveScreenshot(page, "erased-cluster");
});

test("a cause names the open epochs that have lost reports, by their periods", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  cluster.hasReportLog = false;
  await cluster.start("1d", "1h", "--schedule=daily=1d");
  await cluster.submitGroups("themes", ["theme"], [[60, "dark"]]);
  await cluster.eraseNodes(NODE_NAMES.slice(1));
  // The command fails until the nodes have found each other.
  await waitUntil(() => cluster.runCommand("recover", "--yes").catch(() => false));
  const page = await openPage(context, cluster, "page=cluster");
  await expectMatch(
    page,
    "#health-causes",
    /may lack reports .*\(epochs 0, .*daily \d{4}-\d\d-\d\d/,
  );
  await saveScreenshot(page, "marked");
  await page.getByRole("link", { name: "themes" }).click();
  await expectTexts(page, "#metric-heading .badge", ["Incomplete"]);
});
