// The parts of openapi.yaml that the page reads.

import type { Streams } from "./broker.js";

/** What the trading half shares with the rest of the page. `market` gives the one that is chosen. */
export interface Stage { network: Network; streams: Streams; market: () => Market | undefined }

export type Side = "buy" | "sell";
export interface Market { id: number | string; name: string; state: string; base: string; quote: string; size_step: string; price_step: string }
export interface Network { id: string; name: string; test_network: boolean; broker: number; markets: Market[] }
export interface Level { price: string; size: string }
export interface Print extends Level { id: string; at: string; fill: string; time: number; taker_side: Side }
export interface Candle { start: number; open: string; high: string; low: string; close: string; volume: string; partial: boolean }
export interface Member { seat: number; firm: string; key: string }
export interface Party { order: string; owner: string }
export interface Money { asset: string; amount: string }
export interface Trade extends Level { leg: number; market: string; taker: Party; maker: Party }
export interface Leg { leg: number; market: string; side: Side; claimant: Party; pays: Money; gets: Money }
export interface Step { at: string; time: number; asset: string; step: string; in_certificate: boolean; signers: Member[] }
export interface Fill { at: string; fill: string; held_ms: number; trades: Trade[] }
export interface Certificate extends Fill { legs: Leg[]; steps: Step[] }
export interface OpenOrder extends Level { id: string; market: string; side: Side; filled: string }
export interface Balance { asset: string; free: string; escrowed: string; at: string; cite: string; time: number }
export interface DemoTrader { number: number; account: string; seed: string }
export interface SignedRequest { request: string; signature: string }
export interface SignedOrder extends SignedRequest { asset: string; id: { group: number; admitBy: number; tag: string } }
export interface NewOrder extends Level { type: "place"; market: Market; side: string; tif: string }
export type Action = NewOrder | { type: "cancel"; order: string } | { type: "reduce"; order: string; market: Market; size: string };
export interface Locks { epoch: number; keys: string[] }
export interface Genesis { timings: { admit_window_ms: number } }
export interface Failure { code: string; message: string }

export type Group = { asset: string; answering: number[]; reachable: false } | {
  asset: string;
  answering: number[];
  reachable: true;
  height: number;
  open_fills: number;
  in_doubt: string[];
  resting_offers: number;
  members: Member[];
};

export interface Result {
  status: string;
  paged: boolean;
  trades: Level[];
  filled?: string;
  resting?: string;
  released?: string;
  released_lots?: string;
  own_offers_cancelled?: string[];
  own_offers_ending?: string[];
  order?: string;
  message?: string;
}

export interface OwnTrade extends Level { at: string; time: number; market: string; order: string; side: Side }

export interface Answer {
  id?: string;
  status: string;
  might_run: boolean;
  record?: { at: string; time: number } | null;
  result: Result | null;
  fills: Fill[];
  error?: Failure;
}

export interface StreamMessage {
  type: "snapshot" | "resumed" | "update" | "heartbeat" | "unsubscribed" | "error";
  id: string;
  sequence: number;
  latest?: number;
  complete?: boolean;
  levels?: Level[];
  trades?: Print[];
  error?: Failure;
}
