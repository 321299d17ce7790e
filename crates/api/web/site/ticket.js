// The order form of a test network.

/** @import { Streams } from "./broker.js" */
/** @import { Letter, Outbox } from "./outbox.js" */
/** @import { Action, Answer, DemoTrader, Market, OpenOrder, Result } from "./types.js" */
import { call, paced, sleep } from "./broker.js";
import { DOUBLE_CLICK_MS, byId, clock, el, field, isOnScreen, onPress, reason, row, staleMarker, table } from "./dom.js";
import { TRADES_NAMED, ownOffersEnded, sequel, showOwnTrades } from "./history.js";
import { OrderList } from "./orders.js";
import { UNTOLD } from "./outbox.js";

/** The pause between two looks at what has become of an order, or at the trader's latest trades. */
const SEQUEL_MS = 2000;
/** An account's orders are listed this many at a time, over all the markets of an asset. */
const ORDERS_PAGE = "500";

/** @type {Record<string, (result: Result, isFresh: boolean) => string>} */
const ENDINGS = {
  filled: () => "",
  resting: ({ resting, trades }, isFresh) =>
    trades.length > 0
      ? `The other ${resting} ${isFresh ? "is in" : "went into"} the book.`
      : `Escrowed, and ${isFresh ? "resting in" : "went into"} the book.`,
  unfilled: ({ message }) => (message ? `Nothing traded, since ${message}.` : "Nothing was offered at that price."),
  cancelled: ({ order, released, message }) =>
    order ? "Cancelled." : `The other ${released} did not fill, and is released${message ? `, since ${message}` : ""}.`,
  reduced: ({ released_lots }) => (released_lots === "0" ? "It was no larger than that." : "Reduced, in its place."),
  refused: ({ message }) => `Refused: ${message}.`,
  nothing_to_cancel: () => "The order was no longer open.",
};

/**
 * @param {Answer} answer
 * @param {boolean} isFresh Whether what it says is still so.
 */
function summary({ status, result, might_run, error }, isFresh) {
  // No deadline holds: a group that has taken an order in time runs it whenever it is back.
  if (might_run) return "It may still run, however long its answer takes, and it will not run twice. The page keeps asking.";
  if (error?.code === "forgotten") return "It is too old to run now, and it placed, filled and moved nothing.";
  if (UNTOLD.includes(error?.code ?? "")) return "It cannot run now. It may have run, but its answer is no longer kept, so check your balances and orders.";
  if (status === "never_ran") return "It was not admitted in time, and never will be.";
  if (!result) return `It has no result: ${error?.message ?? "the broker gave none"}.`;
  const isLong = result.paged || result.trades.length > TRADES_NAMED;
  const trades = isLong ? result.filled : result.trades.map(({ size, price }) => `${size} at ${price}`).join(", ");
  const own = result.own_offers_cancelled?.length;
  const ending = result.own_offers_ending?.length;
  return [
    trades && `${result.status === "filled" ? "Filled" : "Traded"} ${trades}.`,
    ENDINGS[result.status]?.(result, isFresh) ?? result.status,
    own && `It cancelled ${own} of your own offers.`,
    ending && `It is closing ${ending} of your own offers, which others can take until then.`,
  ].filter(Boolean).join(" ");
}

/**
 * @param {Pick<Letter, "account" | "signed">} letter
 * @param {Answer} answer
 */
const sequelOf = ({ account, signed }, answer) => sequel({ account, asset: "asset" in signed ? signed.asset : "" }, answer);

/** @param {string} which */
const removeLines = (which) => document.querySelectorAll(`#result > ${which}`).forEach((line) => line.remove());

/**
 * Gives a press a line of its own, in place of those that have had their say. Once an order's answer has been shown,
 * nothing else keeps the trader from sending it twice, so only the next order takes its line away.
 * @param {"order" | "other"} kind
 */
function newLine(kind) {
  removeLines(kind === "order" ? ":not([data-waits])" : ":not([data-waits], [data-kind=order])");
  const line = el("span", "");
  line.dataset.kind = kind;
  byId("result")[kind === "order" ? "prepend" : "append"](line);
  return line;
}

