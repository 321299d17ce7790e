// The fill explorer. The page's fragment names the record shown.

/** @import { Certificate, Money } from "./types.js" */
import { RETRY_MS, call, showing } from "./broker.js";
import { byId, el, empty, field, link, reason, row, shortKey, table, titled } from "./dom.js";

/** @type {Record<string, string>} */
const STEPS = {
  open: "Locks the taker's funds",
  funded: "Locks the taker's funds",
  granted: "Reserves the offers",
  ready: "Agrees to the terms",
  give_up: "Gives up waiting",
  accepted: "Accepts, on the panel",
  decided: "Holds the panel's decision",
  filled: "Holds the certificate",
};

const PRIVATE = "A fill names its traders, so only they and auditors may see it. Yours open with a pass from `harbourline pass`.";

const pass = () => field("pass").value.trim();

/**
 * A link cannot carry a pass.
 * @type {(text: string, path: string) => HTMLElement}
 */
const linkIfPublic = (text, path) => (pass() ? el("span", "", text) : link(text, path));

/** @param {string} at */
function saver(at) {
  const [path, text] = [`v1/fills/${at}/certificate`, "Certificate as JSON"];
  if (!pass()) return link(text, path);
  const button = el("button", "", text);
  button.onclick = async () => {
    const response = await fetch(path, showing(pass())).catch(() => undefined);
    button.textContent = response?.ok ? text : "The broker did not give the certificate. Try again";
    if (!response?.ok) return;
    const file = URL.createObjectURL(await response.blob());
    Object.assign(link("", file), { download: `certificate-${at}.json` }).click();
    URL.revokeObjectURL(file);
  };
  return button;
}

/** @param {Money} money */
const sum = ({ amount, asset }) => `${amount} ${asset}`;

/** @param {Certificate} fill */
function describe(fill) {
  const legs = fill.legs.map((leg) => {
    const trades = fill.trades.filter((trade) => trade.leg === leg.leg);
    const prices = [...new Set(trades.map((trade) => trade.price))];
    const range = prices.length > 1 ? `${prices[0]} to ${prices.at(-1)}` : String(prices[0]);
    const order = el("span", leg.side, `${leg.side} ${leg.market}`);
    return row([order, shortKey(leg.claimant.owner), sum(leg.pays), sum(leg.gets), range, String(trades.length)]);
  });
  const started = Math.min(...fill.steps.map((step) => step.time));
  const steps = fill.steps.map((step) => {
    const signers = step.signers.map(({ firm, key }) => titled(el("span", "signer", firm), key));
    return row([
      `+${step.time - started} ms`,
      step.asset,
      el("span", "", `${step.step} `, el("span", "quiet", STEPS[step.step] ?? "")),
      linkIfPublic(step.at, `v1/records/${step.at}`),
      el("span", "", ...signers),
      step.in_certificate ? el("span", "badge good", "In the certificate") : "",
    ]);
  });
  const held = el("span", "quiet", ` held its locks for ${fill.held_ms} ms. `);
  return [
    el("div", "", el("strong", "", `Fill ${fill.fill}`), held, saver(fill.at)),
    el("h3", "", "Legs"),
    table(["Order", "Trader", "Pays", "Gets", "Price", "Offers"], legs),
    el("h3", "", "Steps"),
    table(["Group time", "Group", "Step", "Record", "Signed by", ""], steps),
  ];
}

async function load() {
  const at = location.hash.slice(1);
  if (document.activeElement !== byId("place")) field("place").value = at;
  let parts = [empty("Pick a fill from the trades to see its legs, steps and signers.")];
  if (at) {
    parts = await call(`fills/${encodeURIComponent(at)}`, {}, undefined, pass()).then(describe, (error) => {
      if (error.cause === "private") {
        byId("pass-label").hidden = false;
        return [empty(PRIVATE)];
      }
      const isFinal = ["malformed", "not_found", "bad_pass"].includes(error.cause);
      if (!isFinal) setTimeout(() => at === location.hash.slice(1) && load(), RETRY_MS);
      return [empty(reason(error))];
    });
  }
  if (at === location.hash.slice(1)) byId("fill").replaceChildren(...parts);
}

export function showFills() {
  addEventListener("hashchange", () => {
    byId("fill").replaceChildren(empty("Loading…"));
    load();
  });
  byId("trades").addEventListener("click", ({ target }) => {
    if (target instanceof HTMLAnchorElement) byId("fill-panel").scrollIntoView({ block: "nearest" });
  });
  byId("pass").addEventListener("change", load);
  byId("place").addEventListener("change", () => (location.hash = field("place").value.trim()));
  load();
}
