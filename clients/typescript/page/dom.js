// Builds elements. A string always becomes a text node, so nothing from the network is markup.

import { messageOf } from "../src/errors.js";

/** @typedef {Node | string | null | undefined | false} Child */

/** @param {string} id */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

export const control = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (byId(id));

const present = (/** @type {Child[]} */ children) => /** @type {(Node | string)[]} */ (children.filter(Boolean));

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...present(children));
  return element;
}

/** @type {(parent: Element, ...children: Child[]) => void} */
export const fill = (parent, ...children) => parent.replaceChildren(...present(children));

/**
 * It cannot be pressed again until `act` has ended.
 * @type {(text: string, act: () => unknown, className?: string) => HTMLButtonElement}
 */
export function button(text, act, className = "") {
  const made = Object.assign(el("button", className, text), { type: "button" });
  let isBusy = false;
  made.onclick = async () => {
    if (isBusy) return;
    isBusy = true;
    try {
      await act();
    } finally {
      isBusy = false;
    }
  };
  return made;
}

export const empty = (/** @type {Child[]} */ ...text) => el("p", "empty", ...text);
export const fact = (/** @type {string} */ name, /** @type {Child} */ value) => el("p", "fact", el("span", "", name), el("span", "", value));
export const sentence = (/** @type {unknown} */ error) => messageOf(error).replace(/^./, (it) => it.toUpperCase()).replace(/([^.?])$/, "$1.");

/**
 * @param {string} label
 * @param {Partial<HTMLInputElement>} settings
 * @param {Child[]} after
 */
export function field(label, settings, ...after) {
  const input = Object.assign(el("input", ""), { autocomplete: "off", spellcheck: false, autocapitalize: "off", ariaLabel: label, ...settings });
  return { input, box: el("label", "field", el("span", "", label), input, ...after) };
}

/**
 * A heading that starts with # is of numbers, and an empty one of buttons.
 * @type {(headings: string[], cells: Child[]) => HTMLTableRowElement}
 */
export function row(headings, cells) {
  const cell = (/** @type {string} */ heading, /** @type {number} */ at) => {
    const made = el("td", heading ? (heading.startsWith("#") ? "number" : "") : "actions", cells[at]);
    if (heading) made.dataset.label = heading.replace("#", "");
    return made;
  };
  return el("tr", "", ...headings.map(cell));
}

/** @type {(headings: string[], rows?: Child[][]) => HTMLTableElement} */
export function table(headings, rows = []) {
  const head = headings.map((it) => el("th", it.startsWith("#") ? "number" : "", it.replace("#", "")));
  return el("table", "", el("thead", "", el("tr", "", ...head)), el("tbody", "", ...rows.map((cells) => row(headings, cells))));
}

export const together = (/** @type {Child[]} */ ...children) => {
  const fragment = new DocumentFragment();
  fragment.append(...present(children));
  return fragment;
};

/**
 * Shows a form until it is closed, or `submit` has succeeded. Says whether that has.
 * The form can be closed while `submit` waits, so that must ask `isOpen` before it signs.
 * @param {string} title
 * @param {Child[] | ((close: () => void) => Child[])} parts
 * @param {{action?: string, submit?: (isOpen: () => boolean) => unknown, isWide?: boolean}} [options]
 * @returns {Promise<boolean>}
 */
export function dialog(title, parts, { action, submit, isWide } = {}) {
  const box = el("dialog", isWide ? "wide" : "");
  const close = () => box.close();
  const [problem, go] = [Object.assign(el("p", "bad"), { role: "alert" }), action ? el("button", "primary", action) : null];
  const buttons = el("div", "buttons", button(action ? "Back" : "Close", close), go);
  const form = el("form", "", el("h2", "", title), ...(Array.isArray(parts) ? parts : parts(close)), problem, buttons);
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!go || go.disabled) return;
    [go.disabled, problem.textContent] = [true, ""];
    try {
      await submit?.(() => box.open);
      box.close("done");
    } catch (error) {
      problem.textContent = sentence(error);
      go.disabled = false;
    }
  };
  box.ariaLabel = title;
  box.append(form);
  document.body.append(box);
  box.showModal();
  return new Promise((resolve) => (box.onclose = () => (box.remove(), resolve(box.returnValue === "done"))));
}

export const closeDialogs = () => document.querySelectorAll("dialog").forEach((it) => it.close());

/** @type {(name: string, text: string) => void} */
export function download(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  Object.assign(el("a", ""), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

const USES_COMMA = (1.5).toLocaleString().includes(",");

/** What is typed, with a point for a decimal comma where that is the custom. Nothing else is guessed. */
export const typed = (/** @type {HTMLInputElement} */ { value }) => (USES_COMMA && !value.includes(".") ? value.replace(",", ".") : value).trim();

/** Throws unless each of these is empty, or a decimal that can be read in only one way. */
export function refuseUnclear(/** @type {HTMLInputElement[]} */ ...inputs) {
  for (const input of inputs) {
    const text = input.value.trim();
    if (USES_COMMA && /^[1-9]\d{0,2}\.\d{3}$/.test(text)) throw new Error(`${text} can be read in two ways; write ${text.replace(".", "")} or ${text.replace(".", ",")}`);
    if (!/^(\d*|\d*\.\d+|\d+\.)$/.test(typed(input))) throw new Error(`“${text}” is not a plain number; write it like ${asTyped("1000.50")}`);
  }
}

/** A decimal as the user would type it. */
export const asTyped = (/** @type {string} */ decimal) => (USES_COMMA ? decimal.replace(".", ",") : decimal);

/** An exact decimal with its thousands apart. */
export const figure = (/** @type {string | null | undefined} */ decimal) =>
  decimal ? asTyped(decimal).replace(/^-?\d{4,}/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, USES_COMMA ? "\u202f" : ",")) : "–";

/** A decimal's rough value, for drawing and comparing only. */
export function roughly(/** @type {string} */ decimal) {
  const [above, below = "1"] = decimal.split("/");
  return Number(above) / Number(below);
}

export const placesOf = (/** @type {string} */ step) => (step.includes("/") ? 6 : (step.split(".")[1]?.length ?? 0));
export const mean = (/** @type {number | null} */ price) => (price === null ? "–" : figure(price.toLocaleString("en", { useGrouping: false, maximumSignificantDigits: 8 })));
export const money = (/** @type {{amount: string, asset: string} | null} */ sum) => (sum ? `${figure(sum.amount)} ${sum.asset}` : "–");
export const sideOf = (/** @type {string} */ side) => el("span", side, side === "buy" ? "Buy" : "Sell");
export const shortKey = (/** @type {string} */ key) => `${key.slice(0, 6)}…${key.slice(-4)}`;

const [CLOCK, DATE] = [{ timeStyle: "medium" }, { dateStyle: "short", timeStyle: "medium" }].map(
  (style) => new Intl.DateTimeFormat(undefined, /** @type {Intl.DateTimeFormatOptions} */ ({ ...style, hourCycle: "h23" })),
);
export const clock = (/** @type {number} */ time) => CLOCK?.format(time) ?? "";
export const moment = (/** @type {number} */ time) => DATE?.format(time) ?? "";
