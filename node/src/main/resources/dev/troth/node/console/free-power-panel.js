import { html } from './dom.js';
import { formatPower } from './quantities.js';
import { formatWindow, getDisplayTimeZone, parseLocalTime } from './time.js';
import { renderPanel } from './widgets.js';

const MAX_WINDOW_DAYS = 92;
const DAY_MILLIS = 86_400_000;

/** Takes a window, and shows the largest firm pledge that a resource admits for it. */
export class FreePowerPanel {
  /** `{start, end}` in RFC 3339, once a valid window has been submitted. */
  window;
  #session;
  #onSubmit;
  #errorMessage;

  constructor(session, onSubmit) {
    this.#session = session;
    this.#onSubmit = onSubmit;
  }

  /** `resource.free_kw` is for `resource.requestedWindow`. */
  render(resource) {
    const renderField = (name, label) =>
      html.input({ name, required: true, autocomplete: 'off', 'aria-label': label, placeholder: label });
    const controls = html.form(
      { class: 'toolbar', onsubmit: (event) => this.#submitWindow(event.target.elements) },
      renderField('start', 'Start'),
      renderField('end', 'End'),
      html.button('Check'),
    );
    return renderPanel({ id: 'free', title: 'Free power in a window', controls }, html.footer(this.#renderResult(resource)));
  }

  #renderResult({ free_kw: freeKw, requestedWindow }) {
    if (this.#errorMessage) {
      return html.span({ class: 'critical' }, this.#errorMessage);
    }
    if (!this.window) {
      return `Enter times such as 18:00 or 2027-03-21 18:00, in ${getDisplayTimeZone()}.`;
    }
    return requestedWindow === this.window
      ? [html.strong({ class: 'active' }, formatPower(freeKw)), ` can be pledged firm for ${formatWindow(this.window)}.`]
      : 'Loading…';
  }

  #submitWindow(fields) {
    this.window = undefined;
    this.#errorMessage = undefined;
    try {
      this.window = parseWindow(fields.start.value, fields.end.value, this.#session.getClockMillis());
    } catch (error) {
      this.#errorMessage = error.message;
    }
    this.#onSubmit();
  }
}

export function parseWindow(startText, endText, nowMillis) {
  const parseTime = (text) => (/^now$/i.test(text) ? nowMillis : parseLocalTime(text, getDisplayTimeZone(), nowMillis));
  const [start, end] = [startText.trim(), endText.trim()].map(parseTime);
  if (end <= start || end - start > MAX_WINDOW_DAYS * DAY_MILLIS) {
    throw new RangeError(`The end must be after the start, by at most ${MAX_WINDOW_DAYS} days.`);
  }
  if (end <= nowMillis) {
    throw new RangeError('This window has ended. A time without a date is today.');
  }
  return { start: new Date(start).toISOString(), end: new Date(end).toISOString() };
}
