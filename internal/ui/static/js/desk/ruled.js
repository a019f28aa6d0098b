// The work that one rule holds in one table. It has no sides to compare: a curator takes it, or turns it down and says why.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { button, fill, h, labelled } from "../dom.js";
import { askEffects, losses, showSummary } from "../effects.js";
import { people, sentence, visible } from "../format.js";
import { changing } from "../state.js";
import { decide, onSight, settle, whenSeen } from "./settle.js";

/**
 * Names the authors of the work.
 * @param {Clash} clash
 */
export const ruledAuthors = (clash) => people(clash.their_author.split("; "));

/**
 * Says what the work does, as in "changes sites, which is locked". It is empty for all of a branch.
 * @param {Clash} clash
 */
export const whatIsRuled = (clash) => visible(clash.lines[0]?.sides[2] ?? "");

/** @param {Clash} clash */
function askTurnDown(clash) {
  const why = h("input", { required: true, autofocus: true, placeholder: "Those counts are real" });

  async function action() {
    if (!why.value.trim()) throw new Error("Say in a few words why.");
    await changing(call("note-reason", { id: clash.id, why: why.value.trim() })); // first, so that the merge can't be finished without it
    return decide([clash], { take: "ours" });
  }
  const body = [h("p", {}, `It is the work of ${ruledAuthors(clash)}, and ${whatIsRuled(clash)}.`), labelled("Why? They will be told.", why)];
  return ask({ title: "Turn this down?", body, confirm: "Turn it down", action });
}

/** @param {Clash} clash */
async function askAccept(clash) {
  /** @param {string} [seen] */
  const make = (seen) => settle([clash], { take: "theirs" }, seen);
  const label = (/** @type {Effects} */ effects) => (losses(effects) ? `Accept, and delete ${losses(effects)}` : "Accept");
  await askEffects({ title: "Accept this?", about: "This is all that would change:", effects: await make(), label, make });
}

/**
 * @param {Clash} clash
 * @param {AbortSignal} signal
 */
export function ruledCard(clash, signal) {
  const summary = h("div");
  const accept = button("Accept…", () => askAccept(clash), "small");
  onSight(accept, async () => {
    const effects = await settle([clash], { take: "theirs" }, undefined, signal).catch(() => undefined); // it says why when it is pressed
    if (effects) fill(summary, showSummary(effects));
  });
  return whenSeen(h("article", "clash ruled",
    h("header", {}, h("h2", {}, visible(clash.table)), h("span", {}, ruledAuthors(clash)), h("span", "spacer"), h("span", { className: "chip changed", title: clash.source }, "Held by a rule")),
    h("p", {}, sentence(`it ${whatIsRuled(clash)}.`)), summary,
    h("footer", "row", button("Turn it down…", () => askTurnDown(clash), "small"), accept)), signal);
}
