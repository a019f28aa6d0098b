// The control for typing one column's value. Every value is typed as plain text, and only the program reads it:
// a browser's date and number controls make another value of the keys, differently in each language.
import { fileField } from "../attached/attach.js";
import { h, select } from "../dom.js";
import { isSealed, isText, plainType } from "../format.js";
import { undoWay } from "./keys.js";

/**
 * @param {string} type
 * @returns {string}
 */
export function hintFor(type) {
  const [, group, plain] = /^PRIVATE\((\w+)(?:, (.+))?\)$/.exec(type) ?? [];
  if (group) return `${hintFor(plain ?? "TEXT")}. Only the readers of ${group} can see it`;
  const [, name, size, scale] = /^(\w+)(?:\((\d+)(?:,(\d+))?\))?/.exec(type) ?? [];
  return {
    INTEGER: "A whole number", COUNTER: "A tally: a whole number", REAL: "A number, such as 3.5", DECIMAL: `A number with up to ${scale ?? 0} decimals`,
    VARCHAR: `Text, up to ${size} characters`, BOOLEAN: "Yes or no", DATE: "A date, such as 2026-03-01", JSON: "JSON", UUID: "A UUID",
    FILE: "A photo or another file: drop it here, or paste it. ",
    BLOB: "Bytes, in hexadecimal", TIMESTAMP: "Such as 2026-03-01 14:30+02:00; UTC without an offset",
  }[name] ?? "Text";
}

/**
 * Reports whether a key belongs to an input method, where Enter, Esc and the arrows choose among its words.
 * @param {KeyboardEvent} event
 */
export const isComposing = (event) => event.isComposing || event.keyCode === 229;

/**
 * @typedef {object} Field
 * @property {HTMLTextAreaElement | HTMLSelectElement} input
 * @property {HTMLElement | false} extra the box that asks for empty text, or the button that chooses a file
 * @property {(cell: Cell) => void} set
 * @property {() => Cell} value
 * @property {() => void} [breakLine]
 * @property {(event: KeyboardEvent) => boolean} [undoes]
 */

const keptPrivate = "private";

/**
 * Makes a box of text, which can be used for one cell after another. Left blank, it gives NULL, or keeps a sealed cell.
 * @param {string} type the column's
 */
export function textBox(type) {
  const input = h("textarea", { rows: 1, spellcheck: false, autocomplete: "off", autocapitalize: "off" });
  const empty = h("input", { type: "checkbox", accessKey: "e" });
  const extra = h("label", "inline", empty, "empty text, not “no value”");
  /** @type {Cell} */
  let initial = null;
  /** What the box has held since it was set, and which of those it holds now. The browser's own history runs through all cells. */
  let texts = [""];
  let current = 0;

  function adjust() {
    extra.hidden = !isText(type) || input.value !== "";
    const lines = Math.max(input.value.split("\n", 8).length, Math.ceil(input.value.length / 44));
    input.rows = Math.min(8, lines);
  }

  /**
   * Says which cell the text stands for, and leaves the text as it is.
   * @param {string} columnType
   * @param {Cell} cell
   */
  function standFor(columnType, cell) {
    type = columnType;
    initial = cell;
    if (isSealed(cell) || input.placeholder === keptPrivate) input.placeholder = isSealed(cell) ? keptPrivate : "";
    empty.checked = false;
    adjust();
  }

  /** @param {Cell} cell */
  function set(cell) {
    const isYesOrNo = plainType(type) === "BOOLEAN" && (cell === "1" || cell === "0");
    input.value = isYesOrNo ? ["no", "yes"][Number(cell)] : isSealed(cell) ? "" : cell ?? "";
    standFor(type, cell);
    empty.checked = cell === "";
    texts = [input.value];
    current = 0;
  }

  /** @returns {Cell} */
  function value() {
    if (input.value === "" && isSealed(initial)) return initial;
    if (input.value === "") return empty.checked ? "" : null;
    // A browser turns every line end into \n.
    if (input.value === initial?.replace(/\r\n?/g, "\n")) return initial;
    return initial?.includes("\r\n") ? input.value.replaceAll("\n", "\r\n") : input.value;
  }

  /** @param {string} text takes the place of what is selected, as if it were typed */
  function insert(text) {
    input.setRangeText(text, input.selectionStart, input.selectionEnd, "end");
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /**
   * Undoes or redoes some typing if a key asks for that, and reports whether it does.
   * @param {KeyboardEvent} event
   */
  function undoes(event) {
    const way = undoWay(event);
    if (!way) return false;
    const wanted = current + (way === "undo" ? -1 : 1);
    if (texts[wanted] === undefined) return true;
    current = wanted;
    input.value = texts[current];
    input.dispatchEvent(new Event("input", { bubbles: true }));
    return true;
  }

  input.addEventListener("input", () => {
    if (input.value !== texts[current]) texts.splice(++current, Infinity, input.value);
    adjust();
  });
  input.addEventListener("beforeinput", (event) => event.inputType.startsWith("history") && event.preventDefault());
  input.addEventListener("paste", (event) => {
    // A spreadsheet ends a copied cell with a line end, which is no part of the value.
    const oneLine = /^([^\r\n]*)\r?\n$/.exec(event.clipboardData?.getData("text/plain") ?? "");
    if (!oneLine) return;
    event.preventDefault();
    insert(oneLine[1]);
  });
  return { input, extra, standFor, set, value, undoes, breakLine: () => insert("\n") };
}

/** @returns {Field} */
function yesOrNo() {
  const input = select([["", ""], ["1", "yes"], ["0", "no"]]);
  input.addEventListener("keydown", (event) => {
    const meant = { 1: "1", t: "1", y: "1", 0: "0", f: "0", n: "0", backspace: "", delete: "" }[event.key.toLowerCase()];
    if (meant === undefined || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    input.value = meant;
    input.dispatchEvent(new Event("input", { bubbles: true }));
  });
  return { input, extra: false, set: (cell) => void (input.value = cell ?? ""), value: () => input.value || null };
}

/**
 * Makes a field of a form. Enter submits the form, and Shift+Enter or Alt+Enter starts a new line.
 * @param {string} type
 * @param {Cell} initial
 * @returns {Field}
 */
export function field(type, initial) {
  const fitsChoice = type === "BOOLEAN" && [null, "0", "1"].includes(initial);
  /** @type {Field} */
  const made = fitsChoice ? yesOrNo() : type === "FILE" ? fileField() : textBox(type);
  made.set(initial);
  /** @type {HTMLElement} */
  const control = made.input;
  control.addEventListener("keydown", (event) => {
    if (made.undoes?.(event)) event.preventDefault();
    if (event.key !== "Enter" || event.shiftKey || isComposing(event)) return;
    event.preventDefault();
    if (event.altKey) return made.breakLine?.();
    const { form } = made.input;
    form?.requestSubmit(form.querySelector('button:not([type="button"])'));
  });
  // Tab selects the text, as it does in a box of one line. Otherwise an 8 typed over a 7 that was filled in would make 78.
  control.addEventListener("focus", (event) => event.relatedTarget && control instanceof HTMLTextAreaElement && control.select());
  return made;
}
