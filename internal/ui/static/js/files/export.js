// Saves a table, a query's rows or the whole survey as a file.
import { call } from "../api.js";
import { ask, toast } from "../dialog.js";
import { h, labelled, select } from "../dom.js";
import { count } from "../format.js";
import { now } from "../state.js";
import { allSent } from "../table/edits.js";
import { reword } from "./reading.js";

/** @type {[string, string][]} */
const ofRows = [["xlsx", "Excel (.xlsx)"], ["csv", "CSV"], ["tsv", "TSV"], ["parquet", "Parquet"], ["jsonl", "JSON Lines"], ["sqlite", "SQLite"]];

const withFiles = "With the photos and other files, in a zip";
const withPrivate = "With the private values, which anybody who gets the file can then read";
/** @param {string} note */
const byLabels = (note) => note.replace("--files", `“${withFiles}”`).replace("--reveal", "“With the private values”");
const comesBack = "You can edit the file and import it later: only what you edited is taken, so colleagues' newer work is kept.";

/**
 * @param {object} o
 * @param {string} o.title
 * @param {string} o.stem the file's name, without its extension
 * @param {{table?: string, query?: string, all?: boolean}} o.what
 * @param {[string, string][]} o.formats
 * @param {string} o.hint
 * @param {Search} [o.search] one of that table, whose rows may be saved by themselves
 */
async function askFormat({ title, stem, what, formats, hint, search }) {
  const format = select(formats);
  const extent = select([["found", "Only the rows that were found"], ["all", "The whole table"]], search ? "found" : "all");
  const [files, plain] = [h("input", { type: "checkbox" }), h("input", { type: "checkbox" })];
  const reveal = h("input", { type: "checkbox" });
  const hasFiles = now.tables.some((t) => t.files && (what.table ?? t.name) === t.name);
  let exporting = new AbortController();
  const stop = () => exporting.abort();

  async function action() {
    exporting = new AbortController();
    await allSent();
    const query = search && extent.value === "found" && await call("found-query", { table: stem, ...search }, exporting.signal);
    const options = { files: files.checked, plain: plain.checked, reveal: reveal.checked };
    const done = await call("export", { ...(query ? { query } : what), name: `${stem}.${format.value}`, ...options }, exporting.signal);
    const { rows, tables, notes, address, name } = done;
    h("a", { href: address, download: name }).click();
    const beside = `${tables ? ` of ${count(tables, "table")}` : ""}${done.files ? ` and ${count(done.files, "file")}` : ""}`;
    toast(notes ? "note" : "good", `Exported ${count(rows, "row")}${beside} to ${name}.`, notes?.map((note) => h("p", {}, reword(byLabels(note)))));
  }
  const body = h("div", "stack", search && labelled("Which rows", extent), labelled("Format", format, hint), hasFiles && h("label", "inline", files, withFiles),
    now.has_readers && h("label", "inline", reveal, withPrivate),
    h("label", "inline", plain, "It won't come back, so leave out the column trail_row"));
  await ask({ title, body, confirm: "Export", action, stop });
}

/**
 * @param {string} table
 * @param {Search} search
 */
export function askExport(table, search) {
  const isNarrowed = search.text.trim() !== "" || search.filters.length > 0;
  const hint = isNarrowed ? comesBack : `The whole table is saved. ${comesBack}`;
  return askFormat({ title: `Export ${table}`, stem: table, what: { table }, formats: ofRows, hint, search: isNarrowed ? search : undefined });
}

/**
 * @param {string} query
 * @param {string} stem
 */
export function askExportResult(query, stem) {
  return askFormat({ title: "Download these rows", stem, what: { query }, formats: ofRows, hint: "The query is run again, and all of its rows are saved." });
}

export function askExportAll() {
  return askFormat({
    title: "Export the whole survey", stem: now.name, what: { all: true },
    formats: [["sqlite", "SQLite, for R, pandas or any SQL program"], ["gpkg", "GeoPackage, for QGIS"]],
    hint: `Every table and view goes in one file. In a GeoPackage, columns such as longitude and latitude become points. ${comesBack}`,
  });
}
