// The order book, with the depth up to each price.

/** @import { Level, Order, OrderBook } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { byId, el, figure, fill, placesOf, roughly } from "./dom.js";
import { follow, on, persist, sleep, tell } from "./live.js";

const LEVELS = 50;
/** The bars' scale is the depth of about as many levels as can be seen. */
const LEVELS_IN_SIGHT = 12;
const REDRAW_GAP_MS = 80;

/**
 * Rows are reused, so that a press outlasts a redraw.
 * @type {(side: "buy" | "sell", levels: Level[], deepest: number, own: Set<string>) => void}
 */
function drawHalf(side, levels, deepest, own) {
  const half = byId(side === "buy" ? "bids" : "asks");
  while (half.children.length > levels.length) half.lastChild?.remove();
  while (half.children.length < levels.length) half.append(el("button", "levels", el("span", side), el("span", ""), el("span", "")));
  levels.forEach((level, at) => {
    const line = /** @type {HTMLElement} */ (half.children[at]);
    [level.price, level.amount, level.total].forEach((text, cell) => (/** @type {Element} */ (line.children[cell]).textContent = figure(text)));
    line.style.setProperty("--depth", `${Math.min(100, (100 * roughly(level.total)) / deepest)}%`);
    line.classList.toggle("own", own.has(`${side} ${level.price}`));
    line.onclick = () => tell("price", level.price);
  });
}

/** @type {(book: OrderBook, step: string) => string} */
function spread({ bids: [bid], asks: [ask], isConsistent, inDoubt }, step) {
  if (inDoubt.length > 0) return "A fill in doubt may have taken some of this";
  if (!bid || !ask) return bid ? "No asks" : ask ? "No bids" : "No orders yet";
  const gap = roughly(ask.price) - roughly(bid.price);
  if (!isConsistent || gap <= 0) return "Updating…";
  return `Spread ${figure(gap.toFixed(placesOf(step)))} (${((100 * gap) / roughly(ask.price)).toFixed(2)}%)`;
}

/** @param {Scene} scene */
export function showBook({ client, market, signal }) {
  const status = (/** @type {string} */ text, /** @type {string} */ tone) => {
    Object.assign(byId("connection"), { textContent: text, className: `badge ${tone}` });
    byId("book-panel").classList.toggle("stale", tone === "bad");
  };
  byId("book-price").textContent = `Price (${market.quote})`;
  byId("book-amount").textContent = `Amount (${market.base})`;
  ["asks", "bids"].forEach((id) => fill(byId(id)));
  byId("spread").textContent = "Loading…";
  status("Connecting…", "");
  /** @type {OrderBook | undefined} */
  let book;
  /** The sides and prices at which the account has orders. */
  let own = new Set(/** @type {string[]} */ ([]));
  const draw = () => {
    if (!book) return;
    const depth = (/** @type {Level[]} */ half) => roughly(half.slice(0, LEVELS_IN_SIGHT).at(-1)?.total ?? "0");
    const deepest = Math.max(depth(book.bids), depth(book.asks));
    drawHalf("buy", book.bids, deepest, own);
    drawHalf("sell", book.asks, deepest, own);
  };
  on("orders", signal, (/** @type {Order[]} */ orders) => {
    own = new Set(orders.filter((it) => it.market === market.name).map((it) => `${it.side} ${it.price}`));
    draw();
  });
  const show = (/** @type {OrderBook} */ latest) => {
    book = latest;
    draw();
    byId("spread").textContent = spread(book, market.priceStep);
    status("Live", "good");
    tell("book", book);
    return sleep(REDRAW_GAP_MS);
  };
  const failed = () => {
    status("Not current", "bad");
    byId("spread").textContent = "Out of reach. Trying again…";
  };
  persist(signal, () => follow(signal, client.watchOrderBook({ market: market.name, limit: LEVELS }), show), failed);
}
