// Settling one clash, or all that a filter picks. Each decision is tried first, since it may delete rows that the clash doesn't name.
import { call, latest, wasAborted } from "../api.js";
import { ask } from "../dialog.js";
import { button, fill, h, labelled, select } from "../dom.js";
import { askEffects, losses, sayLosses, showEffects } from "../effects.js";
import { clashes, count, isText, people, sentence, visible } from "../format.js";
import { changing, now } from "../state.js";
import { field, hintFor } from "../table/field.js";
import { formPicker } from "../table/picker.js";
import { stopUndoAt } from "../table/undo.js";
import { clashCard, sideNames, sides } from "./clash.js";
import { offerWaysOn, showRefused, wayOnIn } from "./wayon.js";

/** @type {Promise<unknown>} Decisions take turns, so that none is saved between another's trial and its saving. */
let deciding = Promise.resolve();

/**
 * @param {Clash[]} clashes which are settled together
 * @param {Choice} choice
 * @param {string} [seen] that of the trial; without it, this is the trial
 * @param {AbortSignal} [signal]
 */
export function settle(clashes, choice, seen, signal) {
  if (seen) stopUndoAt("a decision");
  return call("settle", { filter: { parts: clashes.map(({ id, seen }) => ({ id, seen })) }, ...choice, seen }, signal);
}

/**
 * Lists what a decision does to the design of tables, if its card shows only rows.
 * @param {Clash} clash
 * @param {Effects} effects
 */
function unshownDesign(clash, { tables }) {
  const isAboutDesign = clash.kind === "rule" || (clash.kind === "schema" && clash.key.length === 0);
  return isAboutDesign ? [] : tables.flatMap((t) => (t.schema ?? []).map((line) => `${t.table}: ${line}`));
}

/**
 * Settles clashes at once if that deletes nothing and changes no design unseen, and otherwise asks first.
 * @param {Clash[]} clashes
 * @param {Choice} choice
 * @returns {Promise<boolean>} whether they were settled
 */
export async function decide(clashes, choice) {
  /** @param {string} [seen] */
  const make = (seen) => settle(clashes, choice, seen);
  // Each of the two rows would have the count that the one began with.
  const splitsCount = choice.take === "both" && (clashes[0].sum !== null || clashes[0].why_no_sum !== "");
  /** @param {Effects} trial */
  const mustAsk = (trial) => Boolean(losses(trial)) || splitsCount || unshownDesign(clashes[0], trial).length > 0;
  const turn = deciding.then(async () => {
    const trial = await make();
    if (!mustAsk(trial)) await make(trial.seen);
    return trial;
  });
  deciding = turn.catch(() => {});
  const effects = await changing(turn).catch((error) => {
    const refusal = wayOnIn(error);
    if (!refusal) throw error;
    offerWaysOn(refusal, (take) => decide(clashes, { take }));
  });
  if (!effects) return false;
  if (!mustAsk(effects)) return true;
  /** @param {Effects} trial */
  const label = (trial) => (losses(trial) ? `Delete ${losses(trial)}` : "Settle it");
  const about = `${splitsCount ? "This makes two rows of one, and each has the earlier count in it. " : ""}This is all that would change:`;
  return askEffects({ title: "Settle it this way?", about, effects, label, make });
}

/**
 * Names the rows that a decision deletes or brings back, table by table.
 * @param {Effects} effects
 */
function showFates({ fates = [] }) {
  return fates.map(({ table, columns, added, deleted, coming, going }) => {
    const keyed = columns.some((c) => c.key);
    const named = columns.findIndex((c) => !c.key && c.name.toLowerCase() === "name");
    const titleAt = named >= 0 ? named : columns.findIndex((c) => !c.key && (isText(c.type) || c.type === "DATE"));
    /** @param {Cell[]} cells */
    function name(cells) {
      const key = columns.flatMap((c, i) => ((keyed ? c.key : i < 3) ? `${c.name} ${cells[i]}` : [])).join(", ");
      return keyed && cells[titleAt] ? `${key} (${cells[titleAt]})` : key;
    }
    /**
     * @param {string} verb
     * @param {number} total
     * @param {Cell[][]} some
     */
    function line(verb, total, some) {
      const names = some.map(name);
      if (total > names.length) names.push("…");
      return total > 0 && h("li", {}, visible(`${verb} ${count(total, "row")} of ${table}: ${names.join("; ")}`));
    }
    return [
      line("Deletes", deleted, going ?? []),
      line("Brings in", added, coming ?? []),
    ];
  });
}

/**
 * Names the work that a decision overrules outside its clashes.
 * @param {Settlement} trial
 */
function showOverruled({ overruled, overruled_count }) {
  const lines = (overruled ?? []).map(({ table, key, how }) => `${table} ${JSON.stringify(key)} ${how}`);
  if (overruled_count > lines.length) lines.push(`and so on, for ${count(overruled_count - lines.length, "more row")}`);
  return lines.map((line) => h("li", {}, visible(line)));
}

