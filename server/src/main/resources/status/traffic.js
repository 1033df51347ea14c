// Turns the nodes' running totals into the whole cluster's recent rates and latencies.
const WINDOW_MILLIS = 10_000;
const OUTCOMES = ["done", "invalid", "rejected", "failed"];

/** Each node's readings within the window, oldest first. They are timed by the node's own clock. */
const readings = new Map();

export function noteTraffic(byNode) {
  for (const name of readings.keys()) if (!Object.hasOwn(byNode, name)) readings.delete(name);
  for (const [name, now] of Object.entries(byNode)) {
    const earlier = readings.get(name) ?? [];
    const restarted = earlier.at(-1)?.uptime_millis >= now.uptime_millis;
    const kept = restarted ? [] : earlier.filter((old) => now.uptime_millis - old.uptime_millis <= WINDOW_MILLIS);
    readings.set(name, [...kept, now]);
  }
}

/** For "searches" or "writes": each outcome's rate a second, and `within(share)`. Undefined until there are two readings. */
export function recentTraffic(kind) {
  const spans = [...readings.values()].filter((list) => list.length > 1).map((list) => [list[0], list.at(-1)]);
  if (spans.length === 0) return undefined;
  const rate = (figure) =>
    spans.reduce((total, [first, last]) => {
      const growth = Math.max(0, (figure(last[kind]) ?? 0) - (figure(first[kind]) ?? 0));
      return total + (1000 * growth) / (last.uptime_millis - first.uptime_millis);
    }, 0);
  const bounds = [...new Set(spans.flatMap(([, last]) => Object.keys(last[kind].answered_within_millis)))].map(Number);
  const answered = rate((totals) => totals.answered);
  /** The least bound in milliseconds that this share of the answers kept. Undefined if there were none. */
  const within = (share) =>
    answered === 0
      ? undefined
      : Math.min(
          ...bounds.filter((bound) => rate((totals) => totals.answered_within_millis[bound]) >= share * answered),
        );
  return { ...Object.fromEntries(OUTCOMES.map((outcome) => [outcome, rate((totals) => totals[outcome])])), within };
}

/** The part of its processors that the node has been using. Undefined until there are two readings. */
export function recentCpu(name) {
  const [first, ...later] = readings.get(name) ?? [];
  const last = later.at(-1);
  return last && (last.cpu_millis - first.cpu_millis) / (last.uptime_millis - first.uptime_millis) / last.processors;
}
