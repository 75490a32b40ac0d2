import { html } from './dom.js';
import { formatInteger } from './quantities.js';
import { isDecided } from './round-state.js';
import { renderBadge, renderLinkState, renderPanel, renderTable } from './widgets.js';

/** Renders, at a round's home, each pledging organization's progress and its agents' responses. */
export function renderParticipantPanel(session, round, index) {
  const createCountColumn = (filterName, tone) => ({
    title: filterName === 'All' ? 'Pledges' : filterName,
    isNumeric: true,
    render: ({ pledgesByFilter: { [filterName]: pledges } }) =>
      html.span({ class: pledges.length > 0 ? tone : 'note' }, formatInteger(pledges.length)),
  });
  const columns = [
    { title: 'Organization', render: ({ id }) => id },
    { title: isDecided(round) ? 'Outcome' : 'Progress', render: ({ id }) => renderProgress(round, id) },
    { title: 'Link', render: ({ id }) => renderLinkState(session.findPeer(id)) },
    createCountColumn('All'),
  ];
  if (round.status === 'FINALIZED') {
    columns.push(
      createCountColumn('Committed'),
      createCountColumn('Acknowledged'),
      createCountColumn('No response', 'warning'),
      createCountColumn('Declined', 'critical'),
    );
  }
  const appliedCount = round.applied_by?.length ?? 0;
  const participantCount = appliedCount + (round.waiting_for?.length ?? 0);
  const controls = isDecided(round) && `${appliedCount} of ${participantCount} have applied the outcome`;
  return renderPanel(
    { id: 'participants', title: 'Organizations', controls },
    renderTable(columns, index.organizations),
  );
}

function renderProgress(round, organizationId) {
  if (round.waiting_for?.includes(organizationId)) {
    return renderBadge('warning', isDecided(round) ? 'Not yet applied' : 'Vote outstanding');
  }
  if (round.applied_by?.includes(organizationId)) {
    return renderBadge('good', 'Applied');
  }
  return renderBadge('neutral', round.status === 'OPEN' ? 'Pledging' : 'No vote outstanding');
}
