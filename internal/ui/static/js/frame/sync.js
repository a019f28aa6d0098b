// Committing and syncing, and what is said afterwards.
import { call, kindOf, stopWaiting } from "../api.js";
import { isUndoing } from "../desk/clash.js";
import { warnIfHeld } from "../desk/rules.js";
import { ask, dismissNews, dropAside, toast } from "../dialog.js";
import { address, fill, h, labelled } from "../dom.js";
import { showSummary } from "../effects.js";
import { showLinks } from "../files/links.js";
import { clashes, count, sentence } from "../format.js";
import { carrierName, changing, followSync, isCarrier, now, refreshStatus } from "../state.js";
import { betweenEdits, finishTyping, refused } from "../table/edits.js";
import { tellFailure, tellOutcome } from "./outcome.js";
import { askHome } from "./places.js";
import { askRemote, authorFields, haveName } from "./settings.js";

/** Words a commit for somebody who gave no message. To insist on one would make it of the next row that they type. */
function plainMessage() {
  const names = [...(now.status.tables ?? []).map((t) => t.table), ...(now.status.views ?? []).map((v) => v.view)];
  return names.length > 0 && names.length <= 4 ? `Edit ${names.join(", ")}` : "Edit the tables";
}

/**
 * Asks for a message, commits what the dialog lists, and reports whether it did. The dialog opens before the last edits
 * are on disk, or the start of a message that is typed at once would go into a cell.
 * @param {boolean} syncing whether a sync follows
 */
export async function askCommit(syncing) {
  dropAside();
  finishTyping();
  const merging = now.status.merging.length > 0;
  const { reasons } = now;
  const settled = now.status.merging.some(isUndoing) ? "Undo a commit, and settle its clashes" : "Settle the clashes";
  const message = h("input", { placeholder: "Three days at the weir", value: merging ? reasons || settled : "" });
  const author = now.named ? null : authorFields();
  const summary = h("div", "stack");
  let seen = "";
  betweenEdits(() => refreshStatus().then(list));
  /** @type {string[] | undefined} */
  let held;

  function list() {
    seen = now.version;
    fill(summary, showSummary(now.status),
      refused.length > 0 && h("p", "callout", `This leaves out ${count(refused.length, "value")} that you typed and that couldn't be saved.`));
  }

  async function commit() {
    await author?.save();
    if (now.status.clean && seen === now.version) return; // all that was typed was refused, or undone
    try {
      held = (await changing(call("commit", { message: message.value.trim() || plainMessage(), seen }))).would_be_held;
    } catch (error) {
      if (kindOf(error) !== "stale") throw error;
      list();
      throw new Error("Something was changed while this was open, so nothing was committed. The list now shows all that would be.", { cause: error });
    }
  }
  const body = [labelled("What did you do?", message, reasons && "Those whose work you turned down are shown this."), author?.element, summary];
  const title = merging ? "Finish the merge" : "Commit your changes";
  const committed = await ask({ title, body, confirm: syncing ? "Commit and sync" : "Commit", action: () => betweenEdits(commit), behind: true });
  return committed && warnIfHeld(held, syncing);
}

/** Commits if there is anything to commit. */
export async function commitTyped() {
  if (finishTyping() || now.safety === "uncommitted" && !now.status.clean) await askCommit(false);
  else if (now.status.unsaved_links) await showLinks();
  else toast("good", "There is nothing to commit.");
}

/** Tells of the clashes that a side branch's sync has left on this laptop. The person may be typing, so the view stays. */
function showOpenClashes() {
  const link = h("a", { href: address("review") }, `Settle the ${clashes(now.status.conflicts)}`);
  toast("note", h("b", {}, "Your work clashes with newer work on this branch, so it isn't on the host yet."), h("p", {}, link, ", and sync again."));
}

/**
 * @param {unknown} refusal that of a sync which has sent nothing
 * @param {string} [place]
 */
async function offerToSendPlain(refusal, place) {
  const body = [h("p", {}, sentence(refusal).replace(/ Press Sync .*/s, "")),
    h("p", {}, "If you send them as they are, every member can read them in the history, for good. Until then your work is not on the host.")];
  const title = "Send private values in the clear?";
  if (await ask({ title, body, confirm: "Send the values in the clear", look: "danger", action: () => true, late: true })) await sync(place, true);
}

/**
 * Syncs, after whatever has to come first.
 * @param {string} [place] one other than that of a plain sync
 * @param {boolean} [sendPlain] whether the person has just agreed to send private values that can't be sealed
 * @returns {Promise<void>}
 */
export async function sync(place, sendPlain = false) {
  dropAside();
  const typed = finishTyping();
  if (!typed && (now.safety !== "uncommitted" || now.status.clean)) await refreshStatus();
  if (now.status.conflicts > 0) {
    location.hash = address("review");
    toast("note", `Settle the ${clashes(now.status.conflicts)} first, or abort the merge.`);
    return;
  }
  const commits = typed || !now.status.clean;
  if (commits && !(await askCommit(true))) return;
  // This comes after the commit's dialog, or a message that is typed at once would go into a cell.
  if (now.sync && !now.by_itself) return toast("note", "A sync is under way. Wait for it, or stop it, and then sync again.");
  if (!(await haveName())) return; // a sync may make a merge commit
  if (!now.status.shared && !(await askRemote(commits))) return;
  dismissNews();
  const wasSafe = ["saved", "in-review"].includes(now.safety);
  const syncing = changing(call("sync", { place: place ?? now.main_place, keepEdits: true, sendPlain }));
  followSync(syncing);
  try {
    tellOutcome(await syncing, place ?? now.main_place, wasSafe);
  } catch (error) {
    if (now.status.conflicts > 0) showOpenClashes();
    else if (kindOf(error) === "plain-values") await offerToSendPlain(error, place);
    else if (kindOf(error) !== "which-home") tellFailure(error, place ?? now.main_place);
    else if (await askHome()) await sync(place);
  }
}

/**
 * Lets everyone go on with a host that has lost work.
 * @param {string} place
 */
export async function askRecover(place) {
  /** @type {string[]} */
  let damage = [];
  const host = isCarrier(place) ? carrierName(place) : "the host";
  const body = [
    h("p", {}, `Do this if ${host} was restored from a backup, or emptied. It is needed once, on any one laptop. Each laptop's next sync then puts back the work that it has.`),
    h("p", "muted", `If nobody knows why ${host} lost work, ask whoever looks after it first. This reads all that it holds, so use a good link.`),
    h("p", "muted", "If it is on a drive, make sure that the drive is connected. Otherwise this puts the survey in a folder that nobody else sees."),
  ];
  const action = async () => void ({ damage } = await changing(call("recover", { place })));
  if (!(await ask({ title: `Recover ${host}?`, body, confirm: "Recover and sync", action, stop: stopWaiting }))) return;
  if (damage.length === 0) await sync(place);
  else toast("bad", h("b", {}, "This laptop can't mend all of it. Try on a colleague's."), damage.slice(0, 5).map((text) => h("p", {}, sentence(text))));
}
