// Starts the page, and restarts its panels when the market or the trader changes.

/** @import { DemoTrader, Network } from "./types.js" */
import { showBook } from "./book.js";
import { RETRY_MS, Streams, call, sleep } from "./broker.js";
import { byId, field, reason } from "./dom.js";
import { showFills } from "./fill.js";
import { showGroups } from "./groups.js";
import { Outbox } from "./outbox.js";
import { showOutbox, showTicket } from "./ticket.js";
import { showTrades } from "./trades.js";

/** @type {Record<"live" | "behind" | "lost", [text: string, state: string]>} */
const STATES = { live: ["Live", "good"], behind: ["Not current", ""], lost: ["Reconnecting", "bad"] };
/** The fields that decide what an order does, or what is shown. */
const CHOICES = ["market", "trader", "tif", "interval"];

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

/**
 * Gives a list the choice that it had before this tab was reloaded or left.
 * @param {string} id
 */
function remember(id) {
  const list = /** @type {HTMLSelectElement} */ (byId(id));
  const chosen = [...list.options].find((option) => option.value === sessionStorage.getItem(id));
  if (chosen) chosen.selected = true;
  list.addEventListener("change", () => sessionStorage.setItem(id, list.value));
}

/** @returns {Promise<[Network, DemoTrader[]]>} */
async function meetBroker() {
  for (;;) {
    try {
      const network = await call("network");
      return [network, network.test_network ? (await call("demo-traders")).traders : []];
    } catch (error) {
      report(`Waiting: ${reason(error)}`, "bad");
      await sleep(RETRY_MS);
    }
  }
}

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
  const [network, traders] = await meetBroker();
  noteNetwork(network);
  byId("network").textContent = `${network.name} · ${network.id.slice(0, 8)} · broker ${network.broker}`;
  byId("market").append(...network.markets.map(({ name }, n) => new Option(name, String(n))));
  byId("trader").append(
    ...traders.map(({ number, account }, n) => new Option(`Trader ${number} (${account.slice(0, 8)}…)`, String(n))),
  );
  CHOICES.forEach(remember);
  byId("ticket-panel").hidden = traders.length === 0;
  document.querySelector("main")?.classList.toggle("demo", traders.length > 0);

  const [streams, outbox] = [new Streams(network.id, (state) => report(...STATES[state])), new Outbox(network.id)];
  const market = () => network.markets[Number(field("market").value)];
  follow(["market"], (until) => {
    const shown = market();
    if (shown) [showBook, showTrades].forEach((show) => show(streams, shown, until));
  });
  follow(["market", "trader"], (until) => {
    const [shown, trader] = [market(), traders[Number(field("trader").value)]];
    if (shown && trader) showTicket({ streams, outbox }, shown, trader, until);
  });
  showOutbox(outbox);
  showFills();
  showGroups();
}

start().catch((error) => report(reason(error), "bad"));
