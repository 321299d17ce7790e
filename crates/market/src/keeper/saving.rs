//! The keeper in a checkpoint (K3). Each book's orders are a table of their own, so freezing takes no
//! longer for millions of them.

use super::Keeper;
use crate::checkpoint::{Section, read_table, table};
use crate::tables::Paged;
use harbourline_book::{Book, Cell, Saved};
use harbourline_types::codec::{self, DecodeError};
use harbourline_types::{Bytes, MarketId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

pub fn without_orders<S: Serializer>(book: &Book, serializer: S) -> Result<S::Ok, S::Error> {
    book.save().0.serialize(serializer)
}

pub fn with_no_orders<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Book, D::Error> {
    Ok(Book::restore(Saved::deserialize(deserializer)?, Paged::default()))
}

/// The books' tables, as they are read.
#[derive(Default)]
pub struct Tables(BTreeMap<MarketId, Paged<Cell>>);

impl Tables {
    /// Takes a chunk if it is one of those that [`Keeper::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Book(market) => read_table(bytes, self.0.entry(market).or_default()),
            _ => Ok(()),
        }
    }
}

impl Keeper {
    /// The encoding of all but the books' orders, and then the chunks of those.
    pub fn save(&self) -> (Bytes, impl Iterator<Item = Bytes> + use<>) {
        let books = self.partners.values().flat_map(|partner| &partner.books);
        let frozen = Vec::from_iter(books.map(|(market, kept)| (*market, kept.book.save().1)));
        let chunks = |(market, cells): (MarketId, Paged<Cell>)| {
            table(Section::Book(market), cells.into_cells())
        };
        (codec::encode(self).into(), frozen.into_iter().flat_map(chunks))
    }

    pub fn restore(head: &[u8], mut tables: Tables) -> Result<Keeper, DecodeError> {
        let mut keeper: Keeper = codec::decode(head)?;
        for (market, kept) in keeper.partners.values_mut().flat_map(|partner| &mut partner.books) {
            kept.book =
                Book::restore(kept.book.save().0, tables.0.remove(market).unwrap_or_default());
        }
        Ok(keeper)
    }
}
