// The row that the person added last, whose day or site the next one often shares. The row that is listed last may be anybody's.
import { call } from "../api.js";
import { now } from "../state.js";
import { stands } from "./edits.js";

/** @typedef {{row: Row, columns: Column["id"][]}} Noted A row as this tab last saved it. */

/**
 * @param {string} table
 * @param {() => RowsPage} page
 */
export function previousRow(table, page) {
  /** @type {Set<Row>} */
  const added = new Set();
  /** @type {WeakMap<Row, Noted>} The grid's objects go with their keys, so each may come to hold another row. */
  const asSaved = new WeakMap();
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

  /** @param {Row} row */
  const noteOf = (row) => asSaved.get(row) ?? (row.key === noted?.row.key ? noted : undefined);

  function get() {
    const row = [...added].findLast(stands) ?? [...page().rows, ...unlisted].find((row) => row.key === noted?.row.key);
    if (!row || !stands(row)) return undefined;
    return hasStrayed && noteOf(row) === noted ? asNoted(noted) : row;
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

  /**
   * Reports whether a saved edit was surely of a row that the person added.
   * @param {RowEdit} edit
   */
  function isOfOwn({ row, kind, aim }) {
    const note = noteOf(row);
    if (kind === "add") return added.has(row);
    return note && (aim?.sighting === note.row.sighting || note === noted && !hasStrayed);
  }

  /** @param {Edit[]} edits some of this table, as its columns are now */
  function follow(edits) {
    for (const { row, kind, problem, exact } of edits) {
      if (row && kind === "add" && !problem && !exact) added.add(row);
    }
    const own = /** @type {RowEdit[]} */ (edits.filter((edit) => edit.saved && edit.row?.key)).filter(isOfOwn).map(({ row }) => row);
    const columns = page().columns.map(({ id }) => id);
    for (const row of own) asSaved.set(row, { row: structuredClone(row), columns });
    const last = [...added].findLast((row) => row.key) ?? own[0];
    const note = last && asSaved.get(last);
    if (!note || note === noted) return;
    noted = note;
    hasStrayed = !own.includes(last); // an earlier row is in doubt until the next reading
    sessionStorage.setItem(item, JSON.stringify(noted));
  }

  return { get, read, follow, forget: () => added.clear() };
}
