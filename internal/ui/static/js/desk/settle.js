// Settling one clash, or all that a filter picks. Each decision is tried first, since it may delete rows that the clash doesn't name.
import { call, latest, wasAborted } from "../api.js";
import { ask } from "../dialog.js";
import { button, fill, h, labelled, select } from "../dom.js";
import { askEffects, losses, sayLosses, showEffects } from "../effects.js";
import { clashes, count, sentence, visible } from "../format.js";
import { changing } from "../state.js";
import { field, hintFor } from "../table/field.js";
import { formPicker } from "../table/picker.js";
import { stopUndoAt } from "../table/undo.js";
import { clashCard, sideNames, sides } from "./clash.js";

/** The most rows of one table that a card names. */
const namedRows = 3;

/** @type {Promise<unknown>} Decisions take turns, so that none is saved between another's trial and its saving. */
let deciding = Promise.resolve();

/**
 * @param {Clash} clash
 * @param {Choice} choice
 * @param {string} [seen] that of the trial; without it, this is the trial
 * @param {AbortSignal} [signal]
 */
function settle(clash, choice, seen, signal) {
  if (seen) stopUndoAt("a decision");
  return call("settle", { filter: { id: clash.id, seen: clash.seen }, ...choice, seen }, signal);
}

/**
 * Settles a clash at once if that deletes nothing, and otherwise asks first.
 * @param {Clash} clash
 * @param {Choice} choice
 */
async function decide(clash, choice) {
  /** @param {string} [seen] */
  const make = (seen) => settle(clash, choice, seen);
  const turn = deciding.then(async () => {
    const trial = await make();
    if (!losses(trial)) await make(trial.seen);
    return trial;
  });
  deciding = turn.catch(() => {});
  const effects = await changing(turn);
  if (!losses(effects)) return true;
  /** @param {Effects} now */
  const label = (now) => (losses(now) ? `Delete ${losses(now)}` : "Settle it");
  return askEffects({ title: "Settle it this way?", about: "This is all that would change:", effects, label, make });
}

/**
 * Names the rows that a decision deletes or brings back, table by table.
 * @param {Effects} effects
 */
function showFates({ tables, preview }) {
  return tables.map(({ table, added, deleted }, n) => {
    const { columns, rows } = preview?.[n] ?? { columns: [], rows: [] };
    const keyed = columns.some((c) => c.key);
    /** @param {Cell[]} cells */
    const name = (cells) => columns.flatMap((c, i) => ((keyed ? c.key : i < 3) ? `${c.name} ${cells[i]}` : [])).join(", ");
    /**
     * @param {string} verb
     * @param {number} total
     * @param {Cell[][]} some
     */
    function line(verb, total, some) {
      const names = some.slice(0, namedRows).map(name);
      if (total > names.length) names.push("…");
      return total > 0 && h("li", {}, visible(`${verb} ${count(total, "row")} of ${table}: ${names.join("; ")}`));
    }
    return [
      line("Deletes", deleted, rows.flatMap((row) => (row.old && !row.new ? [row.old] : []))),
      line("Brings in", added, rows.flatMap((row) => (row.new && !row.old ? [row.new] : []))),
    ];
  });
}

/** @param {Clash} clash */
function askValue(clash) {
  const { type } = clash.lines[0];
  const { column } = clash;
  // Picking a parent by several columns would set only this one of them.
  const parent = clash.parent?.columns.length === 1 && clash.parent;
  const { input, extra, set, value } = field(type, null);
  const hint = parent ? `One of ${visible(parent.table)}: type any word to find it` : hintFor(type);
  const body = labelled(visible(column), input, [h("span", {}, `${hint}. Leave it blank for no value.`), extra]);
  if (parent) body.append(formPicker(input, parent, column, (values) => set(values[0])));
  body.classList.add("roomy");

  async function action() {
    try {
      return await decide(clash, { take: "value", value: value() });
    } catch (error) {
      input.blur();
      input.focus(); // which opens the list again
      throw error;
    }
  }
  return ask({ title: "Settle with another value", body, confirm: "Use this value", action });
}

