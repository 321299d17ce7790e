// The order form. The core works out each figure from the verified book, before anything is signed.

/** @import { NewOrder, OrderBook, Preview, TimeInForce } from "../types/index.js" */
/** @import { Child } from "./dom.js" */
/** @import { Scene } from "./live.js" */
/** @import { Ask, Ready } from "./sending.js" */
import { asTyped, button, byId, control, el, fact, figure, fill, mean, money, placesOf, refuseUnclear, roughly, sentence, typed } from "./dom.js";
import { isMeant, previewNow, slipOf, takeTurn, wouldTake } from "./guard.js";
import { on, refresher } from "./live.js";
import { notify } from "./notices.js";
import { describeFailure } from "./outcomes.js";
import { send } from "./sending.js";

const SHARES = [25, 50, 75, 100];
/** Each preview reads the book anew, and brokers limit reads. */
const BOOK_GAP_MS = 500;
const form = /** @type {HTMLFormElement} */ (byId("ticket"));
const chosen = (/** @type {string} */ name) => /** @type {RadioNodeList} */ (form.elements.namedItem(name)).value;

/** `percent` of a decimal, rounded down in its last place. */
function shareOf(/** @type {string} */ decimal, /** @type {number} */ percent) {
  const places = placesOf(decimal);
  const digits = ((BigInt(decimal.replace(".", "")) * BigInt(percent)) / 100n).toString().padStart(places + 1, "0");
  return places ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits;
}

/**
 * @param {Scene} scene
 * @param {{freeIn: (asset: string) => string | undefined, askForKey: () => void}} account
 */
