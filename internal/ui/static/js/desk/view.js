// The curator's desk: the work that waits or, once a merge is open, its clashes.
import { call, latest } from "../api.js";
import { address, button, fill, h, placeholder, select } from "../dom.js";
import { clashes, number, visible } from "../format.js";
import { askCommit, sync } from "../frame/sync.js";
import { sqlBox } from "../sql.js";
import { changing, now } from "../state.js";
import { askAbort } from "./abort.js";
import { sourceName } from "./clash.js";
import { ruledCard } from "./ruled.js";
import { askBulk, openClash } from "./settle.js";
import { addedTwiceCard, isAddedTwice } from "./twice.js";
import { sharedValue, sharedValueCard } from "./unique.js";
import { showWaiting } from "./waiting.js";

const facetNames = { table: "All tables", column: "All columns", kind: "All kinds", author: "Everyone", source: "All branches" };

const example = `-- Settle clashes by a rule. You are shown what it changes before anything is saved.
UPDATE trail_conflicts SET value = max(ours, theirs) WHERE column_name = 'individuals' AND ours NOT NULL AND theirs NOT NULL;`;

/**
 * @param {Clash[]} clashes
 * @param {AbortSignal} signal
 */
function cardsOf(clashes, signal) {
  const rows = Map.groupBy(clashes.filter(isAddedTwice), (clash) => clash.row);
  // A filter may pick just some of a row's cells. A card for the whole row would then settle only those.
  const isWholeRow = (/** @type {Clash} */ clash) => isAddedTwice(clash) && rows.get(clash.row)?.length === clash.row_clashes;
  const groups = Map.groupBy(clashes, (clash) => (isWholeRow(clash) ? clash.row : sharedValue(clash) ?? clash));
  return [...groups.values()].map((some) => {
    if (some[0].kind === "rule") return ruledCard(some[0], signal);
    if (some[0].kind === "unique" && some.length > 1) return sharedValueCard(some, signal);
    return isWholeRow(some[0]) ? addedTwiceCard(some, signal) : openClash(some[0], signal);
  });
}

/** What the curator has set, which stays while they follow a link to a row and come back. */
const fresh = () => ({ merge: "", chosen: /** @type {Map<string, string>} */ (new Map()), text: "", skip: 0, ruleShown: false });
let kept = fresh();

