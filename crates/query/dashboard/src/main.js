// Entry point: sign-in, theme, and the selection of the current page.

import { ApiError, hasToken, sendRequest, setToken } from "./api.js";
import { getCatalog, isTokenUnlimited, refreshCatalog } from "./catalog.js";
import { openClusterPage } from "./cluster.js";
import { getElement } from "./dom.js";
import { bindExplorePage, openExplorePage } from "./explore.js";
import { bindKeyQueue, discardKeys } from "./keyboard.js";
import { repeatRefresh, setUnauthorizedHandler } from "./refresh.js";
import { bindNavigation, readRoute, replaceRoute, takeToken } from "./route.js";
import { bindSidebar, updateSidebar } from "./sidebar.js";

const THEME_KEY = "asterism.theme";
const SIGN_IN_ERROR_KEY = "asterism.sign-in-error";
/** Stands for a token while a proxy replaces the `Authorization` header. */
const PROXY_TOKEN = "signed-on";

let navigation = new AbortController();

/** Cancels the requests of the previous view, and refreshes the view of the URL until it changes. */
function showRoute() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const token = takeToken();
  if (token && getCatalog().scope) return reloadWithToken(token);
  if (token) setToken(token);
  getElement("sign-out").hidden = hasToken(PROXY_TOKEN);
  getElement("sign-in").hidden = hasToken();
  getElement("application").hidden = !hasToken();
  getElement("download-dialog", HTMLDialogElement).close();
  const route = readRoute();
  const isClusterPage = route.page === "cluster";
  if (isClusterPage || !hasToken()) discardKeys();
  if (!hasToken()) return getElement("token").focus();

  getElement("cluster-page").hidden = !isClusterPage;
  getElement("explore-page").hidden = isClusterPage;
  updateSidebar();
  if (isClusterPage) {
    openClusterPage(signal);
    void repeatRefresh(signal, { refresh: (signal) => loadMetrics("", signal) });
  } else openExplorePage(route, signal, (signal) => loadMetrics(route.metric, signal));
}

/**
 * @param {string} expectedName See `refreshCatalog`.
 * @param {AbortSignal} signal
 */
async function loadMetrics(expectedName, signal) {
  await refreshCatalog(expectedName, signal).finally(updateSidebar);
  if (readRoute().page === "cluster" && !isTokenUnlimited()) replaceRoute({ page: "" });
  return getCatalog().metrics;
}

/**
 * A reload discards everything that the previous token has read.
 * @param {string | null} token
 */
function reloadWithToken(token) {
  navigation.abort();
  getElement("application").hidden = true;
  setToken(token);
  location.reload();
}

/** Skips the sign-in form behind a proxy that has signed the user on. */
async function detectSignOn() {
  try {
    await sendRequest("token", {});
    if (hasToken()) return;
    setToken(PROXY_TOKEN);
    showRoute();
  } catch (error) {
    if (error instanceof ApiError && error.status === 403) {
      getElement("sign-in-error").textContent = error.message;
    }
  }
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
    input.blur();
    showRoute();
  });
  getElement("sign-out").addEventListener("click", () => reloadWithToken(null));
  getElement("sign-in-error").textContent = sessionStorage.getItem(SIGN_IN_ERROR_KEY);
  sessionStorage.removeItem(SIGN_IN_ERROR_KEY);
  setUnauthorizedHandler(() => {
    sessionStorage.setItem(SIGN_IN_ERROR_KEY, "The token is not valid.");
    reloadWithToken(null);
  });
}

bindTheme();
bindSignIn();
bindKeyQueue();
bindSidebar();
bindExplorePage();
bindNavigation(showRoute);
showRoute();
if (!hasToken()) void detectSignOn();
