// Encodes the request for one order, which `/v1/prepare` would show to the broker, and checks any other.

/** @import { Bytes } from "./bytes.js" */
/** @import { Action, NewOrder } from "./types.js" */
import { fromHex, fromLittleEndian, hex, join, littleEndian, random, sized, utf8, varint } from "./bytes.js";
import { blake3 } from "./noble.js";

const MARK = [1, 5];
const NONE = 0;
// Added to a group's number, it lists the mark of that group's header.
const MARKED = 2 ** 15;
const [PLACE, CANCEL, REDUCE] = [0, 1, 11];
const SIDES = ["buy", "sell"];
const TIMES_IN_FORCE = ["gtc", "ioc", "fok"];
const ID_KEY = utf8("harbourline/5 action id.........");

/**
 * Reads `12.5` or `25/2` as a numerator and a denominator.
 * @type {(what: string, text: string) => [bigint, bigint]}
 */
export function ratio(what, text) {
  const [, above, below] = text.match(/^(\d+)\/(0*[1-9]\d*)$/) ?? [];
  if (above && below) return [BigInt(above), BigInt(below)];
  const [, whole = "", places = ""] = text.match(/^(\d*)(?:\.(\d*))?$/) ?? [];
  if (whole || places) return [BigInt(whole + places), 10n ** BigInt(places.length)];
  throw new Error(`the ${what} "${text.slice(0, 40)}" is not a plain decimal such as 1250.5 (no sign, exponent, comma or space)`);
}

/**
 * The number of steps that `text` stands for. Nothing is rounded.
 * @type {(what: string, text: string, step: string, unit: string) => bigint}
 */
function steps(what, text, step, unit) {
  const [[above, below], [stepAbove, stepBelow]] = [ratio(what, text), ratio("step", step)];
  const [amount, each] = [above * stepBelow, below * stepAbove];
  if (amount % each !== 0n) throw new Error(`the ${what} ${text} is not a multiple of ${step} ${unit}`);
  if (amount / each >= 2n ** 64n) throw new Error(`the ${what} ${text} is too large`);
  return amount / each;
}

/** @param {Exclude<Action, NewOrder>} action */
export function takeBack(action) {
  const [, group, admitBy, tag] = action.order.match(/^(\d+)-(\d+)-([\da-f]{32})$/) ?? [];
  if (!(group && admitBy && tag)) throw new Error("that is not an order's id");
  const order = join(varint(BigInt(admitBy)), varint(BigInt(group)), sized(fromHex(tag)));
  if (action.type === "cancel") return join([CANCEL], order);
  const { id, size_step, base } = action.market;
  return join([REDUCE], order, varint(BigInt(id)), varint(steps("size", action.size, size_step, base)));
}

/**
 * The encoded action.
 * @param {NewOrder} order
 */
export function place({ market, side, price, size, tif }) {
  const lots = steps("size", size, market.size_step, market.base);
  const ticks = steps("price", price, market.price_step, `${market.quote} per ${market.base}`);
  const limit = join(varint(BigInt(market.id)), [SIDES.indexOf(side)], varint(ticks), varint(lots));
  return join([PLACE], limit, [TIMES_IN_FORCE.indexOf(tif)], [NONE, NONE, NONE]);
}

/**
 * A request in a session of its own, and the id of its one action.
 * @param {string} account
 * @param {Bytes} action
 * @param {{group: number, cite: string, time: number, admitBy: number}} when The group's newest commit and time.
 */
export function request(account, action, { group, cite, time, admitBy }) {
  const [owner, number, session] = [fromHex(account), fromLittleEndian(random(8)), fromLittleEndian(random(4))];
  const actions = join(varint(1), varint(number), action);
  const [stamp, extras] = [join(varint(time), varint(session), varint(0)), varint(0)];
  const [height = "", mark = ""] = cite.split("-");
  const seen = join(varint(2), varint(group), varint(BigInt(height)), varint(MARKED + group), varint(BigInt(`0x${mark}`)));
  const encoded = join(MARK, sized(owner), [NONE], varint(group), varint(admitBy), actions, stamp, extras, seen);
  const tag = blake3(join(owner.subarray(0, 16), littleEndian(number, 8), action), { key: ID_KEY }).subarray(0, 16);
  return { encoded, id: { group, admitBy, tag: hex(tag) } };
}

/**
 * Whether an encoded request is the account's own, and has this encoded action and no other.
 * @type {(encoded: Bytes, account: string, action: Bytes) => boolean}
 */
export function asksOnly(encoded, account, action) {
  const anyNumber = "(?:[89a-f].)*[0-7].";
  const [start, count] = [hex(join(MARK, sized(fromHex(account)), [NONE])), hex(varint(1))];
  return new RegExp(`^${start}(?:${anyNumber}){2}${count}${anyNumber}${hex(action)}`).test(hex(encoded));
}
