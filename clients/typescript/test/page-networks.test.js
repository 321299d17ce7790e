// The page over HTTPS, across a partition, and on a network that has pruned an answer.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { DESKTOP, answer, importKey, open, pay, place, publish, shows } from "./browser.js";
import { browser, customer, market, net, notice, quote, tradesOf } from "./desk.js";
import { clientOf } from "./installed.js";
import { Founded, relay, until } from "./networks.js";

test("a page that is served by HTTPS trades through brokers behind TLS", async (context) => {
  await quote(context);
  execFileSync("openssl", "req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1 -keyout tls.key -out tls.crt".split(" "), { cwd: net.dir, stdio: "ignore" });
  const tls = { key: net.read("tls.key"), cert: net.read("tls.crt") };
  const brokers = await Promise.all([1, 4].map(async (peer) => (await relay(context, net.urls[peer], tls)).url));
  const site = await relay(context, await publish(context, net.genesis, { brokers }), tls);
  const page = await open(context, browser, site.url, { ...DESKTOP, ignoreHTTPSErrors: true });
  const sockets = new Set();
  page.on("websocket", (socket) => sockets.add(new URL(socket.url()).protocol));
  await page.reload();
  await importKey(page, net.secret("bob"));
  await place(page, "buy", "0.01", "60010");
  await notice(page, "Filled 0.010 at 60,010");
  assert.deepEqual([...sockets], ["wss:"]);
});

test("across a partition a buy waits for the book, and is followed to its fill", async (context) => {
  await quote(context);
  const { page, client } = await customer(context);
  await place(page, "buy", "0.01", "70000");
  await shows(page, "dialog", "Check the price");
  const heal = await net.partition(context, [0, 1, 2, 3]);
  // Until its group has noticed, an order would be sent to the book, and be in doubt.
  await client.createOrder({ market, side: "buy", amount: "0.001", price: "50000" }).catch((error) => assert.ok(error.mightRun, error));
  await answer(page, "Buy anyway");
  await shows(page, ".notice.waiting", "0.010 is saved, and waits for the book");
  await page.locator(".notice [aria-label=Hide]").click();
  await page.locator(".notice").waitFor({ state: "detached" });
  await heal();
  await notice(page, /It has since filled|You bought 0.010/);
  assert.equal(await tradesOf(client), 1);
});

test("a payment whose answer was lost and then pruned is asked about", async (context) => {
  const old = await Founded.start();
  context.after(() => old.close());
  const bank = await clientOf(context, old, old.read("bank.key"), { brokers: old.urls.slice(0, 6) });
  const link = await relay(context, old.urls[4]);
  const page = await open(context, browser, await publish(context, old.genesis, { brokers: [link.url] }));
  const payee = await clientOf(context, old, net.secret("bob"), { brokers: old.urls.slice(0, 6) });
  await importKey(page, old.read("bank.key"));
  await shows(page, "#available", "100,000,000.00 EUR");
  await pay(page, "100", { to: payee.account, confirms: false });
  await shows(page, "dialog", "Send 100 EUR?");
  link.cut.down = true;
  await answer(page, "Confirm");
  await until("it is paid", async () => (await payee.fetchBalance({ assets: ["EUR"] })).assets.EUR.free === "100.00");
  const url = page.url();
  await page.goto("about:blank");
  link.mend();
  const health = async () => (await bank.fetchHealth({ assets: ["EUR"] }))[0].vitals;
  const { height } = await until("EUR answers", health);
  await until("EUR is pruned", async () => {
    await bank.createOrders({ orders: Array(250).fill({ market, side: "buy", amount: "1", price: "20", timeInForce: "post_only" }) });
    await bank.cancelAllOrders({ market });
    return old.firstKept("EUR") > height;
  }, 600_000);
  await page.goto(url);
  context.diagnostic(await page.locator(".notice", { has: page.getByLabel("Dismiss") }).innerText());
  await pay(page, "100", { to: payee.account });
  await shows(page, "dialog", /Is this a new one.*Send 100 EUR to .*(can no longer be had|It went through)/);
});
