// What a change would do, shown before it is made. The program makes the change only if it would still do just that.
import { kindOf } from "./api.js";
import { ask } from "./dialog.js";
import { showPreview } from "./diff.js";
import { fill, h } from "./dom.js";
import { count, showCounts, visible } from "./format.js";
import { changing } from "./state.js";

/**
 * @param {DiffSummary} effects
 * @param {(table: Summary) => number} of
 */
const total = (effects, of) => (effects.tables ?? []).reduce((sum, table) => sum + of(table), 0);

/** @param {Effects} effects */
export const rowsTouched = (effects) => total(effects, (t) => t.added + t.changed + t.deleted);

/**
 * Counts what some columns hold, as in "300 values".
 * @param {DroppedColumn[]} columns
 */
function valuesIn(columns) {
  const values = columns.reduce((sum, column) => sum + column.values, 0);
  if (!columns.some((column) => column.more)) return count(values, "value");
  return values > 0 ? `over ${count(values, "value")}` : "all values";
}

/**
 * Says what would be deleted, as in "the table sites and 12 rows". It is empty if nothing would.
 * @param {Losing} effects
 */
export function losses(effects) {
  const rows = effects.gone ?? effects.fates?.reduce((sum, table) => sum + table.deleted, 0) ?? total(effects, (t) => t.deleted);
  const tables = (effects.tables ?? []).filter((t) => t.change === "deleted").map((t) => t.table);
  const views = (effects.views ?? []).filter((v) => v.change === "deleted").map((v) => v.view);
  /**
   * @param {string} noun
   * @param {string[]} names
   */
  const some = (noun, names) => (names.length === 1 ? `the ${noun} ${visible(names[0])}` : names.length > 1 && count(names.length, noun));
  const columns = some("column", effects.dropped_columns.map((c) => c.column));
  const parts = [some("table", tables), columns && `${columns} with ${valuesIn(effects.dropped_columns)}`, some("view", views), rows > 0 && count(rows, "row")];
  return new Intl.ListFormat("en-GB").format(parts.filter((part) => typeof part === "string"));
}

/**
 * Lists each table's counts, and what happens to its design.
 * @param {DiffSummary & Partial<Losing>} summary
 */
export function showSummary({ tables, views, dropped_columns: dropped = [] }) {
  return h("ul", "summaries",
    tables?.map((t) => h("li", {},
      h("span", {}, visible(t.table), t.schema?.map((line) => h("small", "schema-line", visible(line)))),
      t.change !== "changed" && h("span", `chip ${t.change}`, t.change === "added" ? "new table" : "table removed"),
      dropped.map((c) => c.table === t.table && h("span", "chip deleted", `${valuesIn([c])} of ${visible(c.column)} deleted`)),
      showCounts(t))),
    views?.map((v) => h("li", {}, h("span", {}, visible(v.view)), h("span", `chip ${v.change}`, `view ${v.change}`))));
}

/** @param {Effects} effects */
export const showEffects = (effects) => [effects.frozen > 0 && h("p", "callout", `This changes ${count(effects.frozen, "frozen row")}.`), showSummary(effects), showPreview(effects.preview)];

/**
 * Labels the button that makes a change, with what it deletes if it does.
 * @param {HTMLButtonElement} element
 * @param {Effects | undefined} effects
 * @param {string} plain the label if nothing is deleted
 * @param {string} verb
 */
export function sayLosses(element, effects, plain, verb = plain) {
  const lost = effects && losses(effects);
  element.textContent = lost ? `${verb}, and delete ${lost}` : plain;
  element.className = lost ? "danger" : "primary";
  return element;
}

/**
 * Shows what a change would do, and makes it if the person agrees. If that has changed by then, it is shown again.
 * @param {object} o
 * @param {string} o.title
 * @param {string} o.about
 * @param {Effects} o.effects those of the trial
 * @param {(effects: Effects) => string} o.label the button's
 * @param {(seen?: string) => Promise<Effects>} o.make without seen, it is another trial
 */
export function askEffects({ title, about, effects, label, make }) {
  const shown = h("div", "stack");
  const confirm = h("button", "danger");

  function draw() {
    fill(shown, showEffects(effects));
    fill(confirm, label(effects));
  }

  async function action() {
    try {
      await changing(make(effects.seen));
    } catch (error) {
      if (kindOf(error) !== "stale") throw error;
      effects = await make();
      draw();
      throw error;
    }
  }
  draw();
  return ask({ title, body: [h("p", {}, about), shown], confirm, look: "wide", action });
}
