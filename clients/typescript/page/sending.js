// Sends orders and payments. Each is in the outbox before anything is read or signed for it, and is followed
// to its end by whichever tab is there. Nothing is ever sent again by itself.

/** @import { Client, HarbourlineError, Placed, Signer, Trade, Transferred } from "../types/index.js" */
/** @import { Child } from "./dom.js" */
/** @import { Scene } from "./live.js" */
/** @import { Entry, Outcome } from "./outbox.js" */
import { dialog, el, figure, roughly, shortKey } from "./dom.js";
import { follow, on, persist, refresher, sleep, tell } from "./live.js";
import { clearNotices, dropSeenFailures, isPrompt, notify, showEntries } from "./notices.js";
import * as outbox from "./outbox.js";
import { describeFailure, describeOrder, describeRested } from "./outcomes.js";

/** @typedef {{title?: string, act: (clientId: string) => Promise<Placed | Transferred>}} Ready */
/** @typedef {(title: string, parts: Child[], action: string) => Promise<boolean>} Ask */

const ASK_AGAIN_MS = 1000;
/** @type {Outcome} */
const SENDING = { tone: "waiting", isOpen: true, text: "Sending…" };
/** @type {Outcome} */
const UNKNOWN = { tone: "unknown", isOpen: true, text: "It may have run, or may yet. This page is finding out, and will not send it again." };
/** @type {Outcome} */
const IN_DOUBT = { ...UNKNOWN, text: "Its fill is in doubt, and its funds stay locked until its groups reach each other again." };
/** @type {Outcome} */
const LOST = { tone: "unknown", text: "It may have run, but its answer can no longer be had. See your statement." };
const DID_NOT_RUN = ["refused", "never_ran", "forgotten", "not_open", "client_id_used"];
const CANNOT_BE_KNOWN = ["pruned", "duplicate", "conflict", "retry_too_old"];

let [networkId, shownOwner, session] = ["", "", new AbortController()];
const ownerOf = (/** @type {Client} */ { account }) => `${networkId}.${account}.`;
/** @type {Map<string | null, Entry>} The entries that this tab may sign for, by their client ids. */
const signable = new Map();
/** @type {Map<string, string[]>} The orders that were answered as resting, with the trades that their answers told of. */
const rested = new Map();
/** @type {Map<string, () => boolean>} For this tab's orders that wait for the book, whether the trader is still looking. */
const awaited = new Map();

/**
 * Signs an order or a payment only once its entry has its id.
 * @type {(signer: Signer) => Signer}
 */
export const throughOutbox = (signer) => ({
  publicKey: signer.publicKey,
  async sign(message, actions) {
    for (const { id, clientId } of actions.filter(({ kind }) => kind === "order" || kind === "transfer")) {
      const entry = signable.get(clientId);
      if (!entry) throw new Error("it is not in the outbox");
      entry.ids.push(id);
      await outbox.put(entry);
    }
    return signer.sign(message, actions);
  },
});

/** @type {(entry: Entry, outcome: Outcome, isSeen?: boolean) => Promise<void>} */
async function record(entry, { tone, text, place, isOpen }, isSeen = false) {
  if (entry.text !== text || entry.isOpen !== isOpen) await outbox.put(Object.assign(entry, { tone, text, place, isOpen, isSeen, at: Date.now() }));
  if (!isOpen) tell("account");
}

/** @type {(answer: Placed | Transferred) => Outcome} */
function describe(answer) {
  if (!("status" in answer)) return { tone: "done", text: "It went through." };
  if (answer.status !== "resting") return describeOrder(answer);
  if (!answer.isPaged) rested.set(answer.id, answer.trades.map((it) => it.id));
  return { ...describeOrder(answer, "is saved, and waits for the book"), tone: "waiting", isOpen: true };
}

/**
 * A group answers an order as resting even while its book is down or out of reach. The order has then met the
 * book only once it has ended, or stands short of the other side. Until then this gives nothing.
 * @type {(client: Client, answer: Placed) => Promise<Outcome | undefined>}
 */
async function onceInBook(client, answer) {
  const { id, marketKey: market, side, price } = answer;
  if (!market || !side || !price) return describeOrder(answer);
  const best = await client.fetchBestPrice({ market, side }).catch(() => undefined);
  const isClear = best === null || (best !== undefined && (side === "buy" ? 1 : -1) * (roughly(best) - roughly(price)) > 0);
  try {
    const now = await client.fetchOrder({ id, quick: true });
    return now.status === "pending" || (now.status === "resting" && !isClear) ? undefined : describeRested(answer, now);
  } catch (error) {
    return ["not_kept", "not_found"].includes(/** @type {HarbourlineError} */ (error).code) ? describeRested(answer, null) : undefined;
  }
}

