// The manager's view: who was invited, whose work has arrived and when, and what waits.
import { call, latest, stopWaiting } from "../api.js";
import { ask } from "../dialog.js";
import { address, button, fill, h, labelled, placeholder, select } from "../dom.js";
import { count, number, visible, when } from "../format.js";
import { changing, now } from "../state.js";
import { showErasures } from "./erase.js";
import { askInvite, askInviteList, askRevokeList, tellChange } from "./invite.js";
import { askVouch } from "./vouch.js";

/** The most people that are drawn at a time. The search finds the others. */
const mostShown = 200;

/** @param {Member} member */
const daysQuiet = ({ last_sync: last }) => (last ? Math.floor((Date.now() - Date.parse(last)) / 86_400_000) : Infinity);

/** @type {Record<string, [label: string, picks: (member: Member) => boolean]>} */
const groups = {
  all: ["Everybody", () => true],
  quiet: ["Nothing for two weeks", (m) => m.state !== "revoked" && Boolean(m.last_sync) && daysQuiet(m) >= 14],
  invited: ["Nothing yet", (m) => m.state !== "revoked" && !m.last_sync],
  waiting: ["With rows that wait", (m) => m.held_rows > 0],
  revoked: ["Revoked", (m) => m.state === "revoked"],
};

/** @type {Record<Member["state"], [label: string, look: string]>} */
const states = { active: ["Active", "added"], invited: ["Invited", "changed"], revoked: ["Revoked", "deleted"], unlisted: ["Not invited", ""] };

/** @param {Member} member */
const nameOf = ({ name, email }) => visible(name || email);

/** @param {Member["laptops"][0]} laptop */
const spellLaptop = ({ key, since }) => (since ? `${key}, in use since ${when(since)}` : key);

const whereTheKeyIs = "Each laptop shows its key when its user presses their name, at the foot of the sidebar.";

/** @param {Member} member */
function askRevoke(member) {
  const admitted = member.laptops.filter((laptop) => laptop.state === "admitted");
  /** @type {[string, string][]} */
  const laptops = admitted.map((laptop) => [laptop.key, `Only ${spellLaptop(laptop)}`]);
  const { invitations = 0 } = member;
  const all = [admitted.length > 0 && count(admitted.length, "laptop"), invitations > 0 && `${count(invitations, "invitation")} that nobody has used yet`].filter(Boolean).join(", and ");
  const which = select([["", `All: ${all}`], ...laptops], "");
  const isMerging = now.status.merging.length > 0;
  const body = [
    h("p", {}, "Whatever arrives from there from now on waits for a curator. Work that has landed stays."),
    admitted.length > 0 && admitted.length + invitations > 1 && labelled("Revoke", which, whereTheKeyIs),
    h("p", "muted", "Unless the host is encrypted, they can still read the survey until their key to the bucket is withdrawn."),
    now.rules.values.names !== "proved" && h("p", "callout", "Have names proved first, in the rules under Review. Until then anybody may use any name, so nobody can be revoked."),
  ];
  async function action() {
    const key = which.value;
    const done = key ? `The laptop ${key} of ${nameOf(member)} is revoked.` : `${nameOf(member)} is revoked.`;
    tellChange(await changing(call("revoke", { email: member.email, key })), [done, isMerging && " This list shows that once you have finished the review, and synced."]);
  }
  return ask({ title: `Revoke ${nameOf(member)}?`, body, confirm: "Revoke", look: "danger", action, stop: stopWaiting });
}

/**
 * @param {Member} member
 * @param {Member["laptops"]} laptops those that are not admitted
 * @param {Member[]} all
 */
