// Finds a value for the trend in any of its epochs, including one that the table does not list, or
// that only a superseded metric has.

import { describeError, fetchDocument } from "./api.js";
import { renderNote } from "./components.js";
import { createElement, getElement, moveFocus, updateContent } from "./dom.js";
import { bindKeys } from "./keyboard.js";
import { buildSelection } from "./route.js";
import { renderValue } from "./value.js";

/** @import { View } from "./route.js" */
/** @import { ValueList } from "./types.js" */

export const TREND_EPOCH_COUNT = 12;
const MAX_SUGGESTION_COUNT = 6;
const SEARCH_DELAY_MS = 200;
const MAX_AGE_S = 60;

const input = getElement("trend-search", HTMLInputElement);
const suggestions = getElement("trend-suggestions");

let search = new AbortController();

/**
 * @param {() => View | undefined} getView
 * @param {(value: string) => void} addValue
 */
export function bindTrendSearch(getView, addValue) {
  input.addEventListener("input", () => {
    search.abort();
    search = new AbortController();
    const [view, { signal }] = [getView(), search];
    if (!view || !input.value) return clearTrendSearch();
    updateContent("trend-suggestions", renderNote("Searching."));
    setTimeout(async () => {
      try {
        await suggestValues(view, input.value, signal);
      } catch (error) {
        if (!signal.aborted)
          updateContent("trend-suggestions", renderNote(`Cannot search: ${describeError(error)}.`));
      }
    }, SEARCH_DELAY_MS);
  });
  suggestions.addEventListener("click", ({ target }) => {
    const value = target instanceof Element ? target.closest("button")?.dataset.key : undefined;
    if (value === undefined) return;
    clearTrendSearch();
    addValue(value);
  });
  bindKeys(input, {
    ArrowDown: () => moveFocus(suggestions, 1),
    Enter: () => suggestions.querySelector("button")?.click(),
    Escape: () => {
      clearTrendSearch();
      input.blur();
    },
  });
  bindKeys(suggestions, {
    ArrowDown: () => moveFocus(suggestions, 1),
    ArrowUp: () => moveFocus(suggestions, -1),
  });
}

export function clearTrendSearch() {
  search.abort();
  input.value = "";
  updateContent("trend-suggestions");
}

/**
 * Searches the epochs from the newest on, until it has enough values.
 * @param {View} view
 * @param {string} text
 * @param {AbortSignal} signal
 */
async function suggestValues(view, text, signal) {
  const { metric, epochs } = view;
  const shownEpochs = epochs.slice(0, epochs.indexOf(view.epoch) + 1).slice(-TREND_EPOCH_COUNT);
  /** @type {Set<string>} */
  const values = new Set();
  for (const { epoch } of shownEpochs.reverse()) {
    const path = `epochs/${epoch}/metrics/${metric.name}/trend-values`;
    /** @type {ValueList} */
    const page = await fetchDocument(path, signal, {
      ...buildSelection(view),
      search: text,
      limit: MAX_SUGGESTION_COUNT,
      max_age_s: MAX_AGE_S,
    });
    for (const { value } of page.values) values.add(value);
    const buttons = [...values].map((value) =>
      createElement(
        "button",
        { class: "button", "data-key": value },
        renderValue(value, [...values]),
      ),
    );
    if (buttons.length) updateContent("trend-suggestions", ...buttons);
    if (values.size >= MAX_SUGGESTION_COUNT) return;
  }
  if (!values.size)
    updateContent("trend-suggestions", renderNote("No epoch of the trend has such a value."));
}
