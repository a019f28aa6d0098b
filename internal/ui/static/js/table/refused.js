// The list of typed values that were not saved. It never takes the focus, so the keys that follow a mistake still go to
// the cells that they were meant for. For the same reason it gives the focus back once an entry is dealt with.
import { fileOf } from "../attached/cell.js";
import { address, button, fill, h } from "../dom.js";
import { count, isSealed, visible } from "../format.js";
import { forget, mostProblems, onEdit, refused, sourceOf, tellDealtWith } from "./edits.js";
import { field } from "./field.js";
import { keepDrafts } from "./kept.js";
import { blames } from "./sheet.js";
import { discard, save } from "./undo.js";

/**
 * Names what an edit is of, as in "counts › n of Weir · Baetis rhodani".
 * @param {Edit} edit
 */
function placeOf({ table, columns, row, kind, cells }) {
  if (!row) return table;
  if (kind === "add") return `${table} › new row: ${spellCells(cells)}`;
  const which = cells.filter((cell) => !cell.picked).map((cell) => columns[cell.position].name).join(", ");
  return `${table} › ${which && `${which} of `}${row.name || "a new row"}`;
}

/**
 * Spells a new row by what was typed, which leaves out IDs that were made up.
 * @param {EditedCell[]} cells
 */
const spellCells = (cells) => cells.map((cell) => cell.title ?? fileOf(cell.value)?.name ?? cell.value).filter((text) => text && !isSealed(text) && !/^[\da-f-]{36}$/.test(text)).join(", ");

/**
 * Spells an edit with its values, as in "counts › n of Weir: 12".
 * @param {Edit} edit
 */
export function spellEdit(edit) {
  if (edit.block) return `${edit.table} › ${count(edit.block.length, "row")}`;
  return edit.kind === "set" ? `${placeOf(edit)}: ${spellCells(edit.cells)}` : placeOf(edit);
}

/**
 * Returns an edit that tries a refused one again.
 * @param {Edit} edit
 * @param {Map<EditedCell, Cell>} [changed] its corrections
 * @returns {Edit}
 */
function again(edit, changed = new Map()) {
  const { table, columns, row, kind, seen, anyway, aim } = edit;
  // The other columns of a picked parent go only with the value that was picked.
  const cells = edit.cells.filter((cell) => changed.size === 0 || !cell.picked || kind === "add")
    .map((cell) => (changed.has(cell) ? { ...cell, value: changed.get(cell) ?? null, pasted: false } : cell))
    // A key that is typed again stands for the row that has it now.
    .map((cell) => ({ ...cell, correction: undefined, amends: undefined, ...(cell.correction !== undefined && { title: undefined, parent: undefined, from: undefined }) }));
  return { table, columns, row, kind, seen, anyway, cells, aim, exact: edit.exact && changed.size === 0, problem: "" };
}

/**
 * Shows one row's problem, with a box for each cell that it is about.
 * @param {Edit} edit
 */
function correction(edit) {
  const blamed = edit.cells.filter((cell) => blames(edit, cell.position) && !cell.picked);
  const fields = (blamed.length > 0 ? blamed : edit.cells.filter((cell) => !cell.picked)).map((cell) => {
    const { name, type } = edit.columns[cell.position];
    const made = field(type, cell.correction === undefined ? cell.value : cell.correction);
    made.input.addEventListener("input", () => {
      cell.correction = made.value();
      keepDrafts();
    });
    made.input.ariaLabel = `Value of ${name}`;
    made.input.title = name;
    return { cell, ...made };
  });
  const held = edit.disputed && [" To correct yours, see ", h("a", { href: address("held", { table: edit.table }) }, "the rows that wait"), "."];
  return {
    parts: [
      h("div", {}, h("b", {}, visible(placeOf(edit))), h("p", { role: "alert" }, visible(edit.problem), held)),
      fields.map(({ input, extra }) => h("div", {}, input, extra)),
    ],
    canBeSaved: Boolean(edit.row) && fields.length > 0,
    corrected() {
      const changed = new Map(fields.filter((f) => f.value() !== f.cell.value).map((f) => [f.cell, f.value()]));
      return { ...again(edit, changed), anyway: edit.anyway || edit.disputed };
    },
  };
}

/** @param {Edit[]} entries */
function forgetByHand(...entries) {
  discard(...entries);
  tellDealtWith(entries.flatMap((entry) => entry.block ?? entry));
}

/** @param {Edit} entry one edit, or a block of them */
function line(entry) {
  const edits = entry.block ?? [entry];
  const corrections = new Map(edits.filter((edit) => edit.problem).slice(0, mostProblems).map((edit) => [edit, correction(edit)]));
  const canBeSaved = [...corrections.values()].every((c) => c.canBeSaved);
  const label = edits.some((edit) => edit.disputed) ? "Replace it for everyone" : entry.block ? `Save all ${count(edits.length, "row")}` : "Save";
  const buttons = [canBeSaved && h("button", "primary small", label), button("Forget it", () => forgetByHand(entry), "small")];
  const element = !entry.block ? h("form", {}, corrections.get(entry)?.parts, buttons) : h("form", "block",
    h("div", "line", h("div", {}, h("b", {}, visible(entry.table)), h("p", { role: "alert" }, visible(entry.problem))), buttons),
    [...corrections.values()].map((c) => h("div", "line", c.parts)));
  element.onsubmit = (event) => {
    event.preventDefault();
    if (!canBeSaved) return;
    const step = edits.map((edit) => corrections.get(edit)?.corrected() ?? again(edit));
    step[0].toggled = [entry];
    forget(entry);
    save(...step);
    tellDealtWith(edits);
  };
  return element;
}

/** Saves the new rows that were refused only because the row above them was, once that is saved. */
function followRowsAbove() {
  const hasRowAbove = (/** @type {Edit} */ { cells }) => cells.some(({ from }) => from) && cells.every(({ from, correction }) => !from || correction === undefined && sourceOf(from));
  const due = refused.filter((entry) => (entry.block ?? [entry]).every(hasRowAbove));
  if (due.length > 0) forget(...due);
  for (const entry of due) save(...(entry.block ?? [entry]).map((edit) => again(edit)));
}

export function refusedEdits() {
  const [head, list] = [h("header", "row"), h("div")];
  const element = h("section", { className: "refused", hidden: true, "aria-label": "Values that were not saved" }, head, list);
  /** @type {Map<Edit, HTMLElement>} */
  const lines = new Map();

  function draw() {
    const shown = refused.slice(0, mostProblems); // the others come up as those are dealt with
    for (const [edit, element] of lines) {
      if (shown.includes(edit)) continue;
      element.remove();
      lines.delete(edit);
    }
    for (const edit of shown) {
      if (!lines.has(edit)) lines.set(edit, list.appendChild(line(edit)));
    }
    element.hidden = refused.length === 0;
    head.hidden = refused.length < 4;
    fill(head, h("b", {}, `${count(refused.length, "entry", "entries")} not saved`), h("small", {}, "F8 goes to the next in the grid."),
      h("span", "spacer"), button("Forget them all", () => forgetByHand(...refused), "small"));
  }
  onEdit(draw);
  onEdit(() => queueMicrotask(followRowsAbove));
  draw();
  return element;
}
