//! The ledger's large tables, row by row. A new table that starts empty needs nothing here.

use super::client_ids;
use super::doubles::first_answers;
use super::stops::{serial, settings, stopped};
use crate::frozen::market::Exchange;
use crate::frozen::market::accounts::Saved;
use crate::frozen::market::book::offer::Offer;
use crate::frozen::market::state::Core;
use crate::frozen::market::tables::Paged;
use harbourline_market::checkpoint::{Section, table};
use harbourline_types::{Bytes, Height, Millis};
use serde::Serialize;
use std::convert::identity;

/// `height` is that of the last commit under the old rules.
pub fn all(old: &Exchange, core: &Core, height: Height) -> impl Iterator<Item = Bytes> {
    let last = (old.core.now, height);
    let (offers, memory) = (old.offers.freeze().0, &old.memory);
    table(
        Section::Accounts,
        old.accounts.freeze().map(move |cell| cell.map(|it| account(it, last))),
    )
    .chain(rows(Section::Offers, offers.table, offer))
    .chain(rows(Section::Vacant, offers.vacant, identity))
    .chain(buckets(Section::Prompt, first_answers(old, core, memory.prompt.freeze()), identity))
    .chain(buckets(Section::Late, first_answers(old, core, memory.late.freeze()), identity))
    .chain(buckets(Section::Barred, memory.barred.freeze(), identity))
    .chain(client_ids::all(old))
    .chain(buckets(Section::Stops, memory.stops.0.freeze(), move |old| stopped(old, height)))
    .chain(buckets(Section::Bonds, memory.bonds.freeze(), identity))
}

fn account(old: Saved, last: (Millis, Height)) -> impl Serialize {
    fields![
        old.account,
        old.balance,
        old.open_orders,
        old.settings.map(|old| settings(*old, last)),
        old.tally,
    ]
}

fn offer(old: Offer) -> impl Serialize {
    fields![old, serial(None)]
}

pub fn rows<T: Clone, Live: Serialize>(
    section: Section,
    old: Paged<T>,
    row: impl Fn(T) -> Live,
) -> impl Iterator<Item = Bytes> {
    table(section, old.into_cells().map(move |cell| cell.map(&row)))
}

pub fn buckets<T: Clone, Live: Serialize>(
    section: fn(Millis) -> Section,
    old: Vec<(Millis, Paged<T>)>,
    row: impl Fn(T) -> Live + Copy,
) -> impl Iterator<Item = Bytes> {
    old.into_iter().flat_map(move |(time, entries)| rows(section(time), entries, row))
}
