// Builds elements. A string always becomes a text node, so nothing from the network is markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Child} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {string} href
 */
export const link = (text, href) => Object.assign(el("a", "", text), { href });

/**
 * @param {HTMLElement} element
 * @param {string} title
 */
export const titled = (element, title) => Object.assign(element, { title });

/** @param {Child[]} cells */
export const row = (cells, className = "") => el("tr", className, ...cells.map((cell) => el("td", "", cell)));

/**
 * Each cell knows its heading, for screens that are too narrow for columns.
 * @param {string[]} headings
 * @param {HTMLElement[]} rows
 */
export function table(headings, rows) {
  const head = el("tr", "", ...headings.map((heading) => el("th", "", heading)));
  for (const cells of rows) headings.forEach((heading, n) => cells.children[n]?.setAttribute("data-heading", heading));
  return el("table", "", el("thead", "", head), el("tbody", "", ...rows));
}

/**
 * Runs `work` for a press, but not for the rest of a double click or for a key that is held down.
 * @param {HTMLElement} button
 * @param {(event: MouseEvent) => void} work
 */
export function onPress(button, work) {
  button.onclick = (event) => event.detail > 1 || work(event);
  button.onkeydown = (event) => !(event.repeat && event.key === "Enter");
}

/**
 * Runs `show` now and whenever one of these fields changes, ending the run before.
 * @param {string[]} ids
 * @param {(until: AbortSignal) => void} show
 */
export function follow(ids, show) {
  let run = new AbortController();
  show(run.signal);
  for (const id of ids) {
    byId(id).addEventListener("change", () => {
      run.abort();
      run = new AbortController();
      show(run.signal);
    });
  }
}

/**
 * Gives a list the choice that it had before this tab was reloaded or left.
 * @param {string} id
 */
export function remember(id) {
  const list = /** @type {HTMLSelectElement} */ (byId(id));
  const chosen = [...list.options].find((option) => option.value === sessionStorage.getItem(id));
  if (chosen) chosen.selected = true;
  list.addEventListener("change", () => sessionStorage.setItem(id, list.value));
}

/**
 * Whether the trader can see it now.
 * @param {HTMLElement} element
 */
export function isOnScreen(element) {
  const { left, top, width, height } = element.getBoundingClientRect();
  return !document.hidden && element.contains(document.elementFromPoint(left + width / 2, top + height / 2));
}

/** An answer can come between the two presses of a double click, so a button stays off for this long. */
export const DOUBLE_CLICK_MS = 500;

/** @param {string} text */
export const empty = (text) => el("p", "empty", text);

/**
 * Makes a function that dims a panel's part while any of its streams is not current, and says why.
 * @param {string} id
 * @returns {(stream: string, trouble: string | undefined) => void}
 */
export function staleMarker(id) {
  /** @type {Map<string, string | undefined>} */
  const troubles = new Map();
  return (stream, trouble) => {
    troubles.set(stream, trouble);
    const notes = [...troubles].filter(([, why]) => why).map(([name, why]) => `${name} not current: ${why}.`);
    byId(`${id}-note`).textContent = notes.join(" ");
    byId(`${id}-panel`).classList.toggle("stale", notes.length > 0);
  };
}

/** @param {string} key */
export const shortKey = (key) => titled(el("span", "", `${key.slice(0, 8)}…`), key);

/** @param {number} time */
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

/** @param {unknown} error */
export const reason = (error) => (error instanceof Error ? error.message : String(error));

/**
 * An amount's rough value, for ordering and drawing only.
 * @param {string} decimal
 */
export function roughly(decimal) {
  const [above, below = "1"] = decimal.split("/");
  return Number(above) / Number(below);
}
