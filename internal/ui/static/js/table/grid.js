// A page of rows, with a selected cell that moves as in a spreadsheet.
import { button, fill, h } from "../dom.js";
import { isNumber, showCell, visible } from "../format.js";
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
  /** What is to be drawn once the editor has closed, so that the rows don't move under it. */
  let postponed = () => {};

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
    const [down, right] = steps[direction] ?? [0, 0];
    select(Math.max(0, Math.min(position() + down, page.rows.length - 1)), column + right);
    selected()?.scrollIntoView({ block: "nearest", inline: "nearest" });
  }

  /** @param {string} [typed] */
  async function edit(typed) {
    if (editing || !selected()) return;
    editing = true;
    const direction = await editCell(selected(), table, page, page.rows[position()], column, typed).finally(() => (editing = false));
    if (direction) move(direction);
    postponed();
    if (document.activeElement === document.body) cells.focus({ preventScroll: true });
  }

  cells.onkeydown = (event) => {
    if (event.target !== cells || event.metaKey || event.ctrlKey && !event.altKey) return;
    if (steps[event.key]) move(event.key);
    else if (event.key === "Enter" || event.key === "F2") edit();
    else if (event.key === "Delete" || event.key === "Backspace") edit("");
    else if (event.key === " ") select(position(), column, true);
    else if (event.key.length === 1) edit(event.key);
    else return;
    event.preventDefault();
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
   */
  function line(row, r) {
    const opener = h("th", {}, named("Open this row", button(icon("open"), () => select(r, column, true), "quiet")));
    return h("tr", row.new ? "added" : "", opener, row.cells.map((cell, c) => {
      const { type } = page.columns[c];
      const title = row.titles?.[c];
      const className = [isNumber(type) && !title && "number", row.changed?.includes(c) && "changed"].filter(Boolean).join(" ");
      return h("td", { className, onmousedown: () => select(r, c), ondblclick: () => edit() },
        h("div", {}, title && (cell?.length ?? 0) > 20 ? h("span", { title: cell ?? "" }, visible(cell?.slice(0, 8) ?? ""), "…") : showCell(cell, type),
          title && h("small", {}, visible(title))));
    }));
  }

  /**
   * @param {RowsPage} next
   * @param {Search} search
   */
  function draw(next, search) {
    postponed = editing ? () => draw(next, search) : () => {};
    if (editing) return;
    page = next;
    const linked = page.columns.map((c, i) => (page.rows.some((row) => row.titles?.[i]) ? { ...c, type: "TEXT" } : c));
    fill(cells,
      h("thead", {}, h("tr", {}, h("th"), linked.map((c) => heading(c, search)), h("th", "filler"))),
      h("tbody", {}, page.rows.map(line)));
    select(position(), column);
  }

  return { element, draw, edit };
}
