// Signs a demo trader's action in the browser.

/** @import { DemoTrader, SignedRequest } from "./types.js" */
import { call } from "./broker.js";

/** What comes before the seed in an Ed25519 key in PKCS #8 (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** @param {Uint8Array} bytes */
const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/**
 * @param {string} network The id of the network that the page shows. Nothing is signed for another.
 * @param {DemoTrader} trader
 * @param {object} action
 * @returns {Promise<SignedRequest>}
 */
export async function sign(network, trader, action) {
  if (!isSecureContext) throw new Error("A browser signs only on localhost or over HTTPS.");
  const der = Uint8Array.from((PKCS8_PREFIX + trader.seed).match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const key = await crypto.subtle.importKey("pkcs8", der, "Ed25519", false, ["sign"]);
  const { request, message } = await call("prepare", {}, { owner: trader.account, actions: [action] });
  const bytes = Uint8Array.from(atob(message), (character) => character.charCodeAt(0));
  if (!hex(bytes).includes(network)) throw new Error("this broker now serves a new network");
  return { request, signature: hex(new Uint8Array(await crypto.subtle.sign("Ed25519", key, bytes))) };
}
