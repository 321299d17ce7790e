// A client: the core's calls as methods, for one signer.

/** @import { Calls, Intent, Streams } from "./calls.js" */
/** @import { Caller } from "./connection.js" */
/** @import { Signer } from "./signers.js" */
/** @import { Store } from "./stores.js" */
import { Connection } from "./connection.js";
import { badRequest } from "./errors.js";

/**
 * @typedef {object} Options
 * @property {string | object} [genesis] The network's genesis file, or its text. All else is verified against it.
 * @property {string[]} [brokers] The URLs of several firms' brokers. One honest one is enough.
 * @property {string} [program] In place of those two, the address of your own `harbourline page`, which then verifies.
 * @property {Signer} [signer] With none, the client only reads.
 * @property {string} [account] The owner, if the signer's key is one that it has granted.
 * @property {number} [timeoutMs] By default a read waits 10 s, and an action 30 s, or 9 s if its group is out of reach.
 * @property {Store} [store] Keeps handovers and unfinished actions.
 */

/**
 * @typedef {object} Handle
 * @property {string | null} account With the capital letters that are its checksum.
 * @property {(caller: Caller) => Promise<Client>} as Another client on the same connection, with these settings changed. A new signer acts for its own account, unless you name one.
 * @property {() => Promise<(Intent & {signedAt: number})[]>} unfinished The account's orders and transfers that were signed with this store, and whose outcome no call has told. Pass each id to `resolve`. One whose record is damaged has no `account`, and is listed for all.
 * @property {() => void} close Ends the connection, for all clients that share it. An action that is under way may still run.
 * @property {Promise<string>} closed Says why it has ended.
 */

/** @typedef {Calls & Streams & Handle} Client */

/**
 * @param {Connection} connection
 * @param {Caller} caller
 * @returns {Promise<Client>}
 */
async function clientFor(connection, caller) {
  const { account } = await connection.call(caller, "fetchNetwork");
  const { calls, streams } = connection.names;
  /** @type {Handle} */
  const handle = {
    account,
    as: (changes) => clientFor(connection, { ...caller, ...("signer" in changes && { account: undefined }), ...changes }),
    unfinished: async () => (await connection.unfinished()).filter((it) => it.account === account || !it.account),
    close: () => connection.close("the client has been closed"),
    closed: connection.closed,
  };
  const methods = [
    ...calls.map((name) => [name, (/** @type {object} */ params) => connection.call(caller, name, params)]),
    ...streams.map((name) => [name, (/** @type {object} */ params) => connection.stream(caller, name, params)]),
  ];
  /** @type {Calls["resolve"]} */
  const resolve = async (params) => connection.call(caller, "resolve", { ...params, account: params?.account ?? (await connection.ownerOf(params?.id)) });
  return { ...Object.fromEntries(methods), resolve, ...handle };
}

/**
 * What differs between Node and a browser.
 * @typedef {object} Platform
 * @property {typeof WebSocket} WebSocket
 * @property {(url: URL) => Promise<Response | Uint8Array>} read
 * @property {(isTestNetwork: boolean) => Store} store
 */

/** @type {(name: string, value: unknown) => unknown} */
function unrounded(name, value) {
  if (typeof value !== "number" || Number.isSafeInteger(value)) return value;
  throw badRequest(`JavaScript has rounded the genesis file's ${name}, so give that file as text`);
}

/** @type {(text: string) => {name: string, opening: string, test_network: boolean}} */
function summary(text) {
  try {
    return JSON.parse(text.trim()) ?? {};
  } catch {
    throw badRequest("genesis must be the genesis file's JSON, and not its path");
  }
}

/**
 * @param {Platform} platform
 * @param {Options} options
 */
export async function connectOn(platform, { genesis, brokers, program, signer, account, timeoutMs, store, ...rest }) {
  if (Object.keys(rest).length > 0) throw badRequest(`there is no option ${Object.keys(rest).join(" or ")}`);
  let connection;
  if (program) {
    connection = new Connection(store ?? platform.store(false));
    await connection.open(async (listener) => {
      const socket = new platform.WebSocket(`${program.replace(/^http/, "ws").replace(/\/+$/, "")}/core`);
      socket.onmessage = ({ data }) => listener.hear(data);
      socket.onclose = socket.onerror = () => listener.end(`the program at ${program} does not answer`);
      return socket;
    });
  } else {
    if (!genesis) throw badRequest("give the network's genesis file");
    if (!Array.isArray(brokers) || brokers.length === 0) throw badRequest("give a list of brokers' URLs");
    const odd = brokers.find((url) => !/^(http|ws)s?:\/\/[^\s/]/.test(url));
    if (odd !== undefined) throw badRequest(`a broker's URL starts with https:// or http://, and "${odd}" does not`);
    const text = typeof genesis === "string" ? genesis : JSON.stringify(genesis, unrounded);
    const { opening, test_network } = summary(text);
    const kept = store ?? platform.store(test_network);
    const { embed } = await import("./embedded.js");
    connection = new Connection(kept);
    await connection.open((listener) => embed(platform, { genesis: text, brokers, store: kept, rosterKey: `roster.${opening}` }, listener));
  }
  return clientFor(connection, { signer, account, timeoutMs }).catch((/** @type {Error} */ error) => {
    connection.close(error.message);
    throw error;
  });
}
