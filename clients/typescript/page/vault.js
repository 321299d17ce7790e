// Keeps the trader's key in this browser, encrypted under a passphrase.

import { fromHex, toHex } from "../src/signers.js";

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

/** @type {(secret: string, passphrase: string, who: {key: string, owner?: string}) => Promise<void>} */
export async function keep(secret, passphrase, who) {
  const [salt = "", iv = ""] = [16, 12].map((length) => toHex(crypto.getRandomValues(new Uint8Array(length))));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv: fromHex(iv) }, await cipherOf(passphrase, salt, ROUNDS), fromHex(secret.trim()));
  if (kept()) throw new Error("this browser has been given another key meanwhile");
  localStorage.setItem("key", JSON.stringify({ ...who, salt, iv, sealed: toHex(sealed), rounds: ROUNDS }));
  navigator.storage?.persist?.();
}

/** @type {(kept: Kept, passphrase: string) => Promise<string>} */
export async function secretOf({ salt, iv, sealed, rounds }, passphrase) {
  const cipher = await cipherOf(passphrase, salt, rounds);
  return crypto.subtle.decrypt({ name: "AES-GCM", iv: fromHex(iv) }, cipher, fromHex(sealed)).then(toHex, () => {
    throw new Error("that is not this key's passphrase");
  });
}

/** @type {(use: (store: IDBObjectStore) => IDBRequest) => Promise<any>} */
function inDatabase(use) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("harbourline");
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const change = opening.result.transaction("keys", "readwrite");
      const request = use(change.objectStore("keys"));
      change.oncomplete = () => resolve(request.result);
      change.onabort = () => reject(change.error);
      opening.result.close();
    };
  });
}

/** @returns {Promise<CryptoKeyPair | undefined>} The unexportable pair, if the trader has chosen to stay unlocked. */
export const unlocked = () => inDatabase((store) => store.get("unlocked"));
export const stayUnlocked = (/** @type {CryptoKeyPair} */ pair) => inDatabase((store) => store.put(pair, "unlocked"));
export const lock = () => inDatabase((store) => store.delete("unlocked"));

export async function forget() {
  await lock();
  localStorage.removeItem("key");
}
