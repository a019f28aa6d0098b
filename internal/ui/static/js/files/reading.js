// The settings that say how to read a file that could be read two ways. Each stands for a flag of the import command.
import { button, h, labelled, select } from "../dom.js";
import { sentence } from "../format.js";

const proposal = /(--(?:dates (?:dmy|mdy|ymd)|decimal (?:point|comma|either)|quotes (?:standard|none)|separator tab|thousands space|missing-files skip|respelled keep|(?:skip|ignore|header-line) \d+)\b(?: +(?= ))?|--null (?:"[^\s",\\]+"|'[^\s',\\]+'|\w+$))/;

/** @type {Record<string, string>} What the page calls each flag. */
const labels = {
  dates: "Order of dates", decimal: "Decimal mark", null: "Texts that mean no value", sheet: "Sheet",
  "header-line": "Row of the headings", skip: "Rows to leave out", ignore: "Columns to leave out", separator: "Separator",
  encoding: "Encoding", quotes: "Quotation marks", verbatim: "Take cells as they stand",
  thousands: "Mark between thousands", column: "Headings and their columns", "missing-files": "Photos that have not arrived",
  update: "Add and update rows", replace: "Replace the table", key: "Key", type: "Type", files: "Folder of the photos",
  respelled: "Cells that a program may have spoilt", rejects: "File for the bad rows", lookup: "References to look up",
};

/**
 * Returns a message with the settings' names in place of the flags.
 * @param {unknown} message
 */
export const reword = (message) => sentence(message).replace(/--([a-z]+(?:-line|-files)?)/g, (flag, name) => (Object.hasOwn(labels, name) ? `“${labels[name]}”` : flag));

/** @param {string} text */
const list = (text) => text.split(",").map((item) => item.trim()).filter(Boolean);

/** @param {string} text */
function whole(text) {
  if (!/^\d*$/.test(text.trim())) throw new Error(`“${text}” is not the number of a row.`);
  return Number(text);
}

/** @param {string} text such as "name=head, _id=serial" */
function pairs(text) {
  return Object.fromEntries(list(text).map((pair) => {
    const at = pair.lastIndexOf("=");
    if (at < 0) throw new Error(`“${pair}” needs a heading, an equals sign and a column.`);
    return [pair.slice(0, at).trim(), pair.slice(at + 1).trim()];
  }));
}

/** @param {string} text such as "visit=plot,day; species=name" */
const lookups = (text) => Object.fromEntries(text.split(";").filter((item) => item.trim()).map((item) => {
  const [column, by] = item.split("=");
  if (!by) throw new Error(`“${item}” needs a column, an equals sign and the columns of its parent.`);
  return [column.trim(), list(by)];
}));

/** @param {[string, string][]} options */
const choice = (...options) => select([["", "Work it out"], ...options]);

/** @param {string} placeholder */
const text = (placeholder) => h("input", { placeholder, spellcheck: false });

/** @param {() => void} changed */
export function readingSettings(changed) {
  /** @type {{flag: string, name: string, input: HTMLInputElement | HTMLSelectElement, read?: (text: string) => unknown}[]} */
  const settings = [
    { flag: "dates", name: "dates", input: choice(["dmy", "day, month, year"], ["mdy", "month, day, year"], ["ymd", "year, month, day"]) },
    { flag: "decimal", name: "decimal", input: choice(["point", "point, as in 3.5"], ["comma", "comma, as in 3,5"], ["either", "either of them"]) },
    { flag: "thousands", name: "thousands", input: choice(["space", "a space, as in 101 205"]) },
    { flag: "null", name: "null", input: text("such as NA, -"), read: list },
    { flag: "sheet", name: "sheet", input: text("its name") },
    { flag: "header-line", name: "headerLine", input: text("its number"), read: whole },
    { flag: "skip", name: "skip", input: text("such as 2, 148"), read: (t) => list(t).map(whole) },
    { flag: "ignore", name: "ignore", input: text("headings or numbers"), read: list },
    { flag: "column", name: "columns", input: text("such as name=head"), read: pairs },
    { flag: "lookup", name: "lookups", input: text("such as visit=plot,day"), read: lookups },
    { flag: "rejects", name: "rejects", input: text("such as ~/Downloads/bad.xlsx") },
    { flag: "missing-files", name: "missingFiles", input: select([["", "Refuse the file"], ["skip", "Leave their cells as they are"]]) },
    { flag: "separator", name: "separator", input: choice([",", "comma"], [";", "semicolon"], ["\t", "tab"], ["|", "bar"]) },
    { flag: "encoding", name: "encoding", input: text("such as windows-1252") },
    { flag: "quotes", name: "quotes", input: choice(["standard", "they enclose values"], ["none", "they are part of the text"]) },
    { flag: "respelled", name: "respelled", input: select([["", "Ask"], ["keep", "Leave them as they are"]]) },
    { flag: "verbatim", name: "verbatim", input: select([["", "No"], ["yes", "Yes"]]), read: Boolean },
  ];
  const controls = settings.map(({ flag, input }) => labelled(labels[flag], input));
  const element = h("details", { className: "card", oninput: changed }, h("summary", {}, "How to read the file"), h("div", "settings", controls));

  /** @param {string} said a flag and its value */
  function answer(said) {
    const [flag, value] = said.slice(2).replace(/["']/g, "").trim().split(" ");
    const { input, read } = settings.filter((s) => s.flag === flag)[0];
    const option = input instanceof HTMLSelectElement && [...input.options].find((o) => o.value === value || o.text === value);
    return button(option && flag !== "separator" ? option.text : `${labels[flag]}: ${value}`, () => {
      const isList = Array.isArray(read?.(""));
      input.value = option ? option.value : isList && input.value ? `${input.value}, ${value}` : value;
      changed();
    }, "small answer");
  }

  return {
    element,
    value: () => Object.fromEntries(settings.map(({ name, input, read }) => [name, read ? read(input.value) : input.value])),
    /** Forgets the settings, which were for another file. */
    reset: () => settings.forEach(({ input }) => (input.value = "")),
    /**
     * Marks the settings that a message names by their flags.
     * @param {string} message
     */
    point(message) {
      settings.forEach(({ flag }, i) => element.open = controls[i].classList.toggle("wanted", message.includes(`--${flag}`)) || element.open);
    },
    /**
     * Is like reword, but makes a button of each value that the message proposes.
     * @param {unknown} message
     */
    offer: (message) => sentence(message).split(proposal).map((part, i) => (i % 2 ? answer(part) : part.replace(/--[a-z-]+/g, reword))),
  };
}