function askAdmit(member, laptops, all) {
  /** @param {Member["laptops"][0]} laptop */
  function describe(laptop) {
    const { key, state } = laptop;
    const others = all.filter((other) => other !== member && other.laptops.some((theirs) => theirs.key === key));
    return `${spellLaptop(laptop)}${state === "revoked" ? ", which was revoked" : ""}${others.map((other) => `, which also signs as ${visible(other.email)}`).join("")}`;
  }
  const which = select(laptops.map((laptop) => [laptop.key, describe(laptop)]));
  // One of several, or one that was revoked, may be a stolen one.
  if (laptops.length > 1 || laptops[0].state === "revoked") which.prepend(new Option("Choose…", "", true, true));
  which.required = true;
  const body = [
    h("label", "row", "Laptop", which),
    h("p", "callout", `Anybody can send work under this name. Ask ${nameOf(member)} whether that laptop is theirs. ${whereTheKeyIs}`),
  ];
  const action = async () => tellChange(await changing(call("admit", { email: member.email, key: which.value })), "That laptop is admitted.");
  return ask({ title: `Admit a laptop of ${nameOf(member)}?`, body, confirm: "Admit", look: "danger", action, stop: stopWaiting });
}

/** @param {Member} member */
function lastSync(member) {
  const days = daysQuiet(member);
  return member.last_sync ? [when(member.last_sync), days > 0 && h("small", {}, `${count(days, "day")} ago`)] : h("span", "muted", "Never");
}

/**
 * @param {Member} member
 * @param {Member[]} all
 */
function line(member, all) {
  const [state, look] = states[member.state];
  const outside = member.laptops.filter((laptop) => laptop.state !== "admitted");
  const mayAdmit = outside.some((laptop) => laptop.state === "asks") || (member.state === "revoked" && outside.length > 0);
  const mayVouch = member.role === "curator" && !now.rules.may_review && now.rules.values.names === "proved";
  return h("tr", {},
    h("th", { scope: "row" }, h("a", { href: address("history", { author: member.email }) }, nameOf(member)), h("small", {}, visible(member.email))),
    h("td", {}, h("span", `chip ${look}`, state), member.role === "curator" && h("span", "chip", "Curator"),
      member.regions?.map((region) => h("span", "chip", visible(region)))),
    h("td", {}, lastSync(member)),
    h("td", {}, visible(member.version)),
    h("td", {}, member.held_rows > 0 && h("a", { href: address("held") }, count(member.held_rows, "row"))),
    h("td", {}, now.rules.may_review && [
      mayAdmit && button("Admit…", () => askAdmit(member, outside, all), "quiet"),
      ["active", "invited"].includes(member.state) && button("Revoke…", () => askRevoke(member), "quiet"),
    ], mayVouch && button("Vouch…", () => askVouch(member), "quiet")));
}

/** @type {ViewMaker} */
export function membersView(_, signal) {
  const next = latest(signal);
  const find = h("input", { type: "search", placeholder: "Find a person", "aria-label": "Find a person", oninput: draw });
  const group = select(Object.entries(groups).map(([name, [label]]) => [name, label]));
  const actions = h("span", "row");
  const about = h("p", "muted");
  const list = h("div", "stack");
  /** @type {Member[]} */
  let all = [];
  group.ariaLabel = "Show";
  group.onchange = draw;

  function draw() {
    const text = find.value.trim().toLowerCase();
    const picked = all.filter((m) => groups[group.value][1](m) && `${m.name} ${m.email}`.toLowerCase().includes(text));
    const head = h("tr", {}, ["Person", "State", "Work last arrived", "Version", "Waiting", ""].map((title) => h("th", { scope: "col" }, title)));
    fill(list,
      picked.length === 0
        ? placeholder("Nobody")
        : h("table", "members", h("thead", {}, head), h("tbody", {}, picked.slice(0, mostShown).map((member) => line(member, all)))),
      picked.length > mostShown && h("p", "muted", `These are the first ${mostShown} of ${number(picked.length)}. In SQL, trail_members has them all.`));
  }

  async function refresh() {
    const { members, needs_key: needsKey, regions } = await call("members", {}, next());
    all = members;
    fill(actions, now.rules.may_review && [
      button("Erasures…", showErasures), button("Revoke a list…", askRevokeList),
      button("Invite a list…", () => askInviteList(needsKey, regions)), button("Invite…", () => askInvite(needsKey, regions), "primary"),
    ]);
    fill(about, `${count(all.length, "person", "people")}, as of this laptop's last sync. `,
      now.rules.values.names === "proved" ? "Names are proved." : "Names are not proved, so anybody can sign with any.");
    draw();
  }
  return { element: h("section", "page", h("div", "toolbar", h("h1", {}, "Members"), find, group, h("span", "spacer"), actions), about, list), refresh };
}
