// Tells what became of each action. An outcome that is not known is followed until it is, also after a
// reload, and nothing is ever sent again by itself.

/** @import { Answer, Client, Placed, TakenBack, Trade } from "../types/index.js" */
/** @import { Scene } from "./live.js" */
import { HarbourlineError } from "../src/index.js";
import { button, byId, el, figure, fill, mean, money, roughly, sentence } from "./dom.js";
import { follow, persist, sleep, tell } from "./live.js";

/**
 * @typedef {object} Notice
 * @property {string} title
 * @property {"waiting" | "done" | "failed" | "unknown"} tone
 * @property {string} text
 * @property {string | null} [place] Where a fill's certificate is.
 * @property {boolean} [isLate] It came when its sender may have stopped looking, so it stays until dismissed.
 */

const PROMPT_MS = 3000;
const SHOWN_MS = 8000;
/** A narrower screen has room for only one passing notice. */
const NARROW_PX = 820;
const UNKNOWN = "It may have run, or may yet. This page is finding out, and will not send it again.";

/** @type {Map<string, {notice: Notice, box: HTMLElement}>} */
const shown = new Map();
/** The ids of the actions that are being followed. */
const followed = new Set();
/** Starts the key of each of the account's late notices. */
let keptUnder = "";
let underWay = 0;

/** @param {string} key */
function dismiss(key) {
  shown.get(key)?.box.remove();
  shown.delete(key);
  localStorage.removeItem(key);
}

/** @type {(key: string, notice: Notice) => void} */
function show(key, notice) {
  const { title, tone, text, place, isLate } = notice;
  const isOver = tone === "done" || tone === "failed";
  if (isOver && isLate) localStorage.setItem(key, JSON.stringify(notice));
  if (!key.startsWith(keptUnder)) return;
  const box = shown.get(key)?.box ?? byId("notices").appendChild(el("div", ""));
  const certificate = place && button("Verified certificate", () => (location.hash = place), "link");
  const close = isOver && Object.assign(button("×", () => dismiss(key)), { ariaLabel: "Dismiss" });
  box.className = `notice ${tone}`;
  fill(box, el("div", "", el("strong", "", title), el("span", "", text), certificate), close);
  shown.set(key, { notice, box });
  if (tone !== "done" || isLate) return;
  const passing = [...shown].filter(([, it]) => it.notice.tone === "done" && !it.notice.isLate);
  passing.slice(0, innerWidth < NARROW_PX ? -1 : -3).forEach(([other]) => other === key || dismiss(other));
  setTimeout(() => dismiss(key), SHOWN_MS);
}

/** @param {Placed} order */
export function describeOrder({ status, filled, resting, average, fee, trades, explanation, ownOffersCancelled, ownOffersEnding }) {
  const charge = fee && roughly(fee.amount) > 0 ? `, for a fee of ${money(fee)}` : "";
  const traded = filled === null ? "It traded." : roughly(filled) > 0 && `Filled ${figure(filled)} at ${mean(average)}${charge}.`;
  const parts = [
    status === "unfilled" ? "Nothing traded, and the order is over." : traded,
    status === "resting" && `${figure(resting)} went into the book.`,
    status === "cancelled" && "The rest was cancelled.",
    explanation && sentence(explanation),
    ownOffersCancelled.length > 0 && `It met ${ownOffersCancelled.length} of your own orders, now cancelled.`,
    ownOffersEnding.length > 0 && `It met ${ownOffersEnding.length} of your own orders, which are being cancelled.`,
  ];
  return { text: parts.filter(Boolean).join(" "), place: trades[0]?.place };
}

/** @param {TakenBack} answer */
export function describeCancel({ wasOpen, amount, filled }) {
  if (!wasOpen) return { text: "It was no longer open. It may have filled: see your order history." };
  const before = filled && roughly(filled) > 0 ? ` ${figure(filled)} had filled.` : "";
  return { text: `${amount ? `Its size is now ${figure(amount)}.` : "Cancelled."}${before}` };
}

/** @type {(client: Client, answer: Answer) => Promise<{text: string, place?: string | null}>} */
async function describeLate(client, answer) {
  if (answer.kind === "takenBack") return describeCancel(answer);
  if (answer.kind !== "placed") return { text: "It went through." };
  const told = describeOrder(answer);
  const now = answer.status === "resting" && (await client.fetchOrder({ id: answer.id }).catch(() => null));
  const since = now && now.status !== "resting" ? ` It has since ${now.status === "filled" ? "filled" : `ended, with ${figure(now.filled)} filled`}.` : "";
  return { ...told, text: told.text + since };
}

/** @param {unknown} error */
function describeFailure(error) {
  const code = error instanceof HarbourlineError && error.code;
  if (code === "never_ran" || code === "forgotten") return "It never ran, and now never can. Nothing changed.";
  if (code === "refused" || code === "not_open") return sentence(error);
  return `${sentence(error)}${code === "not_sent" ? "" : " Nothing was sent."}`;
}

