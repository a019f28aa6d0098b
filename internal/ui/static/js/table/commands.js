// What a grid's keys do beyond moving and typing: the clipboard, filling, undo, and finding what was refused.
import { copyBlock } from "../clipboard.js";
import { Refusal } from "../refusal.js";
import { count, number } from "../format.js";
import { layOut, mostRows, overwriting, refuseDoubtful, repeat, valuesOf } from "./blocks.js";
import { noteCopied, withCopiedParents } from "./copied.js";
import { coversPasted } from "./draft.js";
import { latestCell, refused } from "./edits.js";
import { blankRow, isBlock, isPastEnd, selectionOf } from "./selection.js";
import { blames } from "./sheet.js";
import { nextToTakeBack, rememberedEdits, save, takeBack, whyNoUndo } from "./undo.js";

/**
 * @param {string} table
 * @param {ReturnType<typeof import("./draft.js").draftRow>} draft
 * @param {import("./listing.js").Listing} listing
 * @param {import("./grid.js").Parts} g
 */
export function gridCommands(table, draft, listing, g) {
  const { range, select, goTo, startRow, showSelection, say } = g;
  const at = () => g.selected().at;
  const hasCell = () => at().row >= 0 && !isPastEnd(g.selected());

  /** Returns the selected range, if all of it may be changed at once. */
  function changeable() {
    const { before, after } = g.selected().through;
    if (before || after || range().bottom - range().top >= mostRows) {
      throw new Refusal(`Nothing was changed: more than ${number(mostRows)} rows are selected. SQL changes any number.`);
    }
    return range();
  }

  /**
   * Gives all the selected cells the same value.
   * @param {Pick<EditedCell, "value" | "title" | "parent">} typed
   */
  function fillWith({ value, title, parent }) {
    const { top } = changeable();
    save(...overwriting(table, g.page(), top, repeat([value], range()).map((cells) => cells.map((cell) => ({ ...cell, title, parent })))));
  }

  /**
   * Puts a block into the rows from the selected one on, and selects it.
   * @param {EditedCell[][]} block
   * @param {Map<string, Cell>} [seen]
   */
  async function put(block, seen) {
    await listing.reach(range().top, block.length - 1);
    const { top } = range();
    const asShown = block.map((cells, n) => cells.map((cell) => ({ ...cell, was: seen?.get(g.page().rows[top + n]?.key) })));
    const saving = save(...overwriting(table, g.page(), top, asShown));
    const positions = block.flat().map((cell) => cell.position);
    const [left, right] = [positions.reduce((a, b) => Math.min(a, b)), positions.reduce((a, b) => Math.max(a, b))];
    // A new row that was saved half typed goes on as the blank row would.
    const goesOn = g.selected().unfinished && block.length === 1;
    select(goesOn ? g.selected() : selectionOf({ row: top, column: left }, { row: top + block.length - 1, column: right }));
    sayPasted(saving, block.length);
  }

  /**
   * @param {Promise<boolean>} saving
   * @param {number} rows
   */
  function sayPasted(saving, rows) {
    say("");
    saving.then((saved) => saved && say(`Pasted ${count(rows, "row")}. Ctrl+Z takes that back.`));
  }

  /**
   * Reports whether a block would take the place of what an earlier one has put in a new row that was saved half typed.
   * @param {EditedCell[][]} block
   */
  function isUnfinishedPastedOver(block) {
    if (!g.selected().unfinished || isBlock(g.selected())) return false;
    const edits = rememberedEdits(table).filter((edit) => edit.row === g.page().rows[at().row]);
    return coversPasted(block, edits.flatMap((edit) => edit.cells));
  }

  /**
   * @param {Cell[][]} block
   * @param {Map<string, Cell>} [seen] what the block's one column held, by each row's key, if that may not be what it shows now
   */
  async function paste(block, seen) {
    if (!hasCell()) throw new Refusal("Nothing was pasted: first click the cell where it should begin.");
    const { left, right } = range();
    const fills = block.length === 1 && [1, right - left + 1].includes(block[0].length) && at().row !== blankRow;
    const placed = fills ? repeat(block[0], changeable()) : layOut(block, g.page().columns, left);
    const laid = withCopiedParents(g.page(), block, placed).map((cells) => cells.map((cell) => ({ ...cell, pasted: true })));
    refuseDoubtful(laid, g.page().columns);
    if (draft.isPastedOver(laid)) g.addDraft();
    else if (!seen && isUnfinishedPastedOver(laid)) goTo(selectionOf({ row: blankRow, column: left }));
    if (at().row !== blankRow) {
      if (g.selected().through.before) changeable();
      await put(laid, seen);
    } else if (laid.length === 1) {
      draft.put(laid[0]);
      showSelection();
    } else {
      const added = draft.takeBlock(laid.filter((row) => row.some((cell) => cell.value !== null)), left);
      if (added.length > 0) sayPasted(save(...added), added.length);
      goTo(selectionOf(at()));
    }
  }

  /** Returns the selected values. They have to be waited for if some aren't loaded. */
  function selectedValues() {
    if (at().row === blankRow) return [[draft.cells(at().column)[at().column].value]];
    const loaded = valuesOf(table, g.page().rows, range());
    const { before, after } = g.selected().through;
    if (!before && !after) return loaded;
    const gap = listing.listed() - range().top;
    return Promise.all([before ? listing.rest(true, range()) : [], loaded, after ? listing.rest(false, range()) : []])
      .then(([first, shown, last]) => [...first, ...shown.slice(0, gap), ...last, ...shown.slice(gap)]);
  }

  /**
   * @param {boolean} cuts
   * @param {ClipboardEvent} [event] if it is still going on
   */
  async function copy(cuts, event) {
    if (at().row < 0) return;
    if (cuts && at().row !== blankRow) changeable();
    const { left, right } = range();
    const values = selectedValues();
    const copying = copyBlock(values, g.page().columns.slice(left, right + 1).map((c) => c.type), event);
    const shown = at().row === blankRow ? [] : g.page().rows.slice(range().top, range().bottom + 1);
    noteCopied(values, shown.flatMap((row) => g.page().columns.slice(left, right + 1).flatMap((_, n) => latestCell(row, left + n).parent ?? [])));
    const cutsNow = cuts && Array.isArray(values) && Boolean(event);
    if (cutsNow) clear();
    await copying;
    if (cuts && !cutsNow) throw new Refusal("That was copied and not cut, since it had to be read first. Delete clears it.");
    say(`Copied ${count((await values).length * (right - left + 1), "cell")}.`);
  }

  /** Copies a range's first row into its others, or into a single row the one above. */
  async function fillDown() {
    if (!hasCell()) return;
    if (range().top === range().bottom) await listing.reach(at().row, -1);
    const { top, bottom, left, right } = changeable();
    const source = top === bottom ? Math.min(top, g.page().rows.length) - 1 : top;
    if (source < 0 || top === bottom && listing.hasMore(false) && source === listing.listed() - 1) return;
    const values = valuesOf(table, g.page().rows, { top: source, bottom: source, left, right });
    if (!Array.isArray(values)) throw new Refusal("A long value can't be filled down. Copy and paste it.");
    const cells = values[0].map((value, n) => {
      const { title, parent } = latestCell(g.page().rows[source], left + n);
      return { position: left + n, value, title, parent };
    });
    if (at().row === blankRow) draft.put([cells[0]]);
    else save(...overwriting(table, g.page(), source + 1, Array.from({ length: bottom - source }, () => structuredClone(cells))));
    showSelection();
  }

  function clear() {
    if (!hasCell()) return;
    if (at().row !== blankRow) fillWith({ value: null });
    else if (draft.cells(at().column)[at().column].value !== null) draft.put([{ position: at().column, value: null }]);
    showSelection();
  }

  /**
   * Goes back to a cell whose value is taken back. A run of Tabs through its row goes on.
   * @param {import("./selection.js").Place} place
   */
  function goBack(place) {
    const { tabbedFrom, unfinished } = g.selected();
    goTo({ ...selectionOf(place), ...(place.row === at().row && { tabbedFrom, unfinished }) });
  }

  /** @param {"undo" | "redo"} way */
  function undo(way) {
    if (draft.isBegun()) {
      if (way === "undo") goBack({ row: blankRow, column: draft.unput() ?? 0 });
      return;
    }
    if (nextToTakeBack(table, way).some(g.isElsewhere)) return say(`The step to ${way} was beneath another row. Select that row first.`);
    const done = takeBack(table, way);
    const [first] = done;
    if (!first) return say(way === "undo" && whyNoUndo() || `There is nothing to ${way} in this table.`);
    const row = g.page().rows.indexOf(/** @type {Row} */ (first.row));
    if (first.kind === "add") startRow();
    else if (row >= 0) goBack({ row, column: first.cells[0]?.position ?? at().column });
    const which = done.length > 1 || first.kind === "add" ? count(done.length, "row") : first.row?.name || "what wasn't saved";
    say(`${way === "undo" ? "Undone" : "Redone"}: ${which}${row < 0 && first.row?.key && first.kind === "set" ? ", which is not on this page" : ""}.`);
  }

  /** Selects the next cell whose value was refused, or else goes to the list of such values. */
  function nextProblem() {
    g.addUnfinished();
    const { tabbedFrom, unfinished } = g.selected();
    const detour = g.selected().detour ?? { row: hasCell() ? g.page().rows[at().row] : undefined, column: at().column, tabbedFrom, unfinished };
    const places = g.page().rows.flatMap((row, r) => refused.filter((edit) => edit.row === row)
      .map((edit) => ({ row: r, column: Math.max(0, g.page().columns.findIndex((_, c) => blames(edit, c))) })));
    const next = places.find((place) => place.row > at().row || place.row === at().row && place.column > at().column) ?? places[0];
    // From the refused cell itself, the typing goes on as from any other.
    if (next) goTo({ ...selectionOf(next), detour: detour.row === g.page().rows[next.row] && !detour.unfinished ? undefined : detour });
    else /** @type {HTMLElement | null} */ (document.querySelector(".refused form :is(textarea, select)"))?.focus();
  }

  return { paste, copy, fillDown, clear, undo, nextProblem, fillWith };
}
