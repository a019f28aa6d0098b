// Who signs this laptop's commits, where they are shared, and how the program is stopped.
import { call, stopWaiting } from "../api.js";
import { agreesToStepDown, isCurator } from "../desk/rules.js";
import { ask } from "../dialog.js";
import { button, fill, h, labelled } from "../dom.js";
import { visible } from "../format.js";
import { icon } from "../icons.js";
import { invitationPicker } from "../start/invitation.js";
import { changing, mainPlace, now } from "../state.js";
import { allSent, refused } from "../table/edits.js";
import { hasUnkept, keepDrafts } from "../table/kept.js";

export function remoteFields(url = mainPlace()?.url, server = mainPlace()?.endpoint) {
  const remote = h("input", { required: true, spellcheck: false, value: url, placeholder: "s3://surveys/rivers" });
  const endpoint = h("input", { spellcheck: false, value: server, placeholder: "https://storage.example.org" });
  return {
    element: [
      labelled("Shared address", remote, "A bucket, or the full path of a folder on a network drive or a USB stick."),
      labelled("Bucket server (optional)", endpoint, "For an S3 bucket that is not at Amazon."),
    ],
    value: () => ({ remote: remote.value.trim(), endpoint: endpoint.value.trim() }),
  };
}

export function authorFields() {
  const name = h("input", { required: true, value: now.user_name, autocomplete: "name" });
  const email = h("input", { value: now.user_email, autocomplete: "email" });
  return {
    element: [labelled("Your name", name, "Colleagues see it beside your changes."), labelled("Your email (optional)", email)],
    address: () => email.value.trim(),
    save: () => call("sign", { name: name.value, email: email.value }),
  };
}

export function askAuthor() {
  const fields = authorFields();
  const { curators, names } = now.rules.values;
  const key = h("p", "muted");
  const body = [fields.element, now.named && h("p", "muted", `Commits are now signed ${now.author}.`), key,
    names === "proved" && !now.rules.may_review && h("p", "callout", "Names are proved. Under another address, your work waits until a curator admits this laptop again.")];
  call("laptop-key", {}).then((whole) => fill(key, "This laptop's key is ", h("code", {}, h("b", {}, whole.slice(0, 16)), whole.slice(16)), ". It is no secret."));

  async function action() {
    if (isCurator(curators) && !(await agreesToStepDown(fields.address(), curators))) return false;
    return changing(fields.save());
  }
  return ask({ title: "Who is working on this laptop?", body, confirm: "Save", action, stop: stopWaiting });
}

/** Reports whether commits would be signed with a name, after asking for one if they wouldn't. */
export const haveName = async () => now.named || askAuthor();

/** @param {boolean} hasKey */
export function keyFields(hasKey) {
  const id = h("input", { spellcheck: false, autocomplete: "off" });
  const secret = h("input", { type: "password", autocomplete: "off" });
  const hint = hasKey ? "Leave both empty to keep the key that you have." : "It is kept in your own settings, and not with the survey.";
  return {
    element: [labelled("Key ID (optional)", id), labelled("Secret key (optional)", secret, hint)],
    value: () => ({ keyID: id.value, secret: secret.value }),
  };
}

export function askRemote(late = false) {
  const place = mainPlace();
  const [fields, key] = [remoteFields(), keyFields(Boolean(place?.has_key))];
  const encrypt = h("input", { type: "checkbox", checked: !place });
  const connect = () => changing(call("connect", { ...fields.value(), ...key.value(), encrypt: encrypt.checked }));
  if (!place?.reached) {
    const about = h("p", "muted", "Sync saves your work there, and colleagues get it from there. Choose a place that is empty.");
    const choice = !place && [
      h("label", "row", encrypt, "Encrypt it, so that only the people whom you invite can read it"),
      h("p", "muted", "Then invite yourself too, under Members, and keep that file elsewhere. It is your way back in if this laptop is lost."),
    ];
    return ask({ title: "Share this survey", body: [about, fields.element, key.element, choice], confirm: "Connect", action: connect, stop: stopWaiting, late });
  }
  let invitation = "";
  const byHand = h("details", {}, h("summary", {}, "Or type them"), h("div", "fields", fields.element, key.element));
  const picker = invitationPicker("Choose a new invitation, or drop it here", (found) => {
    invitation = found?.text ?? "";
    byHand.hidden = Boolean(found);
  });
  const about = h("p", "muted", `Shared at ${visible(place.url)}. Your work stays as it is, and nothing changes unless the host takes the key and holds this survey.`);
  const action = () => (invitation ? changing(call("accept", { invitation })) : connect());
  return ask({ title: "Change the address or the key", body: [about, picker.element, byHand], confirm: "Change", action, stop: stopWaiting, late });
}

export function watchSwitch() {
  const title = "Sends each commit as soon as the host can be reached. What you haven't committed stays on this laptop.";
  const box = h("input", { type: "checkbox", role: "switch", checked: now.watching });
  box.onchange = () => changing(call("watch", { on: box.checked }));
  return h("label", { className: "switch", title }, box, h("span", {}, "Sync by itself"));
}

export function quitButton() {
  async function quit() {
    await allSent();
    await keepDrafts();
    await call("quit", {});
  }
  function danger() {
    if (hasUnkept()) return "Some of what you typed couldn't be kept on this laptop, so only this tab has it. Leave the tab open, and take it to the next run.";
    if (now.sync) return "The sync that is under way will stop.";
    return refused.length > 0 && "Some of what you typed isn't saved in the tables. It will be listed again the next time.";
  }
  async function action() {
    await allSent(); // the last thing that was typed may yet be refused
    await keepDrafts();
    return danger() ? ask({ title: "Quit?", body: h("p", {}, danger()), confirm: "Quit", action: quit, look: "danger" }) : quit();
  }
  return button([icon("close"), h("span", {}, "Quit")], action, "quiet");
}
