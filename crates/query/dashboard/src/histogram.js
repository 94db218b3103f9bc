// The buckets of a numeric attribute in order, and its quantiles.

import { renderNote } from "./components.js";
import { createElement, updateContent } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Quantile, ValuesPage } from "./types.js" */

const MAX_BAR_HEIGHT_PX = 80;

/** @param {ValuesPage} page */
export function updateHistogram({ histogram, value_count }) {
  if (!histogram || !value_count) return updateContent("histogram");
  const maxReports = Math.max(1, ...histogram.buckets.map(({ figures }) => figures?.reports ?? 0));
  const columns = histogram.buckets.map(({ value, figures }) =>
    createElement(
      "li",
      {},
      createElement(
        "span",
        {},
        figures ? formatCount(figures.reports, figures.is_lower_bound) : "?",
      ),
      createElement("span", {
        class: "bar",
        style: `height: ${Math.ceil(((figures?.reports ?? 0) / maxReports) * MAX_BAR_HEIGHT_PX)}px`,
      }),
      createElement("span", { class: "label" }, value),
    ),
  );
  updateContent(
    "histogram",
    createElement("ol", { "aria-label": "Reports by bucket", tabindex: 0 }, ...columns),
    createElement("ul", { "aria-label": "Quantiles" }, ...histogram.quantiles.map(renderQuantile)),
    renderNote(
      "Reports by bucket; ? is empty or sealed. ",
      histogram.quantiles.length
        ? "Quantiles allow for any content of the sealed reports."
        : "Quantiles are unknown, because the total is.",
    ),
  );
}

/** @param {Quantile} quantile */
function renderQuantile({ percent, at_least, below }) {
  return createElement(
    "li",
    {},
    `${at_least ?? "-∞"} ≤ `,
    createElement("b", {}, `p${percent}`),
    ` < ${below ?? "∞"}`,
  );
}
