// One table: search it, page through it, and change it and the rows that belong to its rows.
import { fetchListed } from "../attached/open.js";
import { address, button, h } from "../dom.js";
import { askExport } from "../files/export.js";
import { visible } from "../format.js";
import { icon } from "../icons.js";
import { rowsBeneath } from "./beneath.js";
import { askDescriptions } from "./describe.js";
import { onDealtWith } from "./edits.js";
import { askFilter } from "./filters.js";
import { commandKey, showKeys, undoWay } from "./keys.js";
import { tablePane } from "./pane.js";

/** @type {ViewMaker} */
export function tableView(params, signal) {
  const table = params.get("name") ?? "";
  /** @type {Search} */
  const search = { text: params.get("text") ?? "", filters: JSON.parse(params.get("filters") ?? "[]"), sort: params.get("sort") ?? "", descending: params.has("down") };
  /** @type {Spot} */
  let spot = JSON.parse(params.get("at") ?? "{}");
  const pane = tablePane(table, search, spot, signal, { turned, drawn, ready: (signal) => beneath.read(signal) });
  const { rows } = pane;
  /** @type {ReturnType<typeof rowsBeneath>} */
  const beneath = rowsBeneath(table, pane, signal, () => turned(spot));
  const box = h("input", { type: "search", placeholder: "Search every column", "aria-label": "Search", value: search.text, oninput: () => pane.change({ text: box.value }) });
  const fetchFiles = button([icon("file"), "Fetch files"], () => fetchListed(rows.page(), pane.say, signal));
  let opensBeneath = params.has("beneath");

  /** @param {Spot} to */
  function turned(to) {
    spot = to;
    if (signal.aborted) return;
    const { text, filters, sort, descending } = search;
    history.replaceState(null, "", address("table", {
      name: table, ...(text && { text }), ...(filters.length > 0 && { filters: JSON.stringify(filters) }), ...(sort && { sort }), ...(descending && { down: "yes" }),
      ...(Object.keys(spot).length > 0 && { at: JSON.stringify(spot) }), ...(beneath.isOpen() && { beneath: "yes" }),
    }));
  }

  /** @param {boolean} isFirst */
  function drawn(isFirst) {
    if (isFirst && !document.activeElement?.closest("main, dialog, .refused, [type=search]")) rows.focus();
    fetchFiles.hidden = !rows.page().columns.some((column) => column.type === "FILE");
    if (opensBeneath) beneath.open();
    opensBeneath = false;
  }

  /** @param {KeyboardEvent} event */
  function press(event) {
    if ((event.ctrlKey || event.metaKey) && commandKey(event) === "f") {
      box.focus();
      box.select();
    } else if (event.target === box && (event.key === "Enter" || event.key === "ArrowDown")) {
      rows.act(pane.showFound);
      if (box.value) rows.act(rows.startAtFound);
      rows.focus();
    } else if (!beneath.press(event)) {
      return;
    }
    event.preventDefault();
  }

  // Undo works wherever the focus is, unless that is in a box with an undo of its own.
  addEventListener("keydown", (event) => {
    if (!undoWay(event) || event.defaultPrevented || document.querySelector("dialog:modal") || document.activeElement?.matches("input, textarea")) return;
    event.preventDefault();
    beneath.lastUsed().rows.focus();
    beneath.lastUsed().rows.take(event);
  }, { signal });

  onDealtWith((edits) => beneath.lastUsed().rows.resume(edits), signal);

  function filter() {
    const add = (/** @type {Filter} */ made) => pane.change({ filters: [...search.filters, made] });
    return rows.page() && askFilter(table, rows.page(), pane.selectedColumn(), add);
  }

  function refresh() {
    beneath.refresh();
    return pane.load();
  }
  fetchFiles.hidden = true;
  fetchFiles.title = "Get the files of the rows that are listed, to see their thumbnails and to have them offline";
  const element = h("section", "table-view",
    h("div", "toolbar", h("h1", {}, visible(table)), box,
      button([icon("filter"), "Filter"], filter),
      h("span", "spacer"), fetchFiles,
      button("Describe…", () => rows.page() && askDescriptions(table, rows.page()), "quiet"),
      h("a", { className: "button", href: address("import", { table }) }, icon("import"), "Import"),
      button([icon("export"), "Export"], () => askExport(table, search)),
      button([icon("plus"), "Add row"], () => rows.goToBlank())),
    pane.chips, pane.element,
    h("footer", "row", pane.paging, h("span", "spacer"), pane.said, pane.openCell, beneath.toggle, button([icon("keyboard"), "Keys"], showKeys, "quiet tip")),
    beneath.element);
  element.onkeydown = press;
  return { element, refresh };
}
