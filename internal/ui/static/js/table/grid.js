// A table's rows, with selected cells that move as in a spreadsheet. A finished cell becomes an edit in the queue, and the
// selection moves on at once. Each key takes its turn after those before it, so it does the same whether or not rows are late.
import { attach, choose } from "../attached/attach.js";
import { fileOf } from "../attached/cell.js";
import { openFile } from "../attached/open.js";
import { Refusal } from "../refusal.js";
import { refuseDoubtful } from "./blocks.js";
import { choiceMeant } from "./choices.js";
import { gridCommands } from "./commands.js";
import { withCopiedParents } from "./copied.js";
import { draftRow } from "./draft.js";
import { cellEditor } from "./editor.js";
import { commandKey, undoWay } from "./keys.js";
import { aimAt, asSeen, editsOf, enqueue, inTurn, keysWait, latestCell, lookAt, onEdit, onFinish, tellTyping, watchTyping } from "./edits.js";
import { gridMoves } from "./moves.js";
import { previousRow } from "./previous.js";
import { blankRow, isBlock, isOnward, isPastEnd, moveOf, rangeOf, selectionOf } from "./selection.js";
import { sheet } from "./sheet.js";
import { keepsColumns, withEdited } from "./steady.js";
import { rememberedEdits, save } from "./undo.js";

/** @typedef {import("./selection.js").Place} Place */
/** @typedef {import("./selection.js").Selected} Selected */

/**
 * What the grid's moves and commands work with.
 * @typedef {object} Parts
 * @property {() => RowsPage} page
 * @property {() => Selected} selected
 * @property {() => import("./blocks.js").Range} range
 * @property {(selected: Selected) => void} select
 * @property {(selected: Selected, shown?: Place) => void} goTo also scrolls to it
 * @property {() => void} addDraft
 * @property {() => void} addUnfinished
 * @property {() => void} startRow
 * @property {() => void} showSelection
 * @property {(text: string) => void} say
 * @property {() => number[]} tied the columns that Tab passes over
 * @property {(edit: Edit) => boolean} isElsewhere reports whether it is of a row beneath another than the one above
 */

/** So near the end of the loaded rows, the next are asked for. */
const readAhead = 25;

const halted = "The table's columns have changed. Click a cell or press Esc to go on.";

/**
 * @param {string} table
 * @param {import("./listing.js").Listing} listing
 * @param {AbortSignal} signal
 * @param {object} on
 * @param {(column: string) => void} on.sort
 * @param {(row: Row | undefined, column: number, open: boolean) => void} on.select open says that the row's details are asked for
 * @param {(row: Row | undefined) => void} on.lead is given the row that was last selected or added, whenever it may have changed
 * @param {(text: string) => void} on.say tells what a key did
 * @param {import("./tie.js").Tie} [tie]
 */
