// Edits one cell, in a small form over it.
import { call, Failure, kindOf } from "../api.js";
import { form } from "../dialog.js";
import { h } from "../dom.js";
import { changing } from "../state.js";
import { field } from "./field.js";
import { picker } from "./picker.js";

/**
 * Resolves once the form has closed, with the key that closed it if that should move the selection.
 * @param {HTMLElement} over the cell
 * @param {string} table
 * @param {RowsPage} page
 * @param {Row} row
 * @param {number} i the column's position
 * @param {string} [typed] a character that replaces the value
 * @returns {Promise<string>}
 */
export async function editCell(over, table, page, row, i, typed) {
  const column = page.columns[i];
  const ref = { table, key: row.key };
  let was = row.clipped?.includes(i) ? (await call("row", ref)).cells[i] : row.cells[i];
  const { input, hint, extra, set, value } = field(column.type, was);
  const link = page.parents.find((l) => l.columns.includes(column.name));
  /** @type {PromiseWithResolvers<string>} */
  const closed = Promise.withResolvers();
  const listening = new AbortController();
  let move = "ArrowDown";
  // After a warning that the cell has changed, only Enter or the button may overwrite it.
  let warned = false;

  /** @param {string} key */
  function close(key) {
    listening.abort();
    input.blur();
    box.remove();
    closed.resolve(key);
  }

  async function save() {
    try {
      if (value() !== was) await changing(call("update", { ...ref, column: column.name, was, value: value() }));
      close(move);
    } catch (error) {
      move = "ArrowDown";
      if (kindOf(error) !== "stale") throw error;
      [was, warned] = [(await call("row", ref)).cells[i], true];
      throw new Failure(`This cell was changed meanwhile, and now holds ${was === null ? "no value" : `“${was.slice(0, 200)}”`}. Save again to replace that, or press Esc to keep it.`);
    }
  }

  const list = link && picker(input, link, column.name, (values) => set(values[link.columns.indexOf(column.name)]));
  const box = form([input, list, h("small", {}, hint), extra], [h("button", "primary", "Save"), h("button", { type: "button", onclick: () => close("") }, "Cancel")], save);
  box.className = "editor";
  input.ariaLabel = `Value of ${column.name}`;
  box.onkeydown = (event) => {
    if (event.key === "Escape") close("");
    if (event.key !== "Tab" || warned || extra && !extra.hidden || column.type === "DATE") return;
    event.preventDefault();
    move = event.shiftKey ? "ArrowLeft" : "ArrowRight";
    box.requestSubmit();
  };
  addEventListener("pointerdown", (event) => {
    if (warned || event.composedPath().includes(box)) return;
    move = "";
    box.requestSubmit();
  }, { signal: listening.signal });
  addEventListener("hashchange", () => close(""), { signal: listening.signal });

  const scroller = /** @type {HTMLElement} */ (over.closest(".scroller"));
  scroller.append(box);
  box.style.top = `${over.offsetTop - 4}px`;
  box.style.left = `${Math.max(scroller.scrollLeft, Math.min(over.offsetLeft - 4, scroller.scrollLeft + scroller.clientWidth - box.offsetWidth - 8))}px`;
  input.focus();
  box.scrollIntoView({ block: "nearest" });
  if (input instanceof HTMLSelectElement || column.type === "DATE") return closed.promise;
  if (typed === undefined) input.select();
  else {
    input.value = typed;
    input.dispatchEvent(new Event("input"));
  }
  return closed.promise;
}
