import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { EffectFeed } from './effect-feed.js';
import { renderEscrowChart } from './escrow-chart.js';
import { FreePowerPanel } from './free-power-panel.js';
import { OutagePrompt } from './outage-prompt.js';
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
  ...Object.entries({
    Capacity: 'capacity_kw',
    Consumed: 'committed_kw',
    Firm: 'firm_kw',
    Shared: 'shared_kw',
    Locked: 'locked_kw',
    Free: 'free_kw',
  }).map(([title, field]) => ({ title, isNumeric: true, render: (interval) => formatPower(interval[field]) })),
];
const BUDGET_COLUMNS = [
  { title: 'Period', render: (budget) => formatWindow(budget.period) },
  { title: 'Set by', render: (budget) => (budget.isOfCeiling ? 'The ceiling' : 'The terms') },
  { title: 'Budget', isNumeric: true, render: (budget) => `${formatInteger(budget.energy_kwh)} kWh` },
  { title: 'Remaining', isNumeric: true, render: (budget) => `${formatInteger(budget.remaining_kwh)} kWh` },
];

export class ResourcePage {
  #session;
  #poller;
  #feed;
  #freePowerPanel;
  #outagePrompt;
  #intervalTable = new PagedTable(PAGE_SIZE);
  #holderTable = new PagedTable(PAGE_SIZE);
  #budgetTable = new PagedTable(PAGE_SIZE);

  constructor(session, name) {
    this.title = `${session.status.organization_id}:${name}`;
    this.#session = session;
    this.#feed = new EffectFeed(session, this.title);
    this.#freePowerPanel = new FreePowerPanel(session, () => this.#poller.refresh());
    this.#outagePrompt = new OutagePrompt(session, () => this.#poller.refresh());
    this.#poller = session.startPoller(
      () => this.#readResource(name),
      () => INTERVAL_MILLIS,
    );
  }

  /** The feed is read second, so that it has the effect of every commitment that was issued. */
  async #readResource(name) {
    const requestedWindow = this.#freePowerPanel.window;
    const path = encodeUrl`/v1/resources/${name}`;
    const resource = await this.#session.sendRequest(`${path}?${new URLSearchParams(requestedWindow)}`);
    if (resource.holders?.some((holder) => holder.committed)) {
      await this.#feed.readNewEntries();
      await this.#feed.readUnannouncedDeclines();
    }
    return { ...resource, requestedWindow };
  }

  render() {
    return [
      renderPageHeader(this.title, this.#outagePrompt.renderButton()),
      this.#outagePrompt.render(this.title),
      renderLoaded(this.#poller, (resource) => this.#renderResource(resource)),
    ];
  }

  #renderResource(resource) {
    const { ceiling } = resource;
    // The API omits what has ended by block time, which does not advance while the organization is idle.
    const hasEnded = (window) => Date.parse(window.end) <= this.#session.getClockMillis();
    const intervals = (resource.escrow ?? []).filter((interval) => !hasEnded(interval.window));
    const holders = (resource.holders ?? []).filter((holder) => !holder.committed || !hasEnded(holder.window));
    const budgets = listBudgets(resource).filter((budget) => !hasEnded(budget.period));
    const chartEndMillis = Date.parse(intervals.at(-1)?.window.end);
    const isPartial =
      resource.escrow_truncated ||
      resource.holders_truncated ||
      Math.max(intervals.length, holders.length) >= MAX_ENTRY_COUNT ||
      holders.some((holder) => Date.parse(holder.window.end) > chartEndMillis);
    return [
      isPartial &&
        renderNotice(
          'warning',
          'This view is partial.',
          `It has at most ${formatInteger(MAX_ENTRY_COUNT)} intervals and holders.`,
        ),
      html.section(
        { class: 'panel' },
        renderProperties([
          [resource.schedule ? 'Capacity outside the schedule' : 'Capacity', formatPower(resource.capacity_kw)],
          ['Ceiling set by an admin', ceiling && formatCeiling(ceiling)],
          ['Product', resource.product],
          ['Zone', resource.zone],
          ['Further zones', resource.zones?.join(', ')],
          ['Agents', resource.agents && formatIds(resource.agents, 10)],
        ]),
      ),
      this.#freePowerPanel.render(resource),
      renderPanel(
        { id: 'escrow', title: 'Escrow over time' },
        intervals.length === 0
          ? renderEmptyState('Nothing is held for the present or the future.')
          : [
              renderEscrowChart(intervals, this.#session.getClockMillis()),
              this.#intervalTable.render(INTERVAL_COLUMNS, intervals),
              budgets.length > 0 &&
                html.footer('The budgets limit the free power over a whole interval. A shorter window may admit more.'),
            ],
      ),
      holders.length > 0 &&
        renderPanel(
          { id: 'holders', title: 'Holders' },
          this.#holderTable.render(listHolderColumns(this.#feed, holders), holders),
          holders.some((holder) => holder.pending) &&
            html.footer('A pending replacement holds only what it adds to the pledge that it replaces.'),
        ),
      budgets.length > 0 &&
        renderPanel({ id: 'budgets', title: 'Energy budgets' }, this.#budgetTable.render(BUDGET_COLUMNS, budgets)),
    ];
  }
}

function formatCeiling(ceiling) {
  return `${formatPower(ceiling.capacity_kw)}${ceiling.schedule ? ' outside its schedule' : ''}`;
}

/** The API lists the balances of the terms' budgets, then those of the ceiling's, which may have the same periods. */
function listBudgets({ energy_budgets: ownBudgets = [], energy_balances: balances = [] }) {
  const getKey = ({ period, energy_kwh: kwh }) => `${period.start} ${period.end} ${kwh}`;
  const unmatchedKeys = new Set(ownBudgets.map(getKey));
  return balances.map((balance) => ({ ...balance, isOfCeiling: !unmatchedKeys.delete(getKey(balance)) }));
}

function listHolderColumns(feed, holders) {
  const renderEffects = (holder) =>
    feed
      .describeCommitment(holder, holders)
      .map(({ tone, label, kw }) =>
        html.div(renderBadge(tone, kw === holder.kw ? label : `${label}: ${formatPower(kw)}`)),
      );
  return [
    { title: 'Round', render: (holder) => (holder.round_id ? renderRoundLink(holder.round_id) : 'Other rounds') },
    { title: 'Pledge', render: (holder) => holder.pledge_id ?? (holder.group ? `Group ${holder.group}` : '–') },
    { title: 'Power held', isNumeric: true, render: (holder) => formatPower(holder.kw) },
    { title: 'State', render: renderHoldState },
    { title: 'Effect', render: (holder) => (holder.committed ? renderEffects(holder) : '–') },
    { title: 'Delivery', render: (holder) => formatWindow(holder.window) },
    {
      title: 'Warning',
      isWrapped: true,
      render: (holder) =>
        holder.committed && feed.listWarnings(holder, holders).map((text) => html.div({ class: 'warning' }, text)),
    },
  ];
}

function renderHoldState(holder) {
  if (holder.committed) {
    return renderBadge('neutral', 'Consumed');
  }
  if (holder.pending) {
    return renderBadge('warning', `Pending as ${holder.escrow === 'SHARED' ? 'shared' : 'firm'}`);
  }
  if (holder.exceeds_capacity) {
    return renderBadge('critical', 'Shared, does not fit');
  }
  if (holder.escrow === 'SHARED') {
    return holder.locked ? renderBadge('warning', 'Shared, locked') : renderBadge('neutral', 'Shared');
  }
  return renderBadge('active', 'Firm');
}
