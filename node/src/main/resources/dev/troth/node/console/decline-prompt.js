import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { isCommitted, isDeclined } from './pledge-state.js';
import { formatPower } from './quantities.js';
import { isAwaitingDecision, isDecided } from './round-state.js';
import { announcesDeclines, declinesPendingPledges } from './rules.js';
import { renderButton, renderNotice, renderPrompt, renderReasonField } from './widgets.js';

/** Declines one of the organization's own pledges with a reason, as when its plant has tripped. */
export class DeclinePrompt {
  #session;
  #onSent;
  #pledgeId;
  #isSending = false;
  #error;

  constructor(session, onSent) {
    this.#session = session;
    this.#onSent = onSent;
  }

  /** Mirrors the API's rule, so that the table offers no decline that is certain to be refused. */
  canDecline(round, pledge) {
    const { caller, rules_version: blockVersion } = this.#session.status;
    const mayCount =
      pledge.status === 'ACCEPTED' || (pledge.status === 'PENDING' && declinesPendingPledges(blockVersion));
    const isLive = mayCount && !isDeclined(pledge) && pledge.effect_response !== 'EXPIRED';
    if (!isLive || !this.#session.isOwn(pledge.id) || caller.role === 'AUDITOR') {
      return false;
    }
    if (!announcesDeclines(blockVersion)) {
      return pledge.effect_issued === true && caller.role !== 'OPERATOR';
    }
    if (isDecided(round)) {
      return isCommitted(pledge) || pledge.disposition === 'STANDBY';
    }
    const isPastWithdrawal = isAwaitingDecision(this.#session, round) || pledge.withdrawal_refusal !== undefined;
    return announcesDeclines(round.rules_version) && isPastWithdrawal;
  }

  renderButton(round, pledge) {
    const attributes = { class: 'link', 'aria-label': `Decline ${pledge.id}`, disabled: this.#isSending };
    return this.canDecline(round, pledge) && renderButton('Decline…', () => this.#selectPledge(pledge.id), attributes);
  }

  render(round, index) {
    const pledge = index.graph.findPledge(this.#pledgeId);
    if (!pledge || isDeclined(pledge)) {
      return null;
    }
    const closePrompt = () => this.#selectPledge(undefined);
    const form = html.form(
      { onsubmit: (event) => this.#declinePledge(event.target.elements.reason.value.trim()) },
      renderNotice(
        'warning',
        `Decline ${pledge.id}, ${formatPower(pledge.committed_kw ?? pledge.kw)} on ${pledge.resource}?`,
        'This is final: it reports that the resource will not deliver. ',
        announcesDeclines(round.rules_version)
          ? 'Pledges that rest on it can lose their condition.'
          : "Under this round's rules, other participants are not notified.",
        html.div(
          { class: 'toolbar' },
          renderReasonField(),
          renderButton('Close', closePrompt, { disabled: this.#isSending }),
          html.button({ class: 'destructive', disabled: this.#isSending }, 'Decline the pledge'),
        ),
      ),
      this.#error && renderDeclineError(this.#error, this.canDecline(round, pledge)),
    );
    return renderPrompt(`Decline ${pledge.id}`, closePrompt, form);
  }

  /** The prompt stays open during a request, because it reports the result. */
  #selectPledge(pledgeId) {
    if (this.#isSending) {
      return;
    }
    this.#pledgeId = pledgeId;
    this.#error = undefined;
  }

  async #declinePledge(reason) {
    const request = { method: 'PUT', body: { response: 'DECLINED', reason } };
    this.#isSending = true;
    this.#error = undefined;
    try {
      await this.#session.sendRequest(encodeUrl`/v1/effects/${this.#pledgeId}/response`, request);
      this.#pledgeId = undefined;
    } catch (error) {
      this.#error = error;
    }
    this.#isSending = false;
    this.#onSent();
  }
}

function renderDeclineError(error, canRetry) {
  if (!canRetry) {
    return renderNotice('critical', 'Not declined:', 'the pledge has no effect to decline now.');
  }
  return error.isResultUnknown
    ? renderNotice('warning', 'The decline is unconfirmed:', `${error.message}. Declining again is safe.`)
    : renderNotice('critical', 'Not declined:', error.message);
}
