// A grid with the reading of its rows: it follows a search, pages through what that finds, and keeps up with the table.
import { call, latest, wasAborted } from "../api.js";
import { lockChip } from "../desk/rules.js";
import { address, button, fill, h, placeholder } from "../dom.js";
import { count, number, sentence, visible } from "../format.js";
import { icon } from "../icons.js";
import { askDelete, details } from "./details.js";
import { allSent, editsSent, keysWait, onEdit, onTyping, waiting } from "./edits.js";
import { filterChip } from "./filters.js";
import { findRows } from "./find.js";
import { grid } from "./grid.js";
import { heldIn, noneHeld } from "./held.js";
import { mostFound, rowListing } from "./listing.js";
import { pager, pageRows, trim } from "./pager.js";
import { aboveAdded, asKnown, followColumns, keepInPlace, keepsColumns } from "./steady.js";

/** @typedef {ReturnType<typeof tablePane>} Pane */

/**
 * @param {string} table
 * @param {Search} search which it changes
 * @param {Spot} spot where it begins
 * @param {AbortSignal} signal
 * @param {object} options
 * @param {import("./tie.js").Tie} [options.tie] gives the search its filters, if the rows stand beneath another
 * @param {(spot: Spot) => void} [options.turned] is called for each other page or search
 * @param {(signal: AbortSignal) => Promise<void>} [options.ready] is waited for before any rows are drawn
 * @param {(isFirst: boolean) => void} [options.drawn]
 */
