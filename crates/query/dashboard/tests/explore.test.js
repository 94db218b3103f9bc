// The explore page of an open epoch.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import {
  CLIENTS,
  STATISTICS,
  VALUES,
  expectMatch,
  expectTexts,
  openCopiedLink,
  openPage,
} from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const MARKUP = `"><img src=x onerror=alert(1)>&a=%41+#`;
const LONG_VALUE = "https://example.com/articles/2027/a-rather-long-title";

describe("an open epoch", () => {
  const cluster = new Cluster();

  before(async () => {
    await cluster.start("1d", "1h");
    await cluster.submitGroups(
      "usage",
      ["age", "locale"],
      [
        [70, "old", "es-MX"],
        [50, "old", "de-DE"],
        [49, "old", "rare"],
        [60, MARKUP, "de-DE"],
        [51, "", "fr-FR"],
      ],
    );
    await cluster.submitGroups(
      "labels",
      ["label"],
      [
        [52, "=1+1"],
        [51, "a\u202eb"],
        [50, "__proto__"],
      ],
    );
    await cluster.submitGroups(
      "pages",
      ["page"],
      Array.from({ length: 103 }, (_, index) => [50, `page-${index}`]),
    );
    await cluster.submitGroups(
      "sites",
      ["site", "answer"],
      [
        [60, LONG_VALUE, "yes"],
        [50, "cafe\u0301", "yes"],
      ],
    );
    // The first 55 clients of these groups change their answer.
    await cluster.submitGroups("sites", ["site", "answer"], [[55, LONG_VALUE, "no"]], -110);
    await waitUntil(async () => (await cluster.fetchDocument("epochs/0")).row_count === 118);
  });

  after(() => cluster.stop());

  test("sign-in refuses a wrong token, and sign-out removes the right one", async (context) => {
    const page = await openPage(context, { url: cluster.url, token: "wrong" }, "");
    await expectTexts(page, "#sign-in-error", ["The token is not valid."]);
    await page.keyboard.type(`${cluster.token}\n`);
    await expectTexts(page, CLIENTS, ["169", "60", "51"]);
    await page.getByText("Sign out").click();
    await page.getByLabel("Operator token").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });

  test("the keyboard drills down to the sealed remainder and back", async (context) => {
    const page = await openPage(context, cluster, "");
    await expectTexts(page, CLIENTS, ["169", "60", "51"]);
    await expectTexts(page, "#metric-heading .badge", ["Provisional"]);
    await page.keyboard.type("jjk\n");
    await expectTexts(page, VALUES, ["es-MX", "de-DE"]);
    await expectTexts(page, CLIENTS, ["70", "50", "≥49"]);
    await expectTexts(page, STATISTICS, ["169", "169", "2", "71.0%"]);
    await page.keyboard.type("t");
    await expectTexts(page, "#trend .value", ["de-DE"]);
    await page.keyboard.type("u");
    await expectTexts(page, CLIENTS, ["169", "60", "51"]);
    await page.goBack();
    await expectTexts(page, VALUES, ["es-MX", "de-DE"]);
  });

  test("values stay text in the table, the path and the URL", async (context) => {
    const page = await openPage(context, cluster, "");
    await expectTexts(page, VALUES, ["old", MARKUP, "empty"]);
    await page.locator(VALUES).nth(1).click();
    await page.reload();
    await expectTexts(page, "#attribute-path .value", [MARKUP]);
    await expectTexts(page, CLIENTS, ["60", "0"]);
    assert.equal(await page.locator("main img").count(), 0);
    await page.keyboard.type("u");
    await page.locator(VALUES).nth(2).click();
    await expectTexts(page, VALUES, ["fr-FR"]);
    await page.keyboard.type("mlab\n");
    await expectTexts(page, VALUES, ["=1+1", "aU+202Eb", "__proto__"]);
  });

  test("a breakdown sums over the skipped attribute and states its coverage", async (context) => {
    const page = await openPage(context, cluster, "");
    await page.getByTitle("Break down by locale").click();
    await expectTexts(page, VALUES, ["de-DE", "es-MX", "fr-FR"]);
    await expectTexts(page, CLIENTS, ["60–159", "70–119", "51–100"]);
    await expectTexts(page, STATISTICS, ["169–280", "280", "3", "82.5%"]);
  });

  test("paging and search reach values beyond the first page", async (context) => {
    const page = await openPage(context, cluster, "metric=pages");
    await expectTexts(page, "#page-range", ["1–100 of 103"]);
    await page.keyboard.type("n");
    await expectTexts(page, VALUES, ["page-100", "page-101", "page-102"]);
    await page.keyboard.type("/E-10");
    await expectTexts(page, VALUES, ["page-10", "page-100", "page-101", "page-102"]);
    await page.keyboard.type("x");
    await page.getByText("No published value matches").waitFor();
  });

  test("a copied link has the view and the epoch but no token", async (context) => {
    const page = await openPage(context, cluster, "prefix=old&search=mx");
    await expectTexts(page, VALUES, ["es-MX"]);
    assert(!page.url().includes(cluster.token));
    await page.getByText("Copy link").click();
    await page.getByText("Link copied").waitFor();
    const link = await page.evaluate(() => navigator.clipboard.readText());
    assert.equal(link, `${cluster.url}/#metric=usage&epoch=0&prefix=old&search=mx`);
  });

  test("a download is the table on the screen, under its own name", async (context) => {
    for (const [fragment, expectedName, expectedLines] of [
      [
        "prefix=old",
        "usage-0-provisional-old-by-locale.csv",
        ["age,locale,depth,clients,reports", '"old","es-MX",2,70,70', '"old","de-DE",2,50,50'],
      ],
      [
        "attribute=locale",
        "usage-0-provisional-by-locale-lower-bounds.csv",
        [
          "locale,depth,clients,reports,is_lower_bound,min_distinct_clients,max_distinct_clients",
          '"de-DE",2,110,110,true,60,159',
          '"es-MX",2,70,70,true,70,119',
          '"fr-FR",2,51,51,true,51,100',
        ],
      ],
    ]) {
      const page = await openPage(context, cluster, fragment);
      const [download] = await Promise.all([
        page.waitForEvent("download"),
        page.keyboard.type("d\n"),
      ]);
      assert.equal(download.suggestedFilename(), expectedName);
      const text = await readFile(await download.path(), "utf8");
      assert.equal(text, `\ufeff${expectedLines.join("\r\n")}\r\n`);
    }
  });

  test("the page explains rows that exceed their parent, the bound and the share", async (context) => {
    const page = await openPage(context, cluster, `metric=sites&prefix=${LONG_VALUE}`);
    await expectTexts(page, CLIENTS, ["60", "55", "0"]);
    await expectMatch(
      page,
      "#table-notes",
      /sum to 115 clients, more than the 60 .* changed its answer/,
    );
    await expectMatch(page, "#table-notes", /Share is of the 115 reports with this prefix/);
    await page.goto(`${cluster.url}/#prefix=old`);
    await expectMatch(page, "#table-notes", /≥\smeans at least/);
  });

  test("a link, a reload and the history keep the page, the search and the trend", async (context) => {
    const page = await openPage(context, cluster, "metric=pages");
    await page.keyboard.type("/page\nn");
    await expectTexts(page, "#page-range", ["101–103 of 103"]);
    const copy = await openCopiedLink(context, cluster, page);
    await page.reload();
    for (const other of [page, copy]) {
      await expectTexts(other, "#trend .value", ["page-0", "page-1", "page-2", "page-3", "page-4"]);
      await expectTexts(other, VALUES, ["page-100", "page-101", "page-102"]);
      assert.equal(await other.locator("#search").inputValue(), "page");
    }
    await page.keyboard.type("p/e-99");
    await expectTexts(page, VALUES, ["page-99"]);
    await page.goBack();
    await expectTexts(page, "#page-range", ["101–103 of 103"]);
    assert.equal(await page.locator("#search").inputValue(), "page");
  });

  test("values are readable in full at every width", async (context) => {
    for (const width of [360, 390, 1280]) {
      const page = await openPage(context, cluster, "metric=sites", {
        viewport: { width, height: 800 },
      });
      await expectTexts(page, VALUES, [LONG_VALUE, "cafe\u0301"]);
      await expectTexts(page, "#trend .value", [LONG_VALUE, "cafe\u0301"]);
      const clipped = await page
        .locator("html, main, #value-scroller, .value")
        .evaluateAll((elements) =>
          elements
            .filter(
              (element) =>
                element.scrollWidth > element.clientWidth ||
                (element.matches(".value") && element.scrollHeight > element.clientHeight),
            )
            .map((element) => element.id || element.className || element.tagName),
        );
      assert.deepEqual(clipped, [], `width=${width}`);
    }
  });

  test("keys that are pressed during a load apply to its result", async (context) => {
    const page = await openPage(context, cluster, "metric=labels");
    await expectTexts(page, CLIENTS, ["52", "51", "50"]);
    let releaseRequests;
    const release = new Promise((resolve) => (releaseRequests = resolve));
    await page.route("**/breakdown*", (route) => release.then(() => route.continue()));
    await page.keyboard.type("musa\nj\n/de-");
    releaseRequests();
    await expectTexts(page, "#attribute-path .value", ["old"]);
    await expectTexts(page, VALUES, ["de-DE"]);
  });

  test("the search ignores composition and outer spaces, and Escape leaves it", async (context) => {
    const page = await openPage(context, cluster, "metric=sites");
    await page.keyboard.type("/caf\u00e9 ");
    await expectTexts(page, VALUES, ["cafe\u0301"]);
    await page.keyboard.press("Escape");
    await page.keyboard.type("j\n");
    await expectTexts(page, VALUES, ["yes"]);
  });

  test("typing stays in the search after a failed request", async (context) => {
    const page = await openPage(context, cluster, "metric=labels");
    await expectTexts(page, CLIENTS, ["52", "51", "50"]);
    await page.route("**/breakdown*search=p&*", (route) => route.abort());
    await page.keyboard.type("/p");
    await expectMatch(page, "#error", /not reachable/);
    assert(await page.locator("#value-table").isHidden());
    await page.keyboard.type("roto");
    await expectTexts(page, VALUES, ["__proto__"]);
  });

  test("a revoked token closes the download dialog", async (context) => {
    const page = await openPage(context, cluster, "");
    await page.keyboard.type("d");
    await page.getByText("Save file").waitFor();
    await page.evaluate(() => sessionStorage.setItem("asterism.token", "revoked"));
    await expectTexts(page, "#sign-in-error", ["The token is not valid."]);
    await page.keyboard.type(`${cluster.token}\n`);
    await page.locator("#value-table").waitFor();
    assert(await page.locator("#download-dialog").isHidden());
  });

  test("a value appears live at its 50th client, and the focus stays on its row", async (context) => {
    await cluster.submitGroups(
      "themes",
      ["theme"],
      [
        [50, "light"],
        [49, "dark"],
      ],
    );
    const page = await openPage(context, cluster, "metric=themes");
    await expectTexts(page, VALUES, ["light"]);
    await page.keyboard.type("j");
    await cluster.submitGroups("themes", ["theme"], [[1, "dark"]]);
    await expectTexts(page, "tr.new .value", ["dark"]);
    await expectTexts(page, VALUES, ["dark", "light"]);
    await expectTexts(page, "tr:focus .value", ["light"]);
  });

  test("an invalid link names its cause and hides the previous results", async (context) => {
    const page = await openPage(context, cluster, "");
    await expectTexts(page, CLIENTS, ["169", "60", "51"]);
    await page.goto(`${cluster.url}/#epoch=77`);
    await page.getByText("epoch 77 does not exist").waitFor();
    assert(await page.locator("#value-table").isHidden());
  });

  test("a link to an expired epoch offers the latest and the others", async (context) => {
    const page = await openPage(context, cluster, "epoch=77&prefix=old");
    await page.getByText("Show the latest epoch").click();
    await expectTexts(page, VALUES, ["es-MX", "de-DE"]);
    await page.goBack();
    await expectMatch(page, "#error", /epoch 77/);
    await page.locator("#epoch").selectOption("0");
    await page.locator("#value-table").waitFor();
  });

  test("the theme follows the system until it is switched", async (context) => {
    const page = await openPage(context, cluster, "");
    const getBackground = () =>
      page.evaluate(() => getComputedStyle(document.body).backgroundColor);
    const lightBackground = await getBackground();
    await page.emulateMedia({ colorScheme: "dark" });
    assert.notEqual(await getBackground(), lightBackground);
    await page.getByText("Switch theme").click();
    await page.reload();
    assert.equal(await getBackground(), lightBackground);
  });
});
