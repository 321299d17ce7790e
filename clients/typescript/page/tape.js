// The market's trades, and its figures for the last 24 hours.

/** @import { PublicTrade, Ticker } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { byId, clock, el, empty, figure, fill, moment, roughly } from "./dom.js";
import { every, follow, on, persist, refresher, tell } from "./live.js";

const SHOWN = 60;
/** Pages to go back through, on a market with many changes and few trades. */
const MOST_PAGES = 4;

/** @param {PublicTrade} trade */
function line({ side, price, amount, time, place }) {
  const made = el("button", "levels", el("span", side, figure(price)), el("span", "", figure(amount)), el("span", "quiet", clock(time)));
  made.title = `A ${side} at ${moment(time)}. Show its certificate`;
  made.onclick = () => (location.hash = place);
  return made;
}

/** @param {Scene} scene */
export function showTape({ client, market: { name: market }, signal }) {
  const tape = byId("tape");
  fill(tape, empty("Loading…"));
  const add = (/** @type {PublicTrade[]} */ trades, /** @type {"prepend" | "append"} */ where) => {
    if (trades.length > 0) tape.querySelector(".empty")?.remove();
    tape[where](...trades.slice(-SHOWN).map(line).reverse());
    while (tape.children.length > SHOWN) tape.lastChild?.remove();
  };
  const work = async () => {
    let page = await client.fetchTrades({ market, limit: SHOWN });
    if (signal.aborted) return;
    fill(tape, empty(page.earlier || page.isPruned ? "No recent trades" : "No trades yet"));
    tape.classList.remove("stale");
    add(page.trades, "append");
    tell("trade");
    const stream = client.watchTrades({ market, after: page.cursor ?? undefined });
    const goBack = async () => {
      for (let pages = 1; page.earlier && pages < MOST_PAGES && tape.children.length < SHOWN / 2; pages++) {
        page = await client.fetchTrades({ market, limit: SHOWN, before: page.earlier });
        if (signal.aborted) return;
        add(page.trades, "append");
      }
    };
    const [live] = await Promise.allSettled([follow(signal, stream, (trade) => (add([trade], "prepend"), tell("trade"))), goBack()]);
    if (live.status === "rejected") throw live.reason;
  };
  persist(signal, work, () => tape.classList.add("stale"));
}

/** @param {Scene} scene */
export function showTicker({ client, market, signal }) {
  const show = (/** @type {Pick<Ticker, "last" | "day" | "isWhole">} */ { last, day, isWhole }) => {
    const change = day ? roughly(day.close) / roughly(day.open) - 1 : 0;
    const tone = change > 0 ? "buy" : change < 0 ? "sell" : "";
    const figures = [
      [isWhole ? "24h change" : "Change (part of a day)", day ? `${change > 0 ? "+" : ""}${(100 * change).toFixed(2)}%` : "–", tone],
      ["24h high", figure(day?.high)],
      ["24h low", figure(day?.low)],
      [`24h volume (${market.base})`, figure(day?.volume)],
      [`24h volume (${market.quote})`, figure(day?.cost)],
    ];
    Object.assign(byId("last"), { textContent: figure(last), className: tone });
    fill(byId("day"), ...figures.map(([name, value, tone = ""]) => el("div", "", el("dt", "", name), el("dd", tone, value))));
    byId("day").classList.remove("stale");
    document.title = `${last ? `${figure(last)} ` : ""}${market.name} · ${byId("brand").textContent}`;
  };
  show({ last: null, day: null, isWhole: true });
  const failed = () => ["day", "last"].forEach((id) => byId(id).classList.add("stale"));
  const refresh = refresher(signal, { read: () => client.fetchTicker({ market: market.name }), show, failed, gapMs: 1000 });
  on("trade", signal, refresh);
  every(signal, 60_000, refresh);
  refresh();
}
