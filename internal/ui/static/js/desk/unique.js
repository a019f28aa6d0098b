// A value that must be unique, and that each side gave to another row. Each of those rows has a clash, and one answer settles all.
import { button, h } from "../dom.js";
import { visible } from "../format.js";
import { clashCard, spellKey } from "./clash.js";
import { askValue, keepButton, whenSeen } from "./settle.js";

/**
 * Returns what is the same for the clashes over one such value, or nothing for any other clash.
 * @param {Clash} clash
 */
export function sharedValue({ kind, settable, source, table, column, lines, revised, overtaken }) {
  if (kind !== "unique" || !settable || revised || overtaken) return undefined;
  const [base, ...sides] = lines[0].sides;
  const given = sides.filter((value) => value !== base && value !== null);
  return given.length === 1 ? JSON.stringify([source, table, column, given[0]]) : undefined;
}

/** @param {Clash} clash */
const rowName = (clash) => (clash.title ? `${clash.title} (${spellKey(clash.key)})` : spellKey(clash.key));

/**
 * @param {Clash[]} rows
 * @param {AbortSignal} signal
 */
export function sharedValueCard(rows, signal) {
  const lines = rows.map((clash) => ({ ...clash.lines[0], column: rowName(clash), absent: clash.absent }));
  const absent = rows[0].absent.map((_, n) => rows.every((clash) => clash.absent[n]));
  const all = { ...rows[0], key: [], title: "", settable: false, lines, absent };
  const others = rows.map((clash) => button(`Give ${visible(rowName(clash))} another value…`, () => askValue(clash), "small quiet"));
  return whenSeen(clashCard(all, (side) => keepButton(rows, side), h("div", "row", others)), signal);
}
