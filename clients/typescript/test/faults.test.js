// Brokers, groups, signers and the program itself fail.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { clientOf, harbourline, project } from "./installed.js";
import { Dev, relay, until } from "./networks.js";

const net = await Dev.start();
after(() => net.close());

const market = "BTC/EUR";
const ioc = { market, side: "buy", amount: "0.001", price: "60000", timeInForce: "ioc" };
const tradesOf = async (client) => (await client.fetchMyTrades({ market, limit: 1000 })).trades.length;
net.run("sell BTC/EUR 5 60000 --key net/setup/alice.key");

test("nothing is sent if the signer or the store fails", async (context) => {
  context.mock.method(console, "warn", () => {});
  const [real, stranger] = [await harbourline.signerOf(net.secret("bob")), await harbourline.signerOf(harbourline.newSecret())];
  const bob = await clientOf(context, net, net.secret("bob"));
  const before = (await bob.fetchBalance()).assets.EUR.sequence;
  const full = Object.assign(new Map(), { set: () => Promise.reject(new Error("the disk is full")) });
  for (const options of [{ signer: { ...real, sign: () => Promise.reject(new Error("locked")) } }, { signer: { ...real, sign: stranger.sign } }, { signer: real, store: full }]) {
    const client = await clientOf(context, net, undefined, options);
    await assert.rejects(client.createOrder(ioc), { code: "not_sent", mightRun: false });
    assert.deepEqual(await client.unfinished(), []);
  }
  assert.equal((await bob.fetchBalance()).assets.EUR.sequence, before);
});

test("a program that is killed learns what became of each order, and none runs twice", async (context) => {
  const [bob, link, folder] = [await clientOf(context, net, net.secret("bob")), await relay(context, net.urls[1]), join(net.dir, "store")];
  const before = await tradesOf(bob);
  writeFileSync(
    join(project, "doomed.js"),
    `import { connect, folderStore, signerOf } from "harbourline";
    const [genesis, url, secret, folder] = process.argv.slice(2);
    const client = await connect({ genesis, brokers: [url], signer: await signerOf(secret), store: folderStore(folder) });
    await client.createOrder(${JSON.stringify(ioc)});
    process.on("message", (order) => client.createOrder(order)).send("ready");`,
  );
  const restarted = await clientOf(context, net, net.secret("bob"), { store: harbourline.folderStore(folder) });
  for (const [count, way] of [[1, "down"], [2, "up"]]) {
    const doomed = spawn("node", [join(project, "doomed.js"), net.genesis, link.url, net.secret("bob"), folder], { stdio: ["ignore", "inherit", "inherit", "ipc"] });
    await once(doomed, "message");
    link.cut[way] = true;
    doomed.send({ ...ioc, amount: `0.00${count + 1}` });
    await until("it is written down", async () => (await restarted.unfinished()).length === count);
    await until("the first has run", async () => (await tradesOf(bob)) === before + count + 1);
    doomed.kill("SIGKILL");
    await once(doomed, "exit");
    link.mend();
  }
  const [ran, lost] = await restarted.unfinished();
  assert.deepEqual([ran.text, lost.text], ["buy 0.002 BTC/EUR at 60000", "buy 0.003 BTC/EUR at 60000"]);
  assert.equal((await restarted.resolve({ id: ran.id })).filled, "0.002");
  await assert.rejects(restarted.resolve({ id: lost.id }), { code: "never_ran", mightRun: false });
  assert.deepEqual([await restarted.unfinished(), await tradesOf(bob)], [[], before + 3]);

  await until("the ledger forgets both", async () => (await bob.fetchFate({ id: lost.id })).fate === "forgotten");
  assert.equal((await bob.resolve({ id: ran.id })).filled, "0.002");
  await assert.rejects(bob.resolve({ id: lost.id }), { code: "forgotten", mightRun: false });
});

test("an order for a frozen group is called neither done nor failed, until it is", async (context) => {
  const bob = await clientOf(context, net, net.secret("bob"));
  await bob.createOrder(ioc);
  const [before, thaw] = [await tradesOf(bob), net.freeze(context, [6, 7])];
  const error = await (await bob.as({ timeoutMs: 2000 })).createOrder(ioc).catch((it) => it);
  assert.deepEqual([error.mightRun, (await bob.unfinished()).map((it) => it.id)], [true, [error.id]]);
  await assert.rejects((await bob.as({ timeoutMs: 1000 })).resolve({ id: error.id }), { mightRun: true });
  assert.equal((await bob.unfinished()).length, 1);
  thaw();
  const ran = await bob.resolve({ id: error.id }).then(({ trades }) => trades.length, ({ mightRun, message }) => (assert.equal(mightRun, false, message), 0));
  assert.deepEqual([await tradesOf(bob), await bob.unfinished()], [before + ran, []]);
});

test("orders and streams go on while one broker is killed and the next freezes", async (context) => {
  const [alice, bob] = await Promise.all(["alice", "bob"].map((name) => clientOf(context, net, net.secret(name))));
  const streams = [alice.watchMyTrades({ market }), bob.watchTrades({ market })];
  await Promise.all(streams.map((it) => it.ready));
  const made = [];
  for (let round = 0; round < 12; round++) {
    const orders = Promise.all(Array.from({ length: 10 }, () => bob.createOrder(ioc)));
    if (round === 3) net.signal([0], "SIGKILL");
    if (round === 7) net.signal([5], "SIGSTOP");
    made.push(...(await orders).flatMap((order) => order.trades.map((it) => it.id)));
  }
  assert.equal(new Set(made).size, 120);
  for (const stream of streams) {
    const seen = [];
    for await (const trade of stream) if (seen.push(trade) === made.length) break;
    assert.deepEqual(seen.map((it) => it.id).sort(), made.toSorted());
    const resumed = stream === streams[0] ? alice.watchMyTrades({ market, after: seen[114].cursor }) : bob.watchTrades({ market, after: seen[114].cursor });
    for (const trade of seen.slice(115)) assert.deepEqual((await resumed.next()).value, trade);
  }
});
