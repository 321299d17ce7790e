// Bytes, and the encoding of docs/protocol/formats.md as far as an order needs it.

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** @param {...ArrayLike<number>} parts */
export const join = (...parts) => Uint8Array.from(parts.flatMap((part) => Array.from(part)));

/** @param {string} text */
export const utf8 = (text) => new TextEncoder().encode(text);

/** @param {Bytes} bytes */
export const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {string} text */
export const fromHex = (text) => Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/** @param {Bytes} bytes */
export const base64 = (bytes) => btoa(String.fromCharCode(...bytes));

/** @param {string} text */
export const fromBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

/** @param {number} length */
export const random = (length) => crypto.getRandomValues(new Uint8Array(length));

/**
 * The low `length` bytes of a number.
 * @param {bigint} value
 * @param {number} length
 */
export const littleEndian = (value, length) => Uint8Array.from({ length }, (_, n) => Number((value >> BigInt(8 * n)) & 255n));

/** @param {Bytes} bytes */
export const fromLittleEndian = (bytes) => bytes.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n);

/** @param {number | bigint} value */
export function varint(value) {
  const bytes = [];
  let rest = BigInt(value);
  for (; rest >= 128n; rest >>= 7n) bytes.push(Number(rest & 127n) | 128);
  return join(bytes, [Number(rest)]);
}

/**
 * Keys, tags and signatures have a length in front, like any bytes.
 * @param {Bytes} bytes
 */
export const sized = (bytes) => join(varint(bytes.length), bytes);
