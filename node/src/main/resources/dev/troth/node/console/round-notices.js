// The notices at the top of a round's page: what it waits for, and what went wrong after its decision.

import { getOrganizationId } from './api.js';
import { formatWithLink } from './links.js';
import { formatCount, formatIds, formatPower } from './quantities.js';
import { hasOwnAbandonedPledge, hasStoodDown, isCurrent, isDecided, isDecidedLate, isHome, listAwaitedIds } from './round-state.js';
import { formatTime } from './time.js';
import { renderWarningNotice } from './warnings.js';
import { renderNotice } from './widgets.js';

/** `index` is absent until the pledges are read. */
export function renderRoundNotices(session, round, index) {
  const isFinalized = round.status === 'FINALIZED';
  return [
    round.stand_down && renderStandDownNotice(session, round),
    renderWaitNotice(session, round),
    ...renderRetirementNotices(round),
    round.status !== 'ABORTED' &&
      round.status !== 'ABANDONED' &&
      !isCurrent(session, round) &&
      renderNotice(
        'warning',
        `No news from the home, ${formatWithLink(session, getOrganizationId(round.id))}.`,
        isFinalized ? 'Less may remain than this page shows.' : 'It may have decided or cancelled the round.',
      ),
    renderWarningNotice(session, round),
    isDecidedLate(round) && renderNotice('warning', 'Decided after delivery began.', round.intervals ? 'The first effects are late.' : 'No effect was issued in time.'),
    index && renderEffectNotice(index),
    index && !index.isComplete && !hasStoodDown(session, round) && renderUnlistedLoss(session, round, index),
  ];
}

/** Away from the home, calls of standby can hide a loss in the totals. */
function renderUnlistedLoss(session, round, { unlistedLostKw }) {
  if (unlistedLostKw > 0) {
    return renderNotice(
      'critical',
      `Lost in pledges that are not listed here: ${isCurrent(session, round) && !round.standby_kw ? '' : 'at least '}${formatPower(unlistedLostKw)}.`,
      'They have lost their condition, were declined or have expired.',
    );
  }
  return (
    !isHome(session, round) &&
    round.standby_kw &&
    round.remaining_kw !== undefined &&
    renderNotice(
      'warning',
      'Pledges that are not listed here may be lost.',
      'What remains includes the calls of standby, which only the home lists.',
    )
  );
}

function renderRetirementNotices(round) {
  // A forwarded outcome lists the reporting organization, even if that has no pledge.
  const ownerIds = (round.abandoned_by ?? []).filter((id) => id !== round.pledged_by || hasOwnAbandonedPledge(round));
  return [
    round.status === 'ABANDONED' &&
      renderNotice(
        'critical',
        `The home, ${getOrganizationId(round.id)}, is retired.`,
        'The round may have finalized. No effect is issued here, and held capacity stays consumed for the window.',
      ),
    ownerIds.length > 0 &&
      renderNotice(
        'critical',
        `Abandoned by ${formatIds(ownerIds, 10)}.`,
        'They have retired the home, and have pledges that get no effect.',
      ),
    round.retired_participants &&
      renderNotice(
        'warning',
        `Retired: ${formatIds(round.retired_participants, 10)}.`,
        'The round no longer waits for them.',
      ),
  ];
}

function renderStandDownNotice(session, round) {
  const { at, ended_by: subject, reason } = round.stand_down;
  const unconfirmed = round.stand_down_unconfirmed?.map((id) => formatWithLink(session, id));
  return renderNotice(
    unconfirmed ? 'critical' : 'warning',
    `Stand-down at ${formatTime(at)}.`,
    `${subject ? `Ordered by ${subject}` : 'Automatic'}: “${reason}”. `,
    unconfirmed && `Not confirmed by ${formatIds(unconfirmed, 10)}, whose plants may not stop.`,
  );
}

function renderWaitNotice(session, round) {
  const awaited = listAwaitedIds(session, round).map((id) => formatWithLink(session, id));
  if (awaited.length === 0) {
    return null;
  }
  let explanation = 'Only the home can decide. Pledged capacity stays held until its outcome arrives.';
  if (isDecided(round)) {
    explanation = 'The outcome is final, but not every organization has confirmed it or its deferred effects.';
  } else if (isHome(session, round)) {
    explanation = 'Votes or confirmations are outstanding. Firm capacity stays held until the decision.';
  }
  return renderNotice('warning', `Waiting for ${formatIds(awaited, 10)}.`, explanation);
}

function renderEffectNotice({ round, effectTotals, isComplete, otherProductKw }) {
  const formatTotal = ({ label, kw, count }) =>
    `${label}: ${round.intervals ? 'up to ' : ''}${formatPower(kw)} in ${formatCount(count, 'pledge')}.`;
  return (
    effectTotals.length > 0 &&
    renderNotice(
      effectTotals[0].tone,
      effectTotals.map(formatTotal).join(' '),
      !isComplete && 'Among the pledges below only. ',
      (!isComplete || otherProductKw > 0) && "These amounts cover every product, and the round's totals only its own.",
    )
  );
}
