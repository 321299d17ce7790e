// The order form of a test network.

/** @import { Streams } from "./broker.js" */
/** @import { Answer, Balance, DemoTrader, Market, OpenOrder, Result } from "./types.js" */
import { call, paced } from "./broker.js";
import { byId, el, field, reason, row, staleMarker, table } from "./dom.js";
import { act } from "./signing.js";

const ORDERS_SHOWN = 6;
const TRADES_NAMED = 6;
/** An answer can come between the two presses of a double click, so the buttons stay off for this long. */
const DOUBLE_CLICK_MS = 500;

/** @type {Record<string, (result: Result) => string>} */
const ENDINGS = {
  filled: () => "",
  resting: ({ resting, trades }) => (trades.length > 0 ? `The other ${resting} is in the book.` : "Escrowed, and resting in the book."),
  unfilled: () => "Nothing was offered at that price.",
  cancelled: ({ order, released }) => (order ? "Cancelled." : `The other ${released} did not fill, and is released.`),
  refused: ({ message }) => `Refused: ${message}.`,
  nothing_to_cancel: () => "The order was no longer open.",
};

/** @param {Answer} answer */
function summary({ result, might_run, error }) {
  if (might_run) return `It may still run: ${error?.message}. Press again to find out; it will not run twice.`;
  if (!result) return "The order was not admitted in time.";
  const isLong = result.paged || result.trades.length > TRADES_NAMED;
  const trades = isLong ? result.filled : result.trades.map(({ size, price }) => `${size} at ${price}`).join(", ");
  const own = result.own_offers_cancelled?.length;
  return [
    trades && `${result.status === "filled" ? "Filled" : "Traded"} ${trades}.`,
    ENDINGS[result.status]?.(result) ?? result.status,
    own && `It cancelled ${own} of your own offers.`,
  ].filter(Boolean).join(" ");
}

/**
 * @param {DemoTrader} trader
 * @param {object} action
 */
async function send(trader, action) {
  const buttons = document.querySelectorAll("fieldset");
  buttons.forEach((set) => (set.disabled = true));
  const pause = new Promise((resolve) => setTimeout(resolve, DOUBLE_CLICK_MS));
  byId("result").replaceChildren("Signing and sending…");
  try {
    const answer = await act(trader, action);
    byId("result").replaceChildren(el("span", answer.result?.status === "refused" ? "bad" : "", summary(answer)));
    if (answer.fills[0]) location.hash = answer.fills[0].at;
  } catch (error) {
    byId("result").replaceChildren(el("span", "bad", reason(error)));
  }
  await pause;
  buttons.forEach((set) => (set.disabled = false));
}

/**
 * Runs `work` for a press, but not for the rest of a double click or for a key that is held down.
 * @param {HTMLElement} button
 * @param {() => void} work
 */
function onPress(button, work) {
  button.onclick = (event) => event.detail > 1 || work();
  button.onkeydown = (event) => !(event.repeat && event.key === "Enter");
}

/**
 * @param {DemoTrader} trader
 * @param {Market} market
 * @param {AbortSignal} until
 */
async function loadAccount(trader, market, until) {
  if (until.aborted) return;
  const assets = [market.base, market.quote];
  const [{ balances }, ...pages] = await Promise.all([
    call("balances", { accounts: trader.account, assets: assets.join() }),
    ...assets.map((asset) => call(`accounts/${trader.account}/orders`, { asset })),
  ]);
  if (until.aborted) return;
  const holding = (/** @type {Balance} */ { asset, free, escrowed }) => row([asset, free, escrowed]);
  byId("balances").replaceChildren(table(["Asset", "Free", "Escrowed"], balances.map(holding)));
  /** @type {OpenOrder[]} */
  const orders = pages.flatMap((page) => page.orders).filter((order) => order.market === market.name);
  const rows = orders.slice(-ORDERS_SHOWN).map((order) => {
    const cancel = el("button", "", "Cancel");
    onPress(cancel, () => send(trader, { type: "cancel", order: order.id }));
    return row([el("span", order.side, order.price), order.size, order.filled, cancel]);
  });
  const count = `${pages.some((page) => page.next) ? "at least " : ""}${orders.length}`;
  const list = [el("h3", "", `Open orders: ${count}`), table(["Price", "Size", "Filled", ""], rows)];
  byId("orders").replaceChildren(...(rows.length > 0 ? list : []));
}

/**
 * @param {Streams} streams
 * @param {Market} market
 * @param {DemoTrader} trader
 * @param {AbortSignal} until
 */
export function showTicket(streams, market, trader, until) {
  byId("price-label").textContent = `Price (${market.quote})`;
  byId("size-label").textContent = `Size (${market.base})`;
  field("price").placeholder = `in steps of ${market.price_step}`;
  field("size").placeholder = `in steps of ${market.size_step}`;
  for (const id of ["balances", "orders"]) byId(id).replaceChildren();
  const refresh = paced(() => loadAccount(trader, market, until), 300);
  const mark = staleMarker("ticket");
  for (const asset of [market.base, market.quote]) {
    const listener = { hear: refresh, mark: (/** @type {string | undefined} */ trouble) => mark(asset, trouble) };
    streams.subscribe({ channel: "account", account: trader.account, asset }, until, listener);
  }
  for (const side of ["buy", "sell"]) {
    onPress(byId(side), () => {
      const [price, size, tif] = ["price", "size", "tif"].map((id) => field(id).value);
      if (field("ticket").reportValidity()) send(trader, { type: "place", market: market.name, side, price, size, tif });
    });
  }
}
