// The list of what the keys do.
import { tell } from "../dialog.js";
import { h } from "../dom.js";

const keys = [
  ["Tab, Enter, arrows", "Save the cell and move on. Shift+Tab and Shift+Enter go back"],
  ["Enter after Tabs", "Go to the next row, in the column where the Tabs began"],
  ["Ctrl+arrow", "Go to the end of a run of values, or to the next value"],
  ["Ctrl+Home, Ctrl+End", "Go to the table's first cell, or its last"],
  ["F2", "Open the cell. Alt+Enter starts a new line in it, and Esc leaves it as it was"],
  ["Shift+arrow, Ctrl+A", "Select a block, or the whole table. Tab and Enter then move within it"],
  ["Shift+Space, Ctrl+Space", "Select the row; the column"],
  ["Ctrl+C, Ctrl+X, Ctrl+V", "Copy, cut and paste, to and from a spreadsheet too"],
  ["Delete", "Give the selected cells no value"],
  ["Ctrl+D", "The same as above"],
  ["Ctrl+;", "Today's date"],
  ["Ctrl+Z, Ctrl+Y", "Undo and redo"],
  ["Ctrl+Enter", "Type new rows. After a value typed in a block, fill the block with it"],
  ["Ctrl+Delete", "Delete the row"],
  ["F8", "Go to the next value that wasn't saved"],
  ["Space", "This cell's past"],
  ["Alt+↓, Alt+↑", "Type the rows beneath this one, such as a sample's counts; go back up"],
  ["Alt+PgDn, Alt+PgUp", "Stay in the counts, and go to those of the next sample, or of the one before"],
  ["Alt+Enter", "Go to the tables of related rows"],
  ["Ctrl+F, Ctrl+K", "Search this table; find another"],
  ["Ctrl+S, Ctrl+Shift+S", "Commit; sync"],
];

/**
 * Names a key that is pressed with Ctrl. On a keyboard without Latin letters, it is the letter that others have in its place.
 * @param {KeyboardEvent} event which has no key when a browser fills in a form
 */
export const commandKey = ({ key = "", code = "" }) => (/^[ -~]+$/.test(key) ? key : code.replace("Key", "")).toLowerCase();

/**
 * Says whether a key asks to undo, to redo, or neither.
 * @param {KeyboardEvent} event
 * @returns {"undo" | "redo" | undefined}
 */
export function undoWay(event) {
  if (!(event.ctrlKey || event.metaKey) || event.altKey) return undefined;
  const key = commandKey(event);
  if (key === "z") return event.shiftKey ? "redo" : "undo";
  return key === "y" ? "redo" : undefined;
}

export function showKeys() {
  const list = h("dl", "keys", keys.map(([names, does]) => [h("dt", {}, names), h("dd", {}, does)]));
  return tell("Keys", [list, h("p", "muted", "On a Mac, ⌘ stands for Ctrl.")]);
}
