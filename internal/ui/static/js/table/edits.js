// What was typed into a grid and is not on disk yet. Edits are saved one step after another, behind the typing, so that
// no key ever waits for the program. A step is saved whole or not at all. One that is refused stays here until the person
// corrects or forgets it.
import { call } from "../api.js";
import { count, sentence } from "../format.js";
import { beginDeed, refreshStatus } from "../state.js";

/** @type {Edit[]} The first are being saved. */
export const waiting = [];

/** @type {Edit[]} */
export const refused = [];

/** The most problems that are shown at a time. */
export const mostProblems = 50;

const events = new EventTarget();

/** How many steps wait, or were saved after the last status was read. */
let unreported = 0;

/** @type {Promise<unknown>} */
let last = Promise.resolve();

/** @type {Promise<unknown>} */
let lastKey = Promise.resolve();
let keysWaiting = 0;

/**
 * Does what a key asked for, after all earlier keys. Those may be waiting for rows to be read.
 * @param {() => unknown} action
 */
export function inTurn(action) {
  keysWaiting++;
  const done = lastKey.then(action).finally(() => keysWaiting--);
  lastKey = done.catch(() => {});
  return done;
}

export const keysWait = () => keysWaiting > 0;

/**
 * @param {(edits: Edit[]) => void} listener is called when edits begin to wait, are saved, are refused or are forgotten
 * @param {AbortSignal} [signal]
 */
export function onEdit(listener, signal) {
  events.addEventListener("change", (event) => listener(/** @type {CustomEvent<Edit[]>} */ (event).detail), { signal });
}

/** @param {Edit[]} edits */
const tell = (edits) => events.dispatchEvent(new CustomEvent("change", { detail: edits }));

/**
 * @param {() => void} listener must hand on whatever is half typed
 * @param {AbortSignal} signal
 */
export const onFinish = (listener, signal) => events.addEventListener("finish", listener, { signal });

/**
 * Says that the person has corrected or forgotten some refused edits in the list of those, and will go on typing.
 * @param {Edit[]} edits
 */
export const tellDealtWith = (edits) => void events.dispatchEvent(new CustomEvent("dealt-with", { detail: edits }));

/**
 * @param {(edits: Edit[]) => void} listener is called by tellDealtWith, and must take the focus
 * @param {AbortSignal} signal
 */
export function onDealtWith(listener, signal) {
  events.addEventListener("dealt-with", (event) => listener(/** @type {CustomEvent<Edit[]>} */ (event).detail), { signal });
}

/** Saves the cell and the new row that are being typed, and reports whether there are edits that the status doesn't show yet. */
export function finishTyping() {
  events.dispatchEvent(new Event("finish"));
  return unreported > 0 || keysWait();
}

/** Reports whether a cell or a new row holds typing that hasn't been handed on. */
export const isHalfTyped = () => !events.dispatchEvent(new Event("idle", { cancelable: true }));

/** Reports whether something is half typed, or was typed after the last status was read. */
export const isTyping = () => unreported > 0 || keysWait() || isHalfTyped();

/**
 * @param {() => boolean} hasTyping reports whether something is half typed
 * @param {AbortSignal} signal
 */
export const watchTyping = (hasTyping, signal) => events.addEventListener("idle", (event) => hasTyping() && event.preventDefault(), { signal });

/** Says that something may have come to be half typed, or ceased to be. */
export const tellTyping = () => void events.dispatchEvent(new Event("typing"));

/**
 * @param {() => void} listener is called by tellTyping
 * @param {AbortSignal} [signal]
 */
export const onTyping = (listener, signal) => events.addEventListener("typing", listener, { signal });

/**
 * Does something after the edits of all keys so far, and before those of later ones.
 * @template T
 * @param {() => Promise<T>} work
 * @returns {Promise<T>}
 */
export function betweenEdits(work) {
  return new Promise((resolve) => inTurn(() => {
    const done = last.then(work);
    last = done.catch(() => {});
    resolve(done);
  }));
}

/** Resolves once the edits so far have been saved or refused. */
export async function editsSent() {
  while (waiting.length > 0) await last;
}

/** Resolves once every key has had its turn, and every edit has been saved or refused. */
export async function allSent() {
  while (keysWait() || waiting.length > 0) await Promise.all([lastKey, last]);
}

/**
 * Returns what the program compares a cell with before it replaces it.
 * @param {Row} row
 * @param {number} position
 */
export const asSeen = (row, position) => row.clipped?.[position] ?? row.cells[position];

/**
 * Returns the row that the person takes one for.
 * @param {Row} row
 * @returns {Aim}
 */
