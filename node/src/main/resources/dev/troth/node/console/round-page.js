import { encodeUrl, getOrganizationId } from './api.js';
import { createKeyHandler, html } from './dom.js';
import { renderGraphPanel } from './graph-panel.js';
import { renderParticipantPanel } from './participant-panel.js';
import { PledgeIndex } from './pledge-index.js';
import { PledgePanel } from './pledge-panel.js';
import { sumCommittedKw } from './pledge-state.js';
import { formatCount, formatPower } from './quantities.js';
import { isDecided, isHome, renderRoundStatus } from './round-state.js';
import { renderRoundSummary } from './round-summary.js';
import { renderButton, renderLoaded, renderNotice, renderPageHeader } from './widgets.js';

const SUMMARY_INTERVAL_MILLIS = 1000;
const SETTLED_INTERVAL_MILLIS = 30_000;
const PLEDGES_PER_REQUEST = 5000;
const PLEDGE_LIMIT_STEP = 50_000;

/** One round, live. The totals and the much larger pledge list are read separately, each at its own rate. */
export class RoundPage {
  #session;
  #roundId;
  #summaryPoller;
  #pledgePoller;
  #pledgePanel = new PledgePanel();
  #pledgeLimit = PLEDGE_LIMIT_STEP;
  #isConfirmingCancel = false;
  #cancelError;

  constructor(session, roundId) {
    this.title = roundId;
    this.#session = session;
    this.#roundId = roundId;
    // Each read of an open round runs the solver at the home, so both intervals grow with the round.
    this.#summaryPoller = session.startPoller(
      () => this.#readSummary(),
      (round) => (round.settled ? SETTLED_INTERVAL_MILLIS : Math.max(SUMMARY_INTERVAL_MILLIS, round.pledge_count / 50)),
    );
    this.#pledgePoller = session.startPoller(
      () => this.#readPledges(),
      (index) =>
        isOutcomeMissing(this.#summaryPoller.value, index) ? 0 : SUMMARY_INTERVAL_MILLIS + index.pledges.length,
    );
  }

  render() {
    const round = this.#summaryPoller.value;
    const canCancel = round && !isDecided(round) && isHome(this.#session, round) && this.#session.canManageRounds();
    return [
      renderPageHeader(
        [this.#roundId, round && renderRoundStatus(round)],
        canCancel && renderButton('Cancel round…', () => (this.#isConfirmingCancel = true)),
      ),
      canCancel && this.#isConfirmingCancel && this.#renderCancelConfirmation(),
      this.#cancelError && round.abort_reason !== 'CANCELLED' && renderCancelError(this.#cancelError),
      renderLoaded(this.#summaryPoller, () => [
        renderRoundSummary(this.#session, round),
        renderLoaded(this.#pledgePoller, (index) => this.#renderPledges(round, index)),
      ]),
    ];
  }

  #renderPledges(round, index) {
    return [
      renderDeclineNotice(index.pledgesByFilter.Declined),
      index.isTruncated &&
        renderNotice(
          'warning',
          'Only the first pledges are loaded.',
          'The totals above cover the whole round; the panels below do not. ',
          renderButton('Load more', () => this.#loadMorePledges(), { class: 'link' }),
        ),
      isHome(this.#session, round) && index.pledges.length > 0 && renderParticipantPanel(this.#session, round, index),
      this.#pledgePanel.render(this.#session, round, index),
      renderGraphPanel(index, this.#pledgePanel),
    ];
  }

  #renderCancelConfirmation() {
    const keepRound = () => (this.#isConfirmingCancel = false);
    return renderNotice(
      'warning',
      `Cancel ${this.#roundId}?`,
      'Every pledge is released, and the round cannot be reopened.',
      html.span(
        { class: 'toolbar', onkeydown: createKeyHandler(['Escape'], keepRound) },
        renderButton('Keep the round', keepRound, { 'data-focus': true }),
        renderButton('Cancel the round', () => this.#cancelRound(), { class: 'destructive' }),
      ),
    );
  }

  async #cancelRound() {
    this.#isConfirmingCancel = false;
    this.#cancelError = undefined;
    try {
      await this.#session.sendRequest(encodeUrl`/v1/rounds/${this.#roundId}/cancel`, { method: 'POST' });
    } catch (error) {
      this.#cancelError = error;
    }
    this.#summaryPoller.refresh();
  }

  #loadMorePledges() {
    this.#pledgeLimit += PLEDGE_LIMIT_STEP;
    this.#pledgePoller.refresh();
  }

  async #readSummary() {
    const round = await this.#readRound(1, '');
    if (isOutcomeMissing(round, this.#pledgePoller.value) && !this.#pledgePoller.isLoading) {
      this.#pledgePoller.refresh();
    }
    return round;
  }

  async #readPledges() {
    const pledges = [];
    let cursor = '';
    let hasOutcome = true;
    let pledgedKw;
    do {
      const page = await this.#readRound(PLEDGES_PER_REQUEST, cursor);
      pledges.push(...page.pledges);
      hasOutcome &&= isDecided(page);
      // The pages of an undecided round are not one snapshot, so their pledges match no total.
      pledgedKw = hasOutcome || !cursor ? page.pledged_kw : undefined;
      cursor = page.next_cursor;
    } while (cursor && pledges.length < this.#pledgeLimit);
    const { organization_id: organizationId, caller } = this.#session.status;
    const canSeeAll = getOrganizationId(this.#roundId) === organizationId && caller.role !== 'AGENT';
    const isTruncated = Boolean(cursor);
    return new PledgeIndex(pledges, { hasOutcome, isTruncated, isComplete: canSeeAll && !isTruncated, pledgedKw });
  }

  #readRound(limit, cursor) {
    return this.#session.sendRequest(encodeUrl`/v1/rounds/${this.#roundId}?limit=${limit}&after=${cursor}`);
  }
}

/** Returns whether the pledges were read before a decision that the totals already show. Either may be unread. */
function isOutcomeMissing(round, index) {
  return round !== undefined && isDecided(round) && index?.hasOutcome === false;
}

function renderDeclineNotice(declined) {
  const title = `${formatPower(sumCommittedKw(declined))} declined, in ${formatCount(declined.length, 'pledge')}.`;
  return declined.length > 0 && renderNotice('critical', title, 'A decline does not lower the committed total.');
}

function renderCancelError(error) {
  return error.isResultUnknown
    ? renderNotice('warning', 'The cancellation is unconfirmed:', `${error.message}. Cancelling again is safe.`)
    : renderNotice('critical', 'Not cancelled:', error.message);
}
