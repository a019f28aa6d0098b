// What the page shows outside a database: the surveys that it remembers, and the ways to get another.
import { call, kindOf } from "../api.js";
import { form } from "../dialog.js";
import { button, fill, h, labelled } from "../dom.js";
import { sentence, visible } from "../format.js";
import { quitButton, remoteFields } from "../frame/settings.js";
import { icon } from "../icons.js";
import { changing, now, onStatus, refreshStatus } from "../state.js";
import { catchDrops, invitationPicker } from "./invitation.js";

const ways = [
  { how: "join", title: "Join a survey", about: "With the invitation that you were sent.", confirm: "Join" },
  { how: "create", title: "Start a survey", about: "Begin with nothing, and import your spreadsheets.", confirm: "Create it" },
  { how: "open", title: "Open a folder", about: "A survey that is on this laptop already.", confirm: "Open it" },
  { how: "clone", title: "Copy from an address", about: "A shared drive, or a bucket that needs no invitation.", confirm: "Copy it to this laptop" },
];

const blank = { invitation: "", remote: "", endpoint: "", seed: "", from: "" };

/** @param {string} name */
const folderFor = (name) => now.folder.replace(/[\\/]?$/, () => (now.folder.includes("\\") ? "\\" : "/") + name);

/** @param {Calls["setup"][0]} setup */
async function setUp(setup) {
  const work = changing(call("setup", setup));
  setTimeout(refreshStatus, 300);
  try {
    await work;
  } catch (error) {
    if (kindOf(error) !== "unreachable") throw error;
    throw new Error(`The survey can't be reached. Try again when you are online: the copy goes on from where it was.\n${sentence(error)}`, { cause: error });
  }
}

/** @param {Survey} survey */
function surveyButton({ name, folder }) {
  return button([icon("laptop"), h("b", {}, visible(name)), h("small", {}, visible(folder))], () => setUp({ ...blank, how: "open", folder }), "survey");
}

/** @param {HTMLElement} page takes a file that is dropped on it */
function newSurvey(page) {
  const folder = h("input", { required: true, spellcheck: false, value: folderFor("survey"), oninput: () => (typed = true) });
  const seed = h("input", { spellcheck: false });
  const from = h("input", { spellcheck: false });
  const host = remoteFields();
  const details = h("div");
  let typed = false;
  let invitation = "";
  const picker = invitationPicker("Choose your invitation, or drop it here", (found) => {
    invitation = found?.text ?? "";
    if (found && !typed) folder.value = folderFor(found.title);
    choose(ways[0]);
    details.querySelector("button")?.focus();
  });
  const radios = ways.map((way) => h("input", { type: "radio", name: "how", onchange: () => choose(way) }));

  /** @param {typeof ways[0]} way */
  function choose(way) {
    const { how, confirm } = way;
    radios[ways.indexOf(way)].checked = true;
    const body = [
      how === "clone" && host.element,
      labelled("Folder on this laptop", folder),
      how === "join" && labelled("Your crew's stick (optional)", from, "Without a network, join from the folder that your crew syncs with."),
      (how === "clone" || how === "join") && labelled("Nearby copy (optional)", seed, "A colleague's folder, say on a USB stick, saves most of the download."),
    ];
    const action = () => setUp({ how, folder: folder.value, invitation, seed: seed.value, from: from.value, ...host.value() });
    fill(details, h("div", "stack", how === "join" && picker.element, (how !== "join" || invitation) && form(body, h("button", "primary", confirm), action)));
  }

  catchDrops(page, picker.take);
  choose(ways[0]);
  const choices = ways.map((way, i) => h("label", "choice", radios[i], h("b", {}, way.title), h("small", {}, way.about)));
  return h("div", "stack", h("div", "choices", choices), details);
}

export function startView() {
  const page = h("div", "welcome");
  const surveys = h("div", "surveys");
  const copying = h("div", "callout row");
  const stop = button("Stop", () => changing(call("stop-setup", {})));
  const problem = h("p", { className: "problem", role: "alert" });
  const others = newSurvey(page);
  /** Whether a copy was begun before this page was loaded, so that no form is there to tell of its failure. */
  let inherited = Boolean(now.start?.copying || now.start?.problem);
  others.addEventListener("submit", () => (inherited = false));

  function draw() {
    if (!now.start) return;
    const { surveys: known, copying: folder } = now.start;
    fill(surveys, known.length > 0 && h("h3", {}, "Your surveys"), known.map(surveyButton));
    fill(copying, h("span", "spacer", `Copying the survey to ${visible(folder)}. It goes on if you close this tab.`), stop);
    fill(problem, inherited && now.start.problem && sentence(now.start.problem));
    copying.hidden = !folder;
    others.hidden = Boolean(folder);
    surveys.hidden = Boolean(folder) || known.length === 0;
  }
  onStatus(draw);
  draw();
  const title = h("div", "row", h("h1", "spacer", h("img", { src: "icon.svg", alt: "" }), "Welcome to tabletrail"), quitButton());
  return fill(page, h("main", "card", title, surveys, copying, problem, others));
}
