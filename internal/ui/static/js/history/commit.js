// One commit, and what it changed.
import { call } from "../api.js";
import { showDiff } from "../diff.js";
import { fill, h } from "../dom.js";
import { byline, count, subject, visible } from "../format.js";
import { undoButtons } from "./undo.js";

/** @type {Partial<Record<CellEvent["standing"], string>>} */
const standings = {
  waits: "Rows of this commit wait for review, and are not in the survey yet.",
  "turned-down": "A curator turned down rows of this commit, so not all of it is in the survey.",
  withdrawn: "Rows of this commit were withdrawn from review, and are not in the survey.",
};

/**
 * Shows a commit, and returns the function that brings its buttons up to date.
 * @param {HTMLElement} into
 * @param {Entry} entry
 * @param {AbortSignal} signal
 */
export function showCommit(into, entry, signal) {
  const { commit, message } = entry;
  const parents = entry.parents?.length ?? 0;
  const rest = message.split("\n").slice(1).join("\n").trim();
  const [changes, buttons, standing] = [h("div", "stack"), h("div", "row"), h("div")];
  fill(into,
    h("div", "toolbar", h("h2", {}, subject(message)), h("span", "spacer"), buttons),
    h("p", "row", byline(entry), h("code", { title: commit }, commit.slice(0, 12)), parents > 1 && h("span", "chip", `merge of ${count(parents, "line")} of work`)),
    rest && h("p", "message", visible(rest)), standing, changes);
  call("diff", { commit }, signal).then((summary) =>
    fill(changes, summary.tables?.length || summary.views?.length ? showDiff({ commit }, summary, signal) : h("p", "muted", "It changed no table.")));

  async function drawButtons() {
    const { takeBack, revert } = await undoButtons(commit, signal);
    fill(buttons, takeBack, revert(entry));
    const [fate] = await call("standings", { commits: [commit] }, signal);
    const words = parents === 1 && standings[fate];
    fill(standing, words && h("p", "callout", words));
  }
  drawButtons();
  return drawButtons;
}
