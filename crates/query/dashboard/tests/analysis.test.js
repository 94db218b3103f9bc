// Filters, comparisons, means and hidden rows. SCREENSHOT_DIRECTORY saves the views.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  CLIENTS,
  STATISTICS,
  VALUES,
  expectMatch,
  expectTexts,
  openCopiedLink,
  openPage,
  saveScreenshot,
} from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();

before(async () => {
  await cluster.start("1d", "1h", "--nodes=1");
  await cluster.applyMetrics(`[[metric]]
    name = "trial"
    constant_attributes = ["country", "branch"]
    integer_attributes = ["tabs"]
    attributes = [
      { name = "country" },
      { name = "branch" },
      { name = "tabs", buckets = { scale = "linear", min = 0, max = 10, step = 1 } },
    ]`);
  await cluster.submitGroups(
    "trial",
    ["country", "branch", "tabs"],
    [
      [150, "de", "control", "1"],
      [50, "de", "control", "3"],
      [50, "de", "<b>a=b</b>", "1"],
      [100, "de", "<b>a=b</b>", "3"],
      [100, "fr", "control", "1"],
      [100, "fr", "<b>a=b</b>", "3"],
    ],
  );
});
after(() => cluster.stop());

async function checkLayouts(page, name) {
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: width < 500 ? 1700 : 1000 });
    assert.equal(await page.locator("html").evaluate((root) => root.scrollWidth), width);
    await saveScreenshot(page, `${name}-${width}`);
  }
}

test("a filter on a later attribute applies to the table, the trend and a copied link", async (context) => {
  const page = await openPage(context, cluster, "metric=trial");
  await expectTexts(page, CLIENTS, ["350", "200"]);
  await page.getByLabel("Attribute to filter").selectOption("branch");
  await page.getByLabel("Value to filter by").fill("<b>a=b</b>");
  await page.locator("#filter-values option").waitFor({ state: "attached" });
  await page.getByText("Add filter").click();
  await expectTexts(page, CLIENTS, ["150", "100"]);
  await expectTexts(page, STATISTICS, ["250", "250", "2", "100.0%"]);
  await expectTexts(page, "#trend .figures > :first-child", ["150", "100"]);
  await expectMatch(page, "#table-notes", /match the filters.*none changed country, branch/);
  await checkLayouts(page, "filter");

  const copy = await openCopiedLink(context, cluster, page);
  await expectTexts(copy, "#active-filters .value", ["<b>a=b</b>"]);
  await copy.getByTitle("Remove this filter").press("Enter");
  await expectTexts(copy, CLIENTS, ["350", "200"]);
});

test("two branches are compared by their mean, with or without a filter", async (context) => {
  const page = await openPage(context, cluster, "metric=trial&attribute=tabs");
  await expectTexts(page, "#histogram .mean", ["Mean 1.909 to 1.91"]);
  await expectTexts(page, "#statistics-trend td", [
    "0*",
    "1.909 to 1.91",
    "[1,2)",
    "[3,4)",
    "[3,4)",
  ]);
  await page.getByLabel("Compare by").selectOption("branch");
  await expectTexts(page, "#comparison .badge", ["higher"]);
  await expectMatch(page, "#comparison", /Baseline\s+1.333 to 1.334\s+Treatment\s+2.6\s/);
  await checkLayouts(page, "comparison");

  await page.getByLabel("Value to filter by").fill("fr");
  await page.getByText("Add filter").click();
  await expectMatch(page, "#comparison", /Mean of tabs/);
  await page.getByLabel("Baseline").selectOption("control");
  await page.getByLabel("Treatment").selectOption("<b>a=b</b>");
  await expectMatch(page, "#comparison", /Baseline\s+1\s+Treatment\s+3\s/);
});

test("a hidden row leaves an open page, and stays counted in its parent", async (context) => {
  const page = await openPage(context, cluster, "metric=trial&prefix=de");
  await expectTexts(page, VALUES, ["control", "<b>a=b</b>"]);
  const row = ["--metric=trial", "--value=de", "--value=<b>a=b</b>"];
  await cluster.runCommand("rows", "hide", ...row);
  await expectTexts(page, VALUES, ["control"]);
  await expectMatch(page, "#value-statistics", /Clients\s+350/);
  await expectMatch(page, "#table-notes", /An administrator has hidden rows/);
  await cluster.runCommand("rows", "unhide", ...row);
  await expectTexts(page, VALUES, ["control", "<b>a=b</b>"]);
});
