// A trader on the published page, in Chromium. It writes down each entry of the page's outbox, and what the page shows at the end.

import { appendFileSync, readFileSync } from "node:fs";

const given = JSON.parse(readFileSync(process.argv[2], "utf8"));
const { importKey, launch, press, publish, shows, write } = await import(given.helpers);
const pick = (...all) => all[Math.floor(Math.random() * all.length)];
const between = (low, high) => low + Math.floor(Math.random() * (high - low + 1));
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
const note = (row) => appendFileSync(given.log, JSON.stringify({ time: Date.now(), ...row }) + "\n");

const browser = await launch();
const profile = await browser.newContext({ locale: "en-GB", viewport: { width: 1440, height: 900 } });
profile.on("weberror", (it) => note({ error: it.error().stack }));
await profile.exposeFunction("note", note);
await profile.addInitScript(() => {
  const put = IDBObjectStore.prototype.put;
  IDBObjectStore.prototype.put = function (entry, key) {
    if (entry.tone) window.note({ entry });
    return put.call(this, entry, key);
  };
  const seen = new Set();
  setInterval(() => {
    for (const button of document.querySelectorAll("dialog button")) if (/anyway|Send it too|^Buy$|^Sell$/.test(button.textContent)) button.click();
    for (const box of document.querySelectorAll(".notice")) {
      if (!seen.has(box) && /has traded/.test(box.innerText)) (seen.add(box), window.note({ notice: box.innerText }));
      box.querySelector("[aria-label=Dismiss]")?.click();
    }
  }, 150);
});
const page = await profile.newPage();
await page.goto(await publish({ after() {} }, given.genesis, { brokers: given.brokers, fee: { to: given.payee, ppm: 2000 } }));
await shows(page, "#connection", "Live");
await importKey(page, given.seed);
page.setDefaultTimeout(2500);

async function one() {
  const [luck, side] = [Math.random() * 100, pick("buy", "sell")];
  const row = page.locator("#open tbody tr").first();
  if (luck < 7) return page.reload({ timeout: 15_000 });
  if (luck < 35 && (await row.count())) {
    if (luck < 14) return row.getByRole("button", { name: /^Cancel/ }).click();
    await press(page, "Edit", "#open");
    await page.locator("dialog").getByLabel("Price").fill(`${between(97, 103)}`);
    return press(page, "Change the order", "dialog");
  }
  const lasting = pick("gtc", "gtc", "post_only", "ioc", "ioc", "fok", "market");
  const away = (["gtc", "post_only"].includes(lasting) ? between(-2, 4) : between(-4, 0)) * (side === "sell" ? 1 : -1);
  await write(page, side, `${between(1, 9)}000`, lasting === "market" ? undefined : `${100 + away}`);
  if (lasting !== "market") await page.selectOption("#lasting", lasting);
  await page.click("#submit");
  if (luck > 90) await sleep(pick(10, 50, 200)).then(() => page.reload({ timeout: 15_000 }));
}

while (Date.now() < given.until) {
  await one().catch((error) => (note({ stuck: error.message.slice(0, 120) }), page.keyboard.press("Escape")));
  await sleep(between(50, 400));
}
await sleep(16_000);
note({ open: await page.locator("#open tbody tr").evaluateAll((rows) => rows.map((row) => [...row.cells].map((it) => it.textContent))), holdings: await page.locator("#holdings").innerText(), connection: await page.locator("#connection").innerText() });
await browser.close();
process.exit(0);
