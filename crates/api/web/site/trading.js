// The trading half of the page. Only the trader's own program serves it, and that verifies all that the page reads.

/** @import { DemoTrader, Stage } from "./types.js" */
import { insist } from "./broker.js";
import { byId, field, follow, remember } from "./dom.js";
import { Outbox } from "./outbox.js";
import { showOutbox, showTicket } from "./ticket.js";

/** @param {Stage} stage */
export async function showTrading({ network, streams, market }) {
  byId("network").textContent = `${network.name} · ${network.id.slice(0, 8)} · your own program`;
  byId("trust").textContent = "Your own program serves this page, and checks what brokers say against your genesis file.";
  if (!network.test_network) return;
  /** @type {{traders: DemoTrader[]}} */
  const { traders } = await insist("demo-traders", (why) => (byId("watching").textContent = `No demo traders yet: ${why}.`));
  byId("watching").textContent = "";
  byId("trader").append(
    ...traders.map(({ number, account }, n) => new Option(`Trader ${number} (${account.slice(0, 8)}…)`, String(n))),
  );
  ["trader", "tif"].forEach(remember);
  byId("ticket-panel").hidden = traders.length === 0;
  document.querySelector("main")?.classList.toggle("demo", traders.length > 0);

  const outbox = new Outbox(network.id);
  follow(["market", "trader"], (until) => {
    const [shown, trader] = [market(), traders[Number(field("trader").value)]];
    if (shown && trader) showTicket({ streams, outbox }, shown, trader, until);
  });
  showOutbox(outbox);
}
