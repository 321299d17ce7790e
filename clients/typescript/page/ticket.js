// The order form. The core works out each figure from the verified book, before anything is signed.

/** @import { Client, NewOrder, OrderBook, Preview, TimeInForce } from "../types/index.js" */
/** @import { Child } from "./dom.js" */
/** @import { Scene } from "./live.js" */
import { asTyped, button, byId, control, dialog, el, fact, figure, fill, mean, money, placesOf, refuseAmbiguous, roughly, sentence, typed } from "./dom.js";
import { on, refresher } from "./live.js";
import { describeOrder, report, unacknowledged } from "./notices.js";

const SHARES = [25, 50, 75, 100];
const form = /** @type {HTMLFormElement} */ (byId("ticket"));
const chosen = (/** @type {string} */ name) => /** @type {RadioNodeList} */ (form.elements.namedItem(name)).value;

/** `percent` of a decimal, rounded down in its last place. */
function shareOf(/** @type {string} */ decimal, /** @type {number} */ percent) {
  const places = placesOf(decimal);
  const digits = ((BigInt(decimal.replace(".", "")) * BigInt(percent)) / 100n).toString().padStart(places + 1, "0");
  return places ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits;
}

/**
 * Asks before an order goes far through the book, or may repeat one whose outcome the trader has missed.
 * @type {(client: Client, order: NewOrder, preview: Preview) => Promise<boolean>}
 */
export async function isMeant(client, { side, timeInForce }, { isFarThroughBook, throughBook, price, best, filled, average }) {
  if (isFarThroughBook && timeInForce !== "post_only") {
    const where = side === "buy" ? "above the best ask" : "below the best bid";
    const text = `${figure(price)} is ${(100 * throughBook).toFixed(1)}% ${where}, ${figure(best)}. The order would ${side} ${figure(filled)} at once, at about ${mean(average)}.`;
    if (!(await dialog("Check the price", [el("p", "warn", text)], { action: `${side === "buy" ? "Buy" : "Sell"} anyway` }))) return false;
  }
  return isNoRepeat(client);
}