export const aimAt = (row) => row.former ?? { sighting: row.sighting, title: row.title };

/** @type {WeakMap<Edit, string>} For a refused edit, the sighting of what the person has since seen come into its row's place. */
const seenSince = new WeakMap();

/**
 * Notes that the person has looked at a row, so that edits are meant for the one that stands there now.
 * @param {Row} row
 */
export function lookAt(row) {
  if (aimAt(row).sighting !== row.sighting) editsOf(row).forEach((edit) => seenSince.set(edit, row.sighting));
  row.former = undefined;
}

/**
 * Returns what an edit puts in a cell, if it sets it.
 * @param {Edit} edit
 * @param {number} position
 */
export const cellOf = (edit, position) => edit.cells.find((cell) => cell.position === position);

/**
 * Reports whether a value adds to a count, as +3 does.
 * @param {Edit} edit
 * @param {EditedCell} cell
 */
export const isAddition = ({ kind, columns }, cell) => kind === "set" && addsToCount(cell, columns);

/**
 * @param {EditedCell} cell
 * @param {Column[]} columns
 */
const addsToCount = ({ position, value }, columns) => columns[position].type === "COUNTER" && /^\s*\+/.test(value ?? "");

/**
 * Reads a count or an addition, unless it is mistyped.
 * @param {Cell | undefined} value
 */
function amountOf(value) {
  const digits = /^\s*[+=]?(-?\d+)\s*$/.exec(value ?? "")?.[1];
  return digits === undefined ? undefined : BigInt(digits);
}

/**
 * Reports whether a value is a count or an addition. A bare -3 is neither, since it could be both.
 * @param {Cell | undefined} value
 */
const isClearAmount = (value) => amountOf(value) !== undefined && !/^\s*-/.test(value ?? "");

/**
 * Reports whether a value leaves a refused one in its cell to be dealt with. An addition comes on top of a count or another
 * addition, and corrects only what was mistyped. A slip corrects no addition, but one that is amended replaces itself.
 * @param {Edit} edit
 * @param {EditedCell} cell
 * @param {Edit} earlier
 */
function leavesAmount(edit, cell, earlier) {
  const before = cellOf(earlier, cell.position);
  if (!before || !isClearAmount(before.value)) return false;
  const isShown = earlier === refused.findLast((other) => other.row === edit.row && cellOf(other, cell.position));
  if (isShown && isAddition(earlier, before) && cell.amends === before.value) return false;
  return isAddition(edit, cell) || isAddition(earlier, before) && cell.value !== null && !isClearAmount(cell.value);
}

/**
 * Returns what a new row's cell holds after some typing. An addition such as +3 adds to the count that was typed there before,
 * unless it is that very text, amended.
 * @param {EditedCell[]} earlier
 * @param {EditedCell} cell
 * @param {Column[]} columns
 * @returns {EditedCell}
 */
export function addedTo(earlier, cell, columns) {
  const before = amountOf(earlier.findLast((c) => c.position === cell.position)?.value);
  if (before === undefined || !addsToCount(cell, columns) || addsToCount({ ...cell, value: cell.amends ?? null }, columns)) return cell;
  const amount = amountOf(cell.value);
  return { ...cell, value: amount === undefined ? `${before}${cell.value}` : String(before + amount) };
}

/**
 * Returns a row's edits that aren't saved, the latest last.
 * @param {Row} row
 */
export const editsOf = (row) => [refused, waiting].flatMap((edits) => edits.filter((edit) => edit.row === row));

/**
 * Reports whether a row is in the table or on its way there, and is not being taken back.
 * @param {Row} row
 */
export function stands(row) {
  const edits = editsOf(row);
  return !row.gone && edits.at(-1)?.kind !== "remove" && (Boolean(row.key) || edits.some((edit) => edit.kind === "add"));
}

/**
 * Returns the latest value that a cell was given, saved or not.
 * @param {Row} row
 * @param {number} position
 * @returns {ShownCell}
 */
export function latestCell(row, position, edits = editsOf(row)) {
  const latest = edits.findLast((edit) => cellOf(edit, position));
  const typed = latest && cellOf(latest, position);
  if (typed) return { value: typed.value, title: typed.title, parent: typed.parent, clipped: false, adds: addsToCount(typed, latest.columns) && !latest.problem };
  return { value: row.cells[position] ?? null, title: row.titles?.[position], parent: row.references?.[position], clipped: Boolean(row.clipped?.[position]) };
}

/**
 * Returns a row that isn't in the table yet.
 * @param {Column[]} columns
 * @returns {Row}
 */
