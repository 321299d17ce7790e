// The latest trades, and the chart that follows them.

/** @import { Streams } from "./broker.js" */
/** @import { Candle, Market, Print } from "./types.js" */
import { paced } from "./broker.js";
import { drawChart } from "./chart.js";
import { byId, clock, el, empty, field, link, reason, row, staleMarker, table } from "./dom.js";
import { readCandles, readTrades } from "./past.js";

const TRADES_SHOWN = 14;
const CANDLES_KEPT = 120;
const PAUSE_MS = 1000;
/** What is known of the time before the oldest trade found. */
const EARLIER = { loading: "Looking for earlier trades…", cut: "Earlier trades are too far back to show.", whole: "" };

/** @typedef {{restart: () => void, add: (trades: Print[]) => void}} View */

/**
 * @param {Market} market
 * @param {AbortSignal} until
 * @returns {View}
 */
function tape(market, until) {
  /** @type {(Print & {line: HTMLElement})[]} */
  let trades = [];
  const [list, earlier] = [table(["Time", "Price", "Size", "Record"], []), empty(EARLIER.loading)];
  const line = (/** @type {Print} */ trade) =>
    row([clock(trade.time), el("span", trade.taker_side, trade.price), trade.size, link(trade.at, `#${trade.at}`)]);
  /** @type {(found: Print[], areNewer: boolean) => void} */
  const merge = (found, areNewer) => {
    if (until.aborted) return;
    const isNew = (/** @type {Print} */ { id }) => !trades.some((known) => known.id === id);
    const fresh = found.slice(0, TRADES_SHOWN).filter(isNew).map((trade) => ({ ...trade, line: line(trade) }));
    trades = (areNewer ? [...fresh, ...trades] : [...trades, ...fresh]).sort((a, b) => b.time - a.time);
    trades.splice(TRADES_SHOWN).forEach((old) => old.line.remove());
    // A row that is already there stays there, or a click on it would be lost.
    const body = list.querySelector("tbody");
    trades.forEach((trade, n) => trade.line.isConnected || body?.insertBefore(trade.line, body.children[n] ?? null));
    list.hidden = trades.length === 0;
    if (trades.length === TRADES_SHOWN || (trades.length > 0 && earlier.dataset.isWhole)) earlier.textContent = "";
    byId("last").replaceChildren(trades[0] ? el("span", trades[0].taker_side, trades[0].price) : "");
  };
  const load = paced(async () => {
    if (until.aborted) return;
    const isWhole = await readTrades(market, TRADES_SHOWN, (found) => merge(found, false), until).catch((error) => {
      earlier.textContent = `Earlier trades are not known: ${reason(error)}.`;
      throw error;
    });
    earlier.dataset.isWhole = isWhole ? "yes" : "";
    earlier.textContent = isWhole ? "No trades yet." : EARLIER.cut;
    merge([], false);
  }, PAUSE_MS);
  byId("trades").replaceChildren(list, earlier);
  merge([], false);
  return { restart: load, add: (found) => merge(found.toReversed(), true) };
}

/**
 * @param {Market} market
 * @param {AbortSignal} until
 * @returns {View}
 */
function chart(market, until) {
  /** @type {Candle[]} */
  let candles = [];
  let [earlier, run] = [EARLIER.loading, new AbortController()];
  /** The time of the oldest trade that the candles may lack, or 0 for any. */
  let since = Infinity;
  const draw = () => until.aborted || drawChart(market, candles, earlier);
  const load = paced(async () => {
    if (until.aborted || since === Infinity) return;
    const [wanted, signal] = [{ interval: field("interval").value, count: CANDLES_KEPT, since }, AbortSignal.any([until, run.signal])];
    const kept = since ? candles : [];
    since = Infinity;
    /** @type {Candle[]} */
    let found = [];
    const show = (/** @type {Candle[]} */ sofar) => {
      found = sofar;
      if (signal.aborted || wanted.since) return;
      candles = sofar;
      draw();
    };
    const isWhole = await readCandles(market, wanted, show, signal).catch((error) => {
      [since, earlier] = [0, `Candles may be missing: ${reason(error)}.`];
      draw();
      throw error;
    });
    if (signal.aborted) return;
    const older = isWhole ? kept.filter(({ start }) => start < (found.at(-1)?.start ?? Infinity)) : [];
    candles = [...found, ...older].slice(0, CANDLES_KEPT);
    if (!isWhole || !wanted.since) earlier = isWhole ? EARLIER.whole : EARLIER.cut;
    draw();
  }, PAUSE_MS);
  const restart = () => {
    run.abort();
    [candles, earlier, run, since] = [[], EARLIER.loading, new AbortController(), 0];
    draw();
    load();
  };
  byId("interval").addEventListener("change", restart, { signal: until });
  addEventListener("resize", draw, { signal: until });
  draw();
  return {
    restart,
    add(trades) {
      since = Math.min(since, trades[0]?.time ?? since);
      load();
    },
  };
}

/**
 * @param {Streams} streams
 * @param {Market} market
 * @param {AbortSignal} until
 */
export function showTrades(streams, market, until) {
  const [views, markers] = [[tape(market, until), chart(market, until)], [staleMarker("trades"), staleMarker("chart")]];
  streams.subscribe({ channel: "trades", market: market.name }, until, {
    hear({ type, trades }) {
      if (type === "snapshot") views.forEach((view) => view.restart());
      else if (trades?.length) views.forEach((view) => view.add(trades));
    },
    mark(trouble) {
      markers.forEach((mark) => mark("Trades", trouble));
      byId("last").classList.toggle("stale", Boolean(trouble));
    },
  });
}
