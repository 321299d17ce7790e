// Reads a market's trades and candles back through its history, a page at a time.

/** @import { Candle, Market, Print } from "./types.js" */
import { readPage } from "./broker.js";
import { roughly } from "./dom.js";

/** A page covers up to 1,000 changes of the book, whether or not they hold a trade. */
const MOST_PAGES = 50;

/**
 * Gives `take` each page until it has enough. Returns false if it had not, and older history is out of reach.
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {(page: any) => boolean} take
 * @param {AbortSignal} until
 */
async function walk(path, parameters, take, until) {
  let cursor = {};
  for (let pages = 0; pages < MOST_PAGES && !until.aborted; pages++) {
    const page = await readPage(path, { ...parameters, ...cursor }, pages === 0);
    if (!page) break;
    if (take(page) || !page.next) return true;
    cursor = { from: page.next };
  }
  return false;
}

/**
 * @param {Market} market
 * @param {number} wanted
 * @param {(trades: Print[]) => void} take Gets each page's trades, newest first.
 * @param {AbortSignal} until
 */
export function readTrades(market, wanted, take, until) {
  const hear = (/** @type {{trades: Print[]}} */ { trades }) => {
    take(trades);
    return (wanted -= trades.length) <= 0;
  };
  return walk("trades", { market: market.name, limit: String(wanted) }, hear, until);
}

/**
 * Two parts of one interval, as one candle.
 * @param {Market} market
 * @param {Candle} newer
 * @param {Candle} older
 * @returns {Candle}
 */
function join(market, newer, older) {
  const places = market.size_step.split(".")[1]?.length ?? 0;
  return {
    ...older,
    close: newer.close,
    high: roughly(newer.high) > roughly(older.high) ? newer.high : older.high,
    low: roughly(newer.low) < roughly(older.low) ? newer.low : older.low,
    volume: (roughly(newer.volume) + roughly(older.volume)).toFixed(places),
  };
}

/**
 * The newest candles: `count` of them, or those that reach back to the time `since`. Only the last few can be `partial`.
 * @param {Market} market
 * @param {{interval: string, count: number, since?: number}} wanted
 * @param {(candles: Candle[]) => void} show Gets all that were found so far, after each page.
 * @param {AbortSignal} until
 */
export function readCandles(market, { interval, count, since }, show, until) {
  /** @type {Candle[]} */
  const candles = [];
  const hear = (/** @type {{candles: Candle[], next: string | null}} */ page) => {
    for (const candle of page.candles) {
      const at = candles.findIndex(({ start }) => start === candle.start);
      const newer = candles[at];
      if (newer) candles[at] = join(market, newer, candle);
      else candles.push(candle);
    }
    candles.sort((one, other) => other.start - one.start);
    const reached = page.next ? (page.candles.find(({ partial }) => partial) ?? page.candles.at(-1))?.start : -1;
    for (const candle of candles) candle.partial &&= candle.start <= (reached ?? Infinity);
    show(candles);
    const whole = candles.filter((candle) => !candle.partial);
    return whole.length >= count || whole.some(({ start }) => start <= (since ?? -1));
  };
  // A page ends as soon as it has its candles, so one at a time reads no further back than it must.
  return walk("candles", { market: market.name, interval_ms: interval, limit: String(since ? 1 : count) }, hear, until);
}
