// The checks of an order, just before it is sent.

/** @import { Client, NewOrder, Preview } from "../types/index.js" */
/** @import { Ask } from "./sending.js" */
import { el, figure, mean, roughly } from "./dom.js";

/** @type {(order: NewOrder, preview: Preview) => boolean} */
export const wouldTake = ({ side }, { best, price }) => best !== null && (side === "buy" ? 1 : -1) * (roughly(price) - roughly(best)) >= 0;

/** @type {(order: NewOrder, preview: Preview) => string | null} */
export const slipOf = ({ side }, { slip, price }) => slip && `${figure(price)} is ${(100 * slip.by).toFixed(1)}% ${side === "buy" ? "above" : "below"} ${slip.name}, ${figure(slip.price)}.`;

/**
 * Gives nothing if the book cannot be read.
 * @type {(client: Client, order: NewOrder, available?: string) => Promise<Preview | undefined>}
 */
export const previewNow = (client, order, available) => client.previewOrder({ order, available }).catch((error) => (["bad_request", "closed"].includes(error.code) ? Promise.reject(error) : undefined));

/**
 * Asks about a price that may be mistyped, or that could not be compared with the book.
 * @type {(order: NewOrder, preview: Preview | undefined, ask: Ask) => Promise<boolean>}
 */
export async function isMeant(order, preview, ask) {
  const anyway = `${order.side === "buy" ? "Buy" : "Sell"} anyway`;
  if (!preview) {
    const text = `The book is out of reach, so ${figure(order.price)} cannot be compared with the market. The order could ${order.side} ${figure(order.amount)} at that price.`;
    return ask("The price cannot be checked", [el("p", "warn", text)], anyway);
  }
  const slip = slipOf(order, preview);
  const then = roughly(preview.filled) > 0 ? `The order would ${order.side} ${figure(preview.filled)} at once, at about ${mean(preview.average)}.` : "Anyone could take the order at that price.";
  return !slip || ask("Check the price", [el("p", "warn", `${slip} ${then}`)], anyway);
}

/** @type {Map<string | null, number>} How often each account has cancelled all its orders, in any tab. */
const stops = new Map();
const countStop = (/** @type {string | null} */ account) => stops.set(account, (stops.get(account) ?? 0) + 1);
const otherTabs = new BroadcastChannel("stops");
otherTabs.onmessage = (/** @type {MessageEvent} */ { data }) => countStop(data);

/**
 * Also ends the orders that the page is still checking, of which the client knows nothing yet.
 * @param {Client} client
 */
export function cancelAllOrders(client) {
  countStop(client.account);
  otherTabs.postMessage(client.account);
  return client.cancelAllOrders();
}

/**
 * Gives a function that throws if all orders have been cancelled since this call.
 * @param {Client} client
 */
export function takeTurn({ account }) {
  const before = stops.get(account);
  return () => {
    if (stops.get(account) !== before) throw new Error("you cancelled all orders before it was signed");
  };
}
