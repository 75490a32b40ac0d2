import { getOrganizationId } from './api.js';
import { DependencyGraph } from './dependency-graph.js';
import { isCommitted, isExcluded, sumCommittedKw, sumPledgedKw } from './pledge-state.js';

const FILTERS = {
  All: () => true,
  Committed: isCommitted,
  'Not counted': isExcluded,
  Acknowledged: (pledge) => pledge.effect_response === 'ACKNOWLEDGED',
  'No response': (pledge) => isCommitted(pledge) && !pledge.effect_response,
  Declined: (pledge) => pledge.effect_response === 'DECLINED',
};

/** One read of a round's pledges, with everything that takes a pass over them, so that a render takes none. */
export class PledgeIndex {
  #lastSearch = {};

  /** `isComplete` is false if the round may have pledges that are truncated, or that this user cannot see. */
  constructor(pledges, { hasOutcome, isTruncated, isComplete, pledgedKw }) {
    this.pledges = pledges;
    this.hasOutcome = hasOutcome;
    this.isTruncated = isTruncated;
    this.isComplete = isComplete;
    /** The API does not give a pledge's product, but `pledgedKw` covers only the round's. */
    this.otherProductKw = isComplete && pledgedKw !== undefined ? sumPledgedKw(pledges) - pledgedKw : 0;
    this.graph = new DependencyGraph(pledges);
    this.pledgesByFilter = applyFilters(pledges);
    /** `{id, pledgesByFilter, pledgedKw, committedKw}` in id order. */
    this.organizations = [...Map.groupBy(pledges, (pledge) => getOrganizationId(pledge.id))]
      .map(([id, ownPledges]) => ({
        id,
        pledgesByFilter: applyFilters(ownPledges),
        pledgedKw: sumPledgedKw(ownPledges),
        committedKw: sumCommittedKw(ownPledges),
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
