// The package in Node.

/** @import { Client, Options } from "./client.js" */
/** @import { Store } from "./stores.js" */
import { existsSync, mkdirSync, readFileSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { homedir } from "node:os";
import { isAbsolute, join } from "node:path";
import Socket from "ws";
import { connectOn } from "./client.js";

export * from "./common.js";

/**
 * One file for each entry. They outlast the program, but perhaps not a loss of power.
 * @param {string} folder
 * @returns {Store}
 */
export function folderStore(folder) {
  const path = (/** @type {string} */ key) => join(folder, encodeURIComponent(key));
  return {
    get(key) {
      try {
        return readFileSync(path(key), "utf8");
      } catch (error) {
        if (/** @type {NodeJS.ErrnoException} */ (error).code !== "ENOENT") throw error;
      }
    },
    set(key, value) {
      const draft = path(`draft.${process.pid}.${key}`);
      mkdirSync(folder, { recursive: true, mode: 0o700 });
      writeFileSync(draft, value);
      renameSync(draft, path(key));
    },
    delete: (key) => rmSync(path(key), { force: true }),
    keys: () => (existsSync(folder) ? readdirSync(folder).map(decodeURIComponent) : []),
  };
}

/** By default `ws` keeps the process alive for 30 s, while it waits for a silent broker to say goodbye. */
class BriskSocket extends Socket {
  /** @param {string} url */
  constructor(url) {
    super(url, /** @type {Socket.ClientOptions} */ ({ closeTimeout: 50 }));
  }
}

function usualFolder() {
  const named = process.env.XDG_STATE_HOME ?? "";
  return join(isAbsolute(named) ? named : join(homedir(), ".local/state"), "harbourline/js");
}

/**
 * Starts a client. It returns at once, and calls wait for a broker. Its default store is a folder under
 * `~/.local/state/harbourline`, or for a test network only memory.
 * @type {(options: Options) => Promise<Client>}
 */
export const connect = (options) =>
  connectOn(
    {
      WebSocket: /** @type {typeof WebSocket} */ (/** @type {unknown} */ (BriskSocket)),
      read: (url) => readFile(url),
      store: (isTestNetwork) => (isTestNetwork ? new Map() : folderStore(usualFolder())),
    },
    options,
  );
