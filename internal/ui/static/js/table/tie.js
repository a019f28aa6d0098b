// What ties the rows of a grid to the row above them: a foreign key, which the new rows get without any typing.
import { latestCell, newRow, sourceOf } from "./edits.js";

/** @typedef {ReturnType<typeof tieOf>} Tie */

/**
 * Returns what finds some columns by their IDs, which stay through renames. A position is -1 once its column is gone.
 * @param {Column[]} columns
 * @param {string[]} names
 */
function finder(columns, names) {
  const ids = names.map((name) => columns.find((column) => column.name === name)?.id);
  return (/** @type {Column[]} */ later) => ids.map((id) => later.findIndex((column) => column.id === id));
}

/**
 * @param {Section} section
 * @param {string} table the one above
 * @param {() => Column[]} columnsAbove
 */
export function tieOf({ link, page }, table, columnsAbove) {
  const [findAbove, findOwn] = [finder(columnsAbove(), link.columns), finder(page.columns, link.others)];
  /** @type {WeakMap<Row, Row | undefined>} The row above each that was typed here. */
  const typedUnder = new WeakMap();
  /** @type {Row | undefined} */
  let above;

  /**
   * Returns the cells that every new row gets.
   * @param {Column[]} columns
   * @returns {EditedCell[]}
   */
  function cells(columns) {
    const positions = findAbove(columnsAbove());
    return findOwn(columns).flatMap((position, n) => {
      const row = positions[n] < 0 ? undefined : above;
      const from = { table, row, position: positions[n], column: columnsAbove()[positions[n]]?.name ?? "" };
      const value = row ? latestCell(row, from.position).value : null;
      // A name spells out a key that wasn't made up, which the cell shows anyway.
      const title = value && row?.name.includes(value) ? row.title : row?.name;
      return position < 0 ? [] : [{ position, value, title: positions.length === 1 ? title : undefined, from }];
    });
  }

  /**
   * Returns what finds the rows, or nothing while there is no saved row above.
   * @param {Column[]} columns
   * @returns {Filter[] | undefined}
   */
  function filters(columns) {
    const found = cells(columns).flatMap(({ position, from }) => {
      const value = from && sourceOf(from)?.value;
      return typeof value === "string" ? [{ column: columns[position].name, op: "is", value }] : [];
    });
    return found.length === link.others.length ? found : undefined;
  }

  return {
    cells, filters,
    empty: page,
    positions: findOwn,
    above: () => above,
    /** @param {Row | undefined} row */
    follow: (row) => void (above = row),
    /** @param {Column[]} columns */
    newRow(columns) {
      const row = newRow(columns);
      typedUnder.set(row, above);
      return row;
    },
    /**
     * Reports whether an edit is of a row that belongs here.
     * @param {Edit} edit
     */
    holds({ row, columns, cells: given }) {
      if (row && typedUnder.has(row) && typedUnder.get(row) === above) return true;
      const valueAt = (/** @type {number} */ at) => given.find(({ position }) => position === at)?.value ?? row?.cells[at];
      return Boolean(filters(columns)?.every(({ column, value }) => valueAt(columns.findIndex(({ name }) => name === column)) === value));
    },
  };
}