/**
 * @param {string} className
 * @param {string} textContent
 */
const say = (className, textContent) => void Object.assign(newLine("other"), { className, textContent });

/**
 * Keeps the line of an order that went into the book true, for as long as it is on the page.
 * @param {HTMLElement} line
 * @param {() => ReturnType<typeof sequel>} look
 * @param {(since: Awaited<ReturnType<typeof sequel>>) => void} show
 */
async function followOrder(line, look, show) {
  do {
    const since = await look();
    show(since);
    if (since.isFinal) return;
    await sleep(SEQUEL_MS);
  } while (line.isConnected);
}

/**
 * The line of a letter that has its answer. It follows an order that rests, for as long as it is on the page.
 * @param {Outbox} outbox
 * @param {Letter & {key: string}} letter
 * @param {Answer} answer
 */
function answeredLine(outbox, letter, answer) {
  const [since, button] = [el("span", ""), Object.assign(el("button", "", "Dismiss"), { type: "button" })];
  const line = el("li", "", `${letter.what}, sent at ${clock(letter.sentAt)}, got this answer: ${summary(answer, false)}`, since, " ", button);
  onPress(button, () => outbox.dismiss(letter.key, { isLate: true }));
  followOrder(line, () => sequelOf(letter, answer), ({ text }) => {
    if (since.textContent !== text) since.textContent = text;
  });
  return line;
}

/**
 * Lists the actions whose answers the trader has not seen, each with what has become of it.
 * @param {Outbox} outbox
 */
export function showOutbox(outbox) {
  /** @type {Map<string, HTMLElement>} */
  let lines = new Map();
  const draw = () => {
    const [letters, before] = [outbox.letters(), lines];
    lines = new Map();
    for (const letter of letters) {
      const { key, what, sentAt, answer } = letter;
      const name = `${key} ${Boolean(answer)}`;
      const make = () => (answer ? answeredLine(outbox, letter, answer) : el("li", "", `${what}, sent at ${clock(sentAt)}, may still run.`));
      lines.set(name, before.get(name) ?? make());
    }
    if ([...lines.keys()].join() !== [...before.keys()].join()) byId("outbox").replaceChildren(...lines.values());
    if (letters.every((letter) => letter.answer)) removeLines(".open");
  };
  outbox.addEventListener("change", draw);
  draw();
}

/**
 * @param {Outbox} outbox
 * @param {Parameters<Outbox["send"]>} action
 * @param {AbortSignal} until Past this the form is another trader's or market's, so the answer says whose it is.
 * @returns {Promise<Answer | undefined>}
 */
async function send(outbox, [trader, action, what], until) {
  const isCancel = "order" in action;
  const line = newLine(isCancel ? "other" : "order");
  const tell = (/** @type {string} */ state, /** @type {string} */ text) => {
    const whole = until.aborted || isCancel ? `Trader ${trader.number}'s ${what}: ${text}` : text;
    line.className = state;
    if (line.textContent !== whole) line.textContent = whole;
    // On a phone, the list of orders is a screen away.
    if (isCancel && state) line.scrollIntoView({ block: "nearest" });
  };
  line.dataset.waits = "";
  tell("", "Signing and sending…");
  try {
    const { key, answer, letter, isEarlier } = await outbox.send(trader, action, what);
    const again = answer.might_run ? "" : " Press again to send another.";
    const state = answer.might_run ? "open" : !answer.result || answer.result.status === "refused" ? "bad" : "";
    const show = (/** @type {string} */ text) =>
      tell(state, isEarlier ? `Nothing new was sent. You sent the same at ${clock(letter.sentAt)}. ${text}${again}` : text);
    show(summary(answer, !isEarlier) + (isEarlier ? (await sequelOf(letter, answer)).text : ""));
    if (isEarlier) line.scrollIntoView({ block: "nearest" });
    if (isOnScreen(line) || isCancel) outbox.dismiss(key, { isLate: isEarlier });
    followOrder(line, () => sequelOf(letter, answer), ({ text, isAsAnswered }) =>
      show(isAsAnswered && !isEarlier ? summary(answer, true) : summary(answer, false) + text),
    );
    if (answer.fills[0]) location.hash = answer.fills[0].at;
    return answer;
  } catch (error) {
    tell("bad", reason(error));
  } finally {
    delete line.dataset.waits;
  }
}