/** @type {ViewMaker} */
export function deskView(_, signal) {
  const merge = now.status.merging.join();
  if (kept.merge !== merge) kept = { ...fresh(), merge };
  const { chosen } = kept;
  /** @type {{card: number, side: string} | undefined} Where the last decision was made, if the focus is to go on from there. */
  let decidedAt;
  const next = latest(signal);
  const element = h("section", "page desk");
  const [head, selects, bulk, list] = [h("div", "toolbar"), h("span", "facets"), h("span", "facets"), h("div", "stack")];
  const text = h("input", { type: "search", placeholder: "Search the clashes", "aria-label": "Search the clashes", value: kept.text, oninput: () => go(0) });
  const filters = h("div", "row filters", text, selects);
  const rule = sqlBox(sessionStorage.getItem("settling") ?? example, signal);
  const box = h("details", { className: "rule", open: kept.ruleShown }, h("summary", {}, "Settle with SQL"), rule.element);
  rule.input.oninput = () => now.has_readers || sessionStorage.setItem("settling", rule.input.value);
  box.ontoggle = () => (kept.ruleShown = box.open);
  list.addEventListener("click", ({ target }) => {
    const card = target instanceof Element && target.closest("button")?.closest(".stack > .clash:not(.clash *)");
    if (card) decidedAt = { card: [...list.children].indexOf(card), side: target.closest(".version")?.classList[1] ?? "theirs" };
  });
  // A key that is held down would settle card after card unseen.
  list.addEventListener("keydown", (event) => event.repeat && ["Enter", " "].includes(event.key) && event.preventDefault());

  /** Gives the focus to the card that has taken the place of the one that was settled, or else to what comes next. */
  function refocus() {
    if (!decidedAt || document.activeElement !== document.body) return;
    const cards = list.querySelectorAll(":scope > .clash");
    const card = cards[Math.min(decidedAt.card, cards.length - 1)];
    /** @type {HTMLElement | null} */ (card ? card.querySelector(`.version.${decidedAt.side} button`) : head.querySelector(".primary"))?.focus({ preventScroll: !card });
  }

  /** @param {number} to */
  function go(to) {
    kept.skip = to;
    kept.text = text.value;
    return refresh();
  }

  /**
   * @param {string} facet
   * @param {string} all
   * @param {ClashesPage} page
   */
  function facetSelect(facet, all, { facets, kinds }) {
    const counts = facets[facet] ?? {};
    const values = Object.keys(counts).sort();
    /** @param {string} value */
    const label = (value) => `${visible((facet === "kind" && kinds[value]) || value) || "(none)"} (${number(counts[value])})`;
    const element = select([["", all], ...values.map((value) => /** @type {[string, string]} */ ([`=${value}`, label(value)]))], chosen.has(facet) ? `=${chosen.get(facet)}` : "");
    element.ariaLabel = `Filter by ${facet}`;
    element.onchange = () => {
      if (element.value) chosen.set(facet, element.value.slice(1));
      else chosen.delete(facet);
      go(0);
    };
    return (values.length > 1 || chosen.has(facet)) && element;
  }

  /** It goes on while the list is read again, and the status then brings what it has found. */
  const check = () => changing(call("waiting", { fetch: true }, signal));

  /** Its dialog goes on reading while the list is read again. */
  const abort = (/** @type {string} */ seen) => askAbort(seen, signal);

  /** @returns {Promise<unknown>} */
  async function refresh() {
    const signal = next();
    const { merging, shared } = now.status;
    if (merging.length === 0) return showWaiting(element, signal, check);
    const { skip } = kept;
    const filter = { facets: Object.fromEntries(chosen), text: text.value.trim() };
    const page = await call("clashes", { filter, skip }, signal);
    const spent = [...chosen].filter(([facet, value]) => !Object.hasOwn(page.facets[facet] ?? {}, value));
    if (spent.length > 0 || skip > 0 && page.clashes.length === 0) {
      spent.forEach(([facet]) => chosen.delete(facet));
      return go(0);
    }
    if (!head.isConnected) fill(element, head, filters, box, list);
    const from = now.places.find((place) => place.carrier && merging[0].startsWith(`${place.name}/`))?.name;
    const finish = button(shared ? "Finish and sync" : "Finish", shared ? () => sync(from) : () => askCommit(false), "primary");
    finish.disabled = page.total > 0;
    fill(head, h("h1", {}, page.total > 0 ? `${clashes(page.total)} to settle` : "Review"),
      h("small", { title: merging.join("\n") }, merging.length === 1 ? sourceName(merging[0]) : `Merging ${merging.length} branches`),
      h("span", "spacer"), page.take_back > 0 && button("Take back the last decision", () => changing(call("unsettle", { seen: page.version })), "quiet"),
      button("Abort", () => abort(page.version), "danger quiet"), bulk, finish);
    filters.hidden = box.hidden = page.total === 0;
    fill(selects, Object.entries(facetNames).map(([facet, all]) => facetSelect(facet, all, page)));
    fill(bulk, page.in_bulk > 1 && button(`Settle ${page.in_bulk === page.total ? "all" : "these"} ${number(page.in_bulk)}…`, () => askBulk(filter, page)));
    const end = skip + page.clashes.length;
    fill(list, cardsOf(page.clashes, signal),
      page.total === 0 ? placeholder("Everything is settled", h("p", {}, h("a", { href: address("changes") }, "Look over the result"), " if you like, then finish."))
        : page.matching === 0 && placeholder("No clashes match"),
      page.matching > page.clashes.length && h("div", "row", h("span", "muted", `${number(skip + 1)}–${number(end)} of ${number(page.matching)}`),
        skip > 0 && button("Back to the first", () => go(0)), end < page.matching && button("Next", () => go(end).then(() => element.scrollTo(0, 0)))));
    return refocus();
  }
  return { element, refresh };
}
