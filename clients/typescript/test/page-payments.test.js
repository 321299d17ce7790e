// The page in an outage and in two tabs: nothing is paid or ordered twice unasked, and each end is told once.

import assert from "node:assert/strict";
import { test } from "node:test";
import { acknowledge, answer, pay, photograph, place, press, shows, tab, write } from "./browser.js";
import { BTC, EUR, another, customer, market, net, notice, quote } from "./desk.js";
import { relay, until } from "./networks.js";

const euros = async (client) => (await client.fetchBalance({ assets: ["EUR"] })).assets.EUR.total;
const isAsked = (page, about) => shows(page, "dialog[aria-label='Is this a new one?']", about);

/** Closes every dialog, the topmost first. */
async function leave(page) {
  while ((await page.locator("dialog[open]").count()) > 0) await page.evaluate(() => [...document.querySelectorAll("dialog[open]")].at(-1)?.close());
}

/** Waits for the end of the only notice, and checks that the account has paid 100 EUR just if that says so. */
async function paidAsTold(page, client) {
  const end = await page.locator(".notice:is(.done, .failed)").innerText();
  assert.equal(await page.locator(".notice").count(), 1);
  assert.equal(await euros(client), end.includes("It went through") ? "99900.00" : "100000.00", end);
  return end;
}

/** Withdraws 100 EUR, and reloads the page once that has run, before its answer can arrive. */
async function loseAnswer(page, client, link, reference) {
  await pay(page, "100", { reference, confirms: false });
  await shows(page, "dialog", "Withdraw 100 EUR?");
  link.cut.down = true;
  await answer(page, "Confirm");
  await until("it is paid", async () => (await euros(client)) === "99900.00");
  await page.reload();
  await notice(page, "It may have run");
}

test("a withdrawal that is entered again while the first is on its way is queried", async (context) => {
  const { page, client } = await customer(context);
  const thaw = net.freeze(context, EUR);
  await pay(page, "100");
  await notice(page, "Withdraw 100 EUR");
  await leave(page);
  await pay(page, "100");
  await isAsked(page, "Withdraw 100 EUR");
  await photograph(page, "new-one");
  await leave(page);
  thaw();
  await paidAsTold(page, client);
});

test("an order that is entered again after a switch of market is queried", async (context) => {
  await quote(context);
  const { page, client } = await customer(context);
  await place(page, "buy", "0.01", "70000");
  await shows(page, "dialog", "Check the price");
  const thaw = net.freeze(context, EUR);
  await answer(page, "Buy anyway");
  await notice(page, /Sending|may have run/);
  for (const name of ["GOLD/EUR", market]) await page.selectOption("#market", name);
  await write(page, "buy", "0.01", "60010");
  await page.click("#submit");
  await isAsked(page, "Buy 0.010 BTC at 70,000");
  await leave(page);
  thaw();
  const end = await page.locator(".notice:is(.done, .failed)", { hasText: "70,000" }).innerText();
  assert.equal((await client.fetchOrders({ market })).orders.length, /never ran|Nothing was sent/i.test(end) ? 0 : 1, end);
});

test("of two tabs that were opened in an outage and can sign nothing yet, the second asks", async (context) => {
  const { page, client } = await customer(context);
  const thaw = net.freeze(context, EUR);
  await page.reload();
  const other = await another(page);
  // The first gives up after some seconds, so little is left to do once it is confirmed.
  await pay(other, "100", { confirms: false });
  await shows(other, "dialog", "Withdraw 100 EUR?");
  await pay(page, "100");
  await notice(page, "Withdraw 100 EUR");
  await answer(other, "Confirm");
  await isAsked(other, "Withdraw 100 EUR");
  await leave(other);
  thaw();
  await paidAsTold(page, client);
});

test("an order that still waits for the book is known to other tabs, which tell its end if its own is closed", async (context) => {
  const { page, client } = await customer(context);
  const other = await another(page);
  const thaw = net.freeze(context, BTC);
  await place(other, "buy", "0.1", "50000");
  await notice(page, "Buy 0.1 BTC at 50,000");
  await write(page, "buy", "0.1", "50000");
  await page.click("#submit");
  await isAsked(page, "Buy 0.1 BTC at 50,000");
  await leave(page);
  await other.close();
  await notice(page, "closed before it was signed. Nothing was sent.");
  thaw();
  assert.deepEqual((await client.fetchOrders({ market })).orders, []);
});

test("an order that follows a prompt answer is not queried", async (context) => {
  await quote(context);
  const { page } = await customer(context);
  for (const [amount, price] of [["0.011", "60010"], ["0.012", "59000"], ["0.013"], ["0.014", "59000"], ["0.015", "60010"]]) {
    await write(page, "buy", amount, price);
    if (!price) await shows(page, "#preview", "Worst price");
    const pressedAt = Date.now();
    await page.click("#submit");
    await page.locator(".notice.done", { hasText: `Buy ${amount}` }).or(page.locator("dialog[open]")).waitFor();
    assert.deepEqual(await page.locator("dialog[open]").allInnerTexts(), []);
    // Only after a late answer may the page ask.
    if (Date.now() - pressedAt >= 3000) await acknowledge(page);
    await page.locator("#submit[aria-disabled=false]").waitFor();
  }
});

