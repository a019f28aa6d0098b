// The changes that are not yet committed.
import { call, kindOf, latest } from "./api.js";
import { heldCallout, lockChip } from "./desk/rules.js";
import { ask } from "./dialog.js";
import { showDiff } from "./diff.js";
import { address, button, fill, h, placeholder } from "./dom.js";
import { showSummary } from "./effects.js";
import { showLinks, unsavedLinks } from "./files/links.js";
import { subject } from "./format.js";
import { askCommit } from "./frame/sync.js";
import { undoButtons } from "./history/undo.js";
import { changing, now } from "./state.js";
import { stopUndoAt } from "./table/undo.js";

/**
 * @param {string} table or empty for all
 * @param {PageStatus} seen what the person is looking at
 */
function askDiscard(table, seen) {
  const summary = h("div", "stack");

  function list() {
    const { status } = seen;
    fill(summary, showSummary(table ? { tables: status.tables?.filter((t) => t.table === table) ?? null, views: null } : status));
  }

  async function action() {
    try {
      await changing(call("discard", { table, seen: seen.version }));
    } catch (error) {
      if (kindOf(error) !== "stale") throw error;
      seen = now;
      list();
      throw new Error("Something was changed while this was open, so nothing was discarded. The list now shows all that would be.", { cause: error });
    }
    stopUndoAt("the discarding");
  }
  list();
  return ask({
    title: table ? `Discard the changes to ${table}?` : "Discard all changes?", confirm: "Discard", look: "danger", action,
    body: [h("p", {}, "They were never committed, so they can't be brought back."), summary],
  });
}

/** @type {ViewMaker} */
export function changesView(_, signal) {
  const element = h("section", "page");
  const next = latest(signal);

  /** @param {AbortSignal} signal */
  async function offerTakeBack(signal) {
    const { entry, takeBack } = await undoButtons(now.status.head, signal);
    if (!entry) return;
    element.append(h("div", "callout quiet row", h("span", {}, `Your last commit, “${subject(entry.message)}”, hasn't left this laptop.`), h("span", "spacer"), takeBack));
  }

  function refresh() {
    const signal = next();
    const seen = now;
    const { status } = seen;
    const links = unsavedLinks();
    const merging = status.merging.length > 0;
    fill(element,
      h("div", "toolbar", h("h1", {}, "Changes"), h("span", "spacer"), !status.clean && (merging
        ? h("a", { className: "button", href: address("review") }, "Go to the open merge")
        : [button("Discard all", () => askDiscard("", seen), "danger quiet"), button("Commit…", () => askCommit(false))])),
      heldCallout(),
      links.length > 0 && h("div", "callout row", h("span", {}, `${links.join(", ")} may have edits that are not committed.`), h("span", "spacer"), button("See the linked files", showLinks, "small")),
      status.clean
        ? links.length === 0 && placeholder("Nothing to commit", h("p", {}, "What you edit or import shows here until you commit it."))
        : showDiff({}, status, signal, (t) => [lockChip(t.table), !merging && button("Discard", () => askDiscard(t.table, seen), "small quiet")]));
    return offerTakeBack(signal);
  }
  return { element, refresh };
}
