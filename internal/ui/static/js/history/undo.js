// The two ways to undo a commit: taking it back while it is only on this laptop, and reverting it with a new one.
import { call } from "../api.js";
import { isLocked, warnIfHeld } from "../desk/rules.js";
import { ask, toast } from "../dialog.js";
import { address, button, h } from "../dom.js";
import { showSummary } from "../effects.js";
import { byline, count, subject, visible } from "../format.js";
import { haveName } from "../frame/settings.js";
import { changing, now } from "../state.js";
import { stopUndoAt } from "../table/undo.js";

/** @type {Record<ChangeKind, ChangeKind>} */
const opposites = { added: "deleted", changed: "changed", deleted: "added" };

/**
 * Returns what undoing some changes does.
 * @param {DiffSummary} changes
 * @returns {DiffSummary}
 */
function reversed({ tables, views }) {
  return {
    tables: tables?.map((t) => ({ ...t, change: opposites[t.change], added: t.deleted, deleted: t.added, schema: t.schema?.map((line) => `undoes: ${line}`) ?? null })) ?? null,
    views: views?.map((v) => ({ ...v, change: opposites[v.change] })) ?? null,
  };
}

/** @param {Entry} entry */
async function askRevert({ commit, message }) {
  if (!(await haveName())) return;
  const changes = await call("diff", { commit });
  const locked = now.rules.may_review ? [] : (changes.tables ?? []).map((t) => t.table).filter(isLocked);
  const [standing] = await call("standings", { commits: [commit] });
  const fate = standing === "waits" ? "What of it waits for review is withdrawn, with no curator."
    : standing === "turned-down" ? "A curator turned down some of these rows. Only those that reached the survey are changed."
    : locked.length > 0 && `The undoing will wait for a curator, since it changes what is locked: ${visible(locked.join(", "))}.`;
  const names = new Set(changes.tables?.map((t) => t.table));
  const boxes = [...names].map((name) => h("input", { type: "checkbox", checked: true, value: name }));
  const part = boxes.length > 1 && h("details", {}, h("summary", {}, "Undo it in some tables only"), h("div", "fields", boxes.map((box) => h("label", "inline", box, visible(box.value)))));
  const summary = [showSummary(reversed(changes)), part, fate && h("p", "callout", fate)];
  await ask({
    title: "Undo this commit?", confirm: "Undo it",
    body: [h("p", {}, `A new commit will reverse what “${subject(message)}” changed, and delete what it added. Later work is kept, and so is the history: colleagues can still read what it said.`), summary],
    action: async () => {
      const tables = boxes.filter((box) => box.checked).map((box) => box.value);
      if (part && tables.length === 0) throw new Error("Tick at least one table.");
      const done = await changing(call("revert", { commit, tables: tables.length < boxes.length ? tables : [] }));
      stopUndoAt("the undoing of a commit");
      if (done.outcome === "up-to-date") toast("note", "Nothing of that commit is in the tables, so there was nothing to undo.");
      if (done.conflicts > 0) location.hash = address("review");
      await warnIfHeld(done.would_be_held, false);
    },
  });
}

/**
 * @param {Entry[]} commits the newest, newest first
 * @param {string} seen the version in which they are
 */
function askTakeBack(commits, seen) {
  const about = commits.length === 1 ? "It hasn't left this laptop. Its changes become" : "They haven't left this laptop. Their changes become";
  return ask({
    title: commits.length === 1 ? "Take back this commit?" : `Take back ${count(commits.length, "commit")}?`, confirm: commits.length === 1 ? "Take it back" : "Take them back",
    body: [
      h("p", {}, `${about} uncommitted again, and nothing is lost. Whatever you then correct or discard never reaches the host.`),
      h("ul", "summaries", commits.map((c) => h("li", {}, h("span", {}, subject(c.message)), byline(c)))),
    ],
    action: async () => {
      const { reopened } = await changing(call("take-back", { commits: commits.length, seen }));
      location.hash = address(reopened ? "review" : "changes");
      toast("good", reopened ? "The merge is open again." : "Correct or discard the changes, and then commit again.");
    },
  });
}

/**
 * Returns the buttons that undo a commit, in the ways that it can be undone.
 * @param {string} commit
 * @param {AbortSignal} signal
 */
export async function undoButtons(commit, signal) {
  const seen = now.version;
  const ways = await call("ways-back", { commit }, signal);
  const later = ways.private.length - 1;
  return {
    /** The commit, if it hasn't left the laptop. */
    entry: ways.private.at(-1),
    takeBack: later >= 0 && button(later === 0 ? "Take back this commit" : `Take back this and ${count(later, "later commit")}`, () => askTakeBack(ways.private, seen), "small"),
    /** @param {Entry} entry */
    revert: (entry) => ways.on_branch && entry.parents?.length === 1 && button("Undo…", () => askRevert(entry), "small"),
  };
}
