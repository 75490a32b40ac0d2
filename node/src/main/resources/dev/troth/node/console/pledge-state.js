// Interprets a pledge of the API: whether it counted, why, and how its agent responded.

import { formatPower } from './quantities.js';

const DESCRIPTION_BY_DISPOSITION = {
  COMMITTED: { tone: 'good', label: 'Committed' },
  CONDITION_UNMET: { tone: 'warning', label: 'Condition unmet', reason: 'Its condition was false' },
  CAPACITY_TAKEN: { tone: 'warning', label: 'Capacity taken', reason: 'The capacity went to another round' },
  UNCONFIRMED: { tone: 'warning', label: 'Unconfirmed', reason: 'Its capacity was not locked within the grace period' },
  SURPLUS: { tone: 'neutral', label: 'Surplus', reason: 'Not needed under the cap' },
  ROUND_ABORTED: { tone: 'neutral', label: 'Round aborted', reason: 'Released with the round' },
};

/** The formats of a logged reason are part of the rules. An unknown one is displayed as it is. */
const REASON_FORMATS = [
  [/^total_at_least_kw: (\d+) of (\d+) kW$/, (_, kw, requiredKw) => `Total: ${formatShare(kw, requiredKw)}`],
  [
    /^zone_total_at_least: (\d+) of (\d+) kW in (.+)$/,
    (_, kw, requiredKw, zone) => `Zone ${zone}: ${formatShare(kw, requiredKw)}`,
  ],
  [/^participants_at_least: (\d+) of (\d+) resources$/, 'Resources: $1 of the required $2'],
  [/^requires_pledge: (\S+) does not hold$/, 'Pledge $1 does not hold'],
  [/^requires_resource: no (.+)$/, 'No $1'],
];

function formatShare(kw, requiredKw) {
  return `${formatPower(Number(kw))} of the required ${formatPower(Number(requiredKw))}`;
}

export function isCommitted(pledge) {
  return pledge.disposition === 'COMMITTED';
}

export function sumPledgedKw(pledges) {
  return pledges.reduce((kw, pledge) => kw + (pledge.status === 'ACCEPTED' ? pledge.kw : 0), 0);
}

export function sumCommittedKw(pledges) {
  return pledges.reduce((kw, pledge) => kw + (pledge.committed_kw ?? 0), 0);
}

/** Returns whether the pledge was left out for a cause of its own, and not only because its round aborted. */
export function isExcluded(pledge) {
  return ![undefined, 'COMMITTED', 'ROUND_ABORTED'].includes(getDisposition(pledge));
}

/** In an aborted round, a `reason` marks the pledges whose condition was false as well. */
function getDisposition(pledge) {
  return pledge.disposition === 'ROUND_ABORTED' && pledge.reason ? 'CONDITION_UNMET' : pledge.disposition;
}

/** Returns `{tone, label, reason}`; `reason` may be absent. */
export function describePledge(pledge) {
  if (pledge.status === 'WITHDRAWN') {
    return pledge.replaced_by
      ? { tone: 'neutral', label: 'Replaced', reason: `Replaced by ${pledge.replaced_by}` }
      : { tone: 'neutral', label: 'Withdrawn', reason: 'Withdrawn by its agent' };
  }
  const description = DESCRIPTION_BY_DISPOSITION[getDisposition(pledge)];
  return description
    ? { ...description, reason: findDetail(pledge) ?? description.reason }
    : { tone: 'active', label: 'Accepted' };
}

function findDetail(pledge) {
  if (pledge.reason) {
    return REASON_FORMATS.reduce((text, [pattern, replacement]) => text.replace(pattern, replacement), pledge.reason);
  }
  if (pledge.taken_by) {
    return `The capacity went to ${pledge.taken_by.join(', ')}`;
  }
  if (!isCommitted(pledge)) {
    return undefined;
  }
  if (pledge.committed_kw < pledge.kw) {
    return `Reduced to ${formatPower(pledge.committed_kw)} under the cap`;
  }
  return pledge.condition ? 'Its condition held' : 'Unconditional';
}

/** Returns `{tone, label}` for a committed pledge. */
export function describeResponse(pledge) {
  if (pledge.effect_response) {
    return pledge.effect_response === 'DECLINED'
      ? { tone: 'critical', label: 'Declined' }
      : { tone: 'good', label: 'Acknowledged' };
  }
  return { tone: 'warning', label: pledge.deferred ? 'Effect deferred' : 'No response' };
}
