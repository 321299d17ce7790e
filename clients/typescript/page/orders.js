// Open orders, with edits and cancels. Each asset is read by itself, so one that is down hides no other.

/** @import { Order, Orders } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { asTyped, button, byId, dialog, el, empty, field, figure, fill, moment, refuseUnclear, roughly, row, sentence, sideOf, table, together, typed } from "./dom.js";
import { cancelAllOrders, isMeant, previewNow, wouldTake } from "./guard.js";
import { every, on, refresher, tell } from "./live.js";
import { report } from "./notices.js";
import { describeCancel } from "./outcomes.js";
import { send } from "./sending.js";

const HEADINGS = ["Market", "Side", "Type", "#Price", "#Amount", "#Filled", "Placed", ""];
const PAGE = 100;
/** @type {Record<string, string>} */
export const KINDS = { gtc: "Limit", post_only: "Post only", ioc: "Immediate", fok: "Fill or kill" };

const nameOf = (/** @type {Order} */ it) => `${it.side} ${figure(it.amount)} ${it.market} at ${figure(it.price)}`;

/** @type {(scene: Scene, order: Order) => Promise<unknown>} */
function edit({ client }, order) {
  const price = field("Price", { value: asTyped(order.price), inputMode: "decimal" });
  const amount = field("Amount", { value: asTyped(order.amount), inputMode: "decimal" });
  const note = "The amount includes what has filled. A smaller amount keeps the order's place in the queue, and any other change does not.";
  const submit = async (/** @type {() => boolean} */ isOpen) => {
    refuseUnclear(price.input, amount.input);
    const { id, market, side } = order;
    const asked = { market, side, price: typed(price.input), amount: typed(amount.input), timeInForce: order.timeInForce ?? undefined };
    const [movesPrice, growth] = [roughly(asked.price) !== roughly(order.price), roughly(asked.amount) - roughly(order.amount)];
    if (!asked.price || !asked.amount) throw new Error("give a price and an amount");
    if (!movesPrice && growth === 0) throw new Error("that is the order as it stands");
    if (roughly(asked.amount) <= roughly(order.filled)) throw new Error("that would leave nothing open. To end the order, go back and cancel it");
    if (!movesPrice && growth < 0) {
      return void report({ title: `Reduce ${nameOf(order)}`, act: () => client.reduceOrder({ id, amount: asked.amount }), describe: describeCancel });
    }
    const sent = await send(client, `Change to ${nameOf({ ...order, price: asked.price, amount: asked.amount })}`, async (ask) => {
      const preview = await previewNow(client, asked);
      if (preview && asked.timeInForce === "post_only" && wouldTake(asked, preview)) {
        throw new Error(`at that price it would trade at once, which a post-only order may not. The other side starts at ${figure(preview.best)}`);
      }
      if (!isOpen() || !(await isMeant(asked, preview, ask)) || !isOpen()) return;
      return { act: (clientId) => client.editOrder({ id, price: asked.price, amount: growth === 0 ? undefined : asked.amount, clientId }) };
    });
    if (!sent) throw new Error("the order has not been changed");
  };
  return dialog(`Edit ${nameOf(order)}`, [price.box, amount.box, el("p", "quiet", note)], { action: "Change the order", submit });
}

