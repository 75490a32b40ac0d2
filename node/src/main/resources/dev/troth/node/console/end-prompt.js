import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { isHome } from './round-state.js';
import { hasStandDowns } from './rules.js';
import { getDisplayTimeZone, parseLocalTime } from './time.js';
import { renderButton, renderNotice, renderPrompt, renderReasonField } from './widgets.js';

/** Stands a finalized round down, now or at a given time. */
export class EndPrompt {
  #session;
  #onSent;
  #isOpen = false;
  #isSending = false;
  #error;

  constructor(session, onSent) {
    this.#session = session;
    this.#onSent = onSent;
  }

  renderButton(round) {
    const canEnd =
      round.status === 'FINALIZED' &&
      hasStandDowns(round.rules_version) &&
      isHome(this.#session, round) &&
      this.#session.canManageRounds() &&
      this.#session.getClockMillis() < Date.parse(round.stand_down?.at ?? round.window.end);
    return canEnd && renderButton('End round…', () => this.#setOpen(true));
  }

  render(round) {
    if (!this.#isOpen) {
      return null;
    }
    const closePrompt = () => this.#setOpen(false);
    const timeLabel = `Time in ${getDisplayTimeZone()}, or now`;
    const form = html.form(
      { onsubmit: (event) => this.#endRound(round, event.target.elements) },
      renderNotice(
        'warning',
        `End ${round.id}?`,
        `Every plant is told to stop. Enter a time in ${getDisplayTimeZone()}, or “now”. This is final: the time can only be moved earlier.`,
        html.div(
          { class: 'toolbar' },
          renderReasonField(),
          html.input({ name: 'at', placeholder: timeLabel, 'aria-label': timeLabel, autocomplete: 'off' }),
          renderButton('Close', closePrompt, { disabled: this.#isSending }),
          html.button({ class: 'destructive', disabled: this.#isSending }, 'End the round'),
        ),
      ),
      this.#error && renderEndError(this.#error),
    );
    return renderPrompt(`End ${round.id}`, closePrompt, form);
  }

  /** The prompt stays open during a request, because it reports the result. */
  #setOpen(isOpen) {
    if (!this.#isSending) {
      this.#isOpen = isOpen;
      this.#error = undefined;
    }
  }

  async #endRound(round, fields) {
    this.#isSending = true;
    this.#error = undefined;
    try {
      const text = fields.at.value.trim();
      const nowMillis = this.#session.getClockMillis();
      if (!text) {
        throw new RangeError('enter a time, or “now”.');
      }
      const at = /^now$/i.test(text) ? undefined : new Date(parseLocalTime(text, getDisplayTimeZone(), nowMillis));
      if (at <= nowMillis) {
        throw new RangeError('that time has passed. Add its date, or enter “now”.');
      }
      const body = { reason: fields.reason.value.trim(), at };
      await this.#session.sendRequest(encodeUrl`/v1/rounds/${round.id}/end`, { method: 'POST', body });
      this.#isOpen = false;
    } catch (error) {
      this.#error = error;
    }
    this.#isSending = false;
    this.#onSent();
  }
}

function renderEndError(error) {
  return error.isResultUnknown
    ? renderNotice('warning', 'The stand-down is unconfirmed:', `${error.message}. Sending it again is safe.`)
    : renderNotice('critical', 'Not ended:', error.message);
}
