// Trades from the page, in a real browser, on `harbourline dev`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { act, brokerUrl, call, dir, found, freeze, open, place, shows, textOf, url } from "./harness.js";

/** @import { Page } from "playwright-core" */

/** @param {import("playwright-core").Route} route */
const loseAnswer = (route) => route.fetch().then(() => route.abort());

test("a newcomer trades, and sees the certificate", async (context) => {
  const page = await open(context);
  await shows(page, "#balances", "100.00000000");
  await shows(page, ".group", "Healthy");
  await page.screenshot({ path: "screenshots/empty.png", fullPage: true });

  for (const [n, size] of ["0.2", "0.35", "0.8", "0.5", "1.2"].entries()) {
    await place(page, 0, "sell", size, String(60020 + 30 * n));
    await place(page, 2, "buy", size, String(59980 - 30 * n));
  }
  await shows(page, "#result", "resting in the book");
  await shows(page, "#book", "Spread 40");
  await page.locator("#orders tr", { hasText: "59980" }).getByText("Cancel").click();
  await shows(page, "#book", "Spread 70");
  await place(page, 1, "buy", "0.1", "60005");
  await shows(page, "#result", "not a multiple of 10");
  await place(page, 1, "sell", "5000", "60000");
  await shows(page, "#result", "the free balance is too small");

  await place(page, 1, "sell", "0.1", "59950");
  await place(page, 1, "buy", "0.3", "60100");
  await shows(page, "#result", "Filled 0.200 at 60020, 0.100 at 60050.");
  await shows(page, "#balances", "100.20000000");
  await shows(page, "#last", "60050");
  await shows(page, "#fill", "18009.00 EUR");
  assert.equal(await page.locator("#trades tbody tr").count(), 3);
  assert.equal(await page.locator("#fill tr:has(.badge) .signer").count(), 6);
  await shows(page, "#chart g", "to 60050");
  await page.screenshot({ path: "screenshots/traded.png", fullPage: true });

  const [saved, genesis] = [join(dir, "certificate.json"), join(dir, "net/genesis.json")];
  const href = await page.getByText("Certificate as JSON").evaluate((link) => link.href);
  writeFileSync(saved, await (await fetch(href)).text());
  const verified = execFileSync(process.env.HARBOURLINE, ["verify", saved, "--genesis", genesis], { encoding: "utf8" });
  assert.match(verified, /0.200 BTC\/EUR at 60020[^]*0.100 BTC\/EUR at 60050/);

  await page.reload();
  await page.locator("#trades tr", { hasText: "59950" }).getByRole("link").click();
  await shows(page, "#fill", "5995.00 EUR");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok(await page.evaluate("document.documentElement.scrollWidth <= innerWidth"));
  await page.screenshot({ path: "screenshots/phone.png", fullPage: true });
  await page.selectOption("#market", { label: "GOLD/BTC" });
  await shows(page, "#trades", "No trades yet");
});

test("the answer to an order tells all that it did", async (context) => {
  const page = await open(context);
  await page.selectOption("#market", { label: "GOLD/EUR" });
  await place(page, 0, "buy", "1", "2000");
  await place(page, 1, "buy", "1", "2010");
  await page.selectOption("#tif", "ioc");
  await place(page, 1, "sell", "3", "2000");
  await shows(page, "#result", /^Traded 1\S* at 2000\S*\. The other 2\S* did not fill, and is released. It cancelled 1 of your own/);
  await shows(page, "#book", "No offers yet");
});

