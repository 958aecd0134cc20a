// Logs in, and keeps each part of the page current.

import { ask, hasTicket, keepTicket, logOut, poll, Silence } from "./api.js";
import { linksToConsoles, showNoStatus, showReadings, showStatus, showVerdict } from "./nodes.js";
import { byId, element, refill } from "./page.js";
import { plotNoReadings, plotReadings } from "./plots.js";

function pollListing(id, otherwise) {
  const labels = [...byId(id).parentElement.querySelectorAll("th")].map((heading) => heading.textContent);
  const show = ({ rows, omissions }) => {
    const row = (cells) => element("tr", {}, ...cells.map((cell, column) => element("td", { "data-label": labels[column] }, cell)));
    const remark = (text) => element("tr", {}, element("td", { colspan: labels.length, class: "quiet" }, text));
    const lines = [...rows.map(row), ...omissions.map(remark)];
    refill(byId(id), lines.length > 0 ? lines : [remark(otherwise)]);
  };
  poll(id, 3, show, (error) => show({ rows: [], omissions: [`Unknown: ${error.message}`] }));
}

function pollReadings() {
  const show = (answer) => {
    showReadings(answer.readings);
    plotReadings(answer);
  };
  poll("readings", 1, show, () => {
    showReadings([]);
    plotNoReadings();
  });
}

// A login waits for no other node, so it tells a silent node from a slow cluster.
function pollLogin() {
  let last = { at: new Date() };
  const heard = ({ node, ticket }) => {
    keepTicket(ticket);
    last = { at: new Date(), node };
    byId("silence").hidden = true;
  };
  poll("login", 1, heard, (error) => {
    if (!(error instanceof Silence && byId("silence").hidden)) return;
    Object.assign(byId("last-heard"), { dateTime: last.at.toISOString(), textContent: last.at.toLocaleString() });
    byId("consoles").replaceChildren(...linksToConsoles(last.node));
    byId("silence").hidden = false;
    showNoStatus(error);
  });
}

function start() {
  const main = document.querySelector("main");
  // A second set of polls would measure rates over the instant between itself and the first.
  if (!main.hidden) return;
  byId("login").hidden = true;
  byId("login").reset();
  main.hidden = byId("logout").hidden = false;
  showVerdict(true, "Asking the cluster…");
  pollLogin();
  // It takes a node over 5 s to tell why no leader answers.
  poll("status", 2, showStatus, showNoStatus, 10);
  pollReadings();
  pollListing("contended", "Nobody is waiting for a lease.");
  pollListing("queries", "No query is running.");
  pollListing("jobs", "No job is running.");
  pollListing("statements", "No statement has run.");
}

byId("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  byId("refusal").textContent = "";
  byId("log-in").textContent = "Logging in…";
  try {
    keepTicket((await ask("login", byId("password").value.trim())).ticket);
    start();
  } catch (error) {
    byId("refusal").textContent = error.message;
  }
  byId("log-in").textContent = "Log in";
});
byId("logout").addEventListener("click", () => {
  Object.assign(byId("logout"), { textContent: "Logging out…", disabled: true });
  logOut();
});

if (!isSecureContext) {
  // Before the password could be typed, let alone sent in the clear.
  location.protocol = "https:";
} else if (hasTicket()) {
  start();
} else {
  byId("login").hidden = false;
  byId("password").focus();
}
