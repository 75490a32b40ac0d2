import { encodeUrl } from './api.js';
import { html } from './dom.js';
import { Listing } from './listing.js';
import { formatCount, formatIds, formatPower } from './quantities.js';
import { renderPageHeader, renderPanel, renderResourceLink } from './widgets.js';

const COLUMNS = [
  { title: 'Resource', render: (resource) => renderResourceLink(resource.id) },
  { title: 'Base capacity', isNumeric: true, render: (resource) => formatPower(resource.capacity_kw) },
  { title: 'Ceiling', isNumeric: true, render: ({ ceiling }) => (ceiling ? formatPower(ceiling.capacity_kw) : '–') },
  { title: 'Schedule', render: ({ schedule }) => (schedule ? formatCount(schedule.length, 'step') : '–') },
  { title: 'Product', render: (resource) => resource.product },
  { title: 'Zone', render: (resource) => resource.zone ?? '–' },
  { title: 'Agents', render: ({ agents }) => (agents ? formatIds(agents, 3) : '–') },
];

export class ResourceListPage {
  title = 'Resources';
  #organizationId;
  #agentName;
  #listing;

  constructor(session) {
    this.#organizationId = session.status.organization_id;
    this.#agentName = session.isAgent() ? session.status.caller.subject : undefined;
    this.#listing = new Listing(session, {
      path: '/v1/resources',
      field: 'resources',
      getSearchText: ({ id, product, zone, agents = [] }) => [id, product, zone, ...agents].join(' '),
      renderLookup: (text) => {
        const name = text.replace(`${this.#organizationId}:`, '');
        return html.a({ href: encodeUrl`#/resources/${name}` }, `Look up ${this.#organizationId}:${name}`);
      },
    });
  }

  render() {
    const [title, emptyText] = this.#agentName
      ? [`Operated by agent ${this.#agentName}`, `No resource lists ${this.#agentName} among its agents.`]
      : [`Owned by ${this.#organizationId}`, 'No resources. An admin adds them with "troth resource import".'];
    return [
      renderPageHeader(this.title, this.#listing.renderSearchField('Id, product, zone or agent')),
      renderPanel({ id: 'resources', title }, this.#listing.render(COLUMNS, emptyText)),
    ];
  }
}
