// Keeps rows in their places for someone who is typing in them. An edited row may no longer match the filter, or may
// sort elsewhere, and the next key would then go to another row than the one that the person expects.
import { call } from "../api.js";
import { aimAt, refused } from "./edits.js";
import { rememberedEdits } from "./undo.js";

/**
 * Reports whether each of some columns still has its position and its type. They may be renamed, and have others after them.
 * @param {Column[]} earlier
 * @param {Column[]} later
 */
export const keepsColumns = (earlier, later) =>
  earlier.every(({ id, name, type }, n) => type === later[n]?.type && (id ? id === later[n].id : name === later[n].name));

/**
 * Gives each column that a merge has joined with a colleague's the ID of that.
 * @param {string} table
 * @param {Column[]} earlier
 * @param {Column[]} later
 * @param {AbortSignal} signal
 */
export async function followColumns(table, earlier, later, signal) {
  if (earlier.every(({ id }) => later.some((column) => column.id === id))) return;
  const followed = await call("columns", { table, columns: earlier }, signal);
  earlier.forEach((column, n) => (column.id = followed[n].id));
}

/**
 * Brings a row up to date. It stays the same object, which edits refer to.
 * @param {Row} row
 * @param {Row} current
 */
const renew = (row, current) => Object.assign(row, { clipped: {}, changed: [], titles: {}, references: {}, title: undefined, new: false, gone: false }, current, { place: current.place ?? row.place });

/**
 * Returns the new rows that were refused, which stay in the grid to be corrected.
 * @param {string} table
 * @param {Column[]} columns
 * @param {(edit: Edit) => boolean} [holds] reports whether the grid is the place for one
 */
const refusedRows = (table, columns, holds = () => true) =>
  refused.flatMap((edit) => (edit.table === table && edit.kind === "add" && edit.row && keepsColumns(edit.columns, columns) && holds(edit) ? [edit.row] : []));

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
    return edit?.row && edit.row !== row && keepsColumns(edit.columns, columns) ? Object.assign(renew(edit.row, row), { former: undefined }) : row;
  });
}

/**
 * Gives edits that were read back from the program one object for each row, as those that are typed have.
 * @param {Edit[]} edits
 */
export function shareRows(edits) {
  const tagged = new Map([...refused.flatMap((entry) => entry.block ?? entry), ...edits].map(({ row }) => [row?.tag, row]));
  for (const { from } of edits.flatMap((edit) => edit.cells)) {
    if (from?.row?.tag) from.row = tagged.get(from.row.tag) ?? from.row;
  }
  for (const [table, some] of Map.groupBy(edits, (edit) => edit.table)) {
    const known = new Map(rememberedEdits(table).map((edit) => [edit.row?.key, edit]));
    for (const edit of some.filter(({ row }) => row?.key)) {
      const other = known.get(edit.row?.key);
      if (other && keepsColumns(other.columns, edit.columns)) edit.row = other.row;
      else known.set(edit.row?.key, edit);
    }
  }
}

/**
 * Returns the rows to draw for some that were found, and after them the refused new rows. No edit may be on its way.
 * @param {string} table
 * @param {RowsPage} page
 * @param {(edit: Edit) => boolean} [holds]
 */
export const withEdited = (table, { rows, columns }, holds) => [...new Set([...asKnown(table, rows, columns), ...refusedRows(table, columns, holds)])];

/**
 * Returns the rows that are shown, in their order and as they are now, and apart from them those that were newly found.
 * A row that was deleted from elsewhere stays, and is marked, or the value that is meant for it would go to the next.
 * Nothing changes until the result is called, since the person may type meanwhile.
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
    const kept = shown.filter((row) => row.key || unsaved.has(row));
    for (const row of kept.filter(({ key }) => key)) {
      const now = current.get(row.key);
      current.delete(row.key);
      row.former = aimAt(row);
      if (now) renew(row, now);
      else row.gone = true;
    }
    return { kept, fresh: [...current.values()] };
  };
}

/**
 * Puts rows that have come from elsewhere above those that the person has just added, whose last is to stay above the blank row.
 * @param {string} table
 * @param {Row[]} kept
 * @param {Row[]} fresh
 */
export function aboveAdded(table, kept, fresh) {
  const added = new Set(rememberedEdits(table).filter((edit) => edit.kind === "add").map((edit) => edit.row));
  return kept.toSpliced(kept.findLastIndex((row) => !added.has(row)) + 1, 0, ...fresh);
}
