// The clipboard has only the key of a reference. This keeps the rows that the keys stood for when they were copied in this tab.

/** @type {{block: string, parents: Map<string, Reference>} | undefined} */
let copied;

/** @param {Pick<Reference, "table" | "column" | "value">} reference */
const spell = ({ table, column, value }) => JSON.stringify([table, column, value]);

/**
 * @param {Cell[][] | Promise<Cell[][]>} values all that is copied
 * @param {Reference[]} parents
 */
export function noteCopied(values, parents) {
  const noted = { block: "", parents: new Map(parents.map((parent) => [spell(parent), parent])) };
  copied = noted;
  Promise.resolve(values).then((block) => (noted.block = JSON.stringify(block)), () => {}); // the copying tells of its failure
}

/**
 * Gives the cells of a pasted block their parents, if it is the one that was copied.
 * @param {RowsPage} page
 * @param {Cell[][]} block
 * @param {EditedCell[][]} placed
 * @returns {EditedCell[][]}
 */
export function withCopiedParents({ columns, parents }, block, placed) {
  if (copied?.block !== JSON.stringify(block)) return placed;
  return placed.map((cells) => cells.map((cell) => {
    const { name } = columns[cell.position];
    const link = parents.find((l) => l.columns.includes(name));
    return { ...cell, parent: link && copied?.parents.get(spell({ table: link.table, column: link.others[link.columns.indexOf(name)], value: cell.value })) };
  }));
}
