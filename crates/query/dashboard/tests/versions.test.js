// Views that span epochs or versions of a metric. SCREENSHOT_DIRECTORY saves the views.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import {
  VALUES,
  expectMatch,
  expectTexts,
  openCopiedLink,
  openPage,
  saveScreenshot,
} from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const cluster = new Cluster();
const getCurrentEpoch = async () => (await cluster.fetchDocument("epochs")).current_epoch;
const VIEWPORT = { viewport: { width: 1280, height: 800 } };
let epochs;

before(async () => {
  await cluster.start("15s", "2s", "--nodes=1", "--schedule=daily=1d");
  await cluster.applyMetrics(`[[metric]]
    name = "trial"
    description = "The number of open tabs at the start of a session"
    owner = "Interface team"
    attributes = [
      { name = "branch" },
      { name = "tabs", buckets = { scale = "exponential", min = 0, max = 1000, step = 300 } },
    ]
    [[metric]]
    name = "search"
    attributes = [{ name = "engine" }]
    [[metric]]
    name = "search2"
    supersedes = "search"
    attributes = [{ name = "engine" }, { name = "platform" }]`);
  const firstEpoch = (await getCurrentEpoch()) + 1;
  epochs = [firstEpoch, firstEpoch + 1];
  for (const [index, epoch] of epochs.entries()) {
    await waitUntil(async () => (await getCurrentEpoch()) === epoch);
    // The larger branch changes, and the test branch always has more tabs.
    const trialGroups = [
      [200 - 100 * index, "control", "2"],
      [60, "control", "10"],
      [100 + 100 * index, "test", "100"],
      [60, "test", "20"],
      [7, "test", "900"],
    ];
    await cluster.submitGroups("trial", ["branch", "tabs"], trialGroups);
    const oldGroups = [
      [70, "abuse"],
      [60, "retired"],
    ];
    const newGroups = [
      [80, "wiki", "linux"],
      [70, "wiki", "mac"],
      [50, "abuse", "linux"],
    ];
    if (index === 0) await cluster.submitGroups("search", ["engine"], oldGroups);
    else await cluster.submitGroups("search2", ["engine", "platform"], newGroups);
  }
});
after(() => cluster.stop());

test("a comparison names its groups, and keeps them in another epoch and in a link", async (context) => {
  const fragment = `metric=trial&attribute=tabs&epoch=${epochs[0]}`;
  const page = await openPage(context, cluster, fragment, VIEWPORT);
  await page.getByLabel("Compare by").selectOption("branch");
  await expectMatch(page, "#comparison", /baseline has 260/);
  await page.locator("#epoch").selectOption(String(epochs[1]));
  for (const view of [page, await openCopiedLink(context, cluster, page)]) {
    await expectMatch(view, "#comparison", /baseline has 160/);
    await expectTexts(view, "#comparison .badge", ["higher"]);
    await expectMatch(view, "#comparison", /Treatment test relative to baseline control/);
    assert.match(view.url(), /group=control&group=test/);
  }
  await saveScreenshot(page, "groups");
});

test("the trend's search finds a value that only the superseded metric has", async (context) => {
  const page = await openPage(context, cluster, `metric=search2&epoch=${epochs[1]}`, VIEWPORT);
  await expectTexts(page, "#trend .value", ["wiki", "abuse"]);
  await page.getByLabel("Add a value to the trend").fill("reti");
  await expectTexts(page, "#trend-suggestions .value", ["retired"]);
  await page.keyboard.press("Enter");
  await expectTexts(page, "#trend .value", ["wiki", "abuse", "retired"]);
  await page.getByLabel("Earlier epoch").click();
  await expectMatch(page, "#trend li:last-child .number", /^60$/);
  await saveScreenshot(page, "joined-trend");
});

test("a row that two versions publish is hidden in both", async (context) => {
  const page = await openPage(context, cluster, `metric=search&epoch=${epochs[0]}`);
  await expectTexts(page, VALUES, ["abuse", "retired"]);
  const row = ["--metric=search2", "--value=abuse"];
  const { stdout } = await cluster.runCommand("rows", "hide", ...row);
  assert.match(stdout, /hidden in the version search too/);
  await expectTexts(page, VALUES, ["retired"]);
  await expectMatch(page, "#metric-totals", /60 counted\s+70 sealed/);
  await cluster.runCommand("rows", "unhide", ...row);
  await expectTexts(page, VALUES, ["abuse", "retired"]);
});

test("downloads under two filters name them in the file and in its name", async (context) => {
  for (const platform of ["linux", "mac"]) {
    const fragment = `metric=search2&epoch=${epochs[1]}&filter=platform%3D${platform}`;
    const page = await openPage(context, cluster, fragment);
    await expectMatch(page, VALUES, /wiki/);
    await page.locator("#open-download").click();
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.locator("#start-download").click(),
    ]);
    assert.match(download.suggestedFilename(), RegExp(`-by-engine-where-platform-${platform}\\b`));
    assert.match(await readFile(await download.path(), "utf8"), RegExp(`platform=${platform}`));
  }
});

test("a numeric metric shows its rows and its whole median at 1280 by 800", async (context) => {
  const fragment = `metric=trial&attribute=tabs&epoch=${epochs[1]}`;
  const page = await openPage(context, cluster, fragment, VIEWPORT);
  await expectMatch(page, "#statistics-trend", /p50/);
  await saveScreenshot(page, "numeric");
  // An element counts as visible only if nothing clips or covers its corners.
  const listVisible = (selector) =>
    page.locator(selector).evaluateAll((elements) =>
      elements.map((element) => {
        const { left, right, top, bottom } = element.getBoundingClientRect();
        const corners = [
          [left + 1, top + 1],
          [right - 1, bottom - 1],
        ];
        return corners.every(([x, y]) =>
          element.contains(element.ownerDocument.elementFromPoint(x, y)),
        );
      }),
    );
  assert.deepEqual((await listVisible(VALUES)).slice(0, 3), Array(3).fill(true));
  const cells = "#statistics-trend tbody tr:first-child td";
  assert.deepEqual(await listVisible(cells), Array(5).fill(true));
});

test("the shards of a named schedule are listed by their period", async (context) => {
  const page = await openPage(context, cluster, "page=cluster", VIEWPORT);
  await expectMatch(page, "#shards", /daily · \d{4}-\d\d-\d\d/);
  assert.doesNotMatch(await page.locator("#shards").innerText(), /\d{10}/);
  await page.locator("#shards").scrollIntoViewIfNeeded();
  await saveScreenshot(page, "shards");
});
