// The rows that belong to the selected one, and theirs: a grid for each foreign key, such as a visit's samples and a
// sample's counts. Keys that lead from one grid to another take their turn as all do, so nobody has to wait for rows.
import { call } from "../api.js";
import { button, fill, h } from "../dom.js";
import { showTitled, visible } from "../format.js";
import { icon } from "../icons.js";
import { isAutomatic } from "./draft.js";
import { latestCell, onEdit } from "./edits.js";
import { tablePane } from "./pane.js";
import { tieOf } from "./tie.js";

/**
 * One grid. The top one has no tie, and nothing above it.
 * @typedef {{table: string, pane: import("./pane.js").Pane, above?: Level, tie?: import("./tie.js").Tie, caption?: HTMLElement}} Level
 */

/** How many cells of each row above are shown in a grid's caption. */
const captionCells = 4;

/**
 * Shows the cells by which a person knows a row. Those that lead further up are left out, as is a key that was made up.
 * @param {Level} level
 * @param {Row} row
 */
function describe({ table, pane, tie }, row) {
  const { columns, parents } = pane.rows.page();
  const tied = tie?.positions(columns) ?? [];
  const cells = columns.map((column, position) => ({ column, position, ...latestCell(row, position) }))
    .filter(({ column, position, value }) => value !== null && !tied.includes(position) && !(isAutomatic(column, parents) && value.length >= 15));
  const shown = cells.slice(0, captionCells).map(({ column, value, title }) =>
    h("span", {}, h("small", {}, visible(column.name)), " ", h("b", {}, showTitled(title ?? value, title ? "TEXT" : column.type, undefined)), " "));
  return h("span", row.key && !row.gone ? "chip" : "chip deleted", shown.length > 0 ? shown : `a row of ${visible(table)}`);
}

/**
 * Shows the rows above a grid's, from the top down.
 * @param {Level} level
 * @returns {Child}
 */
function pathTo({ above, tie }) {
  const row = tie?.above();
  if (!above) return undefined;
  return row ? [pathTo(above), describe(above, row)] : h("small", {}, `Select a row of ${visible(above.table)}.`);
}

/**
 * @param {string} table
 * @param {import("./pane.js").Pane} pane the table's own
 * @param {AbortSignal} signal
 * @param {() => void} toggled
 */
export function rowsBeneath(table, pane, signal, toggled) {
  const element = h("div", { className: "beneath", hidden: true });
  const toggle = button([icon("beneath"), "Rows beneath"], () => (isOpen() ? close() : goTo(open())), "quiet");
  /** @type {Level} */
  const top = { table, pane };
  /** From the top to the foot of the page. */
  let levels = [top];
  let lastUsed = top;
  /** @type {Section[]} */
  let sections = [];
  let closing = new AbortController();

  const isOpen = () => levels.length > 1;

  function drawCaptions() {
    for (const level of levels) {
      if (level.caption) fill(level.caption, pathTo(level));
    }
  }

  /**
   * @param {Level} above
   * @param {Section} section
   */
  function addLevel(above, section) {
    const { table, others } = section.link;
    const lifetime = AbortSignal.any([signal, closing.signal]);
    const tie = tieOf(section, above.table, () => above.pane.rows.page().columns);
    const pane = tablePane(table, { text: "", filters: [], sort: "", descending: false }, {}, lifetime, { tie });
    const level = { table, pane, above, tie, caption: h("div", "row path") };
    const isOneOfSeveral = section.page.parents.filter((link) => link.table === above.table).length > 1;
    const name = visible(isOneOfSeveral || table === above.table ? `${table}, by ${others.join(" and ")}` : table);
    const header = h("header", "row", h("h2", {}, name), level.caption, h("span", "spacer"), pane.said, pane.chips, pane.paging);
    element.append(h("section", { className: section.beneath.length > 0 ? "" : "lowest", "aria-label": name }, header, pane.element));
    levels.push(level);
    pane.element.addEventListener("focusin", () => (lastUsed = level));
    pane.showBeneath(undefined);
    above.pane.lead((row) => {
      pane.showBeneath(row);
      drawCaptions();
    }, lifetime);
    section.beneath.forEach((lower) => addLevel(level, lower));
  }

  /** Shows the grids, and returns the first of them. */
  function open() {
    if (isOpen() || sections.length === 0 || !pane.rows.page()) return levels[1];
    closing = new AbortController();
    element.hidden = false;
    sections.forEach((section) => addLevel(top, section));
    toggle.ariaExpanded = "true";
    toggled();
    return levels[1];
  }

  function close() {
    closing.abort();
    levels = [top];
    fill(element).hidden = true;
    toggle.ariaExpanded = "false";
    pane.rows.focus();
    toggled();
  }

  /**
   * Goes to a grid's blank row, where a stray key overwrites nothing.
   * @param {Level | undefined} level
   */
  function goTo(level) {
    if (!level) return;
    level.pane.rows.goToBlank(level.pane.showFound);
    const show = () => level.pane.element.parentElement?.scrollIntoView({ block: "nearest" });
    level.pane.rows.act(() => (level.above?.pane.rows.showLead(), show()));
    show();
  }

  /**
   * Stays in a grid, and shows the rows of the next row above, or of the one before.
   * @param {Level} level
   * @param {number} step
   */
  function goAlong(level, step) {
    if (!level.above) return;
    const { rows } = level.above.pane;
    level.pane.rows.finish();
    rows.act(() => rows.stepLead(step));
    goTo(level);
  }

  /**
   * Acts on a key that leads to another grid, and reports whether it is one.
   * @param {KeyboardEvent} event
   */
  function press({ key, altKey, target }) {
    const level = levels.find(({ pane }) => target instanceof Node && pane.rows.element.contains(target));
    if (!altKey || !level) return false;
    if (key === "ArrowDown") goTo(level === top ? open() : levels[levels.indexOf(level) + 1]);
    else if (key === "ArrowUp") goTo(level.above);
    else if (key === "PageDown" || key === "PageUp") goAlong(level, key === "PageDown" ? 1 : -1);
    else return false;
    return true;
  }

  /** @param {AbortSignal} signal */
  async function read(signal) {
    sections = await call("beneath", { table }, signal);
    toggle.hidden = sections.length === 0 && !isOpen();
    toggle.title = `Alt+↓ shows the selected row's ${sections.map(({ link }) => visible(link.table)).join(", ")}`;
  }

  toggle.hidden = true;
  toggle.ariaExpanded = "false";
  pane.element.addEventListener("focusin", () => (lastUsed = top));
  onEdit(drawCaptions, signal);
  return {
    element, toggle, isOpen, open, press, read,
    lastUsed: () => lastUsed.pane,
    refresh: () => levels.slice(1).forEach((level) => level.pane.load()),
  };
}
