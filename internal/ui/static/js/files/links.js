// Linked files, which QGIS, R or a dashboard read and edit in place.
import { call, kindOf, stopWaiting } from "../api.js";
import { ask, tell, toast } from "../dialog.js";
import { address, button, h, labelled } from "../dom.js";
import { visible } from "../format.js";
import { haveName } from "../frame/settings.js";
import { askCommit } from "../frame/sync.js";
import { changing, now } from "../state.js";

const pointLabel = "Columns of coordinates";

/**
 * @param {string} done
 * @param {string[]} lines
 */
function tellDone(done, lines) {
  toast(lines.length > 0 ? "note" : "good", done, lines.map((line) => h("p", {}, visible(line.replace("--point", `“${pointLabel}”`)))));
}

function askLink() {
  const separator = now.folder.includes("/") ? "/" : "\\";
  const path = h("input", { required: true, spellcheck: false, value: `${now.folder}${separator}${now.name}.gpkg` });
  const only = h("input", { spellcheck: false, placeholder: "sites WHERE watershed = 'Gila'" });
  const point = h("input", { spellcheck: false, placeholder: "sites:east,north,EPSG:32612" });
  const boxes = now.tables.map(({ name }) => h("input", { type: "checkbox", checked: true, value: name }));

  async function action() {
    const without = boxes.filter((box) => !box.checked).map((box) => box.value);
    tellDone(`Linked ${visible(path.value)}.`, await call("link", { path: path.value, only: only.value, point: point.value, without }));
  }
  const body = [
    labelled("File", path, "End its name with .gpkg for QGIS, or with .sqlite for R, pandas or a dashboard."),
    labelled(pointLabel, point, "Leave this empty if they are called longitude and latitude."),
    h("details", {}, h("summary", {}, "If it is to hold only a part"), h("div", "fields",
      labelled("Only these rows", only, "Their descendants come along, and the parents that those need."),
      h("p", "muted", "Only these tables"), boxes.map((box) => h("label", "inline", box, visible(box.value))))),
  ];
  return ask({ title: "Link a file", body, confirm: "Link", action, stop: stopWaiting });
}

/** @param {LinkedFile} file */
function askRefresh({ path }) {
  const reloaded = h("input", { type: "checkbox" });
  const body = [
    h("p", "muted", "A program may write what it read before a refresh, so an edit of a refreshed value is a clash."),
    h("label", "inline", reloaded, "I have closed every program that has read the file, so later edits need not clash"),
  ];
  const action = async () => tellDone("Done.", await call("link", { path, reloaded: reloaded.checked }));
  return ask({ title: "Refresh the file", body, confirm: "Refresh", action, stop: stopWaiting });
}

/**
 * @param {LinkedFile} file
 * @returns {Promise<boolean>}
 */
function askUnlink({ path, may_have_edits: anyway, troubles }) {
  const loss = anyway && h("div", "callout stack", troubles.map((line) => h("p", {}, visible(line))),
    h("p", {}, "If you end the link, no sync takes those edits in, and the bar no longer tells of them. To keep them, sync first."));

  async function action() {
    try {
      await changing(call("unlink", { path, anyway }));
    } catch (error) {
      const file = kindOf(error) === "stale" && (await call("links", {})).find((other) => other.path === path);
      if (!file) throw error;
      return askUnlink(file);
    }
    return true;
  }
  const body = [h("p", {}, `${visible(path)} stays as it is.`), loss];
  return ask({ title: "End the link?", body, confirm: anyway ? h("button", "danger", "End it, and leave the edits out") : "End it", action });
}

/** @param {LinkedFile} file */
function askDiscardEdits({ path, troubles }) {
  const body = [h("p", {}, "They were never committed, so they can't be brought back."), troubles.map((line) => h("p", "muted", visible(line)))];
  const action = async () => tellDone("Done.", await changing(call("link", { path, discard: true })));
  return ask({ title: "Discard all the edits in the file?", body, confirm: "Discard", look: "danger", action, stop: stopWaiting });
}

async function commitEdits() {
  if (!(now.status.clean || await askCommit(false)) || !(await haveName())) return;
  await changing(call("commit-links", {}));
  if (now.status.conflicts > 0) location.hash = address("review");
  else toast("good", "The edits in the linked files are committed.");
}

/** Names the linked files that may have edits which no commit has. */
export const unsavedLinks = () => (now.status.unsaved_links ?? []).map((path) => visible(path.replace(/.*[\\/]/, "")));

export async function showLinks() {
  const files = await call("links", {});
  /** @param {() => unknown} next */
  const thenDo = (next) => () => {
    close();
    return next();
  };
  const lines = files.map((file) => h("li", "row",
    h("span", {}, h("b", {}, visible(file.path)), file.is_part && h("small", "schema-line", "A part of the survey"),
      (file.troubles.length > 0 ? file.troubles : ["Up to date"]).map((line) => h("small", "schema-line", visible(line)))),
    button("Refresh…", thenDo(() => askRefresh(file)), "small quiet"),
    file.may_have_edits && button("Discard its edits…", thenDo(() => askDiscardEdits(file)), "small quiet"),
    button("End…", thenDo(() => askUnlink(file)), "small quiet")));
  const close = tell("Linked files", [
    h("p", "muted", "QGIS, R or a dashboard can open a linked file. Each sync takes in the edits that you have saved there, and brings it up to date."),
    h("ul", "summaries", lines),
    h("div", "row", button("Link a file…", thenDo(askLink)), files.some((file) => file.is_edited) && button("Commit the edits", thenDo(commitEdits))),
  ]);
}