export function tablePane(table, search, spot, signal, { tie, turned, ready, drawn }) {
  /** How many rows are asked for. It grows with those that the grid has loaded. */
  let size = pageRows;
  /** @type {RowsPage | undefined} */
  let page;
  /** Whether the rows keep their places, as they do from the first edit until another page or search is asked for. */
  let steady = false;
  /** Whether the rows may have changed while the person was typing. */
  let outdated = false;
  /** Whether the rows are still those of an earlier search, or only the first that this one has found. */
  let superseded = false;
  const [next, nextCount] = [latest(signal), latest(signal)];
  const findHeld = heldIn(table);
  let held = noneHeld;
  /** @type {Set<(row: Row | undefined) => void>} Each shows the rows beneath the one that leads. */
  const followers = new Set();

  const [chips, paging, notice] = [h("div", "row chips"), h("div", "row paging"), h("div", "notice")];
  const said = h("small", { className: "said", role: "status" });
  const openCell = button([icon("history"), "This cell's past"], () => select(...selection, true), "quiet");
  const say = (/** @type {string} */ text) => void fill(said, visible(text));
  /** @type {[Row | undefined, number]} */
  let selection = [undefined, 0];
  const panel = details(table, signal, { edit: () => rows.edit(), deleted: () => rows.focus() });
  const listing = rowListing(table, search, { page: () => rows.page(), insert: (at, found, columns) => rows.insert(at, asKnown(table, found, columns)), grown, turnTo });
  /** @type {ReturnType<typeof grid>} */
  const rows = grid(table, listing, signal, { sort, select, say, lead: tellFollowers }, tie);

  /**
   * @param {Row | undefined} row
   * @param {number} column
   * @param {boolean} open
   */
  function select(row, column, open) {
    [selection, openCell.hidden] = [[row, column], !row];
    if (open) panel.element.hidden = false;
    if (page) panel.show(page, row, column);
  }

  /** @param {Row | undefined} row */
  function tellFollowers(row) {
    // Rows are being typed beneath this one, so it must stay what it is.
    steady ||= Boolean(row) && followers.size > 0 && !superseded;
    followers.forEach((follow) => follow(row));
  }

  /**
   * Shows the rows that belong to one of the grid above. Those of another go at once, so that nothing is typed among them.
   * @param {Row | undefined} row
   */
  function showBeneath(row) {
    if (!tie || page && row === tie.above()) {
      if (JSON.stringify(tiedFilters() ?? []) !== JSON.stringify(search.filters)) load();
      return;
    }
    rows.restart();
    tie.follow(row);
    startOver({});
    held = noneHeld;
    draw(emptyPage());
    superseded = true;
    fill(paging);
    fill(said);
    load();
  }

  const tiedFilters = () => tie?.filters((page ?? tie.empty).columns);

  const emptyPage = () => ({ .../** @type {RowsPage} */ (page ?? tie?.empty), rows: [], resume: null, total: 0, position: 0 });

  /**
   * Finds the rows from the spot on, and what is shown with them.
   * @param {() => number} limit
   * @param {AbortSignal} signal
   * @param {(page: RowsPage) => void} show
   */
  async function find(limit, signal, show) {
    if (tie) search.filters = tiedFilters() ?? [];
    const hasNone = tie && search.filters.length === 0;
    [held] = await Promise.all([hasNone ? noneHeld : findHeld(search, signal), rows.readPrevious(signal), ready?.(signal)]);
    signal.throwIfAborted();
    const most = limit();
    if (!hasNone) return findRows({ table, ...search, ...spot, limit: most + 1 }, signal, show);
    show(emptyPage());
    return emptyPage();
  }

  /**
   * Goes from rising to falling to the table's own order.
   * @param {string} column
   */
  function sort(column) {
    change(search.sort !== column ? { sort: column, descending: false } : search.descending ? { sort: "", descending: false } : { descending: true });
  }

  /** @param {Partial<Search>} changes */
  function change(changes) {
    go({}, changes);
  }

  /**
   * Shows another page, once the keys that were meant for this one have been dealt with.
   * @param {Spot} to
   * @param {Partial<Search>} [changes]
   */
  function go(to, changes) {
    if (!keysWait()) next(); // those keys need the rows that are being read
    rows.finish();
    rows.act(() => {
      Object.assign(search, changes);
      startOver(to);
    });
  }

  /** @param {Spot} to */
  function startOver(to) {
    next();
    spot = to;
    size = pageRows;
    steady = false;
    outdated = true;
    superseded = true;
    listing.forget();
    turned?.(to);
    rows.element.scrollTop = 0;
  }

  /**
   * Shows the first page or the last, for a key that others wait behind.
   * @param {boolean} first
   */
  async function turnTo(first) {
    const to = first ? {} : { back: true };
    await editsSent();
    const found = await findRows({ table, ...search, ...to, limit: pageRows + 1 }, undefined, () => {});
    startOver(to);
    draw(found);
  }

  /** Shows what the search finds, for the keys that follow it into the grid. */
  async function showFound() {
    await editsSent();
    if (!superseded) return;
    await find(() => pageRows, next(), draw);
  }

  /**
   * Follows the grid's reading on.
   * @param {string | undefined} start the place of its first row, unless that is the first of all
   */
  function grown(start) {
    spot = start ? { from: start } : {};
    size = Math.max(size, listing.listed());
    next();
    load();
  }

  /** @param {RowsPage} [found] so far */
  function showSearching(found) {
    const stop = button("Stop", () => {
      next();
      fill(paging, h("span", {}, "Stopped before the end, so there may be more."), button("Search again", load, "small"));
    }, "small");
    fill(paging, h("span", {}, found ? `Searching… ${count(found.rows.length, "row")} so far` : "Reading the table…"), found && h("progress", { value: found.searched }), stop);
  }

  /** @param {RowsPage} [found] */
  function drawChips(found) {
    fill(chips, lockChip(table), !tie && found?.description && h("span", "muted", visible(found.description)),
      !tie && search.filters.map((filter) => filterChip(filter, found?.filled[found.columns.findIndex((c) => c.name === filter.column)],
        () => change({ filters: search.filters.filter((f) => f !== filter) }))),
      held?.total > 0 && h("a", { className: "chip held", href: address("held", { table }) }, icon("clock"),
        `${held.more ? "Over " : ""}${count(held.total, "row")} ${held.total === 1 ? "waits" : "wait"} for review`),
      found?.shortcuts?.map(({ column, value, title, rows }) => {
        const href = address("table", { name: table, filters: JSON.stringify([...search.filters, { column, op: "is", value }]) });
        return h("a", { className: "chip", href }, `${rows > 0 ? count(rows, "row") : "Rows"} where ${visible(column)} is `, h("b", {}, visible(title || value)));
      }),
      found?.more_shortcuts && h("small", {}, "and more: type more of the name"));
  }

  /** Reports whether something typed is still in the editor or on its way. The rows must stay as they are until it isn't. */
  function isTyping() {
    const typing = rows.isTyping() || waiting.length > 0;
    outdated ||= typing;
    return typing;
  }

  function rest() {
    if (outdated && !isTyping()) load();
  }

  /**
   * @param {RowsPage} found
   * @param {Row[]} [inPlace] the rows to show instead of those found
   */
  function draw(found, inPlace) {
    const shown = trim(found, spot, Math.min(size, mostFound));
    const isFirst = !page;
    superseded = Boolean(found.resume);
    if (!inPlace) listing.begin(shown);
    const differs = shown.page.rows.length !== page?.rows.length || shown.page.rows.some((row, i) => row !== page?.rows[i]);
    page = { ...shown.page, rows: inPlace ?? shown.page.rows };
    if (isFirst || differs || !found.resume) rows.draw(page, search, held);
    drawChips(found);
    drawn?.(isFirst);
    fill(notice, !tie && !found.resume && rows.rows().length + held.absent.length === 0 && placeholder(search.text || search.filters.length > 0 ? "No rows match" : "No rows here yet",
      h("p", {}, "Type new rows in the blank one above, or paste them there from a spreadsheet.")));
    if (!found.resume) drawPager(shown);
    else if (differs || !paging.querySelector("progress")) showSearching(found);
    else paging.querySelector("progress")?.setAttribute("value", String(found.searched));
  }

  /** @param {import("./pager.js").Shown} shown what was just found, which the grid may have in another order */
  function drawPager(shown) {
    const keys = (/** @type {Row[]} */ some) => some.map((row) => row.key).filter(Boolean).slice(0, mostFound).join();
    const hasMoved = keys(rows.rows()) !== keys(shown.page.rows);
    const { start, following } = listing.ends();
    const counted = size > mostFound ? { ...shown.page, rows: rows.rows().slice(0, listing.listed()) } : shown.page;
    fill(paging, pager({ page: counted, before: Boolean(start), after: Boolean(following), next: following }, start, go),
      hasMoved && [h("small", {}, "Edited rows keep their places."), button("Update the list", () => go(spot), "small")]);
    if (shown.page.total < 0 && (start || following)) showTotal(paging.appendChild(h("span")), false);
  }

  /**
   * Says how many rows the search finds. That is left to a button if it takes long, or if rows are being typed.
   * @param {HTMLElement} into
   * @param {boolean} patient
   */
  async function showTotal(into, patient) {
    const counting = nextCount();
    const total = steady && !patient ? -1 : await call("count-found", { table, ...search, sort: "", patient }, counting).catch(() => -1);
    fill(into, total >= 0 ? `${number(total)} in all` : button("Count them", () => showTotal(into, true), "small"));
  }

  /**
   * @param {RowsPage} found
   * @param {RowsPage} before
   * @param {AbortSignal} signal
   */
  async function drawInPlace(found, before, signal) {
    const shown = trim(found, spot, Math.min(size, mostFound));
    await followColumns(table, before.columns, found.columns, signal);
    const arrange = keepsColumns(before.columns, found.columns) && await keepInPlace(table, rows.rows(), shown.page, signal);
    if (isTyping()) return;
    if (!arrange) return draw(found);
    const { kept, fresh } = arrange();
    // Rows that have come into the table are shown only at its end, where they stand between no neighbours.
    if (listing.hasMore(false)) return draw(found, kept);
    const extra = found.rows[shown.page.rows.length];
    if (extra && !kept.some((row) => row.key === extra.key)) listing.followWith(extra.place);
    draw(found, rows.isInBlank() ? aboveAdded(table, kept, fresh) : [...kept, ...fresh]);
  }

  /** Says how many rows to read. Those that keep their places are read from their first on, or earlier ones would be taken for new. */
  function extent() {
    steady ||= size > mostFound;
    if (steady) {
      const { start } = listing.ends();
      spot = start ? { from: start } : {};
      size = Math.max(size, listing.listed());
    }
    return Math.min(size, mostFound);
  }

  async function load() {
    if (page && isTyping()) return;
    outdated = false;
    const signal = next();
    const slow = setTimeout(() => signal.aborted || showSearching(), 400);
    try {
      await allSent();
      const found = await find(extent, signal, (part) => {
        clearTimeout(slow);
        if (!steady && !isTyping()) draw(part);
      });
      if (isTyping()) return;
      if (steady && page) await drawInPlace(found, page, signal);
      else if (spot.back && found.rows.length <= size) go({});
      else if (!spot.back && (spot.from || spot.skip) && found.rows.length === 0) go({ back: true });
    } catch (error) {
      if (wasAborted(error) || isTyping()) return;
      if (page && !steady) rows.draw({ ...page, rows: [] }, search, held);
      fill(paging);
      drawChips();
      fill(notice, placeholder("These rows can't be shown", h("p", {}, sentence(error))));
    } finally {
      clearTimeout(slow);
    }
  }

  // Rows that were read before an edit would show the old value, so that reading is dropped, and begun again after the last edit.
  onEdit((edits) => {
    steady ||= Boolean(page) && edits.some((edit) => edit.table === table && waiting.includes(edit));
    if (rows.rows().length > 0) fill(notice);
    if (edits.some((edit) => edit.problem || edit.refusedWith)) fill(said);
    next();
    load();
  }, signal);

  /** @param {KeyboardEvent} event */
  function press(event) {
    const [row] = selection;
    const withControl = event.ctrlKey || event.metaKey;
    const onRow = page && row && event.target instanceof Node && rows.element.contains(event.target) && !rows.isTyping();
    if (onRow && page && withControl && (event.key === "Delete" || event.key === "Backspace")) {
      askDelete(table, page.columns, row);
    } else if (onRow && event.altKey && event.key === "Enter") {
      select(...selection, true);
      /** @type {HTMLElement | null} */ (panel.element.querySelector(".related a"))?.focus();
    } else if (event.key === "Escape" && !event.defaultPrevented && panel.element.contains(document.activeElement)) {
      panel.element.hidden = true;
      rows.focus();
    } else {
      return;
    }
    event.preventDefault();
  }

  /**
   * @param {(row: Row | undefined) => void} follow is told which row leads, and whenever that may have changed
   * @param {AbortSignal} lifetime
   */
  function lead(follow, lifetime) {
    followers.add(follow);
    lifetime.addEventListener("abort", () => followers.delete(follow));
    tellFollowers(rows.leading());
  }

  onTyping(rest, signal);
  openCell.hidden = true;
  rows.element.append(notice);
  const element = h("div", { className: "beside", onkeydown: press }, rows.element, panel.element);
  return { element, chips, paging, said, openCell, rows, say, load, change, showFound, showBeneath, lead, selectedColumn: () => page?.columns[selection[1]]?.name ?? "" };
}
