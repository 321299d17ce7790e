// The live book.

/** @import { Streams } from "./broker.js" */
/** @import { Level, Market, Side } from "./types.js" */
import { byId, el, empty, roughly, row, staleMarker, table } from "./dom.js";

/** Each side starts with this many levels, and each press shows more. */
const LEVELS = { first: 8, more: 50 };
const SIDES = /** @type {Side[]} */ (["buy", "sell"]);
const NAMES = { buy: "Bids", sell: "Asks" };

/**
 * @param {Market} market
 * @param {Record<Side, Map<string, string>>} sides
 * @param {Record<Side, number>} shown
 * @param {boolean} isCurrent Only a current book is said to lack offers, or to have a spread.
 */
function draw(market, sides, shown, isCurrent) {
  /** @type {(side: Side, sign: number) => Level[]} */
  const best = (side, sign) =>
    [...sides[side]]
      .map(([price, size]) => ({ price, size }))
      .sort((a, b) => sign * (roughly(a.price) - roughly(b.price)))
      .slice(0, shown[side]);
  const [bids, asks] = [best("buy", -1), best("sell", 1)];
  if (bids.length + asks.length === 0) return empty(isCurrent ? "No offers yet." : "");
  const largest = Math.max(...[...bids, ...asks].map((level) => roughly(level.size)));
  /** @type {(level: Level, side: Side) => HTMLElement} */
  const line = ({ price, size }, side) => {
    const element = row([el("span", side, price), size], side === "buy" ? "bid" : "ask");
    element.style.setProperty("--share", `${(100 * roughly(size)) / largest}%`);
    return element;
  };
  const places = market.price_step.split(".")[1]?.length ?? 0;
  const gap = bids[0] && asks[0] && roughly(asks[0].price) - roughly(bids[0].price);
  const spread = gap === undefined ? (bids[0] ? "No asks" : "No bids") : gap > 0 ? `Spread ${gap.toFixed(places)}` : "Crossed, or one side is late";
  return table(
    [`Price (${market.quote})`, `Size (${market.base})`],
    [
      ...asks.toReversed().map((level) => line(level, "sell")),
      el("tr", "spread", Object.assign(el("td", "", isCurrent ? spread : ""), { colSpan: 2 })),
      ...bids.map((level) => line(level, "buy")),
    ],
  );
}

/**
 * @param {Streams} streams
 * @param {Market} market
 * @param {AbortSignal} until
 */
export function showBook(streams, market, until) {
  const sides = { buy: new Map(), sell: new Map() };
  const [isCurrent, mark] = [{ buy: false, sell: false }, staleMarker("book")];
  const [shown, isComplete] = [{ buy: LEVELS.first, sell: LEVELS.first }, { buy: true, sell: true }];
  const redraw = () => {
    byId("levels").replaceChildren(draw(market, sides, shown, isCurrent.buy && isCurrent.sell));
    for (const side of SIDES) {
      const hidden = Math.max(sides[side].size - shown[side], 0);
      const count = isComplete[side] ? hidden : hidden > 0 ? `Over ${hidden}` : "The broker lists no";
      const textContent = `${count} more ${NAMES[side].toLowerCase().slice(0, -1)} ${count === 1 ? "level" : "levels"}`;
      Object.assign(byId(`more-${side}`), { textContent, disabled: hidden === 0, hidden: hidden === 0 && isComplete[side] });
    }
  };
  for (const side of SIDES) {
    byId(`more-${side}`).onclick = () => {
      shown[side] += LEVELS.more;
      redraw();
    };
    streams.subscribe({ channel: "book", market: market.name, side }, until, {
      hear(message) {
        if (message.type === "snapshot") [sides[side], isComplete[side]] = [new Map(), message.complete !== false];
        for (const { price, size } of message.levels ?? []) {
          if (roughly(size) === 0) sides[side].delete(price);
          else sides[side].set(price, size);
        }
        redraw();
      },
      mark(trouble) {
        isCurrent[side] = !trouble;
        mark(NAMES[side], trouble);
        redraw();
      },
    });
  }
}