/** @param {Clash} clash */
export function askValue(clash) {
  const { type } = clash.lines[0];
  const { column } = clash;
  // Picking a parent by several columns would set only this one of them.
  const parent = clash.parent?.columns.length === 1 && clash.parent;
  const { input, extra, set, value } = field(type, null);
  const hint = parent ? `One of ${visible(parent.table)}: type any word to find it` : hintFor(type);
  const body = labelled(visible(column), input, [h("span", {}, `${hint}. Leave it blank for no value.`), extra]);
  if (parent) body.append(formPicker(input, parent, column, ([picked]) => set(picked.value)));
  body.classList.add("roomy");

  async function action() {
    try {
      return await decide([clash], { take: "value", value: value() });
    } catch (error) {
      input.blur();
      input.focus(); // which opens the list again
      throw error;
    }
  }
  return ask({ title: "Settle with another value", body, confirm: "Use this value", action });
}

/** @type {WeakMap<Element, (signal: AbortSignal) => Promise<void>>} What each button or name finds out once its card is in sight. */
const trials = new WeakMap();

/**
 * @param {Element} element
 * @param {(signal: AbortSignal) => Promise<void>} trial
 */
export const onSight = (element, trial) => trials.set(element, trial);

/**
 * Returns the button that takes a side. It comes to say what that deletes.
 * @param {Clash[]} clashes
 * @param {Side} take
 */
export function keepButton(clashes, take) {
  const element = button("Keep this", () => decide(clashes, { take }), "small");
  const fates = h("ul", "fates");
  const isPlainCell = clashes[0].kind === "cell" && !clashes[0].absent[sides.indexOf(take)];
  if (isPlainCell) return element;
  onSight(element, async (signal) => {
    // A side that can't be taken says why when it is pressed.
    const effects = await settle(clashes, { take }, undefined, signal).catch(() => undefined);
    if (!effects) return;
    fill(fates, showFates(effects), showOverruled(effects), unshownDesign(clashes[0], effects).map((line) => h("li", {}, visible(`Changes the design of ${line}`))));
    if (losses(effects)) fill(element, `Keep this, and delete ${losses(effects)}`).classList.add("deletes");
  });
  return [fates, element];
}

/**
 * Offers to keep both sides, if a trial shows that they are two rows, or changes to different rows of a tangle.
 * @param {Clash} clash
 */
function keepBoth(clash) {
  const element = button(clash.tangle ? "Keep what both did" : "They are two rows: keep both", () => decide([clash], { take: "both" }), "small both");
  element.hidden = true;
  onSight(element, (signal) => settle([clash], { take: "both" }, undefined, signal).then(() => void (element.hidden = false), () => {}));
  return element;
}

/**
 * Offers to add up both sides' changes to a count, or says why that could count something twice.
 * @param {Clash} clash
 */
function addUp(clash) {
  const label = clash.column ? "Add both" : "It is one row, with both changes";
  if (clash.sum !== null) return button(`${label}: ${visible(clash.sum)}`, () => decide([clash], { take: "add" }), "small both");
  return clash.why_no_sum && !clash.included && h("small", {}, `They can't be added up, since ${clash.why_no_sum}.`);
}

/**
 * Has a card name all who have changed a committed count since its earlier version. A conflict row names only one.
 * @param {Clash} clash
 * @param {HTMLElement} card
 */
function nameAllWhoCounted({ table, column, row_id: key, lines, overtaken, revised }, card) {
  const element = card.querySelector(".ours .author");
  if (!element || !key || !column || lines[0].type !== "COUNTER" || overtaken || revised) return;
  onSight(element, async (signal) => {
    const past = (await call("past", { table, key, column }, signal).catch(() => [])).filter((event) => !event.standing);
    const since = past.slice(0, Math.max(0, past.findIndex((event) => event.value === lines[0].sides[0])));
    const names = new Set(since.filter((event) => event.parents?.length === 1).map((event) => event.author));
    if (names.size > 1) fill(element, people([...names].sort())).setAttribute("title", [...names].join("; "));
  });
}

/**
 * Readies a card, whose buttons make their trials when it comes into sight.
 * @param {HTMLElement} card
 * @param {AbortSignal} signal
 */
export function whenSeen(card, signal) {
  // The next clash slides under the pointer, where the second half of a double click would settle it unseen.
  card.addEventListener("click", (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
  const watcher = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    watcher.disconnect();
    for (const element of card.querySelectorAll("button, .author")) await trials.get(element)?.(signal);
  });
  watcher.observe(card);
  signal.addEventListener("abort", () => watcher.disconnect());
  return card;
}

/**
 * @param {Clash} clash
 * @param {AbortSignal} signal
 */
