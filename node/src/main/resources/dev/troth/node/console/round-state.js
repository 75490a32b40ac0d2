// Interprets a round of the API for the list and for the round's page.

import { getOrganizationId } from './api.js';
import { countLostIntervals } from './day-state.js';
import { announcesDeclines } from './rules.js';
import { renderBadge } from './widgets.js';

const LABEL_BY_ABORT_REASON = { TARGET_NOT_MET: 'target not met', CANCELLED: 'cancelled', EXPIRED: 'expired' };

export function isDecided(round) {
  return ['FINALIZED', 'ABORTED', 'ABANDONED'].includes(round.status);
}

/** Only a round's home knows the other organizations' pledges, the live total and the votes. */
export function isHome(session, round) {
  return getOrganizationId(round.id) === session.status.organization_id;
}

/** Returns whether news from the round's home can arrive. Otherwise the round may have changed since. */
export function isCurrent(session, round) {
  return !round.home_unreachable && session.isConnectedTo(getOrganizationId(round.id));
}

/** Returns the time to the deadline by the home's clock; negative after it. */
export function getRemainingMillis(session, round) {
  return Date.parse(round.deadline) - session.getClockMillis(getOrganizationId(round.id));
}

/** An organization that has no pledge, or no link to the home, has the status OPEN until the outcome arrives. */
export function isAwaitingDecision(session, round) {
  return round.status === 'CLOSING' || (round.status === 'OPEN' && getRemainingMillis(session, round) <= 0);
}

/** Returns the organizations whose vote, decision or confirmation is outstanding. */
export function listAwaitedIds(session, round) {
  if (isHome(session, round)) {
    return round.waiting_for ?? [];
  }
  return isAwaitingDecision(session, round) ? [getOrganizationId(round.id)] : [];
}

/** Returns the kW of a finalized round that still hold, or undefined if no notice would report a loss. */
export function findRemainingKw(round) {
  const receivesNotices = announcesDeclines(round.rules_version) && !isOutcomeForwarded(round);
  return round.remaining_kw ?? (receivesNotices ? round.committed_kw : undefined);
}

function isOutcomeForwarded(round) {
  return round.status === 'FINALIZED' && (round.abandoned_by ?? []).includes(round.pledged_by);
}

/** Returns whether the home may not have received a known loss, or the round's rules do not make it report one. */
export function mayOmitLoss(session, round) {
  return round.remaining_kw === undefined || !isCurrent(session, round);
}

/** Returns whether a forwarded outcome may count pledges of the reporting organization, which get no effect. */
export function hasOwnAbandonedPledge(round) {
  return isOutcomeForwarded(round) && round.pledge_count > 0;
}

export function hasStoodDown(session, round) {
  return session.getClockMillis(getOrganizationId(round.id)) >= Date.parse(round.stand_down?.at);
}

export function isDecidedLate(round) {
  return round.status === 'FINALIZED' && Date.parse(round.decided_at) > Date.parse(round.window.start);
}

/** Returns `{tone, label}`. `hasLostPledge` reports a loss that the round's `remaining_kw` may not include. */
export function describeRound(session, round, hasLostPledge = false) {
  if (round.status === 'ABANDONED') {
    return { tone: 'critical', label: 'Abandoned: outcome unknown' };
  }
  if (round.status === 'ABORTED') {
    const tone = round.abort_reason === 'CANCELLED' ? 'neutral' : 'critical';
    // An entry of the round feed has no `search_limited`, but only a search that gave up proves no shortfall.
    const hasGivenUp = round.abort_reason === 'TARGET_NOT_MET' && !round.shortfall_kw;
    return { tone, label: `Aborted: ${hasGivenUp ? 'search gave up' : LABEL_BY_ABORT_REASON[round.abort_reason]}` };
  }
  if (round.status === 'FINALIZED') {
    if (round.stand_down) {
      if (round.stand_down_unconfirmed) {
        return { tone: 'critical', label: 'Finalized, stand-down unconfirmed' };
      }
      const isDue = hasStoodDown(session, round);
      if (isDue || countLostIntervals(round) === 0) {
        return { tone: 'warning', label: isDue ? 'Finalized, stood down' : 'Finalized, ends early' };
      }
    }
    if (countLostIntervals(round) > 0) {
      return { tone: 'critical', label: 'Finalized, now below target' };
    }
    if (round.day?.shortfalls) {
      return { tone: 'warning', label: 'Finalized, with a priced shortfall' };
    }
    const isReduced = round.remaining_kw !== undefined || hasLostPledge;
    const isAtRisk = round.unconfirmed_organizations || round.home_unreachable || round.abandoned_by;
    return { tone: isReduced || isAtRisk ? 'warning' : 'good', label: isReduced ? 'Finalized, with losses' : 'Finalized' };
  }
  if (isAwaitingDecision(session, round)) {
    return { tone: 'warning', label: round.status === 'CLOSING' ? 'Closing' : 'Deadline passed' };
  }
  return isCurrent(session, round)
    ? { tone: 'active', label: 'Open' }
    : { tone: 'neutral', label: 'Open when last heard' };
}

export function renderRoundStatus(session, round, hasLostPledge) {
  const { tone, label } = describeRound(session, round, hasLostPledge);
  return renderBadge(tone, label);
}
