import { encodeUrl } from './api.js';
import { renderDayChart } from './day-panel.js';
import { describeIntervals } from './day-state.js';
import { html } from './dom.js';
import { formatInteger, formatPower } from './quantities.js';
import { createDraft, editDraft, listRoundOptions, parseDraft } from './round-draft.js';
import { formatRoundRefusal } from './round-refusal.js';
import { isDecided } from './round-state.js';
import { expiresWithWindow, hasMarketDays } from './rules.js';
import { formatCountdown, formatTime, getDisplayTimeZone } from './time.js';
import { renderButton, renderNotice, renderPageHeader, renderPanel, renderProperties } from './widgets.js';

const { button, div, fieldset, footer, form, input, label, legend, p, textarea } = html;

const FIELD_GROUPS = {
  Round: [
    { id: 'name', title: 'Name', hint: 'Unique in this organization, such as evening-peak-0321' },
    { id: 'target', title: 'Target (MW)', hint: 'Nothing takes effect unless this much holds' },
    { id: 'timeZone', title: 'Time zone', hint: 'Of every time in this form', list: 'time-zones' },
  ],
  Times: [
    { id: 'deadline', title: 'Pledge deadline', hint: '2027-03-21 14:05, or 14:05 for today' },
    { id: 'start', title: 'Delivery starts' },
    { id: 'end', title: 'Delivery ends' },
  ],
  Optional: [
    { id: 'cap', title: 'Cap (MW)', hint: 'Calls the cheapest pledges and releases the rest' },
    { id: 'decideBy', title: 'Abort if undecided at', hint: 'From rules version 2, at most the end of delivery' },
    { id: 'audience', title: 'Organizations', hint: 'Ids separated by commas. Default: all' },
    { id: 'product', title: 'Product', hint: 'Default: shed' },
  ],
  'Hard limits': [
    { id: 'maximum', title: 'Maximum (MW)', hint: 'No decision or call of standby exceeds it' },
    { id: 'maxPrice', title: 'Highest price per MWh', hint: 'In minor currency units; a dearer pledge is refused' },
    { id: 'zones', title: 'Zones', hint: 'Separated by commas. Default: all' },
  ],
  'If a plant fails': [
    { id: 'standby', title: 'Standby (MW)', hint: 'Holds surplus pledges to replace it' },
    { id: 'required', title: 'Stand down below (MW)', hint: 'Stops every plant, until 30 s before delivery' },
    { id: 'acknowledgeWithin', title: 'Acknowledge within (s)', hint: 'An effect without an answer is then declined' },
  ],
};

const DAY_FIELD_GROUPS = {
  'Market day and network': [
    { id: 'interval', title: 'Interval (min)', hint: 'The target and the maximum then apply to each' },
    { id: 'targets', title: 'Targets (MW)', hint: "Paste a spreadsheet's column, one line an interval", isMultiline: true },
    { id: 'shortfallPrice', title: 'Shortfall price per MWh', hint: 'Without it, one short interval aborts the day' },
    { id: 'zoneLimits', title: 'Zone limits (MW)', hint: 'Such as line-7=50; north=200' },
  ],
};

/** Opens a round in two steps: the form, then a review of the values that will be sent. */
export class OpenRoundPage {
  title = 'Open a round';
  #session;
  #draft;
  #parsed = { errors: {} };
  #isSending = false;
  #sendError;

  constructor(session) {
    this.#session = session;
    this.#draft = createDraft(getDisplayTimeZone(), session.getClockMillis());
  }

  render() {
    if (!this.#session.canManageRounds()) {
      return renderNotice('warning', 'Not permitted:', 'only an operator or an admin can open a round.');
    }
    return div(
      { class: 'narrow' },
      renderPageHeader(this.title),
      this.#parsed.terms ? this.#renderReview() : this.#renderForm(),
    );
  }

