// Interprets a PeerStatus of the API. A peer's link has three states, and an unknown one is neither of the others.

import { html } from './dom.js';
import { renderBadge } from './widgets.js';

/** Returns 'REACHABLE', 'UNREACHABLE' or 'UNKNOWN'. `peer` is absent if this replica does not know the organization. */
export function getReachability(peer) {
  return peer?.reachability ?? 'UNKNOWN';
}

/** Returns `organizationId`, followed by the state of its link unless that is known to work. */
export function formatWithLink(session, organizationId) {
  if (session.isConnectedTo(organizationId)) {
    return organizationId;
  }
  if (isRetired(session, organizationId)) {
    return `${organizationId} (retired)`;
  }
  const isUnreachable = getReachability(session.findPeer(organizationId)) === 'UNREACHABLE';
  return `${organizationId} (${isUnreachable ? 'unreachable' : 'link unknown'})`;
}

/** Returns whether no message reaches `organizationId` any more, because it is retired or this organization has left. */
export function isDisconnected(session, organizationId) {
  const ownId = session.status.organization_id;
  const hasLeft = session.status.retirements?.some(({ id, state }) => id === ownId && state === 'RETIRED');
  return organizationId !== ownId && (hasLeft || isRetired(session, organizationId));
}

function isRetired(session, organizationId) {
  return session.status.retirements?.some(({ id }) => id === organizationId);
}

export function renderLinkState(session, organizationId) {
  if (organizationId === session.status.organization_id) {
    return html.span({ class: 'note' }, 'This organization');
  }
  if (isRetired(session, organizationId)) {
    return renderBadge('critical', 'Retired');
  }
  const peer = session.findPeer(organizationId);
  const reachability = getReachability(peer);
  if (reachability !== 'REACHABLE') {
    return reachability === 'UNREACHABLE' ? renderBadge('critical', 'Unreachable') : renderBadge('neutral', 'Unknown');
  }
  const detours = [
    peer.relay_id && `Relayed by ${peer.relay_id}`,
    peer.proxy_replica_id && `Proxied by ${peer.proxy_replica_id}`,
  ].filter(Boolean);
  return detours.length > 0 ? renderBadge('warning', detours.join('. ')) : renderBadge('good', 'Direct');
}
