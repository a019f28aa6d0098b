// The form that adds a row.
import { call } from "../api.js";
import { ask, toast } from "../dialog.js";
import { button, fill, h, labelled, rowsAddress } from "../dom.js";
import { visible } from "../format.js";
import { changing } from "../state.js";
import { field } from "./field.js";
import { picker } from "./picker.js";

/**
 * @param {string} table
 * @param {RowsPage} page
 * @param {Filter[]} filters those that ask for one value fill it in
 */
export async function askNewRow(table, { columns, parents }, filters) {
  const fields = new Map(columns.map((c) => [c.name, field(c.type, filters.find((f) => f.column === c.name && f.op === "is")?.value ?? null)]));
  const controls = [...fields].map(([name, { input, hint, extra, set }], i) => {
    const column = columns[i];
    const link = parents.find((l) => l.columns.includes(name));
    input.required = column.required && !column.default && !extra;
    const caption = [visible(name), column.required && !column.default && h("span", { className: "required", "aria-hidden": "true" })];
    const about = link ? `One of ${link.table}: type any word to find it` : hint;
    const madeUp = column.key && !link && !column.default && ["UUID", "VARCHAR(36)"].includes(column.type);
    const aside = madeUp ? button("Make up an ID", () => set(crypto.randomUUID()), "small") : extra;
    const control = labelled(caption, input, [h("span", {}, about, column.default && `. If blank: ${column.default}`), aside]);
    if (link) control.firstChild?.after(picker(input, link, name, (values) => link.columns.forEach((c, n) => fields.get(c)?.set(values[n]))));
    return control;
  });
  const another = h("button", {}, "Add, then another");
  const said = h("p", { className: "muted", role: "status" });
  let added = 0;

  /** @param {HTMLElement | null} submitter */
  async function action(submitter) {
    const cells = Object.fromEntries([...fields].map(([name, f]) => [name, f.value()]).filter(([, cell]) => cell !== null));
    const row = await changing(call("insert", { table, cells }));
    if (submitter === another) {
      // What the rows belong to, such as their sample, usually stays the same.
      const stays = parents[0]?.columns ?? [];
      const cleared = [...fields].filter(([name]) => !stays.includes(name)).map(([, f]) => f);
      cleared.forEach((f) => f.set(null));
      cleared[0]?.input.focus();
      fill(said, `${++added} added so far.`);
      return false;
    }
    const [key, values] = [columns.filter((c) => c.key).map((c) => c.name), row.cells.filter((_, i) => columns[i].key)];
    toast("good", "The row was added", key.length > 0 ? [". ", h("a", { href: rowsAddress(table, key, values) }, "Show it")] : " at the end of the table.");
    return true;
  }
  await ask({ title: `Add a row to ${table}`, body: [controls, said], confirm: "Add", also: another, action });
}
