// Each order and payment, from the press of its button until the trader has seen its end. All tabs share it.

import { database } from "./database.js";
import { tell } from "./live.js";

/**
 * @typedef {object} Outcome
 * @property {"waiting" | "done" | "failed" | "unknown"} tone Only after `failed` is it known that nothing traded or was paid.
 * @property {string} text
 * @property {string | null} [place] Where a fill's certificate is.
 * @property {boolean} [isOpen] Whether there is more to find out.
 */

/**
 * @typedef {object} About
 * @property {string} key Its network and account, and then its client id.
 * @property {string} title
 * @property {number} at When it last changed.
 * @property {boolean} [isSeen] Its answer came while the trader was looking.
 */

/** @typedef {About & Outcome} Notice */
/** @typedef {Notice & {ids: string[]}} Entry `ids` are the actions that have been signed for it. */

const inOutbox = database("harbourline-outbox", "entries");
const otherTabs = new BroadcastChannel("outbox");
otherTabs.onmessage = () => tell("outbox");
const changed = () => (otherTabs.postMessage(null), tell("outbox"));

/** @type {(owner: string) => Promise<Entry[]>} */
export const entriesOf = (owner) => inOutbox("readonly", (store) => store.getAll(IDBKeyRange.bound(owner, `${owner}\uffff`)));

/** @type {(key: string) => Promise<Entry | undefined>} */
export const get = (key) => inOutbox("readonly", (store) => store.get(key));

/**
 * Only the tab that holds the Web Lock named by an open entry's key may write that entry.
 * @type {(entry: Entry) => Promise<void>}
 */
export const put = (entry) => inOutbox("readwrite", (store) => store.put(entry, entry.key)).then(changed);

/** @type {(key: string) => Promise<void>} */
export const remove = (key) => inOutbox("readwrite", (store) => store.delete(key)).then(changed);
