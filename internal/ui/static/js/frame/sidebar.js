// The list of views and tables.
import { isLocked } from "../desk/rules.js";
import { address, button, fill, h } from "../dom.js";
import { askExportAll } from "../files/export.js";
import { showLinks } from "../files/links.js";
import { brief, count, person, visible } from "../format.js";
import { icon } from "../icons.js";
import { mainPlace, now, onStatus } from "../state.js";
import { showPlaces } from "./places.js";
import { askAuthor, askRemote, quitButton, watchSwitch } from "./settings.js";

const find = h("input", { type: "search", placeholder: "Find a table (Ctrl+K)", "aria-label": "Find a table" });

export function findTable() {
  document.body.classList.add("menu-open");
  find.hidden = false;
  find.focus();
  find.select();
}

export function sidebar() {
  const [head, places, tables, foot] = [h("div", "brand"), h("div", "places"), h("div", "tables"), h("div", "foot")];
  const logo = h("img", { src: "icon.svg", alt: "" });
  const exportAll = button([icon("export"), h("span", {}, "Export all")], askExportAll, "quiet");
  const links = button([icon("sync"), h("span", {}, "Linked files")], showLinks, "quiet");
  find.oninput = draw;
  find.onkeydown = (event) => {
    const links = event.key === "Enter" ? [...tables.querySelectorAll("a")] : [];
    const found = links.find((a) => a.firstChild?.textContent?.toLowerCase() === find.value.trim().toLowerCase()) ?? links[0];
    if (!found) return;
    found.click();
    find.value = "";
    find.blur();
    if (found.ariaCurrent) dispatchEvent(new HashChangeEvent("hashchange")); // which gives its grid the focus
  };

  /**
   * @param {string} view
   * @param {Record<string, string>} params
   * @param {Child[]} children
   */
  function link(view, params, ...children) {
    const [here, query] = location.hash.slice(2).split("?");
    const current = here === view && Object.entries(params).every(([name, value]) => new URLSearchParams(query).get(name) === value);
    return h("a", { href: address(view, params), ariaCurrent: current ? "page" : undefined }, children);
  }

  function draw() {
    const { status } = now;
    const changed = new Set(status.tables?.map((t) => t.table));
    /** @param {number} n */
    const badge = (n) => n > 0 && h("span", "badge", brief(n));
    /** @param {string} name */
    const wanted = (name) => name.toLowerCase().includes(find.value.trim().toLowerCase());
    fill(head, logo, h("div", { title: now.folder }, h("b", {}, now.name), h("small", {}, `branch ${status.branch}`)));
    fill(places,
      link("changes", {}, icon("changes"), h("span", {}, "Changes"), badge(changed.size)),
      link("history", {}, icon("history"), h("span", {}, "History")),
      link("review", {}, icon("review"), h("span", {}, "Review"), badge(status.merging.length > 0 ? status.conflicts : status.reviews.length)),
      status.held_rows > 0 && link("held", {}, icon("clock"), h("span", {}, "Rows that wait"), badge(now.held_rows)),
      link("decisions", now.news.length > 0 ? { mine: "yes" } : {}, icon("check"), h("span", {}, "Decisions"), badge(now.news.length)),
      mainPlace()?.reached && link("members", {}, icon("people"), h("span", {}, "Members")),
      link("import", {}, icon("import"), h("span", {}, "Import")),
      now.tables.length > 0 && [exportAll, links],
      link("sql", {}, icon("sql"), h("span", {}, "SQL")));
    find.hidden = now.tables.length < 10 && !find.value && document.activeElement !== find;
    fill(tables,
      now.tables.filter((t) => wanted(t.name)).map(({ name, rows }) => link("table", { name }, h("span", { title: name }, visible(name)),
        isLocked(name) && h("i", { className: "lock", title: "Locked" }, icon("lock")), changed.has(name) && h("i", { className: "dot", title: "Has uncommitted changes" }), h("small", { title: count(rows, "row") }, brief(rows)))),
      now.views.filter(wanted).map((name) => link("sql", { view: name }, h("span", {}, visible(name)), h("small", {}, "view"))),
      now.tables.length === 0 && h("p", "muted", "None yet."));
    fill(foot,
      button([icon("settings"), h("span", {}, now.named ? person(now.author) : "Give your name")], askAuthor, "quiet"),
      button([icon("key"), h("span", {}, mainPlace() ? "Address and key" : "Share this survey")], () => askRemote(), "quiet"),
      mainPlace()?.reached && button([icon("stick"), h("span", {}, "Sticks and crew")], showPlaces, "quiet"),
      mainPlace()?.reached && watchSwitch(),
      quitButton());
  }

  const element = h("nav", { className: "sidebar", "aria-label": "Views and tables" }, head, places, h("h3", {}, "Tables"), find, tables, foot);
  addEventListener("click", (event) => {
    if (event.target instanceof Element && (event.target.closest("a") || !event.target.closest(".sidebar, .menu"))) document.body.classList.remove("menu-open");
  });
  onStatus(draw);
  addEventListener("hashchange", draw);
  draw();
  requestAnimationFrame(() => tables.querySelector("[aria-current]")?.scrollIntoView({ block: "center" }));
  return element;
}
