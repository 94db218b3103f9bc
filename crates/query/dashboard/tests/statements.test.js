// What the explore page says about unknown, lost and outdated figures.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { CLIENTS, VALUES, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const BADGE = "#metric-heading .badge";
const METRICS = `
[[metric]]
name = "app"
attributes = [{ name = "platform" }, { name = "version" }, { name = "locale" }]

[[metric]]
name = "tabs"
attributes = [{ name = "count", buckets = { scale = "linear", min = 0, max = 150, step = 1 } }]

[[metric]]
name = "private_tabs"
mode = "differentially_private"
attributes = [{ name = "count", buckets = { scale = "linear", min = 0, max = 4, step = 1 } }]
`;

describe("the statements of the explore page", () => {
  const cluster = new Cluster();

  /** Opens a page on which `edit` changes the responses to `routeName`. */
  const openEditedPage = async (context, fragment, routeName, edit) => {
    const page = await openPage(context, cluster, "page=cluster");
    await page.route(`**/${routeName}?*`, async (route) => {
      const response = await route.fetch().catch(() => undefined);
      const json = await response?.json().catch(() => undefined);
      if (json) await route.fulfill({ json: { ...json, ...edit(json) } });
    });
    await page.goto(`${cluster.url}/#${fragment}`);
    return page;
  };
  const markIncomplete = () => ({ state: "closed", is_incomplete: true, is_lower_bound: true });

  before(async () => {
    await cluster.start("1d", "1h", "--nodes=1");
    await cluster.applyMetrics(METRICS);
    await cluster.submitGroups(
      "app",
      ["platform", "version", "locale"],
      [...["1", "2", "3"].map((version) => [45, "mac", version, "es"]), [7, "bsd", "1", "es"]],
    );
    // The buckets with the most clients are the last ones.
    const groups = Array.from({ length: 110 }, (_, index) => [index < 50 ? 50 : 51, `${index}`]);
    await cluster.submitGroups("tabs", ["count"], groups);
    await cluster.submitGroups("private_tabs", ["count"], [[1500, "1"]]);
    await waitUntil(async () => (await cluster.fetchDocument("epochs/0")).row_count === 112);
  });

  after(() => cluster.stop());

  test("a breakdown without rows does not say that its values are rare", async (context) => {
    const close = () => ({ state: "closed" });
    const page = await openEditedPage(context, "metric=app&prefix=mac", "breakdown", close);
    await expectMatch(page, "#value-table .empty", /No value reached 50 clients/);
    await page.getByTitle("Break down by locale").click();
    await expectMatch(page, "#value-table .empty", /values of locale are unknown/);
  });

  test("a table keeps its epoch and state while it cannot be refreshed", async (context) => {
    const page = await openPage(context, cluster, "metric=app");
    await expectTexts(page, CLIENTS, ["135"]);
    const [first] = (await cluster.fetchDocument("epochs")).epochs;
    const closed = { ...first, state: "closed" };
    for (const epochs of [[closed], [closed, { ...first, epoch: 1 }]]) {
      await page.route("**/breakdown?*", (route) => route.fulfill({ status: 503 }));
      await page.route("**/v1/epochs?*", (route) => route.fulfill({ json: { epochs } }));
      await page.waitForResponse("**/v1/epochs?*");
      await page.waitForResponse("**/breakdown?*");
      await expectMatch(page, "#error", /503/);
      assert.deepEqual(await page.locator(BADGE).allTextContents(), ["Provisional"]);
      assert.equal(await page.locator("#epoch").inputValue(), "0");
      await expectTexts(page, CLIENTS, ["135"]);
    }
  });

  test("an incomplete histogram calls no bucket empty, and rounds bounds down", async (context) => {
    const reports = { accepted: 2698, counted: 2698, sealed: 0, invalid: 0 };
    const edit = () => ({ ...markIncomplete(), metric_reports: reports });
    const page = await openEditedPage(context, "metric=tabs", "breakdown", edit);
    await expectMatch(page, "#histogram .note", /may have lost/);
    assert.doesNotMatch(await page.locator("#histogram").innerHTML(), /empty or sealed/);
    await expectMatch(page, "#metric-totals li", /≥2\.69K counted/);
  });

  test("an incomplete private metric names the loss, and claims no privacy", async (context) => {
    const page = await openEditedPage(context, "metric=private_tabs", "breakdown", markIncomplete);
    await expectMatch(page, "#table-notes", /at least, because reports may be lost/);
    await expectMatch(page, "#metric-totals", /does not cover an incomplete epoch/);
  });

  test("an unavailable epoch is a gap in the trend", async (context) => {
    const page = await openPage(context, cluster, "page=cluster");
    const trend = await cluster.fetchDocument("epochs/0/metrics/app/trend?value=mac");
    const [point] = trend.points;
    const unavailable = { ...point, counts: [null], absence: "unknown", is_unavailable: true };
    const json = { ...trend, points: [unavailable, { ...point, epoch: 1 }] };
    await page.route("**/trend?*", (route) =>
      route.fulfill(
        route.request().url().includes("allow_unavailable=true") ? { json } : { status: 503 },
      ),
    );
    await page.goto(`${cluster.url}/#metric=app`);
    await expectMatch(page, "#trend .legend .number", /^135$/);
    await expectMatch(page, "#trend > .note", /Cannot be read now: epoch 0\./);
  });

  test("a trend of several responses has their weakest state", async (context) => {
    // Values of this length get one request each.
    const [first, second] = ["a", "b"].map((letter) => letter.repeat(2100));
    const edit = ({ values, points }) => {
      const mark = values[0] === second && { ...markIncomplete(), absence: "unknown" };
      return { points: [{ ...points[0], state: "closed", ...mark }] };
    };
    const fragment = `metric=app&trend=${first}&trend=${second}`;
    const page = await openEditedPage(context, fragment, "trend", edit);
    await expectMatch(page, "#trend output", /Epoch 0, incomplete/);
  });

  test("a closed epoch at a stale node is not called final", async (context) => {
    const edit = () => ({ state: "closed", is_stale: true });
    const page = await openEditedPage(context, "metric=app", "breakdown", edit);
    await expectTexts(page, BADGE, ["Unconfirmed"]);
  });

  test("the tooltips of a private metric are estimates with their error", async (context) => {
    const page = await openPage(context, cluster, "metric=private_tabs");
    const estimate = /: [\d,]+ ±\d+ clients$/;
    assert.match(await page.locator("#trend circle title").textContent(), estimate);
    const bucket = page.locator("#histogram ol li:not(.unpublished)");
    assert.match(await bucket.getAttribute("title"), estimate);
  });

  test("a numeric table has all of its buckets on one page", async (context) => {
    const page = await openPage(context, cluster, "metric=tabs");
    await expectMatch(page, "#page-range", /of 110/);
    const expected = Array.from({ length: 110 }, (_, index) => `[${index},${index + 1})`);
    assert.deepEqual(await page.locator(VALUES).allTextContents(), expected);
  });

  test("each count of sealed reports names its attribute", async (context) => {
    const page = await openPage(context, cluster, "metric=app&attribute=locale");
    await expectMatch(page, "#value-statistics", /142 reports sealed at or before locale/);
    await expectMatch(page, "#metric-totals", /7 sealed at platform/);
  });

  test("a download without progress times out", async (context) => {
    const page = await openPage(context, cluster, "metric=app");
    await expectTexts(page, CLIENTS, ["135"]);
    await page.clock.install();
    await page.route("**/export?*", () => {});
    await Promise.all([page.waitForRequest("**/export?*"), page.keyboard.type("d\n")]);
    await page.clock.fastForward(120_000);
    await expectMatch(page, "#action-status", /Download failed: no data within 120 s/);
  });
});
