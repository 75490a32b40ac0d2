// The axes and scales of a chart of power over time.

import { html, svg } from './dom.js';
import { formatPower } from './quantities.js';
import { formatClockTime, toLocalTime } from './time.js';

const PLOT = { left: 90, right: 1230, top: 20, bottom: 220 };
const MAX_TIME_TICK_COUNT = 10;
const TICK_STEPS_MILLIS = [1, 5, 15, 30, 60, 120, 360, 720, 1440].map((minutes) => minutes * 60_000);

/**
 * `boundariesMillis` has the start of each step, and the end of the last. Each of `series` is `{kind, label, isLine, kw}`,
 * with an amount for each step. They are drawn in their order, and an area is filled down to the axis.
 */
export function renderStepChart({ boundariesMillis, series, legend = series, label, nowMillis }) {
  const [startMillis, endMillis] = [boundariesMillis[0], boundariesMillis.at(-1)];
  const maximumKw = Math.max(1, ...series.flatMap(({ kw }) => kw));
  const toX = (millis) => PLOT.left + ((PLOT.right - PLOT.left) * (millis - startMillis)) / (endMillis - startMillis);
  const toY = (kw) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * kw) / maximumKw;
  const renderVerticalLine = (kind, millis) =>
    svg.line({ class: kind, x1: toX(millis), x2: toX(millis), y1: PLOT.top, y2: PLOT.bottom + 5 });
  const renderSeries = ({ kind, isLine, kw }) => {
    const steps = kw.map((stepKw, index) => `V${toY(stepKw)}H${toX(boundariesMillis[index + 1])}`).join('');
    const d = isLine ? `M${PLOT.left} ${toY(kw[0])}${steps}` : `M${PLOT.left} ${PLOT.bottom}${steps}V${PLOT.bottom}Z`;
    return svg.path({ class: kind, d });
  };

  const chart = svg.svg(
    { class: 'step-chart', viewBox: '0 0 1280 266', role: 'img', 'aria-label': label },
    [0, Math.round(maximumKw / 2), maximumKw].map((kw) => [
      svg.line({ class: 'grid', x1: PLOT.left, x2: PLOT.right, y1: toY(kw), y2: toY(kw) }),
      svg.text({ x: PLOT.left - 8, y: toY(kw) + 4, 'text-anchor': 'end' }, formatPower(kw)),
    ]),
    listTimeTicks(startMillis, endMillis).map(({ millis, time, date }) => [
      renderVerticalLine('grid', millis),
      svg.text({ x: toX(millis), y: PLOT.bottom + 20, 'text-anchor': 'middle' }, time),
      svg.text({ x: toX(millis), y: PLOT.bottom + 36, 'text-anchor': 'middle' }, date),
    ]),
    series.map(renderSeries),
    nowMillis > startMillis &&
      nowMillis <= endMillis && [
        renderVerticalLine('marker', nowMillis),
        svg.text({ x: toX(nowMillis), y: PLOT.top - 6, 'text-anchor': 'middle' }, 'Now'),
      ],
  );
  return [html.div({ class: 'scroller' }, chart), renderLegend(legend)];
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

function renderLegend(entries) {
  const renderEntry = ({ kind, label }) =>
    html.span(svg.svg({ width: 12, height: 12 }, svg.rect({ class: kind, width: 12, height: 12, rx: 2 })), label);
  return html.div({ class: 'legend' }, entries.map(renderEntry));
}