test("a double click acts once, however soon the answer comes", async (context) => {
  const page = await open(context);
  let sent = 0;
  page.on("request", (request) => request.url().includes("v1/requests") && sent++);
  /** @type {(button: import("playwright-core").Locator, answer: string) => Promise<void>} */
  const doubleClick = async (button, answer) => {
    await button.click();
    await shows(page, "#result", answer);
    await page.locator("#buy:enabled").waitFor();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
  };
  await page.selectOption("#market", { label: "GOLD/BTC" });
  await place(page, 2, "sell", "1", "0.05");
  await shows(page, "#orders", "Open orders: 1");
  await doubleClick(page.locator("#sell"), "resting in the book");
  await shows(page, "#orders", "Open orders: 2");
  await doubleClick(page.locator("#orders button").first(), "Cancelled");
  await shows(page, "#orders", "Open orders: 1");
  await place(page, 2, "sell", "5000", "0.05");
  await shows(page, "#result", "Refused");
  assert.equal(sent, 4);
});

test("an order whose answer was lost runs once when it is sent again", async (context) => {
  const page = await open(context);
  await page.selectOption("#market", { label: "GOLD/BTC" });
  await page.route(/v1\/requests/, loseAnswer);
  await place(page, 1, "buy", "1", "0.01");
  await shows(page, "#result", "It may still run");
  await page.unrouteAll({ behavior: "wait" });
  await page.click("#buy");
  await shows(page, "#result", /Nothing new was sent.*resting in the book/);
  await place(page, 1, "buy", "1", "0.02");
  await shows(page, "#orders", "0.02");
  await shows(page, "#orders", "Open orders: 2");
});

test("a private fill asks for a pass, and opens with it", async (context) => {
  const page = await open(context);
  await page.route(/v1\/fills/, (route) =>
    route.request().headers().authorization === "Harbourline 00ff"
      ? route.continue({ headers: {} })
      : route.fulfill({ status: 403, json: { error: { code: "private", message: "private" } } }),
  );
  assert.ok(await page.locator("#pass").isHidden());
  await page.locator("#trades a").first().click();
  await shows(page, "#fill", "only they and auditors");
  await page.fill("#pass", "00ff");
  await page.press("#pass", "Enter");
  await shows(page, "#fill", "Agrees to the terms");
});

test("a frozen broker is not shown as live", async (context) => {
  const page = await open(context, undefined, { origin: brokerUrl });
  await shows(page, ".group", "Healthy");
  const broker = Number((await textOf(page, "#network")).match(/broker (\d+)/)[1]);
  const thaw = freeze(context, [broker]);
  await shows(page, "#connection", "Reconnecting");
  await shows(page, "#book-panel.stale", "Bids not current: the broker does not answer");
  await shows(page, "#groups", "Not known: the broker does not answer");
  assert.doesNotMatch(await textOf(page, "body"), /Live|Healthy|Spread/);
  await page.screenshot({ path: "screenshots/frozen.png", fullPage: true });
  thaw();
  await shows(page, "#connection", "Live");
  assert.equal(await page.locator(".stale").count(), 0);
});

test("a silent member and a group out of reach are shown as such", async (context) => {
  const page = await open(context);
  const eur = page.locator(".group", { hasText: "EUR" });
  await eur.getByText("Healthy").waitFor();
  const thaws = [freeze(context, [6])];
  await eur.getByText("1 of 4 not answering").waitFor();
  assert.equal(await eur.locator(".seat:not(.answering)").count(), 1);

  thaws.push(freeze(context, [7]));
  await page.reload();
  await eur.getByText("Out of reach").waitFor();
  await shows(page, "#book-note", "Bids not current: its group is out of reach");
  await shows(page, "#connection", "Not current");
  assert.doesNotMatch(await textOf(page, "#book-panel"), /No bids|No offers|Asks not current/);
  await page.screenshot({ path: "screenshots/out-of-reach.png", fullPage: true });
  thaws.forEach((thaw) => thaw());
  await eur.getByText("Healthy").waitFor();
  await shows(page, "#connection", "Live");
});

test("the book catches up after its socket breaks", async (context) => {
  const sockets = [];
  let isDown = false;
  const relay = (socket) => (isDown ? socket.close() : sockets.push(socket, socket.connectToServer()));
  const page = await open(context, (page) => page.routeWebSocket(/stream/, relay));
  await page.selectOption("#market", { label: "GOLD/EUR" });
  await shows(page, "#book", "No offers yet");
  isDown = true;
  await Promise.all(sockets.map((socket) => socket.close()));
  await shows(page, "#connection", "Reconnecting");
  await place(page, 0, "sell", "1", "2345");
  isDown = false;
  await shows(page, "#book", "2345");
});

