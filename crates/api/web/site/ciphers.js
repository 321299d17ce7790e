// What a seal needs and WebCrypto lacks. None of it takes constant time: each secret here is used for one seal.

/** @import { Bytes } from "./bytes.js" */
import { fromLittleEndian, join, littleEndian, utf8 } from "./bytes.js";

const BLAKE3_IV = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const BLAKE3_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const [CHUNK_START, CHUNK_END, ROOT, KEYED_HASH] = [1, 2, 8, 16];
const [BLOCK, CHUNK] = [64, 1024];
/**
 * The columns and then the diagonals of a state of 16 words, which BLAKE3 and ChaCha20 mix alike.
 * @type {[number, number, number, number][]}
 */
const QUARTERS = [[0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15], [0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14]];

/** @type {(words: ArrayLike<number>, index: number) => number} */
const at = (words, index) => words[index] ?? 0;

/**
 * Little-endian words, with zeros past the end of the bytes.
 * @type {(bytes: Bytes, length: number) => number[]}
 */
const wordsOf = (bytes, length) => Array.from({ length }, (_, n) => Number(fromLittleEndian(bytes.subarray(4 * n, 4 * n + 4))));

/** @param {ArrayLike<number>} words */
const bytesOf = (words) => join(...Array.from(words, (word) => littleEndian(BigInt(word >>> 0), 4)));

/**
 * One round of either function.
 * @param {Uint32Array} state
 * @param {[number, number, number, number]} turns How far each step of a quarter rotates to the right.
 * @param {number[]} message ChaCha20 has none.
 */
function mix(state, turns, message) {
  /** @type {(sum: number, term: number, extra: number, turned: number, bits: number) => void} */
  const step = (sum, term, extra, turned, bits) => {
    state[sum] = at(state, sum) + at(state, term) + extra;
    const word = at(state, turned) ^ at(state, sum);
    state[turned] = (word >>> bits) | (word << (32 - bits));
  };
  for (const [n, [a, b, c, d]] of QUARTERS.entries()) {
    step(a, b, at(message, 2 * n), d, turns[0]);
    step(c, d, 0, b, turns[1]);
    step(a, b, at(message, 2 * n + 1), d, turns[2]);
    step(c, d, 0, b, turns[3]);
  }
}

/**
 * The BLAKE3 hash of up to one chunk.
 * @param {Bytes} input
 * @param {Bytes} [key]
 */
export function blake3(input, key) {
  if (input.length > CHUNK) throw new RangeError(`this hashes at most ${CHUNK} bytes`);
  let chained = key ? wordsOf(key, 8) : BLAKE3_IV;
  for (let start = 0; start === 0 || start < input.length; start += BLOCK) {
    const block = input.subarray(start, start + BLOCK);
    const flags = (key ? KEYED_HASH : 0) | (start === 0 ? CHUNK_START : 0) | (start + BLOCK >= input.length ? CHUNK_END | ROOT : 0);
    const state = Uint32Array.of(...chained, ...BLAKE3_IV.slice(0, 4), 0, 0, block.length, flags);
    for (let round = 0, message = wordsOf(block, 16); round < 7; round++) {
      mix(state, [16, 12, 8, 7], message);
      message = BLAKE3_PERMUTATION.map((from) => at(message, from));
    }
    chained = chained.map((_, n) => at(state, n) ^ at(state, n + 8));
  }
  return bytesOf(chained);
}

/** @type {(key: Bytes, counter: number) => Bytes} */
function chachaBlock(key, counter) {
  const first = [...wordsOf(utf8("expand 32-byte k"), 4), ...wordsOf(key, 8), counter, 0, 0, 0];
  const state = Uint32Array.from(first);
  for (let round = 0; round < 10; round++) mix(state, [16, 20, 24, 25], []);
  return bytesOf(state.map((word, n) => word + at(first, n)));
}

/**
 * ChaCha20-Poly1305 (RFC 8439) with a nonce of zeros and no associated data, so a key serves once.
 * @param {Bytes} key
 * @param {Bytes} plain
 */
export function encrypt(key, plain) {
  const stream = join(...Array.from({ length: 1 + Math.ceil(plain.length / BLOCK) }, (_, n) => chachaBlock(key, n)));
  const secret = plain.map((byte, n) => byte ^ at(stream, BLOCK + n));
  const covered = join(secret, new Uint8Array((-secret.length & 15) + 8), littleEndian(BigInt(secret.length), 8));
  const factor = fromLittleEndian(stream.subarray(0, 16)) & 0x0ffffffc0ffffffc0ffffffc0fffffffn;
  let sum = 0n;
  for (let start = 0; start < covered.length; start += 16) {
    sum = ((sum + fromLittleEndian(join(covered.subarray(start, start + 16), [1]))) * factor) % (2n ** 130n - 5n);
  }
  return join(secret, littleEndian(sum + fromLittleEndian(stream.subarray(16, 32)), 16));
}

/**
 * An Ed25519 public key as one for X25519: u = (1 + y) / (1 - y), as in RFC 7748.
 * @param {Bytes} key
 */
export function montgomery(key) {
  const prime = 2n ** 255n - 19n;
  const y = BigInt.asUintN(255, fromLittleEndian(key)) % prime;
  let [u, square] = [1n + y, prime + 1n - y];
  // Dividing is multiplying by the power `prime - 2`.
  for (let power = prime - 2n; power > 0n; power >>= 1n, square = (square * square) % prime) {
    if (power & 1n) u = (u * square) % prime;
  }
  return littleEndian(u, 32);
}
