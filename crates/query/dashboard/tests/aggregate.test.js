// A metric whose reports describe the period before their epoch.

import { test } from "node:test";
import { VALUES, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";

test("a count is labelled with the day on which it was measured", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start("1d", "1h");
  await cluster.applyMetrics(`[[metric]]
    name = "searches"
    aggregate = "count"
    attributes = [{ name = "total" }]`);
  const emptyPage = await openPage(context, cluster, "metric=searches");
  await expectMatch(emptyPage, "#next-steps", /a total only after its period has ended/);
  await cluster.submitGroups("searches", ["total"], [[60, "7"]]);
  const { start_ms } = await cluster.fetchDocument("epochs/0");
  const date = new Date(start_ms - 86_400_000).toISOString().slice(0, 10);
  const page = await openPage(context, cluster, "metric=searches");
  await expectTexts(page, VALUES, ["7"]);
  await expectMatch(page, "#metric-heading", RegExp(`count from ${date}.*did not return`));
  await expectMatch(page, "#explore-page", /counts once, with its total of the period/);
  await expectMatch(page, "#epoch", RegExp(`Measured from ${date}`));
  await expectMatch(page, "#trend", RegExp(`Measured in ${date}`));
});
