// The server's health verdict and its causes. The page derives no verdict of its own.

import { renderBadge, renderHeading, renderNote } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";

/** @import { Health } from "./types.js" */

const STATES = /** @type {const} */ ({
  healthy: ["good", "Healthy"],
  degraded: ["warning", "Degraded"],
  critical: ["bad", "Critical"],
});
const SEVERITIES = /** @type {const} */ ({ info: "neutral", warning: "warning", critical: "bad" });

/**
 * @param {Health} health
 * @param {string} note
 */
export function displayVerdict({ state, causes }, note) {
  const [severity, label] = STATES[state];
  updateContent("cluster-heading", renderHeading("Cluster", [renderBadge(severity, label)], note));
  const items = causes.map(({ severity, message, remedy }) =>
    createElement(
      "li",
      {},
      renderBadge(SEVERITIES[severity], severity),
      createElement(
        "div",
        {},
        createElement("p", {}, ...renderCode(message)),
        renderNote(...renderCode(remedy)),
      ),
    ),
  );
  updateContent("health-causes", ...items);
  getElement("health-causes").hidden = !items.length;
}

/** @param {string} text The server's messages put commands and names in backticks. */
function renderCode(text) {
  return text
    .split(/`([^`]+)`/)
    .map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
}

/** @param {boolean} isOverdue False while the first answer can still be expected. */
export function displayUnknownHealth(isOverdue) {
  const badge = isOverdue ? renderBadge("bad", "Unknown") : renderBadge("neutral", "Loading");
  const note = isOverdue
    ? "The node that serves this page gives no current status. Check it, or open another node's operator URL."
    : "";
  updateContent("cluster-heading", renderHeading("Cluster", [badge], note));
  getElement("health-causes").hidden = true;
}
