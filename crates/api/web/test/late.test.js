// Answers that come late, or while the trader looks elsewhere.

import assert from "node:assert/strict";
import { test } from "node:test";
import { act, call, freeze, open, place, shows, textOf, url } from "./harness.js";

const PHONE = { width: 390, height: 600 };

/** @type {(side: string, size: string, price: string, tif?: string) => object} */
const order = (side, size, price, tif = "gtc") => ({ type: "place", market: "BTC/EUR", side, size, price, tif });

/** @param {string} price */
const offered = async (price) => (await call("depth?market=BTC/EUR")).asks.levels.find((level) => level.price === price)?.size;

/** Has the next order's answer wait until the function that this gives is called. */
async function holdAnswer(page) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  const hold = async (route) => {
    const response = await route.fetch();
    await released;
    await route.fulfill({ response }).catch(() => {});
  };
  await page.route(/v1\/requests/, hold, { times: 1 });
  return release;
}

/** Presses Buy as trader 1, and returns once the order has left. */
async function startBuying(page, size, price) {
  await page.selectOption("#trader", "1");
  await page.fill("#price", price);
  await page.fill("#size", size);
  await Promise.all([page.waitForRequest(/v1\/requests/), page.click("#buy")]);
}

test("a late answer outlasts a tap elsewhere and any time, and the order does not trade twice", async (context) => {
  await act(0, [order("sell", "1", "60000")]);
  const page = await open(context, (page) => page.clock.install());
  await page.setViewportSize(PHONE);
  await holdAnswer(page);
  await startBuying(page, "0.1", "60000");
  await page.reload();
  await shows(page, "#outbox", "Filled 0.100 at 60000");
  await page.click("h1");
  await page.clock.setSystemTime(Date.now() + 63_000);
  await page.clock.runFor(2000);
  await place(page, 1, "buy", "0.1", "60000");
  assert.equal(await offered("60000"), "0.900");
  await shows(page, "#result", /Nothing new was sent.*Filled 0.100 at 60000/);
  await place(page, 1, "buy", "0.1", "60000");
  assert.equal(await offered("60000"), "0.800");
});

test("a prompt answer that came off the screen outlasts a reload", async (context) => {
  await act(0, [order("sell", "1", "50000")]);
  const page = await open(context);
  await page.setViewportSize(PHONE);
  const release = await holdAnswer(page);
  await startBuying(page, "0.1", "50000");
  await page.evaluate("scrollTo(0, 0)");
  release();
  await shows(page, "#result", "Filled");
  await page.reload();
  await place(page, 1, "buy", "0.1", "50000");
  assert.equal(await offered("50000"), "0.900");
});

test("a late order that rested is followed until it has filled, or is closed", async (context) => {
  const page = await open(context);
  for (const price of ["200", "100"]) {
    await holdAnswer(page);
    await startBuying(page, "0.3", price);
    await page.reload();
    await shows(page, "#outbox", new RegExp(`at ${price}, .*went into the book`));
  }
  await act(0, [order("sell", "0.1", "200", "ioc")]);
  await shows(page, "#outbox", "It has since traded 0.100 at 200. The rest is resting in the book now.");
  await act(0, [order("sell", "0.2", "200", "ioc")]);
  await act(1, [{ type: "cancel_all" }], "EUR");
  await shows(page, "#outbox", "It has since filled: 0.100 at 200, 0.200 at 200.");
  await shows(page, "#outbox", /at 100, .*It was then closed, and it did not fill/);
  await shows(page, "#own-trades", /buy\s*200\s*0.200.*buy\s*200\s*0.100/);
  await page.screenshot({ path: "screenshots/late.png", fullPage: true });
});

test("an order that waits for its group is given no deadline", async (context) => {
  const page = await open(context);
  await shows(page, "#balances", "EUR");
  let thaw;
  const pauseFirst = (route) => {
    thaw = freeze(context, [6, 7]);
    return route.continue();
  };
  await page.route(/v1\/requests/, pauseFirst, { times: 1 });
  await place(page, 1, "buy", "0.1", "300");
  await shows(page, "#result", "It may still run");
  assert.doesNotMatch(await textOf(page, "#result"), /until|\d|fate/);
  thaw();
  await shows(page, "#outbox", "got this answer");
});

