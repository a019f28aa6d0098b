// The bar that always answers "is my work safe?".
import { call } from "../api.js";
import { dismissNews } from "../dialog.js";
import { address, button, fill, h } from "../dom.js";
import { unsavedLinks } from "../files/links.js";
import { clashes, count, sentence, visible } from "../format.js";
import { icon, named } from "../icons.js";
import { carrierName, isCarrier, now, onStatus, trouble } from "../state.js";
import { isHalfTyped, onEdit, onTyping, refused, waiting } from "../table/edits.js";
import { askToReachHome, otherPlaces, settleWithCrew } from "./places.js";
import { stalledFor } from "./progress.js";
import { askCommit, askRecover, sync } from "./sync.js";

/** @typedef {[tone: string, picture: import("../icons.js").IconName, answer: string, detail: Child]} Answer */

const heldLink = () => h("a", { href: address("held") }, now.held_rows > 0 ? count(now.held_rows, "row") : "Some rows");

function rowsWait() {
  const whose = now.held_rows > 0 ? "of yours" : "of yours or your crew's";
  return [heldLink(), ` ${whose} ${now.held_rows === 1 ? "waits" : "wait"} for a decision, safe on the host.`];
}

/** Says how far a sync has come since it saved the work. */
function steps() {
  const stage = ["merging", "downloading", "helping", "sending"].indexOf(now.sync);
  /**
   * @param {number} n
   * @param {string} during
   * @param {Child} after
   */
  const step = (n, during, after) => h("span", stage > n ? "step done" : "step", stage > n ? [icon("check"), after] : stage === n ? `${during}…` : during);
  return [
    step(-1, "", "Safe on the host"),
    step(0, "Merging", now.held_rows > 0 ? ["Merged, but for ", heldLink()] : "Merged"),
    step(1, "Fetching colleagues' work", "Up to date"),
    h("span", "step", now.sync === "helping" ? "Now helping colleagues' work to land. You may stop." : "You may stop."),
  ];
}

/** @returns {Answer} */
function answerSaved() {
  const { status, elsewhere, unmerged } = now;
  const toCarry = `Your crew has ${count(status.to_carry, "sync")} that the survey lacks, which your next sync with its home takes along.`;
  if (status.to_carry > 0 && !now.sync && now.safety !== "in-review") {
    return ["warn", "stick", "Saved", `All your own work is on the host. ${toCarry}`];
  }
  if (now.sync === "saving") return ["good", "sync", "Saved", "All your work is on the host. Looking for your colleagues' work…"];
  const later = status.behind > 0 ? ` Sync to take in ${count(status.behind, "newer commit")}.` : status.queued > 0 && " Sync to take in your colleagues' work.";
  if (now.safety === "in-review") {
    const waits = [rowsWait(), " You can go on working.", status.to_carry > 0 && ` ${toCarry}`];
    return ["note", "check", "Saved for review", now.sync ? steps() : waits];
  }
  if (now.sync) return ["good", "check", "Saved", steps()];
  if (elsewhere.length > 0) return ["warn", "check", "Saved", [`This branch is on the host, but ${elsewhere.join(", ")} has work that is only on this laptop.`, later]];
  if (status.standby?.trouble) return ["warn", "check", "Saved", [`All your work is on the host, but the standby may lack some: ${visible(status.standby.trouble)}.`, later]];
  const tags = status.unshared_tags ?? [];
  return ["good", "check", "Saved", ["All your work is on the host.", unmerged ? " It isn't merged yet: anyone's next sync does that." : later,
    tags.length > 0 && ` ${tags.length === 1 ? `The tag ${visible(tags[0])} is` : `${count(tags.length, "tag")} are`} only on this laptop.`]];
}

/** @returns {Answer} */
function answerOnCarrier() {
  const { carriers, waits_on: waitsOn, home } = now.status;
  if (now.only_carries && now.status.files_on_carrier > 0) {
    return ["warn", "stick", "Not yet in the survey", `Your rows are, but this laptop hasn't heard that its home has ${count(now.status.files_on_carrier, "file")} from a carrier. Sync when you are online.`];
  }
  if (carriers.length > 0 && carriers.every((name) => name === now.status.standby?.remote) && !now.only_carries) {
    return ["note", "check", "On the standby", "Your work is safe there, and gets into the survey once any laptop reaches the survey's home."];
  }
  const where = (carriers.length > 0 ? carriers : [now.sync_place]).map(carrierName).join(" and ");
  const next = home ? "Sync when you are online, or anyone of your crew can."
    : ["It gets there once anyone of your crew syncs with the survey's home. ", button("Reach the home…", askToReachHome, "small")];
  const crews = now.held_rows > 0 ? "Some of your crew's work" : "Your own work is, but some of your crew's";
  const whose = now.only_carries ? `${crews} is only on ${where}. ` : `Your work is on ${where}. `;
  const clash = waitsOn && ["It clashes with your crew's. ", button("Settle the clashes", () => settleWithCrew(waitsOn), "small")];
  return ["warn", "stick", "Not yet in the survey", [now.held_rows > 0 && [rowsWait(), " "], whose, clash || next]];
}

/** @returns {Answer} */
function answerRowsSaved() {
  const left = now.status.unsent_files - now.status.files_on_carrier;
  const files = `${count(left, "file")} ${left === 1 ? "is" : "are"} still only on this laptop`;
  if (now.sync) return ["busy", "sync", "Sending files…", `Your rows are saved, and ${files}. Stay online. You can go on working.`];
  return ["warn", "laptop", "Files not saved yet", `Your rows are saved, but ${files}. Sync again to go on.`];
}

