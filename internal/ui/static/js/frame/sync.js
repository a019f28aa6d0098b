// Committing and syncing, and what is said afterwards.
import { call, kindOf, stopWaiting } from "../api.js";
import { warnIfHeld } from "../desk/rules.js";
import { ask, dismissNews, news, toast } from "../dialog.js";
import { address, button, fill, h, labelled } from "../dom.js";
import { showSummary } from "../effects.js";
import { clashes, count, sentence } from "../format.js";
import { changing, followSync, now, refreshStatus } from "../state.js";
import { allSent, finishTyping, isTyping, refused } from "../table/edits.js";
import { askRemote, authorFields, haveName } from "./settings.js";

/**
 * Asks for a message, commits what the dialog lists, and reports whether it did. The dialog opens before the last edits
 * are on disk, or the start of a message that is typed at once would go into a cell.
 * @param {boolean} syncing whether a sync follows
 */
export async function askCommit(syncing) {
  finishTyping();
  const merging = now.status.merging.length > 0;
  const message = h("input", { required: true, placeholder: "Three days at the weir", value: merging ? "Settle the clashes" : "" });
  const author = now.named ? null : authorFields();
  const summary = h("div", "stack");
  let seen = "";
  const listed = allSent().then(refreshStatus).then(list);
  /** @type {string[] | undefined} */
  let held;

  function list() {
    seen = now.version;
    fill(summary, showSummary(now.status),
      refused.length > 0 && h("p", "callout", `This leaves out ${count(refused.length, "value")} that you typed and that couldn't be saved.`));
  }

  async function action() {
    await listed;
    await author?.save();
    if (now.status.clean && seen === now.version) return; // all that was typed was refused, or undone
    try {
      held = (await changing(call("commit", { message: message.value, seen }))).would_be_held;
    } catch (error) {
      if (kindOf(error) !== "stale") throw error;
      list();
      throw new Error("Something was changed while this was open, so nothing was committed. The list now shows all that would be.", { cause: error });
    }
  }
  const body = [labelled("What did you do?", message), author?.element, summary];
  const committed = await ask({ title: merging ? "Finish the merge" : "Commit your changes", body, confirm: syncing ? "Commit and sync" : "Commit", action });
  return committed && warnIfHeld(held, syncing);
}

/** Commits if there is anything to commit. */
export async function commitTyped() {
  if (finishTyping() || now.safety === "uncommitted") await askCommit(false);
  else toast("good", "There is nothing to commit.");
}

/** Syncs, after whatever has to come first. */
export async function sync() {
  const typed = finishTyping();
  if (!typed && now.safety !== "uncommitted") await refreshStatus();
  if (now.sync) return;
  if (now.status.conflicts > 0) {
    location.hash = address("review");
    toast("note", `Settle the ${clashes(now.status.conflicts)} first, or abort the merge.`);
    return;
  }
  if ((typed || !now.status.clean) && !(await askCommit(true))) return;
  if (!(await haveName())) return; // a sync may make a merge commit
  if (!now.status.shared && !(await askRemote())) return;
  dismissNews();
  const syncing = changing(call("sync", {}));
  followSync(syncing);
  await syncing.then(tellOutcome, tellFailure);
}

/** Reports whether anything was typed or committed that a sync which has just ended didn't take. */
const hasWorkLeft = () => isTyping() || refused.length > 0 || !now.status.clean || now.safety === "laptop-only";

/** @param {SyncResult} result */
function tellOutcome({ outcome, held, waits_whole: waitsWhole, decided, behind }) {
  const work = hasWorkLeft() ? "What you had committed" : "Your work";
  const said = {
    landed: `${work} is saved on the host, and merged.`,
    "nothing-to-save": `${work} was on the host already.`,
    queued: `${work} is saved on the host. Anyone's next sync merges it.`,
    "in-review": waitsWhole ? `${work} is saved on the host, where all of it waits for review.` : `${work} is saved on the host.`,
  }[outcome];
  const isCurrent = !behind && !waitsWhole && outcome !== "queued";
  news(held > 0 || !isCurrent || decided > 0 || hasWorkLeft() ? "note" : "good", h("b", {}, said),
    hasWorkLeft() && h("p", {}, "What you have typed since is only on this laptop."),
    held > 0 && h("p", {}, h("a", { href: address("held") }, `See the ${count(held, "row")} that ${held === 1 ? "waits" : "wait"} for review`), waitsWhole ? "." : ". The rest is merged."),
    isCurrent ? h("p", {}, "This laptop is up to date.") : behind && h("p", {}, `This laptop isn't up to date yet: ${behind}`),
    decided > 0 && h("p", {}, h("a", { href: address("decisions", { mine: "yes" }) }, `See ${count(decided, "decision")} about your work`)));
}

/** @param {unknown} error */
function tellFailure(error) {
  const kind = kindOf(error);
  const isSafe = now.safety === "saved" || now.safety === "in-review";
  const said = {
    unreachable: `The host can't be reached${isSafe ? "" : ", so this sync saved nothing there"}. Try again when you are online, or the drive is plugged in.`,
    unknown: "No answer came from the host. Sync again to learn whether your work was saved.",
    stopped: "The sync was stopped.",
  }[kind];
  news(kind === "stopped" ? "note" : "bad", h("b", {}, said ?? "The sync failed."), h("p", {}, isSafe ? "You had nothing new to save." : "Your work is still on this laptop."),
    kind !== "stopped" && h("small", {}, sentence(error)), kind === "lost" && !now.status.rewound && h("p", {}, button("Recover", askRecover, "small")));
}

/** Lets everyone go on with a host that has lost work. */
export async function askRecover() {
  /** @type {string[]} */
  let damage = [];
  const body = [
    h("p", {}, "Do this if the host was restored from a backup, or emptied. It is needed once, on any one laptop. Each laptop's next sync then puts back the work that it has."),
    h("p", "muted", "If nobody knows why the host lost work, ask whoever looks after it first. This reads all that the host holds, so use a good link."),
  ];
  const action = async () => void ({ damage } = await changing(call("recover", {})));
  if (!(await ask({ title: "Recover the host?", body, confirm: "Recover and sync", action, stop: stopWaiting }))) return;
  if (damage.length === 0) await sync();
  else toast("bad", h("b", {}, "This laptop can't mend all of it. Try on a colleague's."), damage.slice(0, 5).map((text) => h("p", {}, sentence(text))));
}
