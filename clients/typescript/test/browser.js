// Real Chromium, and a firm's web server for the published page.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const [SITE, SHOTS] = ["site", "screenshots"].map((name) => fileURLToPath(new URL(`../${name}`, import.meta.url)));
const TYPES = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml", ".wasm": "application/wasm", ".json": "application/json" };
export const DESKTOP = { viewport: { width: 1440, height: 900 } };
export const PHONE = { viewport: { width: 390, height: 844 }, deviceScaleFactor: 2, isMobile: true, hasTouch: true };

export const launch = () => chromium.launch({ executablePath: process.env.CHROMIUM });

/** Serves site/ with a firm's two files, and gives its address. */
export async function publish(context, genesis, config, encoding = "br") {
  const own = { "/genesis.json": genesis, "/config.json": JSON.stringify(config) };
  const server = createServer((request, response) => {
    const path = new URL(request.url, "http://firm").pathname.replace(/^\/$/, "/index.html");
    const packed = join(SITE, `${path}.${encoding === "gzip" ? "gz" : "br"}`);
    if (!own[path] && !existsSync(join(SITE, path))) return response.writeHead(404).end();
    response.writeHead(200, { "content-type": TYPES[extname(path)], ...(existsSync(packed) && { "content-encoding": encoding }) });
    response.end(own[path] ?? readFileSync(existsSync(packed) ? packed : join(SITE, path)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  return `http://127.0.0.1:${server.address().port}/`;
}

/** Opens a page, and fails the test on a script error, a breach of the policy or an outside request. */
export async function open(context, browser, url, device = DESKTOP) {
  const [profile, faults] = [await browser.newContext({ locale: "en-GB", ...device }), []];
  profile.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 60_000));
  profile.on("weberror", (error) => faults.push(error.error().stack));
  profile.on("console", (message) => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  profile.on("request", (request) => request.url().startsWith(new URL(url).origin) || faults.push(request.url()));
  const page = await profile.newPage();
  context.after(async () => {
    await photograph(page, "last");
    await profile.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  await shows(page, "#connection", "Live");
  return page;
}

export const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
export const press = (page, name, within = "body") => page.locator(within).last().getByRole("button", { name, exact: true }).first().click();
export const tab = (page, name) => page.getByRole("tab", { name }).click();

export function photograph(page, name) {
  mkdirSync(SHOTS, { recursive: true });
  return page.screenshot({ path: join(SHOTS, `${name}.png`) });
}

/** Fills in the order form. With no price it is a market order. */
export async function write(page, side, amount, price) {
  await page.check(`[name=side][value=${side}]`);
  await page.check(`[name=kind][value=${price ? "limit" : "market"}]`);
  if (price) await page.fill("#price", price);
  await page.fill("#amount", amount);
}

/**
 * Waits until nothing is under way, and dismisses each notice. On a busy machine an answer can be late, and the
 * page would then ask whether the next order is a new one.
 */
export async function acknowledge(page) {
  await page.waitForFunction(() => {
    for (const button of document.querySelectorAll(".notice [aria-label=Dismiss]")) button.click();
    return !document.querySelector(".notice, #submit[aria-disabled=true]");
  });
}

/** The entries of the page's outbox, as they are stored. */
export const outboxOf = (page) =>
  page.evaluate(async () => {
    const result = (request) => new Promise((onsuccess, onerror) => Object.assign(request, { onsuccess, onerror })).then(() => request.result);
    const database = await result(indexedDB.open("harbourline-outbox"));
    return result(database.transaction("entries").objectStore("entries").getAll()).finally(() => database.close());
  });

export async function place(page, side, amount, price) {
  await acknowledge(page);
  await write(page, side, amount, price);
  if (!price) await shows(page, "#preview", "Worst price");
  await page.click("#submit");
}

/** The text of the file that pressing this button saves. */
export async function saved(page, name, within) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, name, within)]);
  return readFileSync(await download.path(), "utf8");
}

/** Enters a payment in EUR and confirms it. With no `to` it is a withdrawal. */
export async function pay(page, amount, { to, reference = "", confirms = true } = {}) {
  await tab(page, "Funds");
  await press(page, to ? "Send" : "Withdraw", "#funds tr:has-text('EUR')");
  const form = page.locator("dialog");
  if (to) await form.getByLabel("To account").fill(to);
  await form.getByLabel("Amount", { exact: true }).fill(amount);
  await form.getByLabel("Reference").fill(reference);
  await press(page, "Review", "dialog");
  if (confirms) await answer(page, "Confirm");
}

/** Presses a button of a dialog that may have yet to open. */
export const answer = (page, name) => page.locator("dialog").getByRole("button", { name, exact: true }).last().click();

export async function importKey(page, secret, { stays = true } = {}) {
  await page.click("#account");
  await press(page, "Import a key", "dialog");
  await page.getByLabel("Key file").setInputFiles({ name: "my.key", mimeType: "text/plain", buffer: Buffer.from(`\ufeff${secret.trim()}\r\n`) });
  for (const label of ["Passphrase", "Once more"]) await page.getByLabel(label, { exact: true }).fill("a long passphrase");
  await page.getByLabel("Stay unlocked").setChecked(stays);
  await press(page, "Use this key", "dialog");
  await shows(page, "#account", "…");
}