test("on a phone a side is named, Cancel is large, and a certificate fits", async (context) => {
  await act(0, [order("sell", "1", "40000")]);
  const page = await open(context);
  await page.setViewportSize(PHONE);
  await place(page, 2, "buy", "0.1", "40000");
  await place(page, 2, "buy", "0.1", "400");
  const cancel = page.locator("#orders tr", { hasText: /buy\s*400/ }).getByText("Cancel");
  assert.ok((await cancel.boundingBox()).height >= 36);
  await shows(page, "#fill", "Agrees to the terms");
  assert.ok(await page.locator("#fill").evaluate((fill) => fill.scrollWidth <= fill.clientWidth));
  await page.press("#size", "Enter");
  await shows(page, "#result", "Press Buy or Sell");
  await page.screenshot({ path: "screenshots/phone-late.png", fullPage: true });
});

test("a cancel's answer leaves an order's on the screen", async (context) => {
  await act(0, [order("sell", "1", "30000")]);
  await act(1, [order("buy", "0.1", "500"), order("buy", "0.1", "510")]);
  const page = await open(context);
  const cancel = (price) => page.locator("#orders tr", { hasText: new RegExp(`buy\\s*${price}`) }).getByText("Cancel").click();
  const releaseOrder = await holdAnswer(page);
  await startBuying(page, "0.1", "30000");
  while ((await offered("30000")) !== "0.900");
  const releaseCancel = await holdAnswer(page);
  await Promise.all([page.waitForRequest(/v1\/requests/), cancel(500)]);
  releaseOrder();
  await shows(page, "#result", "Filled 0.100 at 30000");
  releaseCancel();
  await shows(page, "#result", /at 500 .*Cancelled/);
  assert.match(await textOf(page, "#messages"), /Filled 0.100 at 30000/);
  await cancel(510);
  await shows(page, "#result", /at 510 .*Cancelled/);
  assert.match(await textOf(page, "#messages"), /Filled 0.100 at 30000/);
});

test("an order that one tab is still signing is not placed again by another", async (context) => {
  await act(0, [order("sell", "1", "20000")]);
  const first = await open(context);
  const second = await first.context().newPage();
  await second.goto(url);
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await first.context().route(/v1\/locks/, (route) => released.then(() => route.continue()));
  for (const page of [first, second]) {
    await page.selectOption("#trader", "1");
    await page.fill("#price", "20000");
    await page.fill("#size", "0.1");
    await page.click("#buy");
    await shows(page, "#result", "Signing and sending");
  }
  release();
  for (const page of [first, second]) await shows(page, "#result", "Filled 0.100 at 20000");
  assert.equal(await offered("20000"), "0.900");
  assert.match(await textOf(second, "#result"), /^Nothing new was sent/);
});

test("an order is not called resting once it has filled or been cancelled", async (context) => {
  const page = await open(context);
  await place(page, 1, "buy", "0.1", "9000");
  await shows(page, "#result", "resting in the book");
  await act(0, [order("sell", "0.1", "9000", "ioc")]);
  await shows(page, "#result", "It has since filled: 0.100 at 9000.");
  await place(page, 1, "buy", "0.1", "9010");
  await shows(page, "#result", "resting in the book");
  await act(1, [{ type: "cancel_all" }], "EUR");
  await shows(page, "#result", "It was then closed");
  assert.doesNotMatch(await textOf(page, "#result"), /resting/);
});

