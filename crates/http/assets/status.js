// Shows /v1/status. Whatever the cluster says goes in as text, never as markup. A token stays in this page's memory.
"use strict";

const REFRESH_MS = 3000;
const CERTIFICATE_WARNING_S = 30 * 86400;
// With more nodes than this, the table shows only so many until it is asked for all.
const MOST_ROWS = 12;
const MOST_NAMES = 6;
const MOST_OUTAGES = 5;
const byId = (id) => document.getElementById(id);
let token = "";
const view = { nodes: [], sortBy: "State", all: false };

function element(tag, children, properties = {}) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...[children].flat());
  return made;
}

const count = (number) => number.toLocaleString("en");
const sum = (nodes, figure) => nodes.reduce((total, node) => total + figure(node), 0);

function time(seconds) {
  const [unit, name] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([unit]) => seconds >= 2 * unit) ?? [1, "s"];
  return `${Math.round(seconds / unit)} ${name}`;
}

const short = (number) => number.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const latency = (s) => (s < 1 ? `${short(s * 1000)} ms` : `${short(s)} s`);

function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(number, 1)) / 3));
  return power ? `${(number / 1000 ** power).toFixed(1)} ${"kMGTP"[power - 1]}B` : `${number} B`;
}

// Until a node has saved this much, what it wrote at its start would drown out the rest.
const TELLING_BYTES = 64e6;

function writtenPerSaved(nodes) {
  const savedBy = ({ metrics }) => metrics.client_bytes_total + metrics.catch_up_bytes_total;
  const counting = nodes.filter((node) => node.metrics.client_bytes_total != null && savedBy(node) >= TELLING_BYTES);
  const saved = sum(counting, savedBy);
  return saved ? (sum(counting, (node) => node.metrics.disk.written_bytes_total) / saved).toFixed(2) : "–";
}

// The worst first.
const STATES = ["down", "stalled", "full", "degraded", "slow", "draining", "recovering", "up"];

function stateOf({ up, draining, slow, drives, metrics }, health) {
  if (!up) return "down";
  if (metrics.disk.stalled) return "stalled";
  if (metrics.disk.full) return "full";
  if (absentDrives({ drives }).length) return "degraded";
  if (draining) return "draining";
  if (slow) return "slow";
  // In a healthy cluster, the only copies are those of planned moves.
  return metrics.replicas_recovering && health !== "healthy" ? "recovering" : "up";
}

function verdict(status) {
  const of = (ranges) => `${count(ranges)} of ${count(status.ranges)} ranges`;
  if (status.health === "healthy") return "Healthy: every range has a leader and all its replicas";
  if (status.health === "unavailable" && !status.ranges_unavailable) return "Unavailable: some values have no intact copy";
  if (status.health === "unavailable") return `Unavailable: ${of(status.ranges_unavailable)} refuse writes, and may refuse reads`;
  if (status.ranges_refusing_puts) return `Degraded: ${of(status.ranges_refusing_puts)} refuse puts`;
  if (status.nodes.some((node) => node.up && node.metrics.front_ends.requests.out_of_space)) {
    return "Degraded: large puts find no space";
  }
  if (status.nodes.some((node) => node.up && node.metrics.front_ends.certificate_seconds_left < 0)) {
    return "Degraded: a certificate has expired";
  }
  const apart = status.nodes.find((node) => node.up && node.metrics.apart_from);
  if (apart) return `Degraded: ${apart.name} can't reach ${apart.metrics.apart_from.join(", ")}, though other nodes can`;
  if (status.nodes.some((node) => node.up && absentDrives(node).length)) return "Degraded: not every drive is up";
  if (status.ranges_at_risk) return `Degraded: ${of(status.ranges_at_risk)} lack a replica; all accept writes`;
  if (status.ranges_in_too_few_zones) return `Degraded: the loss of one zone would stop ${of(status.ranges_in_too_few_zones)}`;
  return "Degraded: all ranges accept writes, but not every replica is known to be caught up";
}

function outage({ of, start, end, waits_for }) {
  const bounds = (start ? ` from ${JSON.stringify(start)}` : "") + (end ? ` before ${JSON.stringify(end)}` : "");
  const what = {
    cluster_records: "the records of nodes, access keys and buckets",
    pieces: "pieces of uploads and of large values",
    keys: bounds ? `the keys${bounds}` : "all keys",
  }[of];
  return `Unavailable: ${what}${waits_for.length ? `, waiting for ${waits_for.join(", ")}` : ""}.`;
}

function certificate({ metrics: { front_ends: { certificate_seconds_left: left } } }) {
  if (left === null || left >= CERTIFICATE_WARNING_S) return "";
  return left < 0 ? "has a certificate that has expired" : `has a certificate that expires in ${time(left)}`;
}

const SLOWNESS = { disk: "its disk takes far longer than the others'", late: "it answers late", behind: "it falls behind" };

