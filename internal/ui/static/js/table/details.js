// The panel beside the grid: one cell's value and its past, the rows related to its row, and deleting that row.
import { call, latest } from "../api.js";
import { showOpened } from "../attached/open.js";
import { toast } from "../dialog.js";
import { address, button, fill, h, rowsAddress } from "../dom.js";
import { askEffects, losses, rowsTouched } from "../effects.js";
import { byline, showCell, subject, visible } from "../format.js";
import { icon, named } from "../icons.js";
import { askErase, mayErase } from "../members/erase.js";
import { allSent, finishTyping, refused } from "./edits.js";
import { discard, remember, save, stopUndoAt } from "./undo.js";

const standings = { waits: "Waits for review", "turned-down": "Turned down", withdrawn: "Withdrawn from review" };

/**
 * @param {string} table
 * @param {Column[]} columns
 * @param {Row} row
 */
export async function askDelete(table, columns, row) {
  finishTyping();
  await allSent();
  const which = { table, key: row.key, row: row.seen };
  if (!row.key || row.gone) return discard(...refused.filter((edit) => edit.row === row));
  const whole = await call("row", { table, key: row.key });
  let alone = false;
  /** @param {string} [seen] */
  async function make(seen) {
    const effects = await call("delete", { ...which, seen });
    alone = rowsTouched(effects) === 1;
    return effects;
  }
  /** @param {Effects} effects */
  const label = (effects) => `Delete ${losses(effects)}`;
  const about = "What was committed stays in the history. This is what will change:";
  if (!(await askEffects({ title: `Delete ${visible(row.name)}?`, about, effects: await make(), label, make }))) return;
  row.key = "";
  // A row without a key would come back as another row, and clash with colleagues' edits of it.
  const canReturn = alone && (row.new || columns.some((c) => c.key));
  if (canReturn) remember([{ table, columns, row, kind: "remove", cells: [], problem: "", saved: { before: whole.cells, referred: whole.references, after: [], seen: "" } }]);
  else stopUndoAt("that deletion");
  toast("good", "The row was deleted.", canReturn && " Ctrl+Z brings it back.");
}

/**
 * @param {RowsPage} page
 * @param {Row} row
 */
function related(page, row) {
  return [...page.children, ...page.parents].flatMap((link) => {
    const values = link.columns.map((name) => row.cells[page.columns.findIndex((c) => c.name === name)]);
    return values.includes(null) ? [] : h("a", { className: "chip", href: rowsAddress(link.table, link.others, values) }, visible(link.table));
  });
}

/**
 * @param {string} table
 * @param {AbortSignal} signal
 * @param {object} on
 * @param {() => void} on.edit starts to edit the selected cell
 * @param {() => void} on.deleted is called once the question of a deletion is over
 */
export function details(table, signal, on) {
  const element = h("aside", { className: "details", hidden: true, "aria-label": "Row details" });
  const next = latest(signal);

  /**
   * @param {RowsPage} page
   * @param {Row | undefined} row
   * @param {number} i the cell's position
   */
  async function show(page, row, i) {
    const signal = next();
    if (!row?.key || row.gone) element.hidden = true;
    if (!row?.key || element.hidden) return;
    const { name, type } = page.columns[i];
    const ref = { table, key: row.key };
    const links = related(page, row);
    const focused = [...element.querySelectorAll(".related a")].findIndex((link) => link === document.activeElement);
    const [value, past] = [h("div", "value", showCell(row.cells[i], type)), h("ol", { className: "past", "aria-label": "This cell's past" })];
    fill(element,
      h("header", {}, h("h2", {}, visible(name)), h("small", {}, type), named("Close", button(icon("close"), () => (element.hidden = true), "quiet"))),
      h("small", {}, visible(row.name)), value, h("div", "row", button([icon("changes"), "Edit"], on.edit)),
      h("h3", {}, "This cell's past"), past,
      links.length > 0 && [h("h3", {}, "Related rows"), h("div", "row related", links)],
      h("footer", {}, button("Delete this row", () => askDelete(table, page.columns, row).then(on.deleted), "danger quiet"),
        mayErase(page.columns) && button("Erase…", () => allSent().then(() => askErase(table, row)).then(on.deleted), "danger quiet")));
    if (focused >= 0) links[focused]?.focus();
    const cell = row.clipped?.[i] ? (await call("row", ref, signal)).cells[i] : row.cells[i];
    fill(value, showOpened(cell && cell.length > 1e5 ? `${cell.slice(0, 1e5)}…` : cell, type));

    /** @param {CellEvent} event */
    const entry = (event) => h("li", event.standing && "aside",
      h("div", "was", event.kind === "deleted" ? h("i", {}, "The row was deleted") : h("b", {}, showCell(event.value, type)),
        event.kind !== "deleted" && event.value !== cell && !event.clipped && event.standing !== "waits" &&
          button("Put back", () => save({ table, columns: page.columns, row, kind: "set", cells: [{ position: i, was: cell, value: event.value }], exact: true, problem: "" }), "small")),
      event.standing && h("span", `chip ${event.standing === "waits" ? "held" : "deleted"}`, standings[event.standing]),
      byline(event), h("a", { href: address("history", { commit: event.commit }) }, subject(event.message)));
    const events = await call("past", { ...ref, column: name }, signal);
    fill(past,
      (row.new || row.changed?.includes(i)) && h("li", "pending", h("div", "was", h("b", {}, showCell(row.cells[i], type))), h("span", "byline", "Not committed")),
      events.map(entry));
  }
  return { element, show };
}
