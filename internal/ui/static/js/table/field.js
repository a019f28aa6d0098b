// The control for typing one column's value.
import { h, select } from "../dom.js";
import { isNumber, isText } from "../format.js";

/** @param {string} type */
function hintFor(type) {
  const [, name, size, scale] = /^(\w+)(?:\((\d+)(?:,(\d+))?\))?/.exec(type) ?? [];
  return {
    INTEGER: "A whole number", COUNTER: "A tally: a whole number", REAL: "A number, such as 3.5", DECIMAL: `A number with up to ${scale ?? 0} decimals`,
    VARCHAR: `Text, up to ${size} characters`, BOOLEAN: "Yes or no", DATE: "A date", JSON: "JSON", UUID: "A UUID", BLOB: "Bytes, in hexadecimal",
    TIMESTAMP: "Such as 2026-03-01 14:30+02:00; UTC without an offset",
  }[name] ?? "Text";
}

/**
 * A control that is left blank gives NULL. Empty text has to be asked for, by the box in extra.
 * @param {string} type
 * @param {Cell} initial
 */
export function field(type, initial) {
  const input = type === "BOOLEAN" ? select([["", ""], ["1", "yes"], ["0", "no"]])
    : type === "DATE" ? h("input", { type: "date", max: "9999-12-31" })
    : isNumber(type) ? h("input", { autocomplete: "off", inputMode: "decimal" })
    : h("textarea", { rows: 1, spellcheck: false });
  const empty = h("input", { type: "checkbox" });
  const extra = isText(type) && h("label", "inline", empty, "empty text, not “no value”");
  let untouched = "";

  function adjust() {
    if (extra) extra.hidden = input.value !== "";
    if (input instanceof HTMLTextAreaElement) input.rows = Math.min(8, Math.max(input.value.split("\n", 8).length, Math.ceil(input.value.length / 44)));
  }

  /** @param {Cell} cell */
  function set(cell) {
    input.value = cell ?? "";
    [initial, untouched, empty.checked] = [cell, input.value, cell === ""];
    adjust();
  }

  /**
   * Replaces the value with what was typed before the control had the focus, and reports whether it could.
   * @param {string} text
   */
  function typeIn(text) {
    const meant = type === "BOOLEAN" ? text.replace(/^y(es?)?$/i, "1").replace(/^no?$/i, "0") : text;
    const before = input.value;
    input.value = meant;
    if (input.value !== meant) input.value = before;
    input.dispatchEvent(new Event("input"));
    return input.value === meant;
  }

  /** @returns {Cell} */
  function value() {
    if (input.validity.badInput) throw new Error("The date is incomplete.");
    if (empty.checked && input.value === "") return "";
    // A control may not hold a value exactly, as with line ends from Windows.
    if (input.value === untouched && initial !== "") return initial;
    if (input.value === "") return null;
    return initial?.includes("\r\n") ? input.value.replaceAll("\n", "\r\n") : input.value;
  }

  /** @type {HTMLElement} */
  const control = input;
  control.addEventListener("input", adjust);
  control.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    input.form?.requestSubmit();
  });
  set(initial);
  return { input, extra, hint: hintFor(type), set, typeIn, value };
}