export function openClash(clash, signal) {
  // A row that both sides added has no earlier value to keep.
  const lacksBase = clash.no_one_base || clash.included || clash.turned_down || (clash.kind === "cell" && clash.absent[0]);
  const keep = (/** @type {Side} */ side) => !(side === "base" && lacksBase) && keepButton([clash], side);
  const others = [clash.settable && button("Use another value…", () => askValue(clash), "small quiet"), addUp(clash), ["delete", "tangle"].includes(clash.kind) && keepBoth(clash)];
  const card = clashCard(clash, keep, h("div", "row", others));
  nameAllWhoCounted(clash, card);
  return whenSeen(card, signal);
}

/**
 * Shows what a choice would do to all the clashes that a filter picks, and then does just that.
 * @param {ClashFilter} filter
 * @param {ClashesPage} page some of them
 */
export async function askBulk(filter, page) {
  const names = sideNames(filter.facets?.source ?? now.status.merging.at(-1) ?? "");
  /** @type {[string, string][]} */
  const choices = sides.map((side) => [side, `Keep “${names[side]}”`]);
  choices.push(["value", "Use one value for all"]);
  if (page.addable) choices.push(["add", "Add up both changes, where that is safe"]);
  if (page.facets.kind.delete > 0 || page.facets.kind.tangle > 0) choices.push(["both", "Keep both, where they are different rows"]);
  const take = select([["", "Choose…"], ...choices]);
  const value = h("input");
  const valueField = labelled("Value", value, "Leave it blank for no value.");
  const outcome = h("div", { className: "stack", "aria-live": "polite" });
  const named = h("select");
  const namedField = labelled("Which clashes", named);
  const confirm = h("button");
  const next = latest();
  /** @type {(Choice & {seen: string}) | undefined} */
  let previewed;

  /** @param {string[]} tables those with children in doubt */
  function offerToName(tables) {
    namedField.hidden = tables.length === 0;
    fill(named, new Option("All but the rows in doubt", ""), tables.map((table) => new Option(`Those of ${visible(table)}, with the rows in doubt`, table)));
  }

  async function preview() {
    const signal = next();
    previewed = undefined;
    valueField.hidden = take.value !== "value";
    fill(outcome);
    sayLosses(confirm, undefined, "Settle them");
    if (!take.value) return;
    const choice = { take: /** @type {Choice["take"]} */ (take.value), value: value.value || null, named: named.value };
    try {
      const trial = await call("settle", { filter, ...choice }, signal);
      const twice = ["ours", "theirs"].includes(choice.take) ? await call("added-twice", { filter }, signal) : 0;
      previewed = { ...choice, seen: trial.seen };
      if (!choice.named) offerToName(trial.in_doubt ?? []);
      sayLosses(confirm, trial, "Settle them");
      const then = trial.tables.length + trial.views.length > 0 ? "The tables would change like this:" : "The tables stay as they are, and what the other side wrote there is dropped.";
      const dropsRows = twice > 0 &&
        h("p", "callout", `Two people each added a row under ${count(twice, "key")}. This drops ${count(twice, "row")}: one of each pair. To keep both of a pair, use its card.`);
      const settled = Math.min(trial.settled, trial.clashes_before); // it may have raised some on its way, and settled those too
      const left = Math.min(trial.clashes_after, trial.clashes_before - settled);
      const raised = trial.clashes_after > left && `It also raises ${clashes(trial.clashes_after - left)}. `;
      fill(outcome, h("p", {}, h("b", {}, `This settles ${clashes(settled)}, and leaves ${left}. `, raised), then), dropsRows, showRefused(trial),
        trial.in_doubt?.map((table) => h("p", "callout", `It leaves the rows of ${visible(table)} that may have been deleted on purpose. Settle those on their cards, or choose that table above.`)),
        trial.overruled_count > 0 && h("ul", "fates", showOverruled(trial)),
        trial.not_added?.map(({ conflicts, reason }) => h("p", "muted", `It leaves ${clashes(conflicts)}, since ${reason}.`)), showEffects(trial));
    } catch (error) {
      const refusal = wayOnIn(error);
      if (!wasAborted(error)) fill(outcome, refusal ? showRefused({ refused: [refusal], refused_count: 1 }) : h("p", "problem", sentence(error)));
    }
  }

  async function action() {
    if (!previewed) throw new Error("Choose what to keep, and look at the preview first.");
    stopUndoAt("a decision");
    await changing(call("settle", { filter, ...previewed })).catch(async (error) => {
      await preview();
      throw error;
    });
  }
  take.onchange = named.onchange = value.oninput = preview;
  offerToName([]);
  preview();
  await ask({ title: "Settle many clashes at once", body: [labelled("For each of them", take), valueField, namedField, outcome], confirm, look: "wide", action });
  next();
}