/** @returns {Answer} */
function answerUncommitted() {
  const { status } = now;
  const rows = (status.tables ?? []).reduce((sum, t) => sum + t.added + t.changed + t.deleted, 0);
  const changes = h("a", { href: address("changes") }, rows > 0 ? `Changes to ${count(rows, "row")}` : "Changes to the tables");
  const files = unsavedLinks();
  return ["warn", "changes", "Not committed", [
    !status.clean && [changes, " are on this laptop only. "],
    files.length > 0 && `${files.join(", ")} may have edits that are on this laptop only. Sync takes them in, or says why it can't.`,
    status.clean && status.unsaved > 0 && ` The host also lacks ${count(status.unsaved, "commit")}.`,
  ]];
}

/** @returns {Answer} */
function answer() {
  const { status } = now;
  const byHand = status.home ? "Sync when you are online." : "Sync shares them with your crew.";
  const byItself = now.watch_problem ? `Syncing by itself has failed. ${sentence(now.watch_problem)}` : "This laptop syncs by itself once it is online.";
  const nextStep = now.watching ? byItself : byHand;
  if (trouble) return ["bad", "question", "Unknown", sentence(trouble)];
  if (refused.length > 0) return ["bad", "question", "Not saved", `${refused.some((edit) => edit.block) ? "Something" : count(refused.length, "value")} that you typed couldn't be saved: see below.`];
  if (isHalfTyped() && now.safety !== "merging") return ["warn", "changes", "Not committed", "What you are typing is only in this tab until you finish it."];
  if (waiting.length > 0 && now.safety !== "merging") return ["warn", "changes", "Not committed", "Writing what you typed to this laptop…"];
  if (now.sync === "saving" && stalledFor()) {
    const stands = ["saved", "in-review"].includes(now.safety) ? "You had nothing new to save" : "Your work isn't saved there yet, but is safe on this laptop";
    return ["warn", "question", "No answer yet", `Nothing has moved for over ${Math.floor(stalledFor() / 10) * 10} seconds. ${stands}. You can stop, and sync later.`];
  }
  if (now.sync && isCarrier(now.sync_place)) return ["busy", "sync", `Syncing with ${carrierName(now.sync_place)}…`, "Leave it connected. This doesn't reach the survey's home."];
  const isUnsaved = now.safety === "on-carrier" ? !now.only_carries : ["laptop-only", "unknown"].includes(now.safety);
  if (now.sync === "saving" && isUnsaved) return ["busy", "sync", "Saving…", "Your work isn't on the host yet. Stay online."];
  switch (now.safety) {
    case "merging":
      return ["warn", "review", "Not committed: a merge is open",
        h("a", { href: address("review") }, status.conflicts > 0 ? `${clashes(status.conflicts)} to settle` : "Everything is settled. Finish the merge.")];
    case "uncommitted":
      return answerUncommitted();
    case "laptop-only":
      return ["warn", "laptop", "Only on this laptop",
        status.shared ? `${count(status.unsaved - status.on_carrier, "commit")} to save. ${nextStep}` : "This survey isn't shared yet. Sync sets that up."];
    case "rows-saved":
      return answerRowsSaved();
    case "on-carrier":
      return answerOnCarrier();
    case "unknown":
      if (now.status.emptied) return ["bad", "question", "Unknown", "The host's folder is empty. Your work is still on this laptop. If its drive isn't connected, connect it and sync. If it was emptied, press Recover."];
      if (status.doubted && !status.rewound) return ["bad", "question", "Unknown", "Another laptop has found that the host may have lost work. Yours is still on this laptop. Sync with the host when you can."];
      return ["bad", "question", "Unknown", status.rewound
        ? "The host has lost work that it had, as after a restore from a backup. Yours is still on this laptop. Someone must press Recover, and then everyone syncs."
        : "The last sync couldn't confirm that the host has your work. It is still on this laptop: sync again."];
    default:
      return answerSaved();
  }
}

/** @type {(() => void) | undefined} */
let redraw;

export const drawSafety = () => redraw?.();

export function safetyBar() {
  const said = h("div", { className: "safety", role: "status", "aria-label": "Is my work safe?" });
  const menu = named("Menu", button(icon("menu"), () => document.body.classList.toggle("menu-open"), "quiet menu"));
  const commit = button("Commit", () => askCommit(false));
  const recover = button("Recover", () => askRecover(now.main_place));
  const start = button([icon("sync"), "Sync"], () => sync(), "primary");
  const others = h("span", "facets");
  const stop = button("Stop", () => call("stop-sync", {}));
  const element = h("header", {}, menu, said, recover, commit, stop, others, start);
  commit.title = "Ctrl+S";
  start.title = "Ctrl+Shift+S";
  let was = "";

  function draw() {
    const [tone, picture, short, detail] = answer();
    const words = h("div", {}, h("b", {}, short), h("small", {}, detail));
    element.className = `topbar ${tone}`;
    if (!words.isEqualNode(said.lastChild)) fill(said, h("span", "seal", icon(picture)), words);
    commit.hidden = now.safety !== "uncommitted" || now.status.clean;
    recover.hidden = !(now.status.rewound || now.status.emptied) || Boolean(now.sync);
    stop.hidden = !now.sync;
    const names = now.sync && !now.by_itself ? [] : otherPlaces().slice(0, 2).map((place) => place.name);
    if (names.join() !== others.dataset.names) fill(others, names.map((name) => button([icon("stick"), `Sync with ${visible(name)}`], () => sync(name), "tip")));
    others.dataset.names = names.join();
    start.disabled = Boolean(now.sync);
    // A message about how things stood would now contradict the bar.
    const stands = JSON.stringify([now.safety, now.status.head, now.sync, now.held_rows]);
    if (stands !== was) dismissNews();
    was = stands;
  }
  redraw = draw;
  onStatus(draw);
  onEdit(draw);
  onTyping(draw);
  draw();
  return element;
}
