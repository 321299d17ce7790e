// Calls the broker whose URL is the first argument, as its demo traders.

import { createPrivateKey, sign } from "node:crypto";
import { Agent, request } from "node:http";

export const url = process.argv[2];
export const agent = new Agent({ keepAlive: true });

/** @type {(path: string, body?: object, parse?: boolean) => Promise<any>} */
export const call = (path, body, parse = true) =>
  new Promise((resolve, reject) => {
    const sent = request(url + path, { agent, method: body ? "POST" : "GET" }, async (response) => {
      const chunks = await response.toArray();
      resolve(parse ? JSON.parse(Buffer.concat(chunks).toString()) : response.statusCode);
    });
    sent.on("error", reject).end(body && JSON.stringify(body));
  });

/** @type {(count: number, work: (n: number) => Promise<any>) => Promise<any[]>} */
export const together = (count, work) => Promise.all(Array.from({ length: count }, (_, n) => work(n)));

export const { traders } = await call("/v1/demo-traders");
const keys = traders.map(({ seed }) =>
  createPrivateKey({ key: `302e020100300506032b657004220420${seed}`, encoding: "hex", format: "der", type: "pkcs8" }),
);

/**
 * The body for `/v1/requests`.
 * @param {number} trader
 * @param {object[]} actions
 * @param {string} [asset]
 */
export async function signed(trader, actions, asset) {
  const draft = await call("/v1/prepare", { owner: traders[trader].account, admit_by: Date.now() + 100_000, asset, actions });
  return { request: draft.request, signature: sign(null, Buffer.from(draft.message, "base64"), keys[trader]).toString("hex") };
}

/** @type {(side: string, price: number, changes?: object) => object} */
export const order = (side, price, changes) => ({ type: "place", market: "BTC/EUR", side, size: "0.001", price: String(price), ...changes });

/** @param {number[]} waits */
export function percentiles(waits) {
  const at = (/** @type {number} */ rank) => waits.toSorted((a, b) => a - b).at(Math.min(rank * waits.length, waits.length - 1))?.toFixed(1);
  return `p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, max ${at(1)} ms`;
}
