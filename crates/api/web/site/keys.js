// Secret keys from their 32 bytes, and what they sign.

/** @import { Bytes } from "./bytes.js" */
import { fromBase64, fromHex, join, sized, utf8 } from "./bytes.js";

/** What comes before the 32 bytes of a key in PKCS #8 (RFC 8410). */
const PKCS8_PREFIXES = { Ed25519: "302e020100300506032b657004220420", X25519: "302e020100300506032b656e04220420" };
const DOMAINS = { request: 1, seal: 16 };

/** @type {(kind: "Ed25519" | "X25519", secret: Bytes) => Promise<CryptoKey>} */
export const secretKey = (kind, secret) =>
  crypto.subtle.importKey("pkcs8", join(fromHex(PKCS8_PREFIXES[kind]), secret), kind, true, [kind === "X25519" ? "deriveBits" : "sign"]);

/** @param {CryptoKey} key */
export async function publicHalf(key) {
  const { x = "" } = await crypto.subtle.exportKey("jwk", key);
  return fromBase64(x.replaceAll("-", "+").replaceAll("_", "/"));
}

/** @type {(key: CryptoKey, message: Bytes) => Promise<Bytes>} */
export const signature = async (key, message) => new Uint8Array(await crypto.subtle.sign("Ed25519", key, message));

/**
 * What is signed for an encoded value.
 * @type {(domain: keyof typeof DOMAINS, network: string, value: Bytes) => Bytes}
 */
export const message = (domain, network, value) => join(sized(utf8("harbourline/1")), [DOMAINS[domain]], fromHex(network), value);
