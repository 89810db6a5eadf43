// Formats numbers and builds elements. A string always becomes a text node, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** `units` holds pairs of a size and a name, in ascending order. */
function formatWithUnit(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${threeDigits.format(value / size)} ${name}`;
}

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((name, i) => [1024 ** i, name]);
const TIME_UNITS = [[1e-3, "ms"], [1, "s"], [60, "min"], [3600, "h"], [86400, "days"]];

export const formatBytes = (bytes) => formatWithUnit(bytes, BYTE_UNITS);
export const formatDuration = (seconds) => formatWithUnit(seconds, TIME_UNITS);
export const formatCount = (count) => compact.format(count);
export const formatDollars = (amount) =>
  `$${amount >= 1000 ? compact.format(amount) : threeDigits.format(amount)}`;

export function formatTime(unixSeconds, options) {
  return new Date(unixSeconds * 1000).toLocaleString([], { hourCycle: "h23", ...options });
}

/** Shows control characters and direction overrides as escapes, as the command line does. */
export function escapeName(name) {
  const escape = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return name.replace(/[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu, escape);
}

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);
