//! A book as bytes. The indexes are left out, and rebuilt.

use crate::orders::{Cell, Orders};
use crate::{Book, State};
use harbourline_tables::Paged;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// All of a book but its table of orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved(State);

impl Book {
    /// Takes no longer for more offers, since the table shares its pages with the book. No cell of it
    /// is empty.
    pub fn save(&self) -> (Saved, Paged<Cell>) {
        (Saved(self.state.clone()), self.orders.table().clone())
    }

    pub fn restore(saved: Saved, table: Paged<Cell>) -> Book {
        Book { orders: Orders::restore(table), state: saved.0 }
    }
}

impl Serialize for Book {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let cells = Vec::from_iter(self.orders.table().iter().map(|(_, cell)| cell));
        (&self.state, cells).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Book {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Book, D::Error> {
        let (saved, cells): (Saved, Vec<Cell>) = Deserialize::deserialize(deserializer)?;
        let mut table = Paged::default();
        cells.into_iter().for_each(|cell| _ = table.push(Some(cell)));
        Ok(Book::restore(saved, table))
    }
}
