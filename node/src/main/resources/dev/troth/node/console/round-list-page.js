import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { Listing } from './listing.js';
import { formatIds, formatInteger, formatPower } from './quantities.js';
import { getRemainingMillis, isHome, listAwaitedIds, renderRoundStatus } from './round-state.js';
import { formatCountdown, formatTime, formatWindow } from './time.js';
import { renderLookup, renderPageHeader, renderPanel, renderRoundLink } from './widgets.js';

const { a, span } = html;

export class RoundListPage {
  title = 'Rounds';
  #session;
  #isDecided;
  #listing;

  constructor(session, isDecided) {
    this.#session = session;
    this.#isDecided = isDecided;
    this.#listing = new Listing(session, '/v1/rounds', { decided: isDecided }, 'rounds');
  }

  render() {
    const { organization_id: organizationId } = this.#session.status;
    const toRoundHash = (text) => encodeUrl`#/rounds/${text.includes(':') ? text : `${organizationId}:${text}`}`;
    const tabs = [
      a({ class: 'tab', href: '#/rounds', 'aria-current': !this.#isDecided && 'page' }, 'Undecided'),
      a({ class: 'tab', href: '#/decided', 'aria-current': this.#isDecided && 'page' }, 'Decided'),
    ];
    return [
      renderPageHeader(
        this.title,
        renderLookup('Go to round id', toRoundHash),
        this.#session.canManageRounds() && a({ class: 'button primary', href: '#/open' }, 'Open a round'),
      ),
      renderPanel(
        { id: 'rounds', title: this.#isDecided ? 'Latest decision first' : 'Earliest deadline first', controls: tabs },
        this.#listing.render(this.#listColumns(), this.#isDecided ? 'No round has been decided.' : 'No round is open.'),
      ),
    ];
  }

  #listColumns() {
    const session = this.#session;
    const markOwn = (round, text) => [!isHome(session, round) && span({ class: 'note' }, 'ours '), text];
    const statusColumns = this.#isDecided
      ? [
          { title: 'Committed', isNumeric: true, render: (round) => formatPower(round.committed_kw) },
          { title: 'Decided', render: (round) => formatTime(round.decided_at) },
        ]
      : [
          { title: 'Pledged', isNumeric: true, render: (round) => markOwn(round, formatPower(round.pledged_kw)) },
          { title: 'Pledges', isNumeric: true, render: (round) => markOwn(round, formatInteger(round.pledge_count)) },
          {
            title: 'Closes in',
            isNumeric: true,
            render: (round) => formatRemaining(getRemainingMillis(session, round)),
          },
          { title: 'Deadline', render: (round) => formatTime(round.deadline) },
        ];
    return [
      { title: 'Round', render: (round) => renderRoundLink(round.id) },
      { title: 'Status', render: renderRoundStatus },
      { title: 'Target', isNumeric: true, render: (round) => formatPower(round.target_kw) },
      ...statusColumns,
      { title: 'Delivery', render: (round) => formatWindow(round.window) },
      {
        title: 'Waiting for',
        render: (round) => span({ class: 'warning' }, formatIds(listAwaitedIds(session, round), 3)),
      },
    ];
  }
}

function formatRemaining(remainingMillis) {
  return remainingMillis > 0 ? formatCountdown(remainingMillis) : 'passed';
}
