import { html } from './dom.js';
import { formatInteger } from './quantities.js';
import { PagedTable, renderEmptyState, renderLoaded, renderPageControls, renderTable } from './widgets.js';

const PAGE_SIZE = 25;
const INTERVAL_MILLIS = 2000;
const SEARCH_PAGE_SIZE = 1000;
const MAX_SEARCHED_COUNT = 10_000;

/**
 * A live table over a paged API listing. It reads one page, so its cost does not depend on the listing's length. The API
 * has no search, so a search reads the first MAX_SEARCHED_COUNT items and filters them here.
 */
export class Listing {
  /** `cursors` has the `after` parameter of each page up to the current one. The history entry keeps this for Back. */
  #position = history.state ?? { cursors: [''], searchText: '', matchPageIndex: 0 };
  #matchTable = new PagedTable(PAGE_SIZE);
  #lastSearch = {};
  #poller;
  #options;

  /**
   * `field` names the response's list, `getSearchText(item)` returns what a search matches, and `renderLookup(name)` links
   * to an item that a search may not have reached. The optional `annotateItems(items)` completes each page that is read.
   */
  constructor(session, options) {
    this.#options = options;
    this.#matchTable.pageIndex = this.#position.matchPageIndex;
    const readPage = async (limit, after) => {
      const query = new URLSearchParams({ ...options.parameters, limit, after });
      const response = await session.sendRequest(`${options.path}?${query}`);
      await options.annotateItems?.(response[options.field]);
      return { items: response[options.field], nextCursor: response.next_cursor };
    };
    this.#poller = session.startPoller(
      () => (this.#getTerm() ? readSearchedItems(readPage) : readPage(PAGE_SIZE, this.#position.cursors.at(-1))),
      ({ items }) => INTERVAL_MILLIS + items.length,
    );
  }

  renderSearchField(label) {
    return html.input({
      type: 'search',
      name: 'search',
      value: this.#position.searchText,
      placeholder: label,
      'aria-label': label,
      oninput: (event) => this.#setSearchText(event.target.value),
    });
  }

  render(columns, emptyText) {
    return renderLoaded(this.#poller, (page) =>
      this.#getTerm() ? this.#renderMatches(columns, page) : this.#renderPage(columns, emptyText, page),
    );
  }

  #renderPage(columns, emptyText, { items, nextCursor }) {
    const { cursors } = this.#position;
    const hasOtherPages = cursors.length > 1 || nextCursor !== '';
    return [
      items.length > 0
        ? renderTable(columns, items)
        : renderEmptyState(hasOtherPages ? 'This page is empty.' : emptyText),
      hasOtherPages &&
        renderPageControls(
          `Page ${cursors.length}`,
          cursors.length > 1 ? () => this.#moveTo(cursors.slice(0, -1)) : null,
          nextCursor ? () => this.#moveTo([...cursors, nextCursor]) : null,
        ),
    ];
  }

  #renderMatches(columns, { items, nextCursor }) {
    const term = this.#getTerm().toLowerCase();
    if (this.#lastSearch.items !== items || this.#lastSearch.term !== term) {
      const matches = items.filter((item) => this.#options.getSearchText(item).toLowerCase().includes(term));
      this.#lastSearch = { items, term, matches };
    }
    if (this.#matchTable.pageIndex !== this.#position.matchPageIndex) {
      this.#savePosition({ matchPageIndex: this.#matchTable.pageIndex });
    }
    const { matches } = this.#lastSearch;
    return [
      matches.length > 0 && this.#matchTable.render(columns, matches),
      html.footer(
        `${formatInteger(matches.length)} of ${nextCursor ? 'the first ' : ''}${formatInteger(items.length)} in this list match. `,
        (nextCursor !== '' || matches.length === 0) && this.#options.renderLookup(this.#getTerm()),
      ),
    ];
  }

  #getTerm() {
    return this.#position.searchText.trim();
  }

  #setSearchText(searchText) {
    const wasSearching = this.#getTerm() !== '';
    this.#matchTable.pageIndex = 0;
    this.#savePosition({ searchText });
    if (wasSearching !== (this.#getTerm() !== '')) {
      this.#moveTo(['']);
    }
  }

  #moveTo(cursors) {
    this.#savePosition({ cursors });
    this.#poller.value = undefined;
    this.#poller.error = undefined;
    this.#poller.refresh();
  }

  #savePosition(changes) {
    this.#position = { ...this.#position, ...changes };
    history.replaceState(this.#position, '');
  }
}

async function readSearchedItems(readPage) {
  const items = [];
  let nextCursor = '';
  do {
    const page = await readPage(SEARCH_PAGE_SIZE, nextCursor);
    items.push(...page.items);
    nextCursor = page.nextCursor;
  } while (nextCursor && items.length < MAX_SEARCHED_COUNT);
  return { items, nextCursor };
}
