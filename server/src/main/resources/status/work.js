// Draws the jobs, the snapshots and the feature level, each from its own route and with that route's rules of access.
import { byId, element, gauge, marked, note, table, whole } from "./elements.js";

const SNAPSHOTS_SHOWN = 5;
const SNAPSHOT_LOOKS = { SUCCESS: "fresh", IN_PROGRESS: "loading", FAILED: "refusing" };

const remark = (text) => element("p", { className: "note" }, text);

function duration(totalSeconds) {
  if (totalSeconds < 120) return `${whole(Math.max(0, totalSeconds))} s`;
  if (totalSeconds < 7200) return `${whole(totalSeconds / 60)} min`;
  return totalSeconds < 172_800 ? `${whole(totalSeconds / 3600)} h` : `${whole(totalSeconds / 86_400)} days`;
}

function progress({ total, done, updated, created, deleted, noops, version_conflicts, phase } = {}) {
  if (phase && phase !== "copying") return phase;
  if (!total) return "–";
  const passed = done ?? updated + created + deleted + noops + version_conflicts;
  return gauge(passed, total, `${whole(passed)} of ${whole(total)}`, total);
}

function jobs({ tasks }) {
  if (tasks.length === 0) return [note("None that you may see is running")];
  const rows = tasks.map((task) => [
    task.description,
    task.cancelled ? "cancelled" : progress(task.status),
    duration(task.running_time_in_nanos / 1e9),
  ]);
  const waiting = tasks.filter((task) => task.status?.waiting);
  return [
    table(["Job", "Progress", "Running for"], rows),
    ...waiting.map((task) => remark(`${task.description} waits: ${task.status.waiting}`)),
  ];
}

function snapshots(all) {
  if (all.length === 0) return [note("None has been taken")];
  const latest = all.toSorted((a, b) => b.start_epoch - a.start_epoch).slice(0, SNAPSHOTS_SHOWN);
  const rows = latest.map((snapshot) => [
    snapshot.id,
    marked(SNAPSHOT_LOOKS[snapshot.status], snapshot.status.toLowerCase().replace("_", " ")),
    snapshot.indices,
    duration(Date.now() / 1000 - snapshot.start_epoch),
  ]);
  return [
    table(["Snapshot", "State", "Indices", "Age"], rows),
    ...latest.filter((snapshot) => snapshot.reason).map((snapshot) => remark(`${snapshot.id}: ${snapshot.reason}`)),
    ...(all.length > latest.length ? [remark(`${whole(all.length)} in all`)] : []),
  ];
}

const level = ({ level, highest_level: highest }) => [
  `feature level ${level}${level < highest ? `, which can be raised to ${highest}` : ""}`,
];

/** The lists need the store, so each can fail while the rest of the page is current. */
export function drawWork(get) {
  const part = (id, path, draw) =>
    get(path)
      .then(draw, (failure) => [note(`Unknown (${failure.message})`)])
      .then((parts) => byId(id).replaceChildren(...parts));
  return Promise.all([
    part("jobs", "/_tasks?detailed&group_by=none&actions=indices:data/write/*,indices:admin/*", jobs),
    part("snapshots", "/_cat/snapshots/bucket?format=json&h=id,status,start_epoch,indices,reason", snapshots),
    part("level", "/_cluster/feature_level", level),
  ]);
}