/**
 * Reads so many pages, and from later ones the orders that are listed already: new orders can push those back.
 * @param {DemoTrader} trader
 * @param {string} asset
 * @param {number} pages
 * @param {OrderList} list
 * @returns {Promise<{orders: OpenOrder[], isWhole: boolean}>}
 */
async function readOrders(trader, asset, pages, list) {
  const read = (after = {}) => call(`accounts/${trader.account}/orders`, { asset, details: "true", limit: ORDERS_PAGE, ...after });
  const all = await read();
  for (let page = 1; all.next; page++) {
    const listed = list.openAfter(asset, all.next);
    if (page >= pages && listed.size === 0) break;
    const { orders, next } = await read({ after: all.next });
    const wanted = orders.filter((/** @type {OpenOrder} */ { id }) => page < pages || listed.has(id));
    Object.assign(all, { orders: all.orders.concat(wanted), next, isCut: all.isCut || wanted.length < orders.length });
  }
  return { orders: all.orders.map(asSigned), isWhole: !all.next && !all.isCut };
}

/**
 * An order with what had filled before its last edit, which a reduction's size counts too.
 * @param {OpenOrder & {counted: string, total_size: string}} order
 * @returns {OpenOrder}
 */
function asSigned({ counted, total_size, ...order }) {
  const places = counted.split(".")[1]?.length ?? 0;
  const digits = String(BigInt(counted.replace(".", "")) + BigInt(order.filled.replace(".", ""))).padStart(places + 1, "0");
  return { ...order, size: total_size, filled: places > 0 ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits };
}

/**
 * Each asset is followed by itself, so that one whose group is down hides nothing of the other.
 * @param {{streams: Streams, outbox: Outbox}} broker
 * @param {Market} market
 * @param {DemoTrader} trader
 * @param {AbortSignal} until
 */
function showAccount({ streams, outbox }, market, trader, until) {
  const cancel = async (/** @type {OpenOrder} */ { id, side, size, price }) => {
    const what = `cancel of the order to ${side} ${size} at ${price} (${id.slice(-8)})`;
    const answer = await send(outbox, [trader, { type: "cancel", order: id }, what], until);
    return ["cancelled", "nothing_to_cancel"].includes(answer?.result?.status ?? "");
  };
  const reduce = (/** @type {string} */ id, /** @type {string} */ size) =>
    send(outbox, [trader, { type: "reduce", order: id, market, size }, `reduction of ${id.slice(-8)} to ${size}`], until);
  const warn = (/** @type {string} */ text) => say("bad", text);
  const [list, mark] = [new OrderList([market.base, market.quote], { cancel, reduce, warn }, until), staleMarker("ticket")];
  /** @type {Set<string>} */
  const hasMore = new Set();
  let pages = 1;
  byId("more-orders").hidden = true;
  byId("own-trades").replaceChildren();
  const listTrades = paced(async () => (until.aborted ? undefined : showOwnTrades(trader.account, market, until)), SEQUEL_MS);
  const follow = (/** @type {string} */ side, /** @type {string} */ asset) => {
    const [free, escrowed] = [el("span", ""), el("span", "")];
    const refresh = paced(async () => {
      if (until.aborted) return;
      const [{ balances }, { orders, isWhole }] = await Promise.all([
        call("balances", { accounts: trader.account, assets: asset }),
        readOrders(trader, asset, pages, list),
      ]).catch((error) => {
        if (!until.aborted) mark(`${asset} orders`, reason(error));
        throw error;
      });
      if (until.aborted) return;
      mark(`${asset} orders`, undefined);
      [free.textContent, escrowed.textContent] = [balances[0].free, balances[0].escrowed];
      list.update(asset, orders.filter((order) => order.market === market.name), isWhole);
      hasMore[isWhole ? "delete" : "add"](asset);
      byId("more-orders").hidden = hasMore.size === 0;
    }, 300);
    streams.subscribe({ channel: "account", account: trader.account, asset }, until, {
      hear() {
        refresh();
        if (asset === market.base) listTrades();
      },
      mark(trouble) {
        mark(asset, trouble);
        byId("ticket-panel").classList.toggle(`stale-${side}`, Boolean(trouble));
      },
    });
    return { refresh, line: row([asset, free, escrowed], `pays-${side}`) };
  };
  const halves = [follow("sell", market.base), follow("buy", market.quote)];
  byId("balances").replaceChildren(table(["Asset", "Free", "Escrowed"], halves.map((half) => half.line)));
  byId("more-orders").onclick = () => {
    pages++;
    halves.forEach((half) => half.refresh());
  };
  return list;
}