export const newRow = (columns) => ({ key: "", place: "", seen: "", sighting: "", name: "", cells: columns.map(() => null), new: true });

/**
 * Returns the reference to a row above, unless that isn't in the table or has nothing to refer to.
 * @param {Source} from
 * @returns {Reference | undefined}
 */
export function sourceOf({ table, row, position, column }) {
  if (!row?.key || row.gone || row.cells[position] === null) return undefined;
  return { table, key: row.key, sighting: aimAt(row).sighting, title: row.title ?? "", column, value: row.cells[position] };
}

/**
 * Gives a new row its reference to the row above. That was typed earlier, so it has been saved or refused by now.
 * @param {Edit} edit
 */
function referAbove(edit) {
  for (const cell of edit.cells) {
    if (!cell.from) continue;
    const { table, row } = cell.from;
    cell.parent = sourceOf(cell.from);
    cell.value = cell.parent?.value ?? null;
    if (cell.parent) {
      cell.from = undefined;
      continue;
    }
    // Only a row that is yet to be added is waited for. The place of one that has gone may come to show another.
    const isAwaited = row && editsOf(row).some(({ kind }) => kind === "add");
    if (!isAwaited) cell.from = { ...cell.from, row: undefined };
    edit.problem = isAwaited ? `Its row of ${table} isn't saved. Correct that row, and this one follows. If that row is gone, say which this belongs to.` : `There was no row of ${table} above it. Say which it belongs to.`;
    edit.wrong = [...(edit.wrong ?? []), edit.columns[cell.position].name];
  }
}

/** @param {Edit[]} edits some that were refused */
export function forget(...edits) {
  const gone = new Set(edits);
  refused.splice(0, refused.length, ...refused.filter((edit) => !gone.has(edit)));
  tell(edits);
}

/**
 * Takes an edit off the list of those that were refused, or puts it back, during a step that will tell of its row.
 * @param {Edit} edit
 */
export function toggleRefused(edit) {
  const at = refused.indexOf(edit);
  if (at >= 0) refused.splice(at, 1);
  else refused.push(edit);
}

/** @param {Edit[]} edits some that have a problem, and are not in the list of those */
export function keepRefused(...edits) {
  refused.push(...edits);
  tell(edits);
}

/**
 * Saves edits of different rows of one table, after all earlier ones. It resolves to whether they were saved.
 * @param {Edit[]} step
 */
export function enqueue(step) {
  beginDeed();
  waiting.push(...step);
  unreported++;
  const sent = last.then(() => send(step));
  last = sent;
  tell(step);
  return sent;
}

/** @typedef {Map<Edit, boolean>} Strayed Refused edits whose keys may be other rows', and whether the person has looked at those. */

/** @param {Edit[]} step */
async function send(step) {
  const doubts = overlapped(step);
  const strayed = doubts.length > 0 ? await meantForOthers(doubts) : new Map();
  const due = step.filter((edit) => prepare(edit, strayed));
  const failure = step.some((edit) => edit.problem) || due.length === 0 ? "" : await request(due);
  const isRefused = Boolean(failure) || step.some((edit) => edit.problem);
  waiting.splice(0, step.length);
  if (isRefused) refuse(step.filter((edit) => edit.problem || due.includes(/** @type {RowEdit} */ (edit))), failure);
  tell(step);
  if (waiting.length === 0) refreshStatus().finally(() => unreported--);
  else unreported--;
  return !isRefused;
}

/**
 * Returns the refused edits of the rows in which a step has new typing, if those rows are no longer shown as they were.
 * @param {Edit[]} step
 */
function overlapped(step) {
  const rows = new Set(step.filter((edit) => !edit.fill && edit.aim === undefined).map((edit) => edit.row));
  return /** @type {RowEdit[]} */ (refused.filter((edit) => edit.row?.key && rows.has(edit.row) && edit.aim && edit.aim.sighting !== edit.row.sighting));
}

/**
 * Returns those of some refused edits whose keys may have gone to other rows.
 * @param {RowEdit[]} edits
 * @returns {Promise<Strayed>}
 */
async function meantForOthers(edits) {
  const rows = edits.flatMap((edit) => [edit.aim?.sighting, seenSince.get(edit) ?? edit.row.sighting].map((sighting = "") => ({ key: edit.row.key, sighting })));
  /** @type {boolean[]} */
  const known = await call("known", { table: edits[0].table, rows }).catch(() => []);
  return new Map(edits.flatMap((edit, n) => (known[2 * n] ? [] : [[edit, seenSince.has(edit) && known[2 * n + 1]]])));
}

