// The page signs only what it has shown, and tells how that ends.

import assert from "node:assert/strict";
import { test } from "node:test";
import { acknowledge, answer, photograph, place, press, shows, write } from "./browser.js";
import { BTC, customer, market, net, notice, quote, tradesOf } from "./desk.js";
import { relay, until } from "./networks.js";

const ordersOf = async (client) => (await client.fetchOrders({ market })).orders;

async function edit(page, label, value) {
  await press(page, "Edit", "#open");
  await page.locator("dialog").getByLabel(label).fill(value);
  await answer(page, "Change the order");
}

test("a market order whose cost was not on the screen is shown first", async (context) => {
  await quote(context);
  const { page, client } = await customer(context);
  await write(page, "buy", "0.001");
  await shows(page, "#preview", "60.01 EUR");
  const thaw = net.freeze(context, BTC);
  await page.fill("#amount", "0.5");
  assert.doesNotMatch(await page.innerText("#preview"), /60.01/);
  await page.click("#submit");
  thaw();
  await shows(page, "dialog", /Check the cost.*30,015.00 EUR/);
  await photograph(page, "check-the-cost");
  assert.deepEqual(await ordersOf(client), []);
  await answer(page, "Buy");
  await page.locator(".notice:is(.done, .failed)", { hasText: "Buy 0.500 BTC at market" }).waitFor();
  assert.deepEqual((await ordersOf(client)).map((it) => [it.amount, it.price]), [["0.500", "60610"]]);
});

for (const [lasting, tone, end, trades] of [["gtc", "done", "It has since filled", 1], ["post_only", "failed", "has ended with nothing traded", 0]]) {
  test(`a ${lasting} buy whose book is out of reach is queried, waits for the book, and is followed to its end`, async (context) => {
    await quote(context);
    const { page, client } = await customer(context);
    await write(page, "buy", "0.01", "60010");
    await page.selectOption("#lasting", lasting);
    await shows(page, "#preview", "Cost");
    const thaw = net.freeze(context, BTC);
    await page.click("#submit");
    await shows(page, "dialog", "The price cannot be checked");
    assert.deepEqual((await client.fetchOpenOrders({ assets: ["EUR"] })).orders, []);
    await answer(page, "Buy anyway");
    await shows(page, ".notice.waiting", "is saved, and waits for the book");
    await page.reload();
    await shows(page, ".notice.waiting", "is saved, and waits for the book");
    await photograph(page, "waits-for-the-book");
    thaw();
    await page.locator(`.notice.${tone}`, { hasText: end }).or(page.locator(".notice", { hasText: "You bought 0.010" })).first().waitFor();
    assert.equal(await tradesOf(client), trades);
  });
}

test("a limit is not compared with a book that has fallen behind", async (context) => {
  const alice = await quote(context);
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  await write(page, "sell", "0.05", "59990");
  await shows(page, "#preview", "0.050 at 59,990");
  link.cut.down = true;
  await alice.cancelAllOrders();
  await alice.createOrder({ market, side: "buy", amount: "0.01", price: "80000" });
  await page.click("#submit");
  await shows(page, "dialog", "The price cannot be checked");
  await answer(page, "Back");
  assert.deepEqual(await ordersOf(client), []);
});

test("with no bids, or only a token one, a slipped digit is queried in a new order and in an edit", async (context) => {
  const alice = await quote(context);
  const { page, client } = await customer(context);
  await client.createOrder({ market, side: "buy", amount: "0.001", price: "60010" });
  await alice.cancelAllOrders();
  await place(page, "sell", "0.1", "600");
  await shows(page, "dialog", "600 is 99.0% below the last price, 60,010");
  await photograph(page, "check-the-price");
  await answer(page, "Back");
  await alice.createOrder({ market, side: "buy", amount: "1", price: "600" });
  await place(page, "sell", "0.1", "61000");
  await notice(page, "went into the book");
  await acknowledge(page);
  await edit(page, "Price", "600");
  await shows(page, "dialog", "600 is 99.0% below the last price, 60,010");
  await answer(page, "Back");
  await shows(page, "dialog", "has not been changed");
  assert.deepEqual((await client.fetchOpenOrders()).orders.map((it) => it.price), ["61000"]);
  await client.cancelAllOrders();
});

test("a preview stops at the trader's own offer", async (context) => {
  const alice = await quote(context);
  const { page, client } = await customer(context);
  await alice.cancelAllOrders();
  await client.createOrder({ market, side: "sell", amount: "0.1", price: "60000" });
  await alice.createOrders({ orders: [["0.02", "59900"], ["0.1", "60400"]].map(([amount, price]) => ({ market, side: "sell", amount, price })) });
  await write(page, "buy", "0.1");
  await shows(page, "#preview", /0.020 at 59,900.*1,198.00 EUR.*stop at your own order at 60,000/);
  await photograph(page, "own-offer");
  await page.click("#submit");
  await notice(page, "Filled 0.020 at 59,900");
  await client.cancelAllOrders();
});

test("an edit that would only destroy the order is refused", async (context) => {
  await quote(context);
  const { page, client } = await customer(context);
  const { id } = await client.createOrder({ market, side: "sell", amount: "0.1", price: "60000", timeInForce: "post_only" });
  for (const [label, value, why] of [["Price", "59900", "a post-only order may not"], ["Amount", "0", "leave nothing open"], ["Price", "6e4", "not a plain number"]]) {
    await edit(page, label, value);
    await shows(page, "dialog [role=alert]", why);
    await answer(page, "Back");
  }
  await until("nothing is under way", async () => (await page.locator(".notice").count()) === 0);
  assert.deepEqual((await client.fetchOpenOrders()).orders.map((it) => it.id), [id]);
  await client.cancelAllOrders();
});

test("with a firm's fee, what was bought can all be sold", async (context) => {
  const alice = await quote(context);
  const fee = { to: alice.account, ppm: 2000 };
  const { page, client } = await customer(context, { config: { fee } });
  await client.transfer({ asset: "BTC", amount: "1", to: alice.account });
  await place(page, "buy", "0.001");
  await notice(page, "Filled 0.001");
  await acknowledge(page);
  await write(page, "sell", "");
  await shows(page, "#available", "0.00100000 BTC");
  await press(page, "Max");
  await shows(page, "#preview", /0.001 at 59,990.*0.00000000 BTC$/);
  await page.click("#submit");
  await notice(page, "Filled 0.001 at 59,990");
  await shows(page, "#available", "0.00000000 BTC");

  // A program's sale at its preview's rate pays what is left, and its repeat is still a repeat.
  await alice.transfer({ asset: "BTC", amount: "0.010005", to: client.account });
  await assert.rejects(client.createOrder({ market, side: "sell", amount: "0.011", price: "59990", fee }), { reason: "insufficient_funds" });
  const order = { market, side: "sell", amount: "0.01", price: "59990", fee };
  const { feePpm } = await client.previewOrder({ order, available: "0.010005" });
  const sale = { ...order, fee: { ...fee, ppm: feePpm }, clientId: "last" };
  const [first, again] = [await client.createOrder(sale), await client.createOrder(sale)];
  assert.deepEqual([first.fee.amount, again.id, again.isRepeat], ["0.00000500", first.id, true]);
});
