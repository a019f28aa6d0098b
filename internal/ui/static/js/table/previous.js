// The row that the person added last, whose day or site the next one often shares. The row that is listed last may be anybody's.
import { call } from "../api.js";
import { now } from "../state.js";
import { stands } from "./edits.js";

/** @typedef {{row: Row, columns: Column["id"][]}} Noted That row as this tab last saved it. */

/**
 * @param {string} table
 * @param {() => RowsPage} page
 */
export function previousRow(table, page) {
  /** @type {Set<Row>} */
  const added = new Set();
  /** The name under which the tab keeps that row through a reload. */
  const item = JSON.stringify(["last added", now.folder, table]);
  /** @type {Noted | null} */
  let noted = JSON.parse(sessionStorage.getItem(item) ?? "null");
  /** @type {Row[]} The row that has its key, as it was last read, since the grid may not list it. */
  let unlisted = [];
  /** Whether that may be another row. */
  let hasStrayed = false;

  /**
   * Returns the noted row in the table's present columns.
   * @param {Noted} noted
   * @returns {Row}
   */
  function asNoted({ row, columns }) {
    const positions = page().columns.map(({ id }) => columns.indexOf(id));
    /** @type {<T>(values: Record<number, T> | undefined) => Record<number, T | undefined>} */
    const moved = (values) => Object.fromEntries(positions.map((from, to) => [to, values?.[from]]));
    return { ...row, cells: positions.map((from) => row.cells[from] ?? null), titles: moved(row.titles), references: moved(row.references), clipped: moved(row.clipped) };
  }

  function get() {
    const row = [...added].findLast(stands) ?? [...page().rows, ...unlisted].find((row) => row.key === noted?.row.key);
    if (!row || !stands(row)) return undefined;
    return hasStrayed && row.key === noted?.row.key ? asNoted(noted) : row;
  }

  /** @param {AbortSignal} signal */
  async function read(signal) {
    if (!noted) return;
    const { key, sighting } = noted.row;
    const [found, [isKnown]] = await Promise.all([
      [...added].some(stands) ? [] : call("reread", { table, keys: [key] }, signal),
      call("known", { table, rows: [{ key, sighting }] }, signal),
    ]);
    if (noted.row.sighting !== sighting) return;
    unlisted = found.flatMap((row) => row ?? []);
    hasStrayed = !isKnown;
  }

  /** @param {Edit[]} edits some of this table, as its columns are now */
  function follow(edits) {
    for (const { row, kind, problem, exact } of edits) {
      if (row && kind === "add" && !problem && !exact) added.add(row);
    }
    const last = [...added].findLast((row) => row.key) ?? edits.find(({ row }) => !hasStrayed && row?.key === noted?.row.key)?.row;
    const isSaved = edits.some((edit) => edit.row === last && edit.saved);
    if (!last || last.key === noted?.row.key && !isSaved) return;
    noted = { row: structuredClone(last), columns: page().columns.map(({ id }) => id) };
    hasStrayed = false;
    sessionStorage.setItem(item, JSON.stringify(noted));
  }

  return { get, read, follow, forget: () => added.clear() };
}
