// Assigns each node of a small directed graph a column and a row.

const SHELF_COLUMN_COUNT = 5;

/**
 * Returns a map from node to `{column, row}`. An edge points right unless it closes a cycle. Connected components are
 * packed side by side, in shelves of about five columns.
 */
export function layOutGraph(nodes, edges) {
  const positions = new Map();
  const shelf = { firstRow: 0, endRow: 0, endColumn: 0 };
  for (const component of listComponents(nodes, edges)) {
    const columns = assignColumns(component, edges);
    if (shelf.endColumn + columns.length > SHELF_COLUMN_COUNT) {
      Object.assign(shelf, { firstRow: shelf.endRow, endColumn: 0 });
    }
    for (const columnNodes of columns) {
      // Ordering by the row of a predecessor removes most crossings.
      const getSourceRow = (node) =>
        positions.get(edges.find((edge) => edge.target === node && positions.has(edge.source))?.source)?.row ?? 0;
      columnNodes
        .toSorted((left, right) => getSourceRow(left) - getSourceRow(right))
        .forEach((node, index) => positions.set(node, { column: shelf.endColumn, row: shelf.firstRow + index }));
      shelf.endRow = Math.max(shelf.endRow, shelf.firstRow + columnNodes.length);
      shelf.endColumn++;
    }
  }
  return positions;
}

function listComponents(nodes, edges) {
  const components = [];
  for (const root of nodes) {
    if (!components.some((component) => component.has(root))) {
      const component = new Set([root]);
      for (const node of component) {
        const incident = edges.filter((edge) => edge.source === node || edge.target === node);
        incident.forEach((edge) => component.add(edge.source).add(edge.target));
      }
      components.push(component);
    }
  }
  return components;
}

/** Returns the nodes of each column. A node's column is its longest path from a source, ignoring back edges. */
function assignColumns(component, edges) {
  const listTargets = (node) => edges.filter((edge) => edge.source === node).map((edge) => edge.target);
  const visited = new Set();
  const postorder = [];
  const visitNode = (node) => {
    if (!visited.has(node)) {
      visited.add(node);
      listTargets(node).forEach(visitNode);
      postorder.push(node);
    }
  };
  component.forEach(visitNode);

  const columns = [];
  const columnByNode = new Map();
  for (const node of postorder.reverse()) {
    const sourceColumns = edges
      .filter((edge) => edge.target === node)
      .map((edge) => columnByNode.get(edge.source) ?? -1);
    const column = Math.max(-1, ...sourceColumns) + 1;
    columnByNode.set(node, column);
    (columns[column] ??= []).unshift(node);
  }
  return columns;
}
