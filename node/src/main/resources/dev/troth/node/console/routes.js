import { DeliveryPage } from './delivery-page.js';
import { FederationPage } from './federation-page.js';
import { OpenRoundPage } from './open-round-page.js';
import { ResourceListPage } from './resource-list-page.js';
import { ResourcePage } from './resource-page.js';
import { RoundListPage } from './round-list-page.js';
import { RoundPage } from './round-page.js';
import { renderEmptyState } from './widgets.js';

const ROUTES = [
  [/^(?:#\/?|#\/rounds)?$/, (session) => new RoundListPage(session, false)],
  [/^#\/decided$/, (session) => new RoundListPage(session, true)],
  [/^#\/open$/, (session) => new OpenRoundPage(session)],
  [/^#\/rounds\/([\w.-]+:[\w.-]+)$/, (session, roundId) => new RoundPage(session, roundId)],
  [/^#\/resources$/, (session) => new ResourceListPage(session)],
  [/^#\/resources\/([\w.-]+)$/, (session, name) => new ResourcePage(session, name)],
  [/^#\/deliveries$/, (session) => new DeliveryPage(session)],
  [/^#\/federation$/, (session) => new FederationPage(session)],
];

/** Returns the page for a URL fragment. */
export function createPage(session, hash) {
  for (const [pattern, create] of ROUTES) {
    const match = pattern.exec(hash.replace(/%3A/i, ':'));
    if (match) {
      return create(session, match[1]);
    }
  }
  const message = `No page has the address ${hash}. Names consist of letters, digits, ".", "_" and "-".`;
  return { title: 'Not found', render: () => renderEmptyState(message) };
}
