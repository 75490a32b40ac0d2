// Reads a pledge's condition tree.

import { formatCount, formatPower } from './quantities.js';

function getBranch(condition) {
  return condition.all_of ?? condition.any_of ?? condition.at_least;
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
    const requiredCount = condition.any_of ? 1 : (branch.count ?? branch.conditions.length);
    return branch.conditions.flatMap((child) =>
      listReferences(child, isAlternative || requiredCount < branch.conditions.length),
    );
  }
  const id = condition?.requires_pledge ?? condition?.requires_resource;
  return id
    ? [{ kind: condition.requires_pledge ? 'pledge' : 'resource', id, minKw: condition.min_kw, isAlternative }]
    : [];
}