/**
 * @param {Clash} clash
 * @param {AbortSignal} signal
 */
export function openClash(clash, signal) {
  /** @type {(() => Promise<void>)[]} */
  const trials = [];

  /** @param {Side} take */
  function keep(take) {
    const element = button("Keep this", () => decide(clash, { take }), "small");
    const fates = h("ul", "fates");
    trials.push(async () => {
      // A side that can't be taken says why when it is pressed.
      const effects = await settle(clash, { take }, undefined, signal).catch(() => undefined);
      if (!effects) return;
      fill(fates, showFates(effects));
      if (losses(effects)) fill(element, `Keep this, and delete ${losses(effects)}`).classList.add("deletes");
    });
    return [fates, element];
  }

  /** Offers to keep both rows, if a trial shows that they may be two. */
  function keepBoth() {
    const element = button("They are two rows: keep both", () => decide(clash, { take: "both" }), "small both");
    element.hidden = true;
    trials.push(() => settle(clash, { take: "both" }, undefined, signal).then(() => void (element.hidden = false), () => {}));
    return element;
  }

  const others = [clash.settable && button("Use another value…", () => askValue(clash), "small quiet"), clash.kind === "delete" && keepBoth()];
  const card = clashCard(clash, keep, others);
  // The next clash slides under the pointer, where the second half of a double click would settle it unseen.
  card.addEventListener("click", (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
  const watcher = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    watcher.disconnect();
    for (const trial of trials) await trial();
  });
  if (clash.kind !== "cell") watcher.observe(card);
  signal.addEventListener("abort", () => watcher.disconnect());
  return card;
}

/**
 * Shows what a choice would do to all the clashes that a filter picks, and then does just that.
 * @param {ClashFilter} filter
 * @param {string} source of one of them
 * @param {boolean} ofRows whether any clash is about a whole row
 */
export async function askBulk(filter, source, ofRows) {
  const names = sideNames(source);
  /** @type {[string, string][]} */
  const choices = sides.map((side) => [side, `Keep “${names[side]}”`]);
  choices.push(["value", "Use one value for all"]);
  if (ofRows) choices.push(["both", "Keep both rows, where they are two"]);
  const take = select([["", "Choose…"], ...choices]);
  const value = h("input");
  const valueField = labelled("Value", value, "Leave it blank for no value.");
  const outcome = h("div", { className: "stack", "aria-live": "polite" });
  const confirm = h("button");
  const next = latest();
  /** @type {(Choice & {seen: string}) | undefined} */
  let previewed;

  async function preview() {
    const signal = next();
    previewed = undefined;
    valueField.hidden = take.value !== "value";
    fill(outcome);
    sayLosses(confirm, undefined, "Settle them");
    if (!take.value) return;
    const choice = { take: /** @type {Choice["take"]} */ (take.value), value: value.value || null };
    try {
      const trial = await call("settle", { filter, ...choice }, signal);
      previewed = { ...choice, seen: trial.seen };
      sayLosses(confirm, trial, "Settle them");
      const then = trial.tables.length + trial.views.length > 0 ? "The tables would change like this:" : "The tables hold these values already, so they stay as they are.";
      fill(outcome, h("p", {}, h("b", {}, `This settles ${clashes(trial.settled)}, and leaves ${trial.clashes_after}. `), then), showEffects(trial));
    } catch (error) {
      if (!wasAborted(error)) fill(outcome, h("p", "problem", sentence(error)));
    }
  }

  async function action() {
    if (!previewed) throw new Error("Choose what to keep, and look at the preview first.");
    stopUndoAt("a decision");
    await changing(call("settle", { filter, ...previewed })).catch((error) => {
      preview();
      throw error;
    });
  }
  take.onchange = value.oninput = preview;
  preview();
  await ask({ title: "Settle many clashes at once", body: [labelled("For each of them", take), valueField, outcome], confirm, look: "wide", action });
  next();
}
