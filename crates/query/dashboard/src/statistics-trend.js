// The mean and the quantiles of a numeric attribute across epochs.

import { createElement, updateContent } from "./dom.js";
import { formatMean, formatQuantile } from "./figures.js";
import { formatEpoch, formatFinality } from "./schedules.js";

/** @import { TrendPoint } from "./types.js" */

const PERCENTS = [50, 95, 99];

/** @param {TrendPoint[]} points */
export function updateStatisticsTrend(points) {
  if (!points.some(({ statistics }) => statistics?.mean)) return updateContent("statistics-trend");
  const rows = points.toReversed().map((point) => {
    const [{ statistics }, finality] = [point, formatFinality(point)];
    const quantiles = PERCENTS.map((percent) =>
      statistics?.quantiles.find((quantile) => quantile.percent === percent),
    );
    const texts = [
      `${formatEpoch(point)}${finality === "provisional" ? "*" : finality && `, ${finality}`}`,
      statistics?.mean ? formatMean(statistics.mean) : "unknown",
      ...quantiles.map((quantile) => (quantile ? formatQuantile(quantile) : "–")),
    ];
    return createElement("tr", {}, ...texts.map((text) => createElement("td", {}, text)));
  });
  const headers = ["Epoch", "Mean", ...PERCENTS.map((percent) => `p${percent}`)].map((name) =>
    createElement("th", { scope: "col" }, name),
  );
  updateContent(
    "statistics-trend",
    createElement("h2", {}, "Mean and quantiles by epoch"),
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...headers)),
      createElement("tbody", {}, ...rows),
    ),
    createElement("p", { class: "note" }, "The bounds hold whatever is sealed. *: provisional."),
  );
}
