import { html } from './dom.js';
import { formatCount } from './quantities.js';
import { formatTime } from './time.js';
import { renderNotice } from './widgets.js';

/** Returns the banners above every page, and whether the page's data has stopped updating. */
export function renderAlerts(session) {
  const { status } = session;
  const stalePollers = session.pollers.filter((poller) => poller.isStale());
  const conflictingIds = (status.peers ?? []).filter((peer) => peer.conflicts).map((peer) => peer.organization_id);
  return {
    isStale: stalePollers.length > 0,
    nodes: [
      stalePollers.length > 0 && renderStaleness(session, stalePollers),
      !status.ready &&
        renderNotice(
          'warning',
          `${status.replica_id} is not ready:`,
          `${status.wait_reason}.`,
          renderOtherReplicas(status),
        ),
      status.damaged_block_count > 0 &&
        renderNotice(
          'critical',
          `The archive of ${status.replica_id} has ${formatCount(status.damaged_block_count, 'damaged block')}.`,
          'No other replica has supplied a copy yet.',
        ),
      conflictingIds.length > 0 &&
        renderNotice(
          'critical',
          `Conflicting certificates from ${conflictingIds.join(', ')}.`,
          html.a({ href: '#/federation' }, 'See the evidence'),
        ),
    ],
  };
}

function renderStaleness(session, stalePollers) {
  const error = stalePollers.find((poller) => poller.error)?.error;
  const loadedAtMillis = session.getClockMillis() - Math.max(...stalePollers.map((poller) => poller.getAgeMillis()));
  return renderNotice(
    'critical',
    error?.code === 'NO_RESPONSE' ? 'Connection lost:' : 'Updates have stopped:',
    `${error?.message ?? 'a response is overdue'}. This page shows data from ${formatTime(loadedAtMillis)}, and is retrying.`,
    renderOtherReplicas(session.status),
  );
}

function renderOtherReplicas(status) {
  const others = (status.key_set?.members ?? []).filter(
    (member) => member.id !== status.replica_id && member.url?.startsWith('https://'),
  );
  const links = others.map((member) => [' ', html.a({ href: `${member.url}/${location.hash}` }, member.id)]);
  return others.length > 0 && [' Other replicas:', links];
}
