// Answers that are refused, and the ways on. An answer never takes back work that has landed: the undoing of its commit does.
import { call, Failure } from "../api.js";
import { tell, toast } from "../dialog.js";
import { button, h } from "../dom.js";
import { byline, clashes, number, sentence, subject, visible } from "../format.js";
import { sync } from "../frame/sync.js";
import { changing, now } from "../state.js";
import { askAbort } from "./abort.js";
import { sideNames } from "./clash.js";
import { openReview } from "./waiting.js";

/**
 * Returns the refusal in an error, if that has a way on which the page can take.
 * @param {unknown} error
 */
export const wayOnIn = (error) => (error instanceof Failure && error.refusal?.why ? error.refusal : undefined);

/** @param {RefusedAnswer} refusal */
const spellRefusal = ({ table, key, column, why, message }) =>
  visible(why ? `${table}${key ? ` ${JSON.stringify(key)}` : ""}${column ? ` › ${column}` : ""}: ${why}.` : sentence(message));

/**
 * Names the clashes that an answer to many passes over.
 * @param {Refusals} refusals
 */
export function showRefused({ refused, refused_count: total }) {
  return total > 0 && h("div", "callout stack", h("p", {}, `${clashes(total)} can't take this answer. Give it on a card to see the ways on.`),
    h("ul", "fates", refused.map((refusal) => h("li", {}, spellRefusal(refusal))), total > refused.length && h("li", {}, `and ${number(total - refused.length)} more`)));
}

/** @param {RevertStep[]} reverts */
async function showReverts(reverts) {
  const entries = await Promise.all(reverts.map(async ({ commit }) => (await call("history", { from: commit })).commits[0]));
  return h("ul", "summaries", entries.map((entry, n) => h("li", {}, h("span", {}, subject(entry.message), h("small", "schema-line", visible(reverts[n].tables.join(", ")))), byline(entry))));
}

/**
 * Aborts the merge, and undoes some commits in some tables. If one clashes, the others are named again at the next try.
 * @param {RevertStep[]} reverts
 * @param {string} seen
 */
async function abortAndUndo(reverts, seen) {
  const reach = now.watching ? "This laptop syncs by itself, so others get that at once." : "Nothing changes for others until you sync.";
  const about = [h("p", {}, `New commits then undo these, in the tables that are named. ${reach}`), await showReverts(reverts)];
  if (!(await askAbort(seen, new AbortController().signal, { label: "Abort, and undo", about }))) return;
  for (const step of reverts) {
    const { conflicts } = await changing(call("revert", step));
    if (conflicts > 0) return toast("note", "The undoing clashes with later work. Settle that and finish, and then merge or review the work again.");
  }
  toast("note", "That is undone on this laptop. Now merge or review the work again.");
}

/**
 * @param {string} source
 * @param {string} seen
 */
async function abortAndReview(source, seen) {
  const about = h("p", {}, `${visible(source)} is then opened by itself. Review the others once you have finished it.`);
  if (!(await askAbort(seen, new AbortController().signal, { label: "Abort, and review it", about }))) return;
  const review = (await call("waiting", { fetch: false })).find(({ branch }) => source.endsWith(`/${branch}`));
  if (review) await openReview([review]);
}

/**
 * @param {RevertStep[]} reverts
 * @param {string} seen
 */
async function abortAndSync(reverts, seen) {
  const about = [h("p", {}, "A sync then tries to save your work on the host, where what clashes waits. A curator can undo these, in the tables that are named, and review it:"),
    await showReverts(reverts),
    h("p", {}, "Work with values of a column that was made private can't wait there, so this merge opens again. If so, ask the curator to undo those first. Then abort, and sync.")];
  if (await askAbort(seen, new AbortController().signal, { label: "Abort, and sync", about })) await sync();
}

/**
 * Returns the label and the deed of the way to the result that was asked for, if the page has one.
 * @param {RefusedAnswer} refusal
 * @returns {[string, () => unknown] | undefined}
 */
function longWay({ alone, reverts, on }) {
  const seen = now.version;
  if (alone) return ["Review one branch by itself first…", () => abortAndReview(alone, seen)];
  if (!reverts?.length) return undefined;
  if (!on) return ["Undo the earlier change first…", () => abortAndUndo(reverts, seen)];
  return now.places.some(({ name }) => on.startsWith(`${name}/`)) ? ["Leave it to a curator…", () => abortAndSync(reverts, seen)] : undefined;
}

/**
 * Says why an answer is refused, and offers what can be done instead.
 * @param {RefusedAnswer} refusal
 * @param {(side: Side) => unknown} keep settles its clash
 */
export function offerWaysOn(refusal, keep) {
  const { take, source, message } = refusal;
  const way = longWay(refusal);
  /** @type {(label: string, deed: () => unknown) => HTMLElement} */
  const offer = (label, deed) => button(label, () => (close(), deed()));
  const close = tell("That answer can't be given here", [
    h("p", {}, way ? spellRefusal(refusal) : visible(sentence(message))),
    way && h("p", "muted", "An answer only chooses among the versions on its card, so nothing was changed."),
    way && refusal.redo && h("p", "muted", "If you keep the other version, you can then type these changes again."),
    h("div", "row", take && offer(`Keep “${sideNames(source)[take]}” instead`, () => keep(take)), way && offer(...way)),
  ]);
}
