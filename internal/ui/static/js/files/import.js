// Imports a spreadsheet. Every change of a setting runs the whole import as a trial, and shows what it would do.
import { Failure, kindOf, latest, post } from "../api.js";
import { toast } from "../dialog.js";
import { showPreview } from "../diff.js";
import { address, button, fill, h, labelled, select } from "../dom.js";
import { clashes, count, number, showCounts, visible } from "../format.js";
import { icon } from "../icons.js";
import { changing, now, refreshStatus } from "../state.js";
import { allSent } from "../table/edits.js";
import { stopUndoAt } from "../table/undo.js";
import { tableDesign } from "./design.js";
import { importAnswers } from "./question.js";
import { readingSettings, reword } from "./reading.js";

/** @type {ViewMaker} */
export function importView(params, signal) {
  const next = latest(signal);
  const chooser = h("input", { type: "file", accept: ".xlsx,.csv,.tsv,.txt,.jsonl,.parquet,.sqlite,.db,.gpkg", "aria-label": "File to import", onchange: chosen });
  const caption = h("b", {}, "Choose a spreadsheet, or drop it here");
  const target = select([["", "A new table"], ...now.tables.map((t) => /** @type {[string, string]} */ ([t.name, t.name]))], params.get("table") ?? "");
  const everyTable = new Option("Every table, from an export of the whole survey", "every table");
  if (now.tables.length > 0) target.add(everyTable, 1);
  /** Whether the table is still the page's own guess, which what is in the file may correct. */
  let isGuess = false;
  const name = h("input", { spellcheck: false });
  const mode = select([["update", "Add and update rows"], ["insert", "Only add rows"], ["replace", "Replace the table"]]);
  const [nameField, modeField] = [labelled("Name of the new table", name), labelled("What to do", mode)];
  const folder = h("input", { spellcheck: false, placeholder: "such as ~/Downloads/visits" });
  const folderField = labelled("Folder of the photos", folder, "The folder on this laptop where the table's paths start.");
  const reading = readingSettings(settingChanged);
  const design = tableDesign(preview);
  const answers = importAnswers(preview);
  const [verdict, rows] = [h("div", { className: "stack", "aria-live": "polite" }), h("div", "stack")];
  const rest = h("div", { className: "stack", hidden: true },
    h("div", { className: "settings", oninput: settingChanged }, labelled("Import into", target), nameField, modeField, folderField),
    answers.element, design.element, verdict, reading.element, rows);
  /** @type {File | undefined} */
  let file;

  function chosen() {
    file = chooser.files?.[0];
    if (!file) return;
    // A browser calls the second download of sites.xlsx "sites (1).xlsx".
    name.value = file.name.replace(/( \(\d+\))?\.[^.]*$/, "");
    if (!params.has("table")) target.value = now.tables.find((t) => t.name.toLowerCase() === name.value.toLowerCase())?.name ?? "";
    isGuess = !target.value;
    const isWhole = /\.gpkg$/i.test(file.name) || /\.sqlite$/i.test(file.name) && name.value.startsWith(now.name);
    if (isGuess && isWhole && now.tables.length > 0) everyTable.selected = true;
    fill(caption, visible(file.name));
    rest.hidden = false;
    reading.reset();
    design.reset();
    answers.reset();
    preview();
  }

  /** Withdraws the preview at once, with the answers that were given to it, and makes another when the typing pauses. */
  function settingChanged() {
    isGuess = false;
    answers.reset();
    const signal = withdraw();
    setTimeout(() => signal.aborted || preview(), 250);
  }

  function withdraw() {
    nameField.hidden = target.value !== "";
    modeField.hidden = target.value === "" || everyTable.selected;
    reading.element.hidden = everyTable.selected;
    if (target.value) design.reset();
    const hasFiles = now.tables.some((t) => t.files && (everyTable.selected || t.name === target.value));
    folderField.hidden = !hasFiles && !Object.values(design.value().types).includes("FILE");
    fill(verdict, h("div", "callout quiet", "Reading the file…"));
    fill(rows);
    return next();
  }

  /**
   * @param {object} options
   * @param {AbortSignal} [signal]
   * @returns {Promise<Imported>}
   */
  async function send(options, signal) {
    const body = /** @type {File} */ (file);
    // A browser refuses to read a file that was saved again after it was chosen.
    await body.slice(0, 1).arrayBuffer().catch(() => Promise.reject(new Failure("The file has changed since you chose it. Choose it again.")));
    await allSent().then(refreshStatus);
    return (await post(`import?options=${encodeURIComponent(JSON.stringify(options))}`, body, signal)).json();
  }

  /** @param {object} options those that the preview had, with its seen */
  async function load(options) {
    const done = await changing(send(options)).catch((error) => {
      answers.reset(); // they were about the tables as they were
      preview();
      throw new Failure(reword(error), kindOf(error));
    });
    stopUndoAt("the import");
    location.hash = done.conflicts > 0 ? address("review") : done.table ? address("table", { name: done.table }) : address("changes");
    toast(done.conflicts > 0 ? "note" : "good", `Imported: ${number(done.added)} added, ${number(done.changed)} changed, ${number(done.deleted)} deleted.`,
      done.rejected !== undefined && ` The file that you named has the ${count(done.rejected, "bad row")}.`,
      done.conflicts > 0 && ` Now settle ${clashes(done.conflicts)} between the file (“Incoming”) and newer work.`);
  }

  /**
   * @param {Imported} trial
   * @param {object} options
   */
  function showVerdict(trial, options) {
    const idle = !trial.created_columns && !trial.rejected && trial.added + trial.changed + trial.deleted + trial.conflicts === 0;
    const label = trial.deleted > 0 ? `Import, and delete ${count(trial.deleted, "row")}` : "Import";
    const importer = button(label, () => load({ ...options, seen: trial.seen }), trial.deleted > 0 ? "danger" : "primary");
    fill(verdict,
      trial.notes?.map((note) => h("p", "callout question", reading.offer(note))),
      trial.rejected ? h("div", "callout", `It leaves out ${count(trial.rejected, "bad row")}, such as:`, trial.rejected_rows?.map((why) => h("div", {}, reword(why)))) : false,
      h("div", "callout row", trial.table && h("b", {}, `The file has ${count(trial.rows, "row")}.`), showCounts(trial),
        trial.conflicts > 0 && h("span", "chip deleted", `${clashes(trial.conflicts)} with newer work`),
        h("span", {}, idle ? "It would change nothing." : "Nothing is saved yet."), h("span", "spacer"), !idle && importer),
      answers.showKept(trial));
  }

  /** @returns {Promise<void>} */
  async function preview() {
    const signal = withdraw();
    try {
      if (!target.value && now.tables.some((t) => t.name.toLowerCase() === name.value.trim().toLowerCase())) throw new Error(`There is a table ${name.value} already.`);
      const options = everyTable.selected ? { all: true, name: file?.name, mode: "replace", files: folder.value, answers: answers.value() } : {
        table: target.value || name.value.trim(), name: file?.name, mode: target.value ? mode.value : "insert",
        ...reading.value(), ...design.value(), files: folder.value, answers: answers.value(),
      };
      const trial = await send(options, signal);
      signal.throwIfAborted();
      if (isGuess && trial.like) {
        target.value = trial.like;
        isGuess = false;
        return await preview();
      }
      reading.point("");
      if (trial.created_columns) design.show(trial.preview?.[0].columns ?? []);
      showVerdict(trial, options);
      fill(rows, showPreview(trial.preview));
    } catch (error) {
      if (signal.aborted) return;
      const question = error instanceof Failure && error.question;
      reading.point(String(error));
      fill(verdict, question ? answers.showQuestion(question) : h("p", { className: "problem", role: "alert" }, design.offer(error, reading.offer)));
      if (/there are (more than )?\d+ problems/.test(String(error))) reading.point(`${error} --rejects`);
    }
  }

  chooser.onclick = () => void (chooser.value = ""); // so that the same file can be chosen again
  const element = h("section", "page",
    h("div", "toolbar", h("h1", {}, now.tables.length > 0 ? "Import" : "Start with a spreadsheet")),
    h("div", "drop", chooser, icon("import"), caption, h("small", {}, "Excel, CSV, TSV, Parquet, JSON Lines or SQLite. You see what it changes before anything is saved.")), rest);
  return { element };
}