/** @param {Scene} scene */
export function showOpenOrders(scene) {
  const { client, network, market, signal } = scene;
  const cancelAll = () =>
    report({
      title: "Cancel all orders",
      act: () => cancelAllOrders(client),
      describe: ({ answers }) => {
        const [closed, finished] = [answers.reduce((sum, it) => sum + it.closed, 0), answers.flatMap((it) => it.finished).length];
        return { tone: "done", text: `Cancelled ${closed}.${finished > 0 ? ` ${finished} traded first.` : ""}` };
      },
      doubt({ message }) {
        const assets = message.match(/^in (.+?): /)?.[1];
        return assets && `Your orders that give ${assets} may still be open. Any that give other assets are cancelled`;
      },
    }).then(refreshAll);
  const askToCancelAll = async () => (await dialog("Cancel all orders?", [el("p", "", "In every market.")], { action: "Cancel all" })) && void cancelAll();
  const [list, problems, none] = [table(HEADINGS), el("span", "warn"), empty("Loading…")];
  const body = /** @type {HTMLTableSectionElement} */ (list.tBodies[0]);
  let most = PAGE;
  const more = button("Show more", () => ((most += PAGE), draw()));
  fill(byId("open"), list, none, el("div", "tools", button("Cancel all", askToCancelAll), more, problems));

  /** @type {Map<string, Orders>} */
  const pages = new Map();
  /** @type {Map<string, string>} */
  const failures = new Map();
  /** @type {Map<string, {line: HTMLTableRowElement, order: Order}>} */
  const rows = new Map();

  // A row stays the same element for as long as its order is open, so a press or the focus outlasts a redraw.
  const lineOf = (/** @type {Order} */ order) => {
    const { id } = order;
    const latest = () => rows.get(id)?.order ?? order;
    const cancel = () => report({ title: `Cancel ${nameOf(latest())}`, act: () => client.cancelOrder({ id }), describe: describeCancel }).then(refreshAll);
    const buttons = () => together(button("Edit", () => edit(scene, latest())), Object.assign(button("Cancel", cancel), { ariaLabel: `Cancel ${nameOf(order)}` }));
    const line = rows.get(id)?.line ?? row(HEADINGS, [order.market, sideOf(order.side), KINDS[order.timeInForce ?? ""], figure(order.price), "", "", moment(order.placedAt), buttons()]);
    [order.amount, order.filled].forEach((text, at) => (/** @type {Element} */ (line.cells[4 + at]).textContent = figure(text)));
    rows.set(id, { line, order });
    return line;
  };
  const draw = () => {
    const all = [...pages.values()].flatMap((it) => it.orders).sort((a, b) => b.placedAt - a.placedAt || (a.id < b.id ? -1 : 1));
    tell("orders", all);
    const lines = all.slice(0, most).map(lineOf);
    for (const [id, { line }] of rows) if (!lines.includes(line)) (line.remove(), rows.delete(id));
    lines.forEach((line, at) => body.rows[at] === line || body.insertBefore(line, body.rows[at] ?? null));
    const doubts = [...pages.values()].some((it) => it.inDoubt.length > 0) ? ["A fill in doubt may have taken some of these."] : [];
    problems.textContent = [...failures.values(), ...doubts].join(" ");
    byId("open-count").textContent = all.length > 0 ? `(${all.length})` : "";
    const isKnown = pages.size === network.assets.length && failures.size === 0;
    Object.assign(none, { hidden: all.length > 0, textContent: isKnown ? "No open orders" : failures.size > 0 ? "Your open orders are not all known" : "Loading…" });
    [list.hidden, more.hidden] = [all.length === 0, all.length <= most];
  };
  const refreshers = new Map(
    network.assets.map(({ symbol }) => [
      symbol,
      refresher(signal, {
        read: () => client.fetchOpenOrders({ assets: [symbol] }).catch((error) => (error.code === "private" ? sentence(error) : Promise.reject(error))),
        show(page) {
          if (typeof page === "string") failures.set(symbol, `This key may not read your ${symbol} orders.`);
          else (failures.delete(symbol), pages.set(symbol, page));
          draw();
        },
        failed: () => (failures.set(symbol, `The orders that give ${symbol} cannot be read just now, and may have changed.`), draw()),
      }),
    ]),
  );
  // The chosen market's assets have streams. The others are read again while they hold orders.
  const refreshAll = () => refreshers.forEach((refresh, symbol) => (pages.get(symbol)?.orders.length !== 0 || [market.base, market.quote].includes(symbol)) && refresh());
  on("account", signal, (asset) => (asset ? refreshers.get(asset)?.() : refreshAll()));
  every(signal, 5000, refreshAll);
  every(signal, 60_000, () => refreshers.forEach((refresh) => refresh()));
  draw();
  refreshAll();
}
