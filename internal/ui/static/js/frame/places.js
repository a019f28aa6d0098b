// The places that a survey is shared through: its home, and carriers such as a crew's stick.
import { call, stopWaiting } from "../api.js";
import { ask, tell } from "../dialog.js";
import { address, button, h, labelled, select } from "../dom.js";
import { count, visible } from "../format.js";
import { invitationPicker } from "../start/invitation.js";
import { changing, now } from "../state.js";
import { haveName, keyFields, remoteFields } from "./settings.js";
import { sync } from "./sync.js";

/** @param {Place} place */
function roleOf({ home, carrier, standby }) {
  if (standby) return `The survey's standby, which Sync uses by itself. ${lagOfStandby()}`;
  return home ? "The survey's home" : carrier ? "A carrier: work there is not yet in the survey" : "Not reached yet";
}

function lagOfStandby() {
  const { seen_at: seen, behind } = now.status.standby ?? {};
  if (!seen) return "It hasn't answered this laptop yet";
  return `It ${behind ? `was ${count(behind, "commit")} behind` : "was up to date"} on ${new Date(seen).toLocaleString()}`;
}

/** Returns the places other than those that Sync goes to. Those that were never reached come last. */
export const otherPlaces = () => now.places.filter((place) => place.name !== now.main_place && !place.standby).sort((a, b) => Number(b.reached) - Number(a.reached));

async function askPlace() {
  const taken = now.places.some((place) => place.name === "stick");
  const name = h("input", { required: true, spellcheck: false, value: taken ? "" : "stick" });
  const [fields, key] = [remoteFields("", ""), keyFields(false)];
  const body = [
    h("p", "muted", "Choose an empty folder on a USB stick, or the one that your crew uses already. A crew's own bucket server will do too."),
    labelled("What to call it", name), fields.element, h("details", {}, h("summary", {}, "If it needs a key"), h("div", "fields", key.element)),
  ];
  let tried = "";

  function action() {
    const makeFolder = tried === fields.value().remote;
    tried = fields.value().remote;
    return changing(call("add-place", { name: name.value, makeFolder, ...fields.value(), ...key.value() }));
  }
  if (await ask({ title: "Add a stick or a crew's server", body, confirm: "Add and sync", action, stop: stopWaiting })) await sync(name.value.trim());
}

/** Gives a laptop that joined from a carrier the address of the survey's home, and syncs with that. */
export async function askToReachHome() {
  const [fields, key] = [remoteFields("", ""), keyFields(false)];
  const byHand = h("details", {}, h("summary", {}, "Or type its address"), h("div", "fields", fields.element, key.element));
  let invitation = "";
  const picker = invitationPicker("Choose your invitation, or drop it here", (found) => {
    invitation = found?.text ?? "";
    byHand.hidden = Boolean(found);
  });
  byHand.querySelector("input")?.removeAttribute("required");

  function action() {
    if (invitation) return changing(call("accept", { invitation }));
    if (!fields.value().remote) throw new Error("Choose your invitation, or type the home's address.");
    return changing(call("add-place", { name: "home", ...fields.value(), ...key.value() }));
  }
  const about = h("p", "muted", "This laptop knows only your crew's carrier. Your invitation has the address of the survey's home. You need the network for this, and the carrier stays as it is.");
  if (!(await ask({ title: "Reach the survey's home", body: [about, picker.element, byHand], confirm: "Connect and sync", action, stop: stopWaiting }))) return;
  await sync(invitation ? undefined : "home");
}

/** @param {Place} place */
function askForget({ name }) {
  const body = h("p", {}, "What is on it stays there, and so does all that is on this laptop.");
  return ask({ title: `Forget ${visible(name)}?`, body, confirm: "Forget it", action: () => changing(call("forget-place", { name })) });
}

export function showPlaces() {
  /** @param {() => unknown} next */
  const thenDo = (next) => () => {
    close();
    return next();
  };
  const lines = now.places.map((place) => h("li", "row",
    h("span", {}, h("b", {}, visible(place.name)), h("small", "schema-line", visible(place.url)), h("small", "schema-line", roleOf(place), place.encrypted && ". Encrypted")),
    place.name !== now.main_place && !place.standby && button("Forget…", thenDo(() => askForget(place)), "small quiet"),
    button(`Sync with ${visible(place.name)}`, thenDo(() => sync(place.name)), "small")));
  const close = tell("Sticks and crew", [
    h("p", "muted", "Without a network, a crew can see each other's work through a stick. Whoever next syncs with the survey's home takes all of that work along."),
    h("ul", "summaries", lines), h("div", "row", button("Add a stick or a crew's server…", thenDo(askPlace)), !now.status.home && button("Reach the home…", thenDo(askToReachHome))),
  ]);
}

/** Asks which remote of an older survey is its home, and reports whether it was told. */
export function askHome() {
  const which = select([["", "Choose…"], ...now.places.map((place) => /** @type {[string, string]} */ ([place.name, `${place.name}: ${place.url}`]))]);
  which.required = true;
  const body = labelled("The survey's home", which, "It is the one that everybody syncs with in the end, and that the curators review. The others are carriers.");
  return ask({ title: "Which of these is the survey's home?", body, confirm: "Save", action: () => changing(call("name-home", { name: which.value })), stop: stopWaiting, late: true });
}

/**
 * Brings the crew's work from a carrier on which this laptop's waits, so that their clashes can be settled here.
 * @param {string} name
 */
export async function settleWithCrew(name) {
  if (!(await haveName())) return;
  const { conflicts } = await changing(call("pull", { name }));
  if (conflicts > 0) location.hash = address("review");
  else await sync(name);
}
