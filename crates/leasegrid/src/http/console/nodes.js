// The cluster's health, and a tile for each node.

import { paceFor } from "./api.js";
import { byId, element, format, refill, sum } from "./page.js";

// Past this many, a node is a small square that describes itself on hover.
const MANY_NODES = 36;
const MAX_LINKS = 12;

// As of the last status. Without a leader, their states are those from before the outage.
let nodes = [];
let leader = null;
// Of the nodes that answer, by id. This console's own is among them, unless nothing is known.
let readings = new Map();
// The last that were known.
let lastReadings = readings;
let isHealthy = false;

const size = (bytes) => (bytes < 2 ** 40 ? `${format(bytes / 2 ** 30)} GiB` : `${format(bytes / 2 ** 40)} TiB`);
const fullness = (reading) => 1 - reading.disk_free_bytes / reading.disk_total_bytes;
const percent = (share) => `${Math.round(100 * share)}%`;

// Readings show that sooner than the leader does.
const hasFallenSilent = (node) => node.state === "up" && readings.size > 0 && !readings.has(node.id);

function stateOf(node) {
  if (leader !== null && !hasFallenSilent(node)) return node.state;
  if (readings.size === 0) return "unknown";
  return readings.has(node.id) ? "answers" : "silent";
}

function count(some) {
  const [state, word] = leader === null ? ["answers", "answer"] : ["up", "up"];
  if (leader === null && readings.size === 0) return "in an unknown state";
  return `${some.filter((node) => stateOf(node) === state).length} of ${some.length} ${word}`;
}

function tile(node) {
  const reading = readings.get(node.id);
  const lines = [`Node ${node.id}`, stateOf(node) + (node.id === leader ? ", leader" : node.voter ? ", voter" : "")];
  if (leader !== null) lines.push(`${node.tablets} tablet${node.tablets === 1 ? "" : "s"}`);
  if (reading?.disk_total_bytes) lines.push(`disk ${percent(fullness(reading))} full`);
  const title = [...lines, node.machine, node.sql_addr].join("\n");
  return element("li", { class: stateOf(node), title }, nodes.length > MANY_NODES ? "" : lines.join("\n"));
}

function drawNodes() {
  const zones = [...Map.groupBy(nodes, (node) => (node.zone === null ? "No zone" : `Zone ${node.zone}`))];
  zones.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const hasZones = nodes.some((node) => node.zone !== null);
  const zone = ([name, members]) => {
    const heading = element("h3", {}, `${name} `, element("span", { class: "quiet" }, count(members)));
    return element("div", {}, hasZones ? heading : "", element("ul", {}, ...members.map(tile)));
  };
  byId("nodes").classList.toggle("many", nodes.length > MANY_NODES);
  refill(byId("nodes"), zones.map(zone));

  const voters = (state) => nodes.filter((node) => node.voter && stateOf(node) === state).map((node) => node.id).join(", ") || "none";
  const election = leader === null && readings.size > 0 ? `. Voters that answer: ${voters("answers")}. Silent voters: ${voters("silent")}.` : "";
  byId("node-count").textContent = nodes.length > 0 ? count(nodes) + election : "";
}

function drawDisks() {
  const disks = [...readings.values()].filter((reading) => reading.disk_total_bytes);
  byId("disks").hidden = disks.length === 0;
  if (disks.length === 0) return;
  const [fullest] = disks.sort((a, b) => fullness(b) - fullness(a) || a.node - b.node);
  const average = sum(disks.map(fullness)) / disks.length;
  byId("disk-use").value = fullness(fullest);
  byId("disk-text").textContent =
    `The fullest disk is node ${fullest.node}'s: ${percent(fullness(fullest))}, with ${size(fullest.disk_free_bytes)} free. The average is ${percent(average)}`;
}

export function showReadings(answers) {
  readings = new Map(answers.map((reading) => [reading.node, reading]));
  if (readings.size > 0) lastReadings = readings;
  if (isHealthy) showHealthy();
  drawNodes();
  drawDisks();
}

export function showVerdict(good, text) {
  byId("verdict").className = good ? "good" : "bad";
  byId("verdict").textContent = text;
}

function showHealthy() {
  const allAnswer = !nodes.some(hasFallenSilent);
  showVerdict(allAnswer, allAnswer ? "All data is writable and at full redundancy" : "Some nodes do not answer");
}

export function showStatus(status) {
  nodes = status.nodes.filter((node) => node.state !== "removed");
  isHealthy = status.healthy;
  if (isHealthy) showHealthy();
  else showVerdict(false, "Not healthy");
  paceFor(nodes.length);
  showHealth(status);
}

export function showNoStatus(error) {
  isHealthy = false;
  showVerdict(false, `The cluster's state is unknown: ${error.message}`);
  showHealth({ leader: null, tablets: 0, tablets_troubled: null, problems: [], notes: [] });
}

function showHealth(status) {
  leader = status.leader;
  drawNodes();
  const whole = status.tablets - (status.tablets_troubled ?? status.tablets);
  Object.assign(byId("redundancy"), { max: Math.max(1, status.tablets), value: whole });
  byId("redundancy-text").textContent =
    status.tablets_troubled === null ? "Redundancy is unknown" : `${whole} of ${status.tablets} tablets at full redundancy`;
  const items = (texts, kind) => texts.map((text) => element("li", { class: kind }, text));
  refill(byId("findings"), [...items(status.problems, "bad"), ...items(status.notes, "quiet")]);
}

// From all over the cluster, since neighbours may share the silent node's machine or zone.
export function linksToConsoles(ownId) {
  const alive = nodes.filter((node) => node.id !== ownId && !["down", "lost"].includes(node.state));
  const heard = alive.filter((node) => lastReadings.has(node.id));
  // If it heard none, the fault was probably its own.
  const others = heard.length > 0 ? heard : alive;
  const link = (node) => element("a", { href: `${location.protocol}//${node.http_addr}/` }, `Node ${node.id}`);
  return others.filter((_, index) => index % Math.ceil(others.length / MAX_LINKS) === 0).map(link);
}
