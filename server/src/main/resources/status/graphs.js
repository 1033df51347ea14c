// Small graphs of what this page has seen lately. Longer records are Prometheus's job.
import { element, note } from "./elements.js";

const SPAN_MILLIS = 5 * 60_000;
/** A page that was just opened spreads its few readings over this, so that they can be seen. */
const LEAST_SPAN_MILLIS = 30_000;
/** Over a longer silence the line is broken, since nothing is known of that time. */
const GAP_MILLIS = 10_000;

/** For each graph's name, its figures by time, oldest first. */
const records = new Map();

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

/** Notes the figure, if there is one, and draws all of that name from zero to their highest. */
export function graph(name, now, figure, show) {
  const record = records.get(name) ?? new Map();
  records.set(name, record);
  if (figure !== undefined) record.set(now, figure);
  for (const time of record.keys()) if (now - time > SPAN_MILLIS) record.delete(time);

  const points = [...record];
  const span = Math.max(LEAST_SPAN_MILLIS, now - (points[0]?.[0] ?? now));
  const top = Math.max(...record.values().filter(Number.isFinite), Number.MIN_VALUE);
  const steps = points.map(([time, value], place) => {
    const at = `${100 - (100 * (now - time)) / span},${100 - 100 * Math.min(1, value / top)}`;
    return place > 0 && time - points[place - 1][0] <= GAP_MILLIS ? `L${at}` : `M${at}h0`;
  });
  const drawing = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true });
  drawing.append(shape("path", { d: steps.join("") }));
  const period = span < 90_000 ? `${Math.round(span / 1000)} s` : `${Math.round(span / 60_000)} min`;
  const caption = points.length > 0 ? `${period} peak\n${show(Math.max(...record.values()))}` : "";
  return element("figure", { className: "graph" }, drawing, note(caption));
}
