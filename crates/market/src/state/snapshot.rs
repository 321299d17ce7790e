//! The state as chunks of bytes, the same on every member (K3). Indexes are left out and rebuilt.

use crate::accounts::Accounts;
use crate::accounts::directory::Directory;
use crate::book::half::Levels;
use crate::book::offers::{Offers, Stored};
use crate::bounds::Room;
use crate::state::Core;
use crate::state::memory::Memory;
use crate::state::{Exchange, Origin};
use crate::tables::{Expiring, Keyed, Paged};
use harbourline_commit::{Engine, State};
use harbourline_types::codec::{self, DecodeError};
use harbourline_types::{Bytes, MarketId, Millis};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A chunk ends with the first cell that takes it past this size.
const CHUNK_BYTES: usize = (1 << 20) - (1 << 16);

/// Starts a chunk, and says what the rest of it holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Section {
    /// The next bytes of the encoded [`Head`]. The sections of tables hold whole cells.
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
    CutShort,
    Listed(Millis),
    Pools(Millis),
}

/// All but the large tables.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    core: Core,
    engine: State,
    published: Vec<(MarketId, Levels)>,
}

/// A ledger that has yet to index its offers.
pub struct Parts {
    head: Head,
    accounts: Accounts,
    offers: Stored,
    memory: Memory,
}

pub fn freeze(exchange: &Exchange) -> Box<dyn Iterator<Item = Bytes> + Send> {
    let (offers, published) = exchange.offers.freeze();
    let (core, engine) = (exchange.core.clone(), exchange.engine.state().clone());
    let chunks = whole(Section::Head, Some(Head { core, engine, published }))
        .chain(table(Section::Accounts, exchange.accounts.freeze()))
        .chain(table(Section::Offers, offers.table.into_cells()))
        .chain(table(Section::Vacant, offers.vacant.into_cells()))
        .chain(buckets(Section::Prompt, exchange.memory.prompt.freeze()))
        .chain(buckets(Section::Late, exchange.memory.late.freeze()))
        .chain(buckets(Section::Barred, exchange.memory.barred.freeze()))
        .chain(table(Section::Named, exchange.memory.names.freeze().into_cells()))
        .chain(buckets(Section::Lapsing, exchange.memory.names.lapsing.freeze()))
        .chain(buckets(Section::Stops, exchange.memory.stops.0.freeze()))
        .chain(buckets(Section::Bonds, exchange.memory.bonds.freeze()))
        .chain(buckets(Section::OrderIds, exchange.memory.names.orders.freeze()))
        .chain(buckets(Section::TransferIds, exchange.memory.names.transfers.freeze()))
        .chain(whole(Section::CutShort, exchange.memory.names.cut_short_at))
        .chain(buckets(Section::Listed, exchange.memory.dust.listed.freeze()))
        .chain(buckets(Section::Pools, exchange.memory.dust.pools.freeze()));
    Box::new(chunks)
}

/// The chunks of a section that holds one value.
pub fn whole(section: Section, value: Option<impl Serialize>) -> impl Iterator<Item = Bytes> {
    value.into_iter().flat_map(move |value| {
        let chunk = |part: &[u8]| Bytes::from([&codec::encode(&section), part].concat());
        codec::encode(&value).chunks(CHUNK_BYTES).map(chunk).collect::<Vec<_>>()
    })
}

/// The chunks of a section that holds cells.
pub fn table<T: Serialize>(
    section: Section,
    mut cells: impl ExactSizeIterator<Item = Option<T>>,
) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let room = cells.len().saturating_mul(size_of::<T>()).min(1 << 20);
        let mut chunk =
            (room > 0).then(|| codec::encode_onto(&section, Vec::with_capacity(room)))?;
        while chunk.len() < CHUNK_BYTES
            && let Some(cell) = cells.next()
        {
            chunk = codec::encode_onto(&cell, chunk);
        }
        Some(chunk.into())
    })
}

