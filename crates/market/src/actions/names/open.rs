//! The client ids of the actions that are not over.

use crate::actions::names::{Name, Named};
use crate::checkpoint::{Section, read_table, table};
use crate::tables::{ByKey, Index, Key, Paged};
use harbourline_types::codec::DecodeError;
use harbourline_types::{Bytes, Millis};

#[derive(Clone, Debug, Default)]
pub struct OpenNames {
    table: Paged<Named>,
    /// The table's empty cells.
    vacant: Paged<u32>,
    by_name: Index<32>,
    by_key: ByKey,
}

impl OpenNames {
    pub fn len(&self) -> u32 {
        self.table.len().saturating_sub(self.vacant.len())
    }

    pub fn insert(&mut self, named: Named) {
        let at = self.vacant.pop().unwrap_or_else(|| self.table.push(None));
        self.by_name.insert(&named.name, at);
        self.by_key.insert(&named.key, at);
        *self.table.cell(at) = Some(named);
        self.table.warm(self.vacant.last().map_or(self.table.len(), |next| *next));
    }

    pub fn remove(&mut self, key: &Key) -> Option<Named> {
        let at = self.position(key)?;
        let named = self.table.cell(at).take()?;
        self.by_name.remove(&named.name, at);
        self.by_key.remove(key, at);
        self.vacant.push(Some(at));
        Some(named)
    }

    fn position(&self, key: &Key) -> Option<u32> {
        let holds = |at| self.table.get(at).is_some_and(|named| named.key == *key);
        (self.len() > 0).then(|| self.by_key.find(key, holds))?
    }

    pub fn called(&self, name: &Name) -> Option<&Named> {
        let holds = |at| self.table.get(at).is_some_and(|named| named.name == *name);
        self.table.get(self.by_name.find(name, holds)?)
    }

    /// In no fixed order. Only heirs share a name.
    pub fn all_called(&self, name: Name) -> impl Iterator<Item = &Named> {
        let near = (self.len() > 0).then(|| self.by_name.candidates(name)).into_iter().flatten();
        near.filter_map(|at| self.table.get(at)).filter(move |named| named.name == name)
    }

    pub fn of(&self, key: &Key) -> Option<&Named> {
        self.table.get(self.position(key)?)
    }

    pub fn note_bond(&mut self, key: &Key, until: Millis) {
        if let Some(named) = self.position(key).and_then(|at| self.table.cell(at).as_mut()) {
            named.bonded_until = Some(until);
        }
    }

    pub fn warm_name(&self, name: &Name) {
        self.by_name.warm(name);
    }

    pub fn warm_key(&self, key: &Key) {
        if self.len() > 0 {
            self.by_key.warm(key);
        }
    }

    pub fn warm_row(&self, key: &Key) {
        self.by_key.guess(key).into_iter().for_each(|at| self.table.warm(at));
    }

    pub fn frozen(&self) -> impl Iterator<Item = Named> + use<> {
        self.table.clone().into_cells().flatten()
    }

    pub fn save(&self, [full, vacant]: [Section; 2]) -> impl Iterator<Item = Bytes> + use<> {
        table(full, self.table.clone().into_cells())
            .chain(table(vacant, self.vacant.clone().into_cells()))
    }

    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        let first = self.table.len();
        match section {
            Section::Named | Section::Heirs => read_table(bytes, &mut self.table)?,
            _ => read_table(bytes, &mut self.vacant)?,
        }
        for (at, named) in
            (first..self.table.len()).filter_map(|at| Some((at, self.table.get(at)?)))
        {
            self.by_name.insert(&named.name, at);
            self.by_key.insert(&named.key, at);
        }
        Ok(())
    }
}
