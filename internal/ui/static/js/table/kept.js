// Has the program keep the refused edits, so that they outlast a reload or a restart, and show in every tab.
import { call } from "../api.js";
import { now, onStatus } from "../state.js";
import { forget, keepRefused, onEdit, refused } from "./edits.js";
import { shareRows } from "./steady.js";

/** @type {Map<Edit, string>} Each edit that the program has, with its state at that time. */
const kept = new Map();

/** @type {WeakMap<Edit, string>} Names stay, so that an exchange whose answer was lost makes no second copy. */
const names = new WeakMap();

/** @param {Edit} edit */
function nameOf(edit) {
  const name = names.get(edit) ?? `${Date.now()}-${String(refused.indexOf(edit)).padStart(5, "0")}-${crypto.randomUUID()}`;
  names.set(edit, name);
  return name;
}

/**
 * Leaves out what only means something in this tab.
 * @param {Edit} edit
 * @returns {Edit}
 */
function plain({ table, columns, kind, cells, row, seen, aim, problem, wrong, stale, disputed, exact, block }) {
  for (const unsaved of [row, ...cells.map((cell) => cell.from?.row)]) {
    if (unsaved && !unsaved.key) unsaved.tag ??= crypto.randomUUID();
  }
  return { table, columns, kind, cells, row, seen, aim, problem, wrong, stale, disputed, exact, block: block?.map(plain) };
}

/**
 * Spells what can change while an edit stays refused: its row's key and sighting, and the corrections that are being typed.
 * @param {Edit} entry
 */
const stateOf = (entry) => JSON.stringify((entry.block ?? [entry]).map(({ row, aim, cells }) => [row?.key, aim, cells.map((cell) => cell.correction)]));

/** Returns the refused edits that only this tab has. */
export const unkept = () => refused.filter((edit) => kept.get(edit) !== stateOf(edit));

/** Returns the edits that the program still has, and that this tab has corrected or forgotten. */
const settled = () => [...kept.keys()].filter((edit) => !refused.includes(edit));

export const hasUnkept = () => unkept().length > 0;

/** Returns what the program is to keep, by name, and the names of what it is to forget. */
export const draftChanges = () => ({ keep: Object.fromEntries(unkept().map((edit) => [nameOf(edit), plain(edit)])), forget: settled().map(nameOf) });

async function exchange() {
  const [added, gone] = [unkept(), settled()];
  const known = [...refused];
  const states = added.map(stateOf);
  const answer = await call("drafts", { ...draftChanges(), known: known.map(nameOf) });
  gone.forEach((edit) => kept.delete(edit));
  added.forEach((edit, n) => kept.set(edit, states[n]));
  const settledElsewhere = known.filter((edit) => !answer.names.includes(nameOf(edit)));
  settledElsewhere.forEach((edit) => kept.delete(edit));
  const others = Object.entries(answer.unknown);
  shareRows(others.flatMap(([, entry]) => entry.block ?? entry));
  for (const [name, edit] of others) {
    names.set(edit, name);
    kept.set(edit, stateOf(edit));
  }
  if (settledElsewhere.length > 0) forget(...settledElsewhere);
  if (others.length > 0) keepRefused(...others.map(([, edit]) => edit));
}

/** @type {Promise<void> | undefined} */
let exchanging;
let followed = "";

const isBehind = () => followed !== now.drafts || unkept().length + settled().length > 0;

/** Ends in the same turn as its last look at the list, so that no edit can be refused in between and be left out. */
async function catchUp() {
  try {
    do {
      const { drafts } = now;
      await exchange();
      followed = drafts;
    } while (isBehind());
  } catch {
    // The next edit or change of the status tries again.
  }
  exchanging = undefined;
}

/** Resolves once the program has all that was refused, or has failed to answer. */
export function keepDrafts() {
  if (now.name && isBehind()) exchanging ??= catchUp();
  return exchanging;
}

export function watchDrafts() {
  onEdit(keepDrafts);
  onStatus(keepDrafts);
  addEventListener("beforeunload", (event) => hasUnkept() && event.preventDefault());
}
