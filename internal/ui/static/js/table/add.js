// The form that adds a row, and then more of the same kind.
import { ask, toast } from "../dialog.js";
import { button, fill, h, labelled, rowsAddress } from "../dom.js";
import { visible } from "../format.js";
import { addition, filledCells, getsID, isAutomatic, isHeading } from "./draft.js";
import { forget, keepRefused, tellTyping, watchTyping } from "./edits.js";
import { field, hintFor } from "./field.js";
import { formPicker } from "./picker.js";
import { spellCells } from "./refused.js";
import { discard, save } from "./undo.js";

/** @type {Map<string, boolean>} Whether a field is kept for the next row, where the person has said so, by table and column. */
const choices = new Map();

/**
 * Makes one column's part of the form.
 * @param {string} table
 * @param {Column} column
 * @param {Link[]} parents
 * @param {(link: Link, references: Reference[], title: string) => void} pick
 */
function control(table, column, parents, pick) {
  const { name, type } = column;
  const { input, extra, set, value } = field(type, null);
  const link = parents.find((l) => l.columns.includes(name));
  const fallback = getsID(column, parents) ? "a new ID" : column.default;
  const caption = [visible(name), column.required && !fallback && h("span", { className: "required", "aria-hidden": "true" })];
  const about = h("span");
  const problem = h("p", { className: "field-problem", role: "alert" });
  const keep = h("input", { type: "checkbox", tabIndex: -1, onchange: () => choices.set(JSON.stringify([table, name]), keep.checked) });
  // Tab goes from one value to the next, whichever of them are blank.
  if (extra) extra.querySelector("input")?.setAttribute("tabindex", "-1");
  const element = labelled(caption, input, [about, extra]);
  // The list of a reference's suggestions would lie over a message below it.
  if (link) element.prepend(problem);
  else element.append(problem);
  element.append(h("label", { className: "inline keep", title: "Keep this value for the next row (Alt+K)" }, keep, "keep"));
  if (link) element.firstChild?.after(formPicker(input, link, name, (references, title) => pick(link, references, title)));
  /** @type {string | undefined} */
  let title;
  /** @type {Reference | undefined} */
  let parent;

  /**
   * @param {string} [named] the row that the value refers to
   * @param {string} [wrong]
   */
  function say(named, wrong = "") {
    title = named;
    const hint = link ? `One of ${visible(link.table)}: type a few letters of its name` : hintFor(type);
    fill(about, title ? h("b", {}, visible(title)) : [hint, fallback && `. If blank: ${fallback}`]);
    fill(problem, visible(wrong));
    input.ariaInvalid = wrong ? "true" : null;
  }
  input.addEventListener("input", () => {
    parent = undefined;
    say();
  });
  element.onkeydown = (event) => {
    if (!event.altKey || event.code !== "KeyK") return;
    event.preventDefault();
    keep.click();
  };
  say();
  return {
    element, input, keep,
    read: () => ({ value: value(), title, parent }),
    /** @param {Omit<EditedCell, "position">} [cell] */
    show(cell) {
      set(cell?.value ?? null);
      parent = cell?.parent;
      say(cell?.title);
    },
    /** @param {string} wrong */
    blame: (wrong) => say(title, wrong),
  };
}

/**
 * Reports, for each column, whether its value stays for the next row: what the rows belong to does, but never the whole key.
 * @param {string} table
 * @param {RowsPage} page
 * @param {EditedCell[]} filled
 */
function keptAtFirst(table, { columns, parents }, filled) {
  // A further reference that may be left blank is about its own row, as a count is.
  const belongs = (/** @type {Column} */ c) => isHeading(c, parents) && (c.required || c.type === "DATE" || parents[0].columns.includes(c.name));
  const kept = columns.map((column, i) => belongs(column) || filled.some((cell) => cell.position === i));
  const lastOfKey = columns.findLastIndex((column) => column.key);
  if (lastOfKey >= 0 && columns.every((column, i) => !column.key || kept[i])) kept[lastOfKey] = false;
  return columns.map((column, i) => choices.get(JSON.stringify([table, column.name])) ?? kept[i]);
}

/**
 * @param {string} table
 * @param {RowsPage} page
 * @param {Filter[]} filters those that ask for one value fill it in
 */
