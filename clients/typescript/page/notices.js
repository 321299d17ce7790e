// Shows the account's outbox, and this tab's other news.

/** @import { Entry, Notice, Outcome } from "./outbox.js" */
import { button, byId, el, fill, sentence } from "./dom.js";
import { tell } from "./live.js";
import * as outbox from "./outbox.js";
import { describeFailure } from "./outcomes.js";

/** An answer that takes longer may find the trader looking elsewhere, so it stays until dismissed. */
const PROMPT_MS = 3000;
const SHOWN_MS = 8000;
/** A narrower screen has room for only one passing notice. */
const NARROW_PX = 820;

/** @type {Entry[]} */
let entries = [];
/** @type {Map<string, Notice>} */
const news = new Map();
/** @type {Map<string, {box: HTMLElement, drawn: string}>} */
const boxes = new Map();
/** Open notices that the trader has put out of sight. Each comes back with its end. */
const hidden = new Set();

export const isPrompt = (/** @type {number} */ lookedAt) => !document.hidden && Date.now() < lookedAt + PROMPT_MS;
const all = () => [...entries, ...news.values()];
const isPassing = (/** @type {Notice} */ it) => it.tone === "done" && it.isSeen;

/** @param {Notice} notice */
function dismiss({ key, isOpen }) {
  if (isOpen) hidden.add(key);
  else if (!news.delete(key)) ((entries = entries.filter((it) => it.key !== key)), outbox.remove(key));
}

/** The newest is on top. A box is kept while it says the same, so that a press outlasts a redraw. */
function draw() {
  const newestFirst = () => all().sort((a, b) => b.at - a.at);
  const room = innerWidth < NARROW_PX ? 1 : 3;
  newestFirst().filter(isPassing).forEach((it, at) => (at >= room || Date.now() >= it.at + SHOWN_MS) && dismiss(it));
  const [list, shown] = [byId("notices"), newestFirst().filter((it) => !(it.isOpen && hidden.has(it.key)))];
  for (const [key, { box }] of boxes) if (!shown.some((it) => it.key === key)) (box.remove(), boxes.delete(key));
  shown.forEach((notice, at) => {
    const { key, title, tone, text, place, isOpen } = notice;
    const [{ box, drawn }, latest] = [boxes.get(key) ?? { box: el("div", "") }, JSON.stringify(notice)];
    if (list.children[at] !== box) list.insertBefore(box, list.children[at] ?? null);
    if (drawn === latest) return;
    const certificate = place && button("Verified certificate", () => (location.hash = place), "link");
    const close = Object.assign(button(isOpen ? "Hide" : "×", () => (dismiss(notice), draw())), { ariaLabel: isOpen ? "Hide" : "Dismiss" });
    box.className = `notice ${tone}`;
    fill(box, el("div", "", el("strong", "", title), el("span", "", text), certificate), close);
    boxes.set(key, { box, drawn: latest });
    if (at === 0) list.scrollTop = 0;
    if (isPassing(notice)) setTimeout(draw, notice.at + SHOWN_MS + 50 - Date.now());
  });
}

/** @param {Entry[]} latest */
export function showEntries(latest) {
  entries = latest;
  draw();
}

/** For a change of account. */
export function clearNotices() {
  news.clear();
  showEntries([]);
}

/** A refusal that was seen makes way for the next action's notice. */
export function dropSeenFailures() {
  all().filter((it) => it.tone === "failed" && it.isSeen).forEach(dismiss);
  draw();
}

/** @type {(title: string, outcome: Outcome & {isSeen?: boolean}, key?: string) => void} */
export function notify(title, outcome, key = crypto.randomUUID()) {
  news.set(key, { key, title, at: Date.now(), isSeen: true, ...outcome });
  draw();
}

/**
 * Runs an action that is safe to repeat, such as a cancel, under a notice.
 * @template T
 * @param {{title: string, act: () => Promise<T>, describe: (answer: T) => Outcome, doubt?: (error: Error) => string | undefined}} action
 */
export async function report({ title, act, describe, doubt }) {
  const [key, began] = [crypto.randomUUID(), Date.now()];
  for (const earlier of news.values()) if (earlier.title === title && !earlier.isOpen) dismiss(earlier);
  dropSeenFailures();
  notify(title, { tone: "waiting", text: "Sending…", isOpen: true }, key);
  /** @type {(error: any) => Outcome} */
  const failed = (error) => {
    if (!error.mightRun) return describeFailure(error);
    return { tone: "unknown", text: `${sentence(doubt?.(error) ?? "no answer came, so it may not have taken effect")} It is safe to try again.` };
  };
  const outcome = await act().then(describe, failed);
  notify(title, { ...outcome, isSeen: outcome.tone === "done" || isPrompt(began) }, key);
  tell("account");
}
