// Each custodian group's health, and a way to any fill.

/** @import { Health } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { button, byId, el, empty, figure, fill, sentence, table } from "./dom.js";
import { signers } from "./fill.js";
import { every, on, refresher } from "./live.js";

const PATIENCE_MS = 3000;

/** @param {Health} health */
function line({ asset, vitals }) {
  if (!vitals) return [el("strong", "", asset), el("span", "bad", "Out of reach")];
  const state = vitals.inDoubt.length > 0 ? el("span", "warn", `${vitals.inDoubt.length} fills in doubt`) : el("span", "buy", "Working");
  return [el("strong", "", asset), state, ...[vitals.height, vitals.restingOffers, vitals.openFills].map((it) => figure(String(it))), signers(vitals.members)];
}

/** @param {Scene} scene */
export function showNetwork({ client, config, network, signal }) {
  const [panel, groups, brokers] = [byId("network"), el("div", "", empty("Loading…")), el("span", "quiet")];
  const place = Object.assign(el("input", ""), { placeholder: "GROUP-HEIGHT-INDEX", ariaLabel: "A fill's record" });
  const explore = button("Show a fill", () => (location.hash = place.value.trim()));
  fill(panel, groups, el("div", "tools", place, explore, brokers), el("p", "tools quiet", `Network ${network.name}`, el("code", "", network.id)));
  const refresh = refresher(signal, {
    read: async () => /** @type {const} */ ([await (await client.as({ timeoutMs: PATIENCE_MS })).fetchHealth(), await client.fetchNetwork()]),
    show([health, known]) {
      fill(groups, table(["Asset", "Group", "#Height", "#Resting orders", "#Open fills", "Last signed by"], health.map(line)));
      brokers.textContent = `Brokers that answer: ${known.brokers.length}${config.brokers ? ` of ${config.brokers.length}` : ""}`;
    },
    failed: (error) => fill(groups, empty(sentence(error))),
  });
  const ifShown = () => panel.hidden || refresh();
  on("tab", signal, ifShown);
  every(signal, Math.max(2000, 100 * network.assets.length), ifShown);
  ifShown();
}
