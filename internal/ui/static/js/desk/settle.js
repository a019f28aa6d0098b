// Settling one clash, or all that a filter picks.
import { call, latest, wasAborted } from "../api.js";
import { ask } from "../dialog.js";
import { showPreview } from "../diff.js";
import { button, fill, h, labelled, select } from "../dom.js";
import { clashes, sentence } from "../format.js";
import { changing } from "../state.js";
import { field } from "../table/field.js";
import { clashCard, sideNames, sides } from "./clash.js";

/** @param {Clash} clash */
export function openClash(clash) {
  /** @param {Choice} choice */
  const settle = (choice) => changing(call("settle", { filter: { id: clash.id }, seen: clash.seen, ...choice }));

  function askValue() {
    const { input, hint, extra, value } = field(clash.lines[0].type, null);
    const body = labelled(clash.column, input, [h("span", {}, `${hint}. Leave it blank for no value.`), extra]);
    return ask({ title: "Settle with another value", body, confirm: "Use this value", action: () => settle({ take: "value", value: value() }) });
  }
  const card = clashCard(clash, (take) => button("Keep this", () => settle({ take }), "small"), clash.settable && button("Use another value…", askValue, "small quiet"));
  // The next clash slides under the pointer, where the second half of a double click would settle it unseen.
  card.addEventListener("click", (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
  return card;
}

/**
 * Shows what a choice would do to all the clashes that a filter picks, and then does just that.
 * @param {ClashFilter} filter
 * @param {string} source of one of them
 */
export async function askBulk(filter, source) {
  const names = sideNames(source);
  const take = select([["", "Choose…"], ...sides.map((side) => /** @type {[string, string]} */ ([side, `Keep “${names[side]}”`])), ["value", "Use one value for all"]]);
  const value = h("input");
  const valueField = labelled("Value", value, "Leave it blank for no value.");
  const outcome = h("div", { className: "stack", "aria-live": "polite" });
  const next = latest();
  /** @type {(Choice & {seen: string}) | undefined} */
  let previewed;

  async function preview() {
    const signal = next();
    [previewed, valueField.hidden] = [undefined, take.value !== "value"];
    fill(outcome);
    if (!take.value) return;
    const choice = { take: /** @type {Choice["take"]} */ (take.value), value: value.value || null };
    try {
      const trial = await call("settle", { filter, ...choice, trial: true }, signal);
      previewed = { ...choice, seen: trial.seen };
      fill(outcome, h("p", {}, h("b", {}, `This settles ${clashes(trial.settled)}, and leaves ${trial.remaining}. `),
        trial.preview?.some((t) => t.rows.length > 0) ? "The tables would change like this:" : "The tables hold these values already, so they stay as they are."), showPreview(trial.preview));
    } catch (error) {
      if (!wasAborted(error)) fill(outcome, h("p", "problem", sentence(error)));
    }
  }

  async function action() {
    if (!previewed) throw new Error("Choose what to keep, and look at the preview first.");
    await changing(call("settle", { filter, ...previewed })).catch((error) => {
      preview();
      throw error;
    });
  }
  take.onchange = value.oninput = preview;
  preview();
  await ask({ title: "Settle many clashes at once", body: [labelled("For each of them", take), valueField, outcome], confirm: "Settle them", look: "wide", action });
  next();
}
