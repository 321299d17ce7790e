//! The accounts' part of a checkpoint.

use crate::accounts::{AccountNo, Accounts};
use crate::checkpoint::{Section, buckets, made_table, read_bucket, read_rows};
use harbourline_types::Bytes;
use harbourline_types::codec::DecodeError;

impl Accounts {
    pub fn save(&self) -> (u32, impl Iterator<Item = Bytes> + use<>) {
        let tables = made_table(Section::Accounts, self.freeze())
            .chain(buckets(Section::Stops, self.stops.0.freeze()))
            .chain(buckets(Section::Bonds, self.bonds.freeze()))
            .chain(buckets(Section::Listed, self.dust.listed.freeze()))
            .chain(buckets(Section::Pools, self.dust.pools.freeze()));
        (self.tidied, tables)
    }

    /// Takes a chunk if it is one of those that [`Accounts::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Accounts => read_rows(bytes, |saved| _ = self.push(saved)),
            Section::Stops(at) => read_bucket(bytes, at, &mut self.stops.0),
            Section::Bonds(at) => read_bucket(bytes, at, &mut self.bonds),
            Section::Listed(at) => read_bucket(bytes, at, &mut self.dust.listed),
            Section::Pools(at) => read_bucket(bytes, at, &mut self.dust.pools),
            _ => Ok(()),
        }
    }

    pub fn restored(self, tidied: u32) -> Accounts {
        let switches =
            self.settings.iter().filter_map(|(at, it)| Some((it.switch?, AccountNo(at)))).collect();
        let session_switches = (self.settings.iter())
            .filter_map(|(at, it)| Some((it.session_switches.first()?.due, AccountNo(at))))
            .collect();
        Accounts { switches, session_switches, tidied, ..self }
    }
}
