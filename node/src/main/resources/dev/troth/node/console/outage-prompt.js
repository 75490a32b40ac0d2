import { encodeUrl, getName } from './api.js';
import { html } from './dom.js';
import { parseWindow } from './free-power-panel.js';
import { formatIds } from './quantities.js';
import { getDisplayTimeZone } from './time.js';
import { renderButton, renderNotice, renderPrompt, renderReasonField } from './widgets.js';

/** Declines or withdraws everything that a resource has in a window. */
export class OutagePrompt {
  #session;
  #onSent;
  #isOpen = false;
  #isSending = false;
  #result;
  #error;

  constructor(session, onSent) {
    this.#session = session;
    this.#onSent = onSent;
  }

  renderButton() {
    return this.#session.status.caller.role !== 'AUDITOR' && renderButton('Report an outage…', () => this.#setOpen(true));
  }

  render(resourceId) {
    if (!this.#isOpen) {
      return null;
    }
    const closePrompt = () => this.#setOpen(false);
    const renderField = (name, label) =>
      html.input({ name, required: true, autocomplete: 'off', 'aria-label': label, placeholder: label });
    const form = html.form(
      { onsubmit: (event) => this.#declineResource(resourceId, event.target.elements) },
      renderNotice(
        'warning',
        `Report an outage of ${resourceId}?`,
        'Every pledge that overlaps it is declined or withdrawn, for its whole window. This is final.',
        html.div(
          { class: 'toolbar' },
          renderReasonField(),
          renderField('from', `From, in ${getDisplayTimeZone()}`),
          renderField('until', 'Until'),
          renderButton('Close', closePrompt, { disabled: this.#isSending }),
          html.button({ class: 'destructive', disabled: this.#isSending }, 'Decline everything'),
        ),
      ),
      this.#error &&
        renderNotice('critical', this.#error.isResultUnknown ? 'Unconfirmed; send it again:' : 'Not sent:', this.#error.message),
      this.#result && renderResult(this.#result),
    );
    return renderPrompt(`Outage of ${resourceId}`, closePrompt, form);
  }

  /** The prompt stays open during a request, because it reports the result. */
  #setOpen(isOpen) {
    if (!this.#isSending) {
      this.#isOpen = isOpen;
      this.#error = this.#result = undefined;
    }
  }

  async #declineResource(resourceId, fields) {
    this.#isSending = true;
    this.#error = this.#result = undefined;
    try {
      const window = parseWindow(fields.from.value, fields.until.value, this.#session.getClockMillis());
      const request = { method: 'POST', body: { window, reason: fields.reason.value.trim() } };
      this.#result = await this.#session.sendRequest(encodeUrl`/v1/resources/${getName(resourceId)}/decline`, request);
    } catch (error) {
      this.#error = error;
    }
    this.#isSending = false;
    this.#onSent();
  }
}

function renderResult({ declined, withdrawn, failures, has_more: hasMore }) {
  const formatList = (ids) => (ids.length > 0 ? formatIds(ids, 10) : 'nothing');
  return [
    renderNotice('neutral', `Declined ${formatList(declined)}.`, `Withdrew ${formatList(withdrawn)}.`),
    failures.map((failure) => renderNotice('critical', `${failure.pledge_id} may still count:`, failure.error.message)),
    hasMore && renderNotice('critical', 'More pledges remain.', 'Send it again.'),
  ];
}
