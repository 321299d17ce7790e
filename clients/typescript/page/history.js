// The account's past in the chosen market, and its statement.

/** @import { Order, Statement, Trade } from "../types/index.js" */
/** @import { Child } from "./dom.js" */
/** @import { Scene } from "./live.js" */
import { button, byId, download, el, empty, figure, fill, mean, moment, money, roughly, sentence, shortKey, sideOf, table } from "./dom.js";
import { refresher, whileShown } from "./live.js";
import { KINDS } from "./orders.js";

const PAGE = 50;
const STATEMENT_ROWS = 500;
const STATEMENT_GAP_MS = 2000;
/** @type {Record<string, string>} */
const ENDS = { cancelled_first: "Cancelled", replaced: "Edited", stopped: "Cancelled", expired: "Expired", self_trade: "Met your own order", would_take: "Would have taken", market_delisted: "Market delisted" };

/** @param {Order} order */
function statusOf({ status, reason, filled }) {
  if (status === "filled") return el("span", "buy", "Filled");
  if (status === "resting" || status === "pending") return status === "pending" ? "On its way" : roughly(filled) > 0 ? "Open, partly filled" : "Open";
  const end = ENDS[reason ?? ""] ?? (status === "unfilled" ? "Not filled" : "Rest cancelled");
  return el("span", "quiet", status === "unfilled" ? end : `Partly filled · ${end}`);
}

/**
 * @template {{isPruned: boolean, inDoubt: string[]}} T
 * @param {Scene} scene
 * @param {{id: string, headings: string[], read: (limit: number) => Promise<T>, rows: (page: T) => Child[][], none: string}} list
 */
function showList({ signal }, { id, headings, read, rows, none }) {
  const [panel, problem] = [byId(id), el("span", "warn")];
  let limit = PAGE;
  const refresh = refresher(signal, {
    read: () => read(limit),
    show(page) {
      const all = rows(page).reverse();
      const more = all.length === limit && button("Show more", () => ((limit *= 2), refresh()));
      problem.textContent = (page.inDoubt.length > 0 && "A fill in doubt is left out.") || (page.isPruned && "The network no longer serves what came before.") || "";
      fill(panel, all.length > 0 ? table(headings, all) : empty(none), el("div", "tools", more, problem));
    },
    failed: (error) => (problem.textContent = `This is not current. ${sentence(error)}`),
    gapMs: 500,
  });
  fill(panel, empty("Loading…"), el("div", "tools", problem));
  whileShown(signal, panel, refresh);
}

/** @param {Scene} scene */
export function showHistory(scene) {
  const { client, market } = scene;
  const order = (/** @type {Order} */ it) => [it.market, sideOf(it.side), KINDS[it.timeInForce ?? ""] ?? "–", figure(it.price), figure(it.amount), figure(it.filled), mean(it.average), statusOf(it), moment(it.placedAt)];
  showList(scene, {
    id: "history",
    headings: ["Market", "Side", "Type", "#Limit", "#Amount", "#Filled", "#Average", "Status", "Placed"],
    read: (limit) => client.fetchOrders({ market: market.name, limit }),
    rows: (page) => page.orders.map(order),
    none: `No orders in ${market.name}`,
  });
  const certificate = (/** @type {Trade} */ { place }) => place && button("Certificate", () => (location.hash = place));
  const trade = (/** @type {Trade} */ it) => [it.market, sideOf(it.side), it.role === "taker" ? "Taker" : "Maker", figure(it.price), figure(it.amount), `${figure(it.cost)} ${market.quote}`, money(it.fee), moment(it.time), certificate(it)];
  showList(scene, {
    id: "trades",
    headings: ["Market", "Side", "Role", "#Price", "#Amount", "#Total", "#Fee", "Time", ""],
    read: (limit) => client.fetchMyTrades({ market: market.name, limit }),
    rows: (page) => page.trades.map(trade),
    none: `No trades in ${market.name}`,
  });
}

/** @param {Scene} scene */
export function showStatement({ client, network, signal }) {
  const [panel, result, notes] = [byId("statement"), el("div", ""), el("span", "quiet")];
  const from = Object.assign(el("input", ""), { type: "date", min: "1970-01-01", valueAsNumber: Math.floor(Date.now() / 86_400_000 - 30) * 86_400_000 });
  const line = (/** @type {Record<string, string | undefined>} */ it) => {
    const about = [it.market && `${it.side ?? ""} ${it.size ?? ""} ${it.market}${it.price ? ` at ${figure(it.price)}` : ""}`, it.account && shortKey(it.account), it.note];
    return [it.time && moment(Date.parse(it.time)), it.asset, it.entry, it.amount && figure(it.amount), it.free && figure(it.free), it.escrowed && figure(it.escrowed), about.filter(Boolean).join(" · ")];
  };
  // One asset that is out of reach, or that this key may not read, hides no other.
  const read = async () => {
    const symbols = network.assets.map((it) => it.symbol);
    const tries = await Promise.allSettled(symbols.map((symbol) => client.fetchBalance({ assets: [symbol] })));
    const assets = symbols.filter((_, at) => tries[at]?.status === "fulfilled");
    const gaps = tries.flatMap((it, at) => (it.status === "rejected" ? [`${symbols[at]} is left out, since ${it.reason.code === "private" ? "this key may not read it" : "it is out of reach"}.`] : []));
    if (assets.length === 0) throw new Error(gaps.join(" "));
    return { ...(await client.fetchStatement({ assets, since: Math.max(0, from.valueAsNumber || 0) })), assets, gaps };
  };
  const show = (/** @type {Statement & {gaps: string[]}} */ { rows, pruned, gaps }) => {
    const latest = rows.toSorted((a, b) => Date.parse(a.time ?? "") - Date.parse(b.time ?? "")).slice(-STATEMENT_ROWS).reverse();
    const lacks = [...gaps, ...(pruned.length > 0 ? [`Earlier history of ${pruned.join(", ")} is no longer served.`] : [])];
    fill(notes, `It carries its own certificates.${rows.length > latest.length ? ` The file has all ${rows.length} rows.` : ""} `, el("span", "warn", lacks.join(" ")));
    fill(result, table(["Time", "Asset", "Entry", "#Amount", "#Available", "#In orders", "Details"], latest.map(line)));
  };
  const failed = (/** @type {unknown} */ error) => fill(notes, el("span", "warn", `This is not current. ${sentence(error)}`));
  // The file is read at the press, so that it has all that has happened by then.
  const save = async () => {
    fill(notes, "Reading…");
    const statement = await read();
    show(statement);
    download(statement.gaps.length > 0 ? `statement-only-${statement.assets.join("-")}.csv` : "statement.csv", statement.file);
  };
  const refresh = refresher(signal, { read, show, failed, gapMs: STATEMENT_GAP_MS });
  from.onchange = () => (fill(result, empty("Loading…")), refresh());
  fill(result, empty("Loading…"));
  fill(panel, el("div", "tools", el("label", "quiet", "From (UTC) ", from), button("Download CSV", () => save().catch(failed), "primary"), notes), result);
  whileShown(signal, panel, refresh);
}
