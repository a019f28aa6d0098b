// The row that the person added last, whose day or site the next one often shares. The row that is listed last may be anybody's.
import { call } from "../api.js";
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

  /** @type {Row[]} That row as it was last read, since the grid may not list it. */
  let unlisted = [];

  function get() {
    const key = sessionStorage.getItem(item);
    const row = [...added].findLast(stands) ?? [...listed(), ...unlisted].find((row) => row.key === key);
    return row && stands(row) ? row : undefined;
  }

  /** @param {AbortSignal} signal */
  async function read(signal) {
    const key = sessionStorage.getItem(item);
    const isNeeded = key && ![...added].some(stands);
    unlisted = isNeeded ? (await call("reread", { table, keys: [key] }, signal)).flatMap((row) => row ?? []) : [];
  }

  /** @param {Edit[]} edits some of this table, as its columns are now */
  function follow(edits) {
    for (const { row, kind, problem, exact } of edits) {
      if (row && kind === "add" && !problem && !exact) added.add(row);
    }
    const last = [...added].findLast((row) => row.key);
    if (last) sessionStorage.setItem(item, last.key);
  }

  return { get, read, follow, forget: () => added.clear() };
}
