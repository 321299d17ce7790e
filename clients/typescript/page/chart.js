// Candles and volume, as the market's group certifies them.

/** @import { Candle } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
/** @import { UTCTimestamp } from "./vendor/charts.js" */
import { button, byId, el, figure, fill, placesOf, roughly } from "./dom.js";
import { on, refresher } from "./live.js";

const TIMEFRAMES = ["1m", "5m", "15m", "1h", "4h", "1d"];
const CANDLES = 500;
/** A late trade can still change the last few. */
const UNSETTLED = 3;

/** The library knows only UTC, so it is given local times. */
const timeOf = (/** @type {Candle} */ { start }) => /** @type {UTCTimestamp} */ (start / 1000 - 60 * new Date().getTimezoneOffset());

/** @param {Scene} scene */
export async function showChart({ client, market, signal }) {
  const { createChart, CandlestickSeries, HistogramSeries } = await import("./vendor/charts.js");
  if (signal.aborted) return;
  const style = getComputedStyle(document.documentElement);
  const [up, down, text, line, panel] = ["buy", "sell", "quiet", "raised", "panel"].map((name) => style.getPropertyValue(`--${name}`).trim());
  const chart = createChart(byId("chart"), {
    autoSize: true,
    layout: { background: { color: panel }, textColor: text, attributionLogo: false, fontFamily: style.fontFamily },
    grid: { vertLines: { color: line }, horzLines: { color: line } },
    timeScale: { timeVisible: true, borderColor: line, barSpacing: 10, rightOffset: 4 },
    rightPriceScale: { borderColor: line, scaleMargins: { top: 0.1, bottom: 0.25 } },
    localization: { locale: "en-GB" },
  });
  const precision = placesOf(market.priceStep);
  const formatter = (/** @type {number} */ price) => figure(price.toFixed(precision));
  const colours = { upColor: up, downColor: down, wickUpColor: up, wickDownColor: down, borderVisible: false };
  const prices = chart.addSeries(CandlestickSeries, { ...colours, priceFormat: { type: "custom", formatter, minMove: Math.max(roughly(market.priceStep), 10 ** -precision) } });
  const volumes = chart.addSeries(HistogramSeries, { priceScaleId: "", priceFormat: { type: "volume" }, lastValueVisible: false, priceLineVisible: false });
  volumes.priceScale().applyOptions({ scaleMargins: { top: 0.82, bottom: 0 } });
  const [note, legend] = [byId("chart-note"), Object.assign(el("p", "quiet"), { id: "legend" })];
  byId("chart").append(legend);
  signal.addEventListener("abort", () => (chart.remove(), legend.remove()));

  let timeframe = sessionStorage.getItem("timeframe") ?? "1m";
  /** @type {Candle[]} */
  let candles = [];
  const describe = (/** @type {Candle | undefined} */ it) =>
    (legend.textContent = it ? `O ${figure(it.open)}  H ${figure(it.high)}  L ${figure(it.low)}  C ${figure(it.close)}  Vol ${figure(it.volume)}` : "");
  chart.subscribeCrosshairMove(({ time }) => describe(candles.find((it) => timeOf(it) === time) ?? candles.at(-1)));
  const draw = (/** @type {string} */ ifNone) => {
    prices.setData(candles.map((it) => ({ time: timeOf(it), open: roughly(it.open), high: roughly(it.high), low: roughly(it.low), close: roughly(it.close) })));
    volumes.setData(candles.map((it) => ({ time: timeOf(it), value: roughly(it.volume), color: `${roughly(it.close) < roughly(it.open) ? down : up}66` })));
    note.textContent = candles.length > 0 ? "" : ifNone;
    describe(candles.at(-1));
  };
  const refresh = refresher(signal, {
    async read() {
      const [asked, since] = [timeframe, candles.at(-UNSETTLED)?.start];
      return { asked, since, page: await client.fetchOhlcv({ market: market.name, timeframe, since, limit: CANDLES }) };
    },
    show({ asked, since, page }) {
      if (asked !== timeframe || (since !== undefined && candles.length === 0)) return;
      candles = [...candles.filter((it) => it.start < (since ?? 0)), ...page.candles];
      draw("No trades yet");
    },
    failed: () => (note.textContent = "The chart is not current"),
    gapMs: 500,
  });
  const choose = (/** @type {string} */ chosen) => {
    sessionStorage.setItem("timeframe", (timeframe = chosen));
    for (const each of byId("timeframes").children) each.ariaPressed = String(each.textContent === chosen);
    candles = [];
    draw("Loading…");
    refresh();
  };
  fill(byId("timeframes"), ...TIMEFRAMES.map((it) => button(it, () => choose(it))));
  on("trade", signal, refresh);
  choose(timeframe);
}
