// Times one account's stream while 2,816 subscriptions to a book of 1,000 levels start and run, on a fresh
// `harbourline dev`. With `nonces`, each of them asks for a snapshot of its own.
// Usage: node --experimental-websocket crates/api/bench/subscribers.mjs URL [nonces]

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker, isMainThread, parentPort } from "node:worker_threads";
import { agent, call, order, percentiles, signed, together, traders, url } from "./broker.mjs";

/** @type {(requests: object[], hear: (text: string) => void) => Promise<WebSocket>} */
async function subscribe(requests, hear) {
  const socket = new WebSocket(`${url.replace("http", "ws")}/v1/stream`);
  socket.onmessage = (event) => hear(event.data);
  await once(socket, "open");
  requests.forEach((request, id) => socket.send(JSON.stringify({ op: "subscribe", id: String(id), ...request })));
  return socket;
}

/** It has a thread of its own, so that reading its messages delays no timing. */
async function crowd() {
  const tally = {};
  const nonce = () => (process.argv[3] === "nonces" ? randomBytes(16).toString("hex") : undefined);
  const requests = () => Array.from({ length: 256 }, () => ({ channel: "book", market: "BTC/EUR", side: "buy", nonce: nonce() }));
  const count = (/** @type {string} */ text) => {
    const kind = text.match(/"(?:code|type)":"(\w+)"/)[1];
    tally[kind] = (tally[kind] ?? 0) + 1;
  };
  await together(11, () => subscribe(requests(), count));
  await sleep(20_000);
  parentPort.postMessage(tally);
}

async function honestTrader() {
  for (let batch = 0; batch < 4; batch++) {
    await call("/v1/requests", await signed(1, Array.from({ length: 250 }, (_, n) => order("buy", 10 * (1 + 250 * batch + n)))));
  }
  const [sentAt, waits, errors] = [[], [], []];
  await subscribe([{ channel: "account", account: traders[2].account, asset: "EUR" }], (text) => {
    const { records, error } = JSON.parse(text);
    records?.forEach(() => waits.push(performance.now() - sentAt[waits.length]));
    if (error) errors.push(error.code);
  });
  await sleep(500);
  let tally;
  new Worker(import.meta.filename, { argv: process.argv.slice(2) }).on("message", (counted) => (tally = counted));
  while (!tally) {
    const body = await signed(2, [order("buy", 20_000)]);
    sentAt.push(performance.now());
    await Promise.all([call("/v1/requests", body), sleep(100)]);
  }
  console.log(`${waits.length} of ${sentAt.length} updates: ${percentiles(waits)}`, errors, "the crowd got", tally);
  agent.destroy();
  process.exit();
}

await (isMainThread ? honestTrader() : crowd());
