// What the package has on every platform.

export { HarbourlineError } from "./errors.js";
export { importKeyPair, newSecret, signerOf } from "./signers.js";

/** @typedef {import("./client.js").Client} Client */
/** @typedef {import("./client.js").Options} Options */
/** @typedef {import("./signers.js").Signer} Signer */
/** @typedef {import("./stores.js").Store} Store */
