// Balances, deposits and withdrawals.

/** @import { Asset, Balance } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { asTyped, button, byId, dialog, el, fact, field, figure, fill, placesOf, refuseUnclear, roughly, row, shortKey, table, together, typed } from "./dom.js";
import { every, follow, on, persist, refresher, tell } from "./live.js";
import { send } from "./sending.js";

const HEADINGS = ["Asset", "#Total", "#Available", "#In orders", ""];

/** @param {string} account */
export function addressBox(account) {
  const copy = button("Copy", async () => (await navigator.clipboard.writeText(account), (copy.textContent = "Copied")));
  return together(el("code", "box", account), el("div", "buttons start", copy));
}

/** @type {(scene: Scene, asset: Asset) => Promise<unknown>} */
function deposit({ client, config }, { symbol, reserve }) {
  const usual = reserve ? `Pay ${symbol}'s issuer, and give it this account to credit.` : `${symbol} has no issuer.`;
  const parts = [el("p", "", config.deposits?.[symbol] ?? usual), addressBox(client.account ?? ""), el("p", "quiet", `Anyone on this network can also send ${symbol} to it. The capital letters are a checksum.`)];
  return dialog(`Deposit ${symbol}`, parts);
}

/** @type {(scene: Scene, asset: Asset, free: () => string | undefined, isToIssuer: boolean) => Promise<unknown>} */
function pay({ client }, { symbol: asset, decimals }, free, isToIssuer) {
  const amount = field("Amount", { inputMode: "decimal", required: true }, button("Max", () => (amount.input.value = asTyped(free() ?? "")), "link"));
  const [to, memo] = [field("To account", { required: true }), field("Reference", {})];
  const note = isToIssuer ? `It goes to ${asset}'s issuer, who pays it out. Give the reference that the issuer has told you to.` : "A transfer cannot be undone.";
  const submit = async (/** @type {() => boolean} */ isOpen) => {
    refuseUnclear(amount.input);
    const payment = { asset, amount: typed(amount.input), memo: memo.input.value.trim() || undefined };
    const [payee, most] = [to.input.value.trim(), free()];
    if (roughly(payment.amount) === 0) throw new Error("give an amount");
    if (placesOf(payment.amount.replace(/0+$/, "")) > decimals) throw new Error(`${asset} has ${decimals} decimal places`);
    if (most !== undefined && roughly(payment.amount) > roughly(most)) throw new Error(`only ${figure(most)} ${asset} is available`);
    if (!isToIssuer && (await client.as({ account: payee })).account !== payee) throw new Error("give the account with its capital letters, which are its checksum");
    const deed = `${isToIssuer ? "Withdraw" : "Send"} ${figure(payment.amount)} ${asset}`;
    const terms = [fact("From", shortKey(client.account ?? "")), fact("To", isToIssuer ? "The issuer" : el("code", "", payee)), fact("Reference", payment.memo ?? "None")];
    const title = `${deed}${isToIssuer ? "" : ` to ${shortKey(payee)}`}${payment.memo ? `, reference ${payment.memo}` : ""}`;
    const act = (/** @type {string} */ clientId) => (isToIssuer ? client.withdraw({ ...payment, clientId }) : client.transfer({ ...payment, to: payee, clientId }));
    const isSent = isOpen() && (await dialog(`${deed}?`, terms, { action: "Confirm" })) && (await send(client, title, async () => (isOpen() ? { act } : undefined)));
    if (!isSent) throw new Error("nothing was sent");
  };
  const parts = [fact("Available", `${figure(free())} ${asset}`), !isToIssuer && to.box, amount.box, memo.box, el("p", "quiet", note)];
  return dialog(`${isToIssuer ? "Withdraw" : "Send"} ${asset}`, parts, { action: "Review", submit });
}

/**
 * Gives each asset's free balance, while that is known.
 * @param {Scene} scene
 */
export function showFunds(scene) {
  const { client, network, market, signal } = scene;
  /** @type {Map<string, Balance>} */
  const balances = new Map();
  const freeIn = (/** @type {string} */ symbol) => balances.get(symbol)?.free;
  const [list, panel] = [table(HEADINGS), byId("funds")];
  for (const asset of network.assets) {
    const { symbol } = asset;
    const payer = (/** @type {boolean} */ isToIssuer) => () => pay(scene, asset, () => freeIn(symbol), isToIssuer);
    const buttons = together(button("Deposit", () => deposit(scene, asset)), asset.reserve && button("Withdraw", payer(true)), button("Send", payer(false)));
    const line = row(HEADINGS, [el("strong", "", symbol), "…", "…", "…", buttons]);
    list.tBodies[0]?.append(line);
    const draw = (/** @type {string[]} */ texts) => texts.forEach((text, at) => (/** @type {Element} */ (line.cells[1 + at]).textContent = text));
    const show = (/** @type {Balance | undefined} */ it) => {
      if (it) (balances.set(symbol, it), draw([it.total, it.free, it.escrowed].map(figure)), tell("balance"));
    };
    const failed = (/** @type {any} */ error) => (balances.delete(symbol), draw([error.code === "private" ? "Not this key's" : "Out of reach", "–", "–"]), tell("balance"));
    if ([market.base, market.quote].includes(symbol)) {
      persist(signal, () => follow(signal, client.watchBalance({ asset: symbol }), (it) => (show(it), tell("account", symbol))), failed);
    } else {
      const read = () => client.fetchBalance({ assets: [symbol] }).then(({ assets }) => assets[symbol], (error) => void failed(error));
      const refresh = refresher(signal, { read, show, failed });
      const ifShown = () => panel.hidden || refresh();
      on("tab", signal, ifShown);
      on("account", signal, (changed) => changed || ifShown());
      every(signal, 5000, ifShown);
      ifShown();
    }
  }
  fill(panel, list);
  const holding = (/** @type {string} */ symbol) => [fact(`${symbol} available`, figure(freeIn(symbol))), fact(`${symbol} in orders`, figure(balances.get(symbol)?.escrowed))];
  const showHoldings = () => fill(byId("holdings"), ...[market.base, market.quote].flatMap(holding));
  on("balance", signal, showHoldings);
  showHoldings();
  return freeIn;
}
