// A test network, a browser, and customers at a published page. Each test file gets its own.

import { after } from "node:test";
import { importKey, launch, open, publish, shows } from "./browser.js";
import { clientOf, harbourline } from "./installed.js";
import { Dev } from "./networks.js";

export const [net, browser] = await Promise.all([Dev.start("--private-accounts --allow-faults"), launch()]);
after(() => Promise.all([browser.close(), net.close()]));

/** One of each group, which no test freezes or kills. */
const BROKERS = [1, 5, 9].map((peer) => net.urls[peer]);
export const market = "BTC/EUR";
export const notice = (page, text) => shows(page, ".notice", text);
export const rows = (page, id) => page.locator(`#${id} tbody tr`);
export const tradesOf = async (client) => (await client.fetchMyTrades({ market })).trades.length;

/** Alice quotes afresh, 0.1 at each of twenty prices a side around 60,000. */
export async function quote(context) {
  const alice = await clientOf(context, net, net.secret("alice"), { brokers: BROKERS });
  await alice.cancelAllOrders();
  const ladder = (side, step) => Array.from({ length: 20 }, (_, at) => ({ market, side, amount: "0.1", price: String(60_000 + step * (at + 1)) }));
  await alice.createOrders({ orders: [...ladder("sell", 10), ...ladder("buy", -10)] });
  return alice;
}

/** A published page on which a new customer with 1 BTC and 100,000 EUR is unlocked, and that customer's own client. */
export async function customer(context, { brokers = BROKERS, device, config } = {}) {
  const secret = harbourline.newSecret();
  const [bank, client] = await Promise.all([net.secret("carol"), secret].map((it) => clientOf(context, net, it, { brokers: BROKERS })));
  await Promise.all([["BTC", "1"], ["EUR", "100000"]].map(([asset, amount]) => bank.transfer({ asset, amount, to: client.account })));
  const page = await open(context, browser, await publish(context, net.genesis, { brokers, ...config }), device);
  await importKey(page, secret);
  await shows(page, "#available", /100.000.00 EUR/);
  return { page, client, secret };
}

/** Another tab of the same browser. */
export async function another(page) {
  const other = await page.context().newPage();
  await other.goto(page.url());
  await other.locator("#account:enabled").waitFor();
  return other;
}

/** Two members each of the groups of BTC, EUR and GOLD. Freezing them stops that group. */
export const [BTC, EUR, GOLD] = [[2, 3], [6, 7], [10, 11]];
