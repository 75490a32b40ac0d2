import { html } from './dom.js';
import { formatTime } from './time.js';
import { renderNotice } from './widgets.js';

/** Returns the banners above every page, and whether the page's data has stopped updating. */
export function renderAlerts(session) {
  const { status } = session;
  const failedPollers = session.pollers.filter((poller) => poller.error && poller.value !== undefined);
  const conflictingIds = (status.peers ?? []).filter((peer) => peer.conflicts).map((peer) => peer.organization_id);
  return {
    isStale: failedPollers.length > 0,
    nodes: [
      failedPollers.length > 0 && renderFailure(status, failedPollers),
      !status.ready &&
        renderNotice(
          'warning',
          `${status.replica_id} is not ready:`,
          `${status.wait_reason}.`,
          renderOtherReplicas(status),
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

function renderFailure(status, failedPollers) {
  const { error } = failedPollers[0];
  const loadedAtMillis = Math.min(...failedPollers.map((poller) => poller.loadedAtMillis));
  return renderNotice(
    'critical',
    error.code === 'NO_RESPONSE' ? 'Connection lost:' : 'Updates have stopped:',
    `${error.message}. This page shows data from ${formatTime(loadedAtMillis)}, and is retrying.`,
    renderOtherReplicas(status),
  );
}

function renderOtherReplicas(status) {
  const others = (status.key_set?.members ?? []).filter(
    (member) => member.id !== status.replica_id && member.url?.startsWith('https://'),
  );
  const links = others.map((member) => [' ', html.a({ href: `${member.url}/${location.hash}` }, member.id)]);
  return others.length > 0 && [' Other replicas:', links];
}