/** @type {(client: Client, key: string, title: string, id: string) => Promise<void>} */
async function findOut(client, key, title, id) {
  followed.add(id);
  show(key, { title, tone: "unknown", text: UNKNOWN });
  while (followed.has(id) && key.startsWith(keptUnder)) {
    try {
      const answer = await client.resolve({ id });
      show(key, { title, tone: "done", isLate: true, text: answer.kind === "placed" ? describeOrder(answer).text : "It went through." });
      show(key, { title, tone: "done", isLate: true, ...(await describeLate(client, answer)) });
      break;
    } catch (error) {
      const { code, mightRun } = /** @type {HarbourlineError} */ (error);
      if (code === "closed") return;
      const isLost = ["pruned", "duplicate", "conflict", "retry_too_old"].includes(code);
      if (!mightRun || isLost) {
        const text = isLost ? "It may have run, but its answer can no longer be had. See your statement." : describeFailure(error);
        show(key, { title, tone: "failed", isLate: true, text });
        break;
      }
      const text = code === "in_doubt" ? "Its fill is in doubt, and its funds stay locked until its groups reach each other again." : UNKNOWN;
      show(key, { title, tone: "unknown", text });
      await sleep(1000);
    }
  }
  followed.delete(id);
  tell("account");
}

/**
 * Runs an action under a notice. Says whether it has run or may have.
 * @template T
 * @param {Client} client
 * @param {{title: string, act: () => Promise<T>, describe: (answer: T) => {text: string, place?: string | null}, isRepeatable?: boolean}} action
 */
export async function report(client, { title, act, describe, isRepeatable }) {
  const [key, began] = [keptUnder + crypto.randomUUID(), performance.now()];
  for (const [other, { notice }] of shown) if (notice.title === title && notice.tone === "failed" && !notice.isLate) dismiss(other);
  show(key, { title, tone: "waiting", text: "Sending…" });
  underWay++;
  try {
    const told = describe(await act());
    show(key, { title, tone: "done", isLate: !isRepeatable && (document.hidden || performance.now() > began + PROMPT_MS), ...told });
    return true;
  } catch (error) {
    const { mightRun, id } = /** @type {HarbourlineError} */ (error);
    if (!mightRun) show(key, { title, tone: "failed", text: describeFailure(error) });
    else if (isRepeatable) show(key, { title, tone: "failed", text: "No answer came, so it may not have taken effect. It is safe to try again." });
    else if (id) findOut(client, key, title, id);
    else show(key, { title, tone: "unknown", text: UNKNOWN });
    return Boolean(mightRun);
  } finally {
    underWay--;
    tell("account");
  }
}

/**
 * The titles of orders and transfers whose outcome the trader may not know, in this tab or another.
 * @param {Client} client
 */
export async function unacknowledged(client) {
  const late = Object.keys(localStorage).filter((key) => key.startsWith(keptUnder));
  const ran = late.map((key) => /** @type {Notice} */ (JSON.parse(localStorage.getItem(key) ?? "{}"))).filter((it) => it.tone === "done");
  const open = (await client.unfinished()).filter((it) => underWay === 0 || followed.has(it.id));
  for (const { id, text } of open) if (!followed.has(id)) findOut(client, keptUnder + id, `Earlier: ${text}`, id);
  return [...open.map((it) => `${sentence(it.text)} It has no answer yet.`), ...ran.map((it) => `${it.title}. ${it.text}`)];
}

/**
 * Tells of each trade that one of the account's resting orders makes in the chosen market.
 * @param {Scene} scene
 */
export function announceFills({ client, market, signal }) {
  const announce = (/** @type {Trade} */ { id, role, side, amount, price, place }) => {
    const text = `You ${side === "buy" ? "bought" : "sold"} ${figure(amount)} ${market.base} at ${figure(price)} ${market.quote}.`;
    if (role === "maker") show(keptUnder + id, { title: "Your order has traded", tone: "done", text, place });
  };
  persist(signal, () => follow(signal, client.watchMyTrades({ market: market.name }), announce), () => {});
}

/**
 * Shows the notices of the client's account, and finds out what an earlier visit has left unfinished.
 * @type {(client: Client, network: string) => Promise<void>}
 */
export async function showNotices(client, network) {
  keptUnder = `notice.${network}.${client.account}.`;
  shown.clear();
  followed.clear();
  fill(byId("notices"));
  for (const key of Object.keys(localStorage).filter((it) => it.startsWith(keptUnder))) show(key, JSON.parse(localStorage.getItem(key) ?? ""));
  for (const { id, text } of await client.unfinished()) findOut(client, keptUnder + id, `Earlier: ${text}`, id);
}
