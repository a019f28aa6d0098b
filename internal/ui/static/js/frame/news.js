// What curators have decided about this person's work. It stays, through reloads and restarts, until they say that they have read it.
import { call } from "../api.js";
import { address, button, fill, h } from "../dom.js";
import { clashes, count, person, visible } from "../format.js";
import { changing, now, onStatus } from "../state.js";

/** The most items that are shown at a time. The others come up as those are read. */
const mostItems = 3;

/** @param {News} item */
function line({ kind, commit, count: decisions, why, notes }) {
  const who = h("b", { title: commit.author }, person(commit.author));
  return h("p", {}, {
    rejected: [who, " turned down work of yours: ", h("q", {}, visible(why ?? ""))],
    accepted: [who, " accepted work of yours that waited for review."],
    decided: [who, ` settled ${clashes(decisions)} over your work.`],
    reopened: `Note that ${visible(notes?.[0] ?? "")}.`,
    departed: `Note that ${visible(notes?.[0] ?? "")}.`,
    unknown: "Something may have been decided about your work, which couldn't be read.",
  }[kind]);
}

export function newsBar() {
  const element = h("section", { "aria-label": "News of your work", role: "status" });
  let drawn = "";

  function draw() {
    if (drawn === JSON.stringify(now.news)) return;
    drawn = JSON.stringify(now.news);
    const shown = now.news.toSorted((a, b) => Number(b.kind === "rejected") - Number(a.kind === "rejected")).slice(0, mostItems);
    element.hidden = shown.length === 0;
    element.className = `newsbar ${shown[0]?.kind === "rejected" ? "bad" : "note"}`;
    fill(element,
      h("div", {}, shown.map(line), now.news.length > shown.length && h("small", {}, `and ${count(now.news.length - shown.length, "more item")}`)),
      h("a", { className: "button", href: address("decisions", { mine: "yes" }) }, "See what was decided"),
      button("I have read this", () => changing(call("mark-read", { ids: shown.map((item) => item.id) }))));
  }
  onStatus(draw);
  draw();
  return element;
}
