// One table: search it, page through it, and change it.
import { latest, wasAborted } from "../api.js";
import { fetchListed } from "../attached/open.js";
import { lockChip } from "../desk/rules.js";
import { address, button, fill, h, placeholder } from "../dom.js";
import { askExport } from "../files/export.js";
import { count, sentence, visible } from "../format.js";
import { icon } from "../icons.js";
import { askDelete, details } from "./details.js";
import { allSent, editsSent, keysWait, onEdit, waiting } from "./edits.js";
import { askFilter, filterChip } from "./filters.js";
import { findRows } from "./find.js";
import { grid } from "./grid.js";
import { heldIn } from "./held.js";
import { commandKey, showKeys, undoWay } from "./keys.js";
import { mostFound, rowListing } from "./listing.js";
import { pager, pageRows, trim } from "./pager.js";
import { aboveAdded, asKnown, followColumns, keepInPlace, keepsColumns } from "./steady.js";

/** @type {ViewMaker} */
export function tableView(params, signal) {
  const table = params.get("name") ?? "";
  /** @type {Search} */
  const search = { text: params.get("text") ?? "", filters: JSON.parse(params.get("filters") ?? "[]"), sort: params.get("sort") ?? "", descending: params.has("down") };
  /** @type {Spot} */
  let spot = JSON.parse(params.get("at") ?? "{}");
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
  const next = latest(signal);
  const findHeld = heldIn(table);
  /** @type {import("./held.js").Held} */
  let held;

  const [chips, paging, notice] = [h("div", "row chips"), h("div", "row paging"), h("div", "notice")];
  const said = h("small", { className: "said", role: "status" });
  const openCell = button([icon("history"), "This cell's past"], () => select(...selection, true), "quiet");
  const fetchFiles = button([icon("file"), "Fetch files"], () => fetchListed(rows.page(), (text) => fill(said, text), signal));
  /** @type {[Row | undefined, number]} */
  let selection = [undefined, 0];
  const panel = details(table, signal, { edit: () => rows.edit(), deleted: () => rows.focus() });
  const listing = rowListing(table, search, { page: () => rows.page(), insert: (at, found, columns) => rows.insert(at, asKnown(table, found, columns)), grown, turnTo });
  /** @type {ReturnType<typeof grid>} */
  const rows = grid(table, listing, signal, { sort, select, rest, say: (text) => fill(said, visible(text)) });
  const box = h("input", { type: "search", placeholder: "Search every column", "aria-label": "Search", value: search.text, oninput: () => change({ text: box.value }) });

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
    const { text, filters, sort, descending } = search;
    history.replaceState(null, "", address("table", {
      name: table, ...(text && { text }), ...(filters.length > 0 && { filters: JSON.stringify(filters) }), ...(sort && { sort }), ...(descending && { down: "yes" }),
      ...(Object.keys(spot).length > 0 && { at: JSON.stringify(spot) }),
    }));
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
    const signal = next();
    [held] = await Promise.all([findHeld(search, signal), rows.readPrevious(signal)]);
    await findRows({ table, ...search, ...spot, limit: pageRows + 1 }, signal, draw);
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
    fill(chips, lockChip(table),
      search.filters.map((filter) => filterChip(filter, found?.filled[found.columns.findIndex((c) => c.name === filter.column)],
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
    if (isFirst && !document.activeElement?.closest("main, dialog, .refused, [type=search]")) rows.focus();
    drawChips(found);
    fetchFiles.hidden = !found.columns.some((column) => column.type === "FILE");
    fill(notice, !found.resume && rows.rows().length + held.absent.length === 0 && placeholder(search.text || search.filters.length > 0 ? "No rows match" : "No rows here yet",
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

  async function load() {
    if (page && isTyping()) return;
    outdated = false;
    const signal = next();
    const slow = setTimeout(() => signal.aborted || showSearching(), 400);
    try {
      await allSent();
      [held] = await Promise.all([findHeld(search, signal), rows.readPrevious(signal)]);
      steady ||= size > mostFound;
      if (steady) {
        // They are read from their first row on. Counted from anywhere else, earlier rows would be found, and taken for new ones.
        const { start } = listing.ends();
        spot = start ? { from: start } : {};
        size = Math.max(size, listing.listed());
      }
      const found = await findRows({ table, ...search, ...spot, limit: Math.min(size, mostFound) + 1 }, signal, (part) => {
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
    if (withControl && commandKey(event) === "f") {
      box.focus();
      box.select();
    } else if (onRow && page && withControl && (event.key === "Delete" || event.key === "Backspace")) {
      askDelete(table, page.columns, row);
    } else if (onRow && event.altKey && event.key === "Enter") {
      select(...selection, true);
      /** @type {HTMLElement | null} */ (panel.element.querySelector(".related a"))?.focus();
    } else if (event.target === box && (event.key === "Enter" || event.key === "ArrowDown")) {
      rows.act(showFound);
      if (box.value) rows.act(rows.startAtFound);
      rows.focus();
    } else if (event.key === "Escape" && !event.defaultPrevented && panel.element.contains(document.activeElement)) {
      panel.element.hidden = true;
      rows.focus();
    } else {
      return;
    }
    event.preventDefault();
  }

  // Undo works wherever the focus is, unless that is in a box with an undo of its own.
  addEventListener("keydown", (event) => {
    if (!undoWay(event) || event.defaultPrevented || document.querySelector("dialog:modal") || document.activeElement?.matches("input, textarea")) return;
    event.preventDefault();
    rows.focus();
    rows.take(event);
  }, { signal });

  function filter() {
    const add = (/** @type {Filter} */ made) => change({ filters: [...search.filters, made] });
    return page && askFilter(table, page, page.columns[selection[1]]?.name, add);
  }
  openCell.hidden = true;
  fetchFiles.hidden = true;
  fetchFiles.title = "Get the files of the rows that are listed, to see their thumbnails and to have them offline";
  rows.element.append(notice);
  const element = h("section", "table-view",
    h("div", "toolbar", h("h1", {}, visible(table)), box,
      button([icon("filter"), "Filter"], filter),
      h("span", "spacer"), fetchFiles,
      h("a", { className: "button", href: address("import", { table }) }, icon("import"), "Import"),
      button([icon("export"), "Export"], () => askExport(table)),
      button([icon("plus"), "Add row"], rows.addRow)),
    chips, h("div", "beside", rows.element, panel.element),
    h("footer", "row", paging, h("span", "spacer"), said, openCell, button([icon("keyboard"), "Keys"], showKeys, "quiet tip")));
  element.onkeydown = press;
  return { element, refresh: load };
}
