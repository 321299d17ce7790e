// The page in a real browser: as `harbourline dev` serves it, and as a firm publishes it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DESKTOP, PHONE, acknowledge, answer, open, outboxOf, photograph, place, press, publish, saved, shows, tab, write } from "./browser.js";
import { browser, customer, market, net, notice, quote, rows, tradesOf } from "./desk.js";
import { clientOf } from "./installed.js";
import { relay, until } from "./networks.js";

test("a newcomer trades on the page that dev serves, which needs no WebAssembly", async (context) => {
  const page = await open(context, browser, net.page);
  await place(page, "sell", "0.5", "60000");
  await notice(page, "0.500 went into the book");
  await shows(page, "#asks", "60,000");
  await page.click("#account");
  await press(page, "Bob", "dialog");
  await shows(page, "#open", "No open orders");
  await place(page, "buy", "0.2");
  await notice(page, "Filled 0.200 at 60,000");
  await shows(page, "#tape", "0.200");
  await shows(page, "#day", "12,000.00");
  await press(page, "Verified certificate");
  net.write("fill.json", await saved(page, "Download the certificate", "dialog"));
  assert.match(net.run("verify fill.json"), /0.200 BTC\/EUR at 60000/);
  await press(page, "Close", "dialog");
  await page.selectOption("#market", "GOLD/EUR");
  await page.reload();
  await shows(page, "#submit", "Buy GOLD");
  assert.equal(await page.innerText("#account"), "Bob");
  assert.deepEqual(await page.evaluate(() => performance.getEntriesByType("resource").filter((it) => it.name.endsWith(".wasm"))), []);
  assert.equal((await fetch(`${net.urls[0]}/page/main.js`)).status, 404, "no broker serves the page");
});

test("a key is made, backed up, locked, unlocked and removed, and is never stored as it is", async (context) => {
  const deposits = { EUR: "Pay to <b>our bank</b>." };
  const page = await open(context, browser, await publish(context, net.genesis, { name: "<i>Firm</i>", brokers: net.urls.slice(1, 3), deposits }));
  await press(page, "Get started");
  await press(page, "Make a new key", "dialog");
  for (const label of ["Passphrase", "Once more"]) await page.getByLabel(label, { exact: true }).fill("a long passphrase");
  await press(page, "Use this key", "dialog");
  await shows(page, "dialog", "Download the backup first");
  const backup = await saved(page, "Download the backup", "dialog");
  await photograph(page, "new-key");
  await press(page, "Use this key", "dialog");
  await tab(page, "Funds");
  await press(page, "Deposit", "#funds tr:has-text('EUR')");
  await shows(page, "dialog", deposits.EUR);
  const account = await page.innerText("dialog code");
  assert.match(account, /[A-F]/);
  await press(page, "Close", "dialog");
  net.run(`deposit EUR 250 ${account} --key net/setup/carol.key`);
  await shows(page, "#available", "250.00 EUR");
  net.write("backup.key", backup);
  assert.match(net.run("balances --key backup.key"), /EUR +250.00/);
  assert.ok(!(await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]))).includes(backup.trim()));
  assert.equal(await page.innerText("#brand"), "<i>Firm</i>");

  await page.reload();
  await press(page, "Unlock");
  await page.getByLabel("Passphrase").fill("another passphrase");
  await press(page, "Unlock", "dialog");
  await shows(page, "dialog", "not this key's passphrase");
  await page.getByLabel("Passphrase").fill("a long passphrase");
  await page.getByLabel("Stay unlocked").check();
  await press(page, "Unlock", "dialog");
  await press(page, "Withdraw", "#funds tr:has-text('EUR')");
  await page.getByLabel("Amount", { exact: true }).last().fill("50");
  await page.getByLabel("Reference").fill("=IBAN <b>1</b>");
  await press(page, "Review", "dialog");
  await answer(page, "Confirm");
  await shows(page, "#available", "200.00 EUR");
  await tab(page, "Statement");
  await shows(page, "#statement", "=IBAN <b>1</b>");
  await photograph(page, "statement");
  net.write("statement.csv", await saved(page, "Download CSV"));
  net.run("verify statement.csv");

  const other = await page.context().newPage();
  await other.goto(page.url());
  await shows(other, "#available", "200.00 EUR");
  await page.click("#account");
  await press(page, "Back up", "dialog");
  await page.getByLabel("Passphrase").fill("a long passphrase");
  assert.equal(await saved(page, "Download", "dialog"), backup);
  await page.click("#account");
  await press(page, "Lock", "dialog");
  await shows(other, "#account", "Unlock");
  await page.reload();
  await press(page, "Unlock");
  await press(page, "Remove from this browser", "dialog");
  await page.getByLabel("I have its backup").check();
  await press(page, "Remove", "dialog");
  await shows(page, "#account", "Get started");
});

