import { describeIntervals, formatCost, formatGap, listBoundariesMillis } from './day-state.js';
import { html } from './dom.js';
import { formatPower } from './quantities.js';
import { renderStepChart } from './step-chart.js';
import { formatWindow } from './time.js';
import { PagedTable, renderButton, renderPanel, renderProperties, renderTile } from './widgets.js';

const PAGE_SIZE = 24;
const MAX_SHARE_COUNT = 10;

/** A market day's targets against what is committed, with the cost and how far that can be from the optimum. */
export class DayPanel {
  #table = new PagedTable(PAGE_SIZE);
  #showsTable = false;

  render(session, round) {
    const toggle = renderButton('Table', () => (this.#showsTable = !this.#showsTable), {
      class: 'tab',
      'aria-pressed': String(this.#showsTable),
    });
    return renderPanel(
      { id: 'day', title: describeIntervals(round), controls: toggle },
      round.day && renderCost(round),
      renderDayChart(round, session.getClockMillis()),
      this.#showsTable && this.#table.render(listColumns(round), [...round.intervals.target_kw.keys()]),
    );
  }
}

/** What remains visible of the first area is the part of a target that nothing covers. */
export function renderDayChart(round, nowMillis) {
  const { target_kw: targetsKw, max_kw: maximumsKw } = round.intervals;
  const currentKw = round.interval_remaining_kw ?? round.day?.committed_kw;
  const series = [
    currentKw?.some((kw, index) => kw < targetsKw[index]) && { kind: 'shortfall', label: 'Below the target', kw: targetsKw },
    currentKw && { kind: 'committed', label: round.interval_remaining_kw ? 'Remaining' : 'Committed', kw: currentKw },
    maximumsKw && { kind: 'maximum', label: 'Maximum', isLine: true, kw: maximumsKw },
    { kind: 'target', label: 'Target', isLine: true, kw: targetsKw },
  ].filter(Boolean);
  const label = `Power by interval: ${series.map((each) => each.label).join(', ')}`;
  return renderStepChart({ boundariesMillis: listBoundariesMillis(round), series, label, nowMillis });
}

function renderCost(round) {
  const { day } = round;
  const greedyNote = html.span({ class: 'warning' }, 'No proposal arrived in time, so this is the greedy selection');
  return [
    html.div(
      { class: 'tiles' },
      renderTile('cost', 'Cost', formatCost(round, day.cost), 'In minor currency units, at the decision'),
      day.lower_bound
        ? renderTile('gap', 'Proven gap', formatGap(day), `No selection costs less than ${formatCost(round, day.lower_bound)}`)
        : renderTile('gap', 'Proven gap', '–', greedyNote),
    ),
    day.gap_shares && renderProperties([["Shares of the gap, at the home's prices", formatShares(round)]]),
  ];
}

function formatShares(round) {
  const { cost, lower_bound: lowerBound, gap_shares: shares } = round.day;
  const gap = Number(BigInt(cost) - BigInt(lowerBound));
  const largest = shares.toSorted((left, right) => right.cost - left.cost).slice(0, MAX_SHARE_COUNT);
  const omittedCount = shares.length - largest.length;
  return (
    largest.map((share) => `${share.organization} ${Math.round((100 * share.cost) / gap)}%`).join(', ') +
    (omittedCount > 0 ? ` and ${omittedCount} smaller ones` : '')
  );
}

function listColumns(round) {
  const boundariesMillis = listBoundariesMillis(round);
  const targetsKw = round.intervals.target_kw;
  const createColumn = (title, seriesKw, tone) =>
    seriesKw && {
      title,
      isNumeric: true,
      render: (index) => html.span({ class: seriesKw[index] < targetsKw[index] && tone }, formatPower(seriesKw[index])),
    };
  return [
    {
      title: 'Interval',
      render: (index) => formatWindow({ start: boundariesMillis[index], end: boundariesMillis[index + 1] }),
    },
    createColumn('Target', targetsKw),
    createColumn('Maximum', round.intervals.max_kw),
    createColumn('Committed', round.day?.committed_kw, 'critical'),
    createColumn('Remaining', round.interval_remaining_kw, 'critical'),
    createColumn('Assured', round.interval_assured_kw, 'warning'),
  ].filter(Boolean);
}
