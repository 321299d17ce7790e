/** @import { Code, Failure } from "./calls.js" */

/** Why a call has no result. Before you sign an action anew, see that `mightRun` is false. */
export class HarbourlineError extends Error {
  /** @param {Pick<Failure, "code" | "message"> & Partial<Failure>} failure */
  constructor({ code, message, mightRun = false, id = null, reason = null, certificate = null, resume = null, filledLots = null }) {
    super(message);
    this.name = "HarbourlineError";
    /** @type {Code} */
    this.code = code;
    /** False only if this try is known not to have run. */
    this.mightRun = mightRun;
    /** The action's id, for `resolve`. */
    this.id = id;
    /** Why it was refused, such as `insufficient_funds`. */
    this.reason = reason;
    /** For a stream of trades or orders, the `after` from which another misses and repeats nothing. */
    this.resume = resume;
    /** After `duplicate`, how many lots the first try is known to have filled. */
    this.filledLots = filledLots;
    /** The group's signed refusal. */
    this.certificate = certificate;
    Object.defineProperty(this, "certificate", { enumerable: false });
  }
}

/** @type {(message: string) => HarbourlineError} */
export const badRequest = (message) => new HarbourlineError({ code: "bad_request", message });

/** @type {(error: unknown) => string} */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
