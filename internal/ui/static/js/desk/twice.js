// A key under which two people each added a row. They may be one row, written down twice, or two that need a key each.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { button, h, labelled } from "../dom.js";
import { askEffects } from "../effects.js";
import { person, visible } from "../format.js";
import { stopUndoAt } from "../table/undo.js";
import { clashCard } from "./clash.js";
import { decide, openClash, whenSeen } from "./settle.js";

/**
 * Reports whether a clash is over a cell of a row that both sides added.
 * @param {Clash} clash
 */
export const isAddedTwice = (clash) => clash.kind === "cell" && clash.absent[0];

/** @param {Clash} clash one of the row's */
async function askOtherKey(clash) {
  const boxes = clash.key.map((part) => h("input", { value: part.value, spellcheck: false, autocomplete: "off" }));
  const whose = person(clash.their_author);

  /** @param {string} [seen] */
  function make(seen) {
    if (seen) stopUndoAt("a decision");
    return call("keep-both", { filter: { parts: [{ id: clash.id, seen: clash.seen }] }, key: boxes.map((box) => box.value || null), seen });
  }
  const action = async () => askEffects({ title: "Keep both rows?", about: "This is all that would change:", effects: await make(), label: () => "Keep both rows", make });
  const body = [h("p", {}, `${person(clash.our_author)}'s row keeps its key. ${whose}'s gets this one, and the rows that they hung on it go along.`),
    clash.key.map((part, n) => labelled(visible(part.column), boxes[n]))];
  boxes.at(-1)?.setAttribute("autofocus", "");
  return ask({ title: `Give ${whose}'s row another key`, body, confirm: "Look at the result…", action });
}

/**
 * @param {Clash[]} cells those in which the two rows differ
 * @param {AbortSignal} signal
 */
export function addedTwiceCard(cells, signal) {
  const [first] = cells;
  const lines = cells.flatMap((cell) => cell.lines);
  const row = { ...first, column: "", settable: false, lines, about: "Two people each added a row with this key" };
  const oneByOne = h("details", "one-by-one", h("summary", {}, "They are one row: decide cell by cell"), h("div", "stack", cells.map((cell) => openClash(cell, signal))));
  const card = clashCard(row, (side) => side !== "base" && button("Keep only this row", () => decide(cells, { take: side }), "small"),
    [button("They are two rows: keep both…", () => askOtherKey(first), "small both"),
      h("small", "schema-line", "If you keep only one, the rows that either person hung on this key belong to that one. To keep neither, keep one and then delete it."), oneByOne]);
  return whenSeen(card, signal);
}
