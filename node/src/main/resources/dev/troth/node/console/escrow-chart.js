// Draws a resource's consecutive escrow intervals as stacked steps under its capacity.

import { html, svg } from './dom.js';
import { formatPower } from './quantities.js';
import { formatClockTime, toLocalTime } from './time.js';

const PLOT = { left: 90, right: 1230, top: 20, bottom: 220 };
const MAX_TIME_TICK_COUNT = 10;
const TICK_STEPS_MILLIS = [1, 5, 15, 30, 60, 120, 360, 720, 1440].map((minutes) => minutes * 60_000);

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
  const steps = intervals.map((interval) => ({
    interval,
    startMillis: Date.parse(interval.window.start),
    endMillis: Date.parse(interval.window.end),
  }));
  const [startMillis, endMillis] = [steps[0].startMillis, steps.at(-1).endMillis];
  const sumLayers = (interval, count) => LAYERS.slice(0, count).reduce((kw, layer) => kw + layer.getKw(interval), 0);
  const maximumKw = Math.max(1, ...intervals.flatMap((interval) => [interval.capacity_kw, sumLayers(interval)]));
  const toX = (millis) => PLOT.left + ((PLOT.right - PLOT.left) * (millis - startMillis)) / (endMillis - startMillis);
  const toY = (kw) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * kw) / maximumKw;
  const formatSteps = (getKw) => steps.map((step) => `V${toY(getKw(step.interval))}H${toX(step.endMillis)}`).join('');
  const renderVerticalLine = (kind, millis) =>
    svg.line({ class: kind, x1: toX(millis), x2: toX(millis), y1: PLOT.top, y2: PLOT.bottom + 5 });

  const chart = svg.svg(
    { class: 'escrow-chart', viewBox: '0 0 1280 266', role: 'img', 'aria-label': 'The table below, as a chart' },
    [0, Math.round(maximumKw / 2), maximumKw].map((kw) => [
      svg.line({ class: 'grid', x1: PLOT.left, x2: PLOT.right, y1: toY(kw), y2: toY(kw) }),
      svg.text({ x: PLOT.left - 8, y: toY(kw) + 4, 'text-anchor': 'end' }, formatPower(kw)),
    ]),
    listTimeTicks(startMillis, endMillis).map(({ millis, time, date }) => [
      renderVerticalLine('grid', millis),
      svg.text({ x: toX(millis), y: PLOT.bottom + 20, 'text-anchor': 'middle' }, time),
      svg.text({ x: toX(millis), y: PLOT.bottom + 36, 'text-anchor': 'middle' }, date),
    ]),
    // Each area is filled down to the axis, so the highest is drawn first.
    LAYERS.map(({ kind }, index) => {
      const outline = formatSteps((interval) => sumLayers(interval, index + 1));
      return svg.path({ class: kind, d: `M${PLOT.left} ${PLOT.bottom}${outline}V${PLOT.bottom}Z` });
    }).reverse(),
    svg.path({
      class: 'capacity',
      d: `M${PLOT.left} ${toY(intervals[0].capacity_kw)}${formatSteps((interval) => interval.capacity_kw)}`,
    }),
    nowMillis > startMillis && [
      renderVerticalLine('marker', nowMillis),
      svg.text({ x: toX(nowMillis), y: PLOT.top - 6, 'text-anchor': 'middle' }, 'Now'),
    ],
  );
  return [html.div({ class: 'scroller' }, chart), renderLegend()];
}

/** A tick has a date only where the date changes. */
function listTimeTicks(startMillis, endMillis) {
  const minimumStepMillis = (endMillis - startMillis) / MAX_TIME_TICK_COUNT;
  const dayMillis = TICK_STEPS_MILLIS.at(-1);
  const stepMillis =
    TICK_STEPS_MILLIS.find((step) => step >= minimumStepMillis) ?? Math.ceil(minimumStepMillis / dayMillis) * dayMillis;
  const ticks = [];
  let previousDate;
  for (let millis = Math.ceil(startMillis / stepMillis) * stepMillis; millis <= endMillis; millis += stepMillis) {
    const { date, time } = toLocalTime(millis);
    ticks.push({ millis, time: formatClockTime(time), date: date !== previousDate && date });
    previousDate = date;
  }
  return ticks;
}

function renderLegend() {
  const renderEntry = ({ kind, label }) =>
    html.span(svg.svg({ width: 12, height: 12 }, svg.rect({ class: kind, width: 12, height: 12, rx: 2 })), label);
  return html.div({ class: 'legend' }, [...LAYERS, { kind: 'capacity', label: 'Capacity' }].map(renderEntry));
}
