import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { renderEscrowChart } from './escrow-chart.js';
import { formatIds, formatInteger, formatPower } from './quantities.js';
import { formatWindow } from './time.js';
import {
  PagedTable,
  renderBadge,
  renderEmptyState,
  renderLoaded,
  renderNotice,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderRoundLink,
} from './widgets.js';

const INTERVAL_MILLIS = 2000;
const PAGE_SIZE = 10;
/** The API returns at most this many intervals, and as many holders. */
const MAX_ENTRY_COUNT = 1000;

const INTERVAL_COLUMNS = [
  { title: 'Interval', render: (interval) => formatWindow(interval.window) },
  ...['Capacity', 'Committed', 'Firm', 'Shared', 'Locked', 'Free'].map((title) => ({
    title,
    isNumeric: true,
    render: (interval) => formatPower(interval[`${title.toLowerCase()}_kw`]),
  })),
];
const HOLDER_COLUMNS = [
  { title: 'Round', render: (holder) => (holder.round_id ? renderRoundLink(holder.round_id) : 'Other rounds') },
  { title: 'Pledge', render: (holder) => holder.pledge_id ?? '–' },
  { title: 'Power', isNumeric: true, render: (holder) => formatPower(holder.kw) },
  { title: 'State', render: renderHoldState },
  { title: 'Delivery', render: (holder) => formatWindow(holder.window) },
];
const BUDGET_COLUMNS = [
  { title: 'Period', render: (budget) => formatWindow(budget.period) },
  { title: 'Budget', isNumeric: true, render: (budget) => `${formatInteger(budget.energy_kwh)} kWh` },
  { title: 'Remaining', isNumeric: true, render: (budget) => `${formatInteger(budget.remaining_kwh)} kWh` },
];

export class ResourcePage {
  #session;
  #poller;
  #intervalTable = new PagedTable(PAGE_SIZE);
  #holderTable = new PagedTable(PAGE_SIZE);
  #budgetTable = new PagedTable(PAGE_SIZE);

  constructor(session, name) {
    this.title = `${session.status.organization_id}:${name}`;
    this.#session = session;
    this.#poller = session.startPoller(
      () => session.sendRequest(encodeUrl`/v1/resources/${name}`),
      () => INTERVAL_MILLIS,
    );
  }

  render() {
    return [renderPageHeader(this.title), renderLoaded(this.#poller, (resource) => this.#renderResource(resource))];
  }

  #renderResource(resource) {
    const { escrow: intervals = [], holders = [], energy_balances: budgets } = resource;
    return [
      Math.max(intervals.length, holders.length) >= MAX_ENTRY_COUNT &&
        renderNotice(
          'warning',
          'This view is partial.',
          `It has at most ${formatInteger(MAX_ENTRY_COUNT)} intervals and holders.`,
        ),
      html.section(
        { class: 'panel' },
        renderProperties([
          [resource.schedule ? 'Capacity outside the schedule' : 'Capacity', formatPower(resource.capacity_kw)],
          ['Product', resource.product],
          ['Zone', resource.zone],
          ['Agents', resource.agents && formatIds(resource.agents, 10)],
        ]),
      ),
      renderPanel(
        { id: 'escrow', title: 'Escrow over time' },
        intervals.length === 0
          ? renderEmptyState('Nothing is held.')
          : [
              renderEscrowChart(intervals, this.#session.getClockMillis()),
              this.#intervalTable.render(INTERVAL_COLUMNS, intervals),
              budgets && html.footer('Free power is also limited by the energy that remains in the budgets.'),
            ],
      ),
      holders.length > 0 &&
        renderPanel({ id: 'holders', title: 'Holders' }, this.#holderTable.render(HOLDER_COLUMNS, holders)),
      budgets &&
        renderPanel({ id: 'budgets', title: 'Energy budgets' }, this.#budgetTable.render(BUDGET_COLUMNS, budgets)),
    ];
  }
}

function renderHoldState(holder) {
  if (holder.committed) {
    return renderBadge('good', 'Committed');
  }
  if (holder.escrow === 'SHARED') {
    return holder.locked ? renderBadge('warning', 'Shared, locked') : renderBadge('neutral', 'Shared');
  }
  return renderBadge('active', 'Firm');
}