/**
 * What the groups say of an entry's actions, of which at most one can have run.
 * @type {(client: Client, entry: Entry) => Promise<Outcome>}
 */
async function lookUp(client, entry) {
  const results = await Promise.allSettled(entry.ids.map((id) => client.resolve({ id, account: client.account ?? undefined, byItself: true })));
  const answer = /** @type {Placed | Transferred | undefined} */ (results.find((it) => it.status === "fulfilled")?.value);
  if (answer) {
    const told = describe(answer);
    if (!told.isOpen) return told;
    await record(entry, told);
    return (await onceInBook(client, /** @type {Placed} */ (answer))) ?? told;
  }
  const errors = results.map((it) => /** @type {HarbourlineError} */ (/** @type {PromiseRejectedResult} */ (it).reason));
  const doubts = errors.filter((it) => it.mightRun || !DID_NOT_RUN.includes(it.code));
  if (doubts.length === 0) return describeFailure(errors.at(-1) ?? "its page was closed before it was signed");
  if (doubts.every((it) => CANNOT_BE_KNOWN.includes(it.code))) return LOST;
  return doubts.some((it) => it.code === "in_doubt") ? IN_DOUBT : entry.tone === "waiting" ? entry : UNKNOWN;
}

/**
 * Follows an entry that its sender has left open.
 * @type {(client: Client, key: string, signal: AbortSignal) => Promise<void>}
 */
async function findOut(client, key, signal) {
  const entry = await outbox.get(key);
  if (!entry?.isOpen) return;
  if (entry.ids.length > 0 && entry.text === SENDING.text) await record(entry, UNKNOWN);
  while (!signal.aborted) {
    await record(entry, await lookUp(client, entry), awaited.get(key)?.());
    if (!entry.isOpen) return void awaited.delete(key);
    await sleep(ASK_AGAIN_MS);
  }
}

/**
 * Stores `entry`, unless it may repeat one whose outcome the trader has missed, and they then go back.
 * @type {(owner: string, entry: Entry, ask: Ask) => Promise<boolean>}
 */
async function admit(owner, entry, ask) {
  const accepted = new Set();
  for (;;) {
    const missed = await navigator.locks.request(owner, async () => {
      const found = (await outbox.entriesOf(owner)).filter((it) => !it.isSeen && it.tone !== "failed" && !accepted.has(it.key));
      if (found.length === 0) await outbox.put(entry);
      return found.sort((a, b) => b.at - a.at);
    });
    if (missed.length === 0) return true;
    const lines = missed.map((it) => el("p", "warn", `${it.title}. ${it.text}`));
    if (!(await ask("Is this a new one?", [el("p", "", `${entry.title} would be in addition to:`), ...lines], "Send it too"))) return false;
    for (const { key } of missed) accepted.add(key);
  }
}

/**
 * Sends what `prepare` gives, which may first read and ask. If that gives nothing or throws, so does this, and
 * nothing is sent. Else it returns as the action leaves, and `ended` then says whether that has run or may have.
 * @type {(client: Client, title: string, prepare: (ask: Ask) => Promise<Ready | undefined>) => Promise<{ended: Promise<boolean>} | undefined>}
 */
