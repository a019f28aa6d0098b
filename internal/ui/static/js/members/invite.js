// Inviting one person or a staff list, and revoking a list.
import { call, stopWaiting } from "../api.js";
import { ask, toast } from "../dialog.js";
import { h, labelled, select } from "../dom.js";
import { count, visible } from "../format.js";
import { haveName } from "../frame/settings.js";
import { changing, now } from "../state.js";

/**
 * Says that a change to the members is done, or what is left to do.
 * @param {MemberChange} change
 * @param {Child} done
 */
export function tellChange({ shared }, done) {
  toast(shared ? "good" : "note", done, !shared && " That counts only once you have synced.");
}

/**
 * Returns a file's bytes in base 64.
 * @param {File} file
 * @returns {Promise<string>}
 */
function encoded(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}

/**
 * @param {boolean} needsKey
 * @param {string} hint
 */
function bucketKeyFields(needsKey, hint) {
  const id = h("input", { spellcheck: false, autocomplete: "off" });
  const secret = h("input", { type: "password", autocomplete: "off" });
  const none = h("input", { type: "checkbox" });
  return {
    element: needsKey && [labelled("Their key ID", id), labelled("Their secret key", secret, hint), h("label", "row", none, "They have a key to the bucket already")],
    value: () => ({ keyID: id.value, secret: secret.value, noKey: none.checked }),
  };
}

/**
 * Nothing is chosen at first, so that nobody gets the whole survey by a slip.
 * @param {string[]} regions
 * @param {string} whole
 */
function regionField(regions, whole) {
  const choice = select([["", "Choose…"], ...regions.map((name) => /** @type {[string, string]} */ ([`in ${name}`, visible(name)])), ["whole", whole]]);
  choice.required = true;
  return {
    element: regions.length > 0 && labelled("Their region", choice),
    value: () => ({ region: choice.value.startsWith("in ") ? choice.value.slice("in ".length) : "" }),
  };
}

/**
 * @param {string} title
 * @param {Child} fields
 * @param {() => Promise<Calls["invite"][0]>} request
 */
async function askAndSave(title, fields, request) {
  const wasTrusted = now.rules.values.names !== "proved";
  async function action() {
    const made = await changing(call("invite", await request()));
    h("a", { href: made.address, download: made.file_name }).click();
    toast("note", h("b", {}, `Saved ${count(made.people, "invitation")} as ${visible(made.file_name)}.`),
      h("p", {}, "Each is a secret. Send it privately, and then delete it."),
      !made.shared && h("p", {}, "Sync before it is used."),
      wasTrusted && now.rules.values.names === "proved" && h("p", {}, "Names are now proved: work waits unless it comes from a laptop that was invited or admitted."));
  }
  return (await haveName()) && ask({ title, body: fields, confirm: "Invite", action, stop: stopWaiting });
}

/**
 * @param {boolean} needsKey
 * @param {string[]} regions
 */
export function askInvite(needsKey, regions) {
  const region = regionField(regions, "The whole survey");
  const name = h("input", { required: true, autocomplete: "off" });
  const email = h("input", { required: true, type: "email", autocomplete: "off" });
  const key = bucketKeyFields(needsKey, "Don't hand on your own, which may be able to delete the survey.");
  const fields = [labelled("Their name", name), labelled("Their email", email, "An invitation admits one laptop."), region.element, key.element];
  return askAndSave("Invite someone", fields, async () => ({ name: name.value, email: email.value, ...region.value(), ...key.value() }));
}

/**
 * @param {boolean} needsKey
 * @param {string[]} regions
 */
export function askInviteList(needsKey, regions) {
  const region = regionField(regions, "As the list's column region says, or else the whole survey");
  const chooser = h("input", { required: true, type: "file" });
  const key = bucketKeyFields(needsKey, "For those who have none in the columns key_id and secret.");
  const fields = [labelled("Staff list", chooser, "A spreadsheet with the columns name and email."), region.element, key.element];
  return askAndSave("Invite a staff list", fields, async () => {
    const [file] = chooser.files ?? [];
    return { listName: file.name, list: await encoded(file), ...region.value(), ...key.value() };
  });
}

export function askRevokeList() {
  const chooser = h("input", { required: true, type: "file" });
  const body = [
    labelled("List of people", chooser, "A spreadsheet with a column email."),
    h("p", {}, "Whatever arrives from their laptops from now on waits for a curator. Work that has landed stays."),
  ];
  async function action() {
    const [file] = chooser.files ?? [];
    tellChange(await changing(call("revoke-list", { listName: file.name, list: await encoded(file) })), `Everybody in ${visible(file.name)} is revoked.`);
  }
  return ask({ title: "Revoke a list of people?", body, confirm: "Revoke", look: "danger", action, stop: stopWaiting });
}
