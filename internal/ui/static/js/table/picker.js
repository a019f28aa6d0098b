// Offers the values that a foreign key can take, found by any word of their rows.
import { call, latest } from "../api.js";
import { fill, h } from "../dom.js";
import { visible } from "../format.js";
import { isComposing } from "./field.js";
import { findRows } from "./find.js";

const offered = 7;

/**
 * Makes the list that goes under an input.
 * @param {HTMLElement & {value: string}} input
 * @param {Link} link
 * @param {string} column the one that the input is for
 * @param {(parents: Reference[], title: string) => void} pick is given a reference for each of the link's columns
 */
export function picker(input, link, column, pick) {
  const list = h("div", { className: "picker", role: "listbox", "aria-label": `Rows of ${link.table}` });
  const next = latest();
  /** @type {HTMLElement[]} */
  let options = [];
  let active = -1;
  let hasExact = false;
  /** @type {HTMLElement | undefined} The one row that the text names. The program would take it too, had the list not arrived. */
  let meant;

  function close() {
    next();
    options = [];
    active = -1;
    meant = undefined;
    fill(list);
  }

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

  const highlight = () => options.forEach((o, i) => (o.ariaSelected = String(active < 0 ? o === meant : i === active)));

  /**
   * Shows the rows that match. Those of the text before go at once, so that none can be picked for the wrong word.
   * @param {string} text
   */
  async function offer(text) {
    close();
    fill(list, h("small", {}, "Searching…"));
    const signal = next();
    const filters = [{ column: link.others[link.columns.indexOf(column)], op: "is", value: text }];
    // This fails if the text is no value of that column, and then there is no exact match.
    const exact = text ? await call("rows", { table: link.table, filters, limit: offered }, signal).then((page) => page.rows, () => []) : [];
    /** @type {Row | null | undefined} */
    let named = link.columns.length === 1 ? exact[0] : undefined; // one column of a longer key must not replace the others
    /** @param {RowsPage} page */
    function show(page) {
      // Rows that are listed keep their places, since the person may be moving among them.
      const first = named && active < 0 ? [named] : exact;
      const rows = [...first, ...page.rows.filter((row) => !first.some((e) => e.key === row.key))];
      hasExact = exact.length > 0;
      options = rows.slice(0, offered).map((row) => option(row, page.columns));
      meant = named && active < 0 ? options[0] : undefined;
      highlight();
      const note = page.resume ? "Searching…" : rows.length > offered ? "There are more: type more of it" : rows.length === 0 && `Nothing like that in ${link.table}`;
      fill(list, options, note && h("small", {}, note));
    }
    const found = await findRows({ table: link.table, text, limit: offered + 1 }, signal, show);
    if (exact.length > 0 || !text || link.columns.length > 1 || found.rows.length === 0) return;
    named = await call("named", { table: link.table, text }, signal);
    if (named && active < 0) show(found);
  }

  /**
   * Acts on a key, and reports whether that is the end of it. Tab picks a row and then moves on as usual,
   * and so does Enter unless the person went into the list.
   * @param {KeyboardEvent} event
   */
  function takes(event) {
    if (isComposing(event) || !list.hasChildNodes()) return false;
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && options.length > 0) {
      active = Math.max(0, Math.min(options.length - 1, active + step));
      highlight();
      return true;
    }
    if (event.key === "Escape") {
      close();
      return true;
    }
    if (event.key !== "Enter" && event.key !== "Tab") return false;
    const chosen = options[active];
    (chosen ?? meant)?.click();
    close();
    return Boolean(chosen) && event.key === "Enter";
  }

  /** Reports whether what is typed is a whole key already, so that there is nothing to look for. */
  const isWholeKey = () => link.columns.length === 1 && active < 0 && (hasExact || /^\d+$/.test(input.value));

  list.onmousedown = (event) => event.preventDefault(); // the input keeps the focus
  return { list, offer, close, takes, isWholeKey };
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
