// Shows /v1/status. Whatever the cluster says goes in as text, never as markup. A token stays in this page's memory.
"use strict";

const REFRESH_MS = 3000;
const byId = (id) => document.getElementById(id);
let token = "";

function element(tag, children, properties = {}) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...[children].flat());
  return made;
}

const count = (number) => number.toLocaleString("en");
const sum = (nodes, figure) => nodes.reduce((total, node) => total + figure(node), 0);
const time = (s) => (s < 120 ? `${s} s` : s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`);

function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(number, 1)) / 3));
  return power ? `${(number / 1000 ** power).toFixed(1)} ${"kMGTP"[power - 1]}B` : `${number} B`;
}

function writtenPerSaved(nodes) {
  const saved = sum(nodes, (node) => node.metrics.disk.saved_bytes_total);
  return saved ? (sum(nodes, (node) => node.metrics.disk.written_bytes_total) / saved).toFixed(2) : "–";
}

function state({ up, draining, metrics }) {
  if (!up) return "down";
  if (metrics.disk.stalled) return "stalled";
  if (metrics.disk.full) return "full";
  if (draining) return "draining";
  return metrics.replicas_recovering ? "recovering" : "up";
}

function verdict(status) {
  const of = (ranges) => `${count(ranges)} of ${count(status.ranges)} ranges`;
  if (status.health === "healthy") return "Healthy: every range has a leader and all its replicas";
  if (status.health === "degraded" && !status.ranges_at_risk) {
    return "Degraded: all ranges accept writes, but not every replica is known to be caught up";
  }
  if (status.health === "degraded") return `Degraded: ${of(status.ranges_at_risk)} lack a replica; all accept writes`;
  return `Unavailable: ${of(status.ranges_unavailable)} have no leader or no majority`;
}

function* problems(status) {
  if (!status.complete) yield "Placement can't be reached, so this is only what one node knows.";
  for (const { name, up, silent_seconds, metrics } of status.nodes) {
    if (!up) yield `${name} has been unreachable for ${time(silent_seconds)}.`;
    if (metrics.disk.missing_values) yield `${name} is repairing ${count(metrics.disk.missing_values)} values.`;
  }
  if (status.repair_seconds_left !== null) yield `Repair needs about ${time(status.repair_seconds_left)} more.`;
}

function disk({ used_bytes, metrics: { disk: { capacity_bytes: max } } }) {
  const gauge = element("meter", [], { max, value: used_bytes, high: 0.85 * max, optimum: 0 });
  return [`${bytes(used_bytes)} of ${bytes(max)}`, gauge];
}

const COLUMNS = {
  Node: (node) => node.name,
  State: (node) => element("span", state(node), { className: state(node) }),
  Host: (node) => (node.zone ? `${node.host} (${node.zone})` : node.host),
  Release: (node) => node.metrics.release.name || "–",
  Replicas: (node) => count(node.replicas),
  Leaders: (node) => count(node.leaders),
  "Live data": (node) => bytes(node.live_bytes),
  Disk: disk,
  "Written / saved": (node) => writtenPerSaved([node]),
};

function show(status) {
  const totals = {
    "Nodes up": `${sum(status.nodes, (node) => node.up)} of ${status.nodes.length}`,
    Ranges: count(status.ranges) + (status.ranges_moving ? `, ${count(status.ranges_moving)} moving` : ""),
    Format: Math.max(0, ...status.nodes.map((node) => node.metrics.formats.active)) || "–",
    Keys: count(status.keys),
    "Live data": bytes(status.live_bytes),
    "Left to repair": bytes(status.repair_bytes),
    "Written / saved": writtenPerSaved(status.nodes),
  };
  const total = ([name, text]) => element("div", [element("dt", name), element("dd", text)]);
  const row = (node) => element("tr", Object.values(COLUMNS).map((cell) => element("td", cell(node))));
  Object.assign(byId("verdict"), { textContent: verdict(status), className: status.health });
  byId("problems").replaceChildren(...[...problems(status)].map((text) => element("li", text)));
  byId("totals").replaceChildren(...Object.entries(totals).map(total));
  byId("nodes").replaceChildren(...status.nodes.map(row));
  byId("updated").textContent = `as of ${new Date().toLocaleTimeString()}`;
  Object.assign(byId("report"), { hidden: false, className: "" });
}

async function refresh() {
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const answer = await fetch("v1/status", { headers, signal: AbortSignal.timeout(12000) });
    const body = await answer.json();
    byId("login").hidden = answer.status !== 401;
    if (!answer.ok) throw new Error(answer.status === 401 ? "this cluster needs a valid access token" : body.message);
    show(body);
  } catch (error) {
    Object.assign(byId("verdict"), { textContent: `No status: ${error.message}`, className: "unavailable" });
    byId("report").className = "stale";
  }
}

async function keepFresh() {
  if (!document.hidden && byId("login").hidden) await refresh();
  setTimeout(keepFresh, REFRESH_MS);
}

byId("columns").append(...Object.keys(COLUMNS).map((name) => element("th", name)));
byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
  byId("token").value = "";
  refresh();
});
keepFresh();
