// Both pages of a cluster whose epochs start and close.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import {
  CLIENTS,
  STATISTICS,
  VERDICT,
  expectMatch,
  expectTexts,
  openCopiedLink,
  openPage,
} from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const LEGEND = "#trend .legend .number";
/** The groups of three successive epochs. */
const THEME_GROUPS = [
  [[50, "dark"]],
  [
    [60, "dark"],
    [55, "retired"],
  ],
  [[90, "dark"]],
];
const USAGE_GROUPS = [
  [
    [60, "old", "de-DE"],
    [70, "new", "de-DE"],
  ],
  [
    [90, "old", "de-DE"],
    [49, "new", "de-DE"],
  ],
  [
    [90, "old", "de-DE"],
    [80, "new", "de-DE"],
  ],
];

describe("three closed epochs", () => {
  const cluster = new Cluster();
  const getCurrentEpoch = async () => (await cluster.fetchDocument("epochs")).current_epoch;
  let epochs;

  before(async () => {
    await cluster.start("10s", "2s");
    const firstEpoch = (await getCurrentEpoch()) + 1;
    epochs = [firstEpoch, firstEpoch + 1, firstEpoch + 2];
    for (const [index, epoch] of epochs.entries()) {
      await waitUntil(async () => (await getCurrentEpoch()) === epoch);
      await cluster.submitGroups("themes", ["theme"], THEME_GROUPS[index]);
      await cluster.submitGroups("usage", ["age", "locale"], USAGE_GROUPS[index]);
    }
  });

  after(() => cluster.stop());

  test("counts become final at the close, and the trend compares epochs", async (context) => {
    const page = await openPage(context, cluster, `metric=themes&epoch=${epochs[2]}`);
    await expectTexts(page, "#metric-heading .badge", ["Final"]);
    await expectTexts(page, LEGEND, ["90", "+50.0%"]);
    await page.keyboard.type("[[");
    await expectTexts(page, CLIENTS, ["50"]);
  });

  test("the timeline has dates, counts and confirmed deletions as text", async (context) => {
    const page = await openPage(context, cluster, "page=cluster");
    const row = `#timeline li:has(> .number:text-is("${epochs[2]}"))`;
    await expectMatch(
      page,
      row,
      /\d{4}-\d\d-\d\d .* · 260 reports\s+Sealed data is deleted everywhere/,
    );
  });

  test("a sealed prefix is not shown as zero", async (context) => {
    const page = await openPage(context, cluster, `prefix=new&epoch=${epochs[1]}`);
    await expectTexts(page, STATISTICS, ["<50", "Unknown", "0", "–"]);
    const options = ["--metric=usage", `--epoch=${epochs[1]}`, "--prefix=new"];
    assert.match((await cluster.runCommand("query", ...options)).stderr, /unknown, not zero/);
  });

  test("a breakdown that lacks a sealed part is a lower bound", async (context) => {
    const page = await openPage(context, cluster, `attribute=locale&epoch=${epochs[1]}`);
    await expectTexts(page, CLIENTS, ["90–139"]);
    await expectTexts(page, STATISTICS, ["90–139", "139", "1", "64.7%"]);
    await expectTexts(page, LEGEND, ["90–139", "-30.8% to +98.6%"]);
    const options = ["--metric=usage", `--epoch=${epochs[1]}`, "--attribute=locale"];
    const { stdout, stderr } = await cluster.runCommand("query", ...options);
    assert.match(stdout, /de-DE +90 to 139 +≥90 +64.7% to 100.0% +90/);
    await expectTexts(page, "#results .share", ["64.7–100.0%", "64.7–100.0%"]);
    const trend = await cluster.runCommand("trend", ...options);
    assert.match(trend.stdout, /90 to 139 +≥90 +final +64.7% to 100.0% +-30.8% to \+98.6%/);
    assert.match(stderr, /cover 64.7%/);
    await page.keyboard.type("]");
    await expectTexts(page, STATISTICS, ["90–170", "170", "1", "100.0%"]);
    await expectTexts(page, LEGEND, ["90–170", "-35.3% to +88.9%"]);
    const tooltips = await page.locator("#trend circle title").allTextContents();
    assert(
      tooltips.some((text) => text.endsWith(": 90–170 clients, row sum 170")),
      `${tooltips}`,
    );
  });

  test("the trend gives dates and counts by keyboard and by touch", async (context) => {
    const options = { hasTouch: true, viewport: { width: 390, height: 800 } };
    const page = await openPage(context, cluster, `trend=new&epoch=${epochs[2]}`, options);
    await expectTexts(page, LEGEND, ["80", "?"]);
    await page.getByLabel("Earlier epoch").press("Enter");
    await expectTexts(page, LEGEND, ["<50", "?"]);
    await expectTexts(page, "#trend .share", ["0.0–35.3%"]);
    await page.keyboard.press("Enter");
    await expectMatch(page, LEGEND, /^70$/);
    await expectMatch(page, ".stepper", new RegExp(`Epoch ${epochs[0]}\\s+\\d{4}-\\d\\d-\\d\\d`));
    const chart = page.locator("#trend .chart");
    await chart.tap({ position: { x: (await chart.boundingBox()).width - 10, y: 50 } });
    await expectTexts(page, LEGEND, ["80", "?"]);
  });

  test("a value of an earlier epoch can be added to the trend", async (context) => {
    const page = await openPage(context, cluster, `metric=themes&epoch=${epochs[2]}`);
    await expectTexts(page, "#trend .value", ["dark"]);
    await page.getByLabel("Add a value to the trend").fill("reti");
    await expectTexts(page, "#trend-suggestions .value", ["retired"]);
    await page.keyboard.press("Enter");
    await expectTexts(page, "#trend .value", ["dark", "retired"]);
    await page.getByLabel("Remove from the trend").first().click();
    await expectTexts(page, "#trend .value", ["retired"]);
  });

  test("an incomplete epoch is never final", async (context) => {
    const page = await openPage(context, cluster, `metric=themes&epoch=${epochs[2]}`);
    await page.route(/\/(epochs|trend)\?/, async (route) => {
      const text = await (await route.fetch()).text();
      await route.fulfill({
        body: text.replaceAll('"is_incomplete":false', '"is_incomplete":true'),
      });
    });
    await expectTexts(page, "#metric-heading .badge.bad", ["Incomplete"]);
    await expectMatch(page, ".stepper", /, incomplete/);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("a link keeps the epoch that the trend was moved to", async (context) => {
    const page = await openPage(context, cluster, `metric=themes&epoch=${epochs[2]}`);
    await page.getByLabel("Earlier epoch").click();
    await expectTexts(await openCopiedLink(context, cluster, page), LEGEND, ["60", "+20.0%"]);
  });

  test("an epoch before the metric's first report is not collected", async (context) => {
    const page = await openPage(context, cluster, `prefix=old&trend=de-DE&epoch=${epochs[0] - 1}`);
    await expectMatch(page, LEGEND, /^not collected$/);
    await expectMatch(page, "#value-table", /not collected in this epoch/);
    await expectTexts(page, STATISTICS, ["–", "–", "0", "–"]);
  });

  test("a token for closed epochs is told why it lacks an open one", async (context) => {
    const { stdout } = await cluster.runCommand("tokens", "issue", "analyst", "--closed-epochs");
    const fragment = `epoch=${(await getCurrentEpoch()) + 1}`;
    const page = await openPage(context, { url: cluster.url, token: stdout.trim() }, fragment);
    await expectMatch(page, "#error", /not among the closed epochs that this token permits/);
  });

  test("a retired metric is marked, and opens at its last results", async (context) => {
    await cluster.runCommand("metrics", "retire", "themes");
    const page = await openPage(context, cluster, "metric=themes");
    await expectTexts(page, CLIENTS, ["90"]);
    await expectTexts(page, "#metric-heading .badge", ["Final", "Retired"]);
    await expectTexts(page, "#metric-list [aria-current] .badge", ["retired"]);
    await page.locator("#epoch").selectOption({ index: 0 });
    await expectTexts(page, CLIENTS, []);
    assert(await page.locator("#next-steps").isHidden());
  });

  test("the cluster stays healthy while the next epoch is prepared", async (context) => {
    const page = await openPage(context, cluster, "page=cluster");
    await expectTexts(page, VERDICT, ["Healthy"]);
    const lastEpoch = (await getCurrentEpoch()) + 2;
    await waitUntil(async () => {
      // The page samples the status too rarely to hit the creation of an epoch by itself.
      const { health, current_epoch } = await cluster.fetchDocument("status");
      assert.equal(health.state, "healthy", JSON.stringify(health));
      assert.equal(await page.locator(VERDICT).textContent(), "Healthy");
      return current_epoch >= lastEpoch;
    });
  });
});