test("a mistyped price is queried, a double click acts once, and a post-only order never takes", async (context) => {
  await quote(context);
  const { page, client } = await customer(context);
  await place(page, "sell", "1", "600");
  await shows(page, "dialog", "600 is 99.0% below the best bid, 59,990");
  await press(page, "Back", "dialog");
  await place(page, "sell", "0.0001", "60000");
  await shows(page, "#preview", "not a multiple of 0.001 BTC");
  await write(page, "buy", "0.01", "60010");
  await page.selectOption("#lasting", "post_only");
  await shows(page, "#preview", "as post-only it would be refused");
  await page.click("#submit");
  await page.locator(".notice:not(.waiting)").waitFor();
  assert.equal(await tradesOf(client), 0);
  await acknowledge(page);
  await write(page, "buy", "0.01", "60010");
  await page.selectOption("#lasting", "gtc");
  await page.dblclick("#submit", { delay: 60 });
  await notice(page, "Filled 0.010");
  assert.deepEqual([await tradesOf(client), await page.inputValue("#amount")], [1, ""]);
});

test("where a comma marks decimals, a point that may mark thousands is refused", async (context) => {
  await quote(context);
  const { page, client } = await customer(context, { device: { ...DESKTOP, locale: "de-DE" } });
  await place(page, "buy", "0,5", "50.000");
  await shows(page, "#preview", "write 50000 or 50,000");
  await place(page, "buy", "0,5", "1.000,50");
  await shows(page, "#problem", "write it like 1000,50");
  assert.deepEqual((await client.fetchOpenOrders()).orders, []);
  await place(page, "sell", "1,000", "70000");
  await rows(page, "open").waitFor();
  await acknowledge(page);
  // What the page fills in itself is never in doubt.
  await press(page, "Edit", "#open");
  await page.locator("dialog").getByLabel("Price").fill("71000");
  await press(page, "Change the order", "dialog");
  await until("it has moved", async () => (await client.fetchOpenOrders()).orders[0]?.price === "71000");
  assert.equal((await client.fetchOpenOrders()).orders[0].amount, "1.000");
  await client.cancelAllOrders();
});

/** Takes a buy at 70,000 as far as the page's question about that price. Nothing more is read before it is signed. */
async function askedAbout(page, amount) {
  await place(page, "buy", amount, "70000");
  await shows(page, "dialog", "Check the price");
  return () => answer(page, "Buy anyway");
}

test("after a lost answer and a reload the page says what became of the order, and asks before another", async (context) => {
  await quote(context);
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  await place(page, "buy", "0.01", "60010");
  await notice(page, "Filled 0.010");
  let goOn = await askedAbout(page, "0.02");
  link.cut.down = true;
  await goOn();
  await until("it has run", async () => (await tradesOf(client)) === 2);
  await page.reload();
  await notice(page, /Buy 0.020 BTC at 70,000.*It may have run/);
  link.mend();
  await notice(page, "Filled 0.020 at 60,010");
  await page.reload();
  await notice(page, "Filled 0.020 at 60,010");
  await write(page, "buy", "0.02", "60010");
  await page.click("#submit");
  await shows(page, "dialog", "Filled 0.020");
  await press(page, "Back", "dialog");

  goOn = await askedAbout(page, "0.03");
  link.cut.up = true;
  await goOn();
  await until("it is signed", async () => (await outboxOf(page)).some((it) => it.title.includes("Buy 0.030") && it.ids.length > 0));
  await page.reload();
  link.mend();
  await notice(page, /Buy 0.030.*It never ran/);
  assert.equal(await tradesOf(client), 2);
});

test("a fill in an outage gets its notice afterwards", async (context) => {
  const alice = await quote(context);
  const link = await relay(context, net.urls[1]);
  const { page } = await customer(context, { brokers: [link.url] });
  await place(page, "buy", "0.01", "60000");
  await notice(page, "went into the book");
  // This stream begins later than the page's, and so fails no sooner.
  const stream = (await clientOf(context, net, net.secret("bob"), { brokers: [link.url] })).watchMyTrades({ market });
  await stream.ready;
  link.cut.down = true;
  await alice.createOrder({ market, side: "sell", amount: "0.01", price: "60000" });
  await assert.rejects(stream.next(), { code: "unavailable" });
  link.mend();
  await notice(page, "You bought 0.010 BTC at 60,000");
});

