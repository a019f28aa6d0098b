// Edits one cell, in a small form over it.
import { call, Failure, kindOf } from "../api.js";
import { form } from "../dialog.js";
import { h } from "../dom.js";
import { refreshStatus } from "../state.js";
import { field } from "./field.js";
import { picker } from "./picker.js";

/**
 * Resolves once the form has closed, with the key that closed it if that should move the selection.
 * @param {HTMLElement} over the cell
 * @param {string} table
 * @param {RowsPage} page
 * @param {Row} row
 * @param {number} i the column's position
 * @param {string[]} typed keys that wait for it. It takes those that are its own, and adds any that come while it saves.
 * @returns {Promise<string>}
 */
export async function editCell(over, table, page, row, i, typed) {
  const column = page.columns[i];
  const ref = { table, key: row.key };
  let was = row.clipped?.includes(i) ? (await call("row", ref)).cells[i] : row.cells[i];
  const { input, hint, extra, set, typeIn, value } = field(column.type, was);
  const link = page.parents.find((l) => l.columns.includes(column.name));
  /** @type {PromiseWithResolvers<string>} */
  const closed = Promise.withResolvers();
  const listening = new AbortController();
  let move = "ArrowDown";
  // After a warning that the cell has changed, only Enter or the button may overwrite it.
  let warned = false;
  let saving = false;

  /** @param {string} key */
  function close(key) {
    listening.abort();
    input.blur();
    box.remove();
    closed.resolve(key);
  }

  async function save() {
    try {
      saving = true;
      if (value() !== was) Object.assign(row, { clipped: [], changed: [], titles: {} }, await call("update", { ...ref, column: column.name, was, value: value() }), { place: row.place });
      close(move);
    } catch (error) {
      [move, saving, typed.length] = ["ArrowDown", false, 0];
      if (kindOf(error) !== "stale") throw error;
      [was, warned] = [(await call("row", ref)).cells[i], true];
      throw new Failure(`This cell was changed meanwhile, and now holds ${was === null ? "no value" : `“${was.slice(0, 200)}”`}. Save again to replace that, or press Esc to keep it.`);
    } finally {
      refreshStatus();
    }
  }

  const list = link && picker(input, link, column.name, (values) => set(values[link.columns.indexOf(column.name)]));
  const box = form([input, list, h("small", {}, link ? `One of ${link.table}: type any word to find it` : hint), extra], [h("button", "primary", "Save"), h("button", { type: "button", onclick: () => close("") }, "Cancel")], save);
  box.className = "editor";
  input.ariaLabel = `Value of ${column.name}`;
  box.onkeydown = (event) => {
    if (event.key === "Escape") close("");
    if (event.key !== "Tab" || warned || extra && !extra.hidden || column.type === "DATE") return;
    event.preventDefault();
    move = event.shiftKey ? "ArrowLeft" : "ArrowRight";
    box.requestSubmit();
  };
  box.addEventListener("keydown", (event) => {
    if (!saving) return;
    event.preventDefault();
    event.stopPropagation();
    typed.push(event.key === "Tab" && event.shiftKey ? "Shift+Tab" : event.key);
  }, { capture: true });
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
  if (!(input instanceof HTMLSelectElement)) input.select();
  const end = typed.findIndex((key) => /^(Enter|Tab|Shift\+Tab)$/.test(key));
  const keys = typed.splice(0, end < 0 ? typed.length : end + 1);
  const text = keys.reduce((so, key) => (key === "Backspace" ? so.slice(0, -1) : key.length === 1 ? so + key : so), "");
  if (keys.length > 0 && typeIn(text) && end >= 0) {
    move = keys[end] === "Enter" ? "ArrowDown" : keys[end] === "Tab" ? "ArrowRight" : "ArrowLeft";
    box.requestSubmit();
  }
  return closed.promise;
}