export function showTicket({ client, config, market, signal }, { freeIn, askForKey }) {
  const [price, amount, unit, submit] = [control("price"), control("amount"), control("amount-unit"), control("submit")];
  const isMarket = () => chosen("kind") === "market";
  const side = () => (chosen("side") === "buy" ? "buy" : "sell");
  const paying = () => (side() === "buy" ? market.quote : market.base);
  const isByCost = () => unit.value === "cost";
  const [figures, problem] = [byId("preview"), byId("problem")];
  let isSending = false;
  /** @type {OrderBook | undefined} */
  let book;
  /** @type {{asked: NewOrder, preview?: Preview} | undefined} The order whose figures are on the screen. */
  let shown;

  /** @returns {NewOrder} */
  const order = (size = typed(amount)) => ({
    market: market.name,
    side: side(),
    fee: config.fee,
    ...(isByCost() ? { cost: size } : { amount: size }),
    ...(isMarket() ? { slippage: Number(control("slippage").value) } : { price: typed(price), timeInForce: /** @type {TimeInForce} */ (control("lasting").value) }),
  });

  const previewOf = async (/** @type {NewOrder} */ asked) => (check(), client.previewOrder({ order: asked, available: freeIn(paying()) }));
  const check = () => refuseUnclear(amount, ...(isMarket() ? [] : [price]));
  const isAsTyped = (/** @type {NewOrder} */ asked) => JSON.stringify(asked) === JSON.stringify(order());

  /** @type {(asked: NewOrder, preview: Preview) => Child[]} */
  const describe = (asked, it) => {
    const [free, fills, atMarket] = [freeIn(it.escrow.asset), roughly(it.filled) > 0, !asked.price];
    const isKilled = asked.timeInForce === "fok" && !fills;
    const warning =
      (atMarket && it.best === null && `There are no ${asked.side === "buy" ? "asks" : "bids"} to trade with.`) ||
      (free !== undefined && roughly(it.escrow.amount) > roughly(free) && `It needs ${money(it.escrow)}, more than you have available.`) ||
      (asked.timeInForce === "post_only" && wouldTake(asked, it) && "It would trade at once, so as post-only it would be refused.") ||
      slipOf(asked, it) ||
      (it.ownOffer && `It would stop at your own order at ${figure(it.ownOffer)}, and the rest would be cancelled.`) ||
      (isKilled && "Not all of it is on offer at this price, so nothing would trade.") ||
      (atMarket && it.filled !== it.amount && `Only ${figure(it.filled)} is on offer within the slippage.`) ||
      (roughly(it.total) === 0 && "Nothing is on offer at this price.");
    if (roughly(it.total) === 0) return [el("p", "warn", warning)];
    return [
      fills && fact("Trades at once", `${figure(it.filled)} at ${mean(it.average)}`),
      atMarket && fact("Worst price", figure(it.ownOffer ?? it.price)),
      fact(asked.side === "buy" ? "Cost" : "You receive", `${fills ? "≈ " : ""}${figure(it.total)} ${market.quote}`),
      fact(config.fee ? `Fee (${config.fee.ppm / 10_000}%)` : "Fee", config.fee ? money(it.fee) : "None"),
      warning && el("p", "warn", warning),
    ];
  };
  const readAgain = refresher(signal, {
    async read() {
      const asked = order();
      if (!typed(amount) || asked.price === "") return { asked, parts: [] };
      const failed = (/** @type {unknown} */ error) => [el("p", "bad", sentence(error))];
      return previewOf(asked).then(
        (preview) => ({ asked, preview, parts: describe(asked, preview) }),
        (error) => ({ asked, parts: failed(error) }),
      );
    },
    show(/** @type {{asked: NewOrder, preview?: Preview, parts: Child[]}} */ read) {
      if (isAsTyped(read.asked)) fill(figures, ...(shown = read).parts);
    },
    failed() {},
    gapMs: 60,
  });
  /** Figures for another order go at once, however long the new ones take. */
  const refresh = () => {
    if (!shown || !isAsTyped(shown.asked)) ((shown = undefined), fill(figures, typed(amount) && el("p", "quiet", "Reading the book…")));
    readAgain();
  };

  const followBook = refresher(signal, { read: async () => {}, show: refresh, failed() {}, gapMs: BOOK_GAP_MS });

  /** Gives the amount in the unit that has just been chosen, as the last preview has it. */
  const convert = () => (amount.value = asTyped((isByCost() ? shown?.preview?.escrow.amount : shown?.preview?.amount) ?? ""));

  const arrange = () => {
    const byCost = isMarket() && side() === "buy";
    if (!byCost && isByCost()) ((unit.value = "amount"), convert());
    unit.disabled = !byCost;
    byId("price-field").hidden = byId("lasting-field").hidden = isMarket();
    byId("slippage-field").hidden = !isMarket();
    byId("available").textContent = money(client.account && freeIn(paying()) ? { amount: freeIn(paying()) ?? "", asset: paying() } : null);
    const text = client.account ? `${side() === "buy" ? "Buy" : "Sell"} ${market.base}` : "Use your key to trade";
    const isOpen = market.state === "open";
    Object.assign(submit, { textContent: isOpen ? text : `This market is ${market.state}`, className: client.account ? side() : "primary", disabled: !isOpen, ariaDisabled: String(isSending) });
    refresh();
  };

  const takeShare = async (/** @type {number} */ percent) => {
    const free = freeIn(paying());
    if (free === undefined) return;
    const available = shareOf(free, percent);
    try {
      if (!isMarket()) refuseUnclear(price);
      amount.value = asTyped(isByCost() ? available : ((await client.previewOrder({ order: order(market.amountStep), available })).mostAmount ?? ""));
      refresh();
    } catch (error) {
      problem.textContent = typed(price) || isMarket() ? sentence(error) : "Give a price first.";
    }
  };

  /** @type {(asked: NewOrder, size: string, price?: string) => string} */
  const titleOf = ({ side }, size, price) => `${side === "buy" ? "Buy" : "Sell"} ${size} at ${price ? `${figure(price)} ${market.quote}` : "market"}`;

  /**
   * `seen` is the preview that was on the screen at the press.
   * @type {(asked: NewOrder, seen: Preview | undefined, ask: Ask, checkTurn: () => void) => Promise<Ready | undefined>}
   */
  const prepare = async (asked, seen, ask, checkTurn) => {
    let [preview, signed] = [await previewNow(client, asked, freeIn(asked.side === "buy" ? market.quote : market.base)), asked];
    checkTurn();
    if (signal.aborted) throw new Error("the page changed before it was signed");
    if (!asked.price) {
      if (!preview) throw new Error("the book is out of reach, so a market order has no price");
      if (preview.best === null) throw new Error("there is nothing to trade with");
      // A market order is signed with the worst price that was shown, unless the book now gives a tighter one.
      if (!seen?.best) {
        if (!(await ask("Check the cost", describe(asked, preview), asked.side === "buy" ? "Buy" : "Sell"))) return;
      } else if ((asked.side === "buy" ? 1 : -1) * (roughly(seen.price) - roughly(preview.price)) <= 0) preview = seen;
      signed = { market: asked.market, side: asked.side, fee: asked.fee, amount: preview.amount, price: preview.ownOffer ?? preview.price, timeInForce: "ioc" };
    }
    if (!(await isMeant(asked, preview, ask))) return;
    const title = preview && titleOf(asked, `${figure(preview.amount)} ${market.base}`, asked.price && preview.price);
    // The sale that empties an account pays the fee that is left.
    const fee = asked.fee && { ...asked.fee, ppm: (preview ?? seen)?.feePpm ?? asked.fee.ppm };
    return { title, act: async (clientId) => (checkTurn(), client.createOrder({ ...signed, fee, clientId })) };
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!client.account) return askForKey();
    if (isSending) return;
    const [asked, seen] = [order(), shown && isAsTyped(shown.asked) ? shown.preview : undefined];
    const title = titleOf(asked, asked.cost ? `${market.base} for ${figure(asked.cost)} ${market.quote}` : `${figure(asked.amount)} ${market.base}`, asked.price);
    [isSending, problem.textContent] = [true, ""];
    arrange();
    try {
      if (!typed(amount) || asked.price === "") throw new Error(typed(amount) ? "give a price" : "give an amount");
      check();
      const checkTurn = takeTurn(client);
      const sent = await send(client, title, (ask) => prepare(asked, seen, ask, checkTurn));
      if ((await sent?.ended) && form.dataset.market === market.name && isAsTyped(asked)) ((amount.value = ""), form.dispatchEvent(new Event("input")));
    } catch (error) {
      if (signal.aborted) notify(title, { ...describeFailure(error), isSeen: false });
      else problem.textContent = describeFailure(error).text;
    }
    isSending = false;
    if (!signal.aborted) arrange();
  };
  form.oninput = () => ((problem.textContent = ""), arrange());
  unit.oninput = convert;

  if (form.dataset.market !== market.name) price.value = amount.value = problem.textContent = "";
  form.dataset.market = market.name;
  [price.placeholder, amount.placeholder] = [`steps of ${asTyped(market.priceStep)}`, "0"];
  byId("price-unit").textContent = market.quote;
  const was = unit.value || "amount";
  fill(unit, new Option(market.base, "amount"), new Option(market.quote, "cost"));
  unit.value = was;
  fill(byId("shares"), ...SHARES.map((it) => button(it === 100 ? "Max" : `${it}%`, () => takeShare(it))));
  on("price", signal, (picked) => ((price.value = asTyped(picked)), refresh()));
  on("book", signal, (/** @type {OrderBook} */ latest) => {
    if (!book && !price.value && document.activeElement !== price) price.value = asTyped((side() === "buy" ? latest.bids : latest.asks)[0]?.price ?? "");
    book = latest;
    if (typed(amount)) followBook();
  });
  on("balance", signal, arrange);
  arrange();
}
