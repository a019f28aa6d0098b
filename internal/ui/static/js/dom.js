// Builds elements. Strings only ever become text nodes, so stored text can't become markup.

/**
 * Makes an element. Properties with a dash in their name are attributes.
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string | (Partial<Omit<HTMLElementTagNameMap[T], "style">> & {[attribute: `${string}-${string}`]: string})} [properties] or its classes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[T]}
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof properties === "string" ? { className: properties } : properties)) {
    if (name.includes("-")) element.setAttribute(name, String(value));
    else if (value !== undefined && value !== "") Reflect.set(element, name, value);
  }
  return fill(element, children);
}

/**
 * Replaces an element's children.
 * @template {Element} E
 * @param {E} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  const all = document.createDocumentFragment();
  /** @param {Child} child */
  const add = (child) => (Array.isArray(child) ? child.forEach(add) : child && all.append(child));
  add(children);
  element.replaceChildren(all);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return fill(element, children);
}

/**
 * Makes a button that can't be pressed again while its action runs. A failure is left to the page's general handler.
 * @param {Child} label
 * @param {() => unknown} action
 */
export function button(label, action, className = "") {
  const element = h("button", { type: "button", className }, label);
  element.onclick = async () => {
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    try {
      await action();
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

/**
 * @param {[value: string, label: string][]} options
 * @param {string} [value] the one that is chosen at first
 */
export function select(options, value) {
  return h("select", {}, options.map(([v, label]) => new Option(label, v, false, v === value)));
}

/**
 * Puts a caption above a control, and a hint below it.
 * @param {Child} caption
 * @param {Child} control
 * @param {Child} [hint]
 */
export function labelled(caption, control, hint) {
  return h("div", "labelled", h("label", {}, h("span", "caption", caption), control), hint && h("small", {}, hint));
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function placeholder(title, ...children) {
  return h("div", "placeholder", h("h2", {}, title), children);
}

/**
 * Returns the address of a view.
 * @param {string} view
 * @param {Record<string, string>} [params]
 */
export function address(view, params = {}) {
  const query = String(new URLSearchParams(params));
  return `#/${view}${query && "?"}${query}`;
}

/**
 * Returns the address of a table's rows that have these values.
 * @param {string} table
 * @param {string[]} columns
 * @param {Cell[]} values
 */
export function rowsAddress(table, columns, values) {
  return address("table", { name: table, filters: JSON.stringify(columns.map((column, i) => ({ column, op: "is", value: values[i] }))) });
}
