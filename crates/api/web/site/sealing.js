// Wraps a signed order in a seal, which its group opens only once the order has its place (J1).

/** @import { Bytes } from "./bytes.js" */
/** @import { Locks, SignedOrder } from "./types.js" */
import { base64, fromBase64, fromHex, hex, join, random, sized, utf8, varint } from "./bytes.js";
import { message, publicHalf, secretKey, signature } from "./keys.js";
import { blake3, chacha20poly1305, toMontgomery } from "./noble.js";

/** The mark of a seal, and the form `Wrapped` with one slot. */
const WRAPPED = [0xff, 0xff, 3, 0, 1];
const [PADDING, MAC] = [256, 16];
/** Each key serves once. */
const ZERO_NONCE = new Uint8Array(12);

/** @type {(length: number, salt: string, secret: BufferSource, info: Bytes) => Promise<Bytes>} */
async function hkdf(length, salt, secret, info) {
  const key = await crypto.subtle.importKey("raw", secret, "HKDF", false, ["deriveBits"]);
  return new Uint8Array(await crypto.subtle.deriveBits({ name: "HKDF", hash: "SHA-256", salt: utf8(salt), info }, key, 8 * length));
}

/** @type {(seed: Bytes, locks: Locks, name: Bytes) => Promise<Bytes>} */
async function keyOfSeal(seed, locks, name) {
  const own = await secretKey("X25519", new Uint8Array(await crypto.subtle.digest("SHA-512", seed), 0, 32));
  const parts = locks.keys.map(async (lock) => {
    const theirs = await crypto.subtle.importKey("raw", toMontgomery(fromHex(lock)), "X25519", false, []);
    return hkdf(16, "harbourline/3 seal parts", await crypto.subtle.deriveBits({ name: "X25519", public: theirs }, own, 256), name);
  });
  return hkdf(32, "harbourline/3 seal key", join(...(await Promise.all(parts))), join());
}

/**
 * The body to post. Each seal has a sealer's key of its own, so it shows nothing of the trader's.
 * @param {string} network
 * @param {SignedOrder} signed
 * @param {Locks} locks Those of the order's group.
 */
export async function seal(network, signed, locks, { seed = random(32), nonce = random(16) } = {}) {
  const key = await secretKey("Ed25519", seed);
  const [sealer, { group, admitBy, tag }] = [await publicHalf(key), signed.id];
  const plain = join(fromBase64(signed.request), sized(fromHex(signed.signature)));
  const padded = join(plain, new Uint8Array(-(plain.length + MAC) & (PADDING - 1)));
  const body = chacha20poly1305(await keyOfSeal(seed, locks, blake3(join(sealer, nonce, sealer))), ZERO_NONCE).encrypt(padded);
  const ids = join(varint(1), varint(admitBy), varint(group), sized(fromHex(tag)));
  const encoded = join(WRAPPED, varint(group), varint(locks.epoch), sized(sealer), sized(nonce), ids, sized(body));
  return { seal: base64(encoded), signature: hex(await signature(key, message("seal", network, encoded))) };
}
