// Turns successive totals into rates and percentiles. The history is kept here and not in the
// hub, so a hub that nobody watches records none.

/** @import { Histogram, Point, Sample, Status } from "./types.js" */

const HISTORY_MS = 300_000;
/** A percentile covers this many sampling intervals, so that rare events still form a line. */
const PERCENTILE_INTERVAL_COUNT = 5;
/** The upper bound of a histogram's first bucket. Each further bound is twice the last. */
const FIRST_BOUND_MS = 0.032;

/** @type {Sample[]} */
let samples = [];

/** @param {Status} status */
export function recordSample({ time, process_id, relay, timing, driver }) {
  samples = samples.filter((sample) => sample.time >= time - HISTORY_MS && sample.time < time);
  samples.push({ time, process_id, relay, timing, driver });
}

/** @param {(sample: Sample) => number} getTotal */
export function computeRates(getTotal) {
  return compareSamples(
    1,
    (start, end) => ((getTotal(end) - getTotal(start)) * 1000) / (end.time - start.time),
  );
}

/**
 * Returns milliseconds, interpolated within a bucket as Prometheus does.
 * @param {(sample: Sample) => Histogram} getHistogram
 * @param {number} fraction
 */
export function computePercentiles(getHistogram, fraction) {
  return compareSamples(PERCENTILE_INTERVAL_COUNT, (start, end) => {
    const earlier = getHistogram(start).bucket_counts;
    const counts = getHistogram(end).bucket_counts.map(
      (count, index) => count - (earlier[index] ?? 0),
    );
    let rank = fraction * counts.reduce((sum, count) => sum + count);
    for (const [index, count] of counts.entries()) {
      const upperBound = FIRST_BOUND_MS * 2 ** index;
      const lowerBound = index === 0 ? 0 : upperBound / 2;
      if (count > 0 && rank <= count)
        return lowerBound + ((upperBound - lowerBound) * rank) / count;
      rank -= count;
    }
    return null;
  });
}

/**
 * A restart resets the totals, and so leaves a gap.
 * @param {number} intervalCount
 * @param {(start: Sample, end: Sample) => number | null} computeValue
 * @returns {Point[]}
 */
function compareSamples(intervalCount, computeValue) {
  return samples.map((end, index) => {
    const start = samples[Math.max(0, index - intervalCount)];
    const isComparable = start !== end && start?.process_id === end.process_id;
    return { time: end.time, value: isComparable ? computeValue(start, end) : null };
  });
}
