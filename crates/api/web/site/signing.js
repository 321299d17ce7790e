// Signs a demo trader's action in the browser.

/** @import { Action, Balance, DemoTrader, Genesis, Locks, Network, NewOrder, SignedOrder, SignedRequest } from "./types.js" */
import { call } from "./broker.js";
import { base64, fromBase64, fromHex, hex } from "./bytes.js";
import { message, secretKey, signature } from "./keys.js";
import { asksOnly, place, request, takeBack } from "./request.js";

/** As long as `/v1/prepare` allows. */
const VALID_FOR_MS = 15_000;
const NEW_NETWORK = "this broker now serves a new network";

/**
 * @param {string} network The id of the network that the page shows. Nothing is signed for another.
 * @param {DemoTrader} trader
 * @param {Action} action
 * @returns {Promise<{signed: SignedRequest | SignedOrder, locks?: Locks}>} An order comes with the locks to seal it to.
 */
export async function sign(network, trader, action) {
  if (!isSecureContext) throw new Error("A browser signs only on localhost or over HTTPS.");
  const key = await secretKey("Ed25519", fromHex(trader.seed));
  if (action.type === "place") return signOrder(network, trader.account, key, action);
  const [wanted, named] = [takeBack(action), action.type === "reduce" ? { ...action, market: action.market.name } : action];
  const prepared = await call("prepare", {}, { owner: trader.account, actions: [named] });
  if (!hex(fromBase64(prepared.message)).includes(network)) throw new Error(NEW_NETWORK);
  const encoded = fromBase64(prepared.request);
  if (!asksOnly(encoded, trader.account, wanted)) throw new Error("the broker gave another request to sign");
  const bytes = message("request", network, encoded);
  return { signed: { request: prepared.request, signature: hex(await signature(key, bytes)) } };
}

/**
 * A read of the balance gives the time for the stamp, and the commit to cite (O8).
 * @type {(network: string, account: string, key: CryptoKey, order: NewOrder) => Promise<{signed: SignedOrder, locks: Locks}>}
 */
async function signOrder(network, account, key, order) {
  const asset = order.side === "buy" ? order.market.quote : order.market.base;
  /** @type {[Network, Genesis, Locks, {balances: [Balance]}]} */
  const [{ id: served, markets }, { timings }, locks, { balances: [{ at, cite, time }] }] = await Promise.all([
    call("network"),
    call("genesis"),
    call("locks", { asset }),
    call("balances", { accounts: account, assets: asset }),
  ]);
  if (served !== network) throw new Error(NEW_NETWORK);
  // Its name may have passed to a successor since the form was drawn.
  const action = place({ ...order, market: markets.find(({ name }) => name === order.market.name) ?? order.market });
  const [group = ""] = at.split("-");
  const admitBy = time + Math.min(VALID_FOR_MS, Math.floor(timings.admit_window_ms / 2));
  const { encoded, id } = request(account, action, { group: Number(group), cite, time, admitBy });
  const signed = { request: base64(encoded), signature: hex(await signature(key, message("request", network, encoded))), asset, id };
  return { signed, locks };
}