export async function askNewRow(table, page, filters) {
  const { columns, parents } = page;
  const fields = columns.map((column) => control(table, column, parents, pick));
  const another = h("button", { title: "Ctrl+Enter" }, "Add, then another");
  const said = h("p", { className: "muted", role: "status" });
  const refusals = h("div", "stack");
  const controls = h("div", "fields", fields.map((f) => f.element));
  /** @type {Set<Edit>} The rows that were refused, and are neither corrected nor forgotten. */
  const unadded = new Set();
  /** @type {Cell[] | undefined} What the last row left in the form, unless one of those values has been typed again since. */
  let leftOver;
  /** Whether Esc was pressed on a row that isn't added. */
  let warned = false;
  let sent = 0;
  let added = 0;
  /** @type {Promise<unknown>} */
  let adding = Promise.resolve();

  /**
   * @param {Link} link
   * @param {Reference[]} references
   * @param {string} title
   */
  function pick(link, references, title) {
    link.columns.forEach((name, n) => fields[columns.findIndex((c) => c.name === name)].show({ value: references[n].value, title, parent: references[n] }));
    leftOver = undefined;
  }

  const read = () => fields.map((f, position) => ({ position, ...f.read() }));
  /** Reports whether the form holds nothing that was typed for a new row. */
  const isBlank = () => read().every((cell) => cell.value === null) || read().every((cell, i) => cell.value === leftOver?.[i]);

  /** @param {Edit} edit */
  function blame({ wrong, problem }) {
    const blamed = fields.filter((_, i) => wrong?.includes(columns[i].name));
    if (blamed.length === 0) throw new Error(problem);
    blamed.forEach((f, n) => f.blame(n === 0 ? problem : " "));
    blamed[0].input.focus();
    blamed[0].element.scrollIntoView({ block: "center" });
  }

  /** @param {Edit} edit */
  function showRefused(edit) {
    /** @param {(edit: Edit) => void} unlist */
    const drop = (unlist) => {
      unlist(edit);
      unadded.delete(edit);
      line.remove();
    };
    const correct = () => {
      if (!isBlank()) throw new Error("First add the row that is in the form, or clear it.");
      fields.forEach((f, i) => f.show(edit.cells[i]));
      leftOver = undefined;
      drop(forget);
      blame(edit);
    };
    /** @type {HTMLElement} */
    const line = h("div", { className: "problem stack", role: "alert" }, h("p", {}, h("b", {}, visible(`Not added: ${spellCells(edit.cells)}. `)), visible(edit.problem)),
      h("div", "row", button("Correct it", correct, "small"), button("Forget it", () => drop(discard), "small")));
    unadded.add(edit);
    refusals.append(line);
    line.scrollIntoView({ block: "nearest" });
  }

  /** Clears the form at once and adds its row behind the typing, which may go on. */
  function addAndGoOn() {
    const edit = addition(table, page, read());
    const start = fields.find((f, i) => !f.keep.checked && (!isAutomatic(columns[i], parents) || f.read().value !== null)) ?? first ?? fields[0];
    fields.filter((f) => !f.keep.checked).forEach((f) => f.show());
    start.input.focus();
    leftOver = read().map((cell) => cell.value);
    sent++;
    another.parentElement?.prepend(another); // Enter presses the first button
    fill(said, "Enter now adds a row and starts the next.");
    adding = save(edit).then(() => (edit.problem ? showRefused(edit) : fill(said, `${++added} added so far. Enter adds the next, and Esc closes the form.`)));
  }

  /** Reports whether the row was added. */
  async function addLast() {
    const edit = { ...addition(table, page, read()), inForm: true };
    await save(edit);
    if (edit.problem && !refusals.isConnected) keepRefused(edit);
    else if (edit.problem) blame(edit);
    if (edit.problem) return false;
    const key = columns.filter((c) => c.key).map((c) => c.name);
    const values = edit.row.cells.filter((_, i) => columns[i].key);
    toast("good", "The row was added", key.length > 0 ? [". ", h("a", { href: rowsAddress(table, key, values) }, "Show it")] : " at the end of the table.");
    return true;
  }

  /** @param {HTMLElement | null} submitter */
  async function action(submitter) {
    const finishing = submitter !== another;
    if (isBlank() && !(finishing && sent > 0)) throw new Error("Nothing is filled in, so there is no row to add.");
    if (!finishing) {
      addAndGoOn();
      return false;
    }
    await adding;
    if (!isBlank() && !(await addLast())) return false;
    if (unadded.size === 0) return true;
    fields.forEach((f) => f.show());
    throw new Error("A row above was not added. Correct it, or forget it.");
  }

  const filled = filledCells(page, filters);
  filled.forEach((cell) => fields[cell.position].show(cell));
  keptAtFirst(table, page, filled).forEach((kept, i) => (fields[i].keep.checked = kept));
  const first = fields.find((f, i) => f.read().value === null && !isAutomatic(columns[i], parents));
  if (first) first.input.autofocus = true;
  const hasTyping = () => !isBlank() && read().some((cell, i) => cell.value !== (filled.find((f) => f.position === i)?.value ?? null));
  const closing = new AbortController();
  watchTyping(hasTyping, closing.signal);
  controls.addEventListener("input", ({ target }) => {
    warned = false;
    if (fields.some((f, i) => f.input === target && leftOver?.[i] !== null)) leftOver = undefined;
    tellTyping();
  });
  controls.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) another.parentElement?.prepend(another);
  }, { capture: true });
  controls.addEventListener("keydown", (event) => {
    if (event.key !== "Escape" || warned || !hasTyping()) return;
    event.preventDefault();
    warned = true;
    fill(said, "This row isn't added. Press Esc again to drop it.");
  });
  await ask({ title: `Add a row to ${table}`, body: [controls, said, refusals], confirm: "Add", also: another, action });
  closing.abort();
  tellTyping();
}
