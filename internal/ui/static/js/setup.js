// What the page shows outside a database: join a survey, start one, or open one.
import { call } from "./api.js";
import { form } from "./dialog.js";
import { fill, h, labelled } from "./dom.js";
import { remoteFields } from "./frame/settings.js";
import { changing, now } from "./state.js";

const ways = [
  { how: "clone", title: "Join a survey", about: "Copy one that your team already shares.", confirm: "Copy it to this laptop" },
  { how: "create", title: "Start a survey", about: "Begin with nothing, and import your spreadsheets.", confirm: "Create it" },
  { how: "open", title: "Open a survey", about: "One that is on this laptop already.", confirm: "Open it" },
];

export function setupView() {
  const folder = h("input", { required: true, spellcheck: false, value: now.folder.replace(/[\\/]?$/, now.folder.includes("\\") ? "\\survey" : "/survey") });
  const seed = h("input", { spellcheck: false });
  const host = remoteFields();
  const details = h("div");

  /** @param {typeof ways[0]} way */
  function choose({ how, confirm }) {
    const body = [
      how === "clone" && host.element,
      labelled("Folder on this laptop", folder),
      how === "clone" && labelled("Nearby copy (optional)", seed, "A colleague's copy, say on a USB stick, saves most of the download."),
    ];
    fill(details, form(body, h("button", "primary", confirm), () => changing(call("setup", { how, folder: folder.value.trim(), seed: seed.value.trim(), ...host.value() }))));
  }

  choose(ways[0]);
  return h("main", "card",
    h("h1", {}, h("img", { src: "icon.svg", alt: "" }), "Welcome to tabletrail"),
    h("div", "choices", ways.map((way, i) =>
      h("label", "choice", h("input", { type: "radio", name: "how", checked: i === 0, onchange: () => choose(way) }), h("b", {}, way.title), h("small", {}, way.about)))),
    details);
}
