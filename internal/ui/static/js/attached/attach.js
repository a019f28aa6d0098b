// Putting files into the database, from the disk, a drop or the clipboard.
import { post } from "../api.js";
import { report } from "../dialog.js";
import { button, h } from "../dom.js";
import { fileOf } from "./cell.js";

/**
 * Copies a file into the database, and returns its cell.
 * @param {File} file
 * @returns {Promise<string>}
 */
export async function attach(file) {
  const response = await post(`attach?${new URLSearchParams({ name: file.name })}`, file);
  return (await response.json()).cell;
}

/**
 * Lets the person choose files.
 * @param {boolean} multiple
 * @param {(files: File[]) => void} take
 */
export function choose(multiple, take) {
  const chooser = h("input", { type: "file", multiple });
  chooser.onchange = () => chooser.files?.length && take([...chooser.files]);
  chooser.click();
}

/**
 * Makes a form's field for a FILE. It shows the file's name, and takes a drop or a paste.
 * @returns {import("../table/field.js").Field}
 */
export function fileField() {
  const input = h("textarea", { rows: 1, spellcheck: false });
  /** @type {Cell} */
  let cell = null;

  /** @param {Cell} value */
  function set(value) {
    cell = value;
    input.value = fileOf(value)?.name ?? value ?? "";
  }

  /** @param {Cell} value */
  function enter(value) {
    set(value);
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /** @param {File[]} files */
  function take([file]) {
    input.setCustomValidity("The file is still being copied.");
    attach(file).then(enter, report).finally(() => input.setCustomValidity(""));
  }

  input.addEventListener("beforeinput", (event) => {
    event.preventDefault();
    if (event.inputType.startsWith("delete")) enter(null);
  });
  input.addEventListener("paste", ({ clipboardData }) => clipboardData?.files.length && take([...clipboardData.files]));
  input.ondragover = (event) => event.preventDefault();
  input.ondrop = (event) => {
    event.preventDefault();
    if (event.dataTransfer?.files.length) take([...event.dataTransfer.files]);
  };
  return { input, extra: button("Choose a file…", () => choose(false, take), "small"), set, value: () => cell };
}
