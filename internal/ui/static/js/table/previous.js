// The row that the person added last, whose day or site the next one often shares. The row that is listed last may be anybody's.
import { now } from "../state.js";
import { stands } from "./edits.js";

/**
 * @param {string} table
 * @param {() => Row[]} listed
 */
export function previousRow(table, listed) {
  /** @type {Set<Row>} */
  const added = new Set();
  /** The name under which the tab keeps that row's key through a reload. */
  const item = JSON.stringify(["previous", now.folder, table]);

  function get() {
    const key = sessionStorage.getItem(item);
    return [...added].findLast(stands) ?? listed().find((row) => row.key === key && stands(row));
  }

  /** @param {Edit[]} edits some of this table, as its columns are now */
  function follow(edits) {
    for (const { row, kind, problem, exact } of edits) {
      if (row && kind === "add" && !problem && !exact) added.add(row);
    }
    const last = [...added].findLast((row) => row.key);
    if (last) sessionStorage.setItem(item, last.key);
  }

  return { get, follow, forget: () => added.clear() };
}
