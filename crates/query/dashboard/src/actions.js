// Shares a view as a link or as a file.

import { describeError, sendRequest } from "./api.js";
import { isNumeric } from "./catalog.js";
import { createElement, getElement } from "./dom.js";
import { formatBytes } from "./format.js";
import { buildLink, buildSelection, readRoute } from "./route.js";

/** @import { View } from "./route.js" */

const OBJECT_URL_LIFETIME_MS = 60_000;
/** For the head of a download's response, and between two of its chunks. */
const IDLE_TIMEOUT_MS = 120_000;

const statusOutput = getElement("action-status", HTMLOutputElement);

/** @param {() => View | undefined} getView */
export function bindActions(getView) {
  /**
   * @param {string} name
   * @param {(view: View) => Promise<string>} action Returns its success message.
   */
  const runAction = async (name, action) => {
    const view = getView();
    if (view)
      statusOutput.value = await action(view).catch(
        (error) => `${name} failed: ${describeError(error)}`,
      );
  };
  getElement("copy-link").addEventListener("click", () => runAction("Copying", copyLink));
  getElement("open-download").addEventListener("click", () =>
    getElement("download-dialog", HTMLDialogElement).showModal(),
  );
  getElement("download-form").addEventListener("submit", ({ submitter }) => {
    if (submitter?.id === "start-download") void runAction("Download", downloadWithTimeout);
  });
}

export function resetActions() {
  statusOutput.value = "";
}

/**
 * The link names the epoch, so that it still shows this view after the next one starts.
 * @param {View} view
 */
async function copyLink({ metric, epoch }) {
  const link = buildLink({ ...readRoute(), metric: metric.name, epoch: String(epoch.epoch) });
  // Browsers offer the clipboard only over HTTPS and on loopback.
  if (!navigator.clipboard) {
    history.replaceState(null, "", link);
    return "Copy the link from the address bar";
  }
  await navigator.clipboard.writeText(new URL(link, location.href).href);
  return "Link copied, without your token";
}

/** @param {View} view */
async function downloadWithTimeout(view) {
  const controller = new AbortController();
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    const error = new Error(`no data within ${IDLE_TIMEOUT_MS / 1000} s`);
    timer = setTimeout(() => controller.abort(error), IDLE_TIMEOUT_MS);
  };
  restartTimer();
  try {
    return await downloadRows(view, controller.signal, restartTimer);
  } catch (error) {
    throw controller.signal.reason ?? error;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Saves the file only after its last byte has arrived.
 * @param {View} view
 * @param {AbortSignal} signal
 * @param {() => void} handleProgress
 */
async function downloadRows(view, signal, handleProgress) {
  const { route, metric, epoch, apiPath } = view;
  const form = new FormData(getElement("download-form", HTMLFormElement));
  statusOutput.value = "Downloading";
  const response = await sendRequest(
    `${apiPath}/export`,
    {
      format: String(form.get("format")),
      bom: true,
      bucket_bounds: form.has("labels") && metric.attributes.some(isNumeric),
      labels: form.has("labels"),
      // The page, the file name and each row say "incomplete".
      allow_incomplete: epoch.is_incomplete,
      ...(form.get("scope") === "view" && {
        ...buildSelection(view),
        search: route.search,
      }),
    },
    signal,
  );
  let sizeBytes = 0;
  const progress = new TransformStream({
    transform(chunk, controller) {
      handleProgress();
      sizeBytes += chunk.length;
      statusOutput.value = `Downloading: ${formatBytes(sizeBytes)}`;
      controller.enqueue(chunk);
    },
  });
  const file = await new Response(response.body?.pipeThrough(progress), response).blob();
  const fileName = response.headers.get("Content-Disposition")?.split('"')[1];
  const url = URL.createObjectURL(file);
  createElement("a", { href: url, download: fileName ?? "" }).click();
  setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MS);
  return `Downloaded ${formatBytes(sizeBytes)}`;
}