test("names from the network stay text, and a real network has no order form", async (context) => {
  const markup = "<img src=x onerror=alert(1)><b>";
  /** @type {(page: Page, call: RegExp, change: (json: any) => void) => Promise<void>} */
  const rewrite = (page, call, change) =>
    page.route(call, async (route) => {
      const json = await (await route.fetch()).json();
      change(json);
      await route.fulfill({ json });
    });
  const page = await open(context, async (page) => {
    await rewrite(page, /v1\/network/, (json) => Object.assign(json, { name: markup, test_network: false }));
    await rewrite(page, /v1\/groups/, (json) => (json.groups[0].asset = markup));
  });
  await shows(page, "#network", markup);
  await shows(page, "#groups", markup);
  assert.equal(await page.locator("b, img[src=x]").count(), 0);
  assert.ok(await page.locator("#ticket").isHidden());
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

/** @type {(side: string, price: number, changes?: object) => object} */
const order = (side, price, changes) => ({ type: "place", market: "BTC/EUR", side, size: "0.001", price: String(price), ...changes });

/** @type {(count: number, make: (n: number) => object) => object[]} */
const many = (count, make) => Array.from({ length: count }, (_, n) => make(n));

/** Cancels every demo trader's orders. */
const clearBooks = () =>
  Promise.all([0, 1, 2].flatMap((trader) => ["BTC", "EUR", "GOLD"].map((asset) => act(trader, [{ type: "cancel_all" }], asset))));

test("after a lost answer the page finds out by itself, and the same order is a new one once that is dismissed", async (context) => {
  await clearBooks();
  const page = await open(context);
  await page.route(/v1\/requests/, loseAnswer, { times: 1 });
  await place(page, 1, "buy", "0.1", "100");
  await shows(page, "#outbox", /Trader 1's gtc order to buy 0.1 BTC\/EUR at 100, .* got this answer: Escrowed/);
  assert.doesNotMatch(await textOf(page, "#messages"), /may still run/);
  await page.getByText("Dismiss").click();
  await page.click("#buy");
  await shows(page, "#result", /^Escrowed/);
  await shows(page, "#orders", "Open orders: 2");
});

test("a reload and a second press do not trade twice", async (context) => {
  await clearBooks();
  await act(0, [order("sell", 200, { size: "1" })]);
  const page = await open(context);
  await page.route(/v1\/requests/, loseAnswer);
  await place(page, 1, "buy", "0.1", "200");
  await shows(page, "#result", "it will not run twice");
  await page.reload();
  await shows(page, "#outbox", "may still run");
  await place(page, 1, "buy", "0.10", "200");
  await shows(page, "#result", /Nothing new was sent.*may still run/);
  await page.screenshot({ path: "screenshots/unanswered.png", fullPage: true });
  await page.unrouteAll({ behavior: "wait" });
  await shows(page, "#outbox", "Filled 0.100 at 200");
  await page.reload();
  await place(page, 1, "buy", "0.1", "200");
  await shows(page, "#result", /Nothing new was sent.*Filled 0.100 at 200/);
  assert.deepEqual((await call("depth?market=BTC/EUR")).asks.levels, [{ price: "200", size: "0.900" }]);
});

test("a late answer that nobody has seen still guards, and says what is true now", async (context) => {
  await clearBooks();
  const page = await open(context, (page) => page.clock.install());
  await page.route(/v1\/requests/, loseAnswer, { times: 1 });
  await place(page, 1, "buy", "0.2", "100");
  await shows(page, "#outbox", "went into the book");
  await act(0, [order("sell", 100, { size: "0.2", tif: "ioc" })]);
  await page.clock.setSystemTime(Date.now() + 3_600_000);
  await page.clock.runFor(2000);
  await place(page, 1, "buy", ".2", "100");
  await shows(page, "#result", /Nothing new was sent.*went into the book\. It has since filled: 0.200 at 100\./);
  await page.selectOption("#trader", "2");
  assert.equal(await textOf(page, "#result"), "");
});

test("a retry in one tab leaves another tab its guard, and a refusal guards nothing", async (context) => {
  await clearBooks();
  const first = await open(context);
  await first.route(/v1\/requests/, loseAnswer);
  await place(first, 1, "buy", "0.1", "100");
  await shows(first, "#result", "it will not run twice");
  const second = await first.context().newPage();
  await second.goto(url);
  await shows(second, "#connection", "Live");
  await place(second, 1, "buy", "0.1", "100");
  await shows(second, "#result", /Nothing new was sent.*resting in the book now/);
  await second.close();
  await first.unrouteAll({ behavior: "wait" });
  await first.click("#buy");
  await shows(first, "#result", /Nothing new was sent.*resting in the book now/);

  await first.route(/v1\/requests/, loseAnswer, { times: 1 });
  await place(first, 1, "sell", "5000", "90000");
  await shows(first, "#outbox", "Refused");
  await first.click("#sell");
  await shows(first, "#result", /^Refused/);
});

test("the keyboard keeps its place in the list of orders, and a cancel names its order", async (context) => {
  await clearBooks();
  for (const price of [1000, 1010, 1020]) await act(0, [order("buy", price)]);
  const page = await open(context, (page) => page.clock.install());
  await shows(page, "#orders", "Open orders: 3");
  await page.focus("#sell");
  for (const price of ["1020", "1010"]) {
    await page.keyboard.press("Tab");
    if (await page.locator("#messages:focus").count()) await page.keyboard.press("Tab");
    await page.keyboard.press("Enter");
    await shows(page, "#result", new RegExp(`to buy 0.001 at ${price} .*: Cancelled`));
    await page.clock.runFor(5000);
  }
  assert.deepEqual((await call("depth?market=BTC/EUR")).bids.levels.map(({ price }) => price), ["1000"]);
});

test("a reduced order keeps its row and its place", async (context) => {
  await clearBooks();
  for (const trader of [0, 2]) await act(trader, [order("buy", 1000, { size: "0.005" })]);
  const page = await open(context);
  await page.getByText("Reduce an order").click();
  await page.getByLabel("Order to reduce").selectOption({ index: 1 });
  await page.getByLabel("New size").fill("0.003");
  await page.keyboard.press("Enter");
  await shows(page, "#result", "Reduced, in its place");
  await act(1, [order("sell", 1000, { tif: "ioc" })]);
  await shows(page, "#orders", /1000\s*0.003\s*0.001/);
  await page.screenshot({ path: "screenshots/reduced.png", fullPage: true });
});

test("an edited order is listed with what had filled before, as a reduction counts it", async (context) => {
  await clearBooks();
  const [{ id }] = await act(0, [order("buy", 1000, { size: "0.010" })]);
  await act(1, [order("sell", 1000, { size: "0.006", tif: "ioc" })]);
  await act(0, [order("buy", 990, { size: "0.010", replaces: id })]);
  const page = await open(context);
  await shows(page, "#orders", /990\s*0.010\s*0.006/);
  await act(1, [order("sell", 990, { tif: "ioc" })]);
  await shows(page, "#orders", /990\s*0.010\s*0.007/);
});

test("on a phone a tapped trade comes into view, and no old certificate stands under its number", async (context) => {
  const page = await open(context);
  await page.setViewportSize({ width: 390, height: 500 });
  const [one, another] = [0, 1].map((n) => page.locator("#trades a").nth(n));
  await page.fill("#place", await one.innerText());
  await page.press("#place", "Enter");
  await shows(page, "#fill", "Agrees to the terms");
  await page.route(/v1\/fills/, () => {});
  await another.click();
  await shows(page, "#fill", "Loading");
  const { y } = await page.locator("#fill-panel").boundingBox();
  assert.ok(y >= -1 && y < 500, `${y}`);
});

test("a book whose snapshot was cut is not resumed", async (context) => {
  const [asked, sockets] = [[], []];
  const relay = (socket) => {
    const server = socket.connectToServer();
    sockets.push(socket, server);
    socket.onMessage((text) => {
      asked.push(JSON.parse(text));
      server.send(text);
    });
    server.onMessage((text) => socket.send(JSON.stringify({ ...JSON.parse(text), complete: false })));
  };
  const page = await open(context, (page) => page.routeWebSocket(/stream/, relay));
  await Promise.all(sockets.map((socket) => socket.close()));
  await shows(page, "#connection", "Reconnecting");
  await shows(page, "#connection", "Live");
  assert.deepEqual(asked.filter(({ channel }) => channel === "book").map(({ after }) => after), Array(4).fill(undefined));
});

test("no call shows an order before its group has opened it", async (context) => {
  await clearBooks();
  await act(0, [order("sell", 98_760, { size: "0.003" })]);
  const [page, calls] = [await open(context), []];
  page.on("request", (request) => calls.push(request));
  for (const tif of ["gtc", "ioc", "fok"]) {
    await page.selectOption("#tif", tif);
    await place(page, 1, "buy", "0.001", "98770");
    await shows(page, "#result", "Filled 0.001 at 98760");
  }
  const posted = calls.filter((request) => request.method() === "POST");
  assert.deepEqual(posted.map((request) => Object.keys(request.postDataJSON())), Array(3).fill(["seal", "signature"]));
  assert.deepEqual(calls.filter((request) => request.url().includes("98770")), []);
  const { account } = (await call("demo-traders")).traders[1];
  assert.ok(posted.every((request) => !Buffer.from(request.postDataJSON().seal, "base64").includes(account, "hex")));
});

test("an order that is sealed to old locks is sealed again", async (context) => {
  await clearBooks();
  const page = await open(context);
  const changeEpoch = async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), epoch: 7 } });
  await page.route(/v1\/locks/, changeEpoch, { times: 1 });
  await place(page, 1, "buy", "0.1", "100");
  await shows(page, "#outbox", /got this answer: Escrowed/);
  await shows(page, "#orders", "Open orders: 1");
});

