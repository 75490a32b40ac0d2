import { formatCondition } from './conditions.js';
import { hasMeritOrder } from './day-state.js';
import { html } from './dom.js';
import { describePledge, describeResponse, isCommitted } from './pledge-state.js';
import { formatCount, formatInteger, formatPower } from './quantities.js';
import { isDecided, isHome } from './round-state.js';
import { formatWindow } from './time.js';
import { PagedTable, renderBadge, renderButton, renderEmptyState, renderPanel, renderResourceLink } from './widgets.js';

const PAGE_SIZE = 15;

/** The filtered table of a round's pledges. It also holds the selection that the dependency graph follows. */
export class PledgePanel {
  selectedPledgeId;
  #filterName = 'All';
  #searchText = '';
  #table = new PagedTable(PAGE_SIZE);
  #declinePrompt;
  #declineReasons;
  #deliveryPrompt;

  constructor(declinePrompt, declineReasons, deliveryPrompt) {
    this.#declineReasons = declineReasons;
    this.#declinePrompt = declinePrompt;
    this.#deliveryPrompt = deliveryPrompt;
  }

  render(session, round, index) {
    const scope = describeScope(session, round, index);
    const title = `Pledges${scope}`;
    const emptyText = index.pledges.length === 0 ? `No accepted pledges${scope}.` : 'No pledge matches.';
    if (index.pledges.length === 0) {
      return renderPanel({ id: 'pledges', title }, renderEmptyState(emptyText));
    }
    const matches = index.searchPledges(this.#filterName, this.#searchText);
    return renderPanel(
      {
        id: 'pledges',
        title,
        controls: [this.#renderSearchField(), isDecided(round) && this.#renderFilters(index)],
      },
      matches.length > 0
        ? this.#table.render(this.#listColumns(session, round, index), matches)
        : renderEmptyState(emptyText),
      this.#declinePrompt.render(round, index),
      this.#deliveryPrompt.render(),
    );
  }

  #renderSearchField() {
    const oninput = (event) => this.#setQuery(this.#filterName, event.target.value);
    return html.input({
      type: 'search',
      placeholder: 'Pledge or resource',
      'aria-label': 'Search the pledges',
      oninput,
    });
  }

  #renderFilters(index) {
    const filters = Object.entries(index.pledgesByFilter).filter(
      ([name, pledges]) => name === this.#filterName || pledges.length > 0,
    );
    return filters.map(([name, pledges]) =>
      renderButton(`${name} ${formatInteger(pledges.length)}`, () => this.#setQuery(name, this.#searchText), {
        class: 'tab',
        'aria-pressed': String(name === this.#filterName),
      }),
    );
  }

  #setQuery(filterName, searchText) {
    this.#filterName = filterName;
    this.#searchText = searchText;
    this.#table.pageIndex = 0;
  }

  #selectPledge(pledgeId) {
    this.selectedPledgeId = pledgeId;
    document.getElementById('graph')?.scrollIntoView();
  }

  #renderReason(pledge) {
    const declineReason = this.#declineReasons.findReason(pledge);
    const quotation = declineReason && html.div({ class: 'clipped', title: declineReason }, `“${declineReason}”`);
    return html.div({ class: 'wrapped' }, describePledge(pledge).reason, quotation);
  }

  #listColumns(session, round, index) {
    const toBadge = ({ tone, label }) => renderBadge(tone, label);
    const renderClipped = (text) => html.div({ class: 'clipped', title: text }, text);
    return [
      {
        title: 'Pledge',
        isWrapped: true,
        render: ({ id }) => renderButton(id, () => this.#selectPledge(id), { class: 'link identifier' }),
      },
      {
        title: 'Resource',
        isWrapped: true,
        render: ({ resource }) => (session.isOwn(resource) ? renderResourceLink(resource) : resource),
      },
      round.intervals && { title: 'Delivery', isWrapped: true, render: ({ window }) => formatWindow(window ?? round.window) },
      { title: 'Pledged', isNumeric: true, render: ({ kw }) => formatPower(kw) },
      hasMeritOrder(round) &&
        round.status === 'FINALIZED' && {
          title: 'Called',
          isNumeric: true,
          render: (pledge) => formatPower(pledge.committed_kw),
        },
      hasMeritOrder(round) && {
        title: 'Minor units/MWh',
        isNumeric: true,
        render: (pledge) => formatInteger(pledge.price_per_mwh ?? 0),
      },
      round.intervals
        ? { title: 'Group', isWrapped: true, render: ({ group }) => (group ? formatGroup(group) : '–') }
        : { title: 'Escrow', render: ({ escrow }) => (escrow === 'SHARED' ? 'Shared' : 'Firm') },
      {
        title: 'Condition',
        isWrapped: true,
        render: ({ condition }) => (condition ? renderClipped(formatCondition(condition)) : '–'),
      },
      { title: 'Result', render: (pledge) => toBadge(describePledge(pledge)) },
      (isDecided(round) || index.hasFalseCondition) && { title: 'Why', render: (pledge) => this.#renderReason(pledge) },
      round.status === 'FINALIZED' && {
        title: 'Response',
        render: (pledge) => isCommitted(pledge) && toBadge(describeResponse(pledge, session.isOwn(pledge.id))),
      },
      index.hasDelivery && {
        title: 'Delivered',
        isNumeric: true,
        render: ({ delivered_kwh: kwh }) => (kwh === undefined ? '–' : `${formatInteger(kwh)} kWh`),
      },
      {
        title: html.span({ 'aria-label': 'Action' }),
        render: (pledge) =>
          [this.#declinePrompt, this.#deliveryPrompt].map((prompt) => html.div(prompt.renderButton(round, pledge))),
      },
    ].filter(Boolean);
  }
}

function formatGroup({ name, max_count: maxCount, max_kwh: maxKwh }) {
  const limits = [maxCount && formatCount(maxCount, 'pledge'), maxKwh && `${formatInteger(maxKwh)} kWh`].filter(Boolean);
  return limits.length > 0 ? `${name}, at most ${limits.join(' and ')}` : name;
}

/** Returns the words that follow "pledges" to say whose are listed. */
function describeScope(session, round, index) {
  if (index.isFiltered) {
    return ` on the resources of agent ${session.status.caller.subject}`;
  }
  return isHome(session, round) ? '' : ` of ${session.status.organization_id}`;
}
