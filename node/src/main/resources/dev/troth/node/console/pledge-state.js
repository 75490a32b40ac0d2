// Interprets a pledge of the API: whether it counted, why, and what became of its effect.
// PledgeIndex adds `isOptimized`, `isUnapplied`, `cycleNote` and `falseLeaves`.

import { formatCondition } from './conditions.js';
import { formatIds, formatPower } from './quantities.js';

const MAX_LISTED_LEAF_COUNT = 8;

const DESCRIPTION_BY_DISPOSITION = {
  CONDITION_UNMET: { tone: 'warning', label: 'Condition unmet', reason: 'Its condition was false' },
  CAPACITY_TAKEN: { tone: 'warning', label: 'Capacity taken', reason: 'The capacity went to another round' },
  UNCONFIRMED: { tone: 'warning', label: 'Unconfirmed', reason: 'Its organization did not confirm it in time' },
  SURPLUS: { tone: 'neutral', label: 'Surplus' },
  STANDBY: { tone: 'active', label: 'Standby', reason: 'Held, and called if the round falls short' },
  ABANDONED: { tone: 'critical', label: 'Abandoned', reason: 'The home was retired before its outcome arrived' },
  ROUND_ABORTED: { tone: 'neutral', label: 'Round aborted', reason: 'Released with the round' },
  DECLINED: { tone: 'critical', label: 'Declined', reason: 'Declined before the decision, and left out' },
};

/** The first state that matches describes a committed pledge. Each is also a filter of the pledge table. */
export const EFFECT_STATES = [
  {
    label: 'Stood down',
    tone: 'warning',
    matches: (pledge) => pledge.decline_cause === 'STAND_DOWN',
    reason: 'Ended by the stand-down of the round',
  },
  {
    label: 'Timed out',
    tone: 'critical',
    matches: (pledge) => pledge.decline_cause === 'UNACKNOWLEDGED',
    reason: 'Declined, because it was not acknowledged in time',
  },
  {
    label: 'Retired',
    tone: 'critical',
    matches: (pledge) => pledge.decline_cause === 'RETIRED',
    reason: 'Declined, because its organization or the home was retired',
  },
  { label: 'Declined', tone: 'critical', matches: isDeclined, reason: 'Committed, but its owner reports no delivery' },
  { label: 'Expired', tone: 'critical', matches: isExpired, reason: 'Due after the window ended, and never issued' },
  {
    label: 'Condition lost',
    tone: 'critical',
    matches: (pledge) => pledge.condition_lost,
    reason: 'Something that it rests on was declined or has expired',
  },
  {
    label: 'Deferred',
    tone: 'warning',
    matches: (pledge) => pledge.deferred,
    reason: 'Not issued until the organizations that it rests on confirm',
  },
  {
    label: 'Unapplied',
    tone: 'warning',
    matches: (pledge) => pledge.isUnapplied,
    reason: 'Its organization has not confirmed the outcome, so its agent may not know',
  },
  { label: 'Late', tone: 'warning', matches: (pledge) => pledge.late, reason: 'Issued after the window began' },
];

/** The formats of a logged reason are part of the rules. An unknown one is displayed as it is. */
const REASON_FORMATS = [
  [/^total_at_least_kw: (\d+) of (\d+) kW$/, (_, kw, requiredKw) => `The total would be ${formatShare(kw, requiredKw)}`],
  [
    /^zone_total_at_least: (\d+) of (\d+) kW in (.+)$/,
    (_, kw, requiredKw, zone) => `Zone ${zone} would have ${formatShare(kw, requiredKw)}`,
  ],
  [/^participants_at_least: (\d+) of (\d+) resources$/, 'There would be $1 of the required $2 resources'],
  [
    /^requires_pledge: (\S+) does not hold with (\d+) kW$/,
    (_, id, kw) => `Pledge ${id} does not hold with ${formatPower(Number(kw))}`,
  ],
  [/^requires_pledge: (\S+) does not hold$/, 'Pledge $1 does not hold'],
  [
    /^requires_resource: no pledge on (\S+) holds with (\d+) kW$/,
    (_, id, kw) => `Less than ${formatPower(Number(kw))} holds on ${id}`,
  ],
  [/^requires_resource: no (.+)$/, 'No $1'],
];

function formatShare(kw, requiredKw) {
  return `${formatPower(Number(kw))} of the required ${formatPower(Number(requiredKw))}`;
}

/** Returns whether the outcome called the pledge, whatever became of its effect. */
export function isCommitted(pledge) {
  return pledge.disposition === 'COMMITTED';
}

export function isDeclined(pledge) {
  return pledge.effect_response === 'DECLINED' || pledge.disposition === 'DECLINED';
}

function isExpired(pledge) {
  return pledge.effect_response === 'EXPIRED';
}

/** Returns whether the pledge was committed, but is declined, has expired or has lost its condition. */
export function isLost(pledge) {
  return isCommitted(pledge) && (isDeclined(pledge) || isExpired(pledge) || pledge.condition_lost === true);
}

export function isRemaining(pledge) {
  return isCommitted(pledge) && !isLost(pledge);
}

/** Returns the entry of EFFECT_STATES for the pledge, or undefined if nothing is known to be wrong with its effect. */
export function findEffectState(pledge) {
  return isCommitted(pledge) || isDeclined(pledge) ? EFFECT_STATES.find(({ matches }) => matches(pledge)) : undefined;
}

