// Offers the values that a foreign key can take, found by any word of their rows.
import { call, latest } from "../api.js";
import { h } from "../dom.js";
import { visible } from "../format.js";
import { findRows } from "./find.js";
import { optionList } from "./options.js";

const offered = 7;

/**
 * Makes the list that goes under an input.
 * @param {HTMLElement & {value: string}} input
 * @param {Link} link
 * @param {string} column the one that the input is for
 * @param {(parents: Reference[], title: string) => void} pick is given a reference for each of the link's columns
 */
export function picker(input, link, column, pick) {
  const next = latest();
  const { list, show: showOptions, close, takes, settle, isEntered } = optionList(`Rows of ${link.table}`, next);
  let hasExact = false;

  /**
   * @param {Row} row
   * @param {Column[]} columns
   */
  function option(row, columns) {
    const positions = link.others.map((name) => columns.findIndex((c) => c.name === name));
    const values = positions.map((i) => row.cells[i]);
    const onclick = () => {
      close();
      pick(values.map((value, n) => ({ table: link.table, key: row.key, sighting: row.sighting, title: row.title ?? "", column: link.others[n], value })), row.title || row.name);
    };
    const rest = row.cells.map((cell, i) => row.titles?.[i] ?? cell).filter((cell, i) => cell && !positions.includes(i) && !row.title?.includes(cell));
    return h("div", { role: "option", onclick }, h("span", {}, visible(row.title ?? ""), " ", h("small", {}, visible(rest.join(" · ")))),
      h("small", {}, visible(values.join(", "))));
  }

  /**
   * Shows the rows that match. Those of the text before go at once, so that none can be picked for the wrong word.
   * @param {string} text
   */
  async function offer(text) {
    close();
    showOptions([], undefined, "Searching…");
    const signal = next();
    const filters = [{ column: link.others[link.columns.indexOf(column)], op: "is", value: text }];
    // This fails if the text is no value of that column, and then there is no exact match.
    const exact = text ? await call("rows", { table: link.table, filters, limit: offered }, signal).then((page) => page.rows, () => []) : [];
    /** @type {Row | null | undefined} */
    let named = link.columns.length === 1 ? exact[0] : undefined; // one column of a longer key must not replace the others
    /** @param {RowsPage} page */
    function show(page) {
      // Rows that are listed keep their places, since the person may be moving among them.
      const first = named && !isEntered() ? [named] : exact;
      const rows = [...first, ...page.rows.filter((row) => !first.some((e) => e.key === row.key))];
      hasExact = exact.length > 0;
      const options = rows.slice(0, offered).map((row) => option(row, page.columns));
      const note = page.resume ? "Searching…" : rows.length > offered ? "There are more: type more of it" : rows.length === 0 && `Nothing like that in ${link.table}`;
      showOptions(options, named && !isEntered() ? options[0] : undefined, note);
    }
    const found = await findRows({ table: link.table, text, limit: offered + 1 }, signal, show);
    if (exact.length > 0 || !text || link.columns.length > 1 || found.rows.length === 0) return;
    named = await call("named", { table: link.table, text }, signal);
    if (named && !isEntered()) show(found);
  }

  /** Reports whether what is typed is a whole key already, so that there is nothing to look for. */
  const isWhole = () => link.columns.length === 1 && !isEntered() && (hasExact || /^\d+$/.test(input.value));

  return { list, offer, close, takes, settle, isWhole };
}

/**
 * Returns a list that is open while a form's input has the focus.
 * @param {Parameters<typeof picker>} parameters
 */
export function formPicker(...parameters) {
  const [input] = parameters;
  const { list, offer, close, takes } = picker(...parameters);
  input.addEventListener("focus", () => offer(""));
  input.addEventListener("input", () => offer(input.value));
  input.addEventListener("blur", close);
  input.addEventListener("keydown", (event) => {
    if (!takes(event)) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  }, { capture: true });
  return list;
}
