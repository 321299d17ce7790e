// Keys. The core never holds one: it asks a signer for each signature.

/** @import { Intent } from "./calls.js" */
import { badRequest } from "./errors.js";

/**
 * Signs with one Ed25519 key, which may lie in a vault or a device.
 * @typedef {object} Signer
 * @property {string} publicKey In hex.
 * @property {(message: Uint8Array<ArrayBuffer>, actions: Intent[]) => Promise<Uint8Array | ArrayBuffer>} sign
 *   `actions` says what the signature lets run. With none, it is a pass for one read. If this throws or
 *   takes over 10 s, nothing is sent.
 */

/** What comes before an Ed25519 key's 32 bytes in PKCS #8 (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** @type {(bytes: Uint8Array | ArrayBuffer) => string} */
export const toHex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @type {(hex: string) => Uint8Array<ArrayBuffer>} */
export const fromHex = (hex) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/** @returns {string} A new secret key, as the text of a key file. */
export const newSecret = () => toHex(crypto.getRandomValues(new Uint8Array(32)));

/**
 * A WebCrypto pair whose private half cannot be exported. A browser can keep it in IndexedDB.
 * @param {string} secret The text of a key file: 64 hex digits.
 * @returns {Promise<CryptoKeyPair>}
 */
export async function importKeyPair(secret) {
  if (!/^[0-9a-f]{64}$/i.test(secret.trim())) throw badRequest("a secret key is 64 hex digits");
  // The core's rule, which cannot be asked, since the core never sees a secret.
  if (/[a-f]/.test(secret) && /[A-F]/.test(secret)) throw badRequest("that is an account, and not a secret key, which has no mix of capital and small letters");
  const pkcs8 = fromHex(PKCS8_PREFIX + secret.trim());
  const load = (/** @type {boolean} */ isOpen) => crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", isOpen, ["sign"]);
  const { x = "" } = await crypto.subtle.exportKey("jwk", await load(true));
  const publicKey = await crypto.subtle.importKey("jwk", { kty: "OKP", crv: "Ed25519", x }, "Ed25519", true, ["verify"]);
  return { publicKey, privateKey: await load(false) };
}

/**
 * @param {string | CryptoKeyPair} key The text of a key file, or an Ed25519 pair, which may be unexportable.
 * @returns {Promise<Signer>}
 */
export async function signerOf(key) {
  const { publicKey, privateKey } = typeof key === "string" ? await importKeyPair(key) : key;
  return {
    publicKey: toHex(await crypto.subtle.exportKey("raw", publicKey)),
    sign: (message) => crypto.subtle.sign("Ed25519", privateKey, message),
  };
}
