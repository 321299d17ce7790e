// Keeps the trader's key in this browser, encrypted under a passphrase.

import { fromHex, signerOf, toHex } from "../src/signers.js";
import { database } from "./database.js";

/** @typedef {{key: string, owner?: string, salt: string, iv: string, sealed: string, rounds: number}} Kept */

const ROUNDS = 600_000;

/** @type {(passphrase: string, salt: string, iterations: number) => Promise<CryptoKey>} */
async function cipherOf(passphrase, salt, iterations) {
  const words = await crypto.subtle.importKey("raw", new TextEncoder().encode(passphrase.normalize("NFKC")), "PBKDF2", false, ["deriveKey"]);
  const how = { name: "PBKDF2", hash: "SHA-256", salt: fromHex(salt), iterations };
  return crypto.subtle.deriveKey(how, words, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}

/** @returns {Kept | null} */
export const kept = () => JSON.parse(localStorage.getItem("key") ?? "null");

/** @type {(secret: string, passphrase: string, who: {key: string, owner?: string}) => Promise<Kept>} */
export async function keep(secret, passphrase, who) {
  const [salt = "", iv = ""] = [16, 12].map((length) => toHex(crypto.getRandomValues(new Uint8Array(length))));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv: fromHex(iv) }, await cipherOf(passphrase, salt, ROUNDS), fromHex(secret.trim()));
  if (kept()) throw new Error("this browser has been given another key meanwhile");
  const own = { ...who, salt, iv, sealed: toHex(sealed), rounds: ROUNDS };
  localStorage.setItem("key", JSON.stringify(own));
  navigator.storage?.persist?.();
  return own;
}

/** @type {(kept: Kept, passphrase: string) => Promise<string>} */
export async function secretOf({ salt, iv, sealed, rounds }, passphrase) {
  const cipher = await cipherOf(passphrase, salt, rounds);
  return crypto.subtle.decrypt({ name: "AES-GCM", iv: fromHex(iv) }, cipher, fromHex(sealed)).then(toHex, () => {
    throw new Error("that is not this key's passphrase");
  });
}

const inKeys = database("harbourline", "keys");

/** Throws unless this is still the browser's key, which another tab may have removed. */
export function requireKept(/** @type {Kept} */ own) {
  if (kept()?.sealed !== own.sealed) throw new Error("that key has been removed from this browser meanwhile");
}

/**
 * The key's unexportable pair, if the trader has chosen to stay unlocked.
 * @type {(own: Kept) => Promise<CryptoKeyPair | undefined>}
 */
export async function unlocked({ key }) {
  const pair = await inKeys("readonly", (store) => store.get("unlocked"));
  return pair && (await signerOf(pair)).publicKey === key ? pair : undefined;
}

export const stayUnlocked = (/** @type {CryptoKeyPair} */ pair) => inKeys("readwrite", (store) => store.put(pair, "unlocked"));
export const lock = () => inKeys("readwrite", (store) => store.delete("unlocked"));

/** @param {Kept} own */
export async function forget(own) {
  requireKept(own);
  localStorage.removeItem("key");
  await lock();
}
