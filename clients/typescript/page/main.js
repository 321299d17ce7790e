// Connects, and shows the chosen market and account.

/** @import { Client, Network } from "../types/index.js" */
/** @import { Config } from "./live.js" */
import { connect } from "../src/index.js";
import { Keys } from "./account.js";
import { showBook } from "./book.js";
import { showChart } from "./chart.js";
import { button, byId, closeDialogs, control, empty, fill, sentence } from "./dom.js";
import { showFill } from "./fill.js";
import { showFunds } from "./funds.js";
import { showHistory, showStatement } from "./history.js";
import { every, on, refresher, sleep, tell } from "./live.js";
import { showNetwork } from "./network.js";
import { showOpenOrders } from "./orders.js";
import { announceFills, showOutbox, throughOutbox } from "./sending.js";
import { showTape, showTicker } from "./tape.js";
import { showTicket } from "./ticket.js";

const DEMO_NAMES = ["Alice", "Bob", "Carol"];
const LISTINGS_EVERY_MS = 10_000;

/** @param {string} path */
async function load(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`this site's ${path} cannot be loaded (${response.status})`);
  return response.text();
}

/** @param {string} text */
const showFault = (text) => Object.assign(byId("fault"), { textContent: text, hidden: !text });

/**
 * Buttons of which one is chosen, also after a reload.
 * @type {(name: "tab" | "view", bar: string, first: string, choose: (value: string) => void) => void}
 */
function choice(name, bar, first, choose) {
  const buttons = [...byId(bar).querySelectorAll("button")];
  const take = (/** @type {string} */ value) => {
    sessionStorage.setItem(name, value);
    for (const each of buttons) each[name === "tab" ? "ariaSelected" : "ariaPressed"] = String(each.dataset[name] === value);
    choose(value);
  };
  for (const each of buttons) each.onclick = () => take(each.dataset[name] ?? first);
  take(sessionStorage.getItem(name) ?? first);
}

/** @param {Config} config */
async function demoTraders({ ownProgram }) {
  const { traders = [] } = ownProgram ? await (await fetch("v1/demo-traders")).json() : {};
  return traders.map((/** @type {{number: number, seed: string}} */ { number, seed }) => ({ seed, name: DEMO_NAMES[number] ?? `Trader ${number}` }));
}

/**
 * Shows the network until the connection ends, and says why it has.
 * @type {(reader: Client, config: Config) => Promise<string>}
 */
async function run(reader, config) {
  const lifetime = new AbortController();
  let [network, client, scene] = [await reader.fetchNetwork(), reader, new AbortController()];
  const keys = new Keys(network.isTest ? await demoTraders(config) : [], () => client, changeKey);
  const picker = control("market");

  function draw() {
    scene.abort();
    scene = new AbortController();
    const wanted = new URLSearchParams(location.search).get("market");
    const listed = network.markets.filter((it) => it.state !== "delisted" || it.name === wanted);
    const market = listed.find((it) => it.name === wanted) ?? listed[0];
    fill(picker, ...listed.map(({ name, state }) => new Option(state === "open" ? name : `${name} (${state})`, name)));
    if (!market) return showFault("This network has no market yet.");
    showFault("");
    picker.value = market.name;
    const shown = { client, config, network, market, signal: AbortSignal.any([scene.signal, lifetime.signal]) };
    for (const show of [showBook, showTape, showTicker, showChart, showNetwork]) show(shown);
    if (client.account) for (const show of [showOpenOrders, showHistory, showStatement, announceFills]) show(shown);
    else {
      ["open-count", "holdings"].forEach((id) => fill(byId(id)));
      for (const id of ["open", "history", "trades", "funds", "statement"]) fill(byId(id), empty(button("Use your key", () => keys.ask(), "link"), " to see your account."));
    }
    showTicket(shown, { freeIn: client.account ? showFunds(shown) : () => undefined, askForKey: () => keys.ask() });
  }

  async function changeKey() {
    // Nothing that was drawn for the last key may act meanwhile.
    scene.abort();
    const { caller } = keys;
    const next = await reader.as({ ...caller, signer: caller.signer && throughOutbox(caller.signer) });
    if (caller !== keys.caller) return;
    client = next;
    // Each was opened for the last key.
    closeDialogs();
    Object.assign(byId("account"), { textContent: keys.label(), className: client.account ? "" : "primary", disabled: false });
    showOutbox(client, network.id, lifetime.signal).catch((error) => showFault(`This browser cannot keep your orders and payments. ${sentence(error)}`));
    draw();
  }

  const refreshListings = refresher(lifetime.signal, {
    read: () => reader.loadMarkets(),
    show(latest) {
      const terms = (/** @type {Network} */ it) => JSON.stringify([it.assets, it.markets]);
      if (terms(latest) !== terms(network)) ((network = latest), draw());
    },
    failed() {},
  });
  picker.onchange = () => (history.replaceState(null, "", `?market=${encodeURIComponent(picker.value)}`), draw());
  addEventListener("hashchange", () => showFill(client), { signal: lifetime.signal });
  on("market", lifetime.signal, refreshListings);
  every(lifetime.signal, Math.max(LISTINGS_EVERY_MS, 1000 * network.assets.length), refreshListings);
  byId("test-network").hidden = !network.isTest;
  await keys.resume();
  await changeKey();
  refreshListings();
  showFill(client);
  const why = await reader.closed;
  lifetime.abort();
  return why;
}

// The second press of a double click would land on whatever the first has opened or uncovered.
addEventListener("click", (event) => event.detail > 1 && /** @type {Element} */ (event.target).closest("button") && (event.preventDefault(), event.stopPropagation()), { capture: true });
byId("skip").onclick = () => byId("ticket").querySelector("input")?.focus();
choice("view", "views", "trade", (view) => (document.body.dataset.view = view));
choice("tab", "tabs", "open", (tab) => {
  for (const panel of byId("desk").querySelectorAll("[role=tabpanel]")) /** @type {HTMLElement} */ (panel).hidden = panel.id !== tab;
  tell("tab");
});

try {
  if (!isSecureContext) throw new Error("this page must be served by HTTPS, or from this machine");
  if (top !== self) throw new Error("this page does not run inside another");
  /** @type {Config} */
  const config = JSON.parse(await load("config.json"));
  byId("brand").textContent = config.name ?? "Harbourline";
  const options = config.ownProgram ? { program: location.origin } : { genesis: await load("genesis.json"), brokers: config.brokers };
  const why = await run(await connect(options), config);
  Object.assign(byId("connection"), { textContent: "Not connected", className: "badge bad" });
  document.querySelector("main")?.classList.add("stale");
  control("submit").disabled = true;
  showFault(`${sentence(why)} ${config.ownProgram ? "The page will start again when it does." : "Reload the page."}`);
  // The program may come back with another network, or another page.
  while (config.ownProgram) await sleep(1000).then(() => load("config.json")).then(() => location.reload(), () => {});
} catch (error) {
  showFault(sentence(error));
}
