import { encodeUrl } from './api.js';
import { BundleDownload } from './bundle-download.js';
import { CancelPrompt } from './cancel-prompt.js';
import { DayPanel } from './day-panel.js';
import { DeclinePrompt } from './decline-prompt.js';
import { DeclineReasons } from './decline-reasons.js';
import { DeliveryPrompt } from './delivery-prompt.js';
import { EndPrompt } from './end-prompt.js';
import { renderGraphPanel } from './graph-panel.js';
import { renderParticipantPanel } from './participant-panel.js';
import { PledgeIndex } from './pledge-index.js';
import { PledgePanel } from './pledge-panel.js';
import { renderRoundNotices } from './round-notices.js';
import { isDecided, isHome, renderRoundStatus } from './round-state.js';
import { renderRoundSummary } from './round-summary.js';
import { renderButton, renderLoaded, renderNotice, renderPageHeader } from './widgets.js';

const SUMMARY_INTERVAL_MILLIS = 1000;
const PLEDGES_PER_REQUEST = 5000;
const PENDING_PLEDGES_PER_REQUEST = 2000;
const PLEDGE_LIMIT_STEP = 50_000;

/** One round, live. The totals and the much larger pledge list are read separately, each at its own rate. */
export class RoundPage {
  #session;
  #roundId;
  #summaryPoller;
  #pledgePoller;
  #pledgePanel;
  #cancelPrompt;
  #endPrompt;
  #bundleDownload;
  #dayPanel = new DayPanel();
  #pledgeLimit = PLEDGE_LIMIT_STEP;

  constructor(session, roundId) {
    this.title = roundId;
    this.#session = session;
    this.#roundId = roundId;
    // Each read of an undecided round runs the solver at the home, so both intervals grow with the round.
    this.#summaryPoller = session.startPoller(
      () => this.#readSummary(),
      (round) => Math.max(SUMMARY_INTERVAL_MILLIS, isDecided(round) ? 0 : round.pledge_count / 50),
    );
    this.#pledgePoller = session.startPoller(
      () => this.#readPledges(),
      (index) => (isOutdated(index, this.#summaryPoller.value) ? 0 : SUMMARY_INTERVAL_MILLIS + index.pledges.length),
    );
    const refreshRound = () => [this.#summaryPoller, this.#pledgePoller].forEach((poller) => poller.refresh());
    this.#pledgePanel = new PledgePanel(
      new DeclinePrompt(session, refreshRound),
      new DeclineReasons(session),
      new DeliveryPrompt(session, refreshRound),
    );
    this.#cancelPrompt = new CancelPrompt(session, refreshRound);
    this.#endPrompt = new EndPrompt(session, refreshRound);
    this.#bundleDownload = new BundleDownload(session);
  }

  render() {
    const round = this.#summaryPoller.value;
    const index = this.#pledgePoller.value;
    return [
      renderPageHeader(
        [this.#roundId, round && renderRoundStatus(this.#session, round, index?.hasLostPledge)],
        round && [this.#cancelPrompt, this.#endPrompt, this.#bundleDownload].map((control) => control.renderButton(round)),
      ),
      renderLoaded(this.#summaryPoller, () => [
        this.#cancelPrompt.render(round),
        this.#bundleDownload.render(),
        renderRoundNotices(this.#session, round, index),
        renderRoundSummary(this.#session, round, index),
        round.intervals && this.#dayPanel.render(this.#session, round),
        renderLoaded(this.#pledgePoller, () => this.#renderPledges(round, index)),
        this.#endPrompt.render(round),
      ]),
    ];
  }

  #renderPledges(round, index) {
    return [
      index.isTruncated &&
        renderNotice(
          'warning',
          'Only the first pledges are loaded.',
          'The totals above cover the whole round; the panels below do not. ',
          renderButton('Load more', () => this.#loadMorePledges(), { class: 'link' }),
        ),
      // An agent's pledges are not its organization's, so they make no totals.
      isHome(this.#session, round) &&
        !index.isFiltered &&
        index.pledges.length > 0 &&
        renderParticipantPanel(this.#session, round, index),
      this.#pledgePanel.render(this.#session, round, index),
      renderGraphPanel(index, this.#pledgePanel),
    ];
  }

  #loadMorePledges() {
    this.#pledgeLimit += PLEDGE_LIMIT_STEP;
    this.#pledgePoller.refresh();
  }

  async #readSummary() {
    const round = await this.#readRound(1, '');
    if (isOutdated(this.#pledgePoller.value, round) && !this.#pledgePoller.isLoading) {
      this.#pledgePoller.refresh();
    }
    return round;
  }

  async #readPledges() {
    const summary = this.#summaryPoller.value;
    const mayHavePending = !isHome(this.#session, { id: this.#roundId }) && !(summary && isDecided(summary));
    // In this order, a pledge that the home accepts between the two reads is in both lists, and not in neither.
    const pending = mayHavePending ? await this.#readPages(PENDING_PLEDGES_PER_REQUEST, true) : { pledges: [] };
    const { round, pledges, cursor, pageCount } = await this.#readPages(PLEDGES_PER_REQUEST, false);
    if (!isDecided(round)) {
      const acceptedIds = new Set(pledges.map(({ id }) => id));
      pending.pledges.filter(({ id }) => !acceptedIds.has(id)).forEach((pledge) => pledges.push(pledge));
    }
    return new PledgeIndex(round, pledges, {
      isAtHome: isHome(this.#session, round),
      isTruncated: Boolean(cursor || pending.cursor),
      // The pages of an undecided round are not one snapshot, so their pledges match no total.
      matchesTotals: isDecided(round) || pageCount === 1,
    });
  }

  /** The result's `round` is the first page, and its `cursor` is set if the limit on pledges ended the read. */
  async #readPages(pageSize, listsPending) {
    const pledges = [];
    let round, cursor;
    let pageCount = 0;
    do {
      const page = await this.#readRound(pageSize, cursor ?? '', listsPending);
      round ??= page;
      pledges.push(...page.pledges);
      cursor = page.next_cursor;
      pageCount++;
    } while (cursor && pledges.length < this.#pledgeLimit);
    return { round, pledges, cursor, pageCount };
  }

  #readRound(limit, cursor, listsPending = false) {
    const url = encodeUrl`/v1/rounds/${this.#roundId}?limit=${limit}&after=${cursor}`;
    return this.#session.sendRequest(listsPending ? `${url}&pending=true` : url);
  }
}

/** Returns whether the pledges were read before a decision, a call or a loss that the totals show. Either may be unread. */
function isOutdated(index, round) {
  if (!index || !round) {
    return false;
  }
  const hasLaterCall = round.called_kw > (index.round.called_kw ?? 0);
  const hasLaterDelivery = round.delivery_count > (index.round.delivery_count ?? 0);
  const sumRemainingKw = (each) => each.interval_remaining_kw?.reduce((sum, kw) => sum + kw) ?? each.remaining_kw;
  const hasLaterLoss = round.called_kw === index.round.called_kw && sumRemainingKw(round) < (sumRemainingKw(index.round) ?? Infinity);
  return (isDecided(round) && !isDecided(index.round)) || hasLaterCall || hasLaterLoss || hasLaterDelivery;
}
