// A trader's own trades, and what they say of an order that went into the book.

/** @import { Answer, Market, OwnTrade } from "./types.js" */
import { call, readPage } from "./broker.js";
import { byId, clock, el, link, reason, row, table } from "./dom.js";
import { ratio } from "./request.js";

/** A page covers 100 changes of the account, whether or not they hold a trade. */
const MOST_PAGES = { list: 3, order: 50 };
const TRADES_LISTED = 5;
export const TRADES_NAMED = 6;

/**
 * Reads back through an account's history in one asset. `isWhole` is false if it had to stop before it had enough.
 * @param {{account: string, asset: string}} whose
 * @param {number} mostPages
 * @param {(trades: OwnTrade[], nextHeight: number) => boolean} isEnough
 */
async function readOwnTrades({ account, asset }, mostPages, isEnough) {
  /** @type {OwnTrade[]} */
  const trades = [];
  let [cursor, isInDoubt] = [{}, false];
  for (let pages = 0; pages < mostPages; pages++) {
    const page = await readPage(`accounts/${account}/fills`, { asset, limit: "100", certificates: "false", ...cursor }, pages === 0);
    if (!page) break;
    trades.push(...page.fills);
    isInDoubt ||= page.in_doubt.length > 0;
    if (!page.next || isEnough(trades, page.next)) return { trades, isWhole: !isInDoubt };
    cursor = { height: String(page.next) };
  }
  return { trades, isWhole: false };
}

/** @type {(sizes: string[], total: string) => boolean} */
function addUpTo(sizes, total) {
  const parts = sizes.map((size) => ratio("size", size));
  const [left] = parts.reduce(([above, below], [part, of]) => [above * of - part * below, below * of], ratio("size", total));
  return left === 0n;
}

/**
 * What has become of an order since its answer. `isFinal` once that can no longer change.
 * @param {{account: string, asset: string}} whose The asset is the one that the order pays.
 * @param {Answer} answer
 * @returns {Promise<{text: string, isFinal: boolean, isAsAnswered?: boolean}>}
 */
export async function sequel(whose, { id, record, result }) {
  if (result?.status !== "resting") return { text: "", isFinal: true, isAsAnswered: true };
  const place = (/** @type {string} */ at) => at.split("-").map(Number);
  const [, height = 0, index = 0] = place(record?.at ?? "");
  const isLater = (/** @type {number[]} */ [, later = 0, within = 0]) => later > height || (later === height && within > index);
  try {
    const { fate } = await call(`actions/${id}`);
    const { trades, isWhole } = await readOwnTrades(whose, MOST_PAGES.order, (_, next) => next < height);
    const own = trades.filter((trade) => trade.order === id && isLater(place(trade.at))).reverse();
    const named = own.length > TRADES_NAMED ? `${own.length} trades` : own.map(({ size, price }) => `${size} at ${price}`).join(", ");
    if (addUpTo(own.map(({ size }) => size), result.resting ?? "0")) return { text: ` It has since filled: ${named}.`, isFinal: true };
    const traded = named && ` It has since traded ${named}.`;
    if (fate.open) return { text: `${traded} ${named ? "The rest" : "It"} is resting in the book now.`, isFinal: false, isAsAnswered: !named };
    if (!isWhole) return { text: `${traded} It is no longer open, and how much of it filled is not known.`, isFinal: false };
    return { text: `${traded} It was then closed, and ${result.trades.length + own.length > 0 ? "the rest" : "it"} did not fill.`, isFinal: true };
  } catch {
    return { text: " Whether it has since filled is not known.", isFinal: false };
  }
}

/**
 * Names the offers that have lately given way to their owner's own orders (O6).
 * @param {{account: string, asset: string}} whose
 * @param {number} since
 * @returns {ReturnType<typeof sequel>}
 */
export async function ownOffersEnded({ account, asset }, since) {
  /** @type {{changes: {records: {type: string, cause?: string, order: string, time: number}[]}[]} | undefined} */
  const page = await call(`accounts/${account}/history`, { asset, limit: "100", certificates: "false" }).catch(() => undefined);
  const records = page?.changes.flatMap((change) => change.records) ?? [];
  const ended = records.filter(({ type, cause, time }) => type === "closed" && cause === "self_trade" && time >= since);
  const named = ended.slice(0, TRADES_NAMED).map(({ order }) => order.slice(-8)).join(", ");
  return { text: named && `${ended.length} of your own offers gave way (${named}). When two of yours meet, the older is cancelled.`, isFinal: false };
}

/**
 * Lists the latest. Both sides of a market's trades are in its base asset's history.
 * @param {string} account
 * @param {Market} market
 * @param {AbortSignal} until
 */
export async function showOwnTrades(account, market, until) {
  const ofMarket = (/** @type {OwnTrade[]} */ trades) => trades.filter((trade) => trade.market === market.name).slice(0, TRADES_LISTED);
  const show = (/** @type {string} */ heading, /** @type {OwnTrade[]} */ trades = []) => {
    const rows = trades.map(({ at, time, side, price, size }) => row([link(clock(time), `#${at}`), el("span", side, side), price, size]));
    const list = rows.length > 0 ? [table(["Time", "Side", "Price", "Size"], rows)] : [];
    if (!until.aborted) byId("own-trades").replaceChildren(el("h3", "", `Your latest trades${heading}`), ...list);
  };
  const isEnough = (/** @type {OwnTrade[]} */ trades) => ofMarket(trades).length === TRADES_LISTED;
  const { trades, isWhole } = await readOwnTrades({ account, asset: market.base }, MOST_PAGES.list, isEnough).catch((error) => {
    show(`: not known, since ${reason(error)}`);
    throw error;
  });
  show(isWhole ? (ofMarket(trades).length > 0 ? "" : ": none") : ": there may be others", ofMarket(trades));
}
