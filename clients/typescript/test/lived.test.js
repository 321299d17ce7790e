// A private network on which little in the genesis file is still true.

import assert from "node:assert/strict";
import { test } from "node:test";
import { clientOf, harbourline } from "./installed.js";
import { Founded, until } from "./networks.js";

const market = "BTC/EUR";

test("clients trade and verify through handovers, a successor, a new asset and pruning", async (context) => {
  const net = await Founded.start();
  context.after(() => net.close());
  const [secret, store] = [harbourline.newSecret(), new Map()];
  const bank = await clientOf(context, net, net.read("bank.key"), { brokers: net.urls.slice(0, 6) });
  const early = await clientOf(context, net, secret, { brokers: net.urls.slice(0, 6), store });
  await bank.transfer({ asset: "EUR", amount: "100000", to: early.account });
  const trade = async (buyer, name, amount, price) => {
    await bank.createOrder({ market: name, side: "sell", amount, price });
    const order = await buyer.createOrder({ market: name, side: "buy", amount, price });
    assert.equal(order.status, "filled");
    return order;
  };
  // A certificate stands if all three of its signers stay. So the member who will be replaced must sign.
  const stays = net.peers.get("BTC-3").process;
  stays.kill("SIGSTOP");
  const first = await trade(early, market, "0.01", "60000");
  stays.kill("SIGCONT");
  const book = early.watchOrderBook({ market });
  await book.ready;

  await net.addTin();
  net.decide(`market open ${market} --size-step 0.0005 --price-step 20`, ["BTC", "EUR"]);
  net.decide("market open TIN/EUR --size-step 0.5 --price-step 2", ["TIN", "EUR"]);
  for (const asset of ["BTC", "EUR"]) await net.replaceFirstMember(asset);
  await assert.rejects(async () => {
    for await (const each of book) assert.equal(each.market, market);
  }, { code: "market_replaced" });
  // Only the successor's steps fit this size, and the bank has yet to hear of it.
  await trade(early, market, "0.0105", "60000");
  await assert.rejects(early.verifyCertificate({ text: first.certificate }), { code: "cannot_tell" });
  assert.equal((await early.confirmCertificate({ text: first.certificate })).trades[0].id, first.trades[0].id);
  assert.ok([...store.values()].some((text) => text.includes("EUR-next")), "the handovers are kept");

  const old = await early.createOrder({ market, side: "buy", amount: "0.0005", price: "100" });
  const [{ vitals }] = await bank.fetchHealth({ assets: ["EUR"] });
  await until("EUR is pruned", async () => {
    await bank.createOrders({ orders: Array(250).fill({ market, side: "buy", amount: "1", price: "20", timeInForce: "post_only" }) });
    await bank.cancelAllOrders({ market });
    return net.firstKept("EUR") > vitals.height;
  }, 600_000);

  // It has only the genesis file, and one of its brokers has no seat.
  net.start(`broker --genesis genesis.json --http ${net.host}:17499`);
  await until("the broker is ready", () => fetch(`http://${net.host}:17499/ready`).then(({ ok }) => ok, () => false));
  const seatless = await clientOf(context, net, secret, { brokers: [`http://${net.host}:17499`] });
  const late = await clientOf(context, net, secret, { brokers: net.urls.slice(-3) });
  for (const [index, order] of [await trade(seatless, "TIN/EUR", "1.5", "22"), await trade(late, market, "0.0005", "60020")].entries()) {
    const text = await late.certificateFile({ id: order.id });
    assert.equal((await late.confirmCertificate({ text })).trades.length, 1);
    net.write(`${index}.json`, text);
    net.run(`verify --offline ${index}.json`);
  }
  const { assets } = await seatless.fetchBalance();
  assert.deepEqual([assets.TIN.free, assets.BTC.free], ["1.50", "0.02100000"]);
  const [orders, trades] = [await late.fetchOrders({ market }), await late.fetchMyTrades({ market })];
  // Only EUR has pruned, so BTC's history still has every purchase.
  assert.deepEqual([orders.isPruned, trades.isPruned, trades.trades.map((it) => it.price)], [true, false, ["60000", "60000", "60020"]]);
  assert.equal((await late.fetchOrder({ id: old.id })).status, "resting");
  await assert.rejects(late.fetchOrder({ id: first.id }), { code: "not_kept" });
  await assert.rejects(late.resolve({ id: first.id }), { code: "pruned", mightRun: true });
  assert.equal((await late.cancelOrder({ id: old.id })).released, "0.0005");

  // A page by time leaves out the trades that settle while it is read, and its cursor must lead to them.
  const [pages, query] = [[], { market, limit: 1000 }];
  await bank.createOrder({ market, side: "sell", amount: "0.1", price: "60020" });
  const buying = (async () => {
    for (let left = 200; left > 0 && pages.length < 10; left--) await late.createOrder({ market, side: "buy", amount: "0.0005", price: "60020", timeInForce: "ioc" });
  })();
  while (pages.length < 10) pages.push(await late.fetchMyTrades({ ...query, since: 0 }));
  await buying;
  const ids = (...lists) => lists.flatMap(({ trades }) => trades.map(({ id }) => id)).sort();
  const all = ids(await late.fetchMyTrades(query));
  for (const page of pages) assert.deepEqual(ids(page, await late.fetchMyTrades({ ...query, after: page.cursor })), all);
});