/** @param {Client} client */
export async function isNoRepeat(client) {
  const earlier = (await unacknowledged(client)).slice(-5).map((text) => el("p", "warn", text));
  return earlier.length === 0 || dialog("Is this a new one?", [el("p", "", "It would be in addition to:"), ...earlier], { action: "Send it too" });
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
  let isSending = false;
  /** @type {OrderBook | undefined} */
  let book;
  /** @type {{asked: NewOrder, preview?: Preview} | undefined} */
  let shown;

  /** @returns {NewOrder} */
  const order = (size = typed(amount)) => ({
    market: market.name,
    side: side(),
    fee: config.fee,
    ...(isByCost() ? { cost: size } : { amount: size }),
    ...(isMarket() ? { slippage: Number(control("slippage").value) } : { price: typed(price), timeInForce: /** @type {TimeInForce} */ (control("lasting").value) }),
  });

  const previewOf = async (/** @type {NewOrder} */ asked) => (check(), client.previewOrder({ order: asked }));
  const check = () => refuseAmbiguous(amount, ...(isMarket() ? [] : [price]));
  const isAsTyped = (/** @type {NewOrder} */ asked) => JSON.stringify(asked) === JSON.stringify(order());

  /** @type {(asked: NewOrder, preview: Preview) => Child[]} */
  const describe = (asked, it) => {
    const [free, fills] = [freeIn(paying()), roughly(it.filled) > 0];
    const wouldTake = it.best !== null && (asked.side === "buy" ? 1 : -1) * (roughly(it.price) - roughly(it.best)) >= 0;
    const warning =
      (isMarket() && it.best === null && `There are no ${asked.side === "buy" ? "asks" : "bids"} to trade with.`) ||
      (free !== undefined && roughly(it.escrow.amount) > roughly(free) && `It needs ${money(it.escrow)}, more than you have available.`) ||
      (asked.timeInForce === "post_only" && wouldTake && "It would trade at once, so as post-only it would be refused.") ||
      (it.isFarThroughBook && `The price is ${(100 * it.throughBook).toFixed(1)}% past the best.`) ||
      (isMarket() && it.filled !== it.amount && `Only ${figure(it.filled)} is on offer within the slippage.`);
    if (isMarket() && it.best === null) return [el("p", "warn", warning)];
    return [
      fills && fact("Trades at once", `${figure(it.filled)} at ${mean(it.average)}`),
      isMarket() && fact("Worst price", figure(it.price)),
      fact(asked.side === "buy" ? "Cost" : "You receive", `${fills ? "≈ " : ""}${figure(it.total)} ${market.quote}`),
      fact(config.fee ? `Fee (${config.fee.ppm / 10_000}%)` : "Fee", config.fee ? money(it.fee) : "None"),
      warning && el("p", "warn", warning),
    ];
  };
  const refresh = refresher(signal, {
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
      if (isAsTyped(read.asked)) fill(byId("preview"), ...(shown = read).parts);
    },
    failed() {},
    gapMs: 60,
  });

  const arrange = () => {
    const byCost = isMarket() && side() === "buy";
    if (!byCost && isByCost()) [unit.value, amount.value] = ["amount", ""];
    unit.disabled = !byCost;
    byId("price-field").hidden = byId("lasting-field").hidden = isMarket();
    byId("slippage-field").hidden = !isMarket();
    byId("available").textContent = money(client.account && freeIn(paying()) ? { amount: freeIn(paying()) ?? "", asset: paying() } : null);
    const text = client.account ? `${side() === "buy" ? "Buy" : "Sell"} ${market.base}` : "Use your key to trade";
    const isOpen = market.state === "open";
    Object.assign(submit, { textContent: isOpen ? text : `This market is ${market.state}`, className: client.account ? side() : "primary", disabled: isSending || !isOpen });
    refresh();
  };

  const takeShare = async (/** @type {number} */ percent) => {
    const free = freeIn(paying());
    if (free === undefined) return;
    const available = shareOf(free, percent);
    try {
      if (!isMarket()) refuseAmbiguous(price);
      amount.value = asTyped(isByCost() ? available : ((await client.previewOrder({ order: order(market.amountStep), available })).mostAmount ?? ""));
      refresh();
    } catch (error) {
      fill(byId("preview"), el("p", "bad", typed(price) || isMarket() ? sentence(error) : "Give a price first."));
    }
  };

  const send = async () => {
    const asked = order();
    if (!typed(amount) || asked.price === "") throw new Error(typed(amount) ? "give a price" : "give an amount");
    check();
    const atMarket = isMarket();
    const seen = atMarket && shown?.preview?.best && isAsTyped(shown.asked) ? shown.preview : undefined;
    const latest = await client.previewOrder({ order: asked }).catch(async (error) => {
      if (error.code === "bad_request") throw error;
      throw new Error("the book is out of reach, so the price cannot be checked. Nothing was sent");
    });
    if (atMarket && latest.best === null) throw new Error("there is nothing to trade with");
    // A market order is signed with the worst price that was shown at the click, unless the book now gives a tighter one.
    const hasImproved = seen && (asked.side === "buy" ? 1 : -1) * (roughly(seen.price) - roughly(latest.price)) > 0;
    const preview = seen && !hasImproved ? seen : latest;
    /** @type {NewOrder} */
    const signed = atMarket ? { market: asked.market, side: asked.side, fee: asked.fee, amount: preview.amount, price: preview.price, timeInForce: "ioc" } : asked;
    if (signal.aborted || !(await isMeant(client, asked, preview))) return;
    const size = asked.cost ? `${market.base} for ${figure(asked.cost)} ${market.quote}` : `${figure(preview.amount)} ${market.base}`;
    const title = `${asked.side === "buy" ? "Buy" : "Sell"} ${size} at ${atMarket ? "market" : `${figure(preview.price)} ${market.quote}`}`;
    const wasSent = await report(client, { title, act: () => client.createOrder(signed), describe: describeOrder });
    if (wasSent && !signal.aborted && typed(amount) === (asked.cost ?? asked.amount)) amount.value = "";
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!client.account) return askForKey();
    if (isSending) return;
    submit.disabled = isSending = true;
    const problem = await send().then(() => "", sentence);
    isSending = false;
    if (signal.aborted) return;
    if (!problem) return arrange();
    submit.disabled = false;
    fill(byId("preview"), el("p", "bad", problem));
  };
  submit.onclick = (event) => void (event.detail > 1 && event.preventDefault());
  form.oninput = arrange;
  unit.onchange = () => ((amount.value = ""), arrange());

  if (form.dataset.market !== market.name) price.value = amount.value = "";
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
    if (typed(amount)) refresh();
  });
  on("balance", signal, arrange);
  arrange();
}
