// Times orders over HTTP, alone and beside other callers, on a running `harbourline dev`.
// Usage: node crates/api/bench/load.mjs URL

import { agent, call, order, percentiles, signed, together, traders } from "./broker.mjs";

/**
 * Orders that cross about half the time, signed in advance.
 * @param {number} count
 */
async function signedOrders(count) {
  const orders = [];
  for (let n = 0; n < count; n++) {
    orders.push(await signed(n % 2, [order(n % 2 ? "buy" : "sell", 59950 + 10 * ((n * 7) % 11))]));
  }
  return orders;
}

/** @type {(name: string, count: number, callers: number, beside?: {callers: number, path: string}) => Promise<void>} */
async function measure(name, count, callers, beside) {
  const [orders, waits, tally] = [await signedOrders(count), [], {}];
  const note = (/** @type {string} */ what) => (tally[what] = (tally[what] ?? 0) + 1);
  const started = performance.now();
  const others = together(beside?.callers ?? 0, async () => {
    while (waits.length < count) note(`beside ${await call(beside.path, undefined, false)}`);
  });
  await together(callers, async () => {
    for (let body = orders.pop(); body; body = orders.pop()) {
      const sent = performance.now();
      const { answers, error } = await call("/v1/requests", body);
      waits.push(performance.now() - sent);
      note((error ?? answers[0].error)?.code ?? answers[0].record.type);
    }
  });
  const rate = Math.round((1000 * count) / (performance.now() - started));
  await others;
  console.log(`${name}: ${rate} orders/s, ${percentiles(waits)}`, JSON.stringify(tally));
}

await measure("1 caller", 300, 1);
await measure("256 callers", 20_000, 256);
for (const path of [
  "/v1/commits?asset=BTC&limit=1000",
  `/v1/accounts/${traders[0].account}/fills?asset=BTC&limit=200`,
  "/v1/candles?market=BTC/EUR",
]) {
  await measure(`8 callers beside 32 of ${path.replace(/\w{64}/, "KEY")}`, 80, 8, { callers: 32, path });
}
agent.destroy();