/**
 * Asks the program to save some edits, and notes what became of each. It returns the problem, if that is with them all.
 * @param {RowEdit[]} edits
 */
async function request(edits) {
  try {
    const outcomes = await call("update", { table: edits[0].table, columns: edits[0].columns, exact: edits.every((edit) => edit.exact), rows: edits.map(asRequest) });
    if (outcomes.every(({ problem }) => !problem)) edits.forEach((edit, n) => keepOutcome(edit, outcomes[n]));
    else edits.forEach((edit, n) => noteProblem(edit, outcomes[n].problem));
  } catch (error) {
    return sentence(error);
  }
  await explainStale(edits.filter((edit) => edit.problem).slice(0, mostProblems).filter((edit) => edit.stale && edit.kind === "set"));
  return "";
}

/**
 * Lists a step that wasn't saved. Several rows make one entry, and the grid shows none of their values.
 * @param {Edit[]} step
 * @param {string} failure
 */
function refuse(step, failure) {
  const [first] = step;
  if (step.length === 1) {
    first.problem ||= failure;
    refused.push(first);
    return;
  }
  const wrong = step.filter((edit) => edit.problem).length;
  const why = failure || `${count(wrong, "row")} ${wrong === 1 ? "has" : "have"} a problem${wrong > mostProblems ? `, and these are the first ${mostProblems}` : ""}.`;
  /** @type {Edit} */
  const entry = { table: first.table, columns: first.columns, row: undefined, kind: "set", cells: [], block: step, problem: `None of the ${count(step.length, "row")} was saved. ${why}` };
  step.forEach((edit) => (edit.refusedWith = entry));
  refused.push(entry);
}

/**
 * Completes an edit now that its turn has come, and reports whether there is anything to send.
 * @param {Edit} edit
 * @param {Strayed} strayed
 * @returns {edit is RowEdit}
 */
function prepare(edit, strayed) {
  const { row } = edit;
  if (edit.fill?.() === false || !row) return false;
  if (!edit.fill && !edit.problem) takeOver(edit, row, strayed);
  if (edit.kind === "add" && !edit.exact && edit.toggled && edit.cells.every((cell) => cell.value === null)) return false; // a refused row was cleared
  referAbove(edit);
  if (edit.kind !== "add" && (!row.key || row.gone)) edit.problem = "That row is no longer in the table.";
  if (edit.kind === "set" && edit.aim === undefined) edit.aim = aimAt(row);
  if (edit.kind === "set") edit.cells.forEach((cell) => (cell.was = cell.was === undefined ? asSeen(row, cell.position) : cell.was));
  return !edit.problem;
}

/**
 * Makes an edit the correction of the refused ones that it overlaps. A refused row is refused whole, so its other cells come along.
 * @param {Edit} edit
 * @param {Row} row
 * @param {Strayed} strayed
 */
function takeOver(edit, row, strayed) {
  /** @param {Edit} entry */
  function toggle(entry) {
    toggleRefused(entry);
    edit.toggled = [...(edit.toggled ?? []), entry];
  }
  for (const earlier of refused.filter((e) => e.row === row)) {
    const others = earlier.cells.filter((cell) => !cellOf(edit, cell.position));
    if (earlier.kind !== "add" && others.length === earlier.cells.length) continue;
    if (earlier.kind !== "add" && edit.cells.some((cell) => leavesAmount(edit, cell, earlier))) continue;
    toggle(earlier);
    if (earlier.aim === null || strayed.has(earlier)) {
      // The earlier value was for another row, so it only makes room.
      const homeless = { ...earlier, row: undefined };
      if (homeless.aim) noteStrayed(homeless);
      toggle({ ...homeless, problem: homeless.problem.replace(/ Look at the row .*/s, " Type it again in its own row.") });
    }
    if (earlier.aim === null || strayed.get(earlier)) {
      // The person has seen which row this is now.
      edit.aim ??= { sighting: row.sighting, title: row.title };
      continue;
    }
    // The other columns of a picked parent go only with the value that was picked.
    const kept = strayed.has(earlier) ? [] : others.filter((cell) => !cell.picked || earlier.kind === "add");
    edit.aim ??= earlier.aim;
    if (earlier.kind === "add") {
      edit.kind = "add";
      edit.cells = edit.cells.map((cell) => addedTo(earlier.cells, cell, edit.columns));
    }
    // The refused value has hidden whatever came into its cell since.
    edit.cells = edit.cells.map((cell) => ({ ...cell, was: cell.was === undefined ? cellOf(earlier, cell.position)?.was : cell.was }));
    if (!earlier.stale) edit.cells = [...edit.cells, ...kept];
    else if (kept.length > 0) toggle({ ...earlier, cells: kept }); // nobody has agreed to replace those
  }
}