export function grid(table, listing, signal, on, tie) {
  const cells = sheet(table, listing, { sort: on.sort, shift: showSelection, open: (row) => openDetails({ row, column: selected.at.column }) });
  const previous = previousRow(table, () => page);
  const draft = draftRow(table, previous.get, tie);
  /** @type {RowsPage} */
  let page;
  let selected = selectionOf({ row: -1, column: 0 });
  let isAttaching = false;
  /** Whether the columns have changed under the typing. No key then selects a cell, since it would be one that wasn't meant. */
  let isHalted = false;
  /** @type {Row | undefined} The row whose own rows are shown beneath. */
  let leading;

  const tied = () => tie?.positions(page.columns) ?? [];
  const isElsewhere = (/** @type {Edit} */ edit) => Boolean(tie && edit.row && !page.rows.includes(edit.row) && !tie.holds(edit));

  /** @type {Parts} */
  const parts = { page: () => page, selected: () => selected, range: () => rangeOf(selected), select, goTo, addDraft, addUnfinished, startRow, showSelection, say: on.say, tied, isElsewhere };
  const moves = gridMoves(listing, parts);
  const commands = gridCommands(table, draft, listing, parts);
  const editor = cellEditor(table, { target, press, closed, paste, takeFiles, cell: currentCell });

  /**
   * Does something once all earlier keys have been dealt with.
   * @param {() => unknown} action
   */
  function act(action) {
    const guarded = async () => {
      try {
        await action();
      } catch (error) {
        if (!(error instanceof Refusal)) select({ ...selected, stuck: true }); // the next values were meant for other cells
        throw error;
      }
    };
    inTurn(guarded).finally(() => keysWait() || tellTyping());
  }

  /**
   * Returns the cell that typing goes to.
   * @param {boolean} needed whether to draw it, if it was scrolled far away
   */
  function currentCell(needed) {
    const { row, column } = selected.at;
    if (needed && row >= 0 && cells.reveal(row)) showSelection();
    return cells.cellAt(row, column);
  }

  function showSelection() {
    const { row, column } = selected.at;
    const remark = draft.isBegun() ? "Enter adds this row" : row === blankRow ? "Type a new row, or paste some" : "Ctrl+Enter starts a new row";
    cells.paintBlank(draft.cells(row === blankRow ? column : 0), remark);
    cells.mark(rangeOf(selected), cells.cellAt(row, column), isPastEnd(selected));
    if (!editor.isOpen()) editor.input.ariaLabel = `Selected cell, in ${page.columns[column].name}`;
  }

  /** @param {Selected} next */
  function select(next) {
    if (isHalted) return;
    selected = next;
    if (next.at.row !== blankRow) addDraft();
    showSelection();
    on.select(page.rows[next.at.row], next.at.column, false);
    lead(page.rows[next.at.row] ?? leading);
  }

  /** @param {Row | undefined} row */
  function lead(row) {
    leading = row;
    cells.markLeading(row);
    on.lead(row);
  }

  /** @type {Parts["goTo"]} */
  function goTo(next, { row, column } = next.at) {
    if (isHalted) return;
    if (next.at.row !== blankRow) addDraft();
    cells.reveal(row);
    select(next);
    if (row === blankRow) cells.scroller.scrollTop = cells.element.offsetHeight;
    else if (row < listing.listed() && row >= listing.listed() - readAhead) listing.readAhead();
    cells.cellAt(row, column)?.scrollIntoView({ block: "nearest", inline: "nearest" });
    editor.follow();
  }

  /** Notes that the person is looking at the grid, so that what they type is meant for what it shows now. */
  function look() {
    isHalted = false;
    draft.look();
  }

  /** @param {Place} place */
  function openDetails(place) {
    look();
    select(selectionOf(place));
    on.select(page.rows[place.row], place.column, true);
  }

  /** Saves the new row if one is begun, and returns it. */
  function addDraft() {
    if (!draft.isBegun()) return undefined;
    const edit = draft.take();
    if (edit) save(edit);
    if (edit) lead(edit.row);
    showSelection();
    return edit?.row;
  }

  /** Saves the new row as far as it is typed, and stays in it, so that the rest goes into the same row. */
  function addUnfinished() {
    const added = addDraft();
    const row = added ? page.rows.indexOf(added) : -1;
    if (row >= 0) select({ ...selectionOf({ row, column: selected.at.column }), tabbedFrom: selected.tabbedFrom, unfinished: true });
  }

  function startRow() {
    addDraft();
    goTo(selectionOf({ row: blankRow, column: draft.start() }));
  }

  /** Saves the cell and the row that are being typed. */
  function finish() {
    editor.finish("");
    if (draft.isBegun() || keysWait()) act(addUnfinished);
  }

  /**
   * @param {boolean} [late] whether earlier keys wait, so that it can't be known yet
   * @returns {import("./editor.js").Target}
   */
  function target(late = keysWait()) {
    const position = selected.at.column;
    if (!late && selected.at.row === blankRow) return { page, position, row: undefined, isNew: true, late, ...draft.cells(position)[position] };
    const row = late || isPastEnd(selected) ? undefined : page.rows[selected.at.row];
    return { page, position, row, isNew: false, late, ...(row ? latestCell(row, position) : { value: null, clipped: false }) };
  }

  /**
   * Puts what was typed into the selected cell.
   * @param {EditedCell[]} typed
   * @param {boolean} blind whether it is an amendment of a value that couldn't be shown
   */
  function enter([own, ...picked], blind) {
    const { row, isNew, position } = target(false);
    const edit = { table, columns: page.columns, row, kind: /** @type {const} */ ("set"), cells: [{ ...own, position }, ...picked], problem: "" };
    if (blind) {
      enqueue([{ ...edit, problem: "This cell was opened before its value had been read. Save replaces that value." }]);
    } else if (isNew) {
      draft.put(edit.cells);
    } else if (row) {
      save(edit);
    } else {
      const why = isPastEnd(selected) && selected.at.row >= 0 ? "That was the last cell" : "No cell was selected";
      const problem = isHalted ? halted : `${why}, so this has no place. Select a cell to go on, or press Ctrl+Enter for a new row.`;
      enqueue([{ ...edit, problem }]);
    }
  }

  /**
   * @param {EditedCell[]} typed
   * @param {string} move that of the key which closed the editor, if any
   * @param {boolean} blind
   */
  function closed(typed, move, blind) {
    act(() => {
      on.say("");
      if (typed.length > 0) typed[0].value = choiceMeant(page.columns[selected.at.column], typed[0].value);
      if (move === "Ctrl+Enter" && isBlock(selected) && typed.length === 1 && !blind) return commands.fillWith(typed[0]);
      if (typed.length > 0) enter(typed, blind);
      if (move === "Ctrl+Enter") return startRow();
      return move ? moves.step(move, typed.length > 0) : select(selected);
    });
  }

  function edit() {
    const { row, isNew, late } = target();
    if (!row && !isNew && !late) return;
    if (isOnFile()) act(openOrChoose);
    else editor.edit();
  }

  const isOnFile = () => page.columns[selected.at.column].type === "FILE";

  function openOrChoose() {
    const file = fileOf(target(false).value);
    if (!isOnFile()) return;
    // A sync may bring another file while a dialog hides the grid.
    const seen = new Map(page.rows.filter((row) => editsOf(row).length === 0).map((row) => [row.key, asSeen(row, selected.at.column)]));
    const replace = () => choose(!file, (files) => act(() => putFiles(files, seen)));
    if (file) openFile(file, replace);
    else replace();
  }

  /**
   * Puts files into the selected cell and those below it, if that is a FILE, and reports whether it is.
   * @param {File[]} files
   */
  function takeFiles(files) {
    if (files.length === 0 || !isOnFile()) return false;
    act(() => putFiles(files));
    return true;
  }

  /**
   * @param {File[]} files
   * @param {Map<string, Cell>} [seen] what the column held when the person last saw it, by each row's key
   */
  async function putFiles(files, seen) {
    if (!isOnFile()) throw new Refusal("A file goes into a column of the type FILE.");
    if (rangeOf(selected).left < rangeOf(selected).right) select(selectionOf(selected.at)); // the other columns take no files
    await refuseOverwritingBelow(files.length);
    isAttaching = true;
    tellTyping();
    try {
      const block = [];
      for (const file of files) block.push([await attach(file)]);
      await commands.paste(block, seen);
    } finally {
      isAttaching = false;
    }
  }

  /**
   * Refuses files that would run on past the selected cells, into one that has a file.
   * @param {number} files
   */
  async function refuseOverwritingBelow(files) {
    if (!page.rows[selected.at.row]) return;
    await listing.reach(rangeOf(selected).top, files - 1);
    const { top, bottom, left } = rangeOf(selected);
    const taken = page.rows.slice(bottom + 1, top + files).find((row) => latestCell(row, left).value !== null);
    if (!taken) return;
    throw new Refusal(`No file was put in: a cell holds one, so the others go in the rows below, and ${taken.name || "a new row"} has a file already. Give one file at a time, or first select all the cells to replace.`);
  }

  /** @param {DragEvent} event */
  function drop(event) {
    const place = cells.placeOf(event);
    const files = [...(event.dataTransfer?.files ?? [])];
    if (files.length === 0) return;
    event.preventDefault(); // the browser would leave the page for the file
    const row = place && page.rows[place.row];
    editor.finish("");
    editor.input.focus({ preventScroll: true });
    act(() => {
      if (!place?.isCell) throw new Refusal("Drop the file on its cell.");
      look();
      select(selectionOf({ row: row ? page.rows.indexOf(row) : blankRow, column: place.column }));
      return putFiles(files);
    });
  }

  /**
   * Saves what is pasted while the editor is closed. A single value is entered as a typed one is, so a run of Tabs goes on.
   * @param {Cell[][]} block
   */
  function paste(block) {
    act(() => {
      on.say("");
      if (isBlock(selected) || block.flat().length > 1) return commands.paste(block);
      const [cells] = withCopiedParents(page, block, [[{ position: selected.at.column, value: block[0][0], pasted: true }]]);
      refuseDoubtful([cells], page.columns);
      enter(cells, false);
      return select(selected);
    });
  }

  /** @type {Record<string, (() => unknown) | undefined>} What keys do with Ctrl, or ⌘. */
  const withControl = { d: commands.fillDown, enter: startRow, a: moves.selectAll, " ": moves.selectColumn };

  /**
   * Returns what a key does while the editor is closed, if it isn't the start of a value.
   * @param {KeyboardEvent} event
   * @returns {(() => unknown) | undefined}
   */
  function actionOf(event) {
    const { key, shiftKey } = event;
    const far = event.ctrlKey || event.metaKey;
    const move = moveOf(event);
    if (move && !isOnward(move)) return () => (shiftKey ? moves.stretch(move, far) : far ? moves.jump(move) : moves.step(move, false));
    const way = undoWay(event);
    if (way) return () => commands.undo(way);
    if (far) return withControl[commandKey(event)];
    if (move) return () => moves.step(move, false);
    if (key === " " && shiftKey) return moves.selectRow;
    if (key === " " && selected.at.row !== blankRow) return () => openDetails(selected.at);
    return { F8: commands.nextProblem, Escape: escape, Delete: commands.clear }[key];
  }

  function escape() {
    isHalted = false;
    select(selectionOf(selected.at));
  }

  /**
   * Reports whether Tab has no cell left to go to, and so leaves the grid.
   * @param {boolean} back
   */
  function tabLeaves(back) {
    const { at, beyond } = selected;
    if (keysWait()) return false;
    if (at.row === blankRow) return !draft.isBegun() && at.column === (back ? 0 : page.columns.length - 1);
    return !back && beyond.column > 0;
  }

  /**
   * Acts on a key while the editor is closed, and reports whether it took it. Other keys start the typing.
   * @param {KeyboardEvent} event
   */
  function press(event) {
    const { key } = event;
    const far = event.ctrlKey || event.metaKey;
    if (event.altKey || key === "Tab" && (far || tabLeaves(event.shiftKey))) return false;
    const action = actionOf(event);
    if (action) act(action);
    else if (key === "F2") edit();
    else if (key === "Backspace" && !far) editor.type("");
    else if (key === ";" && far) editor.type(new Date().toLocaleDateString("sv"));
    else return false;
    return true;
  }

  /**
   * Puts rows among those that are shown. The same cells stay selected.
   * @param {number} at
   * @param {Row[]} rows
   */
  function insert(at, rows) {
    const shift = (/** @type {Place} */ { row, column }) => ({ row: row >= at ? row + rows.length : row, column });
    page.rows.splice(at, 0, ...rows);
    selected = { ...selected, at: shift(selected.at), anchor: shift(selected.anchor), corner: shift(selected.corner) };
    cells.grow(at, rows.length);
    showSelection();
    editor.follow();
  }

  /**
   * Shows other rows, and keeps the selected cells if they are among them. No edit may be on its way.
   * @param {RowsPage} next
   * @param {Search} search
   * @param {import("./held.js").Held} held
   */
  function draw(next, search, held) {
    const before = page;
    const aims = new Map(before?.rows.map((row) => [row, aimAt(row)]));
    page = { ...next, rows: withEdited(table, next, tie?.holds) };
    listing.setApart(page.rows.slice(next.rows.length));
    const isSameTable = Boolean(before) && keepsColumns(before.columns, page.columns);
    if (!isSameTable) previous.forget();
    draft.follow(page, search.filters, isSameTable);
    cells.draw(page, search, held, tied());
    // A row that is read again may be another object, and its key another row's.
    const led = leading;
    leading = page.rows.find((row) => row === led || Boolean(row.key) && row.key === led?.key);
    if (led && leading && leading !== led) leading.former = aims.get(led);
    /** @param {Place} place */
    function find(place) {
      const old = before?.rows[place.row];
      const column = page.columns.findIndex((c) => c.id === before?.columns[place.column].id);
      const row = place.row === blankRow ? blankRow : page.rows.findIndex((r) => r === old || Boolean(r.key) && r.key === old?.key);
      return column < 0 ? { row: -1, column: 0 } : { row, column };
    }
    const [at, anchor, corner] = [selected.at, selected.anchor, selected.corner].map(find);
    // The selected rows were found by their keys, which may be other rows' now. With other columns, no row has kept its object.
    const byKey = new Map(page.rows.map((row) => [row.key, row]));
    for (const old of isSameTable ? before.rows.slice(Math.max(0, rangeOf(selected).top), rangeOf(selected).bottom + 1) : aims.keys()) {
      const row = old.key && byKey.get(old.key);
      if (row) row.former = aims.get(old);
    }
    // A block that has gained or lost rows is no longer the one that was selected.
    const isSame = at.row === blankRow || Math.min(at.row, anchor.row, corner.row) >= 0 && corner.row - anchor.row === selected.corner.row - selected.anchor.row;
    // Whoever types without looking would go on in other columns. In the blank row, Tab leads past the last to the next row.
    const hasShifted = before && (!isSameTable || (at.row === blankRow || selected.unfinished) && page.columns.length > before.columns.length);
    const stopsTyping = hasShifted && selected.at.row >= 0 && rememberedEdits(table).length > 0;
    if (stopsTyping) on.say(halted);
    if (stopsTyping || selected.stuck && at.row < 0) select({ ...selectionOf({ row: -1, column: 0 }), stuck: true });
    else select(isSame && isSameTable ? { ...selected, at, anchor, corner } : selectionOf(at));
    isHalted ||= stopsTyping;
    lead(leading);
    editor.element.hidden = false;
    editor.follow();
  }

  /** @param {MouseEvent} event */
  function click(event) {
    const place = cells.placeOf(event);
    event.preventDefault(); // the editor keeps the focus, or gets it
    if (!place || !place.isCell && place.row !== blankRow) return;
    const clicked = page.rows[place.row];
    editor.input.focus({ preventScroll: true });
    if (event.detail === 2) return edit();
    act(() => {
      const to = { row: clicked ? page.rows.indexOf(clicked) : blankRow, column: place.isCell ? place.column : draft.start() };
      look();
      if (clicked) lookAt(clicked);
      if (event.shiftKey && clicked && page.rows[selected.at.row]) moves.stretchTo(to);
      else if (clicked) select(selectionOf(to));
      else goTo(selectionOf(to));
      editor.follow();
    });
  }

  cells.element.onmousedown = click;
  editor.input.addEventListener("input", tellTyping);
  cells.scroller.addEventListener("dragover", (event) => event.dataTransfer?.types.includes("Files") && event.preventDefault());
  cells.scroller.ondrop = drop;
  cells.element.onmousemove = (event) => {
    const place = event.buttons === 1 && !editor.isOpen() && !keysWait() && document.activeElement === editor.input && cells.placeOf(event);
    if (!place || !place.isCell) return;
    if (place.row !== selected.corner.row || place.column !== selected.corner.column) moves.stretchTo({ row: place.row, column: place.column });
  };
  editor.element.hidden = true;
  editor.input.oncopy = editor.input.oncut = (event) => {
    if (editor.isOpen()) return;
    event.preventDefault();
    if (keysWait()) act(() => commands.copy(event.type === "cut"));
    else commands.copy(event.type === "cut", event);
  };
  editor.element.addEventListener("focusout", ({ relatedTarget }) => relatedTarget instanceof Node && !editor.element.contains(relatedTarget) && finish());
  cells.scroller.append(editor.element);
  addEventListener("mousedown", (event) => {
    const path = event.composedPath();
    if (path.includes(editor.element)) return;
    // A press on another cell of the new row, or on the scroll bar, leaves that row open.
    if (path.includes(cells.scroller)) editor.finish("");
    else finish();
  }, { signal, capture: true });
  watchTyping(() => editor.isTouched() || draft.isBegun() || isAttaching, signal);
  signal.addEventListener("abort", finish);
  onFinish(finish, signal);
  onEdit((edits) => {
    if (!page) return;
    const places = new Map(page.rows.map((row, r) => [row, r]));
    /** @type {Row[]} */
    const added = [];
    for (const edit of edits.filter((edit) => edit.table === table)) {
      const { row, kind, columns, refusedWith } = edit;
      const r = row && places.get(row);
      if (row && r !== undefined) cells.repaint(r);
      else if (row && kind === "add" && !refusedWith && keepsColumns(columns, page.columns) && (!tie || tie.holds(edit))) added.push(row);
    }
    previous.follow(edits.filter((edit) => edit.table === table && keepsColumns(edit.columns, page.columns)));
    listing.setApart(added);
    if (added.length > 0) insert(page.rows.length, added);
    showSelection();
    editor.follow();
    lead(leading);
  }, signal);
  addEventListener("scroll", () => editor.isOpen() && editor.follow(), { signal, capture: true });

  /**
   * Takes the focus, and goes to the blank row.
   * @param {() => Promise<void>} [read] brings the rows that the next keys may need
   */
  function goToBlank(read) {
    editor.input.focus({ preventScroll: true });
    act(async () => {
      await read?.();
      if (!page) return;
      look();
      startRow();
    });
  }

  /**
   * Takes the focus back from the list of refused values, and goes on where the typing was.
   * @param {Edit[]} edits those that were corrected or forgotten there
   */
  function resume(edits) {
    editor.input.focus({ preventScroll: true });
    act(() => {
      const isSpent = (/** @type {Edit} */ edit) => edit.kind === "add" && edit.table === table && (selected.at.row < 0 || edit.row === page.rows[selected.at.row]);
      if (selected.detour) moves.endDetour(selected.detour);
      else if (page && edits.some(isSpent)) startRow();
    });
  }

  /** Scrolls to the row that leads. */
  const showLead = () => leading && cells.cellAt(page.rows.indexOf(leading), 0)?.parentElement?.firstElementChild?.scrollIntoView({ block: "nearest" });

  return {
    element: cells.scroller, draw, finish, insert, act, goToBlank, resume, showLead,
    leading: () => leading,
    /**
     * Has the next row lead, or the one before. Past either end none does, so that what is typed beneath goes to no wrong row.
     * @param {number} step
     */
    async stepLead(step) {
      if (leading) await listing.reach(page.rows.indexOf(leading), step);
      const row = leading ? page.rows.indexOf(leading) + step : -1;
      leading = undefined;
      if (page.rows[row]) goTo(selectionOf({ row, column: draft.start() }));
      else select(selectionOf({ row: -1, column: 0 }));
    },
    /** Saves the new row, and forgets where the typing was, since the rows of another parent are about to be shown. */
    restart() {
      addDraft();
      draft.restart();
      leading = undefined;
      selected = selectionOf({ row: -1, column: 0 });
    },
    readPrevious: previous.read,
    page: () => page,
    rows: () => page?.rows ?? [],
    isInBlank: () => selected.at.row === blankRow || selected.unfinished,
    isTyping: () => editor.isOpen() || draft.isBegun() || keysWait(),
    /** Selects nothing if a search has found rows or may yet, so that the next arrow goes to the first. Otherwise typing adds a row. */
    startAtFound() {
      if (page?.resume || page?.rows.some((row) => row.key)) select(selectionOf({ row: -1, column: 0 }));
      else if (page) startRow();
    },
    /** Takes the focus. No stored cell is selected by that, so a stray key overwrites nothing. */
    focus() {
      editor.input.focus({ preventScroll: true });
      if (page?.rows.length === 0) act(() => page.rows.length === 0 && !page.resume && startRow()); // a search may yet find some
    },
    /**
     * Acts on a key that was pressed outside the grid, as if it had been pressed in it.
     * @param {KeyboardEvent} event
     */
    take: (event) => Boolean(page) && press(event),
    /** Opens the selected cell, wherever the typing had got to. */
    edit() {
      select(selectionOf(selected.at));
      edit();
    },
  };
}