test("sealed orders that the ledger has forgotten still get their outcomes", async (context) => {
  await clearBooks();
  await act(0, [order("sell", 200, { size: "0.1" })]);
  const page = await open(context);
  await page.route(/v1\/requests/, loseAnswer);
  await place(page, 1, "buy", "0.1", "200");
  await page.route(/v1\/requests/, (route) => route.abort());
  await place(page, 1, "buy", "0.1", "100");
  const ids = await page.evaluate("Object.values(localStorage).map((text) => JSON.parse(text).signed.id)");
  for (const { group, admitBy, tag } of ids) {
    while ((await call(`actions/${group}-${admitBy}-${tag}`)).fate.status !== "forgotten") await setTimeout(1000);
  }
  await page.unrouteAll({ behavior: "wait" });
  await shows(page, "#outbox", "Filled 0.100 at 200");
  await shows(page, "#outbox", /at 100, .* it placed, filled and moved nothing/);
});

test("an order is taken as it is typed, or not at all", async (context) => {
  await clearBooks();
  const page = await open(context);
  for (const [size, price, answer] of [
    ["1e3", "100", "is not a plain decimal"],
    ["0.0015", "100", "is not a multiple of 0.001 BTC"],
    ["1", "9".repeat(21) + "0", "is too large"],
    ["0", "100", "Refused"],
    ["1/4", "0110.", "resting in the book"],
  ]) {
    await place(page, 1, "buy", size, price);
    await shows(page, "#result", answer);
  }
  assert.deepEqual((await call("depth?market=BTC/EUR")).bids.levels, [{ price: "110", size: "0.250" }]);
});

