// Committing and syncing, and what is said afterwards.
import { call, kindOf } from "../api.js";
import { ask, toast } from "../dialog.js";
import { address, h, labelled } from "../dom.js";
import { clashes, count, sentence, showCounts, visible } from "../format.js";
import { changing, now, refreshStatus } from "../state.js";
import { askRemote, authorFields } from "./settings.js";

/**
 * Asks for a message, commits, and reports whether it did.
 * @param {boolean} syncing whether a sync follows
 */
export function askCommit(syncing) {
  const merging = now.status.merging.length > 0;
  const message = h("input", { required: true, placeholder: "Three days at the weir", value: merging ? "Settle the clashes" : "" });
  // An author with an address and no setting comes from the environment. Otherwise it is only a login name.
  const author = now.user_name || now.author.includes("<") ? null : authorFields();
  const body = [
    labelled("What did you do?", message),
    author?.element,
    h("ul", "summaries", now.status.tables?.map((t) => h("li", {}, h("span", {}, visible(t.table)), showCounts(t)))),
  ];
  return ask({
    title: merging ? "Finish the merge" : "Commit your changes", body, confirm: syncing ? "Commit and sync" : "Commit",
    action: async () => {
      await author?.save();
      await changing(call("commit", { message: message.value }));
    },
  });
}

/** Syncs, after whatever has to come first. */
export async function sync() {
  await refreshStatus();
  if (now.status.conflicts > 0) {
    location.hash = address("review");
    toast("note", `Settle the ${clashes(now.status.conflicts)} first, or abort the merge.`);
    return;
  }
  if (!now.status.clean && !(await askCommit(true))) return;
  if (!now.status.shared && !(await askRemote())) return;
  const syncing = changing(call("sync", {}));
  refreshStatus();
  await syncing.then(tellOutcome, tellFailure);
}

/** @param {SyncResult} result */
function tellOutcome({ outcome, conflicts, decided, behind }) {
  const said = {
    landed: "Your work is saved on the host.",
    "nothing-to-save": "The host has all your work.",
    "in-review": `Your work is saved for review: it clashes with a colleague's in ${count(conflicts, "place")}. You can go on working.`,
  }[outcome];
  toast(outcome === "in-review" || behind || decided > 0 ? "note" : "good", h("b", {}, said),
    behind ? h("p", {}, `This laptop isn't up to date yet: ${behind}`) : outcome !== "in-review" && h("p", {}, "This laptop is up to date."),
    decided > 0 && h("p", {}, h("a", { href: address("decisions", { mine: "yes" }) }, `See ${count(decided, "decision")} about your work`)));
}

/** @param {unknown} error */
function tellFailure(error) {
  const said = {
    unreachable: "The host can't be reached, so this sync saved nothing there. Try again when you are online, or the drive is plugged in.",
    unknown: "No answer came from the host. Sync again to learn whether your work was saved.",
    stopped: "The sync was stopped.",
  }[kindOf(error)];
  toast("bad", h("b", {}, said ?? "The sync failed."), h("p", {}, "Your work is still on this laptop."), h("small", {}, sentence(error)));
}
