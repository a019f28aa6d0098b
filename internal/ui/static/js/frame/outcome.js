// What is said when a sync has ended. Work on a carrier is never said to be in the survey, nor on its host.
import { kindOf } from "../api.js";
import { news } from "../dialog.js";
import { address, button, h } from "../dom.js";
import { count, number, sentence, visible } from "../format.js";
import { carrierName, isCarrier, now } from "../state.js";
import { isTyping, refused } from "../table/edits.js";
import { settleWithCrew } from "./places.js";
import { askRecover } from "./sync.js";

/** Reports whether anything was typed or committed that a sync which has just ended didn't take. */
const hasWorkLeft = () => isTyping() || refused.length > 0 || !now.status.clean || now.safety === "laptop-only";

/** @param {SyncResult["rows"]} rows */
function showSent(rows) {
  const parts = /** @type {const} */ (["added", "changed", "deleted"]).filter((kind) => rows[kind] > 0).map((kind) => `${number(rows[kind])} ${kind}`);
  return parts.length > 0 && h("p", {}, `Rows sent: ${parts.join(", ")}.`);
}

/**
 * @param {SyncResult} result
 * @param {string} work
 * @param {string} place
 */
function atCarrier({ outcome, behind }, work, place) {
  const isInSurvey = now.only_carries || ["saved", "in-review"].includes(now.safety);
  return [
    h("b", {}, outcome === "rows-saved" ? `Your rows are on ${carrierName(place)}, but not all of their files.` : `${work} is on ${carrierName(place)}${isInSurvey ? "." : ", and not yet in the survey."}`),
    outcome === "in-review" && h("p", {}, "It clashes with your crew's, so they don't see it yet. ", button("Settle the clashes", () => settleWithCrew(place), "small")),
    outcome === "queued" && h("p", {}, "Anyone's next sync with it merges it."),
    behind && h("p", {}, `This laptop doesn't have all of your crew's work yet: ${behind}`),
  ];
}

/**
 * @param {SyncResult} result
 * @param {string} work
 */
function atStandby({ behind, home_down: homeDown }, work) {
  return [
    h("b", {}, `${work} is safe on the standby.`),
    h("p", {}, "It gets into the survey once any laptop reaches the survey's home. You can go on working."),
    behind && h("p", {}, `This laptop doesn't have all of your colleagues' work yet: ${behind}`),
    homeDown && h("small", {}, sentence(`the home has failed: ${homeDown}`)),
  ];
}

/**
 * @param {SyncResult} result
 * @param {string} work
 * @param {boolean} wasSafe whether the host was known to have it before this sync
 */
function atHome({ outcome, held, waits_whole: waitsWhole, rest_landed: restLanded, carried, behind, files_sent: filesSent, copies, one_copy: oneCopy }, work, wasSafe) {
  const said = {
    "rows-saved": "Your rows are saved on the host, but not all of their files.",
    landed: `${work} is saved on the host, and merged.`,
    "nothing-to-save": filesSent || !wasSafe ? `${work} is saved on the host.` : `${work} was on the host already.`,
    queued: `${work} is saved on the host. Anyone's next sync merges it.`,
    "on-standby": "",
    "in-review": waitsWhole ? `${work} is saved on the host, where all of it waits for review.` : `${work} is saved on the host.`,
  }[outcome];
  const waits = h("a", { href: address("held") }, `See the ${count(held, "row")} that ${held === 1 ? "waits" : "wait"} for review`);
  return [
    h("b", {}, said),
    copies !== undefined && outcome !== "rows-saved" && h("p", {}, copies > 1 ? "The standby has it too." : `It has one copy. The standby may lack it: ${oneCopy}`),
    held > 0 && h("p", {}, waits, restLanded ? ". The rest is merged." : "."),
    carried > 0 && h("p", {}, `It took along ${count(carried, "sync")} from your crew's carrier.`),
    behind ? h("p", {}, `This laptop isn't up to date yet: ${behind}`) : !waitsWhole && outcome !== "queued" && h("p", {}, "This laptop is up to date."),
  ];
}

/**
 * @param {SyncResult} result
 * @param {string} place
 * @param {boolean} wasSafe
 */
export function tellOutcome(result, place, wasSafe) {
  const left = hasWorkLeft();
  const work = left || now.status.unsaved_links ? "What you had committed" : "Your work";
  const isAllWell = result.home && !left && result.held === 0 && result.copies !== 1 && !result.behind && !result.links && !now.status.unsaved_links && ["landed", "nothing-to-save"].includes(result.outcome);
  const said = result.outcome === "on-standby" ? atStandby(result, work) : result.home ? atHome(result, work, wasSafe) : atCarrier(result, work, place);
  news(isAllWell ? "good" : "note", said, showSent(result.rows),
    result.files_sent !== undefined && h("p", {}, `Files sent: ${number(result.files_sent)}.`), result.files_left && h("small", {}, sentence(result.files_left)),
    result.links?.map((line) => h("p", {}, visible(line))),
    left && h("p", {}, "What you have typed since is only on this laptop."));
}

/**
 * @param {unknown} error
 * @param {string} place
 */
export function tellFailure(error, place) {
  const kind = kindOf(error);
  const isSafe = now.safety === "saved" || now.safety === "in-review";
  const host = isCarrier(place) ? carrierName(place) : "the host";
  const said = {
    unreachable: `${sentence(`${host} can't be reached`)}${isSafe ? "" : ", so this sync saved nothing there"}. Try again when you are online, or the drive is plugged in.`,
    empty: `${sentence(`the folder of ${host}`)} is empty. Its drive may not be connected, or it may have been emptied.`,
    unknown: `No answer came from ${host}. Sync again to learn whether your work was saved.`,
    stopped: "The sync was stopped.",
  }[kind];
  const isRecoverShown = (now.status.rewound || now.status.emptied) && place === now.main_place;
  news(kind === "stopped" ? "note" : "bad", h("b", {}, said ?? "The sync failed."), h("p", {}, isSafe ? "You had nothing new to save." : "Your work is still on this laptop."),
    kind !== "stopped" && kind !== "empty" && h("small", {}, sentence(error)),
    (kind === "lost" || kind === "empty") && !isRecoverShown && h("p", {}, button("Recover", () => askRecover(place), "small")));
}