test("trades and candles are found behind pages of requotes", async (context) => {
  await clearBooks();
  const gold = (side, price, tif) => order(side, price, { market: "GOLD/EUR", size: "1", tif });
  /** A read of the book ends its delta, and a page of history has at most 1,000 of those. */
  const requote = async () => {
    const requoter = async (trader) => {
      let [{ id }] = await act(trader, [gold("sell", 9000)]);
      for (let n = 1; n <= 10; n++) [{ id }] = await act(trader, [{ ...gold("sell", 9000 + n), replaces: id }]);
    };
    const head = async () => (await call("depth?market=GOLD/EUR&limit=1")).asks.sequence;
    const goal = (await head()) + 1010;
    let isDone = false;
    const read = async () => {
      while (!isDone) isDone = (await head()) >= goal;
    };
    const write = async () => {
      while (!isDone) await requoter(2);
    };
    await Promise.all([read(), read(), read(), write(), write(), write()]);
  };
  const trade = async (price) => {
    await act(0, [gold("sell", price)]);
    await act(1, [gold("buy", price, "ioc")]);
  };
  await trade(1500);
  await requote();
  assert.deepEqual((await call("trades?market=GOLD/EUR")).trades, []);

  // A day's candle holds the trades on both sides of the requotes, so it comes in parts.
  const byDay = (route) => route.continue({ url: route.request().url().replace(/interval_ms=\d+/, "interval_ms=86400000") });
  const page = await open(context, (page) => page.route(/v1\/candles/, byDay));
  await page.selectOption("#market", { label: "GOLD/EUR" });
  const showsAll = async (last) => {
    await shows(page, "#last", last);
    const trades = [];
    for (let from = "", page; from !== null; from = page.next) {
      page = await call(`trades?market=GOLD/EUR${from && `&from=${from}`}`);
      trades.push(...page.trades);
    }
    const day = trades.filter(({ time }) => Math.floor(time / 86_400_000) === Math.floor(trades[0].time / 86_400_000));
    await shows(page, "#chart g", new RegExp(`${day.at(-1).price} to ${day[0].price}, volume ${day.length}\\.00$`));
    await page.locator("#trades tbody tr").nth(trades.length - 1).waitFor();
    assert.deepEqual(await page.locator("#trades td:nth-child(2)").allInnerTexts(), trades.map(({ price }) => price));
  };
  await showsAll("1500");
  await trade(1600);
  await showsAll("1600");
  await page.locator("#trades .empty").waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a reload, or Back from a certificate, keeps the trader, the market and the kind of order", async (context) => {
  await act(0, [order("sell", 2000, { market: "GOLD/EUR", size: "1" })]);
  const page = await open(context);
  await page.selectOption("#market", { label: "GOLD/EUR" });
  await page.selectOption("#tif", "ioc");
  await place(page, 1, "buy", "1", "2000");
  const choices = () => Promise.all(["#trader", "#market", "#tif"].map((list) => page.inputValue(list)));
  const chosen = await choices();
  const leaveAndReturn = async () => {
    await page.getByText("Certificate as JSON").click();
    await page.waitForURL(/certificate/);
    await page.goBack();
  };
  for (const leave of [() => page.reload(), leaveAndReturn]) {
    await leave();
    await shows(page, "#balances", "GOLD");
    assert.deepEqual(await choices(), chosen);
  }
});

