// Starts the page, and restarts its panels when the market changes.

/** @import { Market, Network } from "./types.js" */
import { showBook } from "./book.js";
import { Streams, call, insist } from "./broker.js";
import { byId, field, follow, reason, remember } from "./dom.js";
import { showFills } from "./fill.js";
import { showGroups } from "./groups.js";
import { showTrades } from "./trades.js";
import { showTrading } from "./trading.js";

const MARKETS_EVERY_MS = 3000;

/** @type {Record<"live" | "behind" | "lost", [text: string, state: string]>} */
const STATES = { live: ["Live", "good"], behind: ["Not current", ""], lost: ["Reconnecting", "bad"] };

/**
 * @param {string} text
 * @param {string} state
 */
const report = (text, state) => Object.assign(byId("connection"), { textContent: text, className: `badge ${state}` });

/**
 * Says so if this tab last showed another network, and forgets what was chosen there.
 * @param {Network} network
 */
function noteNetwork({ id }) {
  if ((sessionStorage.getItem("network") ?? id) !== id) {
    byId("notice").textContent = "This broker now serves a new network. Nothing from the last one carries over.";
    sessionStorage.removeItem("market");
    history.replaceState(null, "", location.pathname);
  }
  sessionStorage.setItem("network", id);
}

/** @param {Market} market */
const label = ({ name, state }) => (state === "open" ? name : `${name} (${state})`);

/**
 * Adds the markets that have opened since. A successor takes the place of the market that had its name.
 * @param {Network} network
 */
async function updateMarkets({ id, markets }) {
  /** @type {Network | undefined} */
  const now = await call("network").catch(() => undefined);
  const list = /** @type {HTMLSelectElement} */ (byId("market"));
  for (const market of now?.id === id ? now.markets : []) {
    const known = markets.find(({ name }) => name === market.name);
    const position = known ? markets.indexOf(known) : markets.length;
    const option = list.options[position] ?? list.appendChild(new Option("", market.name));
    markets[position] = market;
    if (option.text !== label(market)) option.text = label(market);
    if (option.selected && known?.id !== market.id) list.dispatchEvent(new Event("change"));
  }
}

async function start() {
  /** @type {Network} */
  const network = await insist("network", (why) => report(`Waiting: ${why}`, "bad"));
  noteNetwork(network);
  const broker = network.broker === 0xffff ? "seatless" : network.broker;
  byId("network").textContent = `${network.name} · ${network.id.slice(0, 8)} · broker ${broker}`;
  byId("market").append(...network.markets.map((market) => new Option(label(market), market.name)));
  ["market", "interval"].forEach(remember);
  if ((sessionStorage.getItem("market") ?? field("market").value) !== field("market").value) {
    byId("notice").textContent = `The market that you had chosen is not in the list, so this page starts on ${field("market").value}.`;
  }
  sessionStorage.setItem("market", field("market").value);

  const streams = new Streams(network.id, (state) => report(...STATES[state]));
  const market = () => network.markets.find(({ name }) => name === field("market").value);
  follow(["market"], (until) => {
    const shown = market();
    if (shown) [showBook, showTrades].forEach((show) => show(streams, shown, until));
  });
  setInterval(() => void updateMarkets(network), MARKETS_EVERY_MS);
  showFills();
  showGroups();
  await showTrading({ network, streams, market });
}

start().catch((error) => report(reason(error), "bad"));
