// Times another trader's orders at the same broker while one ioc takes COUNT offers, on a fresh `harbourline dev`,
// whose funds allow 300,000.
// Usage: node crates/api/bench/ioc.mjs URL COUNT

import { setTimeout as sleep } from "node:timers/promises";
import { agent, call, order, percentiles, signed, together, traders } from "./broker.mjs";

const count = Number(process.argv[3]);
const quietly = async (/** @type {object} */ body) => call("/v1/requests?evidence=false", body, false);

for (const from of [1, 2]) await quietly(await signed(from, [{ type: "transfer", to: traders[0].account, amount: "100" }], "BTC"));
let rested = 0;
await together(8, async () => {
  while ((rested += 250) <= count) await quietly(await signed(0, Array(250).fill(order("sell", 100))));
});

const ioc = await signed(1, [order("buy", 100, { tif: "ioc", size: String(count / 1000) })]);
const [started, waits] = [performance.now(), []];
let ended;
call("/v1/requests?wait_ms=30000", ioc, false).then((status) => (ended = `${status} after ${Math.round(performance.now() - started)} ms`));
while (!ended) {
  const asked = performance.now();
  await quietly(await signed(2, [order("sell", 2000, { market: "GOLD/EUR", size: "0.01" })]));
  waits.push(performance.now() - asked);
  await sleep(10);
}
console.log(`ioc: ${ended}; ${waits.length} other orders: ${percentiles(waits)}`);
agent.destroy();