  #renderForm() {
    const groups = { ...FIELD_GROUPS, ...(hasMarketDays(this.#session.status.rules_version) && DAY_FIELD_GROUPS) };
    const allFields = Object.values(groups).flat();
    const focusedField = allFields.find(({ id }) => this.#parsed.errors[id]) ?? allFields[0];
    return form(
      { class: 'panel', onsubmit: () => (this.#parsed = parseDraft(this.#draft, this.#session.getClockMillis())) },
      Object.entries(groups).map(([title, fields]) =>
        fieldset(
          legend(title),
          fields.map((field) => this.#renderField(field, field === focusedField)),
        ),
      ),
      footer({ class: 'toolbar' }, button({ class: 'primary' }, 'Review')),
    );
  }

  #renderField({ id, title, hint, list, isMultiline }, isFocused) {
    const error = this.#parsed.errors[id];
    const attributes = {
      id,
      autocomplete: 'off',
      'data-focus': isFocused,
      'aria-invalid': error && 'true',
      'aria-describedby': `${id}-note`,
      oninput: (event) => editDraft(this.#draft, id, event.target.value),
    };
    return div(
      label({ for: id }, title),
      isMultiline ? textarea(attributes, this.#draft[id]) : input({ ...attributes, list, value: this.#draft[id] }),
      p({ id: `${id}-note`, class: error ? 'note critical' : 'note' }, error ?? hint),
    );
  }

  #renderReview() {
    const { name, timeZone, terms } = this.#parsed;
    const capKw = terms.cap_kw ?? terms.max_kw;
    const formatExactPower = (kw) => `${formatPower(kw)} (${formatInteger(kw)} kW)`;
    const formatInBothZones = (instant) => [
      formatTime(instant, timeZone),
      timeZone !== 'UTC' && div({ class: 'note' }, formatTime(instant, 'UTC')),
    ];
    return renderPanel(
      { id: 'review', title: `${this.#session.status.organization_id}:${name}` },
      renderProperties([
        [terms.intervals ? 'Peak target' : 'Target', formatExactPower(terms.target_kw)],
        terms.intervals || terms.zone_limits
          ? ['Calls', terms.intervals ? `The cheapest selection for ${describeIntervals(terms)}` : 'As much as the limits allow']
          : ['Cap', capKw ? formatExactPower(capKw) : 'None: every pledge that holds takes effect'],
        ['Time zone', timeZone],
        ['Pledge deadline', formatInBothZones(terms.deadline)],
        ['Delivery starts', formatInBothZones(terms.window.start)],
        ['Delivery ends', formatInBothZones(terms.window.end)],
        ['Closes in', formatCountdown(Math.max(0, terms.deadline - this.#session.getClockMillis()))],
        ['Abort if undecided at', terms.decide_by && formatInBothZones(terms.decide_by)],
        ['Organizations', terms.audience?.join(', ') ?? 'Every member that can take part'],
        ['Product', terms.product ?? 'shed'],
        ...listRoundOptions(terms, formatExactPower),
      ]),
      terms.intervals && renderDayChart(terms),
      terms.window.start < terms.deadline &&
        renderNotice('warning', 'Delivery starts before the deadline.', 'Every effect will be late.'),
      terms.decide_by > terms.window.end &&
        expiresWithWindow(this.#session.status.rules_version) &&
        renderNotice(
          'warning',
          'An undecided round aborts earlier, when delivery ends.',
          'The later time applies only if an organization of the round still has rules version 1.',
        ),
      terms.product &&
        terms.product !== 'shed' &&
        renderNotice(
          'warning',
          `Only resources whose product is exactly "${terms.product}" add to the total.`,
          'Those with the default, "shed", add 0 MW.',
        ),
      this.#sendError && renderSendError(this.#sendError, timeZone),
      footer(
        { class: 'toolbar' },
        renderButton('Edit', () => this.#returnToForm(), { disabled: this.#isSending }),
        renderButton('Open the round', () => this.#openRound(), { class: 'primary', disabled: this.#isSending }),
      ),
    );
  }

  #returnToForm() {
    this.#parsed = { errors: {} };
    this.#sendError = undefined;
  }

  async #openRound() {
    const { name, terms } = this.#parsed;
    const initialHash = location.hash;
    this.#isSending = true;
    try {
      const round = await this.#session.sendRequest(encodeUrl`/v1/rounds/${name}`, { method: 'PUT', body: terms });
      if (isDecided(round)) {
        this.#sendError = new Error(
          `${round.id} exists and has ${round.status.toLowerCase()}, so nothing was opened. Choose another name.`,
        );
      } else if (location.hash === initialHash) {
        location.hash = encodeUrl`#/rounds/${round.id}`;
      }
    } catch (error) {
      this.#sendError = error;
    }
    this.#isSending = false;
  }
}

function renderSendError(error, timeZone) {
  return error.isResultUnknown
    ? renderNotice(
        'warning',
        'The round may be open:',
        `${error.message}. Send it again unchanged; one name opens one round.`,
      )
    : renderNotice('critical', 'Refused:', error.code ? formatRoundRefusal(error.message, timeZone) : error.message);
}
