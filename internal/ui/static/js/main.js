// Puts the page together, and shows the view that the address names.
import { latest } from "./api.js";
import { changesView } from "./changes.js";
import { deskView } from "./desk/view.js";
import { decisionsView } from "./desk/decisions.js";
import { report, toast, toasts } from "./dialog.js";
import { address, fill, h, placeholder } from "./dom.js";
import { importView } from "./files/import.js";
import { sentence } from "./format.js";
import { newsBar } from "./frame/news.js";
import { progressBar } from "./frame/progress.js";
import { drawSafety, safetyBar } from "./frame/safety.js";
import { findTable, sidebar } from "./frame/sidebar.js";
import { handoverView, watchForEnd } from "./frame/stopped.js";
import { commitTyped, sync } from "./frame/sync.js";
import { heldView } from "./held.js";
import { historyView } from "./history/view.js";
import { membersView } from "./members/view.js";
import { warningsBar } from "./members/warnings.js";
import { Refusal } from "./refusal.js";
import { sqlView } from "./sql.js";
import { startView } from "./start/view.js";
import { now, onStatus, trouble, watchStatus } from "./state.js";
import { commandKey } from "./table/keys.js";
import { watchDrafts } from "./table/kept.js";
import { refusedEdits } from "./table/refused.js";
import { tableView } from "./table/view.js";

/** @type {Map<string, ViewMaker>} */
const views = new Map(Object.entries({
  table: tableView, changes: changesView, history: historyView, review: deskView, held: heldView, decisions: decisionsView, sql: sqlView, import: importView,
  members: membersView, handover: handoverView,
}));

const main = h("main");
const nextView = latest();
/** @type {View | undefined} */
let view;
let version = "";

function show() {
  const [name, query] = location.hash.slice(2).split(/\?(.*)/s);
  const make = views.get(name);
  if (!make) {
    const first = now.tables[0];
    location.replace(now.status.merging.length > 0 ? address("review") : first ? address("table", { name: first.name }) : address("import"));
    return;
  }
  view = make(new URLSearchParams(query), nextView());
  fill(main, view.element);
  view.refresh?.();
}

/** @type {"" | "trouble" | "setup" | "database"} */
let stage = "";

function follow() {
  const next = now.name ? "database" : now.folder ? "setup" : "trouble";
  const latestVersion = JSON.stringify([now.version, now.host_version, now.status?.unsaved_links]);
  const changed = latestVersion !== version;
  version = latestVersion;
  if (next === stage) {
    if (changed) view?.refresh?.();
    return;
  }
  stage = next;
  if (stage === "trouble") fill(document.body, placeholder("The database can't be read", h("p", {}, sentence(trouble))));
  if (stage === "setup") fill(document.body, startView(), progress, toasts);
  if (stage === "database") {
    document.title = `${now.name} · tabletrail`;
    fill(document.body, h("div", "frame", sidebar(), h("div", {}, safetyBar(), warningsBar(), newsBar()), main, refusedEdits(), toasts, progress));
    addEventListener("hashchange", show);
    show();
  }
}

addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  report(event.reason);
});
addEventListener("error", (event) => {
  if (!(event.error instanceof Refusal)) return;
  event.preventDefault();
  toast("note", sentence(event.error));
});
addEventListener("keydown", (event) => {
  const key = commandKey(event);
  if (!(event.ctrlKey || event.metaKey) || event.altKey || stage !== "database" || !["s", "k"].includes(key)) return;
  event.preventDefault();
  if (event.repeat) return;
  if (document.querySelector("dialog:modal")) toast("note", "That key does nothing while a dialog is open. Finish or close it first.");
  else if (key === "k") findTable();
  else if (event.shiftKey) sync();
  else commitTyped();
});
const progress = progressBar(drawSafety);
onStatus(follow);
watchDrafts();
watchForEnd();
watchStatus();
