// Signs a demo trader's action in the browser, and sends it.

/** @import { Answer, DemoTrader, SignedRequest } from "./types.js" */
import { call } from "./broker.js";

/** What comes before the seed in an Ed25519 key in PKCS #8 (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const WAIT_MS = "5000";

/**
 * Signed requests whose outcome is not known, by what they ask. Asking the same again sends the same request, which
 * cannot run twice.
 * @type {Map<string, SignedRequest>}
 */
const unanswered = new Map();

/**
 * @param {DemoTrader} trader
 * @param {object} draft
 * @returns {Promise<SignedRequest>}
 */
async function sign(trader, draft) {
  if (!isSecureContext) throw new Error("A browser signs only on localhost or over HTTPS.");
  const der = Uint8Array.from((PKCS8_PREFIX + trader.seed).match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const key = await crypto.subtle.importKey("pkcs8", der, "Ed25519", false, ["sign"]);
  const { request, message } = await call("prepare", {}, draft);
  const bytes = Uint8Array.from(atob(message), (character) => character.charCodeAt(0));
  const signed = new Uint8Array(await crypto.subtle.sign("Ed25519", key, bytes));
  return { request, signature: Array.from(signed, (byte) => byte.toString(16).padStart(2, "0")).join("") };
}

/**
 * @param {DemoTrader} trader
 * @param {object} action
 * @returns {Promise<Answer>}
 */
export async function act(trader, action) {
  const draft = { owner: trader.account, actions: [action] };
  const asked = JSON.stringify(draft);
  const signed = unanswered.get(asked) ?? (await sign(trader, draft));
  unanswered.set(asked, signed);
  /** @type {Answer} */
  const answer = await call("requests", { wait_ms: WAIT_MS }, signed).then(
    ({ answers }) => answers[0],
    (error) => ({ might_run: true, result: null, fills: [], error }),
  );
  if (!answer.might_run) unanswered.delete(asked);
  return answer;
}
