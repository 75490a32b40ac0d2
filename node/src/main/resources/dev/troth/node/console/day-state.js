// Interprets a round by interval. A round without `intervals` counts as one interval.

import { formatCount, formatInteger, formatPower } from './quantities.js';

const KW_MILLIS_PER_MWH = 3_600_000_000n;

/** Returns the start of each interval, and the end of the last. */
export function listBoundariesMillis({ window, intervals }) {
  const startMillis = new Date(window.start).getTime();
  const count = intervals.target_kw.length;
  const durationMillis = (new Date(window.end).getTime() - startMillis) / count;
  return Array.from({ length: count + 1 }, (_, index) => startMillis + index * durationMillis);
}

/** The decision may have left an interval short at a price, which is no loss. */
function countIntervalsBelow(round, totalKw, seriesKw) {
  if (!round.intervals || !seriesKw) {
    return totalKw < round.target_kw && !round.intervals?.shortfall ? 1 : 0;
  }
  const getPromisedKw = (index) => Math.min(round.intervals.target_kw[index], round.day?.committed_kw[index] ?? Infinity);
  return seriesKw.filter((kw, index) => kw < getPromisedKw(index)).length;
}

/** Returns the number of intervals that losses have left below their targets. */
export function countLostIntervals(round) {
  return countIntervalsBelow(round, round.remaining_kw, round.interval_remaining_kw);
}

export function isTargetAtRisk(round) {
  return countIntervalsBelow(round, round.assured_kw, round.interval_assured_kw) > 0;
}

/** Returns whether the round calls pledges by price. */
export function hasMeritOrder(round) {
  return Boolean(round.cap_kw || round.intervals || round.zone_limits);
}

/** Converts a cost of `round.day`, which can exceed a JavaScript number, to whole minor currency units. */
export function formatCost(round, cost) {
  const [startMillis, endMillis] = listBoundariesMillis(round);
  const scaled = BigInt(cost) * BigInt(endMillis - startMillis);
  return formatInteger((scaled + (scaled < 0 ? -KW_MILLIS_PER_MWH : KW_MILLIS_PER_MWH) / 2n) / KW_MILLIS_PER_MWH);
}

/** Rounds up, because the gap is an upper limit. Requires `lower_bound`. */
export function formatGap({ cost, lower_bound: lowerBound }) {
  const gap = Number(BigInt(cost) - BigInt(lowerBound)) / Math.max(1, Math.abs(cost), Math.abs(lowerBound));
  return `${(Math.ceil(gap * 100_000) / 1000).toFixed(3)}%`;
}

export function describeIntervals(round) {
  const boundariesMillis = listBoundariesMillis(round);
  const seconds = (boundariesMillis[1] - boundariesMillis[0]) / 1000;
  return `${formatCount(boundariesMillis.length - 1, 'interval')} of ${seconds % 60 ? `${seconds} s` : `${seconds / 60} min`}`;
}

export function formatZoneLimit({ zone, max_kw: maxKw, interval_max_kw: seriesKw, resource }) {
  if (seriesKw) {
    return `${zone}: ${formatPower(Math.min(...seriesKw))} to ${formatPower(Math.max(...seriesKw))}`;
  }
  return `${zone}: ${resource ? `what ${resource} is called for` : formatPower(maxKw)}`;
}

/** Returns the largest total, over time, of the kW that `getKw` gives each of `pledges` in its own window. */
export function computePeakKw(round, pledges, getKw) {
  const changesKw = new Map();
  for (const pledge of pledges) {
    const kw = getKw(pledge);
    const { start, end } = pledge.window ?? round.window;
    if (kw) {
      changesKw.set(start, (changesKw.get(start) ?? 0) + kw).set(end, (changesKw.get(end) ?? 0) - kw);
    }
  }
  let [totalKw, peakKw] = [0, 0];
  for (const [, changeKw] of [...changesKw].sort(([left], [right]) => Date.parse(left) - Date.parse(right))) {
    totalKw += changeKw;
    peakKw = Math.max(peakKw, totalKw);
  }
  return peakKw;
}
