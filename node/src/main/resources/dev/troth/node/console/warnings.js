// Assured power and warnings. A warning reports a risk and cancels nothing, so no view counts it as a loss.

import { getOrganizationId } from './api.js';
import { isTargetAtRisk } from './day-state.js';
import { html } from './dom.js';
import { formatWithLink } from './links.js';
import { formatIds, formatPower } from './quantities.js';
import { isCurrent, isHome } from './round-state.js';
import { warnsOfSilence } from './rules.js';
import { formatTime } from './time.js';
import { renderNotice, renderTile } from './widgets.js';

const { div, span } = html;

const TEXT_BY_REASON = {
  PARTLY_ABANDONED: 'Another organization has abandoned the round',
  HOME_UNREACHABLE: 'The home does not answer',
  UNACKNOWLEDGED: 'The home has no current acknowledgement',
  STAND_DOWN: 'Ends early',
  CONDITION_AT_RISK: 'Condition at risk',
  TARGET_AT_RISK: 'Target at risk',
};

function hasAssuredPower(round) {
  return round.status === 'FINALIZED' && warnsOfSilence(round.rules_version);
}

function renderAssuredPower(round) {
  return span({ class: isTargetAtRisk(round) && 'warning' }, formatPower(round.assured_kw));
}

/** `hasUnreportedLoss` says that `assured_kw` may include an effect that is known to be lost. */
export function renderAssuredTile(session, round, hasUnreportedLoss) {
  if (!hasAssuredPower(round)) {
    return null;
  }
  if (hasUnreportedLoss) {
    return renderTile('assured', 'Assured', 'Unknown', 'The home has not reported the losses above');
  }
  if (round.assured_kw === undefined) {
    return renderTile('assured', 'Assured', '–', `No warning received from ${getOrganizationId(round.id)}`);
  }
  const note = isHome(session, round) ? 'Acknowledged, with their conditions' : "As of the home's last warning";
  return renderTile('assured', round.intervals ? 'Peak assured' : 'Assured', renderAssuredPower(round), note);
}

/** A listed round has `assured_kw` only after a warning. */
export function renderAssuredCell(round, hasUnreportedLoss) {
  if (!hasAssuredPower(round)) {
    return '–';
  }
  if (round.home_unreachable || hasUnreportedLoss) {
    return span({ class: 'warning' }, round.home_unreachable ? TEXT_BY_REASON.HOME_UNREACHABLE : 'Unknown');
  }
  if (round.assured_kw === undefined) {
    return span({ class: 'note' }, 'No warning');
  }
  const unconfirmedIds = round.unconfirmed_organizations;
  return [
    renderAssuredPower(round),
    unconfirmedIds && div({ class: 'warning' }, `Unconfirmed: ${formatIds(unconfirmedIds, 3)}`),
  ];
}

export function renderWarningNotice(session, round) {
  const unconfirmed = round.unconfirmed_organizations?.map((id) => formatWithLink(session, id));
  return (
    unconfirmed &&
    renderNotice(
      'warning',
      `Not acknowledged or not reachable: ${formatIds(unconfirmed, 10)}.`,
      isTargetAtRisk(round) && 'The target is at risk. ',
      'This warning cancels nothing.',
    )
  );
}

/** `warning` is an EffectWarning of the feed. */
export function formatWarning({ reason, unconfirmed_organizations: unconfirmedIds, stand_down_at: standDownAt }) {
  return [
    TEXT_BY_REASON[reason] ?? reason,
    reason.endsWith('_AT_RISK') && `unconfirmed: ${formatIds(unconfirmedIds, 3)}`,
    standDownAt && `stand-down at ${formatTime(standDownAt)}`,
  ]
    .filter(Boolean)
    .join('; ');
}