test("every open order can be cancelled, and the book says how many more levels it has", async (context) => {
  await clearBooks();
  for (const first of [0, 255]) await act(0, many(255, (n) => order("sell", 70_000 + 10 * (first + n))));
  await act(0, many(9, (n) => order("buy", 50_000 - 10 * n)));
  const page = await open(context);
  await shows(page, "#orders", "Open orders: at least 509");
  await page.click("#more-orders");
  await shows(page, "#orders", "Open orders: 519");
  await shows(page, "#more-sell", "502 more ask levels");
  await page.screenshot({ path: "screenshots/deep.png", fullPage: true });
  await page.getByText("1 more bid level").click();
  await shows(page, "#book", "49920");
  assert.ok(await page.locator("#more-buy").isHidden());
  await page.locator("#orders tr", { hasText: "72530" }).getByText("Cancel").click();
  await shows(page, "#orders", "Open orders: 518");
  await shows(page, "#more-sell", "501 more");
});

test("while one asset's group is down, the other's orders can be seen and cancelled", async (context) => {
  await clearBooks();
  const page = await open(context);
  await shows(page, "#orders", "Open orders: 0");
  freeze(context, [6, 7]);
  await page.reload();
  await place(page, 0, "sell", "0.1", "80000");
  await shows(page, "#orders", "Open orders: at least 1");
  await shows(page, "#ticket-note", "EUR not current");
  await page.screenshot({ path: "screenshots/half.png", fullPage: true });
  await page.locator("#orders tr", { hasText: "80000" }).getByText("Cancel").click();
  await shows(page, "#result", "Cancelled");
});

