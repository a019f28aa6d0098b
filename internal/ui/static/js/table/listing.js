// The stretch of a search's rows that a grid has loaded. It grows at either end as far as the keys need.
// Rows that are added while others have yet to be read stay apart, at the foot, so that they never stand between two neighbours.
import { call } from "../api.js";
import { findRows } from "./find.js";
import { pageRows } from "./pager.js";
import { keepsColumns } from "./steady.js";

/** The most rows that one search gives, besides the one that shows whether more follow. */
export const mostFound = 999;

/** @typedef {ReturnType<typeof rowListing>} Listing */

/**
 * @param {string} table
 * @param {Search} search
 * @param {object} view
 * @param {() => RowsPage} view.page
 * @param {(at: number, rows: Row[], columns: Column[]) => void} view.insert
 * @param {(start: string | undefined) => void} view.grown
 * @param {(first: boolean) => Promise<void>} view.turnTo shows the first page, or the last
 */
export function rowListing(table, search, view) {
  /** @type {string | undefined} The place of the first row, if others come before it. */
  let start;
  /** @type {string | undefined} The place of the row after the last that is in order, if there is one. */
  let following;
  /** @type {Set<Row>} */
  let apart = new Set();
  /** @type {Promise<void> | undefined} */
  let reading;

  const hasMore = (/** @type {boolean} */ back) => Boolean(back ? start : following);

  /** Returns how many rows are in order. The others come after them. */
  const listed = () => view.page().rows.findLastIndex((row) => !apart.has(row)) + 1;

  /**
   * @param {boolean} back
   * @param {number} wanted
   */
  async function read(back, wanted) {
    const from = back ? start : following;
    const most = Math.min(Math.max(wanted, pageRows), mostFound);
    const asked = JSON.stringify(search);
    const found = await findRows({ table, ...search, from, back, limit: most + 1 }, undefined, () => {});
    if (from !== (back ? start : following) || asked !== JSON.stringify(search)) return; // other rows were drawn meanwhile
    if (!keepsColumns(view.page().columns, found.columns)) throw new Error("The table's columns have changed.");
    const isLast = found.rows.length <= most;
    const rows = isLast ? found.rows : back ? found.rows.slice(1) : found.rows.slice(0, most);
    const shown = new Set(view.page().rows.map((row) => row.key));
    const at = back ? 0 : listed();
    if (back) start = isLast ? undefined : rows[0].place;
    else following = found.rows[most]?.place;
    if (!following) apart.clear();
    view.insert(at, rows.filter((row) => !shown.has(row.key)), found.columns);
    view.grown(start);
  }

  /** @type {typeof read} One reading at a time is enough, since each caller asks again if it must. */
  const readOn = (back, wanted) => (reading ??= read(back, wanted).finally(() => (reading = undefined)));

  /**
   * Returns the cells of all the rows on one side of those that are loaded.
   * @param {boolean} back
   * @param {import("./blocks.js").Range} range which gives the columns
   */
  async function rest(back, { left, right }) {
    if (!hasMore(back)) return [];
    const shown = new Set(view.page().rows.map((row) => row.key));
    const rows = await call("whole-rows", { table, ...search, from: back ? start : following, back, left, right });
    return (back ? rows.reverse() : rows).filter((row) => !shown.has(row.key)).map((row) => row.cells);
  }

  return {
    hasMore, listed, rest,
    turnTo: view.turnTo,
    ends: () => ({ start, following }),
    /** @param {import("./pager.js").Shown} shown a page that is drawn just as it was found */
    begin({ page, before, after, next }) {
      start = before ? page.rows[0]?.place : undefined;
      following = after ? next : undefined;
      apart = new Set();
    },
    /** Says that the rows which are shown are about to be replaced, so that none is read onto them. */
    forget: () => void (start = following = undefined),
    /** @param {string | undefined} place that of a row after all that are loaded, which has come into the table since */
    followWith: (place) => void (following = place),
    /** @param {Row[]} rows that are put at the foot, out of order */
    setApart: (rows) => following && rows.forEach((row) => apart.add(row)),
    /** Begins to read the next rows, if there are any. A failure shows once they are needed. */
    readAhead: () => void (following && readOn(false, pageRows).catch(() => {})),
    /**
     * Reads on until the row that lies so far below one, or above it, is loaded, or the table ends.
     * @param {number} from
     * @param {number} distance
     */
    async reach(from, distance) {
      const row = view.page().rows[from];
      const back = distance < 0;
      function lacking() {
        const wanted = view.page().rows.indexOf(row) + distance;
        return back ? -wanted : wanted + 1 - listed();
      }
      while (row && view.page().rows.includes(row) && !apart.has(row) && hasMore(back) && lacking() > 0) await readOn(back, lacking());
    },
  };
}
