// What the page is built from. Text enters it only as text nodes.
export const byId = (id) => document.getElementById(id);
export const whole = (value) => (value === undefined ? "–" : Math.round(value).toLocaleString("en"));
export const percent = (part) => (part === undefined ? "–" : `${whole(100 * part)}%`);
export const seconds = (millis) => (millis === undefined ? "–" : `${(millis / 1000).toFixed(1)} s`);

export function size(bytes) {
  if (bytes === undefined) return "–";
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const note = (text) => element("span", { className: "note" }, text);
export const marked = (className, text) => [element("i", { className }), text];
export const gauge = (value, max, text, high = max * 0.85) => [
  element("meter", { max, high, optimum: 0, value }),
  text,
];

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, ...[cell].flat())));
  return element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}
