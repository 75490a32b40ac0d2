// Draws the dependency graph around the selected pledge.

import { formatCondition } from './conditions.js';
import { createKeyHandler, html, svg } from './dom.js';
import { layOutGraph } from './graph-layout.js';
import { describePledge } from './pledge-state.js';
import { formatPower } from './quantities.js';
import { renderButton, renderPanel, renderProperties } from './widgets.js';

const NODE_WIDTH = 206;
const NODE_HEIGHT = 66;
const COLUMN_GAP = 52;
const ROW_GAP = 22;
const MARGIN = 20;

/** `selection.selectedPledgeId` is read, and changed when the user selects a node. */
export function renderGraphPanel(index, selection) {
  const selected = index.graph.findPledge(selection.selectedPledgeId);
  const subgraph = index.graph.getSubgraph(selection.selectedPledgeId);
  if (subgraph.nodes.length === 0) {
    return null;
  }
  const selectPledge = (pledgeId) => (selection.selectedPledgeId = pledgeId);
  const controls = [
    subgraph.isOfExcluded && 'Pledges that did not count or were lost, and what they require. ',
    subgraph.isTruncated && 'This is part of the graph. ',
    subgraph.edges.length > 0 && 'Select a pledge to see its neighbors.',
    selected && renderButton('Clear selection', () => selectPledge(undefined)),
  ];
  return renderPanel(
    { id: 'graph', title: 'Dependencies', controls },
    selected && renderPledgeDetails(selected),
    html.div({ class: 'scroller' }, renderGraph(subgraph, index.isComplete, selected, selectPledge)),
    html.footer(
      'An arrow points to what a pledge requires. A dashed arrow is one of several alternatives. ',
      'A red arrow points to less than the required amount.',
      listMissedAmounts(subgraph.edges).map((text) => html.div({ class: 'critical' }, text)),
    ),
  );
}

function listMissedAmounts(edges) {
  const missed = edges.filter((edge) => edge.missed);
  return [...Map.groupBy(missed, (edge) => edge.source)].map(([source, group]) => {
    const requirements = new Set(group.map(formatRequirement));
    return `${source.pledge.id} requires ${[...requirements].join(', ')}.`;
  });
}

function formatRequirement({ target, missed: { kind, id, minKw, offeredKw } }) {
  return kind === 'resource'
    ? `${formatPower(minKw)} on resource ${id} (${formatPower(minKw - offeredKw)} missing)`
    : `${formatPower(minKw)} at ${target.pledge.id}`;
}

function renderPledgeDetails(pledge) {
  const { label, reason } = describePledge(pledge);
  return renderProperties([
    ['Pledge', pledge.id],
    ['Resource', pledge.resource],
    ['Pledged', formatPower(pledge.kw)],
    ['Divisible down to', pledge.min_kw && formatPower(pledge.min_kw)],
    ['Price per MWh, minor units', pledge.price_per_mwh],
    ['Result', reason ? `${label}. ${reason}` : label],
    ['Condition', pledge.condition ? formatCondition(pledge.condition) : 'None'],
  ]);
}

function renderGraph({ nodes, edges }, isComplete, selected, selectPledge) {
  const positions = layOutGraph(nodes, edges);
  const getOrigin = (node) => ({
    x: MARGIN + positions.get(node).column * (NODE_WIDTH + COLUMN_GAP),
    y: MARGIN + positions.get(node).row * (NODE_HEIGHT + ROW_GAP),
  });
  return svg.svg(
    {
      class: 'graph',
      width: Math.max(...nodes.map((node) => getOrigin(node).x)) + NODE_WIDTH + MARGIN,
      height: Math.max(...nodes.map((node) => getOrigin(node).y)) + NODE_HEIGHT + MARGIN,
    },
    svg.marker(
      {
        id: 'arrowhead',
        refX: 7,
        refY: 3.5,
        markerWidth: 7,
        markerHeight: 7,
        orient: 'auto',
        markerUnits: 'userSpaceOnUse',
      },
      svg.path({ d: 'M0 0L7 3.5L0 7Z' }),
    ),
    edges.map(({ source, target, isAlternative, missed }) =>
      svg.path({
        class: ['edge', isAlternative && 'alternative', missed && 'insufficient'].filter(Boolean).join(' '),
        d: formatEdgePath(getOrigin(source), getOrigin(target)),
        'marker-end': 'url(#arrowhead)',
      }),
    ),
    nodes.map((node) =>
      node.pledge
        ? renderPledgeNode(node.pledge, getOrigin(node), node.pledge === selected, selectPledge)
        : renderNode(
            getOrigin(node),
            { class: 'node missing' },
            node.missing.id,
            html.div(isComplete ? 'No pledge' : 'Not visible here'),
          ),
    ),
  );
}

function renderPledgeNode(pledge, origin, isSelected, selectPledge) {
  const { tone, label } = describePledge(pledge);
  const attributes = {
    id: isSelected && `node-${pledge.id}`,
    class: `node ${tone}`,
    role: 'button',
    tabindex: 0,
    'aria-current': isSelected && 'true',
    'data-focus': isSelected,
    onclick: () => selectPledge(pledge.id),
    onkeydown: createKeyHandler(['Enter', ' '], () => selectPledge(pledge.id)),
  };
  const state = `${formatPower(pledge.committed_kw ?? pledge.kw)} · ${label}`;
  return renderNode(origin, attributes, pledge.id, html.div({ class: 'neutral' }, pledge.resource), html.div(state));
}

/** The text is HTML, because SVG text has no ellipsis. */
function renderNode({ x, y }, attributes, id, ...lines) {
  const size = { width: NODE_WIDTH, height: NODE_HEIGHT };
  return svg.g(
    { ...attributes, transform: `translate(${x} ${y})` },
    svg.title(id),
    svg.rect({ ...size, rx: 5 }),
    svg.foreignObject(size, html.div({ class: 'name' }, id), lines),
  );
}

/** Edges that point left run lower than those that point right, so that a mutual dependency shows two arrows. */
function formatEdgePath(source, target) {
  const direction = Math.sign(target.x - source.x);
  const offsetY = NODE_HEIGHT / 2 - 6 * direction;
  const [startX, endX] = direction > 0 ? [source.x + NODE_WIDTH, target.x] : [source.x, target.x + NODE_WIDTH];
  const [startY, endY] = [source.y + offsetY, target.y + offsetY];
  const formatCurve = (fromX, fromY, toX, toY) =>
    `C${(fromX + toX) / 2} ${fromY} ${(fromX + toX) / 2} ${toY} ${toX} ${toY}`;
  if (Math.abs(endX - startX) <= COLUMN_GAP) {
    return `M${startX} ${startY}${formatCurve(startX, startY, endX, endY)}`;
  }
  // An edge that skips columns runs between two rows, where no node hides it.
  const laneY = source.y + NODE_HEIGHT + ROW_GAP / 2 - 3 * direction;
  const [laneStartX, laneEndX] = [startX + direction * COLUMN_GAP, endX - direction * COLUMN_GAP];
  return `M${startX} ${startY}${formatCurve(startX, startY, laneStartX, laneY)}H${laneEndX}${formatCurve(laneEndX, laneY, endX, endY)}`;
}
