// The page's key, when another tab changes it and when it is not what it should be.

import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, importKey, open, photograph, press, publish, saved, shows, tab } from "./browser.js";
import { GOLD, another, browser, customer, net } from "./desk.js";
import { clientOf, harbourline } from "./installed.js";

const short = (account) => `${account.slice(0, 6)}…${account.slice(-4)}`;
const visit = async (context) => open(context, browser, await publish(context, net.genesis, { brokers: net.urls.slice(1, 4) }));

async function removeKey(page) {
  await page.click("#account");
  await answer(page, "Remove from this browser");
  await page.getByLabel("I have its backup").check();
  await answer(page, "Remove");
  await shows(page, "#account", "Get started");
}

async function enterKey(page, secret, owner = "") {
  await page.click("#account");
  await answer(page, "Import a key");
  await page.getByLabel("Secret key").fill(secret);
  await page.getByLabel("Acts for").fill(owner);
  for (const label of ["Passphrase", "Once more"]) await page.getByLabel(label, { exact: true }).fill("a long passphrase");
  await answer(page, "Use this key");
}

test("no dialog outlasts the key that it was opened for", async (context) => {
  const { page, client } = await customer(context);
  const [depositing, removing] = [await another(page), await another(page)];
  await tab(depositing, "Funds");
  await press(depositing, "Deposit", "#funds tr:has-text('EUR')");
  await shows(depositing, "dialog", client.account);
  await removing.click("#account");
  await answer(removing, "Remove from this browser");
  await shows(removing, "dialog", `Remove the key ${short(client.account)}`);
  await photograph(removing, "remove-key");
  await removeKey(page);
  for (const each of [depositing, removing]) await each.locator("dialog").waitFor({ state: "detached" });
});

test("a tab that has missed a change of key can neither unlock the old one nor remove the new", async (context) => {
  const [page, secrets] = [await visit(context), [harbourline.newSecret(), harbourline.newSecret()]];
  const second = await clientOf(context, net, secrets[1]);
  await importKey(page, secrets[0], { stays: false });
  const [unlocking, removing] = [await page.context().newPage(), await page.context().newPage()];
  for (const each of [unlocking, removing]) {
    // As a tab that the browser has put to sleep, it hears nothing from the others.
    await each.addInitScript(() => {
      addEventListener("storage", (event) => event.stopImmediatePropagation());
      Object.defineProperty(BroadcastChannel.prototype, "onmessage", { set() {} });
    });
    await each.goto(page.url());
    await press(each, "Unlock");
  }
  await answer(removing, "Remove from this browser");
  await removing.getByLabel("I have its backup").check();
  await unlocking.getByLabel("Passphrase").fill("a long passphrase");
  await unlocking.getByLabel("Stay unlocked").check();
  await removeKey(page);
  await importKey(page, secrets[1]);
  for (const [each, button] of [[unlocking, "Unlock"], [removing, "Remove"]]) {
    await answer(each, button);
    await shows(each, "dialog", "has been removed from this browser");
  }
  await page.reload();
  await shows(page, "#account", short(second.account));
});

test("a pair that stayed unlocked is not used for another key", async (context) => {
  const page = await visit(context);
  await importKey(page, harbourline.newSecret(), { stays: false });
  const first = await page.evaluate(() => localStorage.getItem("key"));
  await removeKey(page);
  await importKey(page, harbourline.newSecret());
  await page.evaluate((kept) => localStorage.setItem("key", kept), first);
  await page.reload();
  assert.equal(await page.locator("#account:enabled").innerText(), "Unlock");
});

test("a key that stays unlocked is not shown as locked", async (context) => {
  const page = await open(context, browser, net.page);
  const [secret, other] = [harbourline.newSecret(), await another(page)];
  const name = short((await clientOf(context, net, secret)).account);
  await importKey(page, secret);
  await other.click("#account");
  await answer(other, `Use ${name}`);
  await shows(other, "#account", name);
});

test("an account is not taken for a secret key, nor a key for granted when it is not", async (context) => {
  const [page, alice] = [await visit(context), await clientOf(context, net, net.secret("alice"))];
  for (const [secret, owner, why] of [[alice.account, "", "is an account"], [harbourline.newSecret(), alice.account, "has granted this key nothing"]]) {
    await enterKey(page, secret, owner);
    await shows(page, "dialog [role=alert]", why);
    assert.equal(await page.evaluate(() => localStorage.getItem("key")), null);
    await answer(page, "Back");
  }
});

test("a statement is read at its download, and leaves out only the assets that cannot be read", async (context) => {
  const { client } = await customer(context);
  const [page, secret, bank] = [await visit(context), harbourline.newSecret(), await clientOf(context, net, net.secret("carol"))];
  await client.grantKey({ key: (await clientOf(context, net, secret)).account, assets: ["BTC", "EUR"] });
  await enterKey(page, secret, client.account);
  await shows(page, "#account", short(client.account));
  await tab(page, "Statement");
  await shows(page, "#statement", /GOLD is left out, since this key may not read it.*100,000.00/);
  await photograph(page, "statement-in-part");
  await bank.transfer({ asset: "EUR", amount: "12.34", to: client.account, memo: "just now" });
  const file = await saved(page, "Download CSV");
  assert.match(file, /just now/);
  net.write("part.csv", file);
  net.run("verify part.csv");
});

test("while one group is down the statement has the others, and a cancel of all orders says which may be left", async (context) => {
  const { page, client } = await customer(context);
  await client.createOrder({ market: "BTC/EUR", side: "buy", amount: "0.1", price: "50000" });
  await shows(page, "#open", "50,000");
  net.freeze(context, GOLD);
  await press(page, "Cancel all");
  await press(page, "Cancel all", "dialog");
  await tab(page, "Statement");
  await shows(page, ".notice", "Your orders that give GOLD may still be open. Any that give other assets are cancelled.");
  assert.deepEqual((await client.fetchOpenOrders({ assets: ["EUR"] })).orders, []);
  await shows(page, "#statement", /GOLD is left out, since it is out of reach.*100,000.00/);
});
