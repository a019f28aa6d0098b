// Draws a grid's rows, with what was typed into them and what is wrong with it.
import { doubtedBy } from "../desk/checks.js";
import { lockedColumns, whoWaits } from "../desk/rules.js";
import { address, button, fill, h } from "../dom.js";
import { isNumber, showCell, showTitled, visible } from "../format.js";
import { whatWaits } from "../held.js";
import { icon, named } from "../icons.js";
import { keepPinned, pinClasses } from "../pin.js";
import { cellOf, editsOf, latestCell } from "./edits.js";
import { blankRow } from "./selection.js";

/** How many rows have their cells drawn. The others are empty lines, or each key in a long page would lay them all out. */
const drawnRows = 200;

/**
 * Reports whether a refused edit's problem is with a cell.
 * @param {Edit} edit
 * @param {number} position
 */
export const blames = (edit, position) => Boolean(edit.problem) && (edit.wrong?.includes(edit.columns[position]?.name) ?? Boolean(cellOf(edit, position)));

/**
 * @param {string} table
 * @param {import("./listing.js").Listing} listing
 * @param {object} on
 * @param {(column: string) => void} on.sort
 * @param {(row: number) => void} on.open
 * @param {() => void} on.shift is called when scrolling has drawn other rows
 */
export function sheet(table, listing, on) {
  const [head, body, ghosts, foot] = [h("thead"), h("tbody"), h("tbody", "ghosts"), h("tfoot")];
  const element = h("table", { className: "grid editable", role: "grid", "aria-label": table, "aria-multiselectable": "true" }, head, body, ghosts, foot);
  const scroller = h("div", "scroller", element);
  const placePins = keepPinned(scroller, element);
  /** @type {Column[]} */
  let columns = [];
  /** @type {string[]} */
  let classes = [];
  /** @type {HTMLElement[]} */
  let marked = [];
  /** @type {Row[]} */
  let rows = [];
  /** @type {HTMLElement | undefined} */
  let leadingLine;
  /** The first row whose cells are drawn. */
  let first = 0;
  /** The row before which others aren't loaded, or -1. */
  let gap = -1;
  /** @type {Map<string, HeldRow>} */
  let held = new Map();
  /** @type {WeakMap<Element, string>} What each part was last drawn from. A table lays itself out again after any change. */
  const drawn = new WeakMap();

  /**
   * Reports whether a part must be drawn again.
   * @param {Element} part
   * @param {unknown[]} from
   */
  function differs(part, ...from) {
    const was = drawn.get(part);
    drawn.set(part, JSON.stringify(from));
    return was !== drawn.get(part);
  }

  /**
   * @param {number} r
   * @param {number} c
   * @returns {HTMLElement | undefined}
   */
  const cellAt = (r, c) => (r === blankRow ? foot.rows[0] : body.rows[r])?.cells[c + 1];

  /**
   * @param {Column} column
   * @param {number} c
   * @param {Search} search
   */
  function heading({ name, type, key, description, unit }, c, { sort, descending }) {
    const locked = lockedColumns(table).includes(name);
    const sorter = button([key && icon("key"), locked && icon("lock"), visible(name), unit && ` (${visible(unit)})`], () => on.sort(name));
    sorter.title = `${description ? `${visible(description)}\n` : ""}${type}${key ? ", part of the key" : ""}. ${locked ? `Locked: ${whoWaits()}. ` : ""}Click to sort.`;
    return h("th", { className: classes[c], ariaSort: sort !== name ? undefined : descending ? "descending" : "ascending" }, sorter);
  }

  /**
   * @param {HTMLTableRowElement} line
   * @param {Row} row
   */
  function paint(line, row) {
    const edits = editsOf(row);
    const problem = edits.findLast((edit) => edit.problem)?.problem;
    const waits = held.get(row.key);
    const unsavedParts = edits.map((edit) => [edit.cells, edit.problem, Boolean(edit.fill)]);
    if (!differs(line, row.cells, row.titles, row.changed, row.new, row.frozen, row.doubts, row.gone, !row.key, waits, unsavedParts)) return line;
    line.className = row.gone ? "gone" : !row.key && problem ? "unadded" : waits ? "held" : row.new ? "added" : "";
    columns.forEach(({ type }, c) => {
      const { value, title } = latestCell(row, c, edits);
      const saving = edits.some((edit) => !edit.problem && (edit.fill || cellOf(edit, c)));
      const wrong = edits.findLast((edit) => blames(edit, c));
      const unsaved = edits.some((edit) => edit.problem && cellOf(edit, c));
      const cell = line.cells[c + 1];
      cell.className = [classes[c], row.changed?.includes(c) && "changed", saving && "saving", unsaved && "unsaved", wrong && "wrong"].filter(Boolean).join(" ");
      cell.title = wrong ? visible(wrong.problem) : "";
      const other = waits?.changed?.includes(c) && waits.new?.[c] !== value && h("span", "waits", icon("clock"), showTitled(waits.new?.[c] ?? null, type, waits.titles[c]));
      fill(cell, h("div", {}, showTitled(value, type, title), other));
    });
    if (waits) markHeld(line, waits);
    else if (differs(line.cells[0], row.frozen) || !line.cells[0].querySelector("button")) fill(line.cells[0], opener(line, row));
    if (problem || !waits) fill(line.cells[columns.length + 1], problem ? h("div", "problem-note", visible(problem)) : remarkOn(row));
    return line;
  }

  /** @param {Row} row */
  function remarkOn(row) {
    if (row.gone) return h("div", {}, "Deleted meanwhile");
    if (row.doubts) return h("div", "doubt-note", row.doubts.map(doubtedBy).join(" "));
    return row.frozen && h("div", {}, `Frozen: ${whoWaits()}`);
  }

  /**
   * @param {HTMLTableRowElement} line
   * @param {HeldRow} row
   */
  function markHeld(line, row) {
    const said = `${whatWaits(row)}: ${visible(row.reason)}`;
    fill(line.cells[0], h("a", { href: address("held", { table }), title: said, tabIndex: -1, "aria-label": whatWaits(row) }, icon("clock")));
    fill(line.cells[columns.length + 1], h("div", { title: said }, said));
  }

  /**
   * Shows a row that isn't in the table, because it waits.
   * @param {HeldRow} row
   */
  function ghost(row) {
    const line = emptyLine(false);
    line.className = "held";
    columns.forEach(({ type }, c) => (fill(line.cells[c + 1], h("div", {}, showTitled(row.new?.[c] ?? null, type, row.titles[c]))).className = classes[c]));
    markHeld(line, row);
    return line;
  }

  /** @param {Child} start */
  const emptyCells = (start) => [h("th", {}, start), columns.map(() => h("td")), h("td", "remark")];

  /** @param {Child} start */
  const emptyLine = (start) => h("tr", {}, emptyCells(start));

  /** @param {number} r */
  function paintRow(r) {
    const line = body.rows[r];
    const isNear = r >= first && r < first + drawnRows;
    if (isNear !== line.hasChildNodes()) {
      fill(line, isNear && emptyCells(false));
      drawn.delete(line);
    }
    if (!isNear) return;
    paint(line, rows[r]);
    line.toggleAttribute("data-after-gap", r === gap);
  }

  /** Gives each row a line. */
  function paintRows() {
    gap = listing.hasMore(false) ? listing.listed() : -1;
    for (const line of [...body.rows].slice(rows.length)) line.remove();
    body.append(...rows.slice(body.rows.length).map(() => h("tr")));
    first = Math.max(0, Math.min(first, rows.length - drawnRows));
    rows.forEach((_, r) => paintRow(r));
  }

  /**
   * Draws the cells of the rows around one, and reports whether they weren't drawn.
   * @param {number} r
   */
  function reveal(r) {
    const centred = Math.max(0, Math.min(Math.min(r, rows.length) - drawnRows / 2, rows.length - drawnRows));
    const isAtEdge = centred === 0 || centred === rows.length - drawnRows;
    if (centred === first || Math.abs(centred - first) < drawnRows / 4 && !isAtEdge) return false;
    first = centred;
    // Columns don't shrink under the eye.
    const headings = [...head.rows[0].cells].slice(1, -1).map((th) => /** @type {const} */ ([th, th.offsetWidth]));
    for (const [th, width] of headings) th.style.minWidth = `${width}px`;
    paintRows();
    return true;
  }
  scroller.onscroll = () => reveal(Math.round((scroller.scrollTop + scroller.clientHeight / 2) / (body.rows[0]?.offsetHeight || 32))) && on.shift();

  /**
   * @param {HTMLTableRowElement} line
   * @param {Row} row
   */
  function opener(line, { frozen }) {
    const made = named("Open this row", button(icon(frozen ? "lock" : "open"), () => on.open(line.sectionRowIndex), frozen ? "quiet frozen" : "quiet"));
    made.tabIndex = -1; // Space does it
    return made;
  }

  return {
    element, scroller, cellAt, reveal,
    /** @param {Row | undefined} row the one whose own rows are shown beneath */
    markLeading(row) {
      const line = row && body.rows[rows.indexOf(row)];
      if (line === leadingLine) return;
      leadingLine?.removeAttribute("data-leading");
      line?.setAttribute("data-leading", "");
      leadingLine = line;
    },
    /** Draws a row again, whose edits have changed. */
    repaint: paintRow,
    /**
     * Draws the rows that were put into the page. Those in sight stay where they are.
     * @param {number} at
     * @param {number} added
     */
    grow(at, added) {
      const isAbove = at === 0 && body.rows.length > 0;
      const top = scroller.scrollTop + added * (body.rows[0]?.offsetHeight ?? 0);
      body.rows[at]?.before(...Array.from({ length: added }, () => h("tr")));
      if (isAbove) first += added;
      paintRows();
      if (isAbove) scroller.scrollTop = top;
    },
    /**
     * @param {RowsPage} page
     * @param {Search} search
     * @param {import("./held.js").Held} waiting
     * @param {number[]} tied the columns that say which row above each belongs to
     */
    draw(page, search, waiting, tied) {
      held = waiting.byKey;
      ({ columns } = page);
      const isLink = (/** @type {Column} */ { name }) => page.parents.some((link) => link.columns.length === 1 && link.columns[0] === name);
      classes = pinClasses(columns).map((pin, c) => `${pin} ${isLink(columns[c]) ? "link" : isNumber(columns[c].type) ? "number" : ""}${tied.includes(c) ? " tied" : ""}${columns[c].hidden ? " tucked" : ""}`);
      if (differs(element, columns, classes)) {
        fill(body);
        fill(foot, emptyLine(icon("plus")));
        foot.rows[0].ariaLabel = "New row";
      }
      if (differs(head, columns, classes, search.sort, search.descending, lockedColumns(table))) {
        fill(head, h("tr", {}, h("th"), columns.map((column, c) => heading(column, c, search)), h("th", "filler")));
      }
      if (differs(ghosts, columns, classes, waiting.absent)) fill(ghosts, waiting.absent.map(ghost));
      ({ rows } = page);
      paintRows();
      requestAnimationFrame(placePins);
    },
    /**
     * @param {(ShownCell & {typed: boolean, fallback: string})[]} cells
     * @param {string} remark
     */
    paintBlank(cells, remark) {
      if (!differs(foot.rows[0], cells, remark)) return;
      cells.forEach(({ value, title, typed, fallback }, c) => {
        const cell = foot.rows[0].cells[c + 1];
        cell.className = `${classes[c]} ${typed ? "typed" : ""}`;
        fill(cell, h("div", {}, value === null ? h("i", {}, fallback && showCell(fallback, columns[c].type)) : showTitled(value, columns[c].type, title)));
      });
      fill(foot.rows[0].cells[cells.length + 1], h("div", {}, remark));
    },
    /**
     * Marks the selected cells, and the one of them that typing goes to.
     * @param {import("./blocks.js").Range} range
     * @param {HTMLElement | undefined} current
     * @param {boolean} isPast whether the typing has run past that one
     */
    mark({ top, bottom, left, right }, current, isPast) {
      element.classList.toggle("past-end", isPast);
      for (const cell of marked) cell.ariaSelected = cell.ariaCurrent = null;
      const lines = top === bottom ? [current?.parentElement] : [...body.rows].slice(top, bottom + 1);
      marked = lines.flatMap((tr) => /** @type {HTMLElement[]} */ ([...(tr?.children ?? [])]).slice(left + 1, right + 2));
      for (const cell of marked) cell.ariaSelected = "true";
      if (current) current.ariaCurrent = "true";
      body.querySelector(".has-problem")?.classList.remove("has-problem");
      if (current?.classList.contains("wrong")) current.parentElement?.classList.add("has-problem"); // its note lies over the next row
    },
    /**
     * Returns the place of the cell that an event is in.
     * @param {Event} event
     */
    placeOf({ target }) {
      const cell = target instanceof Element && target.closest("td");
      if (!cell || !(body.contains(cell) || foot.contains(cell))) return undefined;
      const tr = /** @type {HTMLTableRowElement} */ (cell.parentElement);
      return { row: foot.contains(tr) ? blankRow : tr.sectionRowIndex, column: cell.cellIndex - 1, isCell: cell.cellIndex <= columns.length };
    },
  };
}
