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
   * Returns `{nodes, edges, isTruncated}` for the nodes nearest to a pledge. Without `pledgeId`, it starts from the
   * pledges that did not count.
   */
  getSubgraph(pledgeId) {
    if (!this.#lastSubgraph || this.#lastSubgraph.pledgeId !== pledgeId) {
      const reached = this.#collectNodes(this.#listRoots(pledgeId));
      const nodes = reached.slice(0, MAX_NODE_COUNT);
      this.#lastSubgraph = { pledgeId, nodes, edges: listEdges(nodes), isTruncated: reached.length > nodes.length };
    }
    return this.#lastSubgraph;
  }

  #listRoots(pledgeId) {
    if (this.#nodeByPledgeId.has(pledgeId)) {
      return [this.#nodeByPledgeId.get(pledgeId)];
    }
    const dependents = [...this.#nodeByPledgeId.values()].filter((node) => node.references.length > 0);
    return dependents.sort((left, right) => isExcluded(right.pledge) - isExcluded(left.pledge));
  }

  /** Searches breadth-first from each root in turn, and stops at one node more than the maximum. */
  #collectNodes(roots) {
    const reached = new Set();
    for (const root of roots) {
      const queue = [root];
      for (const node of queue) {
        if (!reached.has(node)) {
          if (reached.add(node).size > MAX_NODE_COUNT) {
            return [...reached];
          }
          queue.push(...this.#listNeighbors(node));
        }
      }
    }
    return [...reached];
  }

  #listNeighbors(node) {
    const lists = [
      ...node.references.map((reference) => this.#resolveTargets(reference)),
      ...node.keys.map((key) => this.#dependentsByKey.get(key) ?? []),
    ];
    return lists.flatMap((neighbors) => neighbors.slice(0, MAX_NODE_COUNT + 1));
  }

  #resolveTargets(reference) {
    if (!this.#targetsByKey.has(reference.key)) {
      this.#targetsByKey.set(reference.key, [{ missing: reference, references: [], keys: [reference.key] }]);
    }
    return this.#targetsByKey.get(reference.key);
  }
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
