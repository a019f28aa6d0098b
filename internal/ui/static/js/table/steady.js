// Keeps rows in their places for someone who is typing in them. An edited row may no longer match the filter, or may
// sort elsewhere, and the next key would then go to another row than the one that the person expects.
import { call } from "../api.js";
import { refused } from "./edits.js";
import { rememberedEdits } from "./undo.js";

/**
 * @param {Column[]} a
 * @param {Column[]} b
 */
export const sameColumns = (a, b) => a === b || JSON.stringify(a) === JSON.stringify(b);

/**
 * Brings a row up to date. It stays the same object, which edits refer to.
 * @param {Row} row
 * @param {Row} current
 */
const renew = (row, current) => Object.assign(row, { clipped: {}, changed: [], titles: {}, new: false }, current, { place: current.place ?? row.place });

/**
 * Returns the new rows that were refused, which stay in the grid to be corrected.
 * @param {string} table
 * @param {Column[]} columns
 */
const refusedRows = (table, columns) =>
  refused.flatMap((edit) => (edit.table === table && edit.kind === "add" && edit.row && sameColumns(edit.columns, columns) ? [edit.row] : []));

/**
 * Returns, for rows that were found, the objects that edits know them by.
 * @param {string} table
 * @param {Row[]} rows
 * @param {Column[]} columns
 */
export function asKnown(table, rows, columns) {
  const edits = new Map(rememberedEdits(table).map((edit) => [edit.row?.key, edit]));
  return rows.map((row) => {
    const edit = row.key ? edits.get(row.key) : undefined;
    return edit?.row && edit.row !== row && sameColumns(edit.columns, columns) ? renew(edit.row, row) : row;
  });
}

/**
 * Returns the rows to draw for some that were found, and after them the refused new rows. No edit may be on its way.
 * @param {string} table
 * @param {RowsPage} page
 */
export const withEdited = (table, { rows, columns }) => [...new Set([...asKnown(table, rows, columns), ...refusedRows(table, columns)])];

/**
 * Returns the rows that are shown, in their order and as they are now, and apart from them those that were newly found.
 * Deleted rows are left out. Nothing changes until the result is called, since the person may type meanwhile.
 * @param {string} table
 * @param {Row[]} shown
 * @param {RowsPage} found
 * @param {AbortSignal} signal
 * @returns {Promise<() => {kept: Row[], fresh: Row[]}>}
 */
export async function keepInPlace(table, shown, found, signal) {
  const current = new Map(found.rows.map((row) => [row.key, row]));
  const keys = shown.map((row) => row.key).filter((key) => key && !current.has(key));
  for (const row of keys.length > 0 ? await call("reread", { table, keys }, signal) : []) {
    if (row) current.set(row.key, row);
  }
  return () => {
    const unsaved = new Set(refusedRows(table, found.columns));
    const kept = shown.filter((row) => {
      const now = current.get(row.key);
      current.delete(row.key);
      return now ? renew(row, now) : unsaved.has(row);
    });
    return { kept, fresh: [...current.values()] };
  };
}
