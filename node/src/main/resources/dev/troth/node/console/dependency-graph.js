import { listReferences } from './conditions.js';
import { isExcluded, isLost } from './pledge-state.js';
import { requiresNamedAmount } from './rules.js';

const MAX_NODE_COUNT = 24;

/**
 * The pledges of a round, with an edge from each to the pledges that its condition names. Edges are resolved on demand:
 * if n pledges each require a resource that has n pledges, the whole graph has n² edges.
 */
export class DependencyGraph {
  /**
   * A node is `{pledge, references, keys}`, where `keys` are those of the references that it satisfies. A reference that
   * no known pledge satisfies gets a node with `missing` in place of `pledge`.
   */
  #nodeByPledgeId = new Map();
  #targetsByKey = new Map();
  #dependentsByKey = new Map();
  #offeredKwByKey = new Map();
  #latestIds = new Map();
  #round;
  #lastSubgraph;

  /** `pledges` are in order of acceptance. `isComplete` says that they are all of the round's. */
  constructor(pledges, round = {}, isComplete = false) {
    this.#round = round;
    // A replacement follows its original, so in reverse order its latest id is already known.
    const latestIds = this.#latestIds;
    for (const pledge of pledges.toReversed()) {
      latestIds.set(pledge.id, latestIds.get(pledge.replaced_by) ?? pledge.id);
    }
    pledges.forEach((pledge) => this.#nodeByPledgeId.set(pledge.id, { pledge }));
    for (const node of this.#nodeByPledgeId.values()) {
      const { pledge } = node;
      const isLatest = latestIds.get(pledge.id) === pledge.id;
      node.references = isLatest ? listReferences(pledge.condition).map((each) => this.resolveReference(each)) : [];
      node.keys = isLatest ? [`pledge ${pledge.id}`, `resource ${pledge.resource}`] : [];
      node.keys.forEach((key) => appendValue(this.#targetsByKey, key, node));
      node.references.forEach(({ key }) => appendValue(this.#dependentsByKey, key, node));
      // In an incomplete list, other pledges on the resource may be missing.
      for (const key of isComplete ? node.keys : node.keys.slice(0, 1)) {
        this.#offeredKwByKey.set(key, (this.#offeredKwByKey.get(key) ?? 0) + getOfferedKw(pledge));
      }
    }
  }

  /** Adds the `key` of what satisfies the reference, and its default `minKw`. */
  resolveReference(reference) {
    if (reference.kind === 'resource') {
      return { ...reference, key: `resource ${reference.id}` };
    }
    const minKw = reference.minKw ?? getDefaultMinKw(this.findPledge(reference.id), this.#round);
    return { ...reference, minKw, key: `pledge ${this.#latestIds.get(reference.id) ?? reference.id}` };
  }

  listKeys(pledge) {
    return this.#nodeByPledgeId.get(pledge.id).keys;
  }

  findPledge(pledgeId) {
    return this.#nodeByPledgeId.get(pledgeId)?.pledge;
  }

  /**
   * Returns `{nodes, edges, isTruncated, isOfExcluded}` for a pledge and its neighbors. Without `pledgeId`, it covers
   * the dependents that did not count or were lost, or the whole graph if there are none. Such a pledge always brings
   * its targets, because they explain why.
   */
  getSubgraph(pledgeId) {
    if (!this.#lastSubgraph || this.#lastSubgraph.pledgeId !== pledgeId) {
      const { reached, isOfExcluded } = this.#traverseGraph(this.#nodeByPledgeId.get(pledgeId));
      const nodes = reached.slice(0, MAX_NODE_COUNT);
      const isTruncated = reached.length > nodes.length;
      this.#lastSubgraph = {
        pledgeId,
        nodes,
        edges: listEdges(nodes, this.#offeredKwByKey),
        isTruncated,
        isOfExcluded,
      };
    }
    return this.#lastSubgraph;
  }

  #traverseGraph(selected) {
    const listNeighbors = (node) => [...this.#listTargets(node), ...this.#listDependents(node)];
    const listCauses = (node) => (node.pledge && hasFailed(node.pledge) ? this.#listTargets(node) : []);
    if (selected) {
      return { reached: collectNodes([selected, ...listNeighbors(selected)], listCauses) };
    }
    const dependents = [...this.#nodeByPledgeId.values()].filter((node) => node.references.length > 0);
    const excluded = dependents.filter((node) => hasFailed(node.pledge));
    return excluded.length > 0
      ? { reached: collectNodes(excluded, listCauses), isOfExcluded: true }
      : { reached: collectNodes(dependents, listNeighbors) };
  }

  #listTargets(node) {
    return node.references.flatMap((reference) => this.#resolveTargets(reference).slice(0, MAX_NODE_COUNT + 1));
  }

  #listDependents(node) {
    return node.keys.flatMap((key) => this.#dependentsByKey.get(key)?.slice(0, MAX_NODE_COUNT + 1) ?? []);
  }

  #resolveTargets(reference) {
    if (!this.#targetsByKey.has(reference.key)) {
      this.#targetsByKey.set(reference.key, [{ missing: reference, references: [], keys: [reference.key] }]);
    }
    return this.#targetsByKey.get(reference.key);
  }
}

function hasFailed(pledge) {
  return isExcluded(pledge) || isLost(pledge);
}

/** Returns the amount that a reference to `namedPledge` requires without `min_kw`, if there is one and it is known. */
function getDefaultMinKw(namedPledge, round) {
  if (!namedPledge || !requiresNamedAmount(round.rules_version)) {
    return undefined;
  }
  return (round.cap_kw && namedPledge.min_kw) || namedPledge.kw;
}

/** Returns the called amount of a committed pledge, and the pledged amount of any other that is not withdrawn. */
function getOfferedKw(pledge) {
  return pledge.status === 'WITHDRAWN' ? 0 : (pledge.committed_kw ?? pledge.kw);
}

/** Searches breadth-first from each root in turn, and stops at one node more than the maximum. */
function collectNodes(roots, listNeighbors) {
  const reached = new Set();
  for (const root of roots) {
    const queue = [root];
    for (const node of queue) {
      if (!reached.has(node)) {
        if (reached.add(node).size > MAX_NODE_COUNT) {
          return [...reached];
        }
        queue.push(...listNeighbors(node));
      }
    }
  }
  return [...reached];
}

function appendValue(listsByKey, key, value) {
  (listsByKey.get(key) ?? listsByKey.set(key, []).get(key)).push(value);
}

/**
 * Returns `{source, target, isAlternative, missed}`, where the condition of `source` names `target`. `missed` is set if
 * the amount there is below what each of these references requires, unless `source` may hold through an alternative. It
 * is the reference that requires the least, with the `offeredKw` of its pledge or whole resource.
 */
function listEdges(nodes, offeredKwByKey) {
  return nodes.flatMap((source) =>
    nodes.flatMap((target) => {
      const references = source.references.filter(({ key }) => target !== source && target.keys.includes(key));
      if (references.length === 0) {
        return [];
      }
      const isAlternative = references.every((each) => each.isAlternative);
      const isMissed =
        references.every(({ key, minKw }) => offeredKwByKey.get(key) < minKw) &&
        (!isAlternative || hasFailed(source.pledge));
      const [least] = references.toSorted((left, right) => left.minKw - right.minKw);
      const missed = isMissed ? { ...least, offeredKw: offeredKwByKey.get(least.key) } : undefined;
      return [{ source, target, isAlternative, missed }];
    }),
  );
}
