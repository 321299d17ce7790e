// The package in a browser or a worker.

/** @import { Client, Options } from "./client.js" */
import { connectOn } from "./client.js";
import { webStore } from "./stores.js";

export * from "./common.js";

/**
 * Starts a client. It returns at once, and calls wait for a broker. Its default store is `localStorage`.
 * @type {(options: Options) => Promise<Client>}
 */
export const connect = (options) =>
  connectOn({ WebSocket, read: (url) => fetch(url), store: () => (globalThis.localStorage ? webStore(localStorage) : new Map()) }, options);
