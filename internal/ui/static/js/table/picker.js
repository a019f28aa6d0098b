// Offers the values that a foreign key can take, found by any word of their rows.
import { call, latest } from "../api.js";
import { fill, h } from "../dom.js";
import { visible } from "../format.js";
import { findRows } from "./find.js";

const offered = 7;

/**
 * Returns the list that goes under an input.
 * @param {HTMLElement & {value: string}} input
 * @param {Link} link
 * @param {(values: Cell[]) => void} pick is given a value for each of the link's columns
 * @param {string} column the one that the input is for
 */
export function picker(input, link, column, pick) {
  const list = h("div", { className: "picker", role: "listbox", "aria-label": `Rows of ${link.table}` });
  const next = latest();
  /** @type {HTMLElement[]} */
  let options = [];
  let active = -1;

  function close() {
    next();
    [options, active] = [[], -1];
    fill(list);
  }

  /**
   * @param {Row} row
   * @param {Column[]} columns
   */
  function option(row, columns) {
    const positions = link.others.map((name) => columns.findIndex((c) => c.name === name));
    const onclick = async () => {
      close();
      const whole = positions.some((i) => row.clipped?.includes(i)) ? await call("row", { table: link.table, key: row.key }) : row;
      pick(positions.map((i) => whole.cells[i]));
    };
    const rest = row.cells.map((cell, i) => row.titles?.[i] ?? cell).filter((cell, i) => cell && !positions.includes(i) && !row.title?.includes(cell));
    return h("div", { role: "option", onclick }, h("span", {}, visible(row.title ?? ""), " ", h("small", {}, visible(rest.join(" · ")))),
      h("small", {}, visible(positions.map((i) => row.cells[i]).join(", "))));
  }

  /** @param {string} text */
  async function offer(text) {
    const signal = next();
    const filters = [{ column: link.others[link.columns.indexOf(column)], op: "is", value: text }];
    // This fails if the text is no value of that column, and then there is no exact match.
    const exact = text ? await call("rows", { table: link.table, filters, limit: offered }, signal).then((page) => page.rows, () => []) : [];
    await findRows({ table: link.table, text, limit: offered }, signal, (page) => {
      const rows = [...exact, ...page.rows.filter((row) => !exact.some((e) => e.key === row.key))].slice(0, offered);
      [options, active] = [rows.map((row) => option(row, page.columns)), -1];
      fill(list, options, (page.resume || rows.length === 0) && h("small", {}, page.resume ? "Searching…" : `Nothing like that in ${link.table}`));
    });
  }

  input.addEventListener("focus", () => offer(""));
  input.addEventListener("input", () => offer(input.value));
  input.addEventListener("blur", close);
  input.addEventListener("keydown", (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && options.length > 0) {
      active = Math.max(0, Math.min(options.length - 1, active + step));
      options.forEach((o, i) => (o.ariaSelected = String(i === active)));
    } else if (event.key === "Enter" && active >= 0) {
      options[active].click();
    } else return;
    event.preventDefault();
    event.stopImmediatePropagation();
  }, { capture: true });
  list.onmousedown = (event) => event.preventDefault(); // the input keeps the focus
  return list;
}
