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

const comesBack = "You can edit the file and import it later: only what you edited is taken, so colleagues' newer work is kept.";

/**
 * @param {object} o
 * @param {string} o.title
 * @param {string} o.stem the file's name, without its extension
 * @param {{table?: string, query?: string, all?: boolean}} o.what
 * @param {[string, string][]} o.formats
 * @param {string} o.hint
 */
async function askFormat({ title, stem, what, formats, hint }) {
  const format = select(formats);
  let exporting = new AbortController();
  const stop = () => exporting.abort();

  async function action() {
    exporting = new AbortController();
    await allSent();
    const name = `${stem}.${format.value}`;
    const { rows, tables, notes, address } = await call("export", { ...what, name }, exporting.signal);
    h("a", { href: address, download: name }).click();
    toast(notes ? "note" : "good", `Exported ${count(rows, "row")}${tables ? ` of ${count(tables, "table")}` : ""} to ${name}.`, notes?.map((note) => h("p", {}, reword(note))));
  }
  await ask({ title, body: labelled("Format", format, hint), confirm: "Export", action, stop });
}

/** @param {string} table */
export function askExport(table) {
  return askFormat({ title: `Export ${table}`, stem: table, what: { table }, formats: ofRows, hint: `The whole table is saved. ${comesBack}` });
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
