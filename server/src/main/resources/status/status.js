// Draws /_cluster/status.
import { byId, element, gauge, marked, note, percent, seconds, size, table, whole } from "./elements.js";
import { graph } from "./graphs.js";
import { noteTraffic, recentCpu, recentTraffic } from "./traffic.js";
import { drawWork } from "./work.js";

const POLL_MILLIS = 2000;
/** Listing jobs and snapshots takes requests to the store. */
const WORK_POLL_MILLIS = 10_000;
const WORST_ROWS = 12;
const CAUSES_SHOWN = 3;
/** The controller hands out shares this large when the store has no cap. */
const UNCAPPED_SHARE = 1e6;
const LOOKS_WORST_FIRST = ["refusing", "missing", "late", "loading", "behind", "fresh"];

let cluster;
let polledAt;
let chosen;

const sum = (items, figure) => items.reduce((total, item) => total + (figure(item) ?? 0), 0);
const checkpoint = (of) => (of.term ? `${of.term}/${of.checkpoint}` : "–");

function look(copy) {
  if (copy.state !== "serving") return copy.state;
  if (copy.lag_millis > 3000) return "late";
  return copy.lag_millis >= 1000 ? "behind" : "fresh";
}

const wanted = (...names) => names.some((name) => name?.includes(byId("filter").value.trim()));

/** `figure` is a number to draw over time, which `show` puts into words. */
const tile = ({ title, figure, show, value = show(figure), detail, alarming }) =>
  element(
    "section",
    { className: alarming ? "alarming" : "" },
    note(title),
    element("strong", {}, value),
    note(detail),
    ...(show ? [graph(title, polledAt, figure, show)] : []),
  );

function trafficTiles(kind, one, many) {
  const rate = (value) => (value > 0 && value < 10 ? value.toFixed(1) : whole(value));
  const latency = (millis) => {
    if (millis === undefined) return "–";
    if (millis === Infinity) return "over 30 s";
    return millis < 1000 ? `≤ ${millis} ms` : `≤ ${seconds(millis)}`;
  };
  const now = recentTraffic(kind);
  const errors = now && now.failed + now.rejected + now.invalid;
  const median = now?.within(0.5);
  return [
    { title: `${many} a second`, figure: now?.done, show: rate, detail: "over the last 10 s" },
    {
      title: `${one} latency, p99`,
      figure: now?.within(0.99),
      show: latency,
      detail: median ? `median ${latency(median)}` : "no answers",
    },
    {
      title: `${one} errors a second`,
      figure: errors,
      show: rate,
      detail: ["failed", "rejected", "invalid"].map((outcome) => `${rate(now?.[outcome])} ${outcome}`).join(", "),
      alarming: errors > 0,
    },
  ];
}

function drawTiles(shards, copies) {
  const count = (state) => copies.filter((copy) => copy.state === state).length;
  const served = copies.filter((copy) => copy.proof_age_millis !== undefined);
  const used = sum(cluster.nodes, (node) => node.requests_per_second);
  const cap = sum(cluster.nodes, (node) => node.request_share);
  const most = (figures) => (figures.length > 0 ? figures.reduce((a, b) => Math.max(a, b)) : undefined);
  const cpus = cluster.nodes.map((node) => recentCpu(node.name)).filter((part) => part >= 0);
  const tiles = [
    {
      title: "Copies serving",
      value: `${whole(count("serving"))} of ${whole(copies.length)}`,
      detail: ["refusing", "loading", "missing"].map((state) => `${count(state)} ${state}`).join(", "),
    },
    {
      title: "Worst lag",
      figure: most(served.map((copy) => copy.lag_millis)),
      show: seconds,
      detail: "copies refuse at 10 s",
      alarming: count("refusing") > 0,
    },
    {
      title: "CPU of the busiest node",
      figure: most(cpus),
      show: percent,
      detail: `${percent(cpus.length > 0 ? sum(cpus, (part) => part) / cpus.length : undefined)} on average`,
    },
    {
      title: "Store requests a second",
      figure: used,
      show: whole,
      detail: cap >= UNCAPPED_SHARE ? "no cap" : `${percent(used / (cap || 1))} of the budget of ${whole(cap)}`,
    },
    {
      title: "Merges in flight",
      figure: sum(shards, (shard) => shard.merges_in_flight),
      show: whole,
      detail: `${size(sum(copies, (copy) => copy.bytes_behind))} left for copies to fetch`,
    },
    {
      title: "Nodes",
      value: `${cluster.nodes.filter((node) => node.answers).length} of ${cluster.nodes.length}`,
      detail: `${whole(shards.length)} shards, ${size(sum(shards, (shard) => shard.copies[0].bytes))}`,
    },
  ];
  byId("tiles").replaceChildren(...tiles.map(tile));
  const traffic = [...trafficTiles("searches", "Search", "Searches"), ...trafficTiles("writes", "Write", "Writes")];
  byId("traffic").replaceChildren(...traffic.map(tile));
}

