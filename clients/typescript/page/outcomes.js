// What became of an action, in words.

/** @import { Order, Placed, TakenBack } from "../types/index.js" */
/** @import { Outcome } from "./outbox.js" */
import { HarbourlineError } from "../src/index.js";
import { figure, mean, money, roughly, sentence } from "./dom.js";

/** @type {Record<string, string>} */
const ENDS = { would_take: " It would have traded at once.", self_trade: " It met one of your own orders." };

/**
 * `rest` says where the part that stays open is.
 * @type {(order: Placed, rest?: string) => Outcome}
 */
export function describeOrder({ status, filled, resting, average, fee, trades, explanation }, rest = "went into the book") {
  const charge = fee && roughly(fee.amount) > 0 ? `, for a fee of ${money(fee)}` : "";
  const traded = filled === null ? "It traded." : roughly(filled) > 0 && `Filled ${figure(filled)} at ${mean(average)}${charge}.`;
  const parts = [
    status === "unfilled" ? "Nothing traded, and the order is over." : traded,
    status === "resting" && `${figure(resting)} ${rest}.`,
    status === "cancelled" && "The rest was cancelled.",
    explanation && sentence(explanation),
  ];
  return { tone: status === "unfilled" ? "failed" : "done", text: parts.filter(Boolean).join(" "), place: trades[0]?.place };
}

/**
 * An order that was answered as resting, and is `now` known to be in the book, or over.
 * @type {(answer: Placed, now: Order | null) => Outcome}
 */
export function describeRested(answer, now) {
  if (now?.status === "unfilled") return { tone: "failed", text: `It was saved, but has ended with nothing traded.${ENDS[now.reason ?? ""] ?? ""}` };
  const told = describeOrder(answer);
  if (!now || now.status === "resting") {
    const hasGrown = now && roughly(now.remaining) < roughly(answer.resting ?? "0") && roughly(now.filled) > 0;
    return hasGrown ? { ...told, text: `${told.text} ${figure(now.filled)} has now filled.` } : told;
  }
  return { ...told, text: `${told.text} It has since ${now.status === "filled" ? "filled" : `ended, with ${figure(now.filled)} filled`}.` };
}

/** @type {(answer: TakenBack) => Outcome} */
export function describeCancel({ wasOpen, amount, filled }) {
  if (!wasOpen) return { tone: "done", text: "It was no longer open. It may have filled: see your order history." };
  const before = filled && roughly(filled) > 0 ? ` ${figure(filled)} had filled.` : "";
  return { tone: "done", text: `${amount ? `Its size is now ${figure(amount)}.` : "Cancelled."}${before}` };
}

/**
 * For an action that is known not to have run.
 * @type {(error: unknown) => Outcome}
 */
export function describeFailure(error) {
  const code = error instanceof HarbourlineError && error.code;
  if (code === "never_ran" || code === "forgotten") return { tone: "failed", text: "It never ran, and now never can. Nothing changed." };
  const isWhole = code === "refused" || code === "not_open" || /nothing was sent/i.test(sentence(error));
  return { tone: "failed", text: `${sentence(error)}${isWhole ? "" : " Nothing was sent."}` };
}
