// A browser, and `harbourline dev` for it to show.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before } from "node:test";
import { chromium } from "playwright-core";

/** @import { Page } from "playwright-core" */

export const dir = mkdtempSync(join(tmpdir(), "harbourline-page-"));
/** The trading page, and the first broker's own. */
export let [url, brokerUrl] = ["", ""];
let dev;
let browser;

/** Founds a network, in place of the one that runs. */
export async function found() {
  await stop();
  dev = spawn(process.env.HARBOURLINE, ["dev", "--dir", join(dir, "net")], { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface({ input: dev.stdout })) {
    url = line.match(/http:\/\/\S+/)?.[0];
    if (url) break;
  }
  assert.ok(url, "dev prints its URL");
  brokerUrl = readFileSync(join(dir, "net/http.txt"), "utf8").split("\n")[0];
}

async function stop() {
  if (dev?.kill()) await once(dev, "exit");
}

before(async () => {
  await found();
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
});

after(async () => {
  await browser?.close();
  await stop();
  rmSync(dir, { recursive: true });
});

/** @type {(path: string, body?: object) => Promise<any>} */
export const call = async (path, body) =>
  (await fetch(new URL(`v1/${path}`, brokerUrl), body && { method: "POST", body: JSON.stringify(body) })).json();

/**
 * Runs actions for a demo trader, as another program would.
 * @param {number} trader
 * @param {object[]} actions
 * @param {string} [asset]
 * @param {object} [more] Other fields of the request.
 */
export async function act(trader, actions, asset, more) {
  const { account, seed } = (await call("demo-traders")).traders[trader];
  const key = createPrivateKey({ key: `302e020100300506032b657004220420${seed}`, encoding: "hex", format: "der", type: "pkcs8" });
  const { request, message } = await call("prepare", { owner: account, asset, actions, ...more });
  const { answers } = await call("requests?evidence=false", { request, signature: sign(null, Buffer.from(message, "base64"), key).toString("hex") });
  assert.deepEqual(answers.filter((answer) => (answer.result?.status ?? "refused") === "refused"), []);
  return answers;
}

/**
 * Opens the page, and fails the test on a script error, a breach of the policy or an outside request.
 * @param {import("node:test").TestContext} context
 * @param {(page: Page) => Promise<unknown>} [prepare]
 * @param {{state?: string, origin?: string}} [options] What the page must say before this returns, and where it is.
 */
export async function open(context, prepare, { state = "Live", origin = url } = {}) {
  const page = await (await browser.newContext({ viewport: { width: 1400, height: 1050 } })).newPage();
  const faults = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(origin) || faults.push(request.url()));
  context.after(async () => {
    await page.context().close();
    assert.deepEqual(faults, []);
  });
  await prepare?.(page);
  await page.goto(origin);
  await shows(page, "#connection", state);
  return page;
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
export const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @type {(page: Page, trader: number, side: string, size: string, price: string) => Promise<void>} */
export async function place(page, trader, side, size, price) {
  await page.selectOption("#trader", String(trader));
  await page.fill("#price", price);
  await page.fill("#size", size);
  await page.click(`#${side}`);
  await page.locator("#buy:enabled").waitFor();
}

/**
 * Freezes some of this network's peers until the function that it returns is called, or the test ends.
 * @param {import("node:test").TestContext} context
 * @param {number[]} peers Four to a group, in the order BTC, EUR, GOLD.
 */
export function freeze(context, peers) {
  const tasks = `/proc/${dev.pid}/task`;
  const children = readdirSync(tasks).flatMap((task) => readFileSync(`${tasks}/${task}/children`, "utf8").match(/\d+/g) ?? []);
  const pids = peers.map((peer) => children.find((pid) => readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(`/${peer}.toml`)));
  const signal = (name) => pids.forEach((pid) => process.kill(Number(pid), name));
  signal("SIGSTOP");
  context.after(() => signal("SIGCONT"));
  return () => signal("SIGCONT");
}

/** @type {(page: Page, selector: string) => Promise<string>} */
export const textOf = (page, selector) => page.locator(selector).innerText();
