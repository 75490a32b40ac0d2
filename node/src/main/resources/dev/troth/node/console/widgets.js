// The elements that several pages share. A `tone` is 'neutral', 'active', 'good', 'warning' or 'critical'.

import { encodeUrl, getName } from './api.js';
import { createKeyHandler, html } from './dom.js';
import { formatInteger } from './quantities.js';

const { a, button, dd, div, dl, dt, h1, h2, header, p, section, span, strong, table, tbody, td, th, thead, tr } = html;

export function renderPageHeader(title, ...controls) {
  return header(
    { class: 'page-header' },
    h1({ tabindex: -1, 'data-focus': true }, title),
    div({ class: 'toolbar' }, controls),
  );
}

export function renderPanel({ id, title, controls }, ...content) {
  return section({ id, class: 'panel' }, header(h2(title), div({ class: 'toolbar' }, controls)), content);
}

export function renderBadge(tone, text) {
  return span({ class: `badge ${tone}` }, text);
}

export function renderNotice(tone, title, ...content) {
  return div({ class: `notice ${tone}` }, strong(title), ' ', content);
}

/** A modal dialog: it moves no content, and the rest of the page is inert while it is rendered. */
export function renderPrompt(label, onDismiss, content) {
  return html.dialog(
    {
      class: 'prompt',
      'aria-label': label,
      onkeydown: createKeyHandler(['Escape'], onDismiss),
      // The dialog is the target of a click on its backdrop, which would take the focus from its field.
      onmousedown: (event) => event.target !== event.currentTarget,
    },
    content,
  );
}

/** The focused field of a prompt whose request is logged with a reason. */
export function renderReasonField() {
  return html.input({
    name: 'reason',
    required: true,
    pattern: '.*\\S.*',
    maxlength: 1024,
    placeholder: 'Reason, for the log',
    'aria-label': 'Reason',
    autocomplete: 'off',
    'data-focus': true,
  });
}

export function renderEmptyState(...content) {
  return p({ class: 'empty' }, content);
}

export function renderTile(id, label, value, note) {
  return div(
    { id, class: 'tile' },
    div({ class: 'label' }, label),
    div({ class: 'value' }, value),
    div({ class: 'note' }, note),
  );
}

/** `entries` are `[label, value]` pairs. Those without a value are omitted. */
export function renderProperties(entries) {
  return dl(
    { class: 'properties' },
    entries.filter(([, value]) => value).map(([label, value]) => div(dt(label), dd(value))),
  );
}

export function renderRoundLink(roundId) {
  return a({ href: encodeUrl`#/rounds/${roundId}` }, roundId);
}

export function renderResourceLink(resourceId) {
  return a({ href: encodeUrl`#/resources/${getName(resourceId)}` }, resourceId);
}

export function renderButton(text, onclick, attributes = {}) {
  return button({ type: 'button', onclick, ...attributes }, text);
}

/** Each column is `{title, render(item), isNumeric, isWrapped}`. An item's `id`, if it has one, is the key of its row. */
export function renderTable(columns, items) {
  const getAttributes = (column) => ({ class: column.isNumeric ? 'numeric' : column.isWrapped && 'wrapped' });
  const renderCells = (item) => columns.map((column) => td(getAttributes(column), column.render(item)));
  return div(
    { class: 'scroller' },
    table(
      thead(tr(columns.map((column) => th({ scope: 'col', ...getAttributes(column) }, column.title)))),
      tbody(items.map((item) => tr({ 'data-key': item.id }, renderCells(item)))),
    ),
  );
}

/** Renders a poller's value, or its loading or error state while it has none. */
export function renderLoaded(poller, renderValue) {
  if (poller.value !== undefined) {
    return renderValue(poller.value);
  }
  return poller.error ? renderNotice('warning', 'Cannot load:', poller.error.message) : renderEmptyState('Loading…');
}

/** An absent handler disables its button. */
export function renderPageControls(text, onPrevious, onNext) {
  return html.footer(
    { class: 'toolbar' },
    span(text),
    renderButton('Previous', onPrevious, { disabled: !onPrevious }),
    renderButton('Next', onNext, { disabled: !onNext }),
  );
}

/** A table of items that are all in memory. Only one page of them is in the DOM. */
export class PagedTable {
  pageIndex = 0;
  #pageSize;

  constructor(pageSize) {
    this.#pageSize = pageSize;
  }

  render(columns, items) {
    this.pageIndex = Math.max(0, Math.min(this.pageIndex, Math.ceil(items.length / this.#pageSize) - 1));
    const start = this.pageIndex * this.#pageSize;
    const end = Math.min(start + this.#pageSize, items.length);
    return [
      renderTable(columns, items.slice(start, end)),
      items.length > this.#pageSize &&
        renderPageControls(
          `${formatInteger(start + 1)}–${formatInteger(end)} of ${formatInteger(items.length)}`,
          start > 0 ? () => this.pageIndex-- : null,
          end < items.length ? () => this.pageIndex++ : null,
        ),
    ];
  }
}
