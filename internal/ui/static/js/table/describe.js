// What people are told of a table and its columns.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { h, labelled } from "../dom.js";
import { visible } from "../format.js";
import { changing } from "../state.js";

/**
 * @param {string} table
 * @param {RowsPage} page
 */
export function askDescriptions(table, page) {
  const text = h("input", { value: page.description ?? "" });
  const label = h("input", { value: (page.label ?? []).join(", "), placeholder: "such as plot, day" });
  const columns = page.columns.map((column) => ({
    column,
    text: h("input", { value: column.description ?? "", "aria-label": `Description of ${column.name}`, placeholder: "description" }),
    unit: h("input", { value: column.unit ?? "", "aria-label": `Unit of ${column.name}`, placeholder: "unit", size: 6 }),
    hidden: h("input", { type: "checkbox", checked: Boolean(column.hidden), "aria-label": `Hide ${column.name}` }),
  }));
  const hidden = () => columns.filter((c) => c.hidden.checked).map((c) => c.column.name);
  const shown = new Map([text, label, ...columns.flatMap((c) => [c.text, c.unit])].map((input) => [input, input.value]));
  const wasHidden = hidden().join();
  /** @param {HTMLInputElement} input */
  const ifChanged = (input) => (input.value === shown.get(input) ? undefined : input.value);
  const action = () => changing(call("describe", { table, changes: {
    "": { text: ifChanged(text), label: ifChanged(label)?.split(",").filter((name) => name.trim()), hide: hidden().join() === wasHidden ? undefined : hidden() },
    ...Object.fromEntries(columns.map((c) => [c.column.name, { text: ifChanged(c.text), unit: ifChanged(c.unit) }])),
  } }));
  return ask({
    title: `Describe ${visible(table)}`, confirm: "Save", action,
    body: [
      labelled("What the table has", text),
      labelled("Columns that name a row", label, "Wherever a row is referred to, or waits, people see these."),
      columns.map((c) => h("div", "row", h("b", {}, visible(c.column.name)), h("span", "spacer"), c.text, c.unit, h("label", {}, c.hidden, " Hide"))),
    ],
  });
}