test("a press on Cancel outlasts a redraw, and a second one finds no other order under it", async (context) => {
  await clearBooks();
  for (const price of [1000, 1010, 1020, 1030]) await act(0, [order("buy", price, { size: "0.002" })]);
  const page = await open(context);
  await shows(page, "#orders", "Open orders: 4");
  const line = page.locator("#orders tr", { hasText: "1020" });
  await line.getByRole("button").hover();
  const place = await line.boundingBox();
  await page.mouse.down();
  await act(1, [order("sell", 1020, { size: "0.003", tif: "ioc" })]);
  await shows(page, "#orders", "Open orders: 3");
  await page.mouse.up();
  await shows(page, "#result", "Cancelled");
  await shows(page, "#orders", "Open orders: 2");
  assert.deepEqual(await line.boundingBox(), place);
  assert.match(await textOf(page, "#orders"), /1030\s+0.002\s+Closed\s+buy\s+1020\s+0.002\s+Closed\s+buy\s+1010/);
  await page.screenshot({ path: "screenshots/cancelled.png", fullPage: true });
  await page.mouse.down();
  await page.mouse.up();
  await page.mouse.move(0, 0);
  await line.waitFor({ state: "detached" });
  assert.deepEqual((await call("depth?market=BTC/EUR")).bids.levels.map(({ price }) => price), ["1010", "1000"]);
});

test("a page that loads while its broker is paused starts when that is back", async (context) => {
  let thaw;
  const pauseFirst = (route) => {
    thaw = freeze(context, [0]);
    return route.continue();
  };
  const page = await open(context, (page) => page.route(/v1\/network/, pauseFirst, { times: 1 }), { origin: brokerUrl, state: "Waiting: the broker does not answer" });
  thaw();
  await shows(page, "#connection", "Live");
  await shows(page, "#market", "BTC/EUR");
});

test("when dev starts anew, the page signs nothing until it shows the new network", async (context) => {
  await act(0, [order("sell", 500)]);
  // The new network may get other ports, so the page comes through a relay. Its socket is held back at first.
  const relay = createServer((socket) => pipeline(socket, connect(new URL(url).port, "127.0.0.1"), socket, () => {}));
  await once(relay.listen(0, "127.0.0.1"), "listening");
  context.after(() => void relay.close());
  let isHeld = false;
  const hold = (page) => page.routeWebSocket(/stream/, (socket) => (isHeld ? socket.close() : socket.connectToServer()));
  const page = await open(context, hold, { origin: `http://127.0.0.1:${relay.address().port}` });
  await shows(page, "#book", "500");
  isHeld = true;
  await found();
  await place(page, 1, "buy", "0.001", "500");
  await shows(page, "#result", "Nothing was sent: this broker now serves a new network");
  isHeld = false;
  await shows(page, "#notice", "new network");
  await shows(page, "#book", "No offers yet");
  await shows(page, "#trades", "No trades yet");
});
