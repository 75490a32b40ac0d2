import { getOrganizationId } from './api.js';
import { computePeakKw } from './day-state.js';
import { DependencyGraph } from './dependency-graph.js';
import { annotateFalseConditions } from './false-conditions.js';
import {
  EFFECT_STATES,
  findEffectState,
  isCommitted,
  isExcluded,
  isLost,
  isRemaining,
  isUnanswered,
  sumCommittedKw,
  sumPledgedKw,
} from './pledge-state.js';
import { annotateReasonCycles } from './reason-cycles.js';
import { hasOwnAbandonedPledge } from './round-state.js';

const FILTERS = {
  All: () => true,
  Remaining: isRemaining,
  'Not counted': isExcluded,
  Acknowledged: (pledge) => isRemaining(pledge) && pledge.effect_response === 'ACKNOWLEDGED',
  'No response': isUnanswered,
  ...Object.fromEntries(EFFECT_STATES.map((state) => [state.label, (pledge) => findEffectState(pledge) === state])),
};

/** One read of a round's pledges, with everything that takes a pass over them, so that a render takes none. */
export class PledgeIndex {
  #lastSearch = {};

  /** `round` is the first page of that read. */
  constructor(round, pledges, { isAtHome, isTruncated, matchesTotals }) {
    this.hasDelivery = pledges.some((pledge) => pledge.delivered_kwh !== undefined);
    const unappliedIds = new Set(round.waiting_for).difference(new Set(round.applied_by));
    for (const pledge of pledges.filter(isCommitted)) {
      pledge.isUnapplied = unappliedIds.has(getOrganizationId(pledge.id)) && !pledge.effect_response;
    }
    if (round.intervals || round.zone_limits) {
      pledges.forEach((pledge) => (pledge.isOptimized = true));
    }
    const getCommittedKw = (members) =>
      round.intervals ? computePeakKw(round, members, (pledge) => pledge.committed_kw) : sumCommittedKw(members);
    annotateReasonCycles(pledges);
    this.round = round;
    this.pledges = pledges;
    this.isTruncated = isTruncated;
    /** The list has only the pledges on an agent's resources. */
    this.isFiltered = round.pledges_filtered === true;
    this.isComplete = isAtHome && !isTruncated && !this.isFiltered;
    /** `{tone, label, count, kw}` for each entry of EFFECT_STATES that some committed pledge has. */
    this.effectTotals = EFFECT_STATES.flatMap((state) => {
      const matches = pledges.filter((pledge) => isCommitted(pledge) && findEffectState(pledge) === state);
      return matches.length > 0 ? { ...state, count: matches.length, kw: getCommittedKw(matches) } : [];
    });
    this.hasLostPledge = pledges.some(isLost) || hasOwnAbandonedPledge(round);
    this.hasSharedPledge = pledges.some((pledge) => pledge.escrow === 'SHARED' && pledge.status === 'ACCEPTED');
    /** The API does not give a pledge's product, but `pledged_kw` covers only the round's. */
    this.otherProductKw = this.isComplete && matchesTotals && !round.intervals ? sumPledgedKw(pledges) - round.pledged_kw : 0;
    this.graph = new DependencyGraph(pledges, round, this.isComplete);
    const hasAllOwn = !isTruncated && !this.isFiltered;
    annotateFalseConditions(round, pledges, this.graph, { isComplete: this.isComplete, hasAllOwn });
    this.hasFalseCondition = pledges.some((pledge) => pledge.falseLeaves?.length > 0);
    /** The part of the round's loss that is in pledges outside this list. A market day's chart shows its losses. */
    this.unlistedLostKw = round.intervals
      ? 0
      : round.committed_kw +
        (round.called_kw ?? 0) -
        (round.remaining_kw ?? round.committed_kw) -
        sumCommittedKw(pledges.filter((pledge) => isLost(pledge) && !pledge.other_product));
    this.pledgesByFilter = applyFilters(pledges);
    /** `{id, pledgesByFilter, pledgedKw, committedKw, remainingKw}` in id order. */
    this.organizations = [...Map.groupBy(pledges, (pledge) => getOrganizationId(pledge.id))]
      .map(([id, ownPledges]) => ({
        id,
        pledgesByFilter: applyFilters(ownPledges),
        pledgedKw: sumPledgedKw(ownPledges),
        committedKw: getCommittedKw(ownPledges),
        remainingKw: getCommittedKw(ownPledges.filter(isRemaining)),
      }))
      .sort((left, right) => left.id.localeCompare(right.id, 'en'));
  }

  /** Returns the pledges of a filter whose id or resource contains `text`, in any case. */
  searchPledges(filterName, text) {
    if (this.#lastSearch.filterName !== filterName || this.#lastSearch.text !== text) {
      const term = text.trim().toLowerCase();
      const matches = this.pledgesByFilter[filterName].filter((pledge) =>
        `${pledge.id} ${pledge.resource}`.toLowerCase().includes(term),
      );
      this.#lastSearch = { filterName, text, matches };
    }
    return this.#lastSearch.matches;
  }
}

function applyFilters(pledges) {
  return Object.fromEntries(Object.entries(FILTERS).map(([name, predicate]) => [name, pledges.filter(predicate)]));
}