const absentDrives = ({ drives = [] }) => drives.filter((drive) => drive.state !== "up");
const driveState = (drive) => (drive.is_leaving && drive.state === "up" ? "leaving" : drive.state);

const DRIVE_STEPS = {
  starting: "wait for the node to check it",
  unlabelled: "mount it, or label a new one with oncekv init --drive",
  foreign: "the drive there is another data directory's, so mount the right one, or erase it",
  duplicate: "the drive there is a copy of another, so mount the right one, or wipe it",
  replaced: "wait for its values to be repaired",
};

function driveTrouble(node) {
  const describe = ({ path, state, problem }) => `${path} (${state}): ${DRIVE_STEPS[problem] ?? "check its disk, or replace it"}`;
  return node.up && absentDrives(node).length && `lacks ${absentDrives(node).map(describe).join("; and ")}`;
}

const TROUBLES = [
  (node) => !node.up && `has been unreachable for ${time(node.silent_seconds)}`,
  (node) => node.state === "stalled" && "has a stalled disk",
  (node) => node.slow && `is slow: ${SLOWNESS[node.slow]}`,
  (node) => node.up && node.metrics.disk.lacks_inodes && "has run out of inodes",
  (node) => node.state === "full" && "is full",
  (node) => node.state === "draining" && `is draining, with ${count(node.replicas)} replicas left`,
  (node) => node.up && node.metrics.disk.damaged_values_total && "has found damaged values",
  driveTrouble,
  certificate,
];

function* problems(status) {
  if (!status.complete) yield "Placement can't be reached, so nothing is repaired or moved.";
  yield* status.unavailable.slice(0, MOST_OUTAGES).map(outage);
  const more = status.unavailable.length - MOST_OUTAGES;
  if (more > 0) yield `Unavailable: ${count(more)} more stretches of keys, which /v1/status lists.`;
  for (const trouble of TROUBLES) {
    const [first, ...others] = view.nodes.filter(trouble);
    const names = others.slice(0, MOST_NAMES).map((node) => node.name).join(", ");
    const rest = others.length > MOST_NAMES ? ` and ${others.length - MOST_NAMES} more` : "";
    if (first) yield `${first.name} ${trouble(first)}${names && `; likewise ${names}${rest}`}.`;
  }
  const { paused, lost_zones = [], no_room } = status.repair_holds ?? {};
  if (paused) yield "Repair is paused.";
  for (const zone of lost_zones) yield `Zone ${zone} is lost, and its repair waits for oncekv repair resume.`;
  if (no_room) yield "Repair finds no disk with room.";
  if (status.repair_starts_in_seconds !== null) yield `Repair starts in ${time(status.repair_starts_in_seconds)}.`;
  if (status.repair_seconds_left !== null) yield `Repair needs about ${time(status.repair_seconds_left)} more.`;
}

function figure(samples, title, lines, format, least) {
  const now = ([name, line]) => {
    const value = samples.length ? line(samples.at(-1)) : null;
    const label = Object.keys(lines).length > 1 ? `${name} ` : "";
    return element("b", label + (value === null ? "–" : format(value)), { className: name });
  };
  const caption = element("figcaption", [element("span", title), ...Object.entries(lines).map(now)]);
  return element("figure", [caption, plot(samples, lines, format, least)]);
}

function plots(samples = []) {
  return [
    figure(samples, "Requests a second", { rate: (it) => it.per_second }, short, 10),
    figure(samples, "Errors a second", { failed: (it) => it.failed_per_second }, short, 1),
    figure(samples, "Latency", { median: (it) => it.median_seconds, p99: (it) => it.p99_seconds }, latency, 0.001),
  ];
}

function requestRate({ up, metrics: { front_ends: { requests } } }) {
  return up && requests.window_ms ? (sum(requests.by_latency, Number) * 1000) / requests.window_ms : 0;
}

function disk({ used_bytes, metrics: { disk: { capacity_bytes: max } } }) {
  const gauge = element("meter", [], { max, value: used_bytes, high: 0.85 * max, optimum: 0 });
  return [`${bytes(used_bytes)} of ${bytes(max)}`, gauge];
}

// For a node with drives: a row for its flash, and one for each of them.
function devices({ name, up, drives, metrics: { disk: { tiers } } }) {
  if (!tiers) return [];
  const row = (device, state, live, used, max) => {
    const gauge = element("meter", [], { max, value: used, optimum: 0 });
    const known = up ? element("span", state, { className: state }) : "–";
    const cells = [name, device, known, bytes(live), [`${bytes(used)} of ${bytes(max)}`, gauge]];
    return element("tr", cells.map((cell) => element("td", cell)));
  };
  return [
    row("flash", "up", tiers.flash_live_bytes, tiers.flash_used_bytes, tiers.flash_capacity_bytes),
    ...drives.map((it) => row(it.path, driveState(it), it.live_bytes, it.used_bytes, it.capacity_bytes)),
  ];
}

