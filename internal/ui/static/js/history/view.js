// The history as a graph, beside the commit that is chosen in it. A large merge is folded until it is asked for.
import { call, latest, wasAborted } from "../api.js";
import { address, button, fill, h, select } from "../dom.js";
import { byline, count, sentence, subject, visible } from "../format.js";
import { now } from "../state.js";
import { showCommit } from "./commit.js";
import { historyFilters } from "./filters.js";
import { drawCrossing } from "./graph.js";
import { layOut } from "./lanes.js";

/** @type {Partial<Record<CellEvent["standing"], string>>} */
const marks = { waits: "rows wait", "turned-down": "turned down" };

/** @type {ViewMaker} */
export function historyView(params, signal) {
  const from = params.get("from") ?? "";
  let chosen = params.get("commit") ?? "";
  /** @type {SpineEntry[]} */
  let spine = [];
  /** @type {[name: string, commit: string][]} */
  let names = [];
  const [list, detail, chooser] = [h("ol", { className: "commits", "aria-label": "Commits" }), h("div", "page commit"), h("span")];
  const [nextList, nextDetail, nextMarks] = [latest(signal), latest(signal), latest(signal)];

  /** The commit that a link asked for, which the list must have. */
  let sought = chosen;
  const filters = historyFilters(params, () => {
    sought = "";
    remember();
    refresh();
  });
  let newer = false;
  let drawButtons = async () => {};

  function remember() {
    history.replaceState(null, "", address("history", { ...(from && { from }), ...filters.value(), ...(chosen && { commit: chosen }) }));
  }

  /**
   * @param {Entry} entry
   * @param {Child} before
   * @param {Child} [after]
   */
  function item(entry, before, after) {
    return h("li", { "data-commit": entry.commit, "aria-current": String(entry.commit === chosen) }, before,
      h("button", { className: "entry", onclick: () => choose(entry) },
        h("span", "subject", subject(entry.message)),
        h("span", "under", names.map(([name, commit]) => commit === entry.commit && h("span", { className: "chip", title: name }, visible(name))), byline(entry))),
      after);
  }

  /** Marks the listed commits that have work which waits for review, or was turned down. */
  async function markStandings() {
    const items = [...list.querySelectorAll("li")].filter((item) => item.dataset.commit);
    const standings = await call("standings", { from, commits: items.map((item) => item.dataset.commit ?? "") }, nextMarks());
    for (const [i, item] of items.entries()) {
      const mark = marks[standings[i]];
      item.querySelector(".standing")?.remove();
      if (mark) item.querySelector(".under")?.prepend(h("span", "chip standing", mark));
    }
  }

  /**
   * Lists the commits that pass the filters, without the graph.
   * @param {Entry[]} shown
   */
  async function find(shown) {
    try {
      const { commits, more } = await call("commits", { from, ...filters.value(), skip: shown.length }, nextList());
      const all = [...shown, ...commits];
      fill(list, all.map((entry) => item(entry, h("span", "bullet"))), more && h("li", "more", button("Show older commits", () => find(all))),
        all.length === 0 && h("li", "more muted", "No commits match."));
      if (!detail.hasChildNodes() && all.length > 0) choose(all.find((entry) => entry.commit === chosen) ?? all[0]);
      await markStandings();
    } catch (error) {
      if (!wasAborted(error)) fill(list, h("li", { className: "more muted", role: "alert" }, sentence(error)));
    }
  }

  /** @param {Entry} entry */
  function choose(entry) {
    chosen = entry.commit;
    remember();
    for (const item of list.querySelectorAll("li")) item.ariaCurrent = String(item.dataset.commit === chosen);
    drawButtons = showCommit(detail, entry, nextDetail());
  }

  /** @param {SpineEntry} entry */
  function folder(entry) {
    const element = button([`${entry.merged ? "▾" : "▸"} ${count(entry.brought, "commit")}`, h("span", "tip", `by ${count(entry.authors, "person", "people")}`)], async () => {
      entry.merged = entry.merged ? null : await call("merged", { commit: entry.commit }, signal);
      draw();
    }, "small");
    element.ariaExpanded = String(Boolean(entry.merged));
    return element;
  }

  function draw() {
    const rows = spine.flatMap((entry) => [{ ...entry, main: true, entry }, ...(entry.merged ?? []).map((m) => ({ ...m, main: false, entry }))]);
    const crossings = layOut(rows);
    const lanes = 1 + crossings.reduce((most, c) => Math.max(most, c.lane, ...c.through, ...c.to), 0);
    const older = spine.at(-1)?.parents?.[0];
    fill(list, newer && h("li", "more", h("a", { className: "button", href: address("history", from ? { from } : {}) }, "Go to the newest commits")), rows.map((row, i) =>
      item(row, drawCrossing(crossings[i], lanes, (row.parents?.length ?? 0) > 1), row.main && row.entry.brought > 2 && folder(row.entry))),
      older && h("li", "more", button("Show older commits", async () => {
        spine.push(...(await call("history", { from: older }, nextList())).commits);
        draw();
      })));
    markStandings();
  }

  async function refresh() {
    if (Object.keys(filters.value()).length > 0) return Promise.all([find([]), drawButtons()]);
    const part = await call("history", { from, find: sought }, nextList());
    ({ newer } = part);
    names = Object.entries(part.names);
    if (part.commits[0].commit !== spine[0]?.commit) spine = part.commits; // otherwise what was unfolded stays so
    const branch = select(names.map(([name]) => [name, name]), from || now.status.branch);
    branch.ariaLabel = "Branch";
    branch.onchange = () => (location.hash = address("history", { from: branch.value }));
    fill(chooser, names.length > 1 && branch);
    draw();
    if (detail.hasChildNodes()) return drawButtons();
    const listed = spine.flatMap((entry) => [entry, ...(entry.merged ?? [])]).find((entry) => entry.commit.startsWith(chosen));
    choose(listed ?? (await call("history", { from: chosen }, signal)).commits[0]);
    list.querySelector('[aria-current="true"]')?.scrollIntoView({ block: "center" });
  }

  return { element: h("section", "history", h("div", "line", h("div", "toolbar", h("h1", {}, "History"), h("span", "spacer"), chooser), filters.element, list), detail), refresh };
}
