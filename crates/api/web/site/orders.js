// A trader's open orders in one market, as a list that holds still under a finger or a pointer.

/** @import { OpenOrder } from "./types.js" */
import { byId, el, onPress, roughly, row, table } from "./dom.js";
import { reducer } from "./reducer.js";

/** A closed order keeps its row for this long, and for as long as the list is pointed at or has the keyboard. */
const LINGER_MS = 3000;
const MOST_LINGERING = 200;
/** Rows that have just moved take no tap or click for this long, since it may have been meant for another. */
const SETTLE_MS = 600;

/**
 * @typedef {object} Line
 * @property {string} asset
 * @property {OpenOrder} order As it was first listed.
 * @property {HTMLElement} element
 * @property {HTMLElement} size
 * @property {HTMLElement} filled
 * @property {HTMLElement} choice
 * @property {HTMLButtonElement} button
 * @property {number} [closedAt]
 * @property {number} [movedAt]
 */

/**
 * Whether an order comes after `last` in an account's list of one asset, which goes by deadline and then by tag.
 * @param {string} id
 * @param {string} last
 */
function isAfter(id, last) {
  const [[, deadline, tag = ""], [, lastDeadline, lastTag = ""]] = [id.split("-"), last.split("-")];
  return deadline === lastDeadline ? tag > lastTag : Number(deadline) > Number(lastDeadline);
}

export class OrderList {
  /** @type {Map<string, Line>} */
  #lines = new Map();
  /** @type {Map<string, boolean>} For each asset, whether all its orders are listed. */
  #isWhole;
  #heading = el("h3", "");
  #table = table(["Side", "Price", "Size", "Filled", ""], []);
  #box = el("fieldset", "", this.#table);
  #ticket;
  #reducer;

  /**
   * @param {string[]} assets
   * @param {{cancel: (order: OpenOrder) => Promise<boolean>, reduce: Parameters<reducer>[0], warn: (text: string) => void}} ticket `cancel` says whether the order is over.
   * @param {AbortSignal} until
   */
  constructor(assets, ticket, until) {
    this.#isWhole = new Map(assets.map((asset) => [asset, false]));
    this.#ticket = ticket;
    this.#reducer = reducer(ticket.reduce);
    byId("orders").replaceChildren(this.#heading, this.#box, this.#reducer.element);
    this.#count();
    const timer = setInterval(() => this.#tidy(), LINGER_MS / 6);
    until.addEventListener("abort", () => clearInterval(timer));
  }

  /**
   * The ids of the open rows that a read which has come as far as `last` says nothing about.
   * @param {string} asset
   * @param {string} last
   */
  openAfter(asset, last) {
    const own = [...this.#lines].filter(([id, line]) => line.asset === asset && line.closedAt === undefined && isAfter(id, last));
    return new Set(own.map(([id]) => id));
  }

  /** @param {string} asset */
  isWhole(asset) {
    return this.#isWhole.get(asset);
  }

  /**
   * Takes the orders that one asset pays for, which must include every row that is still open. A new one goes last, so that no row moves.
   * @param {string} asset
   * @param {OpenOrder[]} orders
   * @param {boolean} isWhole
   */
  update(asset, orders, isWhole) {
    const open = new Set(orders.map((order) => order.id));
    for (const [id, line] of this.#lines) {
      if (line.asset === asset && !open.has(id)) this.#close(line);
    }
    const byPrice = orders.toSorted((a, b) => roughly(b.price) - roughly(a.price));
    for (const order of byPrice) {
      const line = this.#lines.get(order.id) ?? this.#add(asset, order);
      if (line.closedAt === undefined) [line.size.textContent, line.filled.textContent] = [order.size, order.filled];
    }
    this.#isWhole.set(asset, isWhole);
    this.#count();
  }

  /**
   * @param {string} asset
   * @param {OpenOrder} order
   */
  #add(asset, order) {
    const [size, filled, button] = [el("span", ""), el("span", ""), /** @type {HTMLButtonElement} */ (el("button", "", "Cancel"))];
    const element = row([el("span", order.side, order.side), order.price, size, filled, button], `pays-${order.side}`);
    /** @type {Line} */
    const line = { asset, order, element, size, filled, button, choice: this.#reducer.add(order) };
    // A button that is truly disabled would lose the keyboard's focus.
    onPress(button, async ({ detail: clicks }) => {
      if (button.ariaDisabled === "true") return;
      if (clicks > 0 && performance.now() - (line.movedAt ?? -Infinity) < SETTLE_MS) {
        return this.#ticket.warn("The list had just moved, so nothing was cancelled. Press again.");
      }
      button.ariaDisabled = "true";
      if (await this.#ticket.cancel(order)) this.#close(line);
      button.ariaDisabled = String(line.closedAt !== undefined);
      this.#count();
    });
    this.#table.querySelector("tbody")?.append(element);
    this.#lines.set(order.id, line);
    return line;
  }

  /**
   * The open orders that such an order would meet.
   * @param {string} side
   * @param {string} price
   */
  crossedBy(side, price) {
    const open = [...this.#lines.values()].filter((line) => line.closedAt === undefined).map((line) => line.order);
    return open.filter((order) => order.side !== side && (roughly(price) - roughly(order.price)) * (side === "buy" ? 1 : -1) >= 0);
  }

  /** @param {Line} line */
  #close(line) {
    line.closedAt ??= performance.now();
    line.element.classList.add("closed");
    line.choice.remove();
    // It may have filled further since it was last read.
    line.filled.textContent = "";
    Object.assign(line.button, { ariaDisabled: "true", textContent: "Closed" });
  }

  #count() {
    const open = [...this.#lines.values()].filter((line) => line.closedAt === undefined).length;
    const isWhole = [...this.#isWhole.values()].every(Boolean);
    this.#heading.textContent = `Open orders: ${isWhole ? open : open > 0 ? `at least ${open}` : "not known"}`;
    this.#box.hidden = this.#reducer.element.hidden = this.#lines.size === 0;
  }

  #tidy() {
    const lingering = [...this.#lines].filter(([, line]) => line.closedAt !== undefined);
    const isOld = (/** @type {Line} */ { closedAt = 0 }) => performance.now() - closedAt > LINGER_MS;
    const isInUse = this.#box.matches(":hover, :has(:focus-visible)") || !lingering.every(([, line]) => isOld(line));
    if (lingering.length === 0 || (isInUse && lingering.length <= MOST_LINGERING)) return;
    let hasGap = false;
    for (const [id, line] of this.#lines) {
      if (line.closedAt !== undefined && !line.button.matches(":focus-visible")) {
        line.element.remove();
        this.#lines.delete(id);
        hasGap = true;
      } else if (hasGap) line.movedAt = performance.now();
    }
    this.#count();
  }
}
