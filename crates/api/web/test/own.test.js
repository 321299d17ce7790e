// Who serves the page: a broker, which may only show markets, or the trader's own program.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { brokerUrl, call, dir, freeze, open, place, shows } from "./harness.js";

/** Starts `harbourline page` for the test network, with the first member of BTC as its first broker. */
async function servePage(context) {
  const words = ["page", "--port", "0", "--broker", "BTC/0", "--genesis", join(dir, "net/genesis.json")];
  const program = spawn(process.env.HARBOURLINE, words, { stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => program.kill() && once(program, "exit"));
  const [line] = await once(createInterface({ input: program.stdout }), "line");
  return line.match(/http:\/\/[\d.]+:\d+/)[0];
}

const decide = (words, peers) => {
  for (const peer of peers) execFileSync(process.env.HARBOURLINE, ["market", ...words.split(" "), "--config", join(dir, `net/setup/${peer}.toml`)]);
};

test("a broker's page takes no order, and has no code that could", async (context) => {
  const page = await open(context, undefined, { origin: brokerUrl });
  await shows(page, "#watching", "harbourline page");
  assert.ok(await page.locator("#ticket").isHidden());
  for (const name of ["ticket", "signing", "sealing", "keys"]) assert.equal((await fetch(`${brokerUrl}/${name}.js`)).status, 404);
});

test("the trader's own program serves a page that trades, also while its first broker is frozen", async (context) => {
  const page = await open(context, undefined, { origin: await servePage(context) });
  await place(page, 0, "sell", "0.2", "60000");
  await shows(page, "#result", "resting in the book");
  const thaw = freeze(context, [0]);
  await shows(page, ".group", "1 of 4 not answering");
  await place(page, 1, "buy", "0.1", "60000");
  await shows(page, "#messages", "Filled 0.100 at 60000");
  thaw();
  assert.deepEqual((await call("depth?market=BTC/EUR")).asks.levels, [{ price: "60000", size: "0.100" }]);
});

test("no order is sealed while its group certifies no locks", async (context) => {
  const page = await open(context, undefined, { origin: await servePage(context) });
  await shows(page, "#balances", "EUR");
  const posted = [];
  page.on("request", (request) => request.method() === "POST" && posted.push(request.url()));
  // The broker is up, but has only its own word for EUR's locks.
  freeze(context, [6, 7]);
  await place(page, 1, "buy", "0.1", "100");
  await shows(page, "#result", "Nothing was sent");
  assert.deepEqual(posted, []);
});

test("an open page follows a market to its successor, and shows its halt", async (context) => {
  const page = await open(context, undefined, { origin: await servePage(context) });
  await shows(page, "#balances", "EUR");
  decide("open BTC/EUR --size-step 0.5 --price-step 100", [0, 1, 2, 4, 5, 6]);
  decide("halt BTC/EUR", [0, 1, 2]);
  await shows(page, "#market", "BTC/EUR (halted)");
  decide("resume BTC/EUR", [0, 1, 2]);
  await place(page, 0, "sell", "0.5", "60100");
  await shows(page, "#result", "resting in the book");
  assert.deepEqual((await call("depth?market=BTC/EUR")).asks.levels, [{ price: "60100", size: "0.5" }]);
});

test("a reload keeps the market, though another has been listed before it", async (context) => {
  decide("open EUR/GOLD --size-step 1 --price-step 0.0001", [4, 5, 6, 8, 9, 10]);
  const page = await open(context);
  await page.selectOption("#market", { label: "EUR/GOLD" });
  decide("open EUR/BTC --size-step 1 --price-step 0.00001", [0, 1, 2, 4, 5, 6]);
  await shows(page, "#market", "EUR/BTC");
  await page.reload();
  await shows(page, "#size-label", "(");
  assert.equal(await page.locator("#market :checked").textContent(), "EUR/GOLD");
});
