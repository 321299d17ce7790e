// The latest trades, and the chart that follows them.

/** @import { Streams } from "./broker.js" */
/** @import { Candle, Market, Print, StreamMessage } from "./types.js" */
import { call, paced } from "./broker.js";
import { drawChart } from "./chart.js";
import { byId, clock, el, empty, field, link, row, staleMarker, table } from "./dom.js";

const TRADES_SHOWN = 14;

/** @param {Print[]} trades */
function draw(trades) {
  const line = (/** @type {Print} */ trade) =>
    row([clock(trade.time), el("span", trade.taker_side, trade.price), trade.size, link(trade.fill, `#${trade.at}`)]);
  const list = table(["Time", "Price", "Size", "Fill"], trades.map(line));
  byId("trades").replaceChildren(trades.length > 0 ? list : empty("No trades yet."));
  byId("last").replaceChildren(trades[0] ? el("span", trades[0].taker_side, trades[0].price) : "");
}

/**
 * @param {Streams} streams
 * @param {Market} market
 * @param {AbortSignal} until
 */
export function showTrades(streams, market, until) {
  /** @type {Print[]} */
  let trades = [];
  /** @type {Candle[]} */
  let candles = [];
  const loadChart = paced(async () => {
    if (until.aborted) return;
    ({ candles } = await call("candles", { market: market.name, interval_ms: field("interval").value }));
    if (!until.aborted) drawChart(market, candles);
  }, 1000);
  const loadEarlier = paced(async () => {
    if (until.aborted) return;
    /** @type {{trades: Print[]}} */
    const page = await call("trades", { market: market.name, limit: String(TRADES_SHOWN) });
    const streamed = trades.filter(({ time }) => time > (page.trades[0]?.time ?? 0));
    trades = [...streamed, ...page.trades].slice(0, TRADES_SHOWN);
    if (!until.aborted) draw(trades);
  }, 1000);

  for (const id of ["trades", "last", "chart"]) byId(id).replaceChildren();
  byId("interval").addEventListener("change", loadChart, { signal: until });
  addEventListener("resize", () => drawChart(market, candles), { signal: until });
  /** @param {StreamMessage} message */
  const hear = (message) => {
    if (message.type === "snapshot") {
      loadEarlier();
    } else if (message.trades?.length) {
      const fresh = message.trades.filter(({ id }) => !trades.some((known) => known.id === id));
      trades = [...fresh.toReversed(), ...trades].slice(0, TRADES_SHOWN);
      draw(trades);
    } else {
      return;
    }
    loadChart();
  };
  const markers = [staleMarker("trades"), staleMarker("chart")];
  streams.subscribe({ channel: "trades", market: market.name }, until, {
    hear,
    mark(trouble) {
      markers.forEach((mark) => mark("Trades", trouble));
      byId("last").classList.toggle("stale", Boolean(trouble));
    },
  });
}
