// What an import has to ask, and the answers that the person has given.
import { ask, toast } from "../dialog.js";
import { button, fill, h } from "../dom.js";
import { count, number, visible } from "../format.js";
import { now, refreshStatus } from "../state.js";
import { reword } from "./reading.js";

/**
 * @param {string[] | undefined} some
 * @param {number} [total] of which they are the first
 */
function examples(some = [], total = 0) {
  const more = total > some.length && h("li", {}, `and ${number(total - some.length)} more`);
  return some.length > 0 && h("ul", "examples", some.map((line) => h("li", {}, visible(line))), more);
}

/** @param {number} n */
const changes = (n) => count(n, "earlier change");

/**
 * Reports whether a choice overwrites work. Rows that it deletes are another matter: the preview and its button show those.
 * @param {ImportChoice} choice
 */
const isOverwriting = (choice) => Boolean(choice.overwrites) && choice.answer.removed !== "delete";

/** @param {ImportChoice} choice */
function cost(choice) {
  if (!choice.overwrites) return "";
  return isOverwriting(choice) ? `overwrites ${changes(choice.overwrites)}` : `deletes ${count(choice.overwrites, "row")}`;
}

/** @param {ImportChoice} choice */
function askOverwrite({ overwrites = 0, losses }) {
  const body = [h("p", {}, "The file's values would take the place of this work:"), examples(losses, overwrites)];
  return ask({ title: "Overwrite earlier work?", body, confirm: `Overwrite ${changes(overwrites)}`, look: "danger", action: () => true });
}

/** @param {() => void} changed */
export function importAnswers(changed) {
  const element = h("div", "stack");
  /** @type {ImportChoice[]} */
  let made = [];

  /** @param {ImportChoice[]} choices */
  function set(choices) {
    made = choices;
    fill(element, made.map((choice, n) => {
      const takeBack = () => {
        set(made.slice(0, n));
        changed();
      };
      const warning = cost(choice) && h("span", "chip deleted", cost(choice));
      return h("div", "row", h("span", {}, h("span", "muted", "Your answer: "), reword(choice.text)), warning, button("Take it back", takeBack, "small quiet"));
    }));
  }

  /** @param {ImportChoice} choice */
  function offer(choice) {
    const label = [h("span", {}, reword(choice.text)), cost(choice) && h("small", {}, cost(choice))];
    const asked = now.version;
    return button(label, async () => {
      if (isOverwriting(choice) && !(await askOverwrite(choice))) return;
      await refreshStatus();
      if (now.version === asked) {
        set([...made, choice]);
      } else {
        set([]);
        toast("note", "The tables have changed since that was asked, so the file was read again.");
      }
      changed();
    });
  }

  return {
    element,
    value: () => made.map((choice) => choice.answer),
    reset: () => set([]),
    /** @param {Question} question */
    showQuestion: ({ why, rows, choices }) => h("div", { className: "callout question stack", role: "alert" }, h("p", {}, reword(why)), examples(rows), choices.map(offer)),
    /**
     * Shows the rows that were taken out of the file and would stay in the table.
     * @param {Imported} trial
     */
    showKept({ kept, kept_rows: rows }) {
      if (!kept) return null;
      return h("div", "callout question stack", h("p", {}, `This leaves ${count(kept, "row")} in the table that the file no longer has:`), examples(rows, kept),
        offer({ text: "Delete the rows that were taken out of the file", answer: { removed: "delete" }, overwrites: kept }));
    },
  };
}
