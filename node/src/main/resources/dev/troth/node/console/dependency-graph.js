import { listReferences } from './conditions.js';
import { isExcluded } from './pledge-state.js';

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
  #lastSubgraph;

  /** `pledges` are in order of acceptance. */
  constructor(pledges) {
    // A replacement follows its original, so in reverse order its latest id is already known.
    const latestIds = new Map();
    for (const pledge of pledges.toReversed()) {
      latestIds.set(pledge.id, latestIds.get(pledge.replaced_by) ?? pledge.id);
    }
    const addKey = (reference) => {
      const id = reference.kind === 'pledge' ? (latestIds.get(reference.id) ?? reference.id) : reference.id;
      return { ...reference, key: `${reference.kind} ${id}` };
    };
    for (const pledge of pledges) {
      const isLatest = latestIds.get(pledge.id) === pledge.id;
      const node = { pledge, references: isLatest ? listReferences(pledge.condition).map(addKey) : [] };
      node.keys = isLatest ? [`pledge ${pledge.id}`, `resource ${pledge.resource}`] : [];
      this.#nodeByPledgeId.set(pledge.id, node);
      node.keys.forEach((key) => appendValue(this.#targetsByKey, key, node));
      node.references.forEach(({ key }) => appendValue(this.#dependentsByKey, key, node));
    }
  }

  findPledge(pledgeId) {
    return this.#nodeByPledgeId.get(pledgeId)?.pledge;
  }

  /**
   * Returns `{nodes, edges, isTruncated, isOfExcluded}` for a pledge and its neighbors. Without `pledgeId`, it covers
   * the dependents that did not count, or the whole graph if there are none. A pledge that did not count always brings
   * its targets, because they explain why.
   */
  getSubgraph(pledgeId) {
    if (!this.#lastSubgraph || this.#lastSubgraph.pledgeId !== pledgeId) {
      const { reached, isOfExcluded } = this.#traverseGraph(this.#nodeByPledgeId.get(pledgeId));
      const nodes = reached.slice(0, MAX_NODE_COUNT);
      const isTruncated = reached.length > nodes.length;
      this.#lastSubgraph = { pledgeId, nodes, edges: listEdges(nodes), isTruncated, isOfExcluded };
    }
    return this.#lastSubgraph;
  }

  #traverseGraph(selected) {
    const listNeighbors = (node) => [...this.#listTargets(node), ...this.#listDependents(node)];
    const listCauses = (node) => (node.pledge && isExcluded(node.pledge) ? this.#listTargets(node) : []);
    if (selected) {
      return { reached: collectNodes([selected, ...listNeighbors(selected)], listCauses) };
    }
    const dependents = [...this.#nodeByPledgeId.values()].filter((node) => node.references.length > 0);
    const excluded = dependents.filter((node) => isExcluded(node.pledge));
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

/** Returns `{source, target, isAlternative}`, where the condition of `source` names `target`. */
function listEdges(nodes) {
  return nodes.flatMap((source) =>
    nodes.flatMap((target) => {
      const references = source.references.filter(({ key }) => target !== source && target.keys.includes(key));
      return references.length > 0
        ? [{ source, target, isAlternative: references.every((each) => each.isAlternative) }]
        : [];
    }),
  );
}
