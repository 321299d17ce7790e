// Starts the page, and restarts its panels when the market changes.

/** @import { Network } from "./types.js" */
import { showBook } from "./book.js";
import { Streams, insist } from "./broker.js";
import { byId, field, follow, reason, remember } from "./dom.js";
import { showFills } from "./fill.js";
import { showGroups } from "./groups.js";
import { showTrades } from "./trades.js";
import { showTrading } from "./trading.js";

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

async function start() {
  /** @type {Network} */
  const network = await insist("network", (why) => report(`Waiting: ${why}`, "bad"));
  noteNetwork(network);
  const broker = network.broker === 0xffff ? "seatless" : network.broker;
  byId("network").textContent = `${network.name} · ${network.id.slice(0, 8)} · broker ${broker}`;
  byId("market").append(...network.markets.map(({ name }, n) => new Option(name, String(n))));
  ["market", "interval"].forEach(remember);

  const streams = new Streams(network.id, (state) => report(...STATES[state]));
  const market = () => network.markets[Number(field("market").value)];
  follow(["market"], (until) => {
    const shown = market();
    if (shown) [showBook, showTrades].forEach((show) => show(streams, shown, until));
  });
  showFills();
  showGroups();
  await showTrading({ network, streams, market });
}

start().catch((error) => report(reason(error), "bad"));
