// A member's word that a new laptop is a curator's, for a curator who has lost theirs.
import { call, stopWaiting } from "../api.js";
import { ask } from "../dialog.js";
import { h, labelled } from "../dom.js";
import { visible } from "../format.js";
import { changing } from "../state.js";

/** @param {Member} curator */
export async function askVouch({ name, email }) {
  const who = visible(name || email);
  const key = h("input", { spellcheck: false, required: true });
  const body = [
    h("p", {}, `Do this only if ${who} has lost a laptop, and has told you the new one's key in person or by phone. With the word of a few members, that laptop becomes a curator's.`),
    labelled("The new laptop's key", key, "It has 64 letters and digits. That laptop shows it when its user presses their name, at the foot of the sidebar."),
  ];
  let given = { code: "", shared: true };
  const action = async () => void (given = await changing(call("vouch", { email, key: key.value })));
  if (!(await ask({ title: `Vouch for a new laptop of ${who}?`, body, confirm: "Vouch", look: "danger", action, stop: stopWaiting }))) return;
  const code = h("textarea", { value: given.code, readOnly: true, rows: 3, onfocus: () => code.select() });
  const hint = given.shared ? "It is no secret." : "It counts once you have synced.";
  await ask({ title: `Send this code to ${who}`, body: labelled("Code", code, hint), confirm: "Copy", action: () => navigator.clipboard.writeText(given.code) });
}
