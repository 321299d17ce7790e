// Every call, on a network with private accounts.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { clientOf, harbourline, project, source } from "./installed.js";
import { Dev, until } from "./networks.js";

const net = await Dev.start();
after(() => net.close());

const market = "BTC/EUR";
const sell = (amount, price, more) => ({ market, side: "sell", amount, price, ...more });
const buy = (amount, price, more) => ({ market, side: "buy", amount, price, ...more });
const pick = (value, ...fields) => fields.map((field) => value[field]);
const next = async (stream) => (await stream.next()).value;

/** The keys of earlier tests' traders. */
const earlier = [];

/** New traders, each with 2 BTC and 200,000 EUR, and last the issuer. The book is empty. */
async function traders(context, count) {
  const bank = await clientOf(context, net, net.secret("carol"));
  await Promise.all(earlier.splice(0).map(async (signer) => (await bank.as({ signer })).cancelAllOrders()));
  while (earlier.length < count) earlier.push(await harbourline.signerOf(harbourline.newSecret()));
  const fund = async (signer) => {
    const client = await bank.as({ signer });
    await Promise.all([bank.transfer({ asset: "BTC", amount: "2", to: client.account }), bank.transfer({ asset: "EUR", amount: "200000", to: client.account })]);
    return client;
  };
  return [...(await Promise.all(earlier.map(fund))), bank];
}

test("the manual's program runs, ends by itself, and passes the type checker", () => {
  const [, program] = readFileSync(join(source, "../../docs/javascript.md"), "utf8").match(/```js\n(.*?)```/s);
  writeFileSync(join(project, "first.js"), program);
  assert.equal(execFileSync("node", [join(project, "first.js")], { cwd: net.dir, encoding: "utf8", timeout: 60_000 }), "0.200 at 60000\n");
  net.run("cancel-all --key net/setup/alice.key");

  const mistakes = `
    // @ts-expect-error An amount is text.
    alice.createOrder({ market: "BTC/EUR", side: "buy", amount: 0.1 });
    // @ts-expect-error It needs a market.
    alice.fetchOrderBook();
    import type { Order, Signer } from "harbourline";
    export const open: Order[] = (await alice.fetchOpenOrders()).orders, vault: Signer = { publicKey: "", sign: async (bytes) => bytes };`;
  writeFileSync(join(project, "first.ts"), program + mistakes);
  const flags = ["--strict", "--noEmit", "--module", "nodenext", "--target", "es2023", "--typeRoots", join(source, "node_modules/@types"), "--types", "node"];
  execFileSync(join(source, "node_modules/.bin/tsc"), [...flags, "first.ts"], { cwd: project, stdio: "inherit" });
});

