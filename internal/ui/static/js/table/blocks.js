// What is done to several cells at once: copying, pasting, clearing and filling. Each is one step to undo.
import { call } from "../api.js";
import { Refusal } from "../refusal.js";
import { count, isNumber, isText, number } from "../format.js";
import { editsOf, latestCell } from "./edits.js";

/** The most rows that are changed at once. */
export const mostRows = 2000;

/** @typedef {{top: number, bottom: number, left: number, right: number}} Range its edges are part of it */

/**
 * @param {number} first
 * @param {number} last
 */
const from = (first, last) => Array.from({ length: last - first + 1 }, (_, n) => first + n);

/**
 * Returns the values of a range. They have to be waited for if the grid has only the start of some.
 * @param {string} table
 * @param {Row[]} rows
 * @param {Range} range
 * @returns {Cell[][] | Promise<Cell[][]>}
 */
export function valuesOf(table, rows, { top, bottom, left, right }) {
  const picked = rows.slice(top, bottom + 1);
  const block = picked.map((row) => {
    const edits = editsOf(row);
    return from(left, right).map((position) => latestCell(row, position, edits));
  });
  if (block.some((cells) => cells.some((cell) => cell.adds))) throw new Refusal("An addition to one of those counts isn't saved yet. Try again once it is.");
  if (!block.some((cells) => cells.some((cell) => cell.clipped))) return block.map((cells) => cells.map((cell) => cell.value));
  return Promise.all(block.map(async (cells, r) => {
    const whole = cells.some((cell) => cell.clipped) ? await call("row", { table, key: picked[r].key }) : undefined;
    return cells.map((cell, c) => (whole && cell.clipped ? whole.cells[left + c] : cell.value));
  }));
}

/**
 * Lays a block over the columns, and returns each row's cells. A first row of column names says where its cells go.
 * @param {Cell[][]} block
 * @param {Column[]} columns
 * @param {number} left
 * @returns {EditedCell[][]}
 */
export function layOut(block, columns, left) {
  const named = block[0].map((cell) => columns.findIndex((column) => column.name.toLowerCase() === cell?.trim().toLowerCase()));
  const isHeaded = block.length > 1 && !named.includes(-1) && new Set(named).size === named.length && (named.length > 1 || named[0] === left);
  if (isHeaded && named.length === 1 && isText(columns[left].type)) {
    throw new Refusal(`Nothing was pasted: “${block[0][0]}” may be the column's name, or its first value. Copy the cells below that one, and type it if it is a value.`);
  }
  const rows = isHeaded ? block.slice(1) : block;
  if (rows.length > mostRows) throw new Refusal(`Nothing was pasted: that is ${count(rows.length, "row")}, and the most is ${number(mostRows)}. Import takes a file of any size.`);
  const width = rows.reduce((most, row) => Math.max(most, row.length), 0);
  const positions = isHeaded ? named : from(left, columns.length - 1);
  if (width > positions.length) throw new Refusal(`Nothing was pasted: the block is ${count(width, "column")} wide, and there is room for ${positions.length}.`);
  return rows.map((row) => row.map((value, n) => ({ position: positions[n], value })));
}

/**
 * Refuses a block that can be read in two ways, though each of its cells has only one reading.
 * @param {EditedCell[][]} block
 * @param {Column[]} columns
 */
export function refuseDoubtful(block, columns) {
  const numbers = block.flat().filter(({ position }) => isNumber(columns[position].type)).map(({ value }) => value?.trim() ?? "");
  const continental = numbers.find((text) => /,(\d{1,2}|\d{4,})$|^[+-]?0?,\d+$|\d{4},\d+$|\.\d{3}[,.]\d+$/.test(text));
  const point = numbers.find((text) => /^[+-]?[1-9]\d{0,2}\.\d{3}$/.test(text));
  if (continental && point) throw new Refusal(`Nothing was pasted: beside ${continental}, ${point} may mean ${point.replace(".", "")}. Take out the marks between thousands, and copy it again.`);
}

/**
 * Returns the cells that give all of a range's rows the same values. A single value goes in every column.
 * @param {Cell[]} values
 * @param {Range} range
 * @returns {EditedCell[][]}
 */
export function repeat(values, { top, bottom, left, right }) {
  return from(top, bottom).map(() => from(left, right).map((position) => ({ position, value: values[(position - left) % values.length] })));
}

/**
 * Returns the edits that put a block into rows, from one of them down.
 * @param {string} table
 * @param {RowsPage} page
 * @param {number} top
 * @param {EditedCell[][]} block
 * @returns {Edit[]}
 */
export function overwriting(table, { rows, columns }, top, block) {
  const room = rows.length - top;
  if (block.length > room) {
    throw new Refusal(`Nothing was pasted: the block has ${count(block.length, "row")}, and there is room for ${number(room)} before the table ends. To add rows, paste into the blank one at the foot.`);
  }
  return block.map((cells, n) => ({ table, columns, row: rows[top + n], kind: "set", cells, problem: "" }));
}
