//! A place in an account's trades, from which any broker can go on.

use crate::Rank;
use harbourline_types::GroupId;
use std::collections::BTreeMap;
use std::fmt;

/// As text, each asset's `GROUP.SEQUENCE.POSITION` joined by commas, and then any
/// `/TIME.GROUP.SEQUENCE.POSITION`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// For each asset, the next trade that is wanted: the sequence number of its change, and its
    /// position among that change's trades.
    places: BTreeMap<GroupId, (u64, u32)>,
    /// Set if a page by time has shown trades that settled after those places: the last that it showed.
    pub shown: Option<Rank>,
}

impl Bookmark {
    /// An asset that is not named starts at the account's beginning.
    pub fn get(&self, asset: GroupId) -> (u64, u32) {
        self.places.get(&asset).copied().unwrap_or((1, 0))
    }

    pub fn set(&mut self, asset: GroupId, sequence: u64, position: u32) {
        if (sequence, position) > self.get(asset) {
            self.places.insert(asset, (sequence, position));
        }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |(asset, (sequence, position))| format!("{asset}.{sequence}.{position}");
        let parts: Vec<_> = self.places.iter().map(|(asset, at)| part((*asset, *at))).collect();
        f.write_str(&if parts.is_empty() { "start".to_owned() } else { parts.join(",") })?;
        let Some((time, asset, sequence, position)) = self.shown else { return Ok(()) };
        write!(f, "/{time}.{asset}.{sequence}.{position}")
    }
}

fn place(text: &str) -> Option<(GroupId, (u64, u32))> {
    let (asset, rest) = text.split_once('.')?;
    let (sequence, position) = rest.split_once('.')?;
    Some((GroupId(asset.parse().ok()?), (sequence.parse().ok()?, position.parse().ok()?)))
}

fn rank(text: &str) -> Option<Rank> {
    let (time, rest) = text.split_once('.')?;
    let (asset, (sequence, position)) = place(rest)?;
    Some((time.parse().ok()?, asset, sequence, position))
}

impl std::str::FromStr for Bookmark {
    type Err = String;
    fn from_str(text: &str) -> Result<Bookmark, String> {
        let (text, shown) = match text.split_once('/') {
            Some((places, shown)) => (places, rank(shown).map(Some)),
            None => (text, Some(None)),
        };
        let places = text.split(',').filter(|_| text != "start").map(place).collect::<Option<_>>();
        let both = places.zip(shown).map(|(places, shown)| Bookmark { places, shown });
        both.ok_or_else(|| "expected \"start\", or an earlier page's \"next\"".into())
    }
}
