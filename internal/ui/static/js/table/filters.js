// Conditions on single columns.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { button, h, labelled, select } from "../dom.js";
import { visible } from "../format.js";
import { icon, named } from "../icons.js";

/** @type {[string, string][]} */
const comparisons = [
  ["is", "is"], ["contains", "contains"], ["is-not", "is not"], ["at-least", "is at least"], ["at-most", "is at most"],
  ["empty", "has no value"], ["not-empty", "has a value"],
];

/**
 * @param {Filter} filter
 * @param {() => void} remove
 */
export function filterChip({ column, op, value }, remove) {
  return h("span", "chip filter", h("b", {}, visible(column)), new Map(comparisons).get(op), !op.endsWith("empty") && h("b", {}, visible(value)),
    named("Remove this filter", button(icon("close"), remove, "quiet")));
}

/**
 * @param {string} table
 * @param {Column[]} columns
 * @param {(filter: Filter) => void} add
 */
export function askFilter(table, columns, add) {
  const [column, op, value] = [select(columns.map((c) => [c.name, c.name])), select(comparisons), h("input")];
  op.onchange = () => (value.disabled = op.value.endsWith("empty"));
  async function action() {
    const filter = { column: column.value, op: op.value, value: value.value };
    await call("rows", { table, filters: [filter], limit: 1 }); // it fails if the value doesn't suit the column
    add(filter);
  }
  const body = [labelled("Column", column), labelled("Comparison", op), labelled("Value", value, "Write a date as 2026-03-01.")];
  return ask({ title: "Show only some rows", body, confirm: "Filter", action });
}
