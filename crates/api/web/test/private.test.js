// The page on a network with private accounts, founded as its operators would.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { dir, open, shows } from "./harness.js";

/** A loopback address of this run's own, so that its ports are free. */
const HOST = `127.45.${(process.pid >> 8) & 255}.${process.pid & 255}`;
const SPEC = `name = "private"
asset = [{ symbol = "BTC", decimals = 8 }, { symbol = "EUR", decimals = 2 }]
market = [{ base = "BTC", quote = "EUR", size_step = "0.001", price_step = "10" }]
`;

test("a trader opens its own fill with a pass, and saves a certificate that verifies", async (context) => {
  const cwd = join(dir, "private");
  mkdirSync(cwd);
  const run = (/** @type {string} */ line) => execFileSync(process.env.HARBOURLINE, line.split(" "), { cwd, encoding: "utf8" }).trim();
  const members = ["BTC", "EUR"].flatMap((asset) => [0, 1, 2, 3].map((n) => `${asset}-${n}`));
  members.forEach((name, n) => run(`member new ${name} --firm ${name} --asset ${name.slice(0, 3)} --address ${HOST}:${17500 + n}`));
  const [seller, buyer] = ["seller", "buyer"].map((name) => run(`key new --key ${name}`));
  writeFileSync(join(cwd, "balances.csv"), `account,asset,amount\n${seller},BTC,1\n${buyer},EUR,100000\n`);
  writeFileSync(join(cwd, "spec.toml"), SPEC);
  run(`genesis assemble --spec spec.toml --balances balances.csv ${members.map((name) => `${name}/member.json`).join(" ")}`);
  const peers = members.map((name, n) => {
    run(`member config ${name} --genesis ${join(cwd, "genesis.json")} --http ${HOST}:${17510 + n}`);
    return spawn(process.env.HARBOURLINE, ["node", "--config", `${name}/node.toml`], { cwd, stdio: "ignore" });
  });
  context.after(() => Promise.all(peers.map((peer) => peer.kill() && once(peer, "exit"))));
  for (const n of members.keys()) {
    const isReady = () => fetch(`http://${HOST}:${17510 + n}/ready`).then(({ ok }) => ok, () => false);
    for (let tries = 0; !(await isReady()); tries++) await sleep(100, assert.ok(tries < 600, "the network starts"));
  }
  run("sell BTC/EUR 0.1 60000 --key seller");
  run("buy BTC/EUR 0.1 60000 --tif ioc --key buyer");

  const origin = `http://${HOST}:17510/`;
  const page = await open(context, undefined, { origin });
  await page.locator("#trades a").first().click();
  await shows(page, "#fill", "only they and auditors");
  const { broker } = await (await fetch(`${origin}v1/network`)).json();
  await page.fill("#pass", run(`pass ${broker} --key buyer`));
  await page.press("#pass", "Enter");
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Certificate as JSON").click()]);
  await download.saveAs(join(cwd, "saved.json"));
  assert.match(run("verify saved.json"), /0.100 BTC\/EUR at 60000/);
});
