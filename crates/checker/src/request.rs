//! A request, in any of its forms that need no seal.

use crate::wire::{Action, Bytes, Key};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

/// The fields of the fifth form, with its mark.
const MOST_FIELDS: usize = 9;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Whether its form is older than the fifth: the first if it has no stamp, the second if it cites no height.
    pub is_old: bool,
    pub owner: Key,
    pub signer: Option<Key>,
    pub group: u16,
    pub admit_by: u64,
    pub actions: Vec<(u64, Action)>,
    pub stamp: Option<Stamp>,
    pub extras: Vec<(u8, Extra)>,
    pub seen: Vec<(u16, u64)>,
}

/// When a request was signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: u64,
    pub session: u32,
    pub sequence: u64,
}

/// An option of one action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extra {
    ClientId(String),
    FullSize,
    FirstTried(u64),
    Memo(String),
    KeptSize,
    Quote,
    Inherits(String),
    AllAssets,
    SameAs([u8; 8]),
    TryUnder(String),
}

impl Request {
    pub fn client_id(&self) -> Option<&str> {
        self.extras.iter().find_map(|(_, extra)| match extra {
            Extra::ClientId(id) => Some(id.as_str()),
            _ => None,
        })
    }

    /// The height of `group` that its signer had seen.
    pub fn seen_of(&self, group: u16) -> u64 {
        self.seen.iter().find(|(cited, _)| *cited == group).map_or(0, |(_, height)| *height)
    }

    /// Whether a replacement's size counts what the old order filled.
    pub fn counts_fills(&self) -> bool {
        self.stamp.is_some() && !self.extras.contains(&(0, Extra::FullSize))
    }
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let common = (self.owner, self.signer, self.group, self.admit_by, &self.actions);
        match self.stamp {
            Some(stamp) if !self.is_old => {
                ([1u8, 5], common, stamp, &self.extras, &self.seen).serialize(to)
            }
            Some(stamp) if self.seen.is_empty() => (0u8, common, stamp, &self.extras).serialize(to),
            Some(stamp) => ([1u8, 3], common, stamp, &self.extras, &self.seen).serialize(to),
            None => common.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(MOST_FIELDS, AnyForm)
    }
}

struct AnyForm;

fn field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("the request is short"))
}

impl<'de> Visitor<'de> for AnyForm {
    type Value = Request;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a request")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Request, A::Error> {
        // A mark reads as an owner that is too short.
        let first: Vec<u8> = field(&mut fields)?;
        let is_old = first != [5];
        let cites = first == [3] || !is_old;
        let stamped = first.is_empty() || cites;
        let owner = match stamped {
            true => field(&mut fields)?,
            false => Bytes(first.try_into().map_err(|_| A::Error::custom("wrong length"))?),
        };
        let (signer, group, admit_by, actions) = field(&mut fields)?;
        let (stamp, extras) = match stamped {
            true => (Some(field(&mut fields)?), field(&mut fields)?),
            false => (None, Vec::new()),
        };
        let seen = if cites { field(&mut fields)? } else { Vec::new() };
        Ok(Request { is_old, owner, signer, group, admit_by, actions, stamp, extras, seen })
    }
}
