// A time series chart. The plot stretches to its container, and the labels are HTML.

/** @import { Point, Series } from "./types.js" */
import { html, svg } from "./dom.js";
import { NO_VALUE } from "./format.js";

const TIME_SPANS_SECONDS = [30, 60, 120, 180, 240];
const MAX_TIME_SPAN_SECONDS = 300;

/**
 * @param {Series[]} seriesList The first series is filled.
 * @param {(value: number) => string} formatValue
 * @param {string} emptyText
 */
export function renderChart(seriesList, formatValue, emptyText) {
  const points = seriesList.flatMap((series) => series.points);
  const values = points.map((point) => point.value).filter((value) => value !== null);
  const maximum = roundUpAxis(Math.max(0, ...values));
  const endTime = points.at(-1)?.time ?? 0;
  const recordedSeconds = (endTime - (points[0]?.time ?? 0)) / 1000;
  const span =
    TIME_SPANS_SECONDS.find((seconds) => seconds * 1.25 >= recordedSeconds) ??
    MAX_TIME_SPAN_SECONDS;
  const paths = seriesList.map((series, index) => {
    const segments = splitAtGaps(series.points).map((segment) =>
      segment.map(({ time, value }) => ({
        x: 100 - (endTime - time) / (10 * span),
        y: 100 - (100 * value) / maximum,
      })),
    );
    return svg(
      `g.${series.tone}`,
      {},
      ...segments.flatMap((segment) => renderSegment(segment, index === 0)),
    );
  });
  return html(
    "figure.chart",
    {},
    html(
      "figcaption.legend",
      {},
      ...seriesList.map(({ text, tone, points }) => {
        const latest = points.at(-1)?.value ?? null;
        return html(
          `span.indicator.${tone}`,
          {},
          text,
          html("b", {}, latest === null ? NO_VALUE : formatValue(latest)),
        );
      }),
    ),
    html(
      "div.value-axis",
      {},
      ...[maximum, maximum / 2, 0].map((value) => html("span", {}, formatValue(value))),
    ),
    html(
      "div.plot",
      {},
      svg(
        "svg",
        { viewBox: "0 -1 100 102", preserveAspectRatio: "none", "aria-hidden": "true" },
        svg("path.grid-line", { d: "M0 0H100M0 50H100M0 100H100" }),
        ...paths.reverse(),
      ),
      values.length === 0 && html("p", {}, emptyText),
    ),
    html(
      "div.time-axis",
      {},
      ...[`${span} s ago`, `${span / 2} s ago`, "now"].map((text) => html("span", {}, text)),
    ),
  );
}

/**
 * @param {{ x: number, y: number }[]} segment
 * @param {boolean} isFilled
 */
function renderSegment(segment, isFilled) {
  const line = `M${segment.map(({ x, y }) => `${x.toFixed(2)} ${y.toFixed(2)}`).join("L")}h0`;
  return [
    isFilled && svg("path.area", { d: `${line}V100H${segment[0]?.x}Z` }),
    svg("path.line", { d: line }),
  ];
}

/** @param {Point[]} points */
function splitAtGaps(points) {
  /** @type {{ time: number, value: number }[][]} */
  const segments = [[]];
  for (const { time, value } of points) {
    if (value === null) segments.push([]);
    else segments.at(-1)?.push({ time, value });
  }
  return segments.filter((segment) => segment.length > 0);
}

/** @param {number} value */
function roundUpAxis(value) {
  if (value === 0) return 10;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}
