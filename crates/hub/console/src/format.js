// Formats numbers, times and messages.

export const NO_VALUE = "–";

const INTEGER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const DATE_TIME = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** @param {number} count */
export function formatCount(count) {
  return INTEGER.format(count);
}

/**
 * @param {number} count
 * @param {string} noun Has a regular plural.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} countPerSecond */
export function formatRate(countPerSecond) {
  return `${COMPACT.format(countPerSecond)}/s`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${THREE_DIGITS.format(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number | null} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds === null) return NO_VALUE;
  return Math.abs(milliseconds) < 1000
    ? `${THREE_DIGITS.format(milliseconds)} ms`
    : `${THREE_DIGITS.format(milliseconds / 1000)} s`;
}

/**
 * @param {number | null | undefined} timestamp
 * @param {number} now The hub's time.
 */
export function formatAge(timestamp, now) {
  if (!timestamp) return NO_VALUE;
  const seconds = Math.max(now - timestamp, 0) / 1000;
  if (seconds < 120) return `${formatCount(seconds)} s`;
  return seconds < 7200 ? `${formatCount(seconds / 60)} min` : `${formatCount(seconds / 3600)} h`;
}

/** @param {number} timestamp Milliseconds since the Unix epoch. */
export function formatTime(timestamp) {
  return DATE_TIME.format(timestamp);
}

/** @param {string} clause One of the hub's messages, which start in lower case. */
export function formatSentence(clause) {
  return `${clause.charAt(0).toUpperCase()}${clause.slice(1).replace(/`([^`]*)`/g, "“$1”")}.`;
}