// What each column shows, and the number that it sorts by, the highest first. Ties keep the order of names.
const COLUMNS = {
  Node: [(node) => node.name, () => 0],
  State: [(node) => element("span", node.state, { className: node.state }), (node) => -STATES.indexOf(node.state)],
  Host: [(node) => (node.zone ? `${node.host} (${node.zone})` : node.host)],
  Release: [(node) => node.metrics.release.name || "–"],
  Replicas: [(node) => (node.possible_replicas ? "unknown" : count(node.replicas)), (node) => node.replicas],
  Leaders: [(node) => count(node.leaders), (node) => node.leaders],
  "Requests/s": [(node) => short(requestRate(node)), requestRate],
  "Live data": [(node) => bytes(node.live_bytes), (node) => node.live_bytes],
  Stored: [(node) => bytes(node.stored_bytes), (node) => node.stored_bytes],
  Disk: [disk, (node) => node.used_bytes / (node.metrics.disk.capacity_bytes || 1)],
  "Written / saved": [(node) => writtenPerSaved([node])],
};

function heading([name, [, rank]]) {
  if (!rank) return element("th", name);
  const onclick = () => showTable({ sortBy: name });
  return element("th", element("button", name, { type: "button", onclick }));
}

function showTable(changes = {}) {
  Object.assign(view, changes);
  const wanted = byId("filter").value.trim().toLowerCase();
  const matches = (node) => [node.name, node.host, node.zone, node.state].some((it) => it.toLowerCase().includes(wanted));
  const rank = COLUMNS[view.sortBy][1];
  const found = view.nodes.filter(matches).sort((a, b) => rank(b) - rank(a));
  const listed = view.all ? found : found.slice(0, MOST_ROWS);
  const row = (node) => element("tr", Object.values(COLUMNS).map(([cell]) => element("td", cell(node))));
  byId("nodes").replaceChildren(...listed.map(row));
  byId("devices").replaceChildren(...listed.flatMap(devices));
  byId("drives").hidden = !byId("devices").hasChildNodes();
  byId("shown").textContent = `${listed.length} of ${view.nodes.length}`;
  byId("all").hidden = listed.length === found.length;
  for (const th of byId("columns").children) th.ariaSort = th.textContent === view.sortBy ? "descending" : null;
}

// One mark for each node, zone by zone.
function map() {
  const mark = ({ name, state }) => {
    const onclick = () => {
      byId("filter").value = name;
      showTable();
    };
    return element("button", [], { type: "button", className: state, title: `${name}: ${state}`, tabIndex: -1, onclick });
  };
  const zones = [...new Set(view.nodes.map((node) => node.zone))].sort();
  const marks = (zone) => element("div", view.nodes.filter((node) => node.zone === zone).map(mark));
  return zones.flatMap((zone) => [element("span", zone || "Nodes", { className: "note" }), marks(zone)]);
}

function show(status) {
  view.nodes = status.nodes.map((node) => ({ ...node, state: stateOf(node, status.health) }));
  const ifCounted = (text) => (status.ranges_uncounted ? "unknown" : text);
  const totals = {
    "Nodes up": `${sum(status.nodes, (node) => node.up)} of ${status.nodes.length}`,
    Ranges: count(status.ranges) + (status.ranges_moving ? `, ${count(status.ranges_moving)} moving` : ""),
    Format: Math.max(0, ...status.nodes.map((node) => node.metrics.formats.active)) || "–",
    Keys: ifCounted(count(status.keys)),
    "Live data": ifCounted(bytes(status.live_bytes)),
    Stored: ifCounted(bytes(status.stored_bytes)),
    "Left to repair": bytes(status.repair_bytes),
    "Written / saved": writtenPerSaved(status.nodes),
  };
  const total = ([name, text]) => element("div", [element("dt", name), element("dd", text)]);
  Object.assign(byId("verdict"), { textContent: verdict(status), className: status.health });
  byId("problems").replaceChildren(...[...problems(status)].map((text) => element("li", text)));
  byId("totals").replaceChildren(...Object.entries(totals).map(total));
  byId("plots").replaceChildren(...plots(status.history));
  byId("many").hidden = view.nodes.length <= MOST_ROWS;
  byId("map").replaceChildren(...map());
  showTable();
  byId("updated").textContent = `as of ${new Date().toLocaleTimeString()}`;
  Object.assign(byId("report"), { hidden: false, className: "" });
}

async function refresh() {
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const answer = await fetch("v1/status?history=true", { headers, signal: AbortSignal.timeout(12000) });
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

byId("columns").append(...Object.entries(COLUMNS).map(heading));
byId("filter").addEventListener("input", () => showTable());
byId("all").addEventListener("click", () => showTable({ all: true }));
byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
  byId("token").value = "";
  refresh();
});
keepFresh();
