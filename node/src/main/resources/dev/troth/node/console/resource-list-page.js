import { encodeUrl } from './api.js';
import { Listing } from './listing.js';
import { formatCount, formatIds, formatPower } from './quantities.js';
import { renderLookup, renderPageHeader, renderPanel, renderResourceLink } from './widgets.js';

const COLUMNS = [
  { title: 'Resource', render: (resource) => renderResourceLink(resource.id) },
  { title: 'Capacity', isNumeric: true, render: (resource) => formatPower(resource.capacity_kw) },
  { title: 'Schedule', render: ({ schedule }) => (schedule ? formatCount(schedule.length, 'step') : '–') },
  { title: 'Product', render: (resource) => resource.product },
  { title: 'Zone', render: (resource) => resource.zone ?? '–' },
  { title: 'Agents', render: ({ agents }) => (agents ? formatIds(agents, 3) : '–') },
];

export class ResourceListPage {
  title = 'Resources';
  #organizationId;
  #listing;

  constructor(session) {
    this.#organizationId = session.status.organization_id;
    this.#listing = new Listing(session, '/v1/resources', {}, 'resources');
  }

  render() {
    const toResourceHash = (text) => encodeUrl`#/resources/${text.replace(`${this.#organizationId}:`, '')}`;
    return [
      renderPageHeader(this.title, renderLookup('Go to resource name', toResourceHash)),
      renderPanel(
        { id: 'resources', title: `Owned by ${this.#organizationId}` },
        this.#listing.render(COLUMNS, 'No resources. An admin adds them with "troth resource import".'),
      ),
    ];
  }
}
