import { encodeUrl } from './api.js';
import { countLostIntervals } from './day-state.js';
import { html } from './dom.js';
import { EffectFeed } from './effect-feed.js';
import { Listing } from './listing.js';
import { formatCount, formatIds, formatInteger, formatPower } from './quantities.js';
import {
  describeRound,
  findRemainingKw,
  getRemainingMillis,
  hasOwnAbandonedPledge,
  isCurrent,
  isDecidedLate,
  isHome,
  listAwaitedIds,
  mayOmitLoss,
  renderRoundStatus,
} from './round-state.js';
import { formatCountdown, formatTime, formatWindow } from './time.js';
import { renderAssuredCell } from './warnings.js';
import { renderPageHeader, renderPanel, renderRoundLink } from './widgets.js';

const { a, span } = html;

export class RoundListPage {
  title = 'Rounds';
  #session;
  #isDecided;
  #listing;
  #feed;

  constructor(session, isDecided) {
    this.#session = session;
    this.#isDecided = isDecided;
    this.#feed = new EffectFeed(session);
    this.#listing = new Listing(session, {
      path: '/v1/rounds',
      parameters: { decided: isDecided },
      field: 'rounds',
      annotateItems: (rounds) => this.#markOwnLosses(rounds),
      getSearchText: (round) => `${round.id} ${round.product} ${describeRound(session, round, round.hasOwnLoss).label}`,
      renderLookup: (text) => {
        const roundId = text.includes(':') ? text : `${session.status.organization_id}:${text}`;
        return a({ href: encodeUrl`#/rounds/${roundId}` }, `Look up ${roundId}`);
      },
    });
  }

  render() {
    const tabs = [
      a({ class: 'tab', href: '#/rounds', 'aria-current': !this.#isDecided && 'page' }, 'Undecided'),
      a({ class: 'tab', href: '#/decided', 'aria-current': this.#isDecided && 'page' }, 'Decided'),
    ];
    return [
      renderPageHeader(
        this.title,
        this.#listing.renderSearchField('Id, product or status'),
        this.#session.canManageRounds() && a({ class: 'button primary', href: '#/open' }, 'Open a round'),
      ),
      renderPanel(
        { id: 'rounds', title: this.#isDecided ? 'Latest outcome first' : 'Earliest deadline first', controls: tabs },
        this.#listing.render(
          this.#listColumns(),
          this.#isDecided ? 'No round has been decided.' : 'No round is undecided.',
        ),
      ),
    ];
  }

  /** A home without a link has not subtracted this organization's losses, so they are read from its feed. */
  async #markOwnLosses(rounds) {
    const staleRounds = rounds.filter((round) => round.status === 'FINALIZED' && !isCurrent(this.#session, round));
    if (staleRounds.length > 0) {
      await this.#feed.readNewEntries(Math.min(...staleRounds.map((round) => Date.parse(round.window.end))) - 1);
    }
    rounds.forEach((round) => (round.hasOwnLoss = this.#feed.hasLostEffect(round.id) || hasOwnAbandonedPledge(round)));
  }

  #listColumns() {
    const session = this.#session;
    const markOwn = (round, text) => [!isHome(session, round) && span({ class: 'note' }, 'ours '), text];
    const statusColumns = this.#isDecided
      ? [
          { title: 'Remaining', isNumeric: true, render: (round) => renderRemainingPower(session, round) },
          {
            title: 'Committed at decision',
            isNumeric: true,
            render: (round) => (round.status === 'ABANDONED' ? 'Unknown' : formatPower(round.committed_kw)),
          },
          {
            title: 'Assured',
            isWrapped: true,
            render: (round) => renderAssuredCell(round, round.hasOwnLoss && mayOmitLoss(session, round)),
          },
          {
            title: 'Decided',
            render: (round) => [
              formatTime(round.decided_at),
              isDecidedLate(round) && span({ class: 'warning' }, ' late'),
            ],
          },
        ]
      : [
          {
            title: 'Pledged',
            isNumeric: true,
            render: (round) =>
              markOwn(round, round.intervals ? formatCount(round.pledge_count, 'pledge') : formatPower(round.pledged_kw)),
          },
          {
            title: 'Pledges accepted',
            isNumeric: true,
            render: (round) => markOwn(round, formatInteger(round.pledge_count)),
          },
          {
            title: 'Closes in',
            isNumeric: true,
            render: (round) => formatRemaining(getRemainingMillis(session, round)),
          },
          { title: 'Deadline', render: (round) => formatTime(round.deadline) },
        ];
    return [
      { title: 'Round', isWrapped: true, render: (round) => renderRoundLink(round.id) },
      { title: 'Status', render: (round) => renderRoundStatus(session, round, round.hasOwnLoss) },
      { title: 'Target', isNumeric: true, render: (round) => `${round.intervals ? 'up to ' : ''}${formatPower(round.target_kw)}` },
      ...statusColumns,
      { title: 'Delivery', render: (round) => html.div({ class: 'wrapped' }, formatWindow(round.window)) },
      {
        title: 'Waiting for',
        render: (round) =>
          this.#isDecided && !isHome(session, round)
            ? span({ class: 'note' }, 'Known to the home')
            : span({ class: 'warning' }, formatIds([...new Set([...listAwaitedIds(session, round), ...(round.stand_down_unconfirmed ?? [])])], 3)),
      },
    ];
  }
}

function renderRemainingPower(session, round) {
  if (round.status !== 'FINALIZED') {
    return '–';
  }
  if (round.hasOwnLoss && mayOmitLoss(session, round)) {
    return span({ class: 'critical' }, 'Unknown');
  }
  const remainingKw = findRemainingKw(round);
  if (remainingKw === undefined) {
    return span({ class: 'note' }, 'Not tracked');
  }
  return [
    !isCurrent(session, round) && span({ class: 'note' }, 'last heard '),
    span({ class: countLostIntervals(round) > 0 && 'critical' }, formatPower(remainingKw)),
  ];
}

function formatRemaining(remainingMillis) {
  return remainingMillis > 0 ? formatCountdown(remainingMillis) : 'passed';
}