/** @param {RowEdit} edit */
function asRequest({ kind, row, cells, columns, seen, exact, anyway, aim }) {
  if (kind === "remove") return { key: row.key, remove: seen };
  const given = kind === "add" && !exact ? cells.filter((cell) => cell.value !== null) : cells; // a blank cell gets its default
  return { key: kind === "set" ? row.key : undefined, anyway, sighting: aim?.sighting, cells: given.map(({ position, value, was, pasted, parent }) => ({ column: columns[position].name, value, was, pasted, parent })) };
}

/**
 * @param {Edit} edit
 * @param {EditOutcome["problem"]} problem
 */
function noteProblem(edit, problem) {
  if (!problem) return;
  edit.problem = problem.columns ? problem.error : sentence(problem.error);
  edit.wrong = problem.columns;
  edit.stale = problem.kind === "stale" || problem.kind === "strayed";
  if (problem.kind === "strayed") noteStrayed(edit);
  edit.disputed = problem.kind === "disputed";
}

/**
 * Says for which row an edit was meant. Saving it again then puts it in whichever row has that key.
 * @param {Edit} edit
 */
function noteStrayed(edit) {
  const title = edit.aim?.title;
  edit.problem = `This was typed for ${title ? `“${title}”` : "the row that had this key"}, and the key may belong to another row now. Look at the row before you save it.`;
  edit.aim = null;
}

/**
 * Takes only the edited cells from the stored row. The others must stay as the person saw them, since the next edit may
 * have been typed over one of them already.
 * @param {RowEdit} edit
 * @param {EditOutcome} outcome
 */
function keepOutcome(edit, { row: stored, before, referred }) {
  const { row } = edit;
  const positions = edit.kind === "set" ? edit.cells.map((cell) => cell.position) : edit.columns.map((_, position) => position);
  edit.saved = { before: before ?? [], referred, after: stored ? positions.map((position) => asSeen(stored, position)) : [], seen: stored?.seen ?? "" };
  if (stored && edit.kind === "add") row.life = { aim: aimAt(stored) };
  else if (stored && row.life) row.life.aim = aimAt(stored);
  if (stored) Object.assign(edit.saved, { key: stored.key, aim: aimAt(stored), life: row.life });
  row.key = stored?.key ?? "";
  if (!stored) return;
  // The person's own edit changes what a refused value knows this row by.
  for (const other of refused.flatMap((entry) => entry.block ?? entry).filter((other) => other.row === row)) {
    if (other.aim && (edit.kind === "add" || other.aim.sighting === edit.aim?.sighting)) other.aim = aimAt(stored);
  }
  Object.assign(row, { seen: stored.seen, new: stored.new, changed: stored.changed, name: stored.name, title: stored.title, sighting: stored.sighting, former: undefined });
  for (const position of positions) {
    row.cells[position] = stored.cells[position];
    row.clipped = { ...row.clipped, [position]: stored.clipped?.[position] };
    row.titles = { ...row.titles, [position]: stored.titles?.[position] };
    row.references = { ...row.references, [position]: stored.references?.[position] };
  }
}

/**
 * Says what the cells hold now. Saving an edit again then replaces just that.
 * @param {RowEdit[]} edits
 */
async function explainStale(edits) {
  if (edits.length === 0) return;
  const rows = await call("reread", { table: edits[0].table, columns: edits[0].columns, keys: edits.map((edit) => edit.row.key) }).catch(() => []);
  rows.forEach((current, n) => {
    const edit = edits[n];
    const changed = current ? edit.cells.filter((cell) => cell.was !== asSeen(current, cell.position)) : [];
    if (!current || changed.length === 0) return;
    const sentences = changed.map((cell) => {
      cell.was = asSeen(current, cell.position);
      const held = current.cells[cell.position];
      const which = edit.cells.length === 1 ? "This cell" : edit.columns[cell.position].name;
      return `${which} was changed meanwhile, and now holds ${held === null ? "no value" : `“${held}”`}.`;
    });
    edit.problem = `${edit.aim === null ? `${edit.problem} ` : ""}${sentences.join(" ")} Save ${changed.every((cell) => isAddition(edit, cell)) ? "adds to" : "replaces"} that.`;
    edit.wrong = changed.map((cell) => edit.columns[cell.position].name);
  });
}

addEventListener("beforeunload", (event) => {
  if (waiting.length > 0 || keysWait() || isHalfTyped()) event.preventDefault();
});
