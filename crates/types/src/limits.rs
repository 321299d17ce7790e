//! Bounds that every peer and client agrees on. Anything past one is refused.

/// Bytes in a frame between peers, or from a broker to a client.
pub const MAX_PEER_FRAME: usize = 32 << 20;
/// Bytes in a frame from a client.
pub const MAX_CLIENT_FRAME: usize = 1 << 20;
/// The same on a WebSocket.
pub const MAX_URL_FRAME: usize = 256 << 10;
/// Messages in a frame from a client.
pub const MAX_CLIENT_MESSAGES: usize = 16_384;
/// Bytes of numbers, tags and lengths in a frame. One such byte can take a hundred in memory.
pub const MAX_FRAME_FIELDS: usize = 2 << 20;
/// Actions under one signature.
pub const MAX_ACTIONS: usize = 256;
/// Bytes in a client id.
pub const MAX_CLIENT_ID: usize = 64;
/// Bytes in a transfer's memo.
pub const MAX_MEMO: usize = 64;
/// Legs in a sweep.
pub const MAX_LEGS: usize = 64;
/// Offers that one sweep may name, over all its legs.
pub const MAX_NAMED_OFFERS: usize = 256;
/// Trades in one fill.
pub const MAX_TRADES: usize = 1024;
/// References that an answer carries. An order with more has totals, and its fills are fetched.
pub const MAX_CARRIED: usize = 8;
/// Offers in one `Gone` record. A refusal carries the whole record, so it is short.
pub const MAX_GONE: usize = 16;
/// Groups in a network.
pub const MAX_GROUPS: usize = 4096;
/// Member replacements in one group's life.
pub const MAX_EPOCHS: usize = 256;
/// Bytes in the firm and the address of a member who replaces another.
pub const MAX_MEMBER_TEXT: usize = 512;
/// Price levels or orders in one page of a read.
pub const MAX_PAGE: u32 = 1000;
/// The largest fee, in millionths of the amount paid.
pub const MAX_FEE_PPM: u32 = 50_000;

/// Whether a commit of so many records and bytes is served whole. The first rules allowed larger ones.
pub fn is_served_whole(records: usize, bytes: usize) -> bool {
    records <= MAX_FRAME_FIELDS / 8 && bytes <= MAX_PEER_FRAME / 4 * 3
}

/// Whether so many records and bytes make up a part of a commit. Only its last part has less.
pub fn is_full_part(records: usize, bytes: usize) -> bool {
    records >= 1 << 16 || bytes >= 4 << 20
}

/// How long an action keeps its client id once it is over: an order, and any other but a transfer,
/// which keeps it for good (O9).
pub const ORDER_ID_MS: u64 = 24 * 3_600_000;
pub const OTHER_ID_MS: u64 = 60_000;

/// How long a bond for an account or a setting stays in escrow: 30 days (O13).
pub const BOND_MS: u64 = 30 * 24 * 3_600_000;

/// The bond for one piece of paid room, when so many atoms are in traders' hands. One hundredth of
/// them pays for 2 million pieces.
pub const fn bond_for(issued: u64) -> u64 {
    issued / 200_000_000 + 1
}
/// Bytes in the body of a seal, which is more than the longest request.
pub const MAX_SEALED_BYTES: usize = 128 << 10;

/// The owner's own offers that an order's answer lists. Its account's history has any more.
pub const MAX_OWN_OFFERS: usize = 4_096;

/// Fills that a cancel-all's answer lists.
pub const MAX_FINISHED: usize = 4_096;

/// A citation is recent for at least this long after the commit that follows it (O8).
pub const CITATION_MS: crate::Millis = 240_000;
/// Each market of one name numbers its deltas in a span of its own, so a cursor fits no other (L2).
pub const DELTAS_OF_A_MARKET: u64 = 1 << 40;
