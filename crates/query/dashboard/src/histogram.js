// The buckets of a numeric attribute in order, and its quantiles.

import { renderNote } from "./components.js";
import { createElement, getElement, updateContent } from "./dom.js";
import { describeClients, formatMean } from "./figures.js";
import { formatCount } from "./format.js";

/** @import { Figures, Quantile, ValuesPage } from "./types.js" */

const MAX_BAR_HEIGHT_PX = 64;
const CHARACTER_WIDTH_PX = 7;

/** @param {ValuesPage} page */
export function updateHistogram({ histogram, value_count, is_incomplete }) {
  if (!histogram || !value_count) return updateContent("histogram");
  const maxReports = Math.max(1, ...histogram.buckets.map(({ figures }) => figures?.reports ?? 0));
  const starts = histogram.buckets.map(({ value }) => /^(?:\[|>=)(-?\d+)/.exec(value)?.[1] ?? "");
  const labelWidthPx = CHARACTER_WIDTH_PX * (2 + Math.max(...starts.map(({ length }) => length)));
  const labelStride = Math.ceil(
    (starts.length * labelWidthPx) / getElement("histogram").clientWidth,
  );
  const isSampled = histogram.buckets.some(({ figures }) => figures?.estimated_clients);
  const heading = `${isSampled ? "Estimated clients" : "Reports"} by bucket`;
  const absence = is_incomplete ? "unknown" : "empty or sealed";
  /** @param {Figures} figures */
  const describeBucket = (figures) =>
    isSampled
      ? describeClients(figures)
      : `${formatCount(figures.reports, figures.is_lower_bound)} reports`;
  const columns = histogram.buckets.map(({ value, figures }, index) => {
    const title = `${value}: ${figures ? describeBucket(figures) : absence}`;
    const heightPx = figures ? Math.ceil((figures.reports / maxReports) * MAX_BAR_HEIGHT_PX) : 0;
    return createElement(
      "li",
      { title, "aria-label": title, class: !figures && "unpublished" },
      createElement("span", { class: "bar", style: `height: ${heightPx}px` }),
      (index - 1) % labelStride === 0 && createElement("span", { class: "label" }, starts[index]),
    );
  });
  updateContent(
    "histogram",
    createElement("ol", { "aria-label": heading }, ...columns),
    createElement("ul", { "aria-label": "Quantiles" }, ...histogram.quantiles.map(renderQuantile)),
    histogram.mean &&
      createElement(
        "p",
        { class: "mean" },
        createElement("b", {}, "Mean"),
        ` ${formatMean(histogram.mean)}`,
      ),
    renderNote(
      `${heading}; dotted ones are ${absence}. `,
      is_incomplete && "Any bucket may have lost reports. ",
      histogram.quantiles.length
        ? "Quantiles and the mean allow for any content of the sealed reports. The mean counts a number outside of the buckets as their nearest end."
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
