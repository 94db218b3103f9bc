// An SVG line chart with evenly spaced columns and a vertical axis from 0.

import { createSvgElement } from "./dom.js";
import { formatCompact, formatInteger } from "./format.js";

const HEIGHT_PX = 180;
const MARGIN_PX = { top: 10, right: 8, bottom: 24, left: 42 };
const MAX_TICK_INTERVAL_COUNT = 4;
const MAX_MARKER_COUNT = 16;

/**
 * @typedef {object} Chart
 * @property {string} description
 * @property {number} widthPx
 * @property {{label: string, isProvisional?: boolean}[]} columns
 * @property {{color: string, values: (number | undefined)[], tooltips?: string[]}[]} series A missing value is a gap.
 * @property {number} [selectedIndex] The column that gets a vertical line.
 */

/** @param {Chart} chart */
export function renderLineChart({ description, widthPx, columns, series, selectedIndex }) {
  const ticks = computeTicks(
    Math.max(1, ...series.flatMap(({ values }) => values.map((value) => value ?? 0))),
  );
  const [left, right] = [MARGIN_PX.left, widthPx - MARGIN_PX.right];
  const [top, bottom] = [MARGIN_PX.top, HEIGHT_PX - MARGIN_PX.bottom];
  const lastIndex = columns.length - 1;
  /** @param {number} index */
  const computeX = (index) => left + (right - left) * (lastIndex ? index / lastIndex : 0.5);
  /** @param {number} value */
  const computeY = (value) => bottom - ((bottom - top) * value) / ticks[ticks.length - 1];

  const grid = ticks.flatMap((tick) => [
    createSvgElement("line", {
      class: "grid",
      x1: left,
      x2: right,
      y1: computeY(tick),
      y2: computeY(tick),
    }),
    createSvgElement(
      "text",
      { x: left - 8, y: computeY(tick) + 4, "text-anchor": "end" },
      formatCompact(tick),
    ),
  ]);
  const labels = (lastIndex ? ["start", "end"] : ["middle"]).map((anchor) => {
    const index = anchor === "end" ? lastIndex : 0;
    return createSvgElement(
      "text",
      { x: computeX(index), y: HEIGHT_PX - 5, "text-anchor": anchor },
      columns[index].label,
    );
  });
  const lines = series.map(({ color, values, tooltips }) => {
    const shapes = values.flatMap((value, index) => {
      if (value === undefined) return [];
      const { label, isProvisional } = columns[index];
      const [x, y, previous] = [computeX(index), computeY(value), values[index - 1]];
      const style = { class: isProvisional && "provisional" };
      const tooltip = createSvgElement(
        "title",
        {},
        `${label}: ${tooltips?.[index] ?? formatInteger(value)}`,
      );
      return [
        previous !== undefined &&
          createSvgElement("line", {
            ...style,
            x1: computeX(index - 1),
            y1: computeY(previous),
            x2: x,
            y2: y,
          }),
        createSvgElement(
          "circle",
          { ...style, cx: x, cy: y, r: 2.5, opacity: columns.length > MAX_MARKER_COUNT ? 0 : 1 },
          tooltip,
        ),
      ];
    });
    return createSvgElement("g", { style: `color: ${color}` }, ...shapes);
  });
  const selectedX = computeX(selectedIndex ?? 0);
  const marker =
    selectedIndex !== undefined &&
    createSvgElement("line", {
      class: "marker",
      x1: selectedX,
      x2: selectedX,
      y1: top,
      y2: bottom,
    });
  const attributes = {
    class: "chart",
    viewBox: `0 0 ${widthPx} ${HEIGHT_PX}`,
    role: "img",
    "aria-label": description,
  };
  return createSvgElement("svg", attributes, ...grid, ...labels, marker, ...lines);
}

/**
 * Returns the index of the column of `chart` that is nearest to a pointer.
 * @param {Element} chart
 * @param {number} clientX
 * @param {number} columnCount
 */
export function findColumnIndex(chart, clientX, columnCount) {
  const { left, width } = chart.getBoundingClientRect();
  const fraction = (clientX - left - MARGIN_PX.left) / (width - MARGIN_PX.left - MARGIN_PX.right);
  return Math.round(Math.min(Math.max(fraction, 0), 1) * (columnCount - 1));
}

/**
 * Returns round numbers from 0 to at least `maximum`.
 * @param {number} maximum
 */
function computeTicks(maximum) {
  const minimumStep = Math.max(1, maximum / MAX_TICK_INTERVAL_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}
