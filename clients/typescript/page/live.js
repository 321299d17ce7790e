// Keeps parts of the page current for as long as their market and account are the chosen ones.

/** @import { Client, Market, Network, Stream } from "../types/index.js" */

/**
 * @typedef {object} Config
 * @property {string} [name]
 * @property {string[]} [brokers]
 * @property {{to: string, ppm: number}} [fee]
 * @property {Record<string, string>} [deposits] By asset, how to pay in.
 * @property {boolean} [ownProgram]
 */

/**
 * What the page shows. `signal` is aborted when any of it changes.
 * @typedef {object} Scene
 * @property {Client} client
 * @property {Config} config
 * @property {Network} network
 * @property {Market} market
 * @property {AbortSignal} signal
 */

const RETRY_MS = 1000;

/** Carries word between the parts: `book`, `trade`, `price`, `account`, `balance`, `orders`, `outbox`, `tab` and `market`. */
const bus = new EventTarget();

/** @type {(name: string, detail?: unknown) => void} */
export const tell = (name, detail) => void bus.dispatchEvent(new CustomEvent(name, { detail }));

/** @type {(name: string, signal: AbortSignal, hear: (detail: any) => void) => void} */
export const on = (name, signal, hear) => bus.addEventListener(name, (event) => hear(/** @type {CustomEvent} */ (event).detail), { signal });

export const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * Runs `work` again whenever it fails.
 * @type {(signal: AbortSignal, work: () => Promise<unknown>, failed: (error: unknown) => void) => Promise<void>}
 */
export async function persist(signal, work, failed) {
  while (!signal.aborted) {
    try {
      return void (await work());
    } catch (error) {
      if (/** @type {{code?: string}} */ (error).code === "market_replaced") tell("market");
      if (!signal.aborted) failed(error);
      await sleep(RETRY_MS);
    }
  }
}

/**
 * @template T
 * @param {AbortSignal} signal
 * @param {Stream<T>} stream
 * @param {(item: T) => unknown} show
 */
export async function follow(signal, stream, show) {
  if (signal.aborted) stream.stop();
  signal.addEventListener("abort", stream.stop);
  try {
    for await (const item of stream) await show(item);
  } finally {
    signal.removeEventListener("abort", stream.stop);
  }
}

/**
 * Gives a function that asks for a new read. Reads never overlap, one that fails is made again, and
 * each request is followed by a read that began after it.
 * @template T
 * @param {AbortSignal} signal
 * @param {{read: () => Promise<T>, show: (value: T) => void, failed: (error: unknown) => void, gapMs?: number}} parts
 */
export function refresher(signal, { read, show, failed, gapMs = 200 }) {
  let [isWanted, isRunning] = [false, false];
  const once = async () => {
    isWanted = false;
    const value = await read();
    if (!signal.aborted) show(value);
  };
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    while (isWanted && !signal.aborted) {
      await persist(signal, once, failed);
      await sleep(gapMs);
    }
    isRunning = false;
  };
}

/** @type {(signal: AbortSignal, ms: number, work: () => unknown) => void} */
export function every(signal, ms, work) {
  const timer = setInterval(() => document.hidden || work(), ms);
  signal.addEventListener("abort", () => clearInterval(timer));
}

/**
 * Asks for `refresh` when the tab `panel` is shown, and while it is, at each change to the account.
 * @type {(signal: AbortSignal, panel: HTMLElement, refresh: () => unknown) => void}
 */
export function whileShown(signal, panel, refresh) {
  const ifShown = () => panel.hidden || refresh();
  for (const name of ["tab", "account"]) on(name, signal, ifShown);
  ifShown();
}
