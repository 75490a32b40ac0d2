import { html, saveFile } from './dom.js';
import { getReachability, renderLinkState } from './links.js';
import { formatCount, formatInteger } from './quantities.js';
import { formatTime } from './time.js';
import {
  renderBadge,
  renderButton,
  renderEmptyState,
  renderPageHeader,
  renderPanel,
  renderProperties,
  renderTable,
  renderTile,
} from './widgets.js';

const { div, section, span } = html;

/** The threshold of the peer clock alert in deploy/alerts.yml. */
const MAX_PEER_SKEW_MILLIS = 1000;

const CONFLICT_COLUMNS = [
  { title: 'Organization', render: (evidence) => evidence.organization_id },
  { title: 'Conflict', render: (evidence) => div({ class: 'wrapped' }, evidence.description) },
  {
    title: 'Certificates',
    render: (evidence) => renderButton('Download', () => downloadEvidence(evidence), { class: 'link' }),
  },
];

const RETIREMENT_COLUMNS = [
  { title: 'Organization', render: (retirement) => retirement.id },
  { title: 'State', render: (retirement) => retirement.state.toLowerCase() },
  { title: 'Reason', isWrapped: true, render: (retirement) => retirement.reason },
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
        {
          id: 'replicas',
          title: `Replicas of ${status.organization_id}, as they last reported to ${status.replica_id}`,
        },
        renderTable(listMemberColumns(status), status.members ?? []),
      ),
      renderPanel(
        { id: 'peers', title: `Peers, as ${status.replica_id} sees them` },
        peers.length > 0
          ? renderTable(listPeerColumns(this.#session), peers)
          : renderEmptyState('This replica knows no other organization.'),
      ),
      status.retirements &&
        renderPanel({ id: 'retirements', title: 'Leaving or retired' }, renderTable(RETIREMENT_COLUMNS, status.retirements)),
    ];
  }
}

function listMemberColumns(status) {
  const renderState = ({ replica_id: id, reporting }) => {
    if (id === status.replica_id) {
      return span({ class: 'note' }, 'This replica');
    }
    return reporting ? renderBadge('good', 'Reporting') : renderBadge('critical', 'Silent');
  };
  return [
    { title: 'Replica', render: (member) => member.replica_id },
    { title: 'State', render: renderState },
    { title: 'Release', render: (member) => member.release ?? 'Unknown' },
    {
      title: 'Certified height',
      isNumeric: true,
      render: (member) => formatKnown(member.certified_height, formatInteger),
    },
  ];
}

function listPeerColumns(session) {
  const renderRulesVersion = ({ rules_version: version }) =>
    version < session.status.rules_version ? span({ class: 'warning' }, `${version} (behind)`) : version;
  return [
    { title: 'Organization', render: (peer) => peer.organization_id },
    { title: 'Link', render: (peer) => renderLinkState(session, peer.organization_id) },
    { title: 'Rules version', render: renderRulesVersion },
    { title: 'Lag', isNumeric: true, render: (peer) => formatCount(peer.outbox_count, 'message') },
    {
      title: 'Round trip',
      isNumeric: true,
      render: (peer) => formatKnown(peer.round_trip_millis, (millis) => `${formatInteger(millis)} ms`),
    },
    { title: 'Clock skew', isNumeric: true, render: (peer) => formatKnown(peer.clock_skew_millis, renderSkew) },
    { title: 'Sent', isNumeric: true, render: (peer) => formatInteger(peer.sent_count) },
    { title: 'Received', isNumeric: true, render: (peer) => formatInteger(peer.received_count) },
  ];
}

function formatKnown(value, format) {
  return value === undefined ? 'Unknown' : format(value);
}

function renderTotals(peers, conflicts) {
  const [largestSkewMillis] = peers
    .flatMap((peer) => peer.clock_skew_millis ?? [])
    .sort((left, right) => Math.abs(right) - Math.abs(left));
  return div(
    { class: 'tiles' },
    renderReachabilityTile(peers),
    renderTile(
      'lag',
      'Largest lag',
      formatInteger(Math.max(0, ...peers.map((peer) => peer.outbox_count))),
      'Messages sent and not acknowledged',
    ),
    renderTile(
      'skew',
      'Largest measured clock skew',
      formatKnown(largestSkewMillis, renderSkew),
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

function renderReachabilityTile(peers) {
  const [reachableCount, unreachableCount, unknownCount] = ['REACHABLE', 'UNREACHABLE', 'UNKNOWN'].map(
    (reachability) => peers.filter((peer) => getReachability(peer) === reachability).length,
  );
  const text = unknownCount > 0 && unknownCount === peers.length ? 'Unknown' : `${reachableCount} of ${peers.length}`;
  return renderTile(
    'reachable',
    'Reachable peers',
    span({ class: unreachableCount > 0 ? 'critical' : unknownCount > 0 && 'warning' }, text),
    unknownCount > 0 ? `No recent report on ${formatCount(unknownCount, 'link')}` : 'Directly or through a relay',
  );
}

function renderReplica(status) {
  const { rules_version: rulesVersion, max_rules_version: maxRulesVersion } = status;
  return renderProperties([
    ['This replica', `${status.replica_id}, ${status.role.toLowerCase()}`],
    ['Rules version', `${rulesVersion}${maxRulesVersion > rulesVersion ? `; it allows ${maxRulesVersion}` : ''}`],
    // A replica that is cut off keeps its last leader and its last measurement.
    ['Leader', (status.ready && status.leader_id) || 'Unknown'],
    ['Voters', status.voter_ids?.join(', ')],
    ['Key epoch', status.key_set && String(status.key_set.epoch)],
    ['Certified height', formatInteger(status.certified_height)],
    ['Last block', status.block_time && formatTime(status.block_time)],
    ['Skew from the majority', formatKnown(status.ready ? status.clock_skew_millis : undefined, renderSkew)],
  ]);
}

function renderSkew(skewMillis) {
  const text = `${skewMillis > 0 ? '+' : ''}${formatInteger(skewMillis)} ms`;
  return span({ class: Math.abs(skewMillis) > MAX_PEER_SKEW_MILLIS && 'warning' }, text);
}

function downloadEvidence(evidence) {
  const content = new Blob([JSON.stringify(evidence, null, 2)], { type: 'application/json' });
  saveFile(`conflict-${evidence.organization_id}.json`, content);
}
