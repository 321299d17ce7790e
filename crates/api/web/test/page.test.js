// Trades from the page, in a real browser, on `harbourline dev`.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

/** @import { Page } from "playwright-core" */

const dir = mkdtempSync(join(tmpdir(), "harbourline-page-"));
const dev = spawn(process.env.HARBOURLINE, ["dev", "--dir", join(dir, "net")], { stdio: ["ignore", "pipe", "inherit"] });
const ended = once(dev, "exit");
let url = "";
let browser;

before(async () => {
  for await (const line of createInterface({ input: dev.stdout })) {
    url = line.match(/http:\/\/\S+/)?.[0];
    if (url) break;
  }
  assert.ok(url, "dev prints its URL");
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
});

after(async () => {
  await browser?.close();
  dev.kill();
  await ended;
  rmSync(dir, { recursive: true });
});

/**
 * Opens the page, and fails the test on a script error, a breach of the policy or an outside request.
 * @param {import("node:test").TestContext} context
 * @param {(page: Page) => Promise<unknown>} [prepare]
 */
async function open(context, prepare) {
  const page = await browser.newPage({ viewport: { width: 1400, height: 1050 } });
  const faults = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await prepare?.(page);
  await page.goto(url);
  await shows(page, "#connection", "Live");
  return page;
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @type {(page: Page, trader: number, side: string, size: string, price: string) => Promise<void>} */
async function place(page, trader, side, size, price) {
  await page.selectOption("#trader", String(trader));
  await page.fill("#price", price);
  await page.fill("#size", size);
  await page.click(`#${side}`);
  await page.locator("#buy:enabled").waitFor();
}

/**
 * Freezes some of this network's peers until the function that it returns is called, or the test ends.
 * @param {import("node:test").TestContext} context
 * @param {number[]} peers Four to a group, in the order BTC, EUR, GOLD.
 */
function freeze(context, peers) {
  const tasks = `/proc/${dev.pid}/task`;
  const children = readdirSync(tasks).flatMap((task) => readFileSync(`${tasks}/${task}/children`, "utf8").match(/\d+/g) ?? []);
  const pids = peers.map((peer) => children.find((pid) => readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(`/${peer}.toml`)));
  const signal = (name) => pids.forEach((pid) => process.kill(Number(pid), name));
  signal("SIGSTOP");
  context.after(() => signal("SIGCONT"));
  return () => signal("SIGCONT");
}

/** @type {(page: Page, selector: string) => Promise<string>} */
const textOf = (page, selector) => page.locator(selector).innerText();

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
  await page.route(/v1\/requests/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await place(page, 1, "buy", "1", "0.01");
  await shows(page, "#result", "It may still run");
  await page.click("#buy");
  await shows(page, "#result", "resting in the book");
  await place(page, 1, "buy", "1", "0.02");
  await shows(page, "#orders", "0.02");
  await shows(page, "#orders", "Open orders: 2");
});

test("a frozen broker is not shown as live", async (context) => {
  const page = await open(context);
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
