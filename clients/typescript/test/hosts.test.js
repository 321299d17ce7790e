// The package inside programs that have just started, are ending, are bundled, or are badly set up.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { build } from "esbuild";
import { clientOf, harbourline, project } from "./installed.js";
import { Dev, relay, until } from "./networks.js";

const net = await Dev.start();
after(() => net.close());

const ask = { market: "BTC/EUR", side: "sell", amount: "0.001", price: "90000" };

/** Writes a program in which `open` connects as Alice. */
function program(name, text) {
  const start = `import { connect, signerOf } from "harbourline";
    const [genesis, secret, ...brokers] = process.argv.slice(2);
    const open = async (options) => connect({ genesis, brokers, signer: await signerOf(secret), ...options });`;
  writeFileSync(join(project, name), `${start}\n${text}`);
  return join(project, name);
}

const run = (file, urls = [net.urls[0]]) => promisify(execFile)("node", [file, net.genesis, net.secret("alice"), ...urls]);

test("a short timeout does not kill a program that has just started", async () => {
  // Its clock is set back, so that it is young however slowly it has started.
  const file = program(
    "hasty.js",
    `const [now, client] = [performance.now.bind(performance), await open()];
    await client.createOrder(${JSON.stringify(ask)});
    const age = now();
    client.close();
    performance.now = () => now() - age;
    const hasty = await open({ timeoutMs: 900 });
    await hasty.createOrder(${JSON.stringify(ask)}).catch(() => {});
    hasty.close();`,
  );
  assert.equal((await run(file)).stderr, "");
});

test("a silent broker does not keep a program alive after close", async (context) => {
  const link = await relay(context, net.urls[1]);
  const file = program(
    "leaving.js",
    `const client = await open();
    await client.fetchBalance();
    console.log("ready");
    process.stdin.resume().on("end", () => (client.close(), setTimeout(() => process.exit(1), 20_000).unref()));`,
  );
  const running = run(file, [link.url]);
  running.child.stdout.once("data", () => ((link.cut.up = true), running.child.stdin.end()));
  await running;
});

test("a genesis object whose supply has been rounded is refused", async () => {
  const genesis = JSON.parse(net.genesis);
  genesis.assets[0].supply = 2 ** 53 + 2;
  const connecting = harbourline.connect({ genesis, brokers: net.urls }).then((client) => client.close());
  await assert.rejects(connecting, { code: "bad_request", message: /rounded the genesis file's supply/ });
});

test("a bundled program finds its core", async () => {
  const entry = program("entry.js", "open().then((client) => client.close());");
  const outfile = join(project, "bundle.cjs");
  await build({ entryPoints: [entry], outfile, bundle: true, platform: "node", logLevel: "silent" });
  await run(outfile).catch(({ stderr }) => assert.fail(stderr.match(/\w*Error: .*/)[0]));
});

test("a timeout of thirty days overflows no timer", async (context) => {
  const client = await clientOf(context, net, net.secret("alice"), { timeoutMs: 30 * 86_400_000 });
  await client.fetchBalance();
});

test("an order whose steps are left does not stay unfinished", async (context) => {
  const client = await clientOf(context, net, net.secret("alice"));
  for await (const step of client.startOrder({ ...ask, side: "buy", price: "10" })) if (step) break;
  await until("it is finished", async () => (await client.unfinished()).length === 0, 3000);
});

test("one damaged file hides no other unfinished action", async (context) => {
  const [folder, link, key] = [join(net.dir, "store"), await relay(context, net.urls[1]), await harbourline.signerOf(net.secret("alice"))];
  const signer = { publicKey: key.publicKey, sign: (message, actions) => ((link.cut.up ||= actions.length > 0), key.sign(message)) };
  const client = await clientOf(context, net, undefined, { brokers: [link.url], signer, store: harbourline.folderStore(folder) });
  client.createOrder(ask).catch(() => {});
  const [{ id }] = await until("it is written down", async () => (await client.unfinished()).length && client.unfinished());
  writeFileSync(join(folder, `${readdirSync(folder).find((name) => name.includes(id))}0`), Buffer.alloc(200));
  const listed = await client.unfinished().catch((error) => assert.fail(`it throws a ${error.name}`));
  assert.deepEqual(listed.map((it) => it.id), [`${id}0`, id]);
});

test("a store that cannot be written is named", async (context) => {
  context.mock.method(console, "warn", () => {});
  const store = Object.assign(new Map(), { set: () => Promise.reject(new Error("the disk is full")) });
  const client = await clientOf(context, net, net.secret("alice"), { store });
  await assert.rejects(client.createOrder(ask), { message: /store|disk/ });
});

test("a failed connection names its cause", async (context) => {
  const client = await clientOf(context, net, undefined, { brokers: ["http://me:secret@127.0.0.1:1"], timeoutMs: 1000 });
  await assert.rejects(client.fetchOrderBook({ market: "BTC/EUR" }), ({ message }) => /ECONNREFUSED/.test(message) && !/secret/.test(message));
});

test("asking who has a client id stores no order", async (context) => {
  const [stored, store] = [[], new Map()];
  const client = await clientOf(context, net, net.secret("alice"), { store });
  await client.createOrder({ ...ask, timeInForce: "ioc", clientId: "over" });
  store.set = (key) => stored.push(key);
  await client.fetchOrderByClientId({ clientId: "over", market: ask.market });
  assert.deepEqual(stored.filter((key) => key.startsWith("sent.")), []);
});
