// A page of rows, with a selected cell that moves as in a spreadsheet.
import { toast } from "../dialog.js";
import { button, fill, h } from "../dom.js";
import { aligned, isNumber, showTitled, visible } from "../format.js";
import { icon, named } from "../icons.js";
import { editCell } from "./editor.js";

/** @type {Record<string, [number, number] | undefined>} */
const steps = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1], PageUp: [-20, 0], PageDown: [20, 0] };

/**
 * @param {string} table
 * @param {object} on
 * @param {(column: string) => void} on.sort
 * @param {(row: Row | undefined, column: number, open: boolean) => void} on.select open says that the row's details are asked for
 */
export function grid(table, on) {
  const cells = h("table", { className: "grid editable", tabIndex: 0, role: "grid", "aria-label": table });
  const element = h("div", "scroller", cells);
  /** @type {RowsPage} */
  let page;
  let [key, column] = ["", 0];
  let editing = false;
  /** Set when Enter or Tab had no cell to go on to. Whoever types a column without looking would overwrite the last count. */
  let atEnd = false;
  /** @type {string[]} Keys that were pressed before there was an editor for them, as while the last one was saving. */
  const typed = [];
  /** Draws the latest page. That waits while the editor is open, so that the rows don't move under it. */
  let redraw = () => {};

  const position = () => page.rows.findIndex((row) => row.key === key);
  const selected = () => cells.tBodies[0].rows[position()]?.cells[column + 1];

  /**
   * @param {number} r
   * @param {number} c
   */
  function select(r, c, open = false) {
    selected()?.removeAttribute("aria-selected");
    [key, column] = [page.rows[r]?.key ?? "", Math.max(0, Math.min(c, page.columns.length - 1))];
    selected()?.setAttribute("aria-selected", "true");
    on.select(page.rows[r], column, open);
  }

  /** @param {string} direction */
  function move(direction) {
    atEnd = false;
    const [down, right] = steps[direction] ?? [0, 0];
    select(Math.max(0, Math.min(position() + down, page.rows.length - 1)), column + right);
    selected()?.scrollIntoView({ block: "nearest", inline: "nearest" });
  }

  async function edit() {
    if (editing || !selected()) return;
    editing = true;
    const [row, before] = [page.rows[position()], key];
    const direction = await editCell(selected(), table, page, row, column, typed).finally(() => (editing = false));
    if (key === before) key = row.key; // it changes with the row's declared key
    const from = selected();
    if (direction) move(direction);
    atEnd = direction !== "" && selected() === from;
    redraw();
    if (document.activeElement === document.body) cells.focus({ preventScroll: true });
    while (typed.length > 0 && !editing) press(typed.shift() ?? "");
  }

  /**
   * Acts on a key, and reports whether it is one of the grid's.
   * @param {string} pressed
   */
  function press(pressed) {
    if (steps[pressed]) move(pressed);
    else if (pressed === " ") select(position(), column, true);
    else if (atEnd && (pressed === "Enter" || pressed.length === 1)) toast("note", "That was the last cell, so what you typed after it was not entered. Click a cell to go on.");
    else if (pressed === "Enter" || pressed === "F2") edit();
    else if (!selected() || pressed.length > 1 && pressed !== "Delete" && pressed !== "Backspace") return false;
    else {
      typed.unshift(pressed);
      edit();
    }
    return true;
  }

  cells.onkeydown = (event) => {
    if (event.target === cells && !editing && !event.metaKey && !(event.ctrlKey && !event.altKey) && press(event.key)) event.preventDefault();
  };

  /**
   * @param {Column} c
   * @param {Search} search
   */
  function heading(c, { sort, descending }) {
    const sorter = button([c.key && icon("key"), visible(c.name)], () => on.sort(c.name));
    sorter.title = `${c.type}${c.key ? ", part of the key" : ""}. Click to sort.`;
    return h("th", { className: isNumber(c.type) ? "number" : "", ariaSort: sort !== c.name ? undefined : descending ? "descending" : "ascending" }, sorter);
  }

  /**
   * @param {Row} row
   * @param {number} r
   * @param {Column[]} columns
   */
  function line(row, r, columns) {
    const opener = h("th", {}, named("Open this row", button(icon("open"), () => select(r, column, true), "quiet")));
    return h("tr", row.new ? "added" : "", opener, row.cells.map((cell, c) => {
      const { type } = columns[c];
      const className = [isNumber(type) && "number", row.changed?.includes(c) && "changed"].filter(Boolean).join(" ");
      return h("td", { className, onmousedown: () => ((atEnd = false), select(r, c)), ondblclick: () => edit() }, h("div", {}, showTitled(cell, type, row.titles?.[c])));
    }));
  }

  /**
   * @param {RowsPage} next
   * @param {Search} search
   */
  function draw(next, search) {
    redraw = () => draw(next, search);
    if (editing) return;
    page = next;
    const columns = aligned(page.columns, page.rows);
    fill(cells,
      h("thead", {}, h("tr", {}, h("th"), columns.map((c) => heading(c, search)), h("th", "filler"))),
      h("tbody", {}, page.rows.map((row, r) => line(row, r, columns))));
    select(position(), column);
  }

  return { element, draw, edit };
}
