// Draws candles.

/** @import { Candle, Market } from "./types.js" */
import { byId, clock, empty, roughly } from "./dom.js";

/** The room for one candle. */
const SLOT = { least: 12, most: 40 };
const AXIS = { right: 72, bottom: 22, top: 8 };
const VOLUME_HEIGHT = 44;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Round prices that span the candles.
 * @param {Candle[]} candles
 * @param {number} tick
 */
function gridPrices(candles, tick) {
  const low = Math.min(...candles.map((candle) => roughly(candle.low)));
  const high = Math.max(...candles.map((candle) => roughly(candle.high)));
  const least = Math.max((high - low) / 5, tick, high / 1e5);
  const power = 10 ** Math.floor(Math.log10(least));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= least) ?? 10);
  const first = Math.max(Math.ceil(low / step) - 1, 0);
  return Array.from({ length: Math.floor(high / step) + 2 - first }, (_, n) => (first + n) * step);
}

/**
 * Intervals with no trade take no room.
 * @param {Market} market
 * @param {Candle[]} newestFirst
 * @param {string} earlier Why older candles are missing, if any may be.
 */
export function drawChart(market, newestFirst, earlier) {
  const box = byId("chart");
  const [right, floor] = [box.clientWidth - AXIS.right, box.clientHeight - AXIS.bottom];
  const candles = newestFirst.slice(0, Math.floor(right / SLOT.least));
  if (candles.length === 0) return box.replaceChildren(empty(earlier || "The chart starts with the first trade."));
  const slot = Math.min(right / candles.length, SLOT.most);
  const body = (/** @type {number} */ x) => ({ x: x - 0.3 * slot, width: 0.6 * slot });
  const prices = gridPrices(candles, roughly(market.price_step));
  const [low, high] = [Math.min(...prices), Math.max(...prices)];
  const y = (/** @type {number} */ price) =>
    AXIS.top + ((high - price) / (high - low)) * (floor - VOLUME_HEIGHT - 2 * AXIS.top);
  const places = market.price_step.split(".")[1]?.length ?? 0;
  const grid = prices.flatMap((price) => [
    shape("line", { class: "rule", x1: 0, x2: right, y1: y(price), y2: y(price) }),
    shape("text", { x: right + 8, y: y(price) + 4 }, price.toFixed(places)),
  ]);
  const mostVolume = Math.max(...candles.map((candle) => roughly(candle.volume)));
  const bars = candles.flatMap((candle, age) => {
    const x = right - (age + 0.5) * slot;
    const [open, close] = [y(roughly(candle.open)), y(roughly(candle.close))];
    const volume = (VOLUME_HEIGHT * roughly(candle.volume)) / mostVolume;
    const summary = `${clock(candle.start)}: ${candle.open} to ${candle.close}, volume ${candle.volume}${candle.partial ? " (its start is missing)" : ""}`;
    const bar = shape(
      "g",
      { class: `${close <= open ? "buy" : "sell"}${candle.partial ? " partial" : ""}` },
      shape("title", {}, summary),
      shape("line", { x1: x, x2: x, y1: y(roughly(candle.high)), y2: y(roughly(candle.low)) }),
      shape("rect", { ...body(x), y: Math.min(open, close), height: Math.abs(open - close) || 1 }),
      shape("rect", { class: "volume", ...body(x), y: floor - volume, height: volume }),
    );
    const label = shape("text", { x, y: floor + 16, "text-anchor": "middle" }, clock(candle.start));
    return age % Math.ceil(100 / slot) === 0 && x > 30 ? [bar, label] : [bar];
  });
  const note = shape("text", { x: 0, y: AXIS.top + 16 }, candles.length === newestFirst.length ? earlier : "");
  box.replaceChildren(shape("svg", { role: "img", "aria-label": `${market.name} candles` }, ...grid, ...bars, note));
}
