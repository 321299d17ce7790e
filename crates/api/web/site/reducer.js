// A form that lowers an open order's size.

/** @import { OpenOrder } from "./types.js" */
import { el } from "./dom.js";

/** @param {(id: string, size: string) => Promise<unknown>} reduce */
export function reducer(reduce) {
  const orders = Object.assign(document.createElement("select"), { ariaLabel: "Order to reduce", required: true });
  const size = Object.assign(document.createElement("input"), { ariaLabel: "New size", required: true, inputMode: "decimal" });
  size.placeholder = "New size, with what has filled";
  // The choice falls back to this when its order closes, and never to another order.
  orders.add(new Option("Choose an order", ""));
  const form = el("form", "", orders, size, el("button", "", "Reduce"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void reduce(orders.value, size.value.trim());
  });
  return {
    element: el("details", "", el("summary", "", "Reduce an order"), form),
    /** Gives the order's entry, to be removed when it closes. */
    add: (/** @type {OpenOrder} */ { id, side, price }) => orders.appendChild(new Option(`${side} at ${price} (${id.slice(-8)})`, id)),
  };
}
