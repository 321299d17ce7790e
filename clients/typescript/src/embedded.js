// Runs the core here, as WebAssembly. `crates/wasm` is the other side of this.

/** @import { Platform } from "./client.js" */
/** @import { Channel, Listener } from "./connection.js" */
/** @import { Store } from "./stores.js" */
import load, { Core } from "../core/core.js";
import { badRequest, messageOf } from "./errors.js";

/** A broker that leaves this much unread is hung up on. */
const MOST_UNSENT_BYTES = 16 << 20;

/** @type {Promise<unknown> | undefined} */
let loading;
/** @type {Set<Listener>} */
const listeners = new Set();
/** @type {string | undefined} */
let fault;

/** @type {(error: unknown) => string} */
const causeOf = (error) => (error instanceof AggregateError ? error.errors.map(messageOf).join(", ") : messageOf(error));

/**
 * A bundler may have moved this module away from the core's file. It then takes the copy that is a module.
 * @param {Platform} platform
 */
async function loadCore(platform) {
  try {
    await load({ module_or_path: platform.read(new URL("../core/core_bg.wasm", import.meta.url)) });
  } catch (error) {
    const inline = await import("../core/inline.js").catch(() => Promise.reject(error));
    await load({ module_or_path: Uint8Array.from(atob(inline.default), (it) => it.charCodeAt(0)) });
  }
}

/** @type {(platform: Platform, url: string, listener: (frame?: Uint8Array) => void, note: (why: string) => void) => {send(frame: Uint8Array): void, close(): void}} */
function openSocket(platform, url, listener, note) {
  /** @type {WebSocket | undefined} */
  let socket;
  /** @type {Uint8Array[]} */
  const early = [];
  let isOpen = true;
  const close = () => {
    isOpen = false;
    socket?.close();
  };
  const end = () => isOpen && !fault && (close(), listener());
  try {
    socket = new platform.WebSocket(url);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => early.splice(0).forEach((frame) => socket?.send(frame));
    socket.onmessage = ({ data }) => (data instanceof ArrayBuffer ? isOpen && !fault && listener(new Uint8Array(data)) : end());
    socket.onclose = ({ code, reason }) => (isOpen && note(`it ended the session: ${reason || code}`), end());
    // A browser tells a page no cause.
    socket.onerror = (event) => (isOpen && note(("error" in event && causeOf(event.error)) || "the WebSocket failed, and the console says why"), end());
  } catch {
    note("no WebSocket can be opened to that URL from here");
    queueMicrotask(end);
  }
  return {
    close,
    // The frame is a view of the module's memory, which the next call may change.
    send(frame) {
      if (!socket || !isOpen) return;
      if (socket.bufferedAmount > MOST_UNSENT_BYTES) queueMicrotask(end);
      else if (socket.readyState === socket.CONNECTING) early.push(frame.slice());
      else socket.send(frame.slice());
    },
  };
}

/**
 * @param {Platform} platform
 * @param {{genesis: string, brokers: string[], store: Store, rosterKey: string}} network
 * @param {Listener} listener
 * @returns {Promise<Channel>}
 */
export async function embed(platform, { genesis, brokers, store, rosterKey }, listener) {
  loading ??= loadCore(platform);
  await loading.catch((error) => {
    loading = undefined;
    throw error;
  });
  if (fault) throw new Error(fault);
  /** @type {Set<{close(): void}>} */
  const sockets = new Set();
  /** @type {Map<string, string>} */
  const failures = new Map();
  let isClosed = false;
  const start = (/** @type {string | undefined} */ roster) =>
    new Core(genesis, brokers, {
      hear: listener.hear,
      whyEnded: (/** @type {string} */ url) => failures.get(url),
      keptRoster: () => roster,
      async keepRoster(/** @type {string} */ text) {
        try {
          await store.set(rosterKey, text);
        } catch (error) {
          console.warn("harbourline: the handovers could not be stored:", messageOf(error));
        }
      },
      open(/** @type {string} */ url, /** @type {(frame?: Uint8Array) => void} */ hear) {
        if (isClosed) return { send() {}, close() {} };
        const socket = openSocket(platform, url, hear, (why) => failures.set(url, why));
        sockets.add(socket);
        return { send: socket.send, close: () => (sockets.delete(socket), socket.close()) };
      },
      crash(/** @type {string} */ why) {
        fault = `the client's core has failed, and the program must start again: ${why}`;
        listeners.forEach((each) => each.end(/** @type {string} */ (fault)));
      },
    });
  const roster = await store.get(rosterKey);
  let core;
  // Handovers prove themselves, so damaged ones can be learnt again.
  for (const kept of [roster, undefined]) {
    try {
      core ??= start(kept);
    } catch (error) {
      if (kept === undefined) throw badRequest(`the genesis file cannot be used: ${messageOf(error)}`);
    }
  }
  const started = /** @type {Core} */ (core);
  listeners.add(listener);
  return {
    send: (text) => started.send(text),
    close() {
      isClosed = true;
      listeners.delete(listener);
      sockets.forEach((socket) => socket.close());
      if (!fault) started.free();
    },
  };
}
