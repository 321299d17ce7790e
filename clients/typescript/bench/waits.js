// Times a taker's wait from Rust, Node and Chromium in turns, their rates, and the page's load on a 10 Mbit link.
// HARBOURLINE names the program, CALLS the Rust client's example `calls`, and CHROMIUM the browser.
// Usage: node bench/waits.js [FLAG OF DEV...]

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { connect, folderStore, signerOf } from "../src/node.js";
import { DESKTOP, launch, publish } from "../test/browser.js";
import { Dev } from "../test/networks.js";

const [ROUNDS, ROUND_MS, LOADS] = [5, 2000, 5];
const LINK = { offline: false, latency: 40, downloadThroughput: 10e6 / 8, uploadThroughput: 10e6 / 8 };

const ends = [];
const context = { after: (end) => ends.push(end) };
const [net, browser] = await Promise.all([Dev.start(["--private-accounts", ...process.argv.slice(2)].join(" ")), launch()]);
const [brokers, secret] = [[net.urls[4], net.urls[1]], net.secret("bob")];
const order = { market: "GOLD/EUR", side: "buy", amount: "0.01", price: "1", timeInForce: "ioc" };
const options = { genesis: net.genesis, brokers };

/** Gives each wait, with so many orders under way at once. */
async function repeat(client, order, atOnce, ms) {
  const [end, waits] = [performance.now() + ms, []];
  const lane = async () => {
    for (let began = performance.now(); began < end; began = performance.now()) {
      if ((await client.createOrder(order)).status !== "filled") throw new Error("an order did not fill");
      waits.push(performance.now() - began);
    }
  };
  await Promise.all(Array.from({ length: atOnce }, lane));
  return waits;
}

const alice = await connect({ ...options, signer: await signerOf(net.secret("alice")) });
const bob = await connect({ ...options, signer: await signerOf(secret), store: folderStore(`${net.dir}/store`) });
const rust = spawn(process.env.CALLS, ["genesis.json", "net/setup/bob.key"], { cwd: net.dir, stdio: ["pipe", "pipe", "inherit"] });
const lines = createInterface({ input: rust.stdout });

const site = await publish(context, net.genesis, { brokers });
const page = await browser.newPage();
await page.route("**/src/*.js", (route) => route.fulfill({ path: `src/${route.request().url().split("/").at(-1)}` }));
await page.route("**/core/core.js", (route) => route.fulfill({ contentType: "text/javascript", body: readFileSync("core/core.js") }));
await page.goto(`${site}config.json`);
await page.evaluate(async ([options, secret]) => {
  const { connect, signerOf } = await import("/src/index.js");
  globalThis.client = await connect({ ...options, signer: await signerOf(secret) });
}, [options, secret]);

const ways = {
  Rust: async (atOnce, ms) => (rust.stdin.write(`repeat ${atOnce} ${ms} ${order.market} ${order.amount} ${order.price}\n`), JSON.parse((await once(lines, "line"))[0])),
  Node: (atOnce, ms) => repeat(bob, order, atOnce, ms),
  Chromium: (atOnce, ms) => page.evaluate(`(${repeat})(client, ${JSON.stringify(order)}, ${atOnce}, ${ms})`),
};
const at = (values, share) => values.toSorted((a, b) => a - b)[Math.floor(share * (values.length - 1))].toFixed(1);

async function turns(atOnce, rounds) {
  const waits = Object.fromEntries(Object.keys(ways).map((name) => [name, []]));
  for (let round = 0; round <= rounds; round++) {
    for (const [name, run] of Object.entries(ways)) {
      await alice.createOrder({ ...order, side: "sell", amount: "500", timeInForce: "gtc" });
      const some = await run(atOnce, ROUND_MS);
      if (round > 0) waits[name].push(...some);
      await alice.cancelAllOrders();
      const { free } = (await bob.fetchBalance()).assets.GOLD;
      if (Number(free) > 0) await bob.transfer({ asset: "GOLD", amount: free, to: alice.account });
    }
  }
  for (const [name, all] of Object.entries(waits)) {
    console.log(`${atOnce} at once, ${name}: p50 ${at(all, 0.5)} p99 ${at(all, 0.99)} ms, ${((1000 * all.length) / rounds / ROUND_MS).toFixed(0)} a second`);
  }
}

await turns(1, ROUNDS);
await turns(64, 2);
await turns(512, 2);

for (const encoding of ["br", "gzip"]) {
  const [url, times] = [await publish(context, net.genesis, { brokers }, encoding), []];
  for (let load = 0; load < LOADS; load++) {
    const profile = await browser.newContext(DESKTOP);
    const tab = await profile.newPage();
    const tools = await profile.newCDPSession(tab);
    await tools.send("Network.enable");
    await tools.send("Network.emulateNetworkConditions", LINK);
    await tab.goto(url, { waitUntil: "commit" });
    const isUsable = () => document.getElementById("connection")?.textContent === "Live" && !document.getElementById("submit").disabled && performance.now();
    times.push(await (await tab.waitForFunction(isUsable)).jsonValue());
    await profile.close();
  }
  console.log(`first load with ${encoding}: ${times.map((it) => it.toFixed(0)).join(" ")} ms`);
}

[alice.close, bob.close, () => rust.kill(), ...ends].forEach((end) => end());
await Promise.all([browser.close(), net.close()]);
