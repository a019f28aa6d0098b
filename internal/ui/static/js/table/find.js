// Gathers rows from as many calls as a search needs.
import { call } from "../api.js";

/**
 * Passes show the page so far after each call. Its resume is null once the page is whole.
 * @param {Calls["rows"][0]} query
 * @param {AbortSignal | undefined} signal
 * @param {(page: RowsPage) => void} show
 */
export async function findRows(query, signal, show) {
  let page = await call("rows", query, signal);
  for (show(page); page.resume; show(page)) {
    const more = await call("rows", { ...query, from: page.resume, limit: query.limit - page.rows.length }, signal);
    page = { ...more, shortcuts: page.shortcuts, more_shortcuts: page.more_shortcuts, rows: query.back ? [...more.rows, ...page.rows] : [...page.rows, ...more.rows] };
  }
  return page;
}
