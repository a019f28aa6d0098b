// What waits for review in one table, as the grid marks it.
import { call } from "../api.js";
import { now } from "../state.js";

/** The most held new rows that the grid shows. */
const mostShown = 50;

/**
 * @typedef {object} Held
 * @property {Map<string, HeldRow>} byKey the changes that wait for rows of the table
 * @property {HeldRow[]} absent rows that aren't in the table, and would be
 * @property {number} total
 * @property {boolean} more
 */

/** @type {Held} */
export const noneHeld = { byKey: new Map(), absent: [], total: 0, more: false };

/**
 * Reports whether a row may be among those that a search looks for. In doubt it is, since nobody should type it in again.
 * @param {HeldRow} row
 * @param {Column[]} columns
 * @param {Search} search
 */
function mayMatch(row, columns, { text, filters }) {
  const cells = row.new ?? [];
  const fold = (/** @type {string} */ text) => text.toLowerCase().normalize("NFD").replace(/[\u0300-\u036f]/g, "");
  const words = fold([...cells, ...Object.values(row.titles)].join(" "));
  return fold(text).split(/\s+/).every((word) => words.includes(word)) && filters.every(({ column, op, value }) => {
    const cell = cells[columns.findIndex((c) => c.name === column)]?.toLowerCase();
    return op !== "is" || cell === value.toLowerCase() || Number(cell) === Number(value.replace(",", "."));
  });
}

/**
 * Returns the function that finds what waits in a table. It asks the program only when that may have changed.
 * @param {string} table
 */
export function heldIn(table) {
  /** @type {{asOf: string, found: HeldRows} | undefined} */
  let known;

  /**
   * @param {Search} search
   * @param {AbortSignal} signal
   * @returns {Promise<Held>}
   */
  return async function find(search, signal) {
    const { status } = now;
    // An edit may add a row that was absent, or take one away.
    const asOf = JSON.stringify([now.host_version, status.head, status.held_rows, known?.found.rows.length !== 0 && now.version]);
    if (status.held_rows === 0) return noneHeld;
    if (known?.asOf !== asOf) known = { asOf, found: await call("held", { table }, signal) };
    const { rows, columns, more } = known.found;
    const ownLast = rows.toSorted((a, b) => Number(a.own) - Number(b.own));
    return {
      byKey: new Map(ownLast.flatMap((row) => (row.key ? [[row.key, row]] : []))),
      absent: ownLast.filter((row) => !row.key && row.new && mayMatch(row, columns[row.table], search)).slice(-mostShown),
      total: rows.length, more,
    };
  };
}
