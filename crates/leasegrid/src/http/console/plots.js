// The cluster's load, from the growth of each node's counters.

import { byId, element, format, sum } from "./page.js";

const WINDOW_SECONDS = 120;

const histories = { commits: [], renewals: [], traffic: [] };

// `values` maps each series to its newest value, or to null for a gap.
// With a `ceiling`, they are upper bounds, and Infinity stands for anything above it.
function plot(id, values, ceiling) {
  const [width, height, left, top, bottom] = [400, 150, 58, 8, 130];
  const now = performance.now() / 1000;
  const history = (histories[id] = [...histories[id].filter(({ at }) => now - at < WINDOW_SECONDS), { at: now, values }]);
  const highest = Math.max(0.1, ...history.flatMap((point) => Object.values(point.values)));
  const unit = 10 ** Math.floor(Math.log10(highest));
  const overflows = highest === Infinity;
  const limit = overflows ? ceiling : [1, 2, 4, 6, 8, 10].find((step) => step * unit >= highest) * unit;
  const span = Math.max(20, now - history[0].at);
  const x = (at) => width - ((now - at) / span) * (width - left);
  const y = (value) => bottom - Math.min(1, value / limit) * (bottom - top);

  const grid = [0, limit / 2, limit].flatMap((value) => [
    element("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    element("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, `${overflows && value === limit ? "≥ " : ""}${format(value)}`),
  ]);
  const times = [
    element("text", { x: left, y: height - 4 }, `${Math.round(span)} s ago`),
    element("text", { x: width, y: height - 4, "text-anchor": "end" }, "now"),
  ];
  const names = Object.keys(values);
  const line = (name, series) => {
    const step = ({ at, values }, index) =>
      (values[name] ?? null) === null ? "" : `${(history[index - 1]?.values[name] ?? null) === null ? "M" : "L"}${x(at)},${y(values[name])}h0`;
    return element("path", { class: `series-${series}`, d: history.map(step).join("") });
  };
  const figure = (value) => (value === Infinity ? `> ${format(ceiling)}` : `${ceiling ? "≤ " : ""}${format(value)}`);
  const key = (name, series) =>
    element("span", { class: `series-${series}` }, `${name} ${values[name] === null ? "–" : figure(values[name])} `);
  const chart = element("svg", { viewBox: `0 0 ${width} ${height}`, "aria-hidden": true }, ...grid, ...times, ...names.map(line));
  byId(id).replaceChildren(chart, element("figcaption", {}, ...names.map(key)));
}

// The upper bound of the bucket that holds the quantile.
function quantile(counts, bounds, share) {
  let rank = sum(counts) * share;
  if (rank === 0) return null;
  return bounds[counts.findIndex((count) => (rank -= count) <= 0)] ?? Infinity;
}

let earlier = new Map();
let renewalCeiling;

function plotGap() {
  byId("rebuild").textContent = "";
  for (const [id, history] of Object.entries(histories)) {
    const names = Object.keys(history.at(-1)?.values ?? {});
    plot(id, Object.fromEntries(names.map((name) => [name, null])), renewalCeiling);
  }
}

export function plotNoReadings() {
  earlier = new Map();
  byId("silent").hidden = true;
  plotGap();
}

export function plotReadings({ lanes, bounds_ms: bounds, members, readings }) {
  renewalCeiling = bounds.at(-1);
  byId("silent").hidden = readings.length >= members;
  byId("silent").textContent = `Only ${readings.length} of ${members} nodes answer. The plots and the lists leave out the others.`;
  const pairs = readings.map((now) => [now, earlier.get(now.node)]).filter(([now, then]) => now.seconds > then?.seconds);
  earlier = new Map(readings.map((reading) => [reading.node, reading]));
  if (pairs.length === 0) return plotGap();
  // A node that restarted counts from zero again.
  const growth = (read, now, then) => Math.max(0, read(now) - read(then));
  const rate = (read) => sum(pairs.map(([now, then]) => growth(read, now, then) / (now.seconds - then.seconds)));
  const bucket = (_, index) => sum(pairs.map((pair) => growth((reading) => reading.renewal_buckets[index], ...pair)));
  const renewals = readings[0].renewal_buckets.map(bucket);
  const rebuilding = rate((reading) => reading.bytes_repaired) / 1e6;
  byId("rebuild").textContent = rebuilding > 0 ? `· rebuilding at ${format(rebuilding)} MB a second` : "";
  plot("commits", { commits: rate((reading) => reading.commits) });
  plot("renewals", { p50: quantile(renewals, bounds, 0.5), p99: quantile(renewals, bounds, 0.99) }, renewalCeiling);
  plot("traffic", Object.fromEntries(lanes.map((lane, index) => [lane, rate((reading) => reading.bytes_sent[index]) / 1e6])));
}