/**
 * An order that cannot reach the other group rests first, so its answer does not name the own offers that it ends (O6).
 * @param {OpenOrder[]} crossed
 * @param {Answer} [answer]
 */
function warnOfOwnOffers(crossed, answer) {
  const { status, own_offers_cancelled: cancelled = [], own_offers_ending: ending = [] } = answer?.result ?? {};
  const untold = crossed.filter(({ id }) => !cancelled.includes(id) && !ending.includes(id)).length;
  if (untold > 0 && (answer?.might_run || status === "resting")) {
    say("", `It crosses ${untold} of your own offers. When two of yours meet, the older is cancelled.`);
  }
}

/**
 * The same, if the trader's offers on the other side could not be listed. Their history names them once it can be read.
 * @param {{account: string, asset: string}} whose
 * @param {Answer} [answer]
 */
async function followOwnOffers(whose, answer) {
  if (answer?.result?.status !== "resting" || answer.result.own_offers_cancelled?.length) return;
  const line = newLine("other");
  await followOrder(line, () => ownOffersEnded(whose, answer.record?.time ?? 0), ({ text }) => {
    if (text && line.textContent !== text) line.textContent = text;
  });
}

/**
 * @param {{streams: Streams, outbox: Outbox}} broker
 * @param {Market} market
 * @param {DemoTrader} trader
 * @param {AbortSignal} until
 */
export function showTicket(broker, market, trader, until) {
  byId("price-label").textContent = `Price (${market.quote})`;
  byId("size-label").textContent = `Size (${market.base})`;
  field("price").placeholder = `in steps of ${market.price_step}`;
  field("size").placeholder = `in steps of ${market.size_step}`;
  until.addEventListener("abort", () => removeLines(":not([data-waits])"));
  const list = showAccount(broker, market, trader, until);
  // Enter must not guess a side.
  for (const id of ["price", "size"]) {
    field(id).onkeydown = ({ key }) => void (key === "Enter" && say("", "Press Buy or Sell to send the order."));
  }
  for (const side of ["buy", "sell"]) {
    onPress(byId(side), async () => {
      if (!field("ticket").reportValidity()) return;
      const [price = "", size = "", tif = ""] = ["price", "size", "tif"].map((id) => field(id).value.trim());
      const plain = (/** @type {string} */ decimal) => decimal.replace(/^\./, "0.").replace(/^0+(?=\d)/, "").replace(/(\.\d*?)0+$/, "$1").replace(/\.$/, "");
      const what = `${tif} order to ${side} ${plain(size)} ${market.name} at ${plain(price)}`;
      /** @type {Action} */
      const action = { type: "place", market, side, price, size, tif };
      field("sides").disabled = true;
      const crossed = list.crossedBy(side, price);
      const other = { account: trader.account, asset: side === "buy" ? market.base : market.quote };
      const isListed = list.isWhole(other.asset) || crossed.length > 0;
      const sent = send(broker.outbox, [trader, action, what], until).then(
        (answer) => void (isListed ? warnOfOwnOffers(crossed, answer) : followOwnOffers(other, answer)),
      );
      await Promise.all([sent, sleep(DOUBLE_CLICK_MS)]);
      field("sides").disabled = false;
    });
  }
}
