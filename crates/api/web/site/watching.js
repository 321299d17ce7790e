// A broker serves this in place of trading.js. It could change any code that it served, and so read a key or an order.

/** @import { Stage } from "./types.js" */
import { byId } from "./dom.js";

/** @param {Stage} stage */
export function showTrading({ network }) {
  if (!network.test_network) return;
  byId("watching").textContent =
    "A broker's page takes no orders, since the broker could read them. To trade, run `harbourline page`, or open the trading page that `harbourline dev` prints.";
}
