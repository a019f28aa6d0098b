// The box in which a grid's cells are typed. It holds the focus even while it is out of sight, over the selected cell.
// So the first character reaches it as every other does, from a key, an input method or the clipboard.
import { call } from "../api.js";
import { pastedBlock } from "../clipboard.js";
import { button, fill, h } from "../dom.js";
import { visible } from "../format.js";
import { choiceList } from "./choices.js";
import { withCopiedParents } from "./copied.js";
import { hintFor, isComposing, textBox } from "./field.js";
import { undoWay } from "./keys.js";
import { picker } from "./picker.js";
import { isOnward, moveOf, steps } from "./selection.js";

/**
 * The cell that typing would go to. Its value is the latest that was typed there, saved or not. There is no row if it is
 * new, if the typing has run past the last cell, or if it is late: earlier keys wait for rows, so the cell isn't known yet.
 * @typedef {ShownCell & {page: RowsPage, row: Row | undefined, isNew: boolean, late: boolean, position: number}} Target
 */

/**
 * @param {string} table
 * @param {object} grid
 * @param {() => Target} grid.target
 * @param {(event: KeyboardEvent) => boolean} grid.press is given the keys while the box is closed, and reports whether it took one
 * @param {(cells: EditedCell[], move: string, blind: boolean) => void} grid.closed has no cells if nothing was typed. blind means that
 *   the person asked to amend a value which couldn't be shown
 * @param {(block: Cell[][]) => void} grid.paste is given what is pasted while the box is closed
 * @param {(files: File[]) => boolean} grid.takeFiles is given the files that are pasted, and reports whether it took them
 * @param {(needed: boolean) => HTMLElement | undefined} grid.cell the selected one
 */
