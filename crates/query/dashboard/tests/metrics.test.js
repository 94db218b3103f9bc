// The totals of one metric, long values, and limited tokens.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { CLIENTS, STATISTICS, VALUES, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";

describe("metrics with sealed first attributes", () => {
  const cluster = new Cluster();
  const issueToken = async (...limits) => {
    const { stdout } = await cluster.runCommand("tokens", "issue", "analyst", ...limits);
    return { url: cluster.url, token: stdout.trim() };
  };

  before(async () => {
    await cluster.start("1d", "1h", "--nodes=1");
    await cluster.submitGroups(
      "themes",
      ["theme"],
      [
        [60, "dark"],
        [40, "rare"],
      ],
    );
    await cluster.submitGroups("labels", ["label"], [[30, "rare"]]);
  });

  after(() => cluster.stop());

  test("the first attribute has the coverage of its own metric", async (context) => {
    const page = await openPage(context, cluster, "metric=themes");
    await expectTexts(page, STATISTICS, ["60–100", "100", "1", "60.0%"]);
    await expectMatch(page, "#value-statistics", /40 reports sealed/);
    await page.keyboard.type("mlab\n");
    await expectTexts(page, STATISTICS, ["Unknown", "30", "0", "0.0%"]);
  });

  test("the trend compares values that together exceed the limit on a URL", async (context) => {
    const urls = [0, 1, 2, 3].map((index) => `${index}`.padEnd(8192, "/"));
    const groups = urls.map((url, index) => [53 - index, url]);
    await cluster.submitGroups("Vendor.Core.PageURL", ["URL"], groups);
    const page = await openPage(context, cluster, "metric=Vendor.Core.PageURL");
    await expectTexts(page, CLIENTS, ["53", "52", "51", "50"]);
    await expectMatch(page, "#trend .legend", /\s53\s[^]*\s52\s[^]*\s51\s[^]*\s50\b/);
  });

  test("long values look distinct, and the search uses all of its text", async (context) => {
    const buildUrl = (middle, end) =>
      `https://example.com/${"a".repeat(74)}${middle}${"b".repeat(900)}${end}`;
    const urls = [buildUrl(1, 1), buildUrl(1, 2), buildUrl(2, 2)];
    await cluster.submitGroups(
      "Vendor.Core.PageURL",
      ["URL"],
      urls.map((url) => [50, url]),
    );
    const options = { viewport: { width: 390, height: 800 } };
    const page = await openPage(
      context,
      cluster,
      "metric=Vendor.Core.PageURL&search=https",
      options,
    );
    await expectTexts(page, VALUES, urls);
    const visibleTexts = await page
      .locator(VALUES)
      .evaluateAll((elements) =>
        elements.map(({ scrollHeight, clientHeight, childNodes }) =>
          scrollHeight > clientHeight
            ? "clipped"
            : [...childNodes].map((node) => node.nodeValue).join(),
        ),
      );
    assert.equal(new Set(visibleTexts).size, 3);
    await page.locator("#search").fill(urls[2].slice(0, 95));
    await expectTexts(page, VALUES, [urls[2]]);
  });

  test("a token for one metric shows and requests nothing else", async (context) => {
    const page = await openPage(context, await issueToken("--metric=themes"), "page=cluster");
    await expectTexts(page, CLIENTS, ["60"]);
    const refusedUrls = [];
    page.on("response", (response) => response.ok() || refusedUrls.push(response.url()));
    await page.reload();
    await expectTexts(page, "#metric-list a", ["themes"]);
    await expectTexts(page, "#trend .value", ["dark"]);
    await page.waitForResponse("**/breakdown*");
    assert.deepEqual(refusedUrls, []);
    assert(await page.getByRole("link", { name: "Cluster" }).isHidden());
    await page.goto(`${cluster.url}/#metric=labels`);
    await expectMatch(page, "#error", /this token permits only the metrics themes/);
  });

  test("a token for closed epochs shows no open one", async (context) => {
    const page = await openPage(context, await issueToken("--closed-epochs"), "");
    await expectMatch(page, "#error", /permits only closed epochs, and there is none/);
    assert.equal(await page.locator(CLIENTS).count(), 0);
  });

  test("a token for a misspelled metric is refused", () =>
    assert.rejects(issueToken("--metric=thmes"), /metric "thmes" is not registered/));

  test("the page keeps no result of the previous token", async (context) => {
    const { token } = await issueToken("--metric=labels");
    const replaceRevokedToken = async (page) => {
      await page.evaluate(() => sessionStorage.setItem("asterism.token", "revoked"));
      await expectTexts(page, "#sign-in-error", ["The token is not valid."]);
      await page.keyboard.type(`${token}\n`);
    };
    const followLink = (page) => page.goto(`${cluster.url}/#token=${token}&metric=themes`);
    for (const signIn of [replaceRevokedToken, followLink]) {
      const page = await openPage(context, cluster, "metric=themes");
      await expectTexts(page, "#trend .value", ["dark"]);
      // The requests of the new token get no answer, so nothing replaces old content.
      const hasNewToken = (request) => request.headers().authorization === `Bearer ${token}`;
      await page.route("**/v1/**", (route) => hasNewToken(route.request()) || route.continue());
      await Promise.all([page.waitForRequest(hasNewToken), signIn(page)]);
      assert.doesNotMatch(await page.locator("body").textContent(), /dark|themes/);
    }
  });
});
