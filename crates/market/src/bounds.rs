//! The ledger's own limits. They shape its records, so every member of a group must share them.

use harbourline_types::{Genesis, Millis, fixture};

/// How much a group holds before more takes a bond (O13).
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub free_orders: u32,
    /// Past this an order is refused, bond or none.
    pub most_orders: u32,
    /// A trade may add an account past this with no bond, since it cannot be refused.
    pub free_accounts: u32,
    /// Trading keys, and accounts with settings.
    pub free_settings: u32,
    /// The same for an owner who holds less than a bond.
    pub unbacked_settings: u32,
    /// Client ids of orders, open or over, and of transfers.
    pub free_order_ids: u64,
    pub free_transfer_ids: u64,
    /// Ended orders whose client ids lead to their answers for a whole day (O9).
    pub order_answers: u64,
    /// Entries that each stand for a series of client ids.
    pub id_series: u64,
    /// Transfers of less than a bond that one account's history lists in a day, however small (O15).
    pub listed_dust: u32,
    /// The entries that may wait for the books of one sender, and the bytes that it may leave
    /// unacknowledged. Past either its keeper applies no more of its stream (D24). A sound sender never
    /// has that many bytes to hear, so two groups cannot wait for each other.
    pub kept_entries: usize,
    pub unheard_bytes: usize,
}

impl Room {
    pub const STANDARD: Room = Room {
        free_orders: 8_000_000,
        most_orders: 12_000_000,
        free_accounts: 16_000_000,
        free_settings: 4_000_000,
        unbacked_settings: 250_000,
        free_order_ids: 20_000_000,
        free_transfer_ids: 4_000_000,
        order_answers: 1_000_000,
        id_series: 8_000_000,
        listed_dust: 256,
        kept_entries: 1 << 19,
        unheard_bytes: 3 << 29,
    };

    /// Past so many client ids of orders, a range stands for any that it can (O9).
    pub fn exact_order_ids(&self) -> u64 {
        self.free_order_ids - self.free_order_ids / 5 * 3
    }

    /// Only a test network can have other room than the standard.
    pub fn of(genesis: &Genesis) -> Room {
        let room = Room::STANDARD;
        if !(genesis.test_network && genesis.name == fixture::CROWDED) {
            return room;
        }
        Room {
            free_orders: room.free_orders / 4_000,
            most_orders: room.most_orders / 4_000,
            free_accounts: room.free_accounts / 4_000,
            free_settings: room.free_settings / 4_000,
            unbacked_settings: room.unbacked_settings / 4_000,
            free_order_ids: room.free_order_ids / 4_000,
            free_transfer_ids: room.free_transfer_ids / 4_000,
            order_answers: room.order_answers / 4_000,
            id_series: room.id_series / 4_000,
            ..room
        }
    }
}

/// How much of a room one owner may hold (B4).
pub struct Share {
    pub own: usize,
    /// Once all owners hold so much, each may hold only `own_in_crowd`.
    pub crowd: usize,
    pub own_in_crowd: usize,
}

impl Share {
    pub(crate) fn is_used(&self, own: usize, all: usize) -> bool {
        own >= if all < self.crowd { self.own } else { self.own_in_crowd }
    }
}

/// Open orders of one account in one group.
pub const MAX_ORDERS_PER_ACCOUNT: u32 = 1_000_000;
/// Trading keys of one account in one group.
pub const MAX_KEYS: usize = 16;
/// Sessions of one account that have a switch of their own in one group (O18).
pub const MAX_SESSION_SWITCHES: usize = 128;
/// The same with those of revoked keys.
pub const MOST_SESSION_SWITCHES: usize = 512;
/// How far ahead one may be set, since nothing disarms it.
pub const LONGEST_SESSION_SWITCH_MS: Millis = 86_400_000;
/// A keeper's own orders that wait for the books that it keeps for one sender (D24).
pub const MAX_QUEUED_ORDERS: usize = 16_384;
/// Cancels that wait on one order, and again reductions.
pub const MAX_WAITING: usize = 256;
/// Actions in the requests that wait for another group (S1), and those of one owner (B4).
pub const MAX_WAITING_ACTIONS: usize = 16_384;
pub const MAX_OWN_WAITING_ACTIONS: usize = MAX_WAITING_ACTIONS / 4;
/// Unplaced replacements of one order. Only one of them can be placed.
pub const MAX_REPLACEMENTS: usize = 16;
/// Cancels, edits and other ends under way (J7).
pub const ENDS: Share = Share { own: 65_536, crowd: 262_144, own_in_crowd: 256 };
/// Reductions that came before their orders (O17).
pub const EARLY: Share = Share { own: 1024, crowd: 8192, own_in_crowd: 4 };
/// Cancel-alls and fired switches under way. Past its share an owner may still have the least: so many
/// firings, and so many cancel-alls for each market and for all.
pub const STOPS: Share = Share { own: 256, crowd: 8192, own_in_crowd: 4 };
pub const LEAST_STOPS: usize = 2;
/// One seat's reads that wait, a read of balances counting once for each account (S2). Past it, one that must
/// wait gets a provisional answer.
pub const MAX_WAITING_READS: usize = 16_384;

/// A sender's orders that one keeper has yet to call done. Past it new ones are refused (D24).
pub const ENTRY_WINDOW: usize = 16_384;
/// New offers that a sender keeps for one keeper that is out of reach (D19).
pub const MAX_UNSENT: usize = 65_536;

/// The work of one seat's requests in a commit: more than an honest block holds (B1).
pub const REQUEST_WORK_PER_COMMIT: usize = 8192;
/// The work of one seat's requests that may wait. Any more are dropped, as if never ordered.
pub const MAX_BACKLOG: usize = 16 * REQUEST_WORK_PER_COMMIT;
/// Offers that a keeper's books visit in one commit (B2).
pub const CLAIM_WORK_PER_COMMIT: usize = 16_384;
/// Entries in a commit's answers to one seat's short reads, and again to its long ones (B3).
pub const READ_WORK_PER_COMMIT: usize = 4096;
pub const LONG_READ: usize = 64;

/// Orders and fills under way that a commit's new stops look at, and again trades for those that end (B5).
/// Past it, an owner that has had more than the least waits for the next commit.
pub const STOP_WORK_PER_COMMIT: usize = 32_768;
pub const LEAST_STOP_WORK: usize = 64;
/// Stops that a commit takes further. Their owners take turns.
pub(crate) const PURGES_PER_COMMIT: usize = 4096;

/// Ends that a sender carries out alone in one commit: as many as a commit can admit (D18).
pub(crate) const ENDS_PER_COMMIT: usize = 4 * REQUEST_WORK_PER_COMMIT;
/// Orders that one commit closes by expiry, and again by cancel-all. The rest wait for the next.
pub(crate) const CLOSES_PER_COMMIT: usize = 1024;
/// Dead offers that one commit takes out of the books for expiry, and again for stops (O11).
pub(crate) const WITHDRAWALS_PER_COMMIT: usize = 65_536;
