// Runs Chromium for the tests of the importing file.
// ASTERISM_BINARY and CHROMIUM_BINARY override the paths of the two programs.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, before } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";
import { waitUntil } from "./cluster.js";

export const VALUES = "#value-table .value";
export const CLIENTS = "#value-table .clients";
export const STATISTICS = "#value-statistics .number";
export const VERDICT = "#cluster-heading .badge";

let browser;

before(async () => {
  const candidates = process.env.PATH.split(delimiter).flatMap((directory) =>
    ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)),
  );
  const executablePath = process.env.CHROMIUM_BINARY ?? candidates.find(existsSync);
  assert(executablePath, "Chromium is not on PATH; install it or set CHROMIUM_BINARY");
  browser = await chromium.launch({ executablePath });
});

after(() => browser?.close());

/** Opens a new profile. Its test fails on any script error or content security policy violation. */
export async function openPage(context, { url, token }, fragment, options = {}) {
  const permissions = ["clipboard-read", "clipboard-write"];
  const page = await browser.newPage({ permissions, ignoreHTTPSErrors: true, ...options });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.addInitScript(() =>
    addEventListener("securitypolicyviolation", (event) =>
      reportError(new Error(event.violatedDirective)),
    ),
  );
  context.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(`${url}/#token=${token}&${fragment}`);
  return page;
}

/** Copies the page's link, and opens it in a new profile. */
export async function openCopiedLink(context, cluster, page) {
  await page.getByText("Copy link").click();
  await page.getByText("Link copied").waitFor();
  const link = new URL(await page.evaluate(() => navigator.clipboard.readText()));
  return openPage(context, cluster, link.hash.slice(1));
}

/** Waits until the elements that match `selector` have exactly these texts. */
export async function expectTexts(page, selector, expected) {
  let actual;
  const isExpected = async () => {
    // The read fails if the page reloads meanwhile.
    actual = await page.locator(selector).allTextContents().catch(String);
    return isDeepStrictEqual(actual, expected);
  };
  await waitUntil(isExpected).finally(() => assert.deepEqual(actual, expected));
}

/** Waits until the visible text of the element that matches `selector` matches `pattern`. */
export async function expectMatch(page, selector, pattern) {
  let actual;
  const isExpected = async () => {
    const element = page.locator(selector).first();
    actual = (await element.isVisible()) ? await element.innerText() : "";
    return pattern.test(actual);
  };
  await waitUntil(isExpected).finally(() => assert.match(actual, pattern));
}

/** Saves the view if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}
