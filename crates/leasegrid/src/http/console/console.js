// Keys, queries and machine names are users' text. They reach the page only as text nodes.

const WINDOW_SECONDS = 120;
// Past this many, a node is a small square that describes itself on hover.
const MANY_NODES = 36;
// What is shown is withdrawn once its next answer is this late.
const LATE_SECONDS = 4;

const byId = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);
const format = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3, maximumFractionDigits: 2, roundingPriority: "lessPrecision" });

let password;
let nodeCount = 0;

function element(tag, attributes, ...children) {
  const inSvg = ["svg", "path", "line", "text"].includes(tag);
  const made = document.createElementNS(`http://www.w3.org/${inSvg ? "2000/svg" : "1999/xhtml"}`, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

async function api(path) {
  // A header is a string of bytes.
  const headers = { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(password))}` };
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(15_000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Each poll costs every node a message, so a large cluster is polled less often.
async function poll(path, seconds, show, fail) {
  for (;;) {
    const late = setTimeout(fail, LATE_SECONDS * 1000, new Error("the answer is late"));
    if (document.hidden) fail(new Error("nothing is asked while the page is hidden"));
    else await api(path).then(show).catch(fail);
    clearTimeout(late);
    await new Promise((wake) => setTimeout(wake, seconds * Math.max(1000, 3 * nodeCount)));
  }
}

function showVerdict(good, text) {
  byId("verdict").className = good ? "good" : "bad";
  byId("verdict").textContent = text;
}

let lastNodes = [];

function showStatus(status) {
  showVerdict(status.healthy, status.healthy ? "All data is writable and at full redundancy" : "Not healthy");
  lastNodes = status.nodes.filter((node) => node.state !== "removed");
  showCluster({ ...status, nodes: lastNodes });
}

function showNoStatus(error) {
  showVerdict(false, `The cluster's state is unknown: ${error.message}`);
  showCluster({ nodes: lastNodes, leader: null, tablets: 0, tablets_troubled: null, problems: [], notes: [] });
}

function showCluster({ nodes, ...status }) {
  // Without a leader, the map stays as it was before the outage.
  const known = status.leader !== null;
  nodeCount = nodes.length;
  const many = nodeCount > MANY_NODES;
  const tile = (node) => {
    const role = node.id === status.leader ? ", leader" : node.voter ? ", voter" : "";
    const facts = `${node.state}${role}\n${node.tablets} tablet${node.tablets === 1 ? "" : "s"}`;
    const text = `Node ${node.id}\n${known ? facts : "unknown"}`;
    return element("div", { class: known ? node.state : "unknown", title: `${text}\n${node.machine}\n${node.sql_addr}` }, many ? "" : text);
  };
  byId("nodes").classList.toggle("many", many);
  byId("nodes").replaceChildren(...nodes.map(tile));
  const up = nodes.filter((node) => node.state === "up").length;
  byId("node-count").textContent = known ? `${up} of ${nodeCount} up` : "in an unknown state";

  const whole = status.tablets - (status.tablets_troubled ?? status.tablets);
  Object.assign(byId("redundancy"), { max: Math.max(1, status.tablets), value: whole });
  byId("redundancy-text").textContent =
    status.tablets_troubled === null ? "Redundancy is unknown" : `${whole} of ${status.tablets} tablets at full redundancy`;
  const items = (texts, kind) => texts.map((text) => element("li", { class: kind }, text));
  byId("findings").replaceChildren(...items(status.problems, "bad"), ...items(status.notes, "quiet"));
}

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

function showNoReadings() {
  earlier = new Map();
  byId("silent").hidden = true;
  plotGap();
}

function showReadings({ lanes, bounds_ms: bounds, members, readings }) {
  renewalCeiling = bounds.at(-1);
  byId("silent").hidden = readings.length >= members;
  byId("silent").textContent = `Only ${readings.length} of ${members} nodes answer. The plots and the running queries leave out the others.`;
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

function pollListing(id, otherwise) {
  const show = ({ rows, omissions }) => {
    const row = (cells) => element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));
    const remark = (text) => element("tr", {}, element("td", { colspan: 6, class: "quiet" }, text));
    const lines = [...rows.map(row), ...omissions.map(remark)];
    byId(id).replaceChildren(...(lines.length > 0 ? lines : [remark(otherwise)]));
  };
  poll(id, 3, show, (error) => show({ rows: [], omissions: [`Unknown: ${error.message}`] }));
}

function start() {
  byId("login").hidden = true;
  document.querySelector("main").hidden = false;
  showVerdict(true, "Asking the cluster…");
  poll("status", 2, showStatus, showNoStatus);
  poll("readings", 1, showReadings, showNoReadings);
  pollListing("contended", "Nobody is waiting for a lease.");
  pollListing("queries", "No query is running.");
  pollListing("statements", "No statement has run.");
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  password = byId("password").value.trim();
  api("login").then(start, (error) => (byId("refusal").textContent = error.message));
});

// Before the password could be typed, let alone sent in the clear.
if (!isSecureContext) location.protocol = "https:";
