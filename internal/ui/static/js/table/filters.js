// Conditions on single columns.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { button, fill, h, labelled, select } from "../dom.js";
import { isText, visible } from "../format.js";
import { icon, named } from "../icons.js";
import { hintFor } from "./field.js";
import { formPicker } from "./picker.js";

/** @type {[string, string][]} */
const comparisons = [
  ["is", "is"], ["contains", "contains"], ["is-not", "is not"], ["at-least", "is at least"], ["at-most", "is at most"],
  ["empty", "has no value"], ["not-empty", "has a value"],
];

/**
 * @param {Filter} filter
 * @param {string | undefined} title that of the row that its value refers to
 * @param {() => void} remove
 */
export function filterChip({ column, op, value }, title, remove) {
  return h("span", "chip filter", h("b", {}, visible(column)), new Map(comparisons).get(op), !op.endsWith("empty") && h("b", { title: value }, visible(op === "is" && title || value)),
    named("Remove this filter", button(icon("close"), remove, "quiet")));
}

/**
 * Returns the filter that a person means. Text matches in any letter case, unless a key or an index has it just so.
 * Spaces at its ends count only if a row has them.
 * It fails if the value doesn't suit the column.
 * @param {string} table
 * @param {RowsPage} page
 * @param {Filter} typed
 * @returns {Promise<Filter>}
 */
async function meant(table, page, typed) {
  const { columns, parents } = page;
  if (["is", "is-not"].includes(typed.op) && parents.some((link) => link.columns.length === 1 && link.columns[0] === typed.column)) {
    typed = { ...typed, value: await call("parent-key", { table, column: typed.column, text: typed.value }) };
  }
  const position = columns.findIndex((c) => c.name === typed.column);
  const { type, indexed } = columns[position];
  const first = async (/** @type {Filter} */ filter) => (await call("rows", { table, filters: [filter], limit: 1 })).rows[0];
  const exact = await first(typed);
  const isSpaced = typed.value !== typed.value.trim() && typed.value.trim() !== "";
  if (isSpaced && !(typed.op === "is" ? exact : await first({ ...typed, op: "contains" }))) return meant(table, page, { ...typed, value: typed.value.trim() });
  if (!isText(type) || !["is", "is-not"].includes(typed.op) || typed.op === "is" && indexed && exact) return typed;
  // New rows get the filter's value, so it is spelled as the table spells it.
  const like = typed.op === "is" && !exact ? await first({ ...typed, any_case: true }) : undefined;
  return { ...typed, any_case: true, value: like && !like.clipped?.[position] ? like.cells[position] ?? "" : typed.value };
}

/**
 * @param {string} table
 * @param {RowsPage} page
 * @param {string} selected the column to begin with
 * @param {(filter: Filter) => void} add
 */
export function askFilter(table, page, selected, add) {
  const [column, op, place] = [select(page.columns.map((c) => [c.name, c.name]), selected), select(comparisons), h("div")];
  let value = h("input");

  function drawValue() {
    const link = page.parents.find((l) => l.columns.includes(column.value) && op.value.startsWith("is"));
    const { type } = page.columns[column.selectedIndex];
    const hint = h("span", {}, link ? `One of ${visible(link.table)}: type a few letters of its name` : hintFor(type));
    value = h("input", { value: value.value, disabled: op.value.endsWith("empty"), autocomplete: "off" });
    fill(place, labelled("Value", value, hint));
    if (!link) return;
    place.firstElementChild?.classList.add("roomy");
    place.firstChild?.appendChild(formPicker(value, link, column.value, (parents, title) => {
      value.value = parents[link.columns.indexOf(column.value)].value ?? "";
      fill(hint, h("b", {}, visible(title)));
    }));
  }
  column.onchange = op.onchange = drawValue;
  drawValue();
  const action = async () => add(await meant(table, page, { column: column.value, op: op.value, value: value.value }));
  return ask({ title: "Show only some rows", body: [labelled("Column", column), labelled("Comparison", op), place], confirm: "Filter", action });
}