function shardButton(index, shard) {
  const title = [
    `${shard.name} at ${checkpoint(shard)}`,
    ...shard.copies.map((copy) => `${copy.node ?? "no node"}: ${copy.state}, ${seconds(copy.lag_millis)} behind`),
  ].join("\n");
  const onclick = () => {
    chosen = shard.name;
    draw();
  };
  return element(
    "button",
    { id: shard.name, title, onclick, ariaPressed: String(shard.name === chosen) },
    element("i", { className: shard.merges_in_flight ? "merge" : "no-merge" }),
    ...shard.copies.map((copy) =>
      element("i", { className: look(copy) + (wanted(index.name, copy.node) ? "" : " other") }),
    ),
  );
}

function drawIndices() {
  const parts = cluster.indices.flatMap((index) => {
    const shards = index.shards.filter((shard) => wanted(index.name, ...shard.copies.map((copy) => copy.node)));
    if (shards.length === 0) return [];
    const facts = [index.status, `${index.shards.length} shards`, ...index.aliases.map((alias) => `alias ${alias}`)];
    if (index.region) facts.push(`${index.region.role}: ${index.region.leader_index} in another region leads`);
    if (index.region?.lag_millis !== undefined)
      facts.push(`at most ${(index.region.lag_millis / 1000).toFixed(1)} s behind it`);
    return [
      element("h2", {}, index.name, note(facts.join(" · "))),
      element("div", { className: "shards" }, ...shards.map((shard) => shardButton(index, shard))),
    ];
  });
  const focused = document.activeElement.id;
  byId("indices").replaceChildren(...(parts.length ? parts : [element("h2", {}, "No indices to show")]));
  byId(focused)?.focus({ preventScroll: true });
}

function drawShard(shard) {
  byId("shard").hidden = !shard;
  if (!shard) return;
  const rows = shard.copies.map((copy) => [
    marked(look(copy), copy.node ?? "no node"),
    copy.primary ? "primary" : "replica",
    checkpoint(copy),
    seconds(copy.lag_millis),
    seconds(copy.proof_age_millis),
    size(copy.bytes),
  ]);
  byId("shard").replaceChildren(
    element(
      "h2",
      {},
      shard.name,
      note(`term ${shard.term} · checkpoint ${shard.checkpoint} · merges in flight: ${shard.merges_in_flight}`),
    ),
    table(["Node", "Role", "Checkpoint", "Lag", "Proof age", "Size"], rows),
    ...shard.copies
      .filter((copy) => copy.reason)
      .map((copy) => element("p", { className: "note" }, `${copy.node ?? "Missing"}: ${copy.reason}`)),
  );
}

function drawWorst(copies) {
  const rows = copies
    .slice(0, WORST_ROWS)
    .map((copy) => [
      copy.shard,
      copy.node ?? "–",
      marked(look(copy), copy.state),
      seconds(copy.lag_millis),
      checkpoint(copy),
    ]);
  byId("worst").replaceChildren(table(["Shard", "Node", "State", "Lag", "Checkpoint"], rows));
}

function nodeState(node) {
  if (!node.answers) return marked("missing", "no answer");
  if (node.store_failing_millis > 3000) return marked("refusing", "cannot reach the store");
  if (node.problems.length > 0) return marked("refusing", "has a problem");
  if (node.draining) return marked("loading", "draining");
  return marked("fresh", node.name === cluster.controller ? "controller" : "up");
}

