// Brokers, groups, signers and the program itself fail.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import WebSocket, { WebSocketServer } from "ws";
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
  await assert.rejects(bob.resolve({ id: lost.id }), { code: "cannot_tell", mightRun: true });
  await assert.rejects(bob.resolve({ id: lost.id, account: lost.account }), { code: "forgotten", mightRun: false });
});

test("after two lost answers, a market order's retry is not called another action", async (context) => {
  const [alice, link, store] = [await clientOf(context, net, net.secret("alice")), await relay(context, net.urls[1]), new Map()];
  const [gold, key] = [{ market: "GOLD/EUR", amount: "1" }, await harbourline.signerOf(net.secret("carol"))];
  await alice.createOrders({ orders: ["2000", "2010"].map((price) => ({ ...gold, side: "sell", price })) });
  const signer = { publicKey: key.publicKey, sign: (message, actions) => ((link.cut.down ||= actions.length > 0), key.sign(message)) };
  const carol = await clientOf(context, net, net.secret("carol"), { store });
  for (const count of [1, 2]) {
    const doomed = await clientOf(context, net, undefined, { brokers: [link.url], store, signer });
    doomed.createOrder({ ...gold, side: "buy", clientId: "gold" }).catch(() => {});
    await until("it has run", async () => {
      const sent = (await carol.unfinished())[count - 1];
      return sent && (await carol.fetchFate({ id: sent.id })).fate === "answered";
    });
    doomed.close();
    link.mend();
  }
  const [first, retry] = await carol.unfinished();
  assert.notEqual(first.text, retry.text);
  await assert.rejects(carol.resolve({ id: retry.id }), { code: "duplicate", id: first.id, mightRun: true });
  assert.equal((await carol.resolve({ id: first.id })).status, "filled");

  const other = { ...gold, side: "buy", price: "1000", clientId: "gold" };
  const signed = [];
  const watched = await carol.as({ signer: { ...key, sign: (message, actions) => (signed.push(...actions), key.sign(message)) } });
  await assert.rejects(watched.createOrder(other), { code: "client_id_used" });
  await assert.rejects(carol.resolve({ id: signed[0].id }), { code: "client_id_used", mightRun: false });
});

test("a stream that fails says where to resume", async (context) => {
  const [bob, link] = [await clientOf(context, net, net.secret("bob")), await relay(context, net.urls[1])];
  const watcher = await clientOf(context, net, net.secret("bob"), { brokers: [link.url], timeoutMs: 3000 });
  const stream = watcher.watchMyTrades({ market });
  await stream.ready;
  link.cut.down = true;
  const missed = await bob.createOrder(ioc);
  const { resume } = await stream.next().catch((error) => error);
  assert.ok(resume);
  const again = bob.watchMyTrades({ market, after: resume });
  assert.equal((await again.next()).value.id, missed.trades[0].id);
  again.stop();
});

test("a page from elsewhere cannot use the trader's own program", async () => {
  const status = (origin, host) =>
    new Promise((resolve) => {
      const socket = new WebSocket(`${net.page.replace("http", "ws")}/core`, { origin, headers: host && { host } });
      socket.on("open", () => (socket.close(), resolve(101))).on("unexpected-response", (_, response) => resolve(response.destroy().statusCode));
    });
  const { origin, port } = new URL(net.page);
  const tries = [[undefined], [origin], [`http://localhost:${port}`], ["https://other.example"], ["null"], [`http://other.example:${port}`, `other.example:${port}`]];
  assert.deepEqual(await Promise.all(tries.map((it) => status(...it))), [101, 101, 101, 403, 403, 403]);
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

/** Gives changed copies of `bytes`: with a flipped bit, a huge number, or no end. Each run has the same. */
function* damaged(bytes, count) {
  for (let seed = 1; seed <= count; seed++) {
    const random = createHash("sha256").update(String(seed)).digest();
    const at = random.readUInt32LE() % (seed % 2 ? bytes.length : Math.min(bytes.length, 400));
    const middle = [[bytes[at] ^ (1 << (random[4] % 8))], [255, 255, 255, 255, 15], [128, 128, 128, 128, 16], [...Array(9).fill(255), 1], []][random[5] % 5];
    yield Buffer.concat([bytes.subarray(0, at), Buffer.from(middle), bytes.subarray(middle.length ? at + 1 : bytes.length)]);
  }
}

// WebAssembly's sizes have 32 bits, and a panic there would end every client.
test("damaged frames and files are refused, and an honest broker is still enough", async (context) => {
  const frames = [];
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  context.after(() => server.close());
  const url = `http://127.0.0.1:${server.address().port}`;
  server.once("connection", (near) => {
    const far = new WebSocket(`${net.urls[1].replace("http", "ws")}/v1/session`);
    const opened = once(far, "open");
    near.on("message", (frame) => opened.then(() => far.send(frame))).on("close", () => far.close());
    far.on("message", (frame) => (frames.push(frame), near.send(frame)));
  });
  const first = await clientOf(context, net, net.secret("bob"), { brokers: [url] });
  const { certificate } = await first.createOrder(ioc);
  first.close();

  const lies = frames.slice(1).flatMap((frame) => [...damaged(frame, 150)]);
  server.on("connection", (near) => ([frames[0], frames[1], lies.pop() ?? frames[1]].forEach((frame) => near.send(frame)), near.close()));
  const liars = await Promise.all(Array.from({ length: 8 }, () => clientOf(context, net, undefined, { brokers: Array(16).fill(url) })));
  await until("every lie has been told", () => lies.length === 0);
  liars.forEach((it) => it.close());
  const bob = await clientOf(context, net, net.secret("bob"), { brokers: [url, net.urls[1]] });
  assert.equal((await bob.createOrder(ioc)).status, "filled");

  const [file, proved] = [JSON.parse(certificate), await bob.verifyCertificate({ text: certificate })];
  for (const list of ["records", "fills"]) {
    for (const bytes of damaged(Buffer.from(file[list][0], "base64"), 1000)) {
      const text = JSON.stringify({ ...file, [list]: [bytes.toString("base64"), ...file[list].slice(1)] });
      await bob.verifyCertificate({ text }).then((same) => assert.deepEqual(same, proved), ({ code, message }) => assert.match(code, /forged|cannot_tell/, message));
    }
  }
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
