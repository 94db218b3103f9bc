// What the pages state while parts of the system fail.

import { after, before, test } from "node:test";
import { expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
const RATE = "#cluster-statistics div:nth-child(3) .number";

before(() => cluster.start("1d", "1h", "--nodes=1"));
after(() => cluster.stop());

test("the upload status, remedies and shards agree with the verdict", async (context) => {
  const status = await cluster.fetchDocument("status");
  Object.assign(status, { can_upload: false, health: { state: "healthy", causes: [] } });
  status.epochs = [{ ...status.epochs[0], availability: "degraded", tolerated_failure_count: -1 }];
  const page = await openPage(context, cluster, "page=cluster");
  await page.route("**/v1/status*", (route) => route.fulfill({ json: status }));
  await expectTexts(page, "#relay-status .badge", ["Waiting for the relays to report"]);
  await expectMatch(page, "#shards", /electing a leader/);
  await expectMatch(page, "#relay-table", /Waiting minutes ago/);

  const remedy = "Run `asterism randomness status`.";
  const cause = { code: "randomness_unavailable", severity: "critical", message: "", remedy };
  Object.assign(status, { can_upload: true, health: { state: "critical", causes: [cause] } });
  await expectTexts(page, "#relay-status .badge", ["Clients cannot create reports"]);
  await expectTexts(page, "#health-causes code", ["asterism randomness status"]);
});

test("a node that stops answering leaves no rate and no timeline", async (context) => {
  const page = await openPage(context, cluster, "page=cluster");
  await expectTexts(page, RATE, ["0"]);
  await page.route("**/v1/**", () => {});
  await expectMatch(page, "#rate-chart", /unknown: no reading within 8 s/);
  await expectTexts(page, RATE, ["–"]);
  await expectTexts(page, "#timeline", ["Unknown without a current status."]);
  await page.unrouteAll();
  await expectMatch(page, "#timeline", /The line is the current time/);
});
