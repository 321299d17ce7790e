// Calls and streams, on whatever served the page: a broker, or the trader's own program.

/** @import { StreamMessage } from "./types.js" */

export const RETRY_MS = 1000;
/** The broker ends a read after 5 s, and sends a quiet stream's heartbeat every 5 s. */
const PATIENCE_MS = 7000;
const NO_ANSWER = "the broker does not answer";

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {string} pass */
export const showing = (pass) => ({ headers: { authorization: `Harbourline ${pass}` } });

/**
 * An error's `cause` is the broker's code for it, if the broker answered.
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {object} [body] Makes it a POST.
 * @param {string} [pass] Opens the records of its account.
 */
export async function call(path, parameters = {}, body, pass) {
  const query = new URLSearchParams({ ...parameters, evidence: "false" });
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const signal = AbortSignal.timeout(PATIENCE_MS + Number(parameters.wait_ms ?? 0));
  const answer = await fetch(`v1/${path}?${query}`, { ...post, signal, ...(pass && showing(pass)) })
    .then((response) => response.json())
    .catch(() => ({ error: { message: NO_ANSWER } }));
  if (answer.error) throw new Error(answer.error.message, { cause: answer.error.code });
  return answer;
}

/**
 * Reads a page of history. One that follows another is `undefined` if it is pruned, or its keepers are away.
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {boolean} isFirst
 */
export const readPage = (path, parameters, isFirst) =>
  call(path, parameters).catch((error) => {
    if (isFirst || !["not_found", "history_away"].includes(error.cause)) throw error;
  });

/**
 * Calls until it gets an answer.
 * @param {string} path
 * @param {(why: string) => void} onFailure
 */
export async function insist(path, onFailure) {
  for (;;) {
    const answer = await call(path).catch((error) => void onFailure(error.message));
    if (answer) return answer;
    await sleep(RETRY_MS);
  }
}

/**
 * Runs `work` on request, but one run at a time and with a pause between runs.
 * @param {() => Promise<void>} work
 * @param {number} pauseMs
 */
export function paced(work, pauseMs) {
  let running = false;
  let wanted = false;
  return async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      await work().catch(() => (wanted = true));
      await sleep(pauseMs);
    }
    running = false;
  };
}

/**
 * @typedef {object} Listener
 * @property {(message: StreamMessage) => void} hear Gets each snapshot and update.
 * @property {(trouble: string | undefined) => void} mark Is told why the stream is not current, or that it is again.
 */

/**
 * @typedef {object} Subscription
 * @property {object} request
 * @property {Listener} listener
 * @property {number} heardAt
 * @property {number} latest The update that it must reach to be current.
 * @property {number} [after]
 * @property {boolean} [isCut] Its snapshot left levels out, and only a new one tells the broker which.
 * @property {string} [trouble]
 */

/** Subscriptions on one socket. After any failure each resumes from its last update. */
export class Streams {
  /** @type {Map<string, Subscription>} */
  #subscriptions = new Map();
  /** @type {WebSocket | undefined} */
  #socket;
  #heardAt = 0;
  #isLost = false;
  #count = 0;
  /** Whether the broker at the other end of this socket is known to serve the page's network. */
  #isChecked = false;
  #network;
  #report;

  /**
   * @param {string} network Its id. The page loads afresh if the broker comes back with another.
   * @param {(state: "live" | "behind" | "lost") => void} report
   */
  constructor(network, report) {
    this.#network = network;
    this.#report = report;
    this.#connect();
    setInterval(() => this.#checkSilence(), RETRY_MS / 4);
  }

  #connect() {
    const url = new URL("v1/stream", location.href);
    url.protocol = url.protocol.replace("http", "ws");
    this.#heardAt = performance.now();
    [this.#socket, this.#isChecked] = [new WebSocket(url), false];
    this.#socket.onopen = () => this.#check();
    this.#socket.onmessage = (event) => this.#hear(JSON.parse(event.data));
    this.#socket.onclose = () => this.#reconnect();
  }

  async #check() {
    const [socket, network] = [this.#socket, await call("network").catch(() => undefined)];
    if (socket !== this.#socket) return;
    if (!network) return this.#reconnect();
    if (network.id !== this.#network) return location.reload();
    this.#isChecked = true;
    this.#subscriptions.forEach((_, id) => this.#ask(id));
  }

  /** A frozen broker never finishes a close, so nothing waits for one. */
  #reconnect() {
    if (!this.#socket) return;
    Object.assign(this.#socket, { onopen: null, onmessage: null, onclose: null }).close();
    [this.#socket, this.#isLost] = [undefined, true];
    this.#subscriptions.forEach((subscription) => this.#mark(subscription, NO_ANSWER));
    setTimeout(() => this.#connect(), RETRY_MS);
  }

  #checkSilence() {
    const isOverdue = (/** @type {number} */ heardAt) => performance.now() - heardAt > PATIENCE_MS;
    for (const subscription of this.#subscriptions.values()) {
      if (isOverdue(subscription.heardAt)) this.#mark(subscription, subscription.trouble ?? "the heartbeat is late");
    }
    if (this.#subscriptions.size > 0 && isOverdue(this.#heardAt)) this.#reconnect();
  }

  /**
   * @param {Subscription} subscription
   * @param {string | undefined} trouble
   */
  #mark(subscription, trouble) {
    if (subscription.trouble !== trouble) subscription.listener.mark(trouble);
    subscription.trouble = trouble;
    const isBehind = [...this.#subscriptions.values()].some((each) => each.trouble);
    this.#report(this.#isLost ? "lost" : isBehind ? "behind" : "live");
  }

  /** @param {object} message */
  #send(message) {
    if (this.#isChecked && this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  /** @param {string} id */
  #ask(id) {
    const wanted = this.#subscriptions.get(id);
    if (wanted) this.#send({ op: "subscribe", id, after: wanted.isCut ? undefined : wanted.after, evidence: false, ...wanted.request });
  }

  /** @param {StreamMessage} message */
  #hear(message) {
    [this.#heardAt, this.#isLost] = [performance.now(), false];
    const subscription = this.#subscriptions.get(message.id);
    if (!subscription) return;
    if (message.error) {
      if (message.error.code === "resume_too_old") delete subscription.after;
      setTimeout(() => this.#ask(message.id), RETRY_MS);
      const isAway = ["timeout", "group_unreachable"].includes(message.error.code);
      return this.#mark(subscription, isAway ? "its group is out of reach" : message.error.message);
    }
    Object.assign(subscription, { after: message.sequence, heardAt: this.#heardAt });
    if (message.type === "snapshot") subscription.isCut = message.complete === false;
    subscription.latest = message.latest ?? subscription.latest;
    if (message.type === "snapshot" || message.type === "update") subscription.listener.hear(message);
    this.#mark(subscription, message.sequence < subscription.latest ? "catching up" : undefined);
  }

  /**
   * @param {object} request
   * @param {AbortSignal} until
   * @param {Listener} listener
   */
  subscribe(request, until, listener) {
    const id = String(++this.#count);
    const subscription = { request, listener, heardAt: performance.now(), latest: 0 };
    this.#subscriptions.set(id, subscription);
    this.#mark(subscription, "loading");
    this.#ask(id);
    until.addEventListener("abort", () => {
      this.#subscriptions.delete(id);
      this.#send({ op: "unsubscribe", id });
    });
  }
}
