// An annotated metric with a numeric attribute whose tail is sealed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { VALUES, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";

test("a tab count shows its annotations, its histogram and a p95 that allows for the sealed tail", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start("1d", "1h");
  const expiryDate = new Date(Date.now() + 5 * 86_400_000).toISOString().slice(0, 10);
  await cluster.applyMetrics(`[[metric]]
    name = "tabs"
    description = "Open <b>tabs</b>"
    owner = "UI <ui@example.com>"
    expires = ${expiryDate}
    [[metric.attributes]]
    name = "count"
    buckets = { scale = "exponential", min = 0, max = 100, step = 50 }`);
  // The true p95 is 44. That of the published reports is 30.
  const clientCounts = { 1: 200, 2: 400, 10: 200, 30: 140, 44: 40, 90: 20 };
  const groups = Object.entries(clientCounts).map(([tabCount, count]) => [count, tabCount]);
  await cluster.submitGroups("tabs", ["count"], groups);
  const page = await openPage(context, cluster, "");
  await page.getByRole("link", { name: "tabs" }).click();
  await expectTexts(page, "#histogram ul li", [
    "1 ≤ p25 < 3",
    "2 ≤ p50 < 3",
    "9 ≤ p75 < 13",
    "28 ≤ p90 < 42",
    "28 ≤ p95 < ∞",
    "28 ≤ p99 < ∞",
  ]);
  const labels = await page.locator("#histogram .label").allInnerTexts();
  assert.deepEqual(labels.slice(5, 8), ["4", "6", "9"]);
  await expectTexts(page, VALUES, ["[1,2)", "[2,3)", "[9,13)", "[28,42)"]);
  const heights = await page
    .locator("#histogram .bar")
    .evaluateAll((bars) => bars.map((bar) => bar.clientHeight));
  assert.deepEqual(heights.slice(1, 5), [0, 32, 64, 0]);
  await expectTexts(page, "#metric-heading .description", ["Open <b>tabs</b>"]);
  await expectTexts(page, "#metric-heading .badge", ["Provisional", "Expires soon"]);
  await expectMatch(
    page,
    "#metric-heading",
    RegExp(`UI <ui@example.com> · Expires: ${expiryDate}`),
  );

  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.locator("html").evaluate((root) => root.scrollWidth), 390);
  await page.goto(`${cluster.url}/#metric=usage`);
  await expectTexts(page, "#histogram", [""]);
});
