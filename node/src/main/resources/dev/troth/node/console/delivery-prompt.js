import { encodeUrl, getName, getOrganizationId } from './api.js';
import { html } from './dom.js';
import { isDisconnected } from './links.js';
import { formatInteger, formatPower, parseKilowattHours } from './quantities.js';
import { hasDeliveryReports, refusesUnsendableReports } from './rules.js';
import { renderButton, renderNotice, renderPrompt } from './widgets.js';

/** Reports or corrects the energy that one of the organization's own effects delivered. */
export class DeliveryPrompt {
  #session;
  #onSent;
  /** The pledge as it was when the prompt opened. Its `delivery_version` guards against a concurrent report. */
  #pledge;
  #isSending = false;
  #error;

  constructor(session, onSent) {
    this.#session = session;
    this.#onSent = onSent;
  }

  renderButton(round, pledge) {
    const canReport =
      hasDeliveryReports(round.rules_version) &&
      !(refusesUnsendableReports(this.#session.status.rules_version) && isDisconnected(this.#session, getOrganizationId(round.id))) &&
      pledge.effect_issued === true &&
      this.#session.isOwn(pledge.id) &&
      ['ADMIN', 'AGENT'].includes(this.#session.status.caller.role) &&
      this.#session.getClockMillis() >= Date.parse((pledge.window ?? round.window).start);
    const attributes = { class: 'link', 'aria-label': `Report the delivery of ${pledge.id}` };
    return canReport && renderButton('Report energy…', () => this.#selectPledge({ ...pledge, round_id: round.id }), attributes);
  }

  render() {
    const pledge = this.#pledge;
    if (!pledge) {
      return null;
    }
    const closePrompt = () => this.#selectPledge(undefined);
    const label = 'Energy in kWh';
    const form = html.form(
      { onsubmit: (event) => this.#reportDelivery(event.target.elements.energy.value.trim()) },
      renderNotice(
        'neutral',
        `How much did ${pledge.id}, ${formatPower(pledge.committed_kw)} on ${pledge.resource}, deliver?`,
        'The report covers the whole window, and replaces an earlier one.',
        html.div(
          { class: 'toolbar' },
          html.input({ name: 'energy', required: true, autocomplete: 'off', 'aria-label': label, placeholder: label }),
          renderButton('Close', closePrompt, { disabled: this.#isSending }),
          html.button({ disabled: this.#isSending }, 'Report the delivery'),
        ),
      ),
      this.#error &&
        renderNotice(
          'critical',
          this.#error.isResultUnknown ? 'Unconfirmed; send it again:' : 'Not reported:',
          this.#error.message,
        ),
    );
    return renderPrompt(`Delivery of ${pledge.id}`, closePrompt, form);
  }

  /** The prompt stays open during a request, because it reports the result. */
  #selectPledge(pledge) {
    if (!this.#isSending) {
      this.#pledge = pledge;
      this.#error = undefined;
    }
  }

  async #reportDelivery(energyText) {
    this.#isSending = true;
    this.#error = undefined;
    try {
      const body = { delivered_kwh: parseKilowattHours(energyText), if_version: this.#pledge.delivery_version ?? 0 };
      await this.#session.sendRequest(encodeUrl`/v1/effects/${this.#pledge.id}/delivery`, { method: 'PUT', body });
      this.#pledge = undefined;
    } catch (error) {
      this.#error = error.code === 'INVALID_STATE' ? await this.#describeConflict(error).catch(() => error) : error;
    }
    this.#isSending = false;
    this.#onSent();
  }

  /** If another user has reported meanwhile, shows that value, and lets the next report replace it. */
  async #describeConflict(error) {
    const { id, round_id: roundId, delivery_version: version } = this.#pledge;
    const current = await this.#session.sendRequest(encodeUrl`/v1/rounds/${roundId}/pledges/${getName(id)}`);
    if (current.delivery_version === version) {
      return error;
    }
    this.#pledge = current;
    return new Error(`another user has reported ${formatInteger(current.delivered_kwh)} kWh. Report again to replace that.`);
  }
}
