//! Each bound and timer of this crate, and what happens at it.

use harbourline_types::{
    Extract, Millis,
    limits::{MAX_OWN_OFFERS, MAX_TRADES},
};

/// How long an acknowledgement waits for a message to ride on.
pub const ACK_DELAY_MS: Millis = 150;
/// How long a stream goes without progress before a probe says its oldest messages again.
pub const RESEND_MS: Millis = 500;
/// A group that owes an acknowledgement, and has given no new one for this long, is out of reach (F6).
pub const UNREACHABLE_MS: Millis = 2_000;
/// The age of a message at which it is so whatever else it acknowledges, or a trickle could keep a stream growing.
pub const FAR_BEHIND_MS: Millis = 10_000;
/// No lock may last this long. An appeal is put off only as far as leaves it the time to end before (P1).
pub const LONGEST_LOCK_MS: Millis = 10_000;
/// A link's least round trip gains 1 ms in this time, so that it follows a move and not an overload.
pub const DISTANCE_AGES_MS: Millis = 1_000;
/// For this long the quickest acknowledgement stands for a link's round trip, so a hitch does not count.
pub const TIMED_FOR_MS: Millis = 10_000;
/// The bytes of the messages in a probe.
pub const PROBE_BYTES: usize = 2 << 10;
/// The runs of lost messages that one request names. The last takes in all later ones.
pub const LACKED_RUNS: usize = 64;
/// The most messages said again in one commit, to one destination.
pub const REPAIR_MESSAGES: usize = 8_192;
/// Bytes in a mark. A larger one is refused. It also caps one repair.
pub const MESSAGE_BYTES: usize = 2 << 20;
/// Bytes of the witnesses in a Gathered or a Decided (P7). The pledges of the widest fill take under 1 MiB.
pub const ENCLOSED_BYTES: usize = 3 << 19;
/// Bytes in the record of a Gathered, so that a mark can enclose it. A larger one is ignored.
pub const GATHERED_BYTES: usize = 7 << 18;
/// Unacknowledged bytes to a group at which new fills with it are refused, and it is shown no
/// marks (F6).
pub const CROWDED_BYTES: usize = 16 << 20;
/// Unacknowledged bytes of short answers to a group at which its own messages are no longer applied.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// Bytes held from a group that arrived out of order. More are dropped, and come again, which takes
/// a busy stream many round trips.
pub const REORDER_BYTES: usize = 32 << 20;
/// Open fills that one home may have with one other group (F6). More are refused.
pub const WINDOW: u32 = 16_384;
/// Bytes of one group's steps kept for one home's Opens that have yet to arrive. Past it the oldest
/// are dropped, and their fills will be refused.
pub const EARLY_BYTES: usize = 512 << 10;
/// Bytes that a panel group stores for one participant, beyond those that each share is sure of. Past it,
/// its new marks are refused. So a sound participant refuses fills before that (P8).
pub const PANEL_BYTES: usize = 128 << 20;
/// The share of that for its cases with one partner, or for all its cases of three or more groups.
/// So a partner that never lets its cases close cannot block appeals about other pairs. It holds
/// a full window of small fills in each direction.
pub const PANEL_SHARE_BYTES: usize = 56 << 20;
/// What each share may take though others have used up the rest.
pub const SURE_SHARE_BYTES: usize = 1 << 20;
/// The most that a mark is charged for its case, its signed header and its proof, and then for each trade and
/// each own offer in its pledge.
pub const MARK_BYTES: usize = 1_536;
pub const TRADE_BYTES: usize = 192;
pub const OWN_OFFER_BYTES: usize = 32;
/// The most for a mark between two groups.
pub const PLEDGE_BYTES: usize =
    MARK_BYTES + MAX_TRADES * TRADE_BYTES + MAX_OWN_OFFERS * OWN_OFFER_BYTES;
/// A participant whose mark of one of these numbers has been overtaken lets its rival go first (P4).
pub const YIELDING_MARKS: [u64; 2] = [6, 8];
/// Above this mark, a participant that is over-faulted may be what keeps an appeal going (P4).
pub const FREE_MARKS: u64 = 12;
/// Sound participants never reach this mark, so an appeal that does ends in an abort (P4).
pub const LAST_MARK: u64 = 1 << 48;
/// Fills whose timers fire in one commit. The rest wait for the next.
pub const TIMERS_PER_COMMIT: usize = 1_024;

/// Those of `witnesses` that have room in one message, with the earlier ones first served.
pub(crate) fn enclosed(witnesses: impl Iterator<Item = Extract>) -> Vec<Extract> {
    let mut room = ENCLOSED_BYTES;
    witnesses.filter(|it| room.checked_sub(weight(it)).map(|left| room = left).is_some()).collect()
}

/// What `value` counts against a bound in bytes: its encoding, and its upkeep in memory.
pub(crate) fn weight(value: &impl serde::Serialize) -> usize {
    96 + postcard::experimental::serialized_size(value).expect("our types have known lengths")
}
