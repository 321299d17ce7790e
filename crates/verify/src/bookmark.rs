//! A place in an account's trades, from which any broker can go on.

use harbourline_types::GroupId;
use std::collections::BTreeMap;
use std::fmt;

/// For each asset, the next trade that is wanted: the sequence number of its change, and its
/// position among that change's trades. As text, `GROUP.SEQUENCE.POSITION` joined by commas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bookmark(BTreeMap<GroupId, (u64, u32)>);

impl Bookmark {
    /// An asset that is not named starts at the account's beginning.
    pub fn get(&self, asset: GroupId) -> (u64, u32) {
        self.0.get(&asset).copied().unwrap_or((1, 0))
    }

    pub fn set(&mut self, asset: GroupId, sequence: u64, position: u32) {
        if (sequence, position) > self.get(asset) {
            self.0.insert(asset, (sequence, position));
        }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |(asset, (sequence, position))| format!("{asset}.{sequence}.{position}");
        let parts: Vec<_> = self.0.iter().map(|(asset, place)| part((*asset, *place))).collect();
        f.write_str(&if parts.is_empty() { "start".to_owned() } else { parts.join(",") })
    }
}

impl std::str::FromStr for Bookmark {
    type Err = String;
    fn from_str(text: &str) -> Result<Bookmark, String> {
        let part = |text: &str| {
            let (asset, rest) = text.split_once('.')?;
            let (sequence, position) = rest.split_once('.')?;
            Some((GroupId(asset.parse().ok()?), (sequence.parse().ok()?, position.parse().ok()?)))
        };
        let parts = text.split(',').filter(|_| text != "start").map(part).collect::<Option<_>>();
        parts
            .map(Bookmark)
            .ok_or_else(|| "expected \"start\", or an earlier page's \"next\"".into())
    }
}