test("the types name exactly the calls that a client has, and those cover Python's", async (context) => {
  const client = await clientOf(context, net);
  const typed = readFileSync(join(source, "src/calls.d.ts"), "utf8").match(/(?<=^ {2})\w+(?=\(params)/gm);
  assert.deepEqual(Object.keys(client).sort(), [...typed, "account", "as", "close", "closed", "unfinished"].sort());
  const table = readFileSync(join(source, "../../docs/python.md"), "utf8").split("| To | Call |")[1].split("\n\n")[0];
  const inPython = table.match(/(?<=`)[a-z_]+(?=`)/g).map((name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase()));
  // `fetchNetwork` has the markets, and every trade comes with its time.
  assert.deepEqual(inPython.filter((name) => !typed.includes(name)), ["markets"]);
});

test("a trade is verified, and shows alike in answers, reads, streams and files", async (context) => {
  const [maker, taker, bank] = await traders(context, 2);
  const streams = [maker.watchOrders({ market }), maker.watchMyTrades({ market }), taker.watchAccount({ asset: "EUR" }), taker.watchBalance({ asset: "BTC" }), bank.watchTrades({ market }), bank.watchOrderBook({ market })];
  const [orders, myTrades, changes, balances, tape, books] = streams;
  await Promise.all(streams.map((it) => it.ready));
  const since = (await bank.fetchHealth({ assets: ["BTC"] }))[0].vitals.time;

  const offer = await maker.createOrder(sell("0.5", "60000", { clientId: "ask-1" }));
  assert.deepEqual(pick(offer, "status", "resting", "clientId"), ["resting", "0.500", "ask-1"]);
  const fee = { to: bank.account, ppm: 2000 };
  const order = await taker.createOrder(buy("0.2", "60100", { timeInForce: "ioc", fee }));
  assert.deepEqual(pick(order, "status", "filled", "cost", "average", "fee"), ["filled", "0.200", "12000.00", 60000, { asset: "EUR", amount: "24.00" }]);
  const [trade] = order.trades;
  assert.deepEqual(pick(trade, "role", "price", "counterparty"), ["taker", "60000", maker.account]);

  const { assets } = await taker.fetchBalance();
  assert.deepEqual([assets.BTC.total, assets.EUR.free, assets.GOLD.free], ["2.20000000", "187976.00", "0.0000"]);
  assert.deepEqual((await bank.fetchOrderBook({ market })).asks, [{ price: "60000", amount: "0.300", total: "0.300" }]);
  assert.equal(await bank.fetchBestPrice({ market, side: "buy" }), "60000");
  assert.deepEqual(pick(await maker.fetchOrder({ id: offer.id }), "status", "filled", "remaining", "cost"), ["resting", "0.200", "0.300", "12000.00"]);
  assert.deepEqual(pick(await taker.fetchOrder({ id: order.id }), "status", "timeInForce", "fee"), ["filled", "ioc", order.fee]);
  assert.equal((await maker.fetchOpenOrder({ market, clientId: "ask-1" })).id, offer.id);
  assert.deepEqual((await maker.fetchOpenOrdersById({ ids: [offer.id, order.id] })).map((it) => it?.filled), ["0.200", undefined]);
  assert.deepEqual((await taker.fetchMyTrades()).trades.map((it) => ({ ...it, cursor: null })), [trade]);
  assert.deepEqual(await taker.fetchOrderTrades({ id: order.id }), [trade]);
  assert.deepEqual(pick(await taker.fetchFate({ id: order.id }), "fate", "isOpen"), ["answered", false]);
  assert.deepEqual((await taker.fetchReceipt({ id: order.id })).escrow, { asset: "EUR", amount: "12044.04" });
  const history = await taker.fetchHistory({ asset: "EUR" });
  assert.deepEqual([history.earlier, history.changes.at(-1).transfers[0].amount, history.changes.flatMap((it) => it.trades)], [null, "200000.00", [trade]]);

  assert.deepEqual(pick(await next(myTrades), "id", "role"), [trade.id, "maker"]);
  assert.equal((await next(tape)).id, trade.id);
  await until("the order's stream shows the fill", async () => (await next(orders)).filled === "0.200");
  await until("the account's stream has the trade", async () => (await next(changes)).trades[0]?.id === trade.id);
  await until("the balance's stream has it", async () => (await next(balances)).free === "2.20000000");
  await until("the book's stream has it", async () => (await next(books)).asks[0]?.amount === "0.300");
  assert.equal((await bank.fetchLastTrade({ market })).trade.id, trade.id);
  await until("it is listed by time", async () => (await bank.fetchTrades({ market, since })).trades.map((it) => it.id).join() === trade.id);
  assert.deepEqual(pick(await bank.fetchTicker({ market }), "last", "ask", "bid"), ["60000", "60000", null]);
  assert.equal((await bank.fetchOhlcv({ market, timeframe: "1d" })).candles.at(-1).close, "60000");

  assert.deepEqual(pick(await maker.cancelOrder({ id: offer.id }), "wasOpen", "filled", "released"), [true, "0.200", "0.300"]);
  assert.deepEqual(pick(await next(orders), "status", "reason", "clientId"), ["cancelled", "cancelled_first", "ask-1"]);
  assert.equal((await maker.fetchOrderByClientId({ market, clientId: "ask-1" })).status, "cancelled");
  streams.forEach((it) => it.stop());
  assert.equal((await tape.next()).done, true);

  const [fill, statement, proof] = [await taker.fetchFill({ place: trade.place }), await taker.fetchStatement(), await taker.prove({ kind: "limit", order: order.id })];
  assert.deepEqual([fill.trades[0].maker, new Set(fill.pledges.map((it) => it.asset)).size, proof.holds], [maker.account, 2, true]);
  assert.ok(statement.rows.some((row) => row.trade === trade.id));
  for (const text of [order.certificate, await taker.certificateFile({ id: order.id }), fill.file, statement.file, proof.file]) {
    net.write("file", text);
    net.run("verify file");
    assert.deepEqual([(await bank.verifyCertificate({ text })).holds, (await bank.confirmCertificate({ text })).isConfirmed], [true, true]);
  }
  const forged = order.certificate.replace(/(?<=[\w+/]{150})./, (it) => (it === "A" ? "B" : "A"));
  await assert.rejects(bank.verifyCertificate({ text: forged }), { code: "forged" });
  assert.deepEqual((await maker.fetchClaims({ id: offer.id })).map((it) => pick(it, "place", "result", "amount")), [[1, "reserved", "0.200"]]);
  await assert.rejects((await taker.as({ account: maker.account })).fetchBalance(), { code: "private" });
  assert.deepEqual(await taker.unfinished(), []);
});

test("orders are edited, reduced and cancelled, and history lists each as it ended", async (context) => {
  const [maker, taker] = await traders(context, 2);
  const first = await maker.createOrder(sell("0.5", "60000", { timeInForce: "post_only", clientId: "q" }));
  await taker.take({ ...buy("0.1", "60000"), offer: first.id });
  const change = { id: first.id, price: "60100", clientId: "edit-1", inherits: "q" };
  const edited = await maker.editOrder(change);
  assert.deepEqual(pick(edited, "amount", "counted", "resting"), ["0.500", "0.100", "0.400"]);
  assert.deepEqual(pick(await maker.editOrder(change), "id", "isRepeat"), [edited.id, true]);
  await assert.rejects(maker.editOrder({ id: first.id, price: "60200" }), { code: "not_open", mightRun: false });
  assert.equal((await maker.reduceOrder({ id: edited.id, amount: "0.4" })).amount, "0.400");
  assert.equal((await maker.reduceOrderByClientId({ market, clientId: "q", amount: "0.3" })).released, "0.100");
  const shape = (it) => pick(it, "status", "amount", "filled", "remaining", "timeInForce").join(" ");
  assert.deepEqual((await maker.fetchOpenOrders({ market })).orders.map(shape), ["resting 0.300 0.100 0.200 post_only"]);
  await taker.createOrder(buy("0.3", "60100", { timeInForce: "fok" })).catch(() => {});
  await taker.createOrder(buy("0.3", "60100", { timeInForce: "ioc" }));
  assert.deepEqual((await maker.fetchOrders({ market })).orders.map(shape), ["cancelled 0.500 0.100 0.000 post_only", "filled 0.300 0.300 0.000 post_only"]);
  assert.deepEqual((await taker.fetchOrders({ market, since: 0 })).orders.map(shape), ["filled 0.100 0.100 0.000 ioc", "unfilled 0.300 0.000 0.000 fok", "cancelled 0.300 0.200 0.000 ioc"]);

  const placed = await maker.createOrders({ orders: [buy("0.1", "100", { clientId: "b" }), buy("0.1", "110"), buy("0.1", "120"), buy("1000", "50000")] });
  assert.deepEqual(placed.map((it) => it.answer?.status ?? it.error.reason), ["resting", "resting", "resting", "insufficient_funds"]);
  assert.equal((await maker.cancelOrderByClientId({ market, clientId: "b" })).order, placed[0].answer.id);
  const ends = await maker.cancelOrders({ ids: placed.slice(0, 2).map((it) => it.answer.id) });
  assert.deepEqual(ends.map((it) => pick(it.answer, "wasOpen", "filledLots")), [[false, null], [true, 0]]);
  const mixed = await maker.batch({ actions: [{ cancelOrder: { id: placed[2].answer.id } }, { createOrder: sell("0.1", "70000") }, { transfer: { asset: "EUR", amount: "1", to: taker.account, memo: "=A1 <b>" } }] });
  assert.deepEqual(mixed.map((it) => it.answer.kind), ["takenBack", "placed", "transferred"]);
  assert.equal((await taker.fetchHistory({ asset: "EUR", limit: 1 })).changes[0].transfers[0].memo, "=A1 <b>");

  const steps = [];
  for await (const { step } of maker.startOrder(sell("0.1", "71000"))) steps.push(step);
  assert.deepEqual(steps, ["sent", "saved", "answered"]);
  const swept = await taker.sweep({ legs: [buy("0.1", "70000")] });
  assert.deepEqual([swept.status, (await taker.fetchOrder({ id: swept.id })).status], ["filled", "filled"]);
  assert.equal(await taker.match({ market, buy: swept.id, sell: first.id }), false);
  assert.equal((await maker.cancelAllOrders({ market })).answers.reduce((sum, it) => sum + it.closed, 0), 1);
  await maker.createOrder(sell("0.1", "71000"));
  await maker.cancelAllOrdersAfter({ afterMs: 500 });
  await until("the switch fires", async () => (await maker.fetchOpenOrders()).orders.length === 0);
});

test("a batch cancels by client id", async (context) => {
  const maker = await clientOf(context, net, net.secret("carol"));
  const { id } = await maker.createOrder({ market, side: "buy", amount: "0.1", price: "10", clientId: "in-a-batch" });
  const [told] = await maker.batch({ actions: [{ cancelOrderByClientId: { market, clientId: "in-a-batch" } }] });
  assert.equal(told.answer?.order, id, told.error?.message);
});

test("a batch's cancel by client id keeps its place", async (context) => {
  const [maker] = await traders(context, 1);
  const all = (await maker.fetchBalance({ assets: ["BTC"] })).assets.BTC.free.replace(/(\.\d{3})\d*/, "$1");
  const cancel = (clientId) => ({ cancelOrderByClientId: { market, clientId } });
  const ask = (clientId) => ({ createOrder: { ...sell(all, "90000"), clientId } });
  const told = async (...actions) => (await maker.batch({ actions })).map(({ answer, error }) => error?.reason ?? error?.code ?? answer.status ?? answer.wasOpen);
  assert.deepEqual(await told(cancel("old"), ask("old")), ["unknown_client_id", "resting"]);
  assert.deepEqual(await told(cancel("old"), ask("new"), cancel("new")), [true, "resting", true]);
});

test("a started order ends with a later cancel-all, and may run though its client has closed", async (context) => {
  const [maker] = await traders(context, 1);
  const stopped = maker.startOrder(sell("0.1", "71000"));
  await maker.cancelAllOrders();
  try {
    for await (const { step } of stopped) assert.ok(step);
  } catch (error) {
    assert.equal(error.reason, "stopped");
  }
  assert.deepEqual((await maker.fetchOpenOrders()).orders, []);

  const steps = maker.startOrder(sell("0.1", "71000"));
  assert.equal((await next(steps)).step, "sent");
  maker.close();
  await assert.rejects(steps.next(), { code: "closed", mightRun: true });
});

test("a market order keeps to its slippage and its cost, and its repeat trades nothing", async (context) => {
  const [maker, taker, bank] = await traders(context, 2);
  assert.equal((await taker.createOrder(sell("0.1"))).status, "unfilled");
  await maker.createOrders({ orders: [sell("0.1", "60000"), sell("0.1", "60500"), sell("1", "70000"), buy("0.1", "59000")] });
  const fee = { to: bank.account, ppm: 1000 };
  const preview = await taker.previewOrder({ order: buy("0.3", undefined, { fee }), available: "1000" });
  assert.deepEqual(pick(preview, "price", "filled", "cost", "fee", "mostAmount"), ["60600", "0.200", "12050.00", { asset: "EUR", amount: "12.05" }, "0.016"]);
  assert.equal((await taker.previewOrder({ order: sell("1", "590") })).isFarThroughBook, true);

  const byCost = { market, side: "buy", cost: "6200", fee, clientId: "m-1" };
  const first = await taker.createOrder(byCost);
  assert.deepEqual(pick(first, "status", "filled", "cost"), ["filled", "0.102", "6121.00"]);
  assert.deepEqual(pick(await taker.createOrder(byCost), "id", "isRepeat"), [first.id, true]);
  await assert.rejects(taker.createOrder({ ...byCost, fee: undefined }), { code: "client_id_used", id: first.id });
  assert.deepEqual(pick(await taker.createOrder(buy("0.5")), "status", "filled"), ["cancelled", "0.098"]);
});

test("a market order's repeat is known in a list and at a price that it cannot pay, and another cost is no repeat", async (context) => {
  const [maker, taker] = await traders(context, 2);
  await maker.createOrders({ orders: [sell("0.1", "60000"), sell("0.1", "60100"), sell("0.002", "60200"), sell("1", "62000")] });
  const ways = { list: (it) => taker.createOrders({ orders: [it] }), batch: (it) => taker.batch({ actions: [{ createOrder: it }] }) };
  for (const [clientId, send] of Object.entries(ways)) {
    const order = buy("0.1", undefined, { clientId });
    const [[first], [again]] = [await send(order), await send(order)];
    assert.deepEqual([again.error?.code, again.answer?.id, again.answer?.isRepeat], [undefined, first.answer.id, true]);
    assert.equal((await send({ ...order, amount: "0.2" }))[0].error.code, "client_id_used");
  }

  const small = { market, side: "buy", cost: "61", clientId: "small" };
  const spend = (cost, id) => net.run(`buy ${market} --spend ${cost} --client-id ${id} --key net/setup/bob.key`);
  const first = await taker.createOrder(small);
  spend("61", "small");
  assert.equal(await taker.fetchBestPrice({ market, side: "buy" }), "62000");
  assert.deepEqual(pick(await taker.createOrder(small), "id", "isRepeat"), [first.id, true]);
  assert.equal((await ways.list(small))[0].answer.id, first.id);
  assert.match(spend("61", "small"), /nothing ran now/);
  await assert.rejects(taker.createOrder({ ...small, cost: "30000" }), { code: "client_id_used", id: first.id });
  assert.throws(() => spend("30000", "small"), /client id/);

  await assert.rejects(taker.createOrder({ ...small, clientId: "new" }), { code: "refused", mightRun: false, message: /smallest size/ });
  assert.throws(() => spend("61", "new"), /smallest size/);
  assert.equal((await taker.createOrder({ ...small, cost: "100", clientId: "new" })).filled, "0.001");
  assert.deepEqual(await taker.unfinished(), []);
});

test("an account is shown with its checksum, so a slip in it is refused", async (context) => {
  const [alice, bob] = await Promise.all(["alice", "bob"].map((name) => clientOf(context, net, net.secret(name))));
  assert.ok(net.run("key show --key net/setup/bob.key").includes(bob.account));
  const to = bob.account.replace(/[A-F]/, (letter) => letter.toLowerCase());
  assert.notEqual(to, bob.account);
  await assert.rejects(alice.transfer({ asset: "EUR", amount: "1", to }), { code: "bad_request" });
  await assert.rejects(alice.transfer({ asset: "EUR", amount: "1", to: to.toLowerCase() }), { code: "bad_request", message: /checksum/ });
  await assert.rejects(harbourline.signerOf(bob.account), { code: "bad_request", message: /is an account/ });
});

test("a granted key does what its grant says, until it is revoked", async (context) => {
  const [owner, bank] = await traders(context, 1);
  const [signer, viewer] = await Promise.all([0, 1].map(() => harbourline.signerOf(harbourline.newSecret())));
  const bot = await owner.as({ signer, account: owner.account });
  await owner.grantKey({ key: signer.publicKey, withdraw: true, dailyLimits: { EUR: "5" } });
  await owner.grantViewingKey({ key: viewer.publicKey, assets: ["EUR"] });
  await bot.createOrder(buy("0.1", "100"));
  assert.equal((await bot.withdraw({ asset: "EUR", amount: "100", memo: "IBAN" })).to, bank.account);
  await assert.rejects(bot.transfer({ asset: "EUR", amount: "6", to: (await owner.as({ signer })).account }), { code: "refused", mightRun: false });
  assert.deepEqual((await owner.fetchGrants({ assets: ["EUR"] })).map((it) => it.dailyLimit).sort().at(-1), "5.00");
  const lists = [await owner.fetchTradingKeys(), await owner.fetchViewingKeys()];
  assert.deepEqual(lists.map((it) => it.EUR.map((key) => key.toLowerCase())), [[signer.publicKey], [viewer.publicKey]]);
  assert.equal((await (await owner.as({ signer: viewer, account: owner.account })).fetchBalance({ assets: ["EUR"] })).assets.EUR.escrowed, "10.00");
  await owner.revokeKey({ key: signer.publicKey });
  await assert.rejects(bot.createOrder(buy("0.1", "100")), { reason: "not_authorised" });
  assert.equal((await owner.withdrawPasses()).answers.length, 3);
});

test("bad input is named, and nothing is signed for it", async (context) => {
  const signed = [];
  const real = await harbourline.signerOf(net.secret("bob"));
  const client = await clientOf(context, net, undefined, { signer: { ...real, sign: (message, actions) => (signed.push(...actions), real.sign(message)) } });
  for (const [order, message] of [
    [buy(0.1, "100"), /expected a string/],
    [buy("0.0001", "100"), /not a multiple of 0.001 BTC/],
    [buy("0.1", "1,000"), /not a plain decimal/],
    [buy("0.1", "100", { postOnly: true }), /unknown field `postOnly`/],
    [buy("0.1", "100", { market: "BTC/USD" }), /no market "BTC\/USD"/],
    [buy("0.1", NaN), /price is NaN/],
    [buy("0.1", undefined, { slippage: 1 }), /such as 0.01 for 1%/],
    [{ market, side: "sell", cost: "100" }, /only a buy/],
    [{ market: "GOLD/BTC", side: "buy", cost: "0" }, /does not pay for the smallest size/],
  ]) {
    await assert.rejects(client.createOrder(order), { code: "bad_request", mightRun: false, message });
  }
  const key = (await harbourline.signerOf(harbourline.newSecret())).publicKey;
  for (const [call, params] of [["cancelAllOrdersAfter", { afterMs: 60_000 }], ["revokeKey", { key }], ["grantKey", { key }], ["fetchBalance", {}]]) {
    await assert.rejects(client[call]({ ...params, assets: [] }), { code: "bad_request", message: /at least one asset/ });
  }
  assert.deepEqual(signed, []);
  const connect = (options) => harbourline.connect({ genesis: net.genesis, brokers: net.urls, ...options });
  await assert.rejects(connect({ genesis: "net/genesis.json" }), /not its path/);
  await assert.rejects(connect({ genesis: "{}" }), /genesis file cannot be used/);
  await assert.rejects(connect({ brokers: ["127.0.0.1:8400"] }), /starts with https/);
  const other = await clientOf(context, net, undefined, { genesis: net.genesis.replace('"dev', '"other'), timeoutMs: 2000 });
  await assert.rejects(other.loadMarkets(), { code: "incompatible", message: /another network/ });
});
