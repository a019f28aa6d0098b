// Undo and redo, for each table. Taking back a step is one more step in the queue, so it keeps its place among the keys,
// and it is refused as any edit is if a cell has been changed from elsewhere since.
import { enqueue, forget, isAddition, refused, toggleRefused } from "./edits.js";

/** How many steps of a table are kept. */
const remembered = 500;

/** @type {Map<string, {undo: Edit[][], redo: Edit[][]}>} */
const stacks = new Map();

/** @param {string} table */
function stacksOf(table) {
  const found = stacks.get(table) ?? { undo: [], redo: [] };
  stacks.set(table, found);
  return found;
}

/**
 * Notes a step that can be undone.
 * @param {Edit[]} step
 */
export function remember(step) {
  const { undo, redo } = stacksOf(step[0].table);
  if (undo.push(step) > remembered) undo.shift();
  redo.length = 0;
}

/**
 * Saves edits of different rows of one table, as one step to undo. It resolves to whether they were saved.
 * @param {Edit[]} step
 */
export function save(...step) {
  remember(step);
  return enqueue(step);
}

/**
 * Drops some refused edits, as one step to undo in each of their tables.
 * @param {Edit[]} entries
 */
export function discard(...entries) {
  for (const some of Map.groupBy(entries, (entry) => entry.table).values()) {
    remember(some.map((entry) => ({ table: entry.table, columns: entry.columns, row: entry.row, kind: entry.kind === "add" ? "remove" : "set", cells: [], problem: "", toggled: [entry] })));
  }
  forget(...entries);
}

/** What was last done to the tables that Undo can't take back. */
let barrier = "";

/**
 * Forgets all steps, after a deed that Undo can't take back. To pass over it would undo what the person didn't mean.
 * @param {string} deed as in "the import"
 */
export function stopUndoAt(deed) {
  stacks.clear();
  barrier = deed;
}

/** Says what stands in the way of undoing more, if anything does. */
export const whyNoUndo = () => barrier && `Ctrl+Z can't take back ${barrier}, or anything before it. See Changes and History.`;

/**
 * Returns the rows that an undo, a redo or a correction may yet change.
 * @param {string} table
 * @returns {Edit[]} an edit of each, the latest last
 */
export function rememberedEdits(table) {
  const { undo, redo } = stacksOf(table);
  return [...redo.flat(), ...undo.flat(), ...refused.filter((edit) => edit.table === table).flatMap((edit) => edit.block ?? edit)];
}

/**
 * Returns what takes a cell's edit back. An addition is taken away again, since to set the count would clash with colleagues' additions.
 * @param {Edit} edit
 * @param {EditedCell} cell
 * @param {Cell} before
 * @param {Cell} after
 */
const reversal = (edit, cell, before, after) => (isAddition(edit, cell) && before !== null ? `+${BigInt(before) - BigInt(after ?? 0)}` : before);

/**
 * Returns the edit that takes another back. That one may still wait, so this is filled in when its own turn comes.
 * @param {Edit} done
 * @returns {Edit}
 */
function inverse(done) {
  const kind = /** @type {const} */ ({ set: "set", add: "remove", remove: "add" })[done.kind];
  /** @type {Edit} */
  const edit = { table: done.table, columns: done.columns, row: done.row, kind, cells: [], problem: "", exact: true, fill };

  function fill() {
    const { saved } = done;
    // The list of refused edits goes back too: one that was refused leaves it, and those that it corrected return.
    const entry = done.refusedWith ?? done;
    edit.toggled = [...(done.toggled ?? []), ...(refused.includes(entry) ? [entry] : [])];
    edit.toggled.forEach(toggleRefused);
    if (!saved) return false;
    // A row that a redo has added again is a new one to the program.
    if (done.kind === "set" && saved.life !== done.row?.life) edit.aim = done.row?.life?.aim;
    else if (done.kind === "set" && saved.key === done.row?.key) edit.aim = saved.aim;
    if (done.kind === "add") Object.assign(edit, { kind: "remove", seen: saved.seen });
    else if (done.kind === "remove") edit.cells = saved.before.map((value, position) => ({ position, value, parent: saved.referred?.[position] }));
    else edit.cells = done.cells.map((cell, n) => ({
      position: cell.position, value: reversal(done, cell, saved.before[n], saved.after[n]), was: saved.after[n], parent: saved.referred?.[cell.position],
    }));
    return true;
  }
  return edit;
}

/**
 * Returns the edits that takeBack would take back.
 * @param {string} table
 * @param {"undo" | "redo"} way
 */
export const nextToTakeBack = (table, way) => stacksOf(table)[way].at(-1) ?? [];

/**
 * Takes back a table's last step, or the last undo, and returns the edits that it takes back.
 * @param {string} table
 * @param {"undo" | "redo"} way
 */
export function takeBack(table, way) {
  const both = stacksOf(table);
  const done = both[way].pop();
  if (!done) return [];
  const inverses = done.map(inverse).reverse();
  both[way === "undo" ? "redo" : "undo"].push(inverses);
  enqueue(inverses);
  return done;
}
