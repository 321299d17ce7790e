//! The state as chunks of bytes, the same on every member (K3). Indexes are left out and rebuilt.

use crate::accounts::Accounts;
use crate::accounts::chain::Unlisted;
use crate::accounts::directory::Directory;
use crate::actions::{Actions, SavedActions};
use crate::bounds::Room;
use crate::citations::Citations;
use crate::clocks::Clocks;
use crate::context::Context;
use crate::exchange::{Exchange, Origin};
use crate::feeds::Feeds;
use crate::keeper::Keeper;
use crate::members::Members;
use crate::offers::{Offers, SavedOffers, Stored};
use crate::salts::Salts;
use crate::sender::Sender;
use crate::stops::Purges;
use crate::sweeps::Sweeps;
use crate::tables::{Cells, Expiring, Keyed, Paged};
use crate::trading::Trading;
use crate::upgrade::Upgrade;
use crate::waiting::Waits;
use harbourline_commit::{Engine, State};
use harbourline_seal::Sealing;
use harbourline_types::codec::DecodeError;
use harbourline_types::{Bytes, FillId, Millis, Rules, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A chunk ends with the first cell that takes it past this size.
pub(crate) const CHUNK_BYTES: usize = (1 << 20) - (1 << 16);

/// Starts a chunk, and says what the rest of it holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Section {
    /// The next bytes of the encoded `Head`. The sections of tables hold whole cells.
    Head,
    Accounts,
    Offers,
    Vacant,
    Prompt(Millis),
    Late(Millis),
    Barred(Millis),
    Named,
    Lapsing(Millis),
    Stops(Millis),
    Bonds(Millis),
    OrderIds(Millis),
    TransferIds(Millis),
    Listed(Millis),
    Pools(Millis),
    InheritedIds(Millis),
    Tries(Millis),
    VacantNames,
    Traces,
    IdTrends(Millis),
    ComingRanges(Millis),
    UsedRanges(Millis),
    Heirs,
    VacantHeirs,
    Lapsed(Millis),
    Book(harbourline_types::MarketId),
    Retries(Millis),
}

/// The chunks of a section that holds cells.
pub(crate) fn table<T: Clone + Serialize>(
    section: Section,
    cells: Cells<T>,
) -> impl Iterator<Item = Bytes> {
    chunks(section, cells, |cells, chunk| {
        codec::encode_onto(&cells.lend().expect("a cell is left"), chunk)
    })
}

/// The same for cells that are made as they are read.
pub(crate) fn made_table<T: Serialize>(
    section: Section,
    cells: impl ExactSizeIterator<Item = Option<T>>,
) -> impl Iterator<Item = Bytes> {
    chunks(section, cells, |cells, chunk| {
        codec::encode_onto(&cells.next().expect("a cell is left"), chunk)
    })
}

fn chunks<C: ExactSizeIterator>(
    section: Section,
    mut cells: C,
    add_next: impl Fn(&mut C, Vec<u8>) -> Vec<u8>,
) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let room = cells.len().saturating_mul(size_of::<C::Item>()).min(1 << 20);
        let mut chunk =
            (room > 0).then(|| codec::encode_onto(&section, Vec::with_capacity(room)))?;
        while chunk.len() < CHUNK_BYTES && cells.len() > 0 {
            chunk = add_next(&mut cells, chunk);
        }
        Some(chunk.into())
    })
}

pub(crate) fn buckets<T: Clone + Serialize>(
    section: fn(Millis) -> Section,
    buckets: Vec<(Millis, Paged<T>)>,
) -> impl Iterator<Item = Bytes> {
    buckets.into_iter().flat_map(move |(time, entries)| table(section(time), entries.into_cells()))
}

fn read_cells<T: DeserializeOwned>(
    mut bytes: &[u8],
    mut take: impl FnMut(Option<T>),
) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let (cell, rest) = postcard::take_from_bytes(bytes)?;
        take(cell);
        bytes = rest;
    }
    Ok(())
}

pub(crate) fn read_table<T>(bytes: &[u8], table: &mut Paged<T>) -> Result<(), DecodeError>
where
    T: Clone + DeserializeOwned,
{
    read_cells(bytes, |cell| _ = table.push(cell))
}

pub(crate) fn read_bucket<T: Keyed + DeserializeOwned, const SPAN: Millis>(
    bytes: &[u8],
    time: Millis,
    into: &mut Expiring<T, SPAN>,
) -> Result<(), DecodeError> {
    let mut are_new = true;
    read_cells(bytes, |cell| are_new &= cell.is_none_or(|entry| into.insert_new(time, entry)))?;
    are_new.then_some(()).ok_or(postcard::Error::DeserializeBadEncoding.into())
}

/// All but the large tables.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    now: Millis,
    rules: Option<Rules>,
    citations: Citations,
    clocks: Clocks,
    engine: State,
    waiters: Vec<FillId>,
    listings: crate::Listings,
    waits: Waits,
    tidied: u32,
    actions: SavedActions,
    offers: SavedOffers,
    trading: Trading,
    /// Encoded already, since its books are too large to clone.
    keeper: Bytes,
    sender: Sender,
    sweeps: Sweeps,
    purges: Purges,
    unlisted: Unlisted,
    feeds: Feeds,
    members: Members,
    sealing: Sealing,
    upgrade: Upgrade,
    salts: Salts,
}