/** Returns whether the pledge has an effect that its agent should have answered, and no answer is known. */
export function isUnanswered(pledge) {
  return isRemaining(pledge) && !pledge.deferred && !pledge.isUnapplied && !pledge.effect_response;
}

export function sumPledgedKw(pledges) {
  return pledges.reduce((kw, pledge) => kw + (pledge.status === 'ACCEPTED' ? pledge.kw : 0), 0);
}

export function sumCommittedKw(pledges) {
  return pledges.reduce((kw, pledge) => kw + (pledge.committed_kw ?? 0), 0);
}

/** Returns whether the pledge was left out for a cause of its own, and not only because its round aborted. */
export function isExcluded(pledge) {
  return ![undefined, 'COMMITTED', 'ROUND_ABORTED', 'ABANDONED'].includes(getDisposition(pledge));
}

export function hasUnmetCondition(pledge) {
  return getDisposition(pledge) === 'CONDITION_UNMET';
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
      : { tone: 'neutral', label: 'Withdrawn' };
  }
  if (isCommitted(pledge)) {
    return findEffectState(pledge) ?? { tone: 'good', label: 'Committed', reason: explainCommitment(pledge) };
  }
  if (isDeclined(pledge)) {
    return describeUncommittedDecline(pledge);
  }
  const description = DESCRIPTION_BY_DISPOSITION[getDisposition(pledge)];
  if (description) {
    return { ...description, reason: explainExclusion(pledge) ?? description.reason };
  }
  if (pledge.status === 'PENDING') {
    return { tone: 'warning', label: 'Pending', reason: 'The home may have accepted it' };
  }
  if (pledge.falseLeaves?.length > 0 && !pledge.change_pending) {
    return { tone: 'warning', label: 'Accepted; condition false', reason: `False now: ${formatLeaves(pledge.falseLeaves)}` };
  }
  return pledge.change_pending ? { tone: 'warning', label: 'Change pending' } : { tone: 'active', label: 'Accepted' };
}

/** Any disposition but DECLINED means that the home decided without knowing of the decline. */
function describeUncommittedDecline(pledge) {
  if (pledge.disposition === 'DECLINED') {
    return DESCRIPTION_BY_DISPOSITION.DECLINED;
  }
  if (pledge.disposition === 'STANDBY') {
    return { tone: 'critical', label: 'Declined', reason: 'Declined while on standby' };
  }
  if (!pledge.disposition) {
    return { tone: 'critical', label: 'Declined' };
  }
  const description = describePledge({ ...pledge, effect_response: undefined });
  return { ...description, reason: `${description.reason}. Its decline had no part in the decision` };
}

function explainCommitment(pledge) {
  if (pledge.called) {
    return 'Called from standby';
  }
  if (pledge.committed_kw < pledge.kw) {
    return `Reduced to ${formatPower(pledge.committed_kw)}${pledge.isOptimized ? '' : ' under the cap'}`;
  }
  return pledge.condition ? 'Its condition held at the decision' : 'Unconditional';
}

function explainExclusion(pledge) {
  if (pledge.disposition === 'SURPLUS' && pledge.isOptimized) {
    return 'Not in the selection. The command troth audit explain gives the cause';
  }
  if (pledge.disposition === 'SURPLUS') {
    // The API does not say which of these causes applies.
    const dependency = pledge.condition ? ', or its condition rests on released power' : '';
    return `Released under the cap: not needed, or not confirmed in time${dependency}`;
  }
  if (pledge.reason) {
    const reason = REASON_FORMATS.reduce((text, format) => text.replace(...format), pledge.reason);
    const otherLeaves = (pledge.falseLeaves ?? []).filter((leaf) => !isNamedByReason(leaf, pledge.reason));
    const otherCauses = otherLeaves.length > 0 && `Also false: ${formatLeaves(otherLeaves)}`;
    return [reason, pledge.cycleNote, otherCauses].filter(Boolean).join('. ');
  }
  if (pledge.falseLeaves?.length > 0) {
    return `False: ${formatLeaves(pledge.falseLeaves)}`;
  }
  return pledge.taken_by && `The capacity went to ${pledge.taken_by.join(', ')}`;
}

function isNamedByReason(leaf, reason) {
  const kind = reason.split(':')[0];
  const operand = leaf[kind]?.zone ?? leaf[kind];
  return operand !== undefined && reason.split(' ').includes(String(operand));
}

function formatLeaves(leaves) {
  return formatIds(
    leaves.map((leaf) => formatCondition(leaf)),
    MAX_LISTED_LEAF_COUNT,
  );
}

/** Returns `{tone, label}` for a committed pledge. Only its own organization (`isOwn`) knows whether it was issued. */
export function describeResponse(pledge, isOwn) {
  if (pledge.effect_response === 'ACKNOWLEDGED') {
    return pledge.acknowledgement_expired
      ? { tone: 'warning', label: 'Acknowledgement expired' }
      : { tone: isLost(pledge) ? 'warning' : 'good', label: 'Acknowledged' };
  }
  if (isOwn ? !pledge.effect_issued : pledge.deferred || isExpired(pledge)) {
    return { tone: 'neutral', label: 'Not told to act' };
  }
  if (isDeclined(pledge)) {
    return findEffectState(pledge);
  }
  // The home cannot tell whether another organization has issued such an effect.
  if (!isOwn && (pledge.condition_lost || pledge.isUnapplied)) {
    return { tone: 'neutral', label: 'Unknown' };
  }
  return { tone: 'warning', label: 'No response' };
}
