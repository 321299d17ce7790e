// Starts the page, and restarts its panels when the market or the trader changes.

/** @import { DemoTrader, Network } from "./types.js" */
import { showBook } from "./book.js";
import { Streams, call } from "./broker.js";
import { byId, field, reason } from "./dom.js";
import { showFills } from "./fill.js";
import { showGroups } from "./groups.js";
import { showTicket } from "./ticket.js";
import { showTrades } from "./trades.js";

/** @type {Record<"live" | "behind" | "lost", [text: string, state: string]>} */
const STATES = { live: ["Live", "good"], behind: ["Not current", ""], lost: ["Reconnecting", "bad"] };

/**
 * @param {string} text
 * @param {string} state
 */
const report = (text, state) => Object.assign(byId("connection"), { textContent: text, className: `badge ${state}` });

/**
 * Runs `show` now and whenever one of these fields changes, ending the run before.
 * @param {string[]} ids
 * @param {(until: AbortSignal) => void} show
 */
function follow(ids, show) {
  let run = new AbortController();
  show(run.signal);
  for (const id of ids) {
    byId(id).addEventListener("change", () => {
      run.abort();
      run = new AbortController();
      show(run.signal);
    });
  }
}

async function start() {
  /** @type {Network} */
  const network = await call("network");
  /** @type {DemoTrader[]} */
  const traders = network.test_network ? (await call("demo-traders")).traders : [];
  byId("network").textContent = `${network.name} · ${network.id.slice(0, 8)} · broker ${network.broker}`;
  byId("market").append(...network.markets.map(({ name }, n) => new Option(name, String(n))));
  byId("trader").append(
    ...traders.map(({ number, account }, n) => new Option(`Trader ${number} (${account.slice(0, 8)}…)`, String(n))),
  );
  byId("ticket-panel").hidden = traders.length === 0;
  document.querySelector("main")?.classList.toggle("demo", traders.length > 0);

  const streams = new Streams((state) => report(...STATES[state]));
  const market = () => network.markets[Number(field("market").value)];
  follow(["market"], (until) => {
    const shown = market();
    if (shown) [showBook, showTrades].forEach((show) => show(streams, shown, until));
  });
  follow(["market", "trader"], (until) => {
    const [shown, trader] = [market(), traders[Number(field("trader").value)]];
    if (shown && trader) showTicket(streams, shown, trader, until);
  });
  showFills();
  showGroups();
}

start().catch((error) => report(reason(error), "bad"));