export function cellEditor(table, grid) {
  const box = textBox("");
  const { input } = box;
  const below = h("div", "panel");
  const element = h("div", "editor-at-rest", input, below);
  const buttons = h("div", "buttons", button("Save", () => finish("Enter"), "primary"), button("Cancel", cancel));
  const hint = h("small");
  /** @type {Target | undefined} Set while the box is open. */
  let target;
  /** @type {ReturnType<typeof choiceList> | undefined} */
  let suggestions;
  /** @type {EditedCell[]} The other columns of a parent that was picked. */
  let picked = [];
  /** @type {string | undefined} That parent's. */
  let title;
  /** @type {Reference | undefined} */
  let parent;
  let touched = false;
  /** Whether typing opened it. The arrows then go on to the next cell, as in a spreadsheet, and don't move the caret. */
  let typedOver = false;
  let blind = false;
  /** @type {Cell | undefined} The count or the addition that it was opened with. */
  let amends;

  const isOpen = () => target !== undefined;

  /** Lays the box over the selected cell, with its panel on the side that has room. */
  function follow() {
    const scroller = /** @type {HTMLElement} */ (element.parentElement);
    const frame = scroller.getBoundingClientRect();
    const cell = grid.cell(false)?.getBoundingClientRect() ?? new DOMRect(frame.left + 36, frame.top + 36, 120, 32);
    element.style.top = `${cell.top - frame.top + scroller.scrollTop}px`;
    element.style.left = `${cell.left - frame.left + scroller.scrollLeft}px`;
    element.style.setProperty("--cell", `${cell.width}px`);
    element.style.setProperty("--room", `${frame.left + scroller.clientWidth - cell.left}px`);
    element.classList.toggle("upward", cell.top - frame.top > frame.bottom - cell.bottom && frame.bottom - cell.bottom < 300);
    if (!isOpen()) return;
    // The panel is placed in the window, since a short grid has no room for it.
    const { left, top, bottom } = input.getBoundingClientRect();
    const opensUp = top > innerHeight - bottom && innerHeight - bottom < 300;
    below.style.setProperty("--left", `${left}px`);
    below.style.top = opensUp ? "" : `${bottom + 4}px`;
    below.style.bottom = opensUp ? `${innerHeight - top + 4}px` : "";
  }

  /** @param {boolean} typing */
  function open(typing) {
    target = grid.target();
    typedOver = typing;
    touched = typing;
    picked = [];
    title = parent = undefined;
    const { page, position, value, late } = target;
    blind = !typing && (late || target.clipped || Boolean(target.adds));
    amends = typing || page.columns[position].type !== "COUNTER" ? undefined : value;
    const column = page.columns[position];
    const link = late ? undefined : page.parents.find((l) => l.columns.includes(column.name));
    if (link) suggestions = picker(input, link, column.name, (references, named) => pick(page, link, position, references, named));
    else suggestions = !late && column.choices ? choiceList(input, column, choose) : undefined;
    box.standFor(column.type, value);
    fill(hint, link ? `One of ${visible(link.table)}: type a few letters of its name` : [hintFor(column.type), column.type === "COUNTER" && ", or +3 to add 3"]);
    // Whoever types over cell after cell wants to see the rows, and not buttons.
    fill(below, suggestions?.list, (!typing || link) && hint, box.extra, !typing && buttons);
    input.ariaLabel = `Value of ${column.name}`;
    grid.cell(true)?.scrollIntoView({ block: "nearest", inline: "nearest" });
    element.className = typing ? "editor" : "editor opened";
    follow();
    return target;
  }

  /** Opens the box with the cell's value in it, and the caret after that. */
  async function edit() {
    if (isOpen()) return;
    const opened = open(false);
    input.focus();
    box.set(opened.clipped ? null : opened.value);
    suggestions?.offer("");
    if (!opened.clipped || !opened.row) return;
    const whole = await call("row", { table, key: opened.row.key });
    if (target !== opened || touched) return;
    blind = false;
    box.set(whole.cells[opened.position]);
  }

  /**
   * @param {RowsPage} page
   * @param {Link} link
   * @param {number} own the position of the cell
   * @param {Reference[]} references
   * @param {string} named
   */
  function pick({ columns }, link, own, references, named) {
    const cells = link.columns.map((name, n) => ({ position: columns.findIndex((c) => c.name === name), value: references[n].value, parent: references[n], picked: true }));
    touched = true;
    title = named;
    parent = references[link.columns.indexOf(columns[own].name)];
    box.set(parent.value);
    picked = cells.filter((cell) => cell.position !== own);
    fill(hint, h("b", {}, visible(named)), picked.length > 0 && visible(` Also sets ${picked.map((cell) => `${columns[cell.position].name} to ${cell.value}`).join(", ")}`));
  }

  /** @param {string} choice */
  function choose(choice) {
    touched = true;
    box.set(choice);
  }

  /**
   * Closes the box, and hands on what was typed.
   * @param {string} move
   */
  function finish(move) {
    if (!target) return;
    const closing = target;
    const cells = touched ? [{ position: closing.position, value: box.value(), title, parent, amends }, ...picked] : [];
    if (element.contains(document.activeElement)) input.focus({ preventScroll: true });
    target = undefined;
    suggestions?.close();
    box.set(null);
    element.className = "editor-at-rest";
    fill(below);
    grid.closed(cells, move, blind);
  }

  function cancel() {
    touched = false;
    finish("");
  }

  /**
   * Acts on a key while the box is open, and reports whether it took it.
   * @param {KeyboardEvent} event
   */
  function press(event) {
    const move = moveOf(event);
    const withControl = event.ctrlKey || event.metaKey;
    if (undoWay(event) === "undo" && typedOver) {
      cancel();
      return true;
    }
    if (box.undoes(event)) return true;
    if (withControl && event.key === "Enter") {
      suggestions?.takes(event);
      finish("Ctrl+Enter");
      return true;
    }
    if (event.altKey && event.key === "Enter") {
      box.breakLine();
      return true;
    }
    if (event.altKey && steps[move]?.[0]) {
      suggestions?.settle();
      finish("");
      return false; // it may lead to another grid
    }
    if (event.key === "F8") {
      suggestions?.settle();
      finish("");
      return grid.press(event);
    }
    const isVertical = move === "ArrowUp" || move === "ArrowDown";
    if (typedOver && move && !isOnward(move) && (withControl || event.shiftKey && isVertical) && !input.value.includes("\n")) {
      finish("");
      return grid.press(event); // which jumps, or selects a block
    }
    const skipsList = event.key === "Escape" ? !touched : isVertical && typedOver && suggestions?.isWhole();
    if (!skipsList && suggestions?.takes(event)) return true;
    const arrowLeaves = !event.shiftKey && (typedOver ? !input.value.includes("\n") : isVertical && input.rows === 1);
    if (event.key === "Escape") cancel();
    else if (event.key === "F2") typedOver = !typedOver;
    else if (isOnward(move) || (move && arrowLeaves)) finish(move);
    else return false;
    return true;
  }

  /** @param {Event} event */
  function typed(event) {
    const { page, position } = target ?? open(true);
    const value = input.value.trim();
    const isPasted = event instanceof InputEvent && event.inputType === "insertFromPaste";
    touched = true;
    picked = [];
    parent = isPasted ? withCopiedParents(page, [[value]], [[{ position, value }]])[0][0].parent : undefined;
    title = parent?.title;
    if (parent) suggestions?.close(); // it would take the row that has the key now
    else suggestions?.offer(input.value);
  }

  /**
   * Replaces the cell's value, as if a text had been typed over it.
   * @param {string} text
   */
  function type(text) {
    input.value = text;
    input.dispatchEvent(new Event("input"));
  }

  element.addEventListener("paste", (event) => {
    if (target) return;
    event.preventDefault();
    event.stopPropagation();
    if (grid.takeFiles([...(event.clipboardData?.files ?? [])])) return;
    const pasted = event.clipboardData && pastedBlock(event.clipboardData);
    if (pasted) grid.paste(pasted);
  }, { capture: true });

  element.onkeydown = (event) => {
    if (isComposing(event) || event.target instanceof HTMLButtonElement) return;
    if (target ? press(event) : grid.press(event)) event.preventDefault();
  };
  input.addEventListener("input", typed);
  new ResizeObserver(() => isOpen() && follow()).observe(input);
  input.addEventListener("mousedown", () => (typedOver = false));
  // When a dialog closes, Chromium gives the focus back without the caret, and then drops every character.
  input.addEventListener("focus", () => input.setSelectionRange(input.selectionStart, input.selectionEnd));
  box.extra.onchange = () => (touched = true);
  return { element, input, edit, type, finish, isOpen, isTouched: () => isOpen() && touched, follow };
}
