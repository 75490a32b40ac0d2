// Reads a pledge's condition tree.

import { formatCount, formatPower } from './quantities.js';

function getBranch(condition) {
  return condition.all_of ?? condition.any_of ?? condition.at_least;
}

function getRequiredCount(condition) {
  const branch = getBranch(condition);
  return condition.any_of ? 1 : (branch.count ?? branch.conditions.length);
}

/**
 * Returns the leaves with `isFalse(leaf)` that make the condition false. Unless `isKnownFalse`, it returns none if they do
 * not suffice for that.
 */
export function listFalseLeaves(condition, isFalse, isKnownFalse) {
  const children = getBranch(condition)?.conditions;
  if (!children) {
    return isKnownFalse || isFalse(condition) ? [condition] : [];
  }
  const requiredCount = getRequiredCount(condition);
  const falseChildren = children
    .map((child) => listFalseLeaves(child, isFalse, isKnownFalse && requiredCount === 1))
    .filter((leaves) => leaves.length > 0);
  return isKnownFalse || children.length - falseChildren.length < requiredCount ? falseChildren.flat() : [];
}

export function formatCondition(condition, isNested = false) {
  const children = getBranch(condition)?.conditions.map((child) => formatCondition(child, true));
  if (condition.at_least) {
    return `at least ${condition.at_least.count} of (${children.join('; ')})`;
  }
  if (children) {
    const text = children.join(condition.all_of ? ' and ' : ' or ');
    return isNested && children.length > 1 ? `(${text})` : text;
  }
  if (condition.total_at_least_kw) {
    return `total ≥ ${formatPower(condition.total_at_least_kw)}`;
  }
  if (condition.zone_total_at_least) {
    return `zone ${condition.zone_total_at_least.zone} ≥ ${formatPower(condition.zone_total_at_least.kw)}`;
  }
  if (condition.participants_at_least) {
    return `at least ${formatCount(condition.participants_at_least, 'resource')}`;
  }
  const amount = condition.min_kw ? ` ≥ ${formatPower(condition.min_kw)}` : '';
  return condition.requires_pledge
    ? `pledge ${condition.requires_pledge}${amount}`
    : `resource ${condition.requires_resource}${amount}`;
}

/**
 * Returns `{kind, id, minKw, isAlternative}` for each pledge or resource that a condition names. `isAlternative` is true
 * below a branch that does not need all of its children.
 */
export function listReferences(condition, isAlternative = false) {
  const branch = condition && getBranch(condition);
  if (branch) {
    const requiredCount = getRequiredCount(condition);
    return branch.conditions.flatMap((child) =>
      listReferences(child, isAlternative || requiredCount < branch.conditions.length),
    );
  }
  const id = condition?.requires_pledge ?? condition?.requires_resource;
  return id
    ? [{ kind: condition.requires_pledge ? 'pledge' : 'resource', id, minKw: condition.min_kw, isAlternative }]
    : [];
}
