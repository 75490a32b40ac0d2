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
  { title: 'Delivery', render: (row) => html.div({ class: 'wrapped' }, formatWindow(row.window)) },
  { title: 'Resource', isWrapped: true, render: (row) => renderResourceLink(row.resource) },
  { title: 'Power', isNumeric: true, render: (row) => formatPower(row.kw) },
  { title: 'Round', isWrapped: true, render: (row) => renderRoundLink(row.roundId) },
  { title: 'Pledge', isWrapped: true, render: (row) => row.id },
  { title: 'Effect', render: ({ state }) => renderBadge(state.tone, state.label) },
  { title: 'Response', render: ({ response }) => renderBadge(response.tone, response.label) },
  { title: 'Warning', isWrapped: true, render: ({ warning }) => html.span({ class: 'warning' }, warning) },
];

/** The current and coming deliveries of the user's resources, in all rounds. */
export class DeliveryPage {
  title = 'Deliveries';
  #session;
  #feed;
  #poller;
  #firstIndex = 0;

  constructor(session) {
    this.#session = session;
    this.#feed = new EffectFeed(session);
    this.#poller = session.startPoller(
      () => this.#readPermittedPage(),
      () => INTERVAL_MILLIS,
    );
  }

  render() {
    const { caller, organization_id: organizationId } = this.#session.status;
    const owner = this.#session.isAgent() ? `agent ${caller.subject}` : organizationId;
    return [
      renderPageHeader(this.title),
      renderPanel(
        { id: 'deliveries', title: `Current and coming effects for ${owner}` },
        renderLoaded(this.#poller, (page) => this.#renderPage(page)),
        html.footer('A deferred effect is listed once it is issued or cancelled.'),
      ),
    ];
  }

  #renderPage({ rows, firstIndex, totalCount }) {
    if (totalCount === 0) {
      return renderEmptyState('No effect.');
    }
    const endIndex = firstIndex + rows.length;
    return [
      renderTable(COLUMNS, rows),
      renderPageControls(
        `${formatInteger(firstIndex + 1)}–${formatInteger(endIndex)} of ${formatInteger(totalCount)}`,
        firstIndex > 0 ? () => this.#moveTo(firstIndex - PAGE_SIZE) : null,
        endIndex < totalCount ? () => this.#moveTo(endIndex) : null,
      ),
    ];
  }

  #moveTo(firstIndex) {
    this.#firstIndex = firstIndex;
    this.#poller.refresh();
  }

  /** The feed keeps the effects of a resource that no longer lists the agent, until it is read again from its start. */
  async #readPermittedPage() {
    try {
      return await this.#readPage();
    } catch (error) {
      if (error.code !== 'PERMISSION_DENIED') {
        throw error;
      }
      this.#feed = new EffectFeed(this.#session);
      return this.#readPage();
    }
  }

  /** The feed has no acknowledgements, so the pledge of each visible row is read too. */
  async #readPage() {
    await this.#feed.readNewEntries();
    const effects = this.#feed.listComingEffects();
    const firstIndex = this.#firstIndex < effects.length ? this.#firstIndex : 0;
    const readRow = async (effect) => {
      const pledge = await this.#session.sendRequest(
        encodeUrl`/v1/rounds/${effect.roundId}/pledges/${getName(effect.id)}`,
      );
      this.#feed.applyResponse(effect, pledge);
      return {
        ...effect,
        state: this.#feed.describeEffect(effect),
        response: describeResponse(pledge, true),
        warning: this.#feed.describeWarning(effect),
      };
    };
    const rows = await Promise.all(effects.slice(firstIndex, firstIndex + PAGE_SIZE).map(readRow));
    return { rows, firstIndex, totalCount: effects.length };
  }
}
