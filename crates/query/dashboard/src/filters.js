// The filters of a view, and the form that adds one.

import { fetchDocument } from "./api.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { buildLink, navigateTo, readRoute, splitFilter } from "./route.js";
import { renderValue } from "./value.js";

/** @import { View } from "./route.js" */
/** @import { ValuesPage } from "./types.js" */

const MAX_SUGGESTION_COUNT = 50;
const MAX_AGE_S = 60;

const attributeSelect = getElement("filter-attribute", HTMLSelectElement);
const valueInput = getElement("filter-value", HTMLInputElement);

let suggestionRequest = new AbortController();

/** @param {() => View | undefined} getView */
export function bindFilters(getView) {
  getElement("filter-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const route = readRoute();
    const filter = [...new Set([...route.filter, `${attributeSelect.value}=${valueInput.value}`])];
    const comparison = route.by === attributeSelect.value && { by: "", group: [] };
    valueInput.value = "";
    navigateTo(buildLink({ ...route, ...comparison, filter, offset: 0 }));
  });
  const suggestValues = async () => {
    suggestionRequest.abort();
    suggestionRequest = new AbortController();
    const [view, { signal }] = [getView(), suggestionRequest];
    if (!view) return;
    // The form works without suggestions, and the page reports an unreachable node.
    const values = await fetchValues(view, attributeSelect.value, valueInput.value, signal).catch(
      () => [],
    );
    if (!signal.aborted)
      updateContent("filter-values", ...values.map((value) => createElement("option", { value })));
  };
  for (const type of ["focus", "input"]) valueInput.addEventListener(type, suggestValues);
}

/**
 * Returns the most common values of `attribute` under the view's prefix.
 * @param {View} view
 * @param {string} attribute
 * @param {string} search
 * @param {AbortSignal} signal
 */
export async function fetchValues({ apiPath, route }, attribute, search, signal) {
  /** @type {ValuesPage} */
  const page = await fetchDocument(`${apiPath}/breakdown`, signal, {
    attribute,
    prefix: route.prefix,
    search,
    limit: MAX_SUGGESTION_COUNT,
    max_age_s: MAX_AGE_S,
  });
  return page.values.map(({ value }) => value);
}

/** @param {View | undefined} view */
export function updateFilters(view) {
  const attributes = view?.metric.attributes.slice(view.route.prefix.length) ?? [];
  const filters = view?.route.filter ?? [];
  getElement("filter-form").hidden = attributes.length < 2 && !filters.length;
  updateContent(
    "filter-attribute",
    ...attributes.map(({ name }) => createElement("option", { value: name }, name)),
  );
  const links = filters.map((text) => {
    const { name, value } = splitFilter(text);
    const filter = filters.filter((other) => other !== text);
    const href = buildLink({ ...view?.route, filter, offset: 0 });
    return createElement(
      "a",
      { href, class: "badge accent", title: "Remove this filter" },
      `${name} = `,
      renderValue(value),
      " ×",
    );
  });
  updateContent("active-filters", ...links);
}