for (const where of ["its own", "another"]) {
  test(`a cancel-all in ${where} tab ends an order that still waits for the book`, async (context) => {
    const { page, client } = await customer(context);
    const other = where === "another" ? await another(page) : page;
    await write(page, "buy", "0.1", "50000");
    await press(other, "Cancel all", "#open");
    const thaw = net.freeze(context, BTC);
    await page.evaluate(() => document.querySelector("#ticket").requestSubmit());
    await notice(other, "Buy 0.1 BTC at 50,000");
    await press(other, "Cancel all", "dialog");
    await notice(other, "Cancel all orders");
    thaw();
    await shows(page, "#problem", "cancelled all orders before it was signed. Nothing was sent.");
    assert.deepEqual((await client.fetchOrders({ market })).orders, []);
  });
}

test("a form does not say that nothing was sent while it sends", async (context) => {
  const { page, client } = await customer(context);
  await pay(page, "100", { confirms: false });
  await shows(page, "dialog", "Withdraw 100 EUR?");
  await answer(page, "Back");
  await shows(page, "dialog", "Nothing was sent");
  const thaw = net.freeze(context, EUR);
  await answer(page, "Review");
  await shows(page, "dialog", "Withdraw 100 EUR?");
  assert.equal(await page.getByText("Nothing was sent").count(), 0);
  await answer(page, "Confirm");
  await notice(page, /Sending|may have run/);
  await page.locator("dialog").first().waitFor({ state: "detached" });
  thaw();
  await paidAsTold(page, client);
});

test("a payment whose answer was lost has one notice in all tabs, in the words that it was sent with", async (context) => {
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  const other = await another(page);
  await loseAnswer(page, client, link, "rent");
  await other.reload();
  await notice(other, "It may have run");
  link.mend();
  for (const each of [other, page]) assert.match(await paidAsTold(each, client), /^Withdraw 100 EUR, reference rent\s+It went through/);
  await page.reload();
  await paidAsTold(page, client);
  await press(other, "Dismiss");
  await page.locator(".notice").waitFor({ state: "detached" });
});

test("what release 0.7.0 has left is taken over, and a payment whose answer can no longer be had is asked about", async (context) => {
  const { page, client } = await customer(context);
  const [{ id: network }, paid] = [await client.fetchNetwork(), await client.withdraw({ asset: "EUR", amount: "7" })];
  const lost = { title: "Withdraw 100 EUR", tone: "failed", isLate: true, text: "It may have run, but its answer can no longer be had. See your statement." };
  const sent = { id: paid.id, kind: "transfer", account: client.account, clientId: null, text: "send 7.00 EUR", signedAt: 1 };
  const left = [[`notice.${network}.${client.account}.1`, lost], [`harbourline.sent.${network}.${paid.id}`, sent]];
  await page.evaluate((pairs) => pairs.forEach(([key, value]) => localStorage.setItem(key, JSON.stringify(value))), left);
  await page.reload();
  await notice(page, /Earlier: send 7.00 EUR\s*It went through/);
  await page.locator(".notice.done [aria-label=Dismiss]").click();
  await pay(page, "100");
  await isAsked(page, "can no longer be had");
  await answer(page, "Send it too");
  await until("it is paid", async () => (await euros(client)) === "99893.00");
});

test("a failure is told though the key was locked meanwhile, and a refusal outlasts the preview", async (context) => {
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  link.cut.down = true;
  await page.reload();
  await write(page, "buy", "0.1");
  await page.click("#submit");
  await shows(page, "#problem", "Nothing was sent");
  await pay(page, "100");
  await notice(page, "Withdraw 100 EUR");
  await page.click("#account");
  await answer(page, "Lock");
  await notice(page, /Withdraw 100 EUR, from .*Nothing was sent/i);
  assert.match(await page.innerText("#problem"), /Nothing was sent/);
  assert.equal(await euros(client), "100000.00");
});

test("Review refuses a payment that could not be made", async (context) => {
  const { page, client } = await customer(context);
  const to = (await quote(context)).account;
  const mistyped = to.replace(/\d/, (digit) => String((Number(digit) + 1) % 10));
  const slips = [["abc", to, "not a plain number"], ["0.001", to, "2 decimal places"], ["100001", to, "Only 100,000.00 EUR"], ["1", mistyped, /checksum|mistyped|account/i], ["1", mistyped.toLowerCase(), /checksum|mistyped|capital/i]];
  for (const [amount, payee, why] of slips) {
    await pay(page, amount, { to: payee, confirms: false });
    await shows(page, "dialog [role=alert]", why);
    assert.equal(await page.locator("dialog").count(), 1);
    await leave(page);
  }
  await pay(page, "100", { to });
  await until("it is paid", async () => (await euros(client)) === "99900.00");
  await tab(page, "Statement");
  await shows(page, "#statement tbody", `${to.slice(0, 6)}…${to.slice(-4)}`);
});
