import { renderEmptyState, renderLoaded, renderPageControls, renderTable } from './widgets.js';

const PAGE_SIZE = 25;
const INTERVAL_MILLIS = 2000;

/** A live table over a paged API listing. It reads one page, so its cost does not depend on the listing's length. */
export class Listing {
  /** The `after` parameter of each page up to the current one. */
  #cursors = [''];
  #poller;
  #field;

  /** `field` names the response's list. */
  constructor(session, path, parameters, field) {
    this.#field = field;
    const readPage = () => {
      const query = new URLSearchParams({ ...parameters, limit: PAGE_SIZE, after: this.#cursors.at(-1) });
      return session.sendRequest(`${path}?${query}`);
    };
    this.#poller = session.startPoller(readPage, () => INTERVAL_MILLIS);
  }

  render(columns, emptyText) {
    return renderLoaded(this.#poller, ({ [this.#field]: items, next_cursor: nextCursor }) => {
      const pageNumber = this.#cursors.length;
      const hasOtherPages = pageNumber > 1 || nextCursor !== '';
      return [
        items.length > 0
          ? renderTable(columns, items)
          : renderEmptyState(hasOtherPages ? 'This page is empty.' : emptyText),
        hasOtherPages &&
          renderPageControls(
            `Page ${pageNumber}`,
            pageNumber > 1 ? () => this.#moveTo(this.#cursors.slice(0, -1)) : null,
            nextCursor ? () => this.#moveTo([...this.#cursors, nextCursor]) : null,
          ),
      ];
    });
  }

  #moveTo(cursors) {
    this.#cursors = cursors;
    this.#poller.value = undefined;
    this.#poller.refresh();
  }
}
