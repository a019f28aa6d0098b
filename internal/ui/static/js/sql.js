// The SQL box. A script that writes is tried first, and saved only when the person has seen what it changes.
import { call, kindOf, latest, wasAborted } from "./api.js";
import { copyBlock } from "./clipboard.js";
import { showRefused, wayOnIn } from "./desk/wayon.js";
import { toast } from "./dialog.js";
import { plainGrid } from "./diff.js";
import { button, fill, h } from "./dom.js";
import { losses, rowsTouched, sayLosses, showEffects, showSummary } from "./effects.js";
import { askExportResult } from "./files/export.js";
import { clashes, count, isNumber, sentence, showCell } from "./format.js";
import { changing, now } from "./state.js";
import { allSent } from "./table/edits.js";
import { stopUndoAt } from "./table/undo.js";

/** @param {string} view */
const selectAll = (view) => `SELECT * FROM "${view.replaceAll('"', '""')}"`;

/**
 * Makes the button that copies all of a result. A browser allows that only just after a press, so rows that take long to read are kept for the next.
 * @param {SQLResult} shown
 * @param {string} sql a script that only reads
 */
function copyButton(shown, sql) {
  const isCutShort = shown.more || shown.rows.some((row) => row.some((cell) => cell?.endsWith("…")));
  let whole = isCutShort ? undefined : shown;
  return button("Copy", async () => {
    const { columns, rows } = (whole ??= await call("sql-whole", { sql }));
    await copyBlock([columns?.map((c) => c.name) ?? [], ...rows], columns?.map((c) => c.type) ?? []);
    toast("good", `Copied ${count(rows.length, "row")}, with the headings. Paste them into a spreadsheet.`);
  }, "small");
}

/**
 * @param {SQLResult} result
 * @param {string} sql
 * @param {AbortSignal} signal
 */
function showRows(result, sql, signal) {
  const { columns, rows, more, results, effects } = result;
  const stem = now.views.find((view) => sql === selectAll(view)) ?? "result";
  if (!columns) return null;
  const total = h("small", {}, more ? `The first ${rows.length} rows${effects ? "" : ". Counting the rest…"}` : count(rows.length, "row"));
  if (more && !effects) call("sql-count", { sql }, signal).then((n) => fill(total, `The first ${rows.length} of ${n < 0 ? "too many rows to count" : count(n, "row")}`));
  const actions = !effects && [copyButton(result, sql), results === 1 && button("Download…", () => askExportResult(sql, stem), "small")];
  const body = h("tbody", {}, rows.map((row) => h("tr", {}, row.map((cell, i) => h("td", isNumber(columns[i].type) ? "number" : "", h("div", {}, showCell(cell, columns[i].type)))))));
  return h("section", "diff", plainGrid(columns, body, false), h("footer", "row", total, h("span", "spacer"), actions));
}

/**
 * Says in brief what a script changes, as in "3 rows".
 * @param {Effects} effects
 */
function changed(effects) {
  const rows = rowsTouched(effects);
  const designed = effects.views.length > 0 || effects.tables.some((t) => t.change !== "changed" || t.schema?.length);
  if (!designed) return rows > 0 ? count(rows, "row") : "no rows";
  return rows > 0 ? `the survey's design and ${count(rows, "row")}` : "the survey's design";
}

/** @param {Effects} effects */
function clashesLeft({ clashes_before: before, clashes_after: after }) {
  return before + after > 0 && ` Of ${clashes(before)}, it leaves ${after}.`;
}

/** @param {unknown} error */
function problem(error) {
  const refusal = wayOnIn(error);
  return refusal ? showRefused({ refused: [refusal], refused_count: 1 }) : h("p", { className: "problem", role: "alert" }, sentence(error));
}

/**
 * @param {string} script
 * @param {AbortSignal} signal
 */
export function sqlBox(script, signal) {
  const input = h("textarea", { className: "sql", rows: 6, spellcheck: false, value: script, "aria-label": "SQL", placeholder: "SELECT * FROM sites LIMIT 10" });
  const output = h("div", { className: "stack", "aria-live": "polite" });
  const next = latest(signal);
  const stop = button("Stop", () => withdraw("Stopped."));
  /** Whether the output is, or is about to be, an offer to save the script as it was. */
  let offering = false;

  /** @param {string} why */
  function withdraw(why) {
    next();
    offering = false;
    fill(output, h("p", "muted", why));
  }

  /** @param {Child} [warning] goes above the result */
  async function run(warning) {
    const sql = input.value;
    const running = next();
    offering = true;
    fill(output, h("div", "row", h("span", "muted", "Running…"), stop));
    try {
      await allSent();
      const result = await call("sql", { sql }, running);
      offering = result.effects !== null;
      fill(output, warning, result.note && h("p", "callout", result.note), showRefused(result), result.effects && offer(sql, result.effects), showRows(result, sql, running));
    } catch (error) {
      if (wasAborted(error)) return;
      offering = false;
      fill(output, warning, problem(error));
    }
  }

  /**
   * @param {string} sql
   * @param {Effects} effects
   */
  function offer(sql, effects) {
    const saver = sayLosses(button("", () => save(sql, effects.seen)), effects, "Save the change", "Save");
    const said = h("span", {}, `This would change ${changed(effects)}.`, clashesLeft(effects), " Nothing is saved yet.");
    return [h("div", "callout row", said, h("span", "spacer"), saver), showEffects(effects)];
  }

  /**
   * @param {string} sql
   * @param {string} seen
   */
  async function save(sql, seen) {
    withdraw("Saving…");
    try {
      const result = await changing(call("sql", { sql, seen }));
      stopUndoAt("the SQL script");
      const { effects } = result;
      const lost = effects && losses(effects);
      fill(output, effects && [h("p", {}, `Changed ${changed(effects)}${lost && `, deleting ${lost}`}.`), showSummary(effects)], showRefused(result), showRows(result, sql, signal));
    } catch (error) {
      if (kindOf(error) === "stale" && input.value === sql) await run(problem(error));
      else fill(output, problem(error));
    }
  }

  input.addEventListener("input", () => offering && withdraw("The script has changed. Run it again to see what it would do."));
  input.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) run();
  };
  const element = h("div", "stack", input, h("div", "row", button("Run", () => void run()), h("small", {}, "or Ctrl+Enter. The dialect is SQLite's.")), output);
  return { element, input, run };
}

/** @type {ViewMaker} */
export function sqlView(params, signal) {
  const view = params.get("view");
  const box = sqlBox(view ? selectAll(view) : sessionStorage.getItem("sql") ?? "", signal);
  box.input.oninput = () => now.has_readers || sessionStorage.setItem("sql", box.input.value);
  if (view) box.run();
  return { element: h("section", "page", h("div", "toolbar", h("h1", {}, "SQL")), box.element) };
}