test("while a group is down the page says so, cancels elsewhere, and follows an order to its end", async (context) => {
  await quote(context);
  const { page, client } = await customer(context, { brokers: net.urls.slice(1, 4) });
  await place(page, "buy", "0.01", "50000");
  await notice(page, "went into the book");
  await client.createOrder({ market: "GOLD/BTC", side: "buy", amount: "1", price: "0.001" });
  await shows(page, "#open", "GOLD/BTC");
  const goOn = await askedAbout(page, "0.02");
  const thaw = net.freeze(context, [6, 7]);
  await goOn();
  await notice(page, "It may have run, or may yet");
  await shows(page, "#connection", "Not current");
  await press(page, /^Cancel buy 1/);
  await notice(page, "Cancelled.");
  await shows(page, "#open", "The orders that give EUR cannot be read just now");
  await tab(page, "Network");
  await shows(page, "#network tr:has-text('EUR')", "Out of reach");
  await photograph(page, "group-down");
  thaw();
  const end = await page.locator(".notice:is(.done, .failed)", { hasText: "Buy 0.020" }).locator("span").innerText();
  context.diagnostic(end);
  const placed = async () => (await client.fetchOrders({ market })).orders.filter((it) => it.amount === "0.020");
  const [order, ...others] = await placed();
  assert.deepEqual(others, []);
  // The ledger decides which wordings are true. An order that rested across the book is then matched.
  const first = order ? (await client.resolve({ id: order.id })).status : "never";
  const rested = "0.020 went into the book.";
  const truths = {
    never: ["It never ran, and now never can. Nothing changed."],
    filled: ["Filled 0.020 at 60,010."],
    resting: order?.status === "filled" ? [rested, `${rested} It has since filled.`] : [rested],
  };
  assert.ok(truths[first].includes(end), `${end} But its answer is ${first}, and it is now ${order?.status}.`);
  if (order) await until("it has filled", async () => (await placed())[0].status === "filled");
  assert.equal(await tradesOf(client), order ? 1 : 0);
  await shows(page, "#connection", "Live");
});

test("a market order keeps to the worst price that was shown, though the book moves during a question", async (context) => {
  const alice = await quote(context);
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  await place(page, "buy", "0.01", "60010");
  await notice(page, "Filled 0.010");
  const goOn = await askedAbout(page, "0.02");
  link.cut.down = true;
  await goOn();
  await until("it has run", async () => (await tradesOf(client)) === 2);
  await page.reload();
  link.mend();
  await notice(page, "Filled 0.020");
  await write(page, "buy", "0.05");
  await shows(page, "#preview", /Worst price\s*60,610/);
  await page.click("#submit");
  await shows(page, "dialog", "Is this a new one?");
  await alice.cancelAllOrders();
  await alice.createOrder({ market, side: "sell", amount: "0.1", price: "90000" });
  await shows(page, "#preview", /Worst price\s*90,900/);
  await press(page, "Send it too", "dialog");
  assert.match(await page.locator(".notice:not(.waiting)", { hasText: "at market" }).innerText(), /Nothing traded/);
  assert.equal(await tradesOf(client), 2);
});

test("a market order is not priced from a book that has fallen behind", async (context) => {
  const alice = await clientOf(context, net, net.secret("alice"), { brokers: net.urls.slice(1, 4) });
  await alice.cancelAllOrders();
  await alice.createOrder({ market, side: "buy", amount: "0.1", price: "60000" });
  const link = await relay(context, net.urls[1]);
  const { page, client } = await customer(context, { brokers: [link.url] });
  await write(page, "sell", "0.05");
  await shows(page, "#preview", /Worst price\s*59,400/);
  link.cut.down = true;
  await alice.createOrder({ market, side: "buy", amount: "0.01", price: "80000" });
  await page.click("#submit");
  link.mend();
  await notice(page, "at 80,000");
  assert.equal(await tradesOf(client), 1);
  await alice.cancelAllOrders();
});

test("Back stops an edit that still waits for the book", async (context) => {
  const { page, client } = await customer(context);
  const { id } = await client.createOrder({ market: "GOLD/EUR", side: "buy", amount: "1", price: "1900" });
  await press(page, "Edit", "#open");
  await page.locator("dialog").getByLabel("Price").fill("1950");
  const thaw = net.freeze(context, [10, 11]);
  await press(page, "Change the order", "dialog");
  await notice(page, "Change to");
  await press(page, "Back", "dialog");
  thaw();
  await client.fetchOrderBook({ market: "GOLD/EUR" });
  await until("the edit has left the outbox", async () => (await page.locator(".notice").count()) === 0);
  assert.deepEqual((await client.fetchOpenOrders()).orders.map((it) => it.id), [id]);
  await client.cancelAllOrders();
});

