// The SQL box. A script that writes is tried first, and saved only when the person has seen how much it changes.
import { call, latest, wasAborted } from "./api.js";
import { plainGrid } from "./diff.js";
import { button, fill, h } from "./dom.js";
import { count, isNumber, sentence, showCell } from "./format.js";
import { changing } from "./state.js";

/** @param {SQLResult} result */
function showRows({ columns, rows, more }) {
  if (!columns) return null;
  const body = h("tbody", {}, rows.map((row) => h("tr", {}, row.map((cell, i) => h("td", isNumber(columns[i].type) ? "number" : "", h("div", {}, showCell(cell, columns[i].type)))))));
  return h("section", "diff", plainGrid(columns, body, false), h("footer", {}, h("small", {}, more ? `Only the first ${rows.length} rows are shown.` : count(rows.length, "row"))));
}

/**
 * @param {string} script
 * @param {AbortSignal} signal
 */
export function sqlBox(script, signal) {
  const input = h("textarea", { className: "sql", rows: 6, spellcheck: false, value: script, "aria-label": "SQL", placeholder: "SELECT * FROM sites LIMIT 10" });
  const output = h("div", { className: "stack", "aria-live": "polite" });
  const next = latest(signal);
  const stop = button("Stop", () => (next(), fill(output, h("p", "muted", "Stopped."))));

  async function run(sql = input.value, write = false) {
    fill(output, write ? h("p", "muted", "Saving…") : h("div", "row", h("span", "muted", "Running…"), stop));
    try {
      const result = await (write ? changing(call("sql", { sql, write })) : call("sql", { sql, write }, next()));
      const changed = result.changed > 0 ? count(result.changed, "row") : "";
      fill(output,
        result.unsaved && h("div", "callout row", h("span", {}, `This would change ${changed || (result.changed < 0 ? "the database" : "no rows")}. Nothing is saved yet.`),
          button("Save the change", () => run(sql, true), "primary")),
        write && h("p", {}, changed ? `Changed ${changed}.` : "Done."), showRows(result));
    } catch (error) {
      if (!wasAborted(error)) fill(output, h("p", { className: "problem", role: "alert" }, sentence(error)));
    }
  }

  input.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) run();
  };
  const element = h("div", "stack", input, h("div", "row", button("Run", () => void run()), h("small", {}, "or Ctrl+Enter. The dialect is SQLite's.")), output);
  return { element, input, run };
}

/** What was last typed, which waits while the person looks at a table. */
let draft = "";

/** @type {ViewMaker} */
export function sqlView(params, signal) {
  const view = params.get("view");
  const box = sqlBox(view ? `SELECT * FROM "${view.replaceAll('"', '""')}"` : draft, signal);
  box.input.oninput = () => (draft = box.input.value);
  if (view) box.run();
  return { element: h("section", "page", h("div", "toolbar", h("h1", {}, "SQL")), box.element) };
}
