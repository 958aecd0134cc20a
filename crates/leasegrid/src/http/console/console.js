// Keys, queries and machine names are users' text. They reach the page only as text nodes.

const WINDOW_SECONDS = 120;
// Past this many, a node is a small square that describes itself on hover.
const MANY_NODES = 36;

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
  const headers = { Authorization: `Bearer ${password}` };
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(15_000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Each poll costs every node a message, so a large cluster is polled less often.
async function poll(path, seconds, show, fail) {
  for (;;) {
    if (!document.hidden) await api(path).then(show).catch(fail);
    await new Promise((wake) => setTimeout(wake, seconds * Math.max(1000, 3 * nodeCount)));
  }
}

function showVerdict(good, text) {
  byId("verdict").className = good ? "good" : "bad";
  byId("verdict").textContent = text;
}

function showStatus(status) {
  showVerdict(status.healthy, status.healthy ? "All data is writable and at full redundancy" : "Not healthy");
  const nodes = status.nodes.filter((node) => node.state !== "removed");
  nodeCount = nodes.length;
  const many = nodeCount > MANY_NODES;
  const tile = (node) => {
    const role = node.id === status.leader ? ", leader" : node.voter ? ", voter" : "";
    const text = `Node ${node.id}\n${node.state}${role}\n${node.tablets} tablet${node.tablets === 1 ? "" : "s"}`;
    return element("div", { class: node.state, title: `${text}\n${node.machine}\n${node.sql_addr}` }, many ? "" : text);
  };
  byId("nodes").classList.toggle("many", many);
  byId("nodes").replaceChildren(...nodes.map(tile));
  byId("node-count").textContent = `${nodes.filter((node) => node.state === "up").length} of ${nodeCount} up`;

  const whole = status.tablets - (status.tablets_troubled ?? status.tablets);
  Object.assign(byId("redundancy"), { max: Math.max(1, status.tablets), value: whole });
  byId("redundancy-text").textContent =
    status.tablets_troubled === null ? "Redundancy is unknown" : `${whole} of ${status.tablets} tablets at full redundancy`;
  const items = (texts, kind) => texts.map((text) => element("li", { class: kind }, text));
  byId("findings").replaceChildren(...items(status.problems, "bad"), ...items(status.notes, "quiet"));
}

const histories = { commits: [], renewals: [], traffic: [] };

// `values` maps each series to its newest value, or to null for a gap.
function plot(id, values) {
  const [width, height, left, top, bottom] = [400, 150, 58, 8, 130];
  const now = performance.now() / 1000;
  const history = (histories[id] = [...histories[id].filter(({ at }) => now - at < WINDOW_SECONDS), { at: now, values }]);
  const highest = Math.max(0.1, ...history.flatMap((point) => Object.values(point.values)));
  const unit = 10 ** Math.floor(Math.log10(highest));
  const limit = [1, 2, 4, 6, 8, 10].find((step) => step * unit >= highest) * unit;
  const span = Math.max(20, now - history[0].at);
  const x = (at) => width - ((now - at) / span) * (width - left);
  const y = (value) => bottom - (value / limit) * (bottom - top);

  const grid = [0, limit / 2, limit].flatMap((value) => [
    element("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    element("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const times = [
    element("text", { x: left, y: height - 4 }, `${Math.round(span)} s ago`),
    element("text", { x: width, y: height - 4, "text-anchor": "end" }, "now"),
  ];
  const names = Object.keys(values);
  const line = (name, series) => {
    const step = ({ at, values }, index) =>
      values[name] === null ? "" : `${(history[index - 1]?.values[name] ?? null) === null ? "M" : "L"}${x(at)},${y(values[name])}h0`;
    return element("path", { class: `series-${series}`, d: history.map(step).join("") });
  };
  const key = (name, series) =>
    element("span", { class: `series-${series}` }, `${name} ${values[name] === null ? "–" : format(values[name])} `);
  const chart = element("svg", { viewBox: `0 0 ${width} ${height}`, "aria-hidden": true }, ...grid, ...times, ...names.map(line));
  byId(id).replaceChildren(chart, element("figcaption", {}, ...names.map(key)));
}

// The upper bound of the bucket that holds the quantile.
function quantile(counts, bounds, share) {
  let rank = sum(counts) * share;
  if (rank === 0) return null;
  return bounds[counts.findIndex((count) => (rank -= count) <= 0)] ?? bounds.at(-1);
}

let earlier = new Map();

function showReadings({ lanes, bounds_ms: bounds, readings }) {
  const pairs = readings.map((now) => [now, earlier.get(now.node)]).filter(([now, then]) => now.seconds > then?.seconds);
  earlier = new Map(readings.map((reading) => [reading.node, reading]));
  if (pairs.length === 0) return;
  // A node that restarted counts from zero again.
  const growth = (read, now, then) => Math.max(0, read(now) - read(then));
  const rate = (read) => sum(pairs.map(([now, then]) => growth(read, now, then) / (now.seconds - then.seconds)));
  const bucket = (_, index) => sum(pairs.map((pair) => growth((reading) => reading.renewal_buckets[index], ...pair)));
  const renewals = readings[0].renewal_buckets.map(bucket);
  const rebuilding = rate((reading) => reading.bytes_repaired) / 1e6;
  byId("rebuild").textContent = rebuilding > 0 ? `· rebuilding at ${format(rebuilding)} MB a second` : "";
  plot("commits", { commits: rate((reading) => reading.commits) });
  plot("renewals", { "p50 ≤": quantile(renewals, bounds, 0.5), "p99 ≤": quantile(renewals, bounds, 0.99) });
  plot("traffic", Object.fromEntries(lanes.map((lane, index) => [lane, rate((reading) => reading.bytes_sent[index]) / 1e6])));
}

function showRows(id, rows, otherwise) {
  const row = (cells) => element("tr", {}, ...cells.map((cell) => element("td", {}, cell ?? "")));
  const nothing = element("tr", {}, element("td", { colspan: 5, class: "quiet" }, otherwise));
  byId(id).replaceChildren(...(rows.length > 0 ? rows.map(row) : [nothing]));
}

function showActivity({ contended, queries }) {
  showRows("contended", contended, "Nobody is waiting for a lease.");
  showRows("queries", queries, "No query is running.");
}

function start() {
  byId("login").hidden = true;
  document.querySelector("main").hidden = false;
  showVerdict(true, "Asking the cluster…");
  const lost = (error) => showVerdict(false, `This node does not answer: ${error.message}`);
  poll("status", 2, showStatus, lost);
  poll("readings", 1, showReadings, lost);
  poll("activity", 3, showActivity, (error) => ["contended", "queries"].forEach((id) => showRows(id, [], error.message)));
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  password = byId("password").value.trim();
  api("login").then(start, (error) => (byId("refusal").textContent = error.message));
});

// Before the password could be typed, let alone sent in the clear.
if (!isSecureContext) location.protocol = "https:";
