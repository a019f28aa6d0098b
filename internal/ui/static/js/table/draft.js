// The blank row at the foot of the grid, in which new rows are typed. Nothing of it is saved until the person leaves it.
import { addedTo, editsOf, latestCell, newRow } from "./edits.js";

/**
 * Reports whether the page makes up a column's value when it is left blank.
 * @param {Column} column
 * @param {Link[]} parents
 */
const getsID = ({ key, name, type, default: fallback }, parents) =>
  key && !fallback && ["UUID", "VARCHAR(36)"].includes(type) && !parents.some((link) => link.columns.includes(name));

/**
 * Reports whether a column is a key that needs no typing.
 * @param {Column} column
 * @param {Link[]} parents
 */
export const isAutomatic = (column, parents) => getsID(column, parents) || column.key && Boolean(column.default);

/**
 * Reports whether a column says what a row belongs to, such as its day or its sample, which the next row often shares.
 * @param {Column} column
 * @param {Link[]} parents
 */
const isHeading = (column, parents) => column.type === "DATE" || parents.some((link) => link.columns.includes(column.name));

/**
 * Reports whether a block has a column in which one of some cells was pasted.
 * @param {EditedCell[][]} block
 * @param {EditedCell[]} cells
 */
export const coversPasted = (block, cells) => cells.some((cell) => cell.pasted && block.flat().some(({ position }) => position === cell.position));

/**
 * Returns the cells that filters fill in.
 * @param {RowsPage} page
 * @param {Filter[]} filters
 * @returns {EditedCell[]}
 */
function filledCells({ columns, filled, references }, filters) {
  return columns.flatMap(({ name }, position) => {
    const filter = filters.find((f) => f.column === name && f.op === "is");
    return filter ? [{ position, value: filter.value, title: filled[position], parent: references[position] }] : [];
  });
}

/**
 * Returns the edit that adds a row.
 * @param {string} table
 * @param {RowsPage} page
 * @param {EditedCell[]} cells of which later ones replace earlier ones
 * @param {import("./tie.js").Tie} [tie]
 * @returns {RowEdit}
 */
function addition(table, { columns, parents }, cells, tie) {
  const byPosition = new Map(cells.map((cell) => [cell.position, cell]));
  const all = columns.map((column, position) => {
    const cell = byPosition.get(position) ?? { position, value: null };
    return cell.value === null && getsID(column, parents) ? { position, value: crypto.randomUUID() } : cell;
  });
  return { table, columns, row: (tie?.newRow ?? newRow)(columns), kind: "add", cells: all, problem: "" };
}

/**
 * @param {string} table
 * @param {() => Row | undefined} previous returns the row that the person added last
 * @param {import("./tie.js").Tie} [tie] fills in what filters otherwise do
 */
export function draftRow(table, previous, tie) {
  /** @type {RowsPage} */
  let page;
  /** @type {Filter[]} */
  let filters = [];
  /** @type {EditedCell[]} */
  let filled = [];
  /** @type {WeakMap<Filter, {column: Column["id"], cell: EditedCell}>} What each filter stood for when the person last looked. */
  let meant = new WeakMap();
  /** @type {EditedCell[][]} What was typed, one cell after another. */
  let typed = [];
  /** Where the typing of the last row began. */
  let began = -1;

  const fixed = () => tie?.cells(page.columns) ?? filled;

  /**
   * Returns the cells that are not typed: as on a paper sheet, a heading that is passed over is that of the row before.
   * Beneath another row, a new sheet begins.
   * @param {number} first the column where the typing begins
   */
  function given(first) {
    const row = previous();
    if (!row || tie && !tie.holds({ table, columns: page.columns, row, kind: "set", cells: [], problem: "" })) return fixed();
    const edits = editsOf(row);
    const dittos = page.columns.slice(0, first).flatMap((column, position) => {
      const { value, title, parent, clipped } = latestCell(row, position, edits);
      return isHeading(column, page.parents) && !clipped ? [{ position, value, title, parent }] : [];
    });
    return [...dittos, ...fixed()];
  }

  /**
   * @param {EditedCell[]} cells
   * @param {number} first
   */
  function add(cells, first) {
    const edit = addition(table, page, [...given(first), ...cells], tie);
    began = first;
    return edit;
  }

  /** Finds the cells that the filters fill in. A filter has only a column's name and a parent's key, and both may go to others. */
  function fillIn() {
    filled = filters.flatMap((filter) => filledCells(page, [filter]).map((cell) => {
      const seen = meant.get(filter) ?? { column: page.columns[cell.position].id, cell };
      if (!seen.cell.parent && page.columns[cell.position].id === seen.column) seen.cell = cell;
      meant.set(filter, seen);
      const position = page.columns.findIndex(({ id }) => id === seen.column);
      return { ...seen.cell, position: position < 0 ? cell.position : position };
    })).reverse(); // the first filter of a column counts
  }

  return {
    /**
     * @param {RowsPage} next
     * @param {Filter[]} nextFilters
     * @param {boolean} sameTable whether the columns are as they were
     */
    follow(next, nextFilters, sameTable) {
      page = next;
      filters = nextFilters;
      fillIn();
      if (!sameTable) began = -1;
    },
    /** Takes the filters for what they stand for now, unless a row has been begun under them. */
    look() {
      if (typed.length > 0) return;
      meant = new WeakMap();
      fillIn();
    },
    /** Has the next row begin in its first open column. */
    restart: () => void (began = -1),
    isBegun: () => typed.length > 0,
    /** Returns the column in which to begin a row. */
    start() {
      const isOpen = (/** @type {Column} */ column, /** @type {number} */ position) =>
        !fixed().some((cell) => cell.position === position) && !isAutomatic(column, page.parents);
      return began >= 0 ? began : Math.max(0, page.columns.findIndex(isOpen));
    },
    /**
     * Returns what each cell would be saved as.
     * @param {number} selected the column that is selected, if it is in this row
     */
    cells(selected) {
      const own = typed.flat();
      const all = [...given(typed[0]?.[0].position ?? selected), ...own];
      return page.columns.map((column, position) => {
        const cell = all.findLast((c) => c.position === position);
        const fallback = getsID(column, page.parents) ? "a new ID" : column.default;
        return { value: cell?.value ?? null, title: cell?.title, clipped: false, typed: own.includes(/** @type {EditedCell} */ (cell)), fallback };
      });
    },
    /** @param {EditedCell[]} cells */
    put: (cells) => void typed.push(cells.map((cell) => addedTo(typed.flat(), cell, page.columns))),
    /**
     * Reports whether a block would take the place of what an earlier one has put here.
     * @param {EditedCell[][]} block
     */
    isPastedOver: (block) => coversPasted(block, typed.flat()),
    /** Takes back the last cell that was typed, and returns its position. */
    unput: () => typed.pop()?.[0].position,
    /** Empties the row, and returns the edit that adds it if any value was typed. */
    take() {
      const cells = [...new Map(typed.flat().map((cell) => [cell.position, cell])).values()];
      typed = [];
      return cells.some((cell) => cell.value !== null) ? add(cells, cells[0].position) : undefined;
    },
    /**
     * Empties the row, and returns the edits that add a pasted block, each of whose rows gets what was typed before it.
     * @param {EditedCell[][]} block
     * @param {number} first
     */
    takeBlock(block, first) {
      const shared = [...given(typed[0]?.[0].position ?? first), ...typed.flat()];
      typed = [];
      return block.map((cells) => addition(table, page, [...shared, ...cells], tie));
    },
  };
}
