// Each custodian group's health.

/** @import { Group } from "./types.js" */
import { call } from "./broker.js";
import { byId, el, empty, reason, titled } from "./dom.js";

/** Each refresh is a certified read of every group, so a large network gets fewer. */
const REFRESH_MS = { least: 1500, perGroup: 100 };

/** @type {(name: string, ...value: (Node | string)[]) => HTMLElement} */
const fact = (name, ...value) => el("div", "", el("span", "quiet", name), el("span", "", ...value));

const SEATS = 4;

/** @type {(group: Group) => [state: string, text: string]} */
function verdict(group) {
  if (!group.reachable) return ["bad", "Out of reach"];
  if (group.in_doubt.length > 0) return ["", `${group.in_doubt.length} in doubt`];
  const absent = SEATS - group.answering.length;
  return absent > 0 ? ["", `${absent} of ${SEATS} not answering`] : ["good", "Healthy"];
}

/** @param {Group} group */
function card(group) {
  const [state, text] = verdict(group);
  const heading = el("div", "", el("strong", "", group.asset), el("span", `badge ${state}`, text));
  if (!group.reachable) return el("div", "group", heading);
  const seats = group.members.map(({ seat, firm }) =>
    titled(el("span", group.answering.includes(seat) ? "seat answering" : "seat"), firm),
  );
  return el(
    "div",
    "group",
    heading,
    fact("Height", String(group.height)),
    fact("Resting offers", String(group.resting_offers)),
    fact("Open fills", String(group.open_fills)),
    titled(fact("Members answering", ...seats), "A group works while three of its four members do."),
  );
}

export async function showGroups() {
  if (!document.hidden || !byId("groups").hasChildNodes()) {
    const cards = await call("groups", { roll_call: "true" }).then(
      ({ groups }) => groups.map(card),
      (error) => [empty(`Not known: ${reason(error)}.`)],
    );
    byId("groups").replaceChildren(...cards);
  }
  setTimeout(showGroups, Math.max(REFRESH_MS.least, REFRESH_MS.perGroup * byId("groups").childElementCount));
}
