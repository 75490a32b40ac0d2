// Interprets a round of the API for the list and for the round's page.

import { getOrganizationId } from './api.js';
import { renderBadge } from './widgets.js';

const BADGE_BY_STATUS = {
  OPEN: ['active', 'Open'],
  CLOSING: ['warning', 'Closing'],
  FINALIZED: ['good', 'Finalized'],
};
const LABEL_BY_ABORT_REASON = { TARGET_NOT_MET: 'target not met', CANCELLED: 'cancelled', EXPIRED: 'expired' };

export function isDecided(round) {
  return round.status === 'FINALIZED' || round.status === 'ABORTED';
}

/** Only a round's home knows the other organizations' pledges, the live total and the votes. */
export function isHome(session, round) {
  return getOrganizationId(round.id) === session.status.organization_id;
}

/** Returns the time to the deadline by the home's clock; negative after it. */
export function getRemainingMillis(session, round) {
  return Date.parse(round.deadline) - session.getClockMillis(getOrganizationId(round.id));
}

/** Returns the organizations whose vote, decision or confirmation is outstanding. */
export function listAwaitedIds(session, round) {
  if (isHome(session, round)) {
    return round.waiting_for ?? [];
  }
  const isDue = round.status === 'CLOSING' || (round.status === 'OPEN' && getRemainingMillis(session, round) <= 0);
  return isDue ? [getOrganizationId(round.id)] : [];
}

export function renderRoundStatus(round) {
  if (round.status !== 'ABORTED') {
    return renderBadge(...BADGE_BY_STATUS[round.status]);
  }
  const tone = round.abort_reason === 'CANCELLED' ? 'neutral' : 'critical';
  return renderBadge(tone, `Aborted: ${LABEL_BY_ABORT_REASON[round.abort_reason]}`);
}
