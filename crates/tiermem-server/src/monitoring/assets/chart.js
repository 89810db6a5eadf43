// Draws time series as SVG. The legend shows the values under the pointer, or else the latest.

import { createElement, formatTime } from "./format.js";

const HEIGHT = 168;
const MARGIN = { top: 8, right: 6, bottom: 20, left: 58 };
const HOUR_AND_MINUTE = { hour: "2-digit", minute: "2-digit" };
const TIME_TICK_SECONDS = [15, 30, 60, 120, 300, 900, 1800, 3600, 10800, 21600, 43200, 86400, 172800];

function appendShape(parent, tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return parent.appendChild(shape);
}

/** Returns the ticks of the value axis, and a function from a value to a fraction of its height. */
function createScale(scale, maximum) {
  if (scale === "latency") {
    const ticks = [1e-4, 1e-3, 1e-2, 0.1, 1, 10].slice(0, maximum > 1 ? 6 : 5);
    return [ticks, (value) => Math.max(0, Math.log10(value / ticks[0])) / (ticks.length - 1)];
  }
  const minimumStep = scale === "dollars" ? (maximum || 1) / 4 : Math.max(maximum / 4, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = scale === "bytes"
    ? 2 ** Math.ceil(Math.log2(minimumStep))
    : [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step >= minimumStep);
  const stepCount = Math.max(1, Math.ceil(maximum / step));
  const ticks = Array.from({ length: stepCount + 1 }, (_, index) => index * step);
  return [ticks, (value) => value / ticks.at(-1)];
}

function drawTimeAxis(svg, startTime, endTime, getX, width) {
  const span = endTime - startTime;
  const step = TIME_TICK_SECONDS.find((step) => span / step <= width / 90) ?? span;
  const options = step >= 86400 ? { month: "short", day: "numeric" }
    : { ...HOUR_AND_MINUTE, ...(step < 60 && { second: "2-digit" }) };
  const offset = new Date().getTimezoneOffset() * 60;
  for (let time = Math.ceil((startTime - offset) / step) * step + offset; time <= endTime; time += step) {
    if (getX(time) > width - 24) continue;
    const position = { x: getX(time), y: HEIGHT - 4, "text-anchor": "middle" };
    appendShape(svg, "text", position, formatTime(time, options));
  }
}

/** Splits a series into runs of adjacent intervals that have a value. */
function splitRuns(points, values, stepSeconds) {
  const runs = [];
  points.forEach(({ time }, index) => {
    if (values[index] === null) return;
    const isAdjacent = index > 0 && values[index - 1] !== null
      && time - points[index - 1].time <= stepSeconds;
    if (!isAdjacent) runs.push([]);
    runs.at(-1).push(index);
  });
  return runs;
}

/**
 * Replaces the content of `container` with a chart of `points`.
 *
 * The first series is on top. Each of `series` has a `name`, a `color` class and `getValue(point)`,
 * which returns null for a gap. It may have a constant `target`, and may be a dashed `isReference`
 * that is never stacked.
 */
export function drawChart(container, { points, stepSeconds }, { series, scale, format, isStacked }) {
  const width = container.clientWidth;
  const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, HEIGHT - MARGIN.bottom];
  const endTime = points.at(-1)?.time ?? Date.now() / 1000;
  const startTime = Math.min(points[0]?.time ?? endTime, endTime - 12 * stepSeconds);
  const getX = (time) => left + ((time - startTime) / (endTime - startTime)) * (right - left);

  let stack = points.map(() => 0);
  const layers = series.toReversed().map((entry) => {
    const [values, bases] = [points.map(entry.getValue), stack];
    const isInStack = isStacked && !entry.isReference;
    if (isInStack) stack = values.map((value, index) => bases[index] + value);
    return { ...entry, values, bases, tops: isInStack ? stack : values };
  }).reverse();
  const [ticks, getFraction] = createScale(scale, Math.max(0, ...layers.flatMap((l) => l.tops)));
  const getY = (value) => bottom - getFraction(value) * (bottom - MARGIN.top);

  container.replaceChildren();
  const label = series.map(({ name }) => name).join(", ");
  const svg = appendShape(container, "svg", { height: HEIGHT, role: "img", "aria-label": label });
  const drawLevel = (value, className) =>
    appendShape(svg, "path", { class: className, d: `M${left},${getY(value)}H${right}` });
  for (const tick of ticks) {
    drawLevel(tick, "grid");
    appendShape(svg, "text", { x: left - 6, y: getY(tick) + 4, "text-anchor": "end" }, format(tick));
  }
  drawTimeAxis(svg, startTime, endTime, getX, width);
  for (const { time } of points.filter((point) => point.isIncomplete)) {
    const x = Math.max(left, getX(time - stepSeconds));
    const box = { x, y: MARGIN.top, width: getX(time) - x, height: bottom - MARGIN.top };
    appendShape(svg, "rect", { class: "incomplete", ...box });
  }
  for (const { color, values, bases, tops, target, isReference } of layers.toReversed()) {
    if (target) drawLevel(target, `dashed ${color}`);
    for (const run of splitRuns(points, values, stepSeconds)) {
      const listVertices = (levels) => run.map((i) => [getX(points[i].time), getY(levels[i])]);
      const vertices = listVertices(tops);
      if (scale !== "latency" && !isReference) {
        const outline = [...vertices, ...listVertices(bases).reverse()];
        appendShape(svg, "polygon", { class: `area ${color}`, points: outline });
      }
      const [cx, cy] = vertices[0];
      if (run.length === 1) appendShape(svg, "circle", { class: `dot ${color}`, cx, cy, r: 2 });
      const className = `${isReference ? "dashed" : "line"} ${color}`;
      appendShape(svg, "polyline", { class: className, points: vertices });
    }
  }

  const cursor = appendShape(svg, "path", { class: "cursor" });
  const legend = container.appendChild(createElement("div", "legend"));
  const showValues = (selectedIndex) => {
    const point = points[selectedIndex];
    cursor.setAttribute("d", point ? `M${getX(point.time)},${MARGIN.top}V${bottom}` : "");
    legend.replaceChildren(...layers.map(({ name, color, values }) => {
      const value = values.at(selectedIndex ?? -1) ?? null;
      const text = createElement("b", "", value === null ? "–" : format(value));
      return createElement("span", `key ${color}`, `${name} `, text);
    }));
    if (point) legend.append(formatTime(point.time, { ...HOUR_AND_MINUTE, second: "2-digit" }));
    if (point?.isIncomplete) legend.append(createElement("span", "bad", `only ${point.node_count} nodes`));
  };
  svg.onpointermove = ({ offsetX }) => {
    const distances = points.map(({ time }) => Math.abs(getX(time) - offsetX));
    showValues(distances.indexOf(Math.min(...distances)));
  };
  svg.onpointerleave = () => showValues();
  showValues();
}
