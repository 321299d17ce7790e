// What a seal needs and WebCrypto lacks. `node noble/build.js` bundles it as site/noble.js.

import { ed25519 } from "@noble/curves/ed25519.js";

export { chacha20poly1305 } from "@noble/ciphers/chacha.js";
export { blake3 } from "@noble/hashes/blake3.js";
export const { toMontgomery } = ed25519.utils;
