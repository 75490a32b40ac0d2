import { html } from './dom.js';
import { renderLinkState } from './links.js';
import { formatInteger, formatPower } from './quantities.js';
import { findRemainingKw, isDecided } from './round-state.js';
import { renderBadge, renderPanel, renderTable } from './widgets.js';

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
    { title: 'Link', render: ({ id }) => renderLinkState(session, id) },
    createCountColumn('All'),
    !round.intervals && { title: 'Pledged', isNumeric: true, render: ({ pledgedKw }) => formatPower(pledgedKw) },
  ].filter(Boolean);
  if (round.status === 'FINALIZED') {
    columns.push(
      {
        title: round.intervals ? 'Peak committed' : 'Committed',
        isNumeric: true,
        render: ({ committedKw }) => formatPower(committedKw),
      },
      {
        title: round.intervals ? 'Peak remaining' : 'Remaining',
        isNumeric: true,
        render: ({ committedKw, remainingKw }) =>
          findRemainingKw(round) === undefined && index.hasLostPledge
            ? 'Unknown'
            : html.span({ class: remainingKw < committedKw && 'critical' }, formatPower(remainingKw)),
      },
      createCountColumn('Acknowledged'),
      createCountColumn('No response', 'warning'),
      ...index.effectTotals
        .filter(({ label }) => label !== 'Late')
        .map(({ label, tone }) => createCountColumn(label, tone)),
    );
  }
  const appliedCount = round.applied_by?.length ?? 0;
  const participantCount = new Set([round.applied_by, round.waiting_for, round.retired_participants].flatMap((ids) => ids ?? []))
    .size;
  const controls = isDecided(round) && `${appliedCount} of ${participantCount} have confirmed the outcome`;
  return renderPanel(
    { id: 'participants', title: 'Organizations', controls },
    renderTable(columns, index.organizations),
    round.status === 'FINALIZED' &&
      html.footer("Only a pledge's own organization knows whether its effect was issued late."),
    index.otherProductKw > 0 &&
      html.footer(
        `The pledges include ${formatPower(index.otherProductKw)} of products other than ${round.product}, `,
        "which the round's totals omit.",
      ),
  );
}

function renderProgress(round, organizationId) {
  if (round.retired_participants?.includes(organizationId)) {
    return renderBadge('critical', round.applied_by?.includes(organizationId) ? 'Applied; retired' : 'Retired');
  }
  const isAwaited = round.waiting_for?.includes(organizationId);
  if (round.applied_by?.includes(organizationId)) {
    return isAwaited ? renderBadge('warning', 'Applied; answer outstanding') : renderBadge('good', 'Applied');
  }
  if (isAwaited) {
    // The organization may have applied the outcome, and have lost its link before it could confirm that.
    return renderBadge('warning', isDecided(round) ? 'Not confirmed' : 'Answer outstanding');
  }
  return renderBadge('neutral', round.status === 'OPEN' ? 'Pledging' : 'Nothing outstanding');
}