export async function send(client, title, prepare) {
  const [clientId, owner, { signal }] = [crypto.randomUUID(), ownerOf(client), session];
  /** @type {Entry} */
  const entry = { key: owner + clientId, title, ids: [], at: Date.now(), tone: "waiting", text: "Checking…", isOpen: true };
  let lookedAt = Date.now();
  /** @type {Ask} */
  const ask = async (heading, parts, action) => !signal.aborted && dialog(heading, parts, { action }).finally(() => (lookedAt = Date.now()));
  const isSeen = () => !signal.aborted && isPrompt(lookedAt);

  /** @param {Ready} ready */
  async function run({ act }) {
    signable.set(clientId, entry);
    const [result] = await Promise.allSettled([act(clientId)]);
    signable.delete(clientId);
    const outcome = result.status === "fulfilled" ? describe(result.value) : result.reason.mightRun ? UNKNOWN : describeFailure(result.reason);
    // If the end cannot be stored, the entry stays open there, and is followed.
    await record(entry, outcome, outcome !== UNKNOWN && isSeen()).catch(() => notify(entry.title, { ...outcome, isOpen: false }));
    // The account's own notices are no longer shown.
    if (owner !== shownOwner) notify(`${entry.title}, from ${shortKey(client.account ?? "")}`, outcome.isOpen ? { tone: "unknown", text: "Open that account again to see its end." } : outcome);
    if (result.status === "rejected" || !outcome.isOpen) return { hasRun: outcome.tone !== "failed" };
    const inBook = onceInBook(client, /** @type {Placed} */ (result.value)).then((it) => (it ? record(entry, it, isSeen()) : void awaited.set(entry.key, isSeen))).catch(() => {});
    return { hasRun: true, inBook };
  }

  dropSeenFailures();
  const release = await hold(entry.key);
  /** @type {Ready | undefined} */
  let ready;
  try {
    const prepared = (await admit(owner, entry, ask)) ? await prepare(ask) : undefined;
    if (prepared) await record(Object.assign(entry, { title: prepared.title ?? title }), SENDING);
    ready = prepared;
  } finally {
    if (!ready) await outbox.remove(entry.key).finally(release);
  }
  if (!ready) return;
  const running = run(ready);
  running.then((it) => it.inBook).finally(release);
  return { ended: running.then((it) => it.hasRun) };
}

/**
 * Takes a lock that all tabs share, until the function that it gives is called or this tab closes.
 * @type {(name: string) => Promise<() => void>}
 */
const hold = (name) => new Promise((held, failed) => navigator.locks.request(name, () => new Promise((release) => held(() => release(null)))).catch(failed));

/**
 * Takes over what release 0.7.0 has left: its late notices, and actions with no client id and no outcome.
 * @param {Client} client
 */
async function adopt(client) {
  const [owner, at] = [ownerOf(client), Date.now()];
  for (const key of Object.keys(localStorage).filter((it) => it.startsWith(`notice.${owner}`))) {
    const notice = JSON.parse(localStorage.getItem(key) ?? "{}");
    await outbox.put({ ...notice, ...(notice.text === LOST.text && LOST), key: key.slice("notice.".length), ids: [], at });
    localStorage.removeItem(key);
  }
  for (const { id, text, clientId } of await client.unfinished()) {
    if (!clientId && !(await outbox.get(owner + id))) await outbox.put({ ...UNKNOWN, key: owner + id, title: `Earlier: ${text}`, ids: [id], at });
  }
}

/**
 * Shows and follows the outbox of the client's account, until this is called again or `lifetime` ends.
 * @type {(client: Client, network: string, lifetime: AbortSignal) => Promise<void>}
 */
export async function showOutbox(client, network, lifetime) {
  session.abort();
  [networkId, session] = [network, new AbortController()];
  const [owner, signal] = [(shownOwner = ownerOf(client)), AbortSignal.any([session.signal, lifetime])];
  clearNotices();
  const followed = new Set();
  const show = (/** @type {Entry[]} */ entries) => {
    showEntries(entries);
    for (const { key } of entries.filter((it) => it.isOpen && !followed.has(it.key))) {
      followed.add(key);
      persist(signal, () => navigator.locks.request(key, { signal }, () => findOut(client, key, signal)), () => {}).then(() => followed.delete(key));
    }
  };
  const refresh = refresher(signal, { read: () => outbox.entriesOf(owner), show, failed() {}, gapMs: 0 });
  on("outbox", signal, refresh);
  await adopt(client);
  refresh();
}

/**
 * Tells of each trade in the chosen market that no order's answer has told of.
 * @param {Scene} scene
 */
export function announceFills({ client, market, signal }) {
  /** @type {string | undefined} */
  let after;
  const announce = (/** @type {Trade} */ { id, order, role, side, amount, price, place, cursor }) => {
    after = cursor ?? after;
    const text = `You ${side === "buy" ? "bought" : "sold"} ${figure(amount)} ${market.base} at ${figure(price)} ${market.quote}.`;
    if (role === "maker" || rested.get(order)?.includes(id) === false) notify("Your order has traded", { tone: "done", text, place }, id);
  };
  const noteEnd = (/** @type {any} */ { code, resume }) => (after = code === "not_kept" ? undefined : (resume ?? after));
  persist(signal, () => follow(signal, client.watchMyTrades({ market: market.name, after }), announce), noteEnd);
}