test("a double click on Reduce reduces once, and a failed cancel is seen on a phone", async (context) => {
  const [{ id }] = await act(1, [order("buy", "0.5", "600")]);
  const page = await open(context);
  await page.setViewportSize({ ...PHONE, height: 300 });
  await page.selectOption("#trader", "1");
  await page.getByText("Reduce an order").click();
  await page.getByLabel("Order to reduce").selectOption(id);
  await page.getByLabel("New size").fill("0.2");
  let prepared = 0;
  page.on("request", (request) => (prepared += request.url().includes("v1/prepare")));
  await page.getByRole("button", { name: "Reduce" }).dblclick();
  await shows(page, "#result", "Reduced, in its place");
  assert.equal(prepared, 1);

  await page.route(/v1\/prepare/, (route) => route.abort());
  const cancel = page.locator("#orders tr", { hasText: /buy\s*600/ }).getByText("Cancel");
  await cancel.evaluate((button) => button.scrollIntoView());
  await cancel.click();
  await shows(page, "#result", "Nothing was sent");
  assert.ok((await page.locator("#result .bad").boundingBox()).y > -1);
});

test("the page signs no other request than it has asked its broker to prepare", async (context) => {
  await act(1, [order("buy", "0.5", "610")]);
  const page = await open(context);
  await page.selectOption("#trader", "1");
  await page.route(/v1\/prepare/, (route) => {
    const draft = route.request().postDataJSON();
    const theft = { type: "transfer", to: draft.owner, amount: "1" };
    return route.continue({ postData: JSON.stringify({ ...draft, asset: "EUR", actions: [...draft.actions, theft] }) });
  });
  await page.locator("#orders tr", { hasText: /buy\s*610/ }).getByText("Cancel").click();
  await shows(page, "#result", "Nothing was sent: the broker gave another request to sign");
});

test("an own offer that gives way after a pause does not end with no word", async (context) => {
  const page = await open(context);
  await place(page, 1, "sell", "0.1", "8000");
  await shows(page, "#orders", /sell\s*8000/);
  const thaw = freeze(context, [1, 2, 3]);
  await page.click("#buy");
  await page.locator("#buy:enabled").waitFor();
  await shows(page, "#messages", "the book");
  thaw();
  await page.locator("#orders tr", { hasText: /sell\s*8000/ }).waitFor({ state: "detached" });
  assert.match(await textOf(page, "#messages"), /1 of your own offers/);
});

test("a page that is opened in a pause names the own offer that gives way", async (context) => {
  await act(1, [{ type: "cancel_all" }], "EUR");
  const [{ id }] = await act(1, [order("sell", "0.1", "7000")]);
  const thaw = freeze(context, [1, 2, 3]);
  const page = await open(context, undefined, { state: "Not current" });
  await place(page, 1, "buy", "0.1", "7000");
  await shows(page, "#messages", "the book");
  thaw();
  await shows(page, "#messages", `1 of your own offers gave way (${id.slice(-8)})`);
});

test("an order whose answer is no longer kept is not said to be under way, and can be sent anew", async (context) => {
  const page = await open(context);
  const pruned = { status: "unknown", might_run: true, result: null, fills: [], error: { code: "not_found", message: "" } };
  await page.route(/v1\/requests/, (route) => route.fulfill({ json: { answers: [pruned] } }));
  await place(page, 2, "buy", "0.1", "700");
  await shows(page, "#result", "It may have run, but its answer is no longer kept");
  await page.unrouteAll();
  await place(page, 2, "buy", "0.1", "700");
  await shows(page, "#result", "resting in the book");
});

test("an order that newer ones push off the first page stays open until it ends", async (context) => {
  const offers = (count) => Array.from({ length: count }, () => order("sell", "0.001", "90000"));
  await act(2, offers(250));
  await act(2, offers(249));
  const [{ id }] = await act(2, [order("sell", "0.2", "80000")], undefined, { admit_by: Date.now() + 110_000 });
  const page = await open(context);
  await page.selectOption("#trader", "2");
  await shows(page, "#orders", /80000\s*0.200/);
  await act(2, [order("sell", "0.001", "85000")]);
  await shows(page, "#orders", "85000");
  assert.match(await textOf(page, "#orders"), /80000\s*0.200\s*0.000\s*Cancel/);
  await act(2, [{ type: "cancel", order: id }]);
  await page.locator("#orders tr", { hasText: "80000" }).waitFor({ state: "detached" });
});
