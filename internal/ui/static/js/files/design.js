// The key and the column types of a table that an import is to make.
import { button, fill, h, select } from "../dom.js";
import { sentence, visible } from "../format.js";

/** @type {[string, string][]} */
const types = [
  ["TEXT", "Text"], ["INTEGER", "Whole number"], ["REAL", "Number"], ["DATE", "Date"], ["TIMESTAMP", "Date and time"], ["BOOLEAN", "Yes or no"],
  ["COUNTER", "Tally that adds up"], ["UUID", "UUID"], ["FILE", "Photo or other file"],
];

const proposal = /--type ((?:"[^"\\]+"|\p{L}+)=[A-Z]+)/u;

/** @param {() => void} changed */
export function tableDesign(changed) {
  const element = h("section", { className: "card", hidden: true });
  /** @type {Set<string>} */
  const key = new Set();
  /** @type {Map<string, string>} */
  const chosen = new Map();

  /** @type {Map<string, HTMLSelectElement>} The choice of each column's type. They stay from one preview to the next, with the focus. */
  const kinds = new Map();

  /** @param {Column} column */
  function control({ name }) {
    const inKey = h("input", { type: "checkbox", checked: key.has(name), "aria-label": `${name} is part of the key` });
    inKey.onchange = () => (inKey.checked ? key.add(name) : key.delete(name), changed());
    const kind = select(types);
    kinds.set(name, kind);
    kind.ariaLabel = `Type of ${name}`;
    kind.onchange = () => (chosen.set(name, kind.value), changed());
    return h("div", "labelled", h("span", "caption row", visible(name), h("span", "spacer"), h("label", "inline", inKey, "Key")), kind);
  }

  /** @param {Column[]} columns */
  function draw(columns) {
    kinds.clear();
    fill(element, h("b", {}, "The new table's columns"),
      h("p", "muted", "Tick the columns that tell one row from another, such as an ID. With a key, an edited spreadsheet can update its rows later."),
      h("div", "settings", columns.map(control)));
  }

  /** @param {string} said a column, as a shell would take it, and its type */
  function answer(said) {
    const [word, type] = said.split(/=(?=[A-Z]+$)/);
    const name = word.replace(/^"|"$/g, "");
    return button(`${visible(name)} is ${new Map(types).get(type)?.toLowerCase() ?? type}`, () => (chosen.set(name, type), changed()), "small answer");
  }

  return {
    element,
    value: () => ({ key: [...key], types: Object.fromEntries(chosen) }),
    /**
     * Words a message with a button for each type that it proposes. No column is shown until a preview has succeeded.
     * @param {unknown} message
     * @param {(part: string) => Child} rest words its other parts
     */
    offer: (message, rest) => sentence(message).split(proposal).map((part, i) => (i % 2 ? answer(part) : rest(part))),
    reset() {
      key.clear();
      chosen.clear();
      kinds.clear();
      element.hidden = true;
    },
    /** @param {Column[]} columns as the last preview had them */
    show(columns) {
      element.hidden = false;
      if (columns.length !== kinds.size || columns.some((column) => !kinds.has(column.name))) draw(columns);
      for (const { name, type } of columns) {
        const kind = /** @type {HTMLSelectElement} */ (kinds.get(name));
        if (![...kind.options].some((option) => option.value === type)) kind.add(new Option(type, type));
        kind.value = type;
      }
    },
  };
}
