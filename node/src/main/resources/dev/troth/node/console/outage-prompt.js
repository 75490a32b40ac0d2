import { encodeUrl, getName } from './api.js';
import { html } from './dom.js';
import { parseWindow } from './free-power-panel.js';
import { formatIds, formatPower } from './quantities.js';
import { getDisplayTimeZone } from './time.js';
import { renderButton, renderNotice, renderPrompt, renderReasonField } from './widgets.js';

/** Reports an outage of a resource in a window, or ends one. */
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
      { onsubmit: (event) => this.#sendRequest(resourceId, event.target.elements, event.submitter?.value || 'decline') },
      renderNotice(
        'warning',
        `Report an outage of ${resourceId}?`,
        'Every pledge that overlaps it is declined or withdrawn, for its whole window. This is final. New pledges are refused until the outage ends.',
        html.div(
          { class: 'toolbar' },
          renderReasonField(),
          renderField('from', `From, in ${getDisplayTimeZone()}, or now`),
          renderField('until', 'Until'),
          renderButton('Close', closePrompt, { disabled: this.#isSending }),
          html.button({ class: 'destructive', disabled: this.#isSending }, 'Decline everything'),
          html.button({ value: 'restore', formnovalidate: true, disabled: this.#isSending }, 'End an outage in this window'),
        ),
      ),
      this.#error &&
        renderNotice('critical', this.#error.isResultUnknown ? 'Unconfirmed; send it again:' : 'Not sent:', this.#error.message),
      this.#result && (this.#result.id ? renderRestoration(this.#result) : renderOutage(this.#result)),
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

  async #sendRequest(resourceId, fields, action) {
    this.#isSending = true;
    this.#error = this.#result = undefined;
    try {
      const window = parseWindow(fields.from.value, fields.until.value, this.#session.getClockMillis());
      const body = action === 'decline' ? { window, reason: fields.reason.value.trim() } : { window };
      const path = encodeUrl`/v1/resources/${getName(resourceId)}/${action}`;
      this.#result = await this.#session.sendRequest(path, { method: 'POST', body });
    } catch (error) {
      this.#error = error;
    }
    this.#isSending = false;
    this.#onSent();
  }
}

function renderRestoration({ free_kw: freeKw }) {
  return renderNotice('neutral', 'The outage has ended for this window.', `${formatPower(freeKw)} can be pledged firm.`);
}

function renderOutage({ declined, withdrawn, failures, has_more: hasMore, unavailable: isUnavailable }) {
  const formatList = (ids) => (ids.length > 0 ? formatIds(ids, 10) : 'nothing');
  return [
    renderNotice('neutral', `Declined ${formatList(declined)}.`, `Withdrew ${formatList(withdrawn)}.`),
    isUnavailable && renderNotice('neutral', 'New pledges in this window are refused.'),
    !isUnavailable && !hasMore && failures.length === 0 && renderNotice('critical', 'New pledges are still admitted.', 'The replica runs an older release.'),
    failures.map(({ pledge_id: id = 'A new pledge', error }) => renderNotice('critical', `${id} may still count:`, error.message)),
    hasMore && renderNotice('critical', 'More pledges remain.', 'Send it again.'),
  ];
}
