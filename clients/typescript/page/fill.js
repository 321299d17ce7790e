// The fill explorer. The page's fragment names the record that it shows.

/** @import { Client, Fill, Member } from "../types/index.js" */
import { button, dialog, download, el, empty, figure, fill, moment, sentence, shortKey, sideOf, table, together } from "./dom.js";

const PRIVATE = "A fill names its traders, so only they and auditors may see it. Your own open once your key is unlocked.";

/** @param {Member[]} members */
export const signers = (members) =>
  together(...members.filter((it) => it.hasSigned).map(({ firm, key }) => Object.assign(el("span", "signer", `${firm} `), { title: key })));

/** @type {(client: Client, place: string, fill: Fill) => (Node | false)[]} */
function describe({ account }, place, { id, trades, pledges, isShare, file }) {
  const party = (/** @type {string} */ key) => (key === account ? "You" : Object.assign(el("span", "", shortKey(key)), { title: key }));
  const began = Math.min(...pledges.map((it) => it.time));
  const tradeRows = trades.map((it) => [it.market, sideOf(it.side), figure(it.price), figure(it.amount), figure(it.cost), party(it.taker), party(it.maker)]);
  const pledgeRows = pledges.map((it) => [`+${it.time - began} ms`, it.asset, it.isSettlement ? "Settles it" : "Agrees to the terms", it.place, signers(it.members)]);
  return [
    el("p", "", el("span", "badge good", "Verified"), ` Fill ${id}, ${moment(began)}`),
    isShare && el("p", "quiet", "This is your share of it. Other traders' parts are private."),
    el("div", "scroll", table(["Market", "Taker's side", "#Price", "#Amount", "#Total", "Taker", "Maker"], tradeRows)),
    el("div", "scroll", table(["Group time", "Group", "Step", "Record", "Signed by"], pledgeRows)),
    el("div", "buttons start", button("Download the certificate", () => download(`certificate-${place}.json`, file), "primary")),
    el("p", "quiet", "Anyone can check the file with ", el("code", "", "harbourline verify"), "."),
  ];
}

let isOpen = false;

/** @param {Client} client */
export async function showFill(client) {
  const place = location.hash.slice(1);
  if (!place || isOpen) return;
  isOpen = true;
  const body = el("div", "stack", empty("Verifying…"));
  client.fetchFill({ place }).then(
    (found) => fill(body, ...describe(client, place, found)),
    (error) => fill(body, empty(error.code === "private" ? PRIVATE : sentence(error))),
  );
  const leave = () => body.closest("dialog")?.close();
  addEventListener("hashchange", leave);
  await dialog("Fill certificate", [body], { isWide: true });
  removeEventListener("hashchange", leave);
  isOpen = false;
  if (location.hash.slice(1) === place) history.replaceState(null, "", location.pathname + location.search);
  else showFill(client);
}
