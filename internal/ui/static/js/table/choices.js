// Offers the values that a column's CHECK lists.
import { h } from "../dom.js";
import { visible } from "../format.js";
import { optionList } from "./options.js";

/**
 * Returns the choices that a text spells in any letter case or, failing that, begins.
 * @param {string[]} choices
 * @param {string} text
 */
function matching(choices, text) {
  const typed = text.trim().toLowerCase();
  const same = choices.includes(text) ? [text] : choices.filter((choice) => choice.toLowerCase() === typed);
  return same.length > 0 ? same : choices.filter((choice) => choice.toLowerCase().startsWith(typed));
}

/**
 * Returns the one choice that some typed letters stand for, or else what was typed. A number must be all there.
 * @param {Column} column
 * @param {Cell} text
 */
export function choiceMeant({ choices }, text) {
  const found = choices && text && /\p{L}/u.test(text) ? matching(choices, text) : [];
  const isWhole = found[0]?.length === text?.trim().length || !/\d/.test(text ?? "");
  return found.length === 1 && isWhole ? found[0] : text;
}

/**
 * Makes the list that goes under an input.
 * @param {HTMLElement & {value: string}} input
 * @param {Column} column
 * @param {(choice: string) => void} pick
 */
export function choiceList(input, column, pick) {
  const { list, show, close, takes, settle, isEntered } = optionList(`Values of ${column.name}`);
  const choices = column.choices ?? [];

  /** @param {string} text */
  function offer(text) {
    close();
    const found = matching(choices, text);
    const shown = found.length > 0 ? found : choices;
    const options = shown.map((choice) => h("div", { role: "option", onclick: () => (close(), pick(choice)) }, visible(choice)));
    show(options, text ? options[shown.indexOf(choiceMeant(column, text) ?? "")] : undefined);
    if (found.length === 0) list.prepend(h("small", {}, "It must be one of these:"));
  }
  return { list, offer, close, takes, settle, isWhole: () => !isEntered() && choices.includes(choiceMeant(column, input.value) ?? "") };
}
