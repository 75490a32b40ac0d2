// Finds the parts of conditions that the listed pledges prove false. A logged reason names only one, and an open round has none.

import { getOrganizationId } from './api.js';
import { listFalseLeaves, listReferences } from './conditions.js';
import { hasUnmetCondition, isCommitted, isDeclined, isExcluded } from './pledge-state.js';
import { isDecided } from './round-state.js';

/** Each pass follows one more link of a chain of dependents. */
const MAX_PASS_COUNT = 16;

/**
 * Sets `falseLeaves` on each pledge whose condition is certainly false. `isComplete` says that `pledges` are all of the
 * round's, and `hasAllOwn` that they are all of their organizations'.
 */
export function annotateFalseConditions(round, pledges, graph, { isComplete, hasAllOwn }) {
  const createTest = (members, totalKw) => {
    const kwByKey = new Map();
    for (const pledge of members) {
      for (const key of graph.listKeys(pledge)) {
        kwByKey.set(key, (kwByKey.get(key) ?? 0) + (pledge.committed_kw ?? pledge.kw));
      }
    }
    const resourceIds = new Set(members.map(({ resource }) => resource));
    // `addedKw` is the amount of a pledge that is not among `members`. The API gives no pledge's zone.
    return (pledge, addedKw) => (leaf) => {
      const [reference] = listReferences(leaf).map((each) => graph.resolveReference(each));
      if (reference) {
        const isKnown = isComplete || (hasAllOwn && getOrganizationId(reference.id) === getOrganizationId(pledge.id));
        const ownKw = graph.listKeys(pledge).includes(reference.key) ? addedKw : 0;
        return isKnown && (kwByKey.get(reference.key) ?? 0) + ownKw < (reference.minKw ?? 1);
      }
      const resourceCount = resourceIds.size + (resourceIds.has(pledge.resource) ? 0 : 1);
      return totalKw + addedKw < leaf.total_at_least_kw || (isComplete && resourceCount < leaf.participants_at_least);
    };
  };
  if (isDecided(round)) {
    const isFinalized = round.status === 'FINALIZED';
    const members = pledges.filter((pledge) => (isFinalized ? isCommitted(pledge) : isLive(pledge) && !isExcluded(pledge)));
    const abortedKw = round.shortfall_kw && !round.intervals && !round.zone_limits ? round.target_kw - round.shortfall_kw : Infinity;
    const test = createTest(members, isFinalized ? round.committed_kw : abortedKw);
    for (const pledge of pledges.filter((each) => each.condition && hasUnmetCondition(each))) {
      pledge.falseLeaves = listFalseLeaves(pledge.condition, test(pledge, pledge.kw), true);
    }
    return;
  }
  let members = pledges.filter(isLive);
  for (let pass = 0, previousCount; pass < MAX_PASS_COUNT && members.length !== previousCount; pass++) {
    const test = createTest(members, round.intervals ? Infinity : (round.holding_kw ?? Infinity));
    for (const pledge of members.filter(({ condition }) => condition)) {
      pledge.falseLeaves = listFalseLeaves(pledge.condition, test(pledge, 0), false);
    }
    previousCount = members.length;
    members = members.filter((pledge) => !pledge.falseLeaves?.length);
  }
}

function isLive(pledge) {
  return pledge.status !== 'WITHDRAWN' && !isDeclined(pledge);
}
