// Carries calls to a core and signatures back. `crates/calls/src/session.rs` lists the messages.

/** @import { Intent, Stream } from "./calls.js" */
/** @import { Signer } from "./signers.js" */
/** @import { Store } from "./stores.js" */
import { HarbourlineError, badRequest, messageOf } from "./errors.js";
import { fromHex, toHex } from "./signers.js";

/** @typedef {{send(text: string): void, close(): void}} Channel */
/** @typedef {{hear(text: string): void, end(why: string): void}} Listener */
/** @typedef {{signer?: Signer, account?: string, timeoutMs?: number}} Caller */
/** @typedef {{result?: any, done?: boolean, error?: ConstructorParameters<typeof HarbourlineError>[0]}} Reply */
/** @typedef {{name: string, resolve(reply: Reply): void}} Waiter */

/** The calls that sign no action. */
const READS = /^(fetch|watch|load|preview|verify|confirm|prove|certificate)/;

export class Connection {
  /** @type {{calls: string[], streams: string[]}} */
  names = { calls: [], streams: [] };
  /** Starts the key of each of this network's unfinished actions. */
  journal = "";
  /** @type {Promise<string>} */
  closed;
  /** @type {Channel | undefined} */
  #channel;
  #store;
  #count = 0;
  /** @type {Map<number, Waiter>} */
  #waiters = new Map();
  /** @type {Map<string, Signer>} */
  #signers = new Map();
  /** Why the store has kept actions from being signed. @type {Map<string, string>} */
  #unstored = new Map();
  /** @type {string | undefined} */
  #whyClosed;
  /** @type {(why: string) => void} */
  #tellClosed = () => {};

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.closed = new Promise((resolve) => (this.#tellClosed = resolve));
  }

  /** @param {(listener: Listener) => Promise<Channel>} dial */
  async open(dial) {
    const greeting = this.#await(0, "fetchNames");
    const channel = dial({ hear: (text) => this.#hear(JSON.parse(text)), end: (why) => this.close(why) });
    [this.#channel] = await Promise.all([channel, greeting]);
    this.journal = `sent.${(await this.call({}, "fetchNetwork")).id}.`;
  }

  /** @param {string} why */
  close(why) {
    if (this.#whyClosed) return;
    this.#whyClosed = why;
    this.#channel?.close();
    for (const { name, resolve } of this.#waiters.values()) {
      resolve({ error: { code: "closed", message: why, mightRun: !READS.test(name) } });
    }
    this.#waiters.clear();
    this.#tellClosed(why);
  }

  /** @type {(caller: Caller, name: string, params?: object) => Promise<any>} */
  async call(caller, name, params) {
    return (await this.#start(++this.#count, caller, name, params)).result;
  }

  /** @type {(caller: Caller, name: string, params?: object) => Stream<any>} */
  stream(caller, name, params) {
    const id = ++this.#count;
    const ready = (async () => void (await this.#start(id, caller, name, params)))();
    let [hasEnded, last] = [false, ready.catch(() => {})];
    /** @type {string | undefined} */
    let sent;
    const stop = () => {
      if (!hasEnded && !this.#whyClosed) this.#send({ stop: id });
      // Its caller has left before the answer. It stays unfinished only while nobody can learn that.
      if (!hasEnded && sent) this.call(caller, "resolve", { id: sent, byItself: true }).catch(() => {});
      hasEnded = true;
      this.#waiters.get(id)?.resolve({ done: true });
      this.#waiters.delete(id);
    };
    /** @returns {Promise<IteratorResult<any>>} */
    const pull = async () => {
      try {
        if (!hasEnded) await ready;
        const { result, done } = hasEnded ? { done: true } : await this.#ask(id, name, { next: id });
        if (result?.step === "sent") sent = result.id;
        if (!done) return { value: result, done: false };
        sent = undefined;
      } catch (error) {
        sent = undefined;
        stop();
        throw error;
      }
      stop();
      return { value: undefined, done: true };
    };
    return {
      ready,
      stop,
      next() {
        const item = last.then(pull);
        last = item.then(() => {}, () => {});
        return item;
      },
      return: async () => (stop(), { value: undefined, done: true }),
      [Symbol.asyncIterator]() {
        return this;
      },
    };
  }

  /** @returns {Promise<(Intent & {signedAt: number})[]>} */
  async unfinished() {
    const keys = [...(await this.#store.keys())].filter((key) => key.startsWith(this.journal));
    const kept = await Promise.all(keys.map((key) => this.#kept(key)));
    return kept.flatMap((it) => it ?? []).sort((a, b) => a.signedAt - b.signedAt);
  }

  /**
   * The account that an unfinished action was signed for.
   * @param {string} id
   */
  async ownerOf(id) {
    return /^[\w-]+$/.test(id) ? (await this.#kept(this.journal + id))?.account || undefined : undefined;
  }

  /** @type {(key: string) => Promise<(Intent & {signedAt: number}) | undefined>} */
  async #kept(key) {
    const text = await this.#store.get(key);
    if (typeof text !== "string") return undefined;
    try {
      const kept = JSON.parse(text);
      if (typeof kept.id === "string") return kept;
    } catch {
      // It may have run all the same, and its key has its id.
    }
    return { id: key.slice(this.journal.length), kind: "order", account: "", clientId: null, text: "an order or transfer whose record is damaged", signedAt: 0 };
  }

  /** @type {(id: number, caller: Caller, name: string, params?: object) => Promise<Reply>} */
  #start(id, { signer, account, timeoutMs }, name, params = {}) {
    if (signer) this.#signers.set(signer.publicKey.toLowerCase(), signer);
    return this.#ask(id, name, { call: { id, name, params, key: signer?.publicKey, account, timeoutMs } });
  }

  /** @type {(id: number, name: string, message: object) => Promise<Reply>} */
  #ask(id, name, message) {
    // A stream that is asked for its next item has begun, and so has its order.
    const mightRun = "next" in message && !READS.test(name);
    if (this.#whyClosed) throw new HarbourlineError({ code: "closed", message: this.#whyClosed, mightRun });
    try {
      this.#send(message);
    } catch (error) {
      throw badRequest(messageOf(error));
    }
    return this.#await(id, name);
  }

  /** @type {(id: number, name: string) => Promise<Reply>} */
  async #await(id, name) {
    /** @type {Reply} */
    const reply = await new Promise((resolve) => this.#waiters.set(id, { name, resolve }));
    // It is made here, so that its stack shows the caller.
    if (reply.error) throw new HarbourlineError(reply.error);
    return reply;
  }

  /** @param {object} message */
  #send(message) {
    // JSON would turn NaN into null, and so into an option that was left out.
    const check = (/** @type {string} */ key, /** @type {unknown} */ value) => {
      if (typeof value === "number" && !Number.isFinite(value)) throw new Error(`${key} is ${value}`);
      if (typeof value === "string" && !value.isWellFormed()) throw new Error(`${key} has half of a character`);
      return value;
    };
    this.#channel?.send(JSON.stringify(message, check));
  }

  /** @param {any} message */
  #hear(message) {
    if (this.#whyClosed) return;
    if ("sign" in message) return void this.#sign(message);
    if ("calls" in message) this.names = message;
    const { id = 0, settled = [] } = /** @type {{id?: number, settled?: string[]}} */ (message);
    const waiter = this.#waiters.get(id);
    this.#waiters.delete(id);
    for (const action of settled) {
      if (message.error?.code === "not_sent") message.error.message = this.#unstored.get(action) ?? message.error.message;
      this.#unstored.delete(action);
    }
    // If nobody is told of an outcome, the action stays unfinished.
    if (!waiter) return;
    const forget = async (/** @type {string} */ action) => this.#store.delete(this.journal + action);
    settled.forEach((action) => forget(action).catch(() => {}));
    waiter.resolve(message);
  }

  /**
   * Orders and transfers are written down first, so none can leave and be forgotten.
   * @param {{sign: number, key: string, message: string, actions: Intent[]}} wanted
   */
  async #sign({ sign: id, key, message, actions }) {
    let signature = null;
    try {
      const kept = actions.filter(({ kind }) => kind === "order" || kind === "transfer");
      const written = kept.map(async (it) => this.#store.set(this.journal + it.id, JSON.stringify({ ...it, signedAt: Date.now() })));
      await Promise.all(written).catch((error) => {
        actions.forEach((it) => this.#unstored.set(it.id, `nothing was sent, since the store cannot be written: ${messageOf(error)}`));
        throw error;
      });
      const signed = await this.#signers.get(key)?.sign(fromHex(message), actions);
      signature = signed ? toHex(signed) : null;
    } catch (error) {
      console.warn("harbourline: nothing was signed:", messageOf(error));
    }
    if (!this.#whyClosed) this.#send({ signed: { id, signature } });
  }
}
