import { html } from './dom.js';
import { formatCount, formatInteger } from './quantities.js';
import { formatTime } from './time.js';
import {
  renderButton,
  renderEmptyState,
  renderLinkState,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderTable,
  renderTile,
} from './widgets.js';

const { div, section, span } = html;

/** The threshold of the peer clock alert in deploy/alerts.yml. */
const MAX_PEER_SKEW_MILLIS = 1000;

const PEER_COLUMNS = [
  { title: 'Organization', render: (peer) => peer.organization_id },
  { title: 'Link', render: renderLinkState },
  { title: 'Lag', isNumeric: true, render: (peer) => formatCount(peer.outbox_count, 'message') },
  {
    title: 'Round trip',
    isNumeric: true,
    render: (peer) => (peer.reachable ? `${formatInteger(peer.round_trip_millis ?? 0)} ms` : '–'),
  },
  {
    title: 'Clock skew',
    isNumeric: true,
    render: (peer) => (peer.reachable ? renderSkew(peer.clock_skew_millis) : '–'),
  },
  { title: 'Sent', isNumeric: true, render: (peer) => formatInteger(peer.sent_count) },
  { title: 'Received', isNumeric: true, render: (peer) => formatInteger(peer.received_count) },
];
const CONFLICT_COLUMNS = [
  { title: 'Organization', render: (evidence) => evidence.organization_id },
  { title: 'Conflict', render: (evidence) => div({ class: 'wrapped' }, evidence.description) },
  {
    title: 'Certificates',
    render: (evidence) => renderButton('Download', () => downloadEvidence(evidence), { class: 'link' }),
  },
];

/** This replica's own view of its organization and of each peer. */
export class FederationPage {
  title = 'Federation';
  #session;

  constructor(session) {
    this.#session = session;
  }

  render() {
    const { status } = this.#session;
    const peers = status.peers ?? [];
    const conflicts = peers.flatMap(({ organization_id, conflicts = [] }) =>
      conflicts.map((each) => ({ organization_id, ...each })),
    );
    return [
      renderPageHeader(this.title),
      section({ class: 'panel' }, renderTotals(peers, conflicts), renderReplica(status)),
      conflicts.length > 0 &&
        renderPanel({ id: 'conflicts', title: 'Conflict evidence' }, renderTable(CONFLICT_COLUMNS, conflicts)),
      renderPanel(
        { id: 'peers', title: `Peers, as ${status.replica_id} sees them` },
        peers.length > 0
          ? renderTable(PEER_COLUMNS, peers)
          : renderEmptyState('This replica knows no other organization.'),
      ),
    ];
  }
}

function renderTotals(peers, conflicts) {
  const reachable = peers.filter((peer) => peer.reachable);
  const reachability = span(
    { class: reachable.length < peers.length && 'critical' },
    `${reachable.length} of ${peers.length}`,
  );
  const skews = reachable
    .map((peer) => peer.clock_skew_millis ?? 0)
    .sort((left, right) => Math.abs(right) - Math.abs(left));
  return div(
    { class: 'tiles' },
    renderTile('reachable', 'Reachable peers', reachability, 'Directly or through a relay'),
    renderTile(
      'lag',
      'Largest lag',
      formatInteger(Math.max(0, ...peers.map((peer) => peer.outbox_count))),
      'Messages sent and not acknowledged',
    ),
    renderTile(
      'skew',
      'Largest clock skew',
      skews.length > 0 ? renderSkew(skews[0]) : '–',
      "The peer's clock minus ours",
    ),
    renderTile(
      'conflict-count',
      'Conflicts',
      span({ class: conflicts.length > 0 && 'critical' }, conflicts.length),
      'Contradicting certificates',
    ),
  );
}

function renderReplica(status) {
  return renderProperties([
    ['This replica', `${status.replica_id}, ${status.role.toLowerCase()}`],
    ['Leader', status.leader_id ?? 'None'],
    ['Voters', status.voter_ids?.join(', ')],
    ['Key epoch', status.key_set && String(status.key_set.epoch)],
    ['Certified height', formatInteger(status.certified_height)],
    ['Last block', status.block_time && formatTime(status.block_time)],
    ['Skew from the majority', renderSkew(status.clock_skew_millis)],
  ]);
}

function renderSkew(skewMillis = 0) {
  const text = `${skewMillis > 0 ? '+' : ''}${formatInteger(skewMillis)} ms`;
  return span({ class: Math.abs(skewMillis) > MAX_PEER_SKEW_MILLIS && 'warning' }, text);
}

function downloadEvidence(evidence) {
  const href = URL.createObjectURL(new Blob([JSON.stringify(evidence, null, 2)], { type: 'application/json' }));
  html.a({ href, download: `conflict-${evidence.organization_id}.json` }).click();
  URL.revokeObjectURL(href);
}