pub(crate) fn freeze(ledger: &Exchange) -> Box<dyn Iterator<Item = Bytes> + Send> {
    let (tidied, account_tables) = ledger.accounts.save();
    let (actions, action_tables) = ledger.actions.save();
    let (offers, offer_tables) = ledger.offers.save();
    let (keeper, book_tables) = ledger.keeper.save();
    let head = Head {
        now: ledger.cx.now,
        rules: ledger.cx.rules,
        citations: ledger.cx.citations.clone(),
        clocks: ledger.cx.clocks.clone(),
        engine: ledger.cx.engine.state().clone(),
        waiters: ledger.cx.engine.state().waiters(),
        listings: ledger.cx.listings.clone(),
        waits: ledger.cx.waits.clone(),
        tidied,
        actions,
        offers,
        trading: ledger.trading.clone(),
        keeper,
        sender: ledger.sender.clone(),
        sweeps: ledger.sweeps.clone(),
        purges: ledger.purges.clone(),
        unlisted: ledger.unlisted.clone(),
        feeds: ledger.feeds.clone(),
        members: ledger.members.clone(),
        sealing: ledger.sealing.clone(),
        upgrade: ledger.upgrade.clone(),
        salts: ledger.salts,
    };
    let head = std::iter::once(head).flat_map(|head| {
        let chunk = |part: &[u8]| Bytes::from([&codec::encode(&Section::Head), part].concat());
        Vec::from_iter(codec::encode(&head).chunks(CHUNK_BYTES).map(chunk))
    });
    // The tables that change quickest go first, since what changes before it is encoded is held twice.
    Box::new(head.chain(action_tables).chain(offer_tables).chain(book_tables).chain(account_tables))
}

/// A ledger that has yet to index its offers.
pub(crate) struct Parts {
    head: Head,
    pub accounts: Accounts,
    pub actions: Actions,
    pub offers: Stored,
    keeper: Keeper,
}

impl Parts {
    /// The state at genesis.
    pub fn new(origin: &Origin) -> Parts {
        let accounts = Accounts::new(Directory::new(origin.opening.clone(), origin.group));
        let (head, actions, offers, keeper) = Default::default();
        Parts { head, accounts, actions, offers, keeper }
    }

    pub fn decode(origin: &Origin, chunks: &[Bytes]) -> Result<Parts, DecodeError> {
        let (mut parts, mut head) = (Parts::new(origin), Vec::new());
        let mut books = crate::keeper::saving::Tables::default();
        for chunk in chunks {
            let (section, bytes) = postcard::take_from_bytes(chunk)?;
            if let Section::Head = section {
                head.extend_from_slice(bytes);
            }
            parts.accounts.load(section, bytes)?;
            parts.actions.load(section, bytes)?;
            parts.offers.load(section, bytes)?;
            books.load(section, bytes)?;
        }
        parts.head = codec::decode(&head)?;
        parts.keeper = Keeper::restore(&parts.head.keeper, books)?;
        parts.head.engine.restore_waiters(std::mem::take(&mut parts.head.waiters));
        parts.checked(origin)
    }

    pub fn set_admissions(&mut self, admissions: crate::Admissions) {
        self.head.listings.admissions = admissions;
    }

    pub fn checked(self, origin: &Origin) -> Result<Parts, DecodeError> {
        let genesis = self.head.listings.admissions.network(&origin.genesis, origin.group);
        let is_sound = self.offers.can_be_indexed(&genesis, &self.head.offers);
        is_sound.then_some(self).ok_or(postcard::Error::DeserializeBadEncoding.into())
    }

    pub fn assemble(self, origin: &Origin) -> Exchange {
        let (Parts { head, accounts, actions, offers, keeper }, Origin { genesis, group, .. }) =
            (self, origin);
        let genesis = &std::sync::Arc::new(head.listings.admissions.network(genesis, *group));
        head.listings.changed().for_each(|listing| genesis.learn_listing(*group, listing));
        let cx = Context {
            genesis: genesis.clone(),
            group: *group,
            room: Room::of(genesis),
            now: head.now,
            rules: head.rules,
            citations: head.citations,
            clocks: head.clocks,
            engine: Engine::restore(genesis.clone(), *group, head.engine),
            listings: head.listings,
            waits: head.waits,
        };
        Exchange {
            accounts: accounts.restored(head.tidied),
            actions: actions.restored(head.actions),
            offers: Offers::new(&cx, offers, head.offers),
            trading: head.trading,
            keeper,
            sender: head.sender,
            sweeps: Sweeps { staked: head.sweeps.staked.restored(), ..head.sweeps },
            purges: head.purges,
            unlisted: head.unlisted,
            feeds: head.feeds,
            members: head.members,
            sealing: head.sealing,
            upgrade: head.upgrade,
            salts: head.salts,
            exposures: None,
            lacking: None,
            cx,
        }
    }
}

/// Takes the cells of a table that has no empty one.
pub(crate) fn read_rows<T: DeserializeOwned>(
    bytes: &[u8],
    mut take: impl FnMut(T),
) -> Result<(), DecodeError> {
    read_cells(bytes, |cell| cell.into_iter().for_each(&mut take))
}