fn buckets<T: Clone + Serialize>(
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

fn read_table<T>(bytes: &[u8], table: &mut Paged<T>) -> Result<(), DecodeError>
where
    T: Clone + DeserializeOwned,
{
    read_cells(bytes, |cell| _ = table.push(cell))
}

fn read_accounts(bytes: &[u8], accounts: &mut Accounts) -> Result<(), DecodeError> {
    read_cells(bytes, |cell| cell.into_iter().for_each(|saved| _ = accounts.push(saved)))
}

fn read_bucket<T: Keyed + DeserializeOwned, const SPAN: Millis>(
    bytes: &[u8],
    time: Millis,
    into: &mut Expiring<T, SPAN>,
) -> Result<(), DecodeError> {
    let mut are_new = true;
    read_cells(bytes, |cell| are_new &= cell.is_none_or(|entry| into.insert_new(time, entry)))?;
    are_new.then_some(()).ok_or(postcard::Error::DeserializeBadEncoding.into())
}

impl Parts {
    /// The state at genesis.
    pub fn new(origin: &Origin) -> Parts {
        let accounts = Accounts::new(Directory::new(origin.opening.clone(), origin.group));
        let (head, offers, memory) = Default::default();
        Parts { head, accounts, offers, memory }
    }

    pub fn decode(origin: &Origin, chunks: &[Bytes]) -> Result<Parts, DecodeError> {
        let (mut parts, mut head) = (Parts::new(origin), Vec::new());
        for chunk in chunks {
            match postcard::take_from_bytes(chunk)? {
                (Section::Head, bytes) => head.extend_from_slice(bytes),
                (Section::Accounts, bytes) => read_accounts(bytes, &mut parts.accounts)?,
                (Section::Offers, bytes) => read_table(bytes, &mut parts.offers.table)?,
                (Section::Vacant, bytes) => read_table(bytes, &mut parts.offers.vacant)?,
                (Section::Prompt(at), bytes) => read_bucket(bytes, at, &mut parts.memory.prompt)?,
                (Section::Late(at), bytes) => read_bucket(bytes, at, &mut parts.memory.late)?,
                (Section::Barred(at), bytes) => read_bucket(bytes, at, &mut parts.memory.barred)?,
                (Section::Named, bytes) => read_cells(bytes, |cell| {
                    cell.into_iter().for_each(|named| parts.memory.names.insert(named))
                })?,
                (Section::Lapsing(at), bytes) => {
                    read_bucket(bytes, at, &mut parts.memory.names.lapsing)?
                }
                (Section::OrderIds(at), bytes) => {
                    read_bucket(bytes, at, &mut parts.memory.names.orders)?
                }
                (Section::TransferIds(at), bytes) => {
                    read_bucket(bytes, at, &mut parts.memory.names.transfers)?
                }
                (Section::CutShort, bytes) => {
                    parts.memory.names.cut_short_at = Some(codec::decode(bytes)?)
                }
                (Section::Listed(at), bytes) => {
                    read_bucket(bytes, at, &mut parts.memory.dust.listed)?
                }
                (Section::Pools(at), bytes) => {
                    read_bucket(bytes, at, &mut parts.memory.dust.pools)?
                }
                (Section::Bonds(at), bytes) => read_bucket(bytes, at, &mut parts.memory.bonds)?,
                (Section::Stops(at), bytes) => read_bucket(bytes, at, &mut parts.memory.stops.0)?,
            }
        }
        parts.head = codec::decode(&head)?;
        if parts.can_be_indexed(origin) {
            Ok(parts)
        } else {
            Err(postcard::Error::DeserializeBadEncoding.into())
        }
    }

    /// Whether every offer is in a real market and its sizes add up. A quorum vouches for the rest.
    fn can_be_indexed(&self, origin: &Origin) -> bool {
        let exists = |market: MarketId| origin.genesis.market(market).is_some();
        let mut total = 0;
        let offers_add_up = self.offers.table.iter().all(|(_, offer)| {
            let activity = offer.activity();
            let used = [activity.filled, activity.released, activity.reserved].map(u128::from);
            let unspent = u128::from(offer.lots).saturating_sub(used[0] + used[1]);
            total += unspent;
            exists(offer.market) && used.iter().sum::<u128>() <= offer.lots.into()
        });
        offers_add_up
            && total <= u64::MAX.into()
            && self.head.published.iter().all(|(market, _)| exists(*market))
    }

    pub fn assemble(self, origin: &Origin) -> Exchange {
        let (genesis, group) = (origin.genesis.clone(), origin.group);
        Exchange {
            engine: Engine::restore(genesis.clone(), group, self.head.engine),
            switches: self.accounts.switches().collect(),
            accounts: self.accounts,
            offers: Offers::new(genesis.markets.len(), self.offers, self.head.published),
            memory: self.memory,
            core: self.head.core,
            scratch: Default::default(),
            usable: Default::default(),
            room: Room::of(&genesis),
            genesis,
            group,
        }
    }
}
