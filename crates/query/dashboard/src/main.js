// Entry point: sign-in, theme, and the refresh loop of the current page.

import { UnauthorizedError, describeError, fetchDocument, hasToken, setToken } from "./api.js";
import { refreshClusterPage } from "./cluster.js";
import { getElement } from "./dom.js";
import { bindExplorePage, openExplorePage } from "./explore.js";
import { readRoute, takeToken } from "./route.js";
import { bindSidebar, updateSidebar } from "./sidebar.js";

/** @import { Metric } from "./types.js" */

const THEME_KEY = "asterism.theme";
const MIN_REFRESH_INTERVAL_MS = 2000;
/** The interval is at least this multiple of a refresh's duration, which bounds the server's load. */
const REFRESH_INTERVAL_FACTOR = 10;
const METRIC_LIST_LIFETIME_MS = 30_000;

let navigation = new AbortController();
/** @type {{metrics: Metric[], expiryMs: number}} */
let metricCache = { metrics: [], expiryMs: 0 };

/** Cancels the requests of the previous view, and refreshes the view of the URL until it changes. */
async function showRoute() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const token = takeToken();
  if (token) setToken(token);
  getElement("sign-in").hidden = hasToken();
  getElement("application").hidden = !hasToken();
  if (!hasToken()) return getElement("token").focus();

  const route = readRoute();
  const isClusterPage = route.page === "cluster";
  getElement("cluster-page").hidden = !isClusterPage;
  getElement("explore-page").hidden = isClusterPage;
  updateSidebar(metricCache.metrics);
  if (isClusterPage) {
    await repeatRefresh(signal, () =>
      Promise.all([refreshClusterPage(signal), loadMetrics(signal)]),
    );
  } else {
    const refreshPage = openExplorePage(route, signal);
    await repeatRefresh(signal, async () => refreshPage(await loadMetrics(signal)));
  }
}

/**
 * @param {AbortSignal} signal
 * @param {() => Promise<unknown>} refreshPage
 */
async function repeatRefresh(signal, refreshPage) {
  while (!signal.aborted) {
    const startMs = performance.now();
    let delayMs = MIN_REFRESH_INTERVAL_MS;
    try {
      await refreshPage();
      getElement("error").textContent = "";
      delayMs = Math.max(delayMs, (performance.now() - startMs) * REFRESH_INTERVAL_FACTOR);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof UnauthorizedError) {
        getElement("sign-in-error").textContent = "The token is not valid.";
        setToken(null);
        return void showRoute();
      }
      getElement("error").textContent = `Cannot refresh this view: ${describeError(error)}`;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    // A hidden tab gets no animation frame, so it sends no request.
    await new Promise(requestAnimationFrame);
  }
}

/** @param {AbortSignal} signal */
async function loadMetrics(signal) {
  if (performance.now() >= metricCache.expiryMs) {
    /** @type {{metrics: Metric[]}} */
    const { metrics } = await fetchDocument("metrics", signal);
    metricCache = { metrics, expiryMs: performance.now() + METRIC_LIST_LIFETIME_MS };
    updateSidebar(metrics);
  }
  return metricCache.metrics;
}

function bindTheme() {
  const { dataset } = document.documentElement;
  dataset.theme = localStorage.getItem(THEME_KEY) ?? "";
  getElement("theme").addEventListener("click", () => {
    const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
    const theme = (dataset.theme || systemTheme) === "dark" ? "light" : "dark";
    dataset.theme = theme === systemTheme ? "" : theme;
    localStorage.setItem(THEME_KEY, dataset.theme);
  });
}

function bindSignIn() {
  getElement("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    const input = getElement("token", HTMLInputElement);
    setToken(input.value.trim());
    input.value = "";
    void showRoute();
  });
  getElement("sign-out").addEventListener("click", () => {
    setToken(null);
    location.reload();
  });
}

bindTheme();
bindSignIn();
bindSidebar(() => metricCache.metrics);
bindExplorePage(showRoute);
addEventListener("hashchange", showRoute);
void showRoute();
