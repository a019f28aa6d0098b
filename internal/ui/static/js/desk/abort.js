// Giving up an open merge.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { showDiff } from "../diff.js";
import { h } from "../dom.js";
import { changing, now, refreshStatus } from "../state.js";
import { stopUndoAt } from "../table/undo.js";

/**
 * Reports whether the merge was aborted.
 * @param {string} seen the version of the merge that is shown
 * @param {AbortSignal} signal
 * @param {{label: string, about: Child}} [next] what the caller then does
 */
export async function askAbort(seen, signal, next) {
  await refreshStatus(); // the list is made from the status, which may be older than the merge that is shown
  const about = "The tables go back to how they were before it. Your decisions are dropped, and so is all that you have typed since it began. The work that was being merged in is not lost.";
  const lost = Boolean(now.status.tables?.length || now.status.views?.length) && [h("p", {}, "These changes leave the tables:"), showDiff({}, now.status, signal)];
  return ask({
    title: "Abort this merge?", confirm: h("button", "danger", next?.label ?? "Abort"), look: "wide",
    action: () => changing(call("abort", { seen })).then(() => stopUndoAt("the aborting of the merge")),
    body: [h("p", {}, about), next?.about, lost],
  });
}
