import { encodeUrl, getName } from './api.js';
import { html } from './dom.js';
import { EffectFeed } from './effect-feed.js';
import { describeResponse } from './pledge-state.js';
import { formatInteger, formatPower } from './quantities.js';
import { formatWindow } from './time.js';
import {
  renderBadge,
  renderEmptyState,
  renderLoaded,
  renderPageControls,
  renderPageHeader,
  renderPanel,
  renderResourceLink,
  renderRoundLink,
  renderTable,
} from './widgets.js';

const INTERVAL_MILLIS = 3000;
const PAGE_SIZE = 20;

const COLUMNS = [
  { title: 'Delivery', render: renderWindow },
  { title: 'Resource', isWrapped: true, render: (row) => renderResourceLink(row.resource) },
  { title: 'Power', isNumeric: true, render: (row) => formatPower(row.kw) },
  { title: 'Round', isWrapped: true, render: (row) => renderRoundLink(row.roundId) },
  { title: 'Pledge', isWrapped: true, render: (row) => row.id },
  { title: 'Effect', render: ({ state }) => renderBadge(state.tone, state.label) },
  { title: 'Response', render: ({ response }) => renderBadge(response.tone, response.label) },
  { title: 'Warning', isWrapped: true, render: ({ warning }) => html.span({ class: 'warning' }, warning) },
];

/** The deliveries that the user's resources must still make, in all rounds, and below them the cancelled ones. */
export class DeliveryPage {
  title = 'Deliveries';
  #session;
  #feed;
  #poller;
  #firstIndexes = { due: 0, cancelled: 0 };

  constructor(session) {
    this.#session = session;
    this.#feed = new EffectFeed(session);
    this.#poller = session.startPoller(
      () => this.#readPermittedPages(),
      () => INTERVAL_MILLIS,
    );
  }

  render() {
    const { caller, organization_id: organizationId } = this.#session.status;
    const owner = this.#session.isAgent() ? `agent ${caller.subject}` : organizationId;
    const cancelled = this.#poller.value?.cancelled;
    return [
      renderPageHeader(this.title),
      renderPanel(
        { id: 'deliveries', title: `Current and coming effects for ${owner}` },
        renderLoaded(this.#poller, (pages) => this.#renderPage('due', pages.due)),
        html.footer('A deferred effect is listed once it is issued or cancelled.'),
      ),
      cancelled?.totalCount > 0 &&
        renderPanel({ id: 'cancelled', title: 'Cancelled or stood down' }, this.#renderPage('cancelled', cancelled)),
    ];
  }

  #renderPage(group, { rows, firstIndex, totalCount }) {
    if (totalCount === 0) {
      return renderEmptyState('No effect.');
    }
    const endIndex = firstIndex + rows.length;
    return [
      renderTable(COLUMNS, rows),
      renderPageControls(
        `${formatInteger(firstIndex + 1)}–${formatInteger(endIndex)} of ${formatInteger(totalCount)}`,
        firstIndex > 0 ? () => this.#moveTo(group, firstIndex - PAGE_SIZE) : null,
        endIndex < totalCount ? () => this.#moveTo(group, endIndex) : null,
      ),
    ];
  }

  #moveTo(group, firstIndex) {
    this.#firstIndexes[group] = firstIndex;
    this.#poller.refresh();
  }

  /** The feed keeps the effects of a resource that no longer lists the agent, until it is read again from its start. */
  async #readPermittedPages() {
    try {
      return await this.#readPages();
    } catch (error) {
      if (error.code !== 'PERMISSION_DENIED') {
        throw error;
      }
      this.#feed = new EffectFeed(this.#session);
      return this.#readPages();
    }
  }

  async #readPages() {
    await this.#feed.readNewEntries();
    const effects = this.#feed.listComingEffects();
    const [due, cancelled] = await Promise.all(['due', 'cancelled'].map((group) => this.#readPage(group, effects[group])));
    return { due, cancelled };
  }

  /** The feed has no acknowledgements, so the pledge of each visible row is read too. */
  async #readPage(group, effects) {
    const firstIndex = this.#firstIndexes[group] < effects.length ? this.#firstIndexes[group] : 0;
    const readRow = async (effect) => {
      const pledge = await this.#session.sendRequest(
        encodeUrl`/v1/rounds/${effect.roundId}/pledges/${getName(effect.id)}`,
      );
      this.#feed.applyResponse(effect, pledge);
      return {
        ...effect,
        window: this.#feed.getDeliveryWindow(effect),
        isCancelled: group === 'cancelled',
        state: this.#feed.describeEffect(effect),
        response: describeResponse(pledge, true),
        warning: this.#feed.describeWarning(effect),
      };
    };
    const rows = await Promise.all(effects.slice(firstIndex, firstIndex + PAGE_SIZE).map(readRow));
    return { rows, firstIndex, totalCount: effects.length };
  }
}

/** The first column marks a cancelled row, because a narrow screen hides the effect's state. */
function renderWindow({ window, isCancelled }) {
  const text = formatWindow(window);
  return html.div({ class: 'wrapped' }, isCancelled ? html.s(text) : text);
}
