// Sends signed actions, and follows each to its outcome, also across a reload.

/** @import { Action, Answer, DemoTrader, Locks, SignedOrder, SignedRequest } from "./types.js" */
import { RETRY_MS, call, sleep } from "./broker.js";
import { reason } from "./dom.js";
import { seal } from "./sealing.js";
import { sign } from "./signing.js";

const WAIT_MS = "5000";
/** An answer that one tab has dismissed is kept this long for the others. */
const KEPT_MS = 86_400_000;
/** How long a tab waits to hear of the same order from the tab that is signing it. */
const OTHER_TAB_MS = 15_000;
/** A request that gets one of these errors cannot be admitted by anyone. */
const HOPELESS = ["malformed", "bad_signature", "bad_amount", "wrong_group"];
/** An action whose answer has one of these is over, and history no longer says how it ended. */
export const UNTOLD = ["not_found", "retry_too_old"];

/**
 * An action whose answer the trader has yet to see.
 * @typedef {object} Letter
 * @property {string} what
 * @property {string} account
 * @property {number} sentAt
 * @property {SignedRequest | SignedOrder} signed Sending it again cannot run it twice.
 * @property {Answer} [answer] Its outcome, once that is known.
 * @property {number} [seenAt] When some tab first dismissed that answer.
 */

/** @typedef {{key: string, letter: Letter, answer: Answer, isEarlier: boolean}} Sent */

/**
 * An order is sealed anew for each try, since a handover changes the locks.
 * @param {string} network
 * @param {Letter["signed"]} signed
 * @param {Locks} [locks] If they have just been read.
 * @returns {Promise<Answer>}
 */
async function post(network, signed, locks) {
  try {
    const body = "id" in signed ? await seal(network, signed, locks ?? (await call("locks", { asset: signed.asset }))) : signed;
    const answer = (await call("requests", { wait_ms: WAIT_MS }, body)).answers[0];
    // After these it may have run, but it will not run now, and asking again would tell no more.
    return ["forgotten", "conflict", ...UNTOLD].includes(answer.error?.code) ? { ...answer, might_run: false } : answer;
  } catch (error) {
    const code = String(error instanceof Error && error.cause);
    return { status: "unknown", might_run: !HOPELESS.includes(code), result: null, fills: [], error: { code, message: reason(error) } };
  }
}

/** @param {Answer | undefined} answer */
const didNothing = (answer) =>
  answer?.status === "never_ran" ||
  HOPELESS.includes(answer?.error?.code ?? "") ||
  ["refused", "unfilled"].includes(answer?.result?.status ?? "");

/**
 * Letters are kept in the browser's storage, under their network and when they were sent. Each tab notes in its own
 * storage which it has dismissed, since an answer that one tab has shown is still news in another.
 */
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
    sessionStorage.setItem("opened", sessionStorage.getItem("opened") ?? String(Date.now()));
    setInterval(() => this.#tend(), RETRY_MS);
  }

  /** @returns {[key: string, letter: Letter][]} */
  #stored() {
    const own = Object.entries(localStorage).filter(([key]) => key.startsWith(this.#network));
    return own.map(([key, text]) => [key, JSON.parse(text)]);
  }

  /** Those that this tab has yet to be done with. */
  #current() {
    const isOver = (/** @type {[string, Letter]} */ [key, { seenAt = Infinity }]) =>
      seenAt < Number(sessionStorage.getItem("opened")) || sessionStorage.getItem(key) !== null;
    return this.#stored().filter((stored) => !isOver(stored));
  }

  /**
   * Ends this tab's guard for an answer that the trader has seen.
   * @param {string} key
   * @param {{isLate: boolean}} how Only a late answer can be news in another tab.
   */
  dismiss(key, { isLate }) {
    const [, letter] = this.#stored().find(([stored]) => stored === key) ?? [];
    if (!letter?.answer) return;
    if (isLate) sessionStorage.setItem(key, "seen");
    this.#store(key, isLate ? { seenAt: Date.now(), ...letter } : undefined);
  }

  /** Those that have had their first try, oldest first. */
  letters() {
    const late = this.#current().filter(([key]) => !this.#new.has(key));
    return late.map(([key, letter]) => ({ key, ...letter })).sort((a, b) => a.sentAt - b.sentAt);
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
      if (letter.seenAt && Date.now() - letter.seenAt > KEPT_MS) this.#store(key);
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
    const answer = await post(this.#network, letter.signed);
    const isWaiting = localStorage.getItem(key) === JSON.stringify(letter);
    if (isWaiting && !answer.might_run) this.#store(key, { ...letter, answer: { ...answer, fills: [] } });
    await sleep(RETRY_MS);
    this.#busy.delete(key);
  }

  /**
   * Runs an action, unless an earlier one that asks the same is unanswered, or has an answer that is not dismissed.
   * Then `isEarlier` is set, that one's answer is given, and nothing new is sent. Either answer stays until it is dismissed.
   * @param {DemoTrader} trader
   * @param {Action} action
   * @param {string} what The action in words. Two with the same words ask the same.
   * @returns {Promise<Sent>}
   */
  async send(trader, action, what) {
    const label = `Trader ${trader.number}'s ${what}`;
    const send = async (/** @type {unknown} */ isAlone) => {
      const earlier = this.#current().find(([, letter]) => letter.what === label && !didNothing(letter.answer));
      if (isAlone && !earlier) return this.#sendNew(trader, action, label);
      const [key, letter] = earlier ?? (await this.#fromOtherTab(label));
      return { key, letter, answer: letter.answer ?? (await this.#post(key, letter)), isEarlier: true };
    };
    // An order has no letter until it is signed, so a lock stands for it. The browser frees that of a tab that closes.
    if (action.type !== "place" || !isSecureContext) return send(true);
    return navigator.locks.request(`${this.#network} ${label}`, { ifAvailable: true }, send);
  }

  /**
   * @param {string} label
   * @returns {Promise<[key: string, letter: Letter]>}
   */
  #fromOtherTab(label) {
    const signal = AbortSignal.timeout(OTHER_TAB_MS);
    return new Promise((resolve, reject) => {
      const hear = (/** @type {StorageEvent} */ { key, newValue }) => {
        const letter = key?.startsWith(this.#network) && newValue && JSON.parse(newValue);
        if (key && letter?.what === label && !letter.seenAt) resolve([key, letter]);
      };
      addEventListener("storage", hear, { signal });
      signal.onabort = () => reject(new Error("Nothing new was sent. Another tab was sending the same, and says what became of it."));
    });
  }

  /**
   * @param {DemoTrader} trader
   * @param {Action} action
   * @param {string} label
   * @returns {Promise<Sent>}
   */
  async #sendNew(trader, action, label) {
    const { signed, locks } = await sign(this.#network, trader, action).catch((error) => {
      throw new Error(`Nothing was sent: ${reason(error)}`);
    });
    const letter = { what: label, account: trader.account, sentAt: Date.now(), signed };
    const key = `${this.#network} ${letter.sentAt} ${label}`;
    this.#new.add(key);
    try {
      this.#store(key, letter);
      return { key, letter, answer: await this.#post(key, letter, locks), isEarlier: false };
    } finally {
      this.#new.delete(key);
      this.dispatchEvent(new Event("change"));
    }
  }

  /**
   * @param {string} key
   * @param {Letter} letter
   * @param {Locks} [locks]
   */
  async #post(key, letter, locks) {
    const answer = await post(this.#network, letter.signed, locks);
    if (!answer.might_run) this.#store(key, { ...letter, answer: { ...answer, fills: [] } });
    return answer;
  }
}
