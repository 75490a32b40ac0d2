// Draws a resource's consecutive escrow intervals as stacked steps under its capacity.

import { renderStepChart } from './step-chart.js';

/** From the bottom up. Locks are part of the shared pledges, so only the rest of those is stacked on them. */
const LAYERS = [
  { kind: 'committed', label: 'Consumed', getKw: (interval) => interval.committed_kw },
  { kind: 'firm', label: 'Firm, or pending as firm', getKw: (interval) => interval.firm_kw },
  { kind: 'locked', label: 'Shared, locked', getKw: (interval) => interval.locked_kw },
  { kind: 'shared', label: 'Shared', getKw: getUnlockedSharedKw },
];

function getUnlockedSharedKw(interval) {
  const unreservedKw = interval.capacity_kw - interval.committed_kw - interval.firm_kw;
  return Math.max(0, Math.min(interval.shared_kw, unreservedKw) - interval.locked_kw);
}

export function renderEscrowChart(intervals, nowMillis) {
  const sumLayers = (interval, count) => LAYERS.slice(0, count).reduce((kw, layer) => kw + layer.getKw(interval), 0);
  const layers = LAYERS.map((layer, index) => ({ ...layer, kw: intervals.map((each) => sumLayers(each, index + 1)) }));
  const capacity = { kind: 'capacity', label: 'Capacity', isLine: true, kw: intervals.map((each) => each.capacity_kw) };
  return renderStepChart({
    boundariesMillis: [intervals[0].window.start, ...intervals.map(({ window }) => window.end)].map(Date.parse),
    series: [...layers.toReversed(), capacity],
    legend: [...layers, capacity],
    label: 'The table below, as a chart',
    nowMillis,
  });
}
