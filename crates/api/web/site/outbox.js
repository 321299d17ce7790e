// Sends signed actions, and follows each to its outcome, also across a reload.

/** @import { Answer, DemoTrader, SignedRequest } from "./types.js" */
import { RETRY_MS, call, sleep } from "./broker.js";
import { reason } from "./dom.js";
import { sign } from "./signing.js";

const WAIT_MS = "5000";
/** Someone who asks the same again this soon after a late answer may not have seen that answer. */
const UNSEEN_MS = 60_000;
/** A request that gets one of these errors cannot be admitted by anyone. */
const HOPELESS = ["malformed", "bad_signature", "bad_amount", "wrong_group"];

/**
 * An action that was not answered at once.
 * @typedef {object} Letter
 * @property {string} what
 * @property {number} sentAt
 * @property {SignedRequest} signed Sending it again cannot run it twice.
 * @property {Answer} [answer] Its outcome, once that is known.
 * @property {number} [answeredAt]
 */

/**
 * @param {SignedRequest} signed
 * @returns {Promise<Answer>}
 */
const post = (signed) =>
  call("requests", { wait_ms: WAIT_MS }, signed).then(
    ({ answers }) => answers[0],
    (error) => ({ status: "unknown", might_run: !HOPELESS.includes(error.cause), result: null, fills: [], error }),
  );

/** Letters are kept in the browser's storage, under their network, their trader and what they ask. */
export class Outbox extends EventTarget {
  #network;
  /** @type {Set<string>} The letters that this tab is sending for the first time. */
  #new = new Set();
  /** @type {Set<string>} Those that it is sending again. */
  #busy = new Set();

  /** @param {string} network */
  constructor(network) {
    super();
    this.#network = network;
    setInterval(() => this.#tend(), RETRY_MS);
  }

  /** @returns {[key: string, letter: Letter][]} */
  #stored() {
    const own = Object.entries(localStorage).filter(([key]) => key.startsWith(this.#network));
    return own.map(([key, text]) => [key, JSON.parse(text)]);
  }

  /** Those that have had their first try, oldest first. */
  letters() {
    const late = this.#stored().filter(([key]) => !this.#new.has(key));
    return late.map(([, letter]) => letter).sort((a, b) => a.sentAt - b.sentAt);
  }

  /**
   * @param {string} key
   * @param {Letter} [letter]
   */
  #store(key, letter) {
    if (letter) localStorage.setItem(key, JSON.stringify(letter));
    else localStorage.removeItem(key);
    this.dispatchEvent(new Event("change"));
  }

  #tend() {
    for (const [key, letter] of this.#stored()) {
      if (letter.answeredAt && Date.now() - letter.answeredAt > UNSEEN_MS) this.#store(key);
      else if (!letter.answer && !this.#new.has(key) && !this.#busy.has(key)) this.#askAgain(key, letter);
    }
    this.dispatchEvent(new Event("change"));
  }

  /**
   * @param {string} key
   * @param {Letter} letter
   */
  async #askAgain(key, letter) {
    this.#busy.add(key);
    const answer = await post(letter.signed);
    const isWaiting = localStorage.getItem(key) === JSON.stringify(letter);
    if (isWaiting && !answer.might_run) this.#store(key, { ...letter, answer: { ...answer, fills: [] }, answeredAt: Date.now() });
    await sleep(RETRY_MS);
    this.#busy.delete(key);
  }

  /**
   * Runs an action, unless an earlier one that asks the same is unanswered, or has only just been. That one is then
   * given as `earlier`, with its answer, and nothing new is sent.
   * @param {DemoTrader} trader
   * @param {object} action
   * @param {string} what The action in words. Two with the same words ask the same.
   * @returns {Promise<{answer: Answer, earlier?: Letter}>}
   */
  async send(trader, action, what) {
    const key = `${this.#network} ${trader.account} ${what}`;
    const stored = this.#stored().find(([other]) => other === key)?.[1];
    const isLive = stored && Date.now() - (stored.answeredAt ?? Date.now()) <= UNSEEN_MS;
    const earlier = isLive && stored.answer?.status !== "never_ran" ? stored : undefined;
    const signed =
      earlier?.signed ??
      (await sign(this.#network, trader, action).catch((error) => {
        throw new Error(`Nothing was sent: ${reason(error)}`);
      }));
    if (!earlier) this.#new.add(key);
    try {
      if (!earlier) this.#store(key, { what: `Trader ${trader.number}'s ${what}`, sentAt: Date.now(), signed });
      const answer = earlier?.answer ?? (await post(signed));
      if (!answer.might_run) this.#store(key);
      return { answer, earlier };
    } finally {
      this.#new.delete(key);
      this.dispatchEvent(new Event("change"));
    }
  }
}
