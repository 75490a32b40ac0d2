import { html } from './dom.js';
import { formatPower } from './quantities.js';
import { formatWindow, getDisplayTimeZone, parseLocalTime } from './time.js';
import { renderPanel } from './widgets.js';

const MAX_WINDOW_DAYS = 92;
const DAY_MILLIS = 86_400_000;

/** Asks for the largest firm pledge that a resource admits in a window that the operator types. */
export class WindowLimit {
  window;
  #session;
  #onChange;
  #error;

  constructor(session, onChange) {
    this.#session = session;
    this.#onChange = onChange;
  }

  /** `freeKw` was read for `window`, which may not be the current one yet. */
  render(window, freeKw) {
    const renderField = (name, label) => html.input({ name, placeholder: label, 'aria-label': label });
    const controls = html.form(
      { class: 'toolbar', onsubmit: (event) => this.#setWindow(event.target.elements) },
      renderField('start', 'Start, such as 18:00'),
      renderField('end', 'End'),
      html.button('Show the limit'),
    );
    const result =
      window && window === this.window
        ? `${formatWindow(window)}: a firm pledge of up to ${formatPower(freeKw)}`
        : `Times are in ${getDisplayTimeZone()}: 2027-03-21 18:00, or 18:00 for today.`;
    return renderPanel(
      { id: 'window-limit', title: 'Limit for a window', controls },
      html.footer(this.#error ? html.span({ class: 'critical' }, this.#error) : result),
    );
  }

  #setWindow(fields) {
    const parseField = ({ value }) =>
      new Date(parseLocalTime(value.trim(), getDisplayTimeZone(), this.#session.getClockMillis()));
    try {
      const [start, end] = [fields.start, fields.end].map(parseField);
      if (end <= start || end - start > MAX_WINDOW_DAYS * DAY_MILLIS) {
        throw new RangeError(`The window must end after its start, and within ${MAX_WINDOW_DAYS} days.`);
      }
      this.window = { start: start.toISOString(), end: end.toISOString() };
      this.#error = undefined;
      this.#onChange();
    } catch (error) {
      this.#error = error.message;
    }
  }
}
