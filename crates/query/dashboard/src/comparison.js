// Compares the listed attribute between two groups, such as the branches of an experiment.

import { fetchDocument } from "./api.js";
import { renderBadge, renderNote } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import {
  formatChange,
  formatClientBounds,
  formatMean,
  formatShareInterval,
  isPrivate,
} from "./figures.js";
import { fetchValues } from "./filters.js";
import { buildSelection, replaceRoute, splitFilter, storeRoute } from "./route.js";
import { renderValue } from "./value.js";

/** @import { Child } from "./dom.js" */
/** @import { Route, View } from "./route.js" */
/** @import { Comparison, Outcome } from "./types.js" */

const GROUP_IDS = ["compare-baseline", "compare-treatment"];
/** Lets the comparison reuse its scans for a few refreshes. */
const MAX_AGE_S = 10;

const bySelect = getElement("compare-by", HTMLSelectElement);
const groupSelects = GROUP_IDS.map((id) => getElement(id, HTMLSelectElement));

/** @type {Route | undefined} */
let displayedRoute;

export function bindComparison() {
  bySelect.addEventListener("change", () => replaceRoute({ by: bySelect.value, group: [] }));
  for (const select of groupSelects) {
    select.addEventListener("change", () =>
      replaceRoute({ group: groupSelects.map(({ value }) => value) }),
    );
  }
}

/** @param {View | undefined} view */
export function updateComparisonForm(view) {
  const names = view ? listGroupAttributes(view) : [];
  const by = names.find((name) => name === view?.route.by) ?? "";
  bySelect.hidden = !names.length;
  updateContent(
    "compare-by",
    createElement("option", { value: "" }, "No comparison"),
    ...names.map((name) => createElement("option", { value: name }, `Compare by ${name}`)),
  );
  if (bySelect.value !== by) bySelect.value = by;
  getElement("comparison-card").hidden = !by;
  if (displayedRoute !== view?.route) updateContent("comparison", renderNote("Comparing."));
  displayedRoute = view?.route;
}

/**
 * @param {View} view
 * @param {AbortSignal} signal
 */
export async function refreshComparison(view, signal) {
  const { by, group, trend } = view.route;
  if (!listGroupAttributes(view).includes(by)) return;
  const values = [...new Set([...group, ...(await fetchValues(view, by, "", signal))])];
  const groups = group.length === 2 ? group : values.slice(0, 2);
  for (const [index, select] of groupSelects.entries()) {
    updateContent(
      select.id,
      ...values.toSorted().map((value) => createElement("option", { value }, value || "(empty)")),
    );
    if (select.value !== groups[index]) select.value = groups[index];
  }
  if (groups.length < 2) throw new Error(`fewer than two values of ${by} are published`);
  if (group.length !== 2) {
    // Another epoch, or a later refresh, may rank the groups differently, which would reverse the result.
    view.route.group = groups;
    storeRoute({ group: groups });
  }
  /** @type {Comparison} */
  const comparison = await fetchDocument(`${view.apiPath}/compare`, signal, {
    ...buildSelection(view),
    by,
    // An array keeps an empty value.
    baseline: [groups[0]],
    treatment: [groups[1]],
    value: trend,
    max_age_s: MAX_AGE_S,
  });
  const { baseline, treatment, outcomes } = comparison;
  updateContent(
    "comparison",
    createElement(
      "p",
      { class: "groups" },
      "Treatment ",
      renderValue(treatment.value, groups),
      " relative to baseline ",
      renderValue(baseline.value, groups),
    ),
    createElement("ul", {}, ...outcomes.map((outcome) => renderOutcome(comparison, outcome))),
    renderNote(
      `The baseline has ${formatClientBounds(baseline.clients)} clients, and the treatment ${formatClientBounds(treatment.clients)}. `,
      "Differences are 95% confidence intervals that cover sampling and sealing. ",
      comparison.has_repeated_clients &&
        "They assume that clients have about equally many reports.",
    ),
  );
}

/** @param {View} view */
function listGroupAttributes({ metric, route, attributeIndex }) {
  const filteredNames = route.filter.map((text) => splitFilter(text).name);
  return metric.attributes
    .filter((_, index) => index >= route.prefix.length && index !== attributeIndex)
    .map(({ name }) => name)
    .filter((name) => !isPrivate(metric) && !filteredNames.includes(name));
}

/**
 * @param {Comparison} comparison
 * @param {Outcome} outcome
 */
function renderOutcome(
  { attribute },
  { value, baseline, treatment, difference, relative_difference },
) {
  const formatLevel = value === null ? formatMean : formatShareInterval;
  const { min, max } = difference;
  const result = min > 0 ? "higher" : max < 0 ? "lower" : "inconclusive";
  /** @type {(label: string, ...content: Child[]) => HTMLElement} */
  const renderField = (label, ...content) =>
    createElement(
      "div",
      {},
      createElement("dt", { class: "note" }, label),
      createElement("dd", {}, ...content),
    );
  return createElement(
    "li",
    {},
    createElement(
      "h3",
      { class: "title" },
      value === null ? `Mean of ${attribute}` : renderValue(value),
      renderBadge(result === "inconclusive" ? "neutral" : "accent", result),
    ),
    createElement(
      "dl",
      {},
      renderField("Baseline", formatLevel(baseline)),
      renderField("Treatment", formatLevel(treatment)),
      renderField(
        "Difference",
        value === null
          ? formatMean(difference)
          : formatChange(difference).replaceAll("%", "\u00a0pp"),
      ),
      renderField("Relative", formatChange(relative_difference ?? undefined)),
    ),
  );
}