function drawNodes() {
  const requests = ({ requests_per_second: used, request_share: share }) =>
    share >= UNCAPPED_SHARE ? whole(used) : gauge(used, share, `${whole(used)} of ${whole(share)}`);
  const disk = (node) =>
    gauge(node.disk_bytes - node.free_disk_bytes, node.disk_bytes, `${size(node.free_disk_bytes)} free`);
  const cpu = (used) => (used >= 0 ? gauge(used, 1, percent(used)) : "–");
  const release = (report) => (report ? (report.release ?? "before 0.6.0") : "–");
  const rows = cluster.nodes
    .filter((node) => wanted(node.name, ...cluster.indices.map((index) => index.name)))
    .sort((a, b) => a.answers - b.answers || a.name.localeCompare(b.name, "en", { numeric: true }))
    .map((node) => [
      node.name,
      nodeState(node),
      node.zone,
      release(cluster.traffic[node.name]),
      whole(node.primaries),
      whole(node.copies),
      cpu(recentCpu(node.name)),
      whole(cluster.traffic[node.name]?.search_threads?.queue),
      node.answers ? requests(node) : "–",
      node.answers ? disk(node) : "–",
    ]);
  byId("nodes").replaceChildren(
    table(
      ["Node", "State", "Zone", "Release", "Primaries", "Copies", "CPU", "Queue", "Store requests a second", "Disk"],
      rows,
    ),
    ...cluster.nodes.flatMap((node) =>
      (node.problems ?? []).map((problem) => element("p", { className: "note" }, `${node.name}: ${problem}`)),
    ),
  );
}

function drawCostliest() {
  const ranking = (list, heading, name) =>
    table(
      ["Cores", heading],
      (cluster.costliest?.[list] ?? []).map((row) => [row.cores.toFixed(2), name(row) || "(none)"]),
    );
  byId("costliest").replaceChildren(
    ranking("clients", "Client", (row) => [row.user, row.address].filter(Boolean).join(" at ")),
    ranking("opaque_ids", "X-Opaque-Id", (row) => row.opaque_id),
    ranking("shapes", "Query", (row) => row.shape),
  );
}

function draw() {
  if (!cluster) return;
  for (const index of cluster.indices) {
    for (const shard of index.shards) shard.name = `${index.name}[${shard.shard}]`;
  }
  const shards = cluster.indices.flatMap((index) => index.shards);
  const copies = shards.flatMap((shard) => shard.copies.map((copy) => ({ ...copy, shard: shard.name })));
  const rank = (copy) => LOOKS_WORST_FIRST.indexOf(look(copy));
  const worst = copies
    .filter((copy) => wanted(copy.shard, copy.node))
    .sort((a, b) => rank(a) - rank(b) || (b.lag_millis ?? 0) - (a.lag_millis ?? 0));
  Object.assign(byId("health"), { className: `badge ${cluster.status}`, textContent: cluster.status });
  byId("causes").replaceChildren(...cluster.causes.slice(0, CAUSES_SHOWN).map((cause) => element("p", {}, cause)));
  drawTiles(shards, copies);
  drawIndices();
  drawShard(shards.find((shard) => shard.name === (chosen ?? worst[0]?.shard)));
  drawWorst(worst);
  drawNodes();
  drawCostliest();
}

function showError(message) {
  Object.assign(byId("error"), { hidden: !message, textContent: message });
  document.body.classList.toggle("outdated", Boolean(message));
}

async function get(path) {
  // Not a relative URL, since fetch refuses one that inherits a user name from the page's.
  const answer = await fetch(location.origin + path, { signal: AbortSignal.timeout(10_000) });
  if (!answer.ok) throw new Error(`HTTP ${answer.status}`);
  return answer.json();
}

async function poll() {
  try {
    cluster = await get("/_cluster/status");
    polledAt = Date.now();
    noteTraffic(cluster.traffic);
    byId("source").textContent = `as seen from ${cluster.node} at ${new Date().toLocaleTimeString()}`;
    draw();
    showError("");
  } catch (failure) {
    showError(`This node does not answer (${failure.message}), so what you see is out of date. Try another node.`);
  }
  setTimeout(poll, POLL_MILLIS);
}

async function pollWork() {
  await drawWork(get);
  setTimeout(pollWork, WORK_POLL_MILLIS);
}

byId("filter").oninput = draw;
poll();
pollWork();
