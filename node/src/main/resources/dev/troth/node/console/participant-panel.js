import { html } from './dom.js';
import { formatInteger, formatPower } from './quantities.js';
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
    { title: 'Pledged', isNumeric: true, render: ({ pledgedKw }) => formatPower(pledgedKw) },
  ];
  if (round.status === 'FINALIZED') {
    columns.push(
      { title: 'Committed', isNumeric: true, render: ({ committedKw }) => formatPower(committedKw) },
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
    index.otherProductKw > 0 &&
      html.footer(
        `The pledges include ${formatPower(index.otherProductKw)} of products other than ${round.product}, `,
        "which the round's totals omit.",
      ),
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
