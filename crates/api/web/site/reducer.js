// A form that lowers an open order's size.

/** @import { OpenOrder } from "./types.js" */
import { sleep } from "./broker.js";
import { DOUBLE_CLICK_MS, el } from "./dom.js";

/** @param {(id: string, size: string) => Promise<unknown>} reduce */
export function reducer(reduce) {
  const orders = Object.assign(document.createElement("select"), { ariaLabel: "Order to reduce", required: true });
  const size = Object.assign(document.createElement("input"), { ariaLabel: "New size", required: true, inputMode: "decimal" });
  size.placeholder = "New size, with what has filled";
  // The choice falls back to this when its order closes, and never to another order.
  orders.add(new Option("Choose an order", ""));
  const form = el("form", "", orders, size, el("button", "", "Reduce"));
  /** @type {Set<string>} */
  const underWay = new Set();
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const [id, to] = [orders.value, size.value.trim()];
    if (underWay.has(`${id} ${to}`)) return;
    underWay.add(`${id} ${to}`);
    await Promise.all([reduce(id, to), sleep(DOUBLE_CLICK_MS)]);
    underWay.delete(`${id} ${to}`);
  });
  return {
    element: el("details", "", el("summary", "", "Reduce an order"), form),
    /** Gives the order's entry, to be removed when it closes. */
    add: (/** @type {OpenOrder} */ { id, side, price }) => orders.appendChild(new Option(`${side} at ${price} (${id.slice(-8)})`, id)),
  };
}