test("on a phone everything fits, and an order is placed and cancelled", async (context) => {
  await quote(context);
  const { page } = await customer(context, { device: PHONE });
  await page.locator("#bids button").nth(2).tap();
  await page.fill("#amount", "0.05");
  await shows(page, "#preview", "2,998.50 EUR");
  await photograph(page, "phone-trade");
  await page.tap("#submit");
  const cancel = page.getByRole("button", { name: "Cancel buy 0.050" });
  assert.ok((await cancel.boundingBox()).height >= 40);
  for (const view of ["Chart", "Account", "Trade"]) {
    await press(page, view, "#views");
    await photograph(page, `phone-${view.toLowerCase()}-view`);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  }
  net.run("cancel-all --key net/setup/alice.key");
  net.run("sell BTC/EUR 0.02 59970 --key net/setup/bob.key");
  await notice(page, "You bought 0.020 BTC at 59,970 EUR");
  await acknowledge(page);
  await cancel.tap();
  await notice(page, "Cancelled. 0.020 had filled.");
});

test("a customer trades, edits and cancels on a published page, while its broker is killed", async (context) => {
  const alice = await quote(context);
  const fee = { to: alice.account, ppm: 2000 };
  const { page, client } = await customer(context, { brokers: [net.urls[0], net.urls[5], net.urls[10]], config: { fee } });
  await shows(page, "#asks button:nth-child(3)", /60,030\s*0.100\s*0.300/);
  await write(page, "buy", "0.15");
  await shows(page, "#preview", /0.150 at 60,013.333.*9,002.00 EUR.*Fee \(0.2%\)18.00 EUR/);
  await page.click("#submit");
  await notice(page, "Filled 0.150 at 60,013.333, for a fee of 18.00 EUR");

  net.signal([0], "SIGKILL");
  await write(page, "buy", "0.01");
  await shows(page, "#preview", "0.010 at 60,020");
  await page.selectOption("#amount-unit", "cost");
  assert.equal(await page.inputValue("#amount"), "607.41");
  await page.fill("#amount", "1000");
  await shows(page, "#preview", "0.016 at 60,020");
  await acknowledge(page);
  await page.click("#submit");
  await notice(page, "Filled 0.016 at 60,020");
  await write(page, "sell", "", "61000");
  await shows(page, "#available", "1.16600000 BTC");
  await press(page, "Max");
  await until("max leaves only the fee", async () => (await page.inputValue("#amount")) === "1.164");
  await acknowledge(page);
  await page.click("#submit");
  await notice(page, "1.164 went into the book");
  for (const [label, value, outcome] of [["Amount", "0.5", "Its size is now 0.500"], ["Price", "60500", "0.500 went into the book"]]) {
    await acknowledge(page);
    await press(page, "Edit", "#open");
    await page.locator("dialog").getByLabel(label).fill(value);
    await press(page, "Change the order", "dialog");
    await notice(page, outcome);
    await shows(page, "#open tbody", label === "Price" ? "60,500" : "0.500");
  }
  for (const price of ["59000", "58000"]) {
    await place(page, "buy", "0.1", price);
    await notice(page, new RegExp(`at ${price.slice(0, 2)},000 EUR.*went into the book`));
  }
  await shows(page, "#open-count", "(3)");
  await shows(page, "#asks .own", "60,500");
  await photograph(page, "desktop");
  await press(page, /^Cancel buy 0.100 BTC\/EUR at 58,000/);
  await shows(page, "#open-count", "(2)");
  await press(page, "Cancel all");
  await press(page, "Cancel all", "dialog");
  await notice(page, "Cancelled 2.");
  await shows(page, "#open", "No open orders");

  await tab(page, "Order history");
  await until("history has all six", async () => (await rows(page, "history").count()) === 6);
  assert.deepEqual(await page.locator("#history [data-label=Status]").allInnerTexts(), ["Cancelled", "Cancelled", "Cancelled", "Edited", "Filled", "Filled"]);
  await photograph(page, "history");
  await tab(page, "My trades");
  await until("three trades are listed", async () => (await rows(page, "trades").count()) === 3);
  await press(page, "Certificate", "#trades");
  await shows(page, "dialog", /Verified.*You/);
  await photograph(page, "certificate");
  assert.deepEqual([await tradesOf(client), (await client.fetchOpenOrders()).orders], [3, []]);
});

test("an open page follows a market to its successor and shows its halt, and takes no order once its program has stopped", async (context) => {
  const page = await open(context, browser, `${net.page}/?market=GOLD/EUR`);
  net.decide("open GOLD/EUR --size-step 0.5 --price-step 2", [4, 5, 6, 8, 9, 10]);
  net.decide("halt GOLD/EUR", [8, 9, 10]);
  await shows(page, "#submit", "This market is halted");
  net.decide("resume GOLD/EUR", [8, 9, 10]);
  await page.locator("#submit:enabled").waitFor();
  await place(page, "sell", "0.5", "2002");
  await notice(page, "0.5 went into the book");
  net.process.kill();
  await shows(page, "#fault", "does not answer");
  assert.ok(await page.locator("#submit").isDisabled());
});
