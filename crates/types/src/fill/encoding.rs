//! The forms of a fill's terms and steps. Each keeps the bytes that it had before it gained a field.

use super::{FillKind, Leg, Open, Party, Relayed, Taken, Terms, Trade};
use crate::later::{TimedFlag, encoded_as};
use crate::{Bench, FillId, GroupId, Lots, MarketId, Millis, RecordRef, Side, SignedRequest};
use crate::{Tag, Ticks};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeTuple,
};
use std::sync::Arc;

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}

/// What an [`Open`] starts with: its kind, or its salt and then its kind.
#[derive(Serialize, Deserialize)]
enum Head {
    Partial,
    Whole,
    Match,
    Sweep(Arc<SignedRequest>),
    Star(Arc<SignedRequest>),
    Salted(Tag, FillKind),
}

/// Every fill has a leg, so an empty list before the legs is free to mean the full panel.
impl Serialize for Open {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let is_full = self.bench == Bench::Full;
        let mut fields = to.serialize_tuple(2 + usize::from(is_full))?;
        match self.salt {
            Some(salt) => fields.serialize_element(&Head::Salted(salt, self.kind.clone()))?,
            None => fields.serialize_element(&self.kind)?,
        }
        if is_full {
            fields.serialize_element(&self.legs[..0])?;
        }
        fields.serialize_element(&self.legs)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Open {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Open, D::Error> {
        from.deserialize_tuple(3, OpenFields)
    }
}

struct OpenFields;

impl<'de> Visitor<'de> for OpenFields {
    type Value = Open;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an Open")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Open, A::Error> {
        let (kind, salt) = match next(&mut fields)? {
            Head::Partial => (FillKind::Partial, None),
            Head::Whole => (FillKind::Whole, None),
            Head::Match => (FillKind::Match, None),
            Head::Sweep(signed) => (FillKind::Sweep(signed), None),
            Head::Star(signed) => (FillKind::Star(signed), None),
            Head::Salted(salt, kind) => (kind, Some(salt)),
        };
        let (legs, bench) = match next::<Vec<Leg>, _>(&mut fields)? {
            legs if legs.is_empty() => (next(&mut fields)?, Bench::Full),
            legs => (legs, Bench::Drawn),
        };
        Ok(Open { kind, legs, bench, salt })
    }
}

/// Stands where terms have their fill's home, if a salt comes first. No group has this number.
const SALTED: GroupId = GroupId(u16::MAX);

#[derive(Serialize)]
struct TradesOut<'a>(#[serde(with = "crate::later::times_once")] &'a [Trade]);

#[derive(Deserialize)]
struct TradesIn(#[serde(with = "crate::later::times_once")] Vec<Trade>);

impl Serialize for Terms {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let trades = TradesOut(&self.trades);
        match self.salt {
            _ if to.is_human_readable() => Terms::serialize(self, to),
            Some(salt) => (SALTED, salt, self.fill, trades).serialize(to),
            None => (self.fill, trades).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Terms {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Terms, D::Error> {
        match from.is_human_readable() {
            true => Terms::deserialize(from),
            false => from.deserialize_tuple(4, TermsFields),
        }
    }
}

struct TermsFields;

impl<'de> Visitor<'de> for TermsFields {
    type Value = Terms;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a fill's terms")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Terms, A::Error> {
        let (salt, fill) = match next(&mut fields)? {
            SALTED => (Some(next(&mut fields)?), next(&mut fields)?),
            home => (None, FillId { home, sequence: next(&mut fields)? }),
        };
        let TradesIn(trades) = next(&mut fields)?;
        Ok(Terms { salt, ..Terms::new(fill, trades) })
    }
}

encoded_as!(Trade, EncodedTrade);

#[derive(Serialize, Deserialize)]
struct EncodedTrade(u16, MarketId, Side, Ticks, Lots, Party, Party, TimedFlag);

impl From<&Trade> for EncodedTrade {
    fn from(it: &Trade) -> EncodedTrade {
        let last = TimedFlag::new(it.offer_is_taker, it.time);
        EncodedTrade(it.leg, it.market, it.side, it.price, it.lots, it.claimant, it.offer, last)
    }
}

impl From<EncodedTrade> for Trade {
    fn from(encoded: EncodedTrade) -> Trade {
        let EncodedTrade(leg, market, side, price, lots, claimant, offer, last) = encoded;
        let (offer_is_taker, time) = last.parts();
        Trade { leg, market, side, price, lots, claimant, offer, offer_is_taker, time }
    }
}

encoded_as!(Relayed, EncodedRelayed);

#[derive(Serialize, Deserialize)]
struct EncodedRelayed(GroupId, Option<RecordRef>, RelayedGrant);

#[derive(Serialize, Deserialize)]
enum RelayedGrant {
    None,
    Undated((RecordRef, Vec<Taken>)),
    Dated((RecordRef, Vec<Taken>), Millis),
}

impl From<&Relayed> for EncodedRelayed {
    fn from(relayed: &Relayed) -> EncodedRelayed {
        let Relayed { group, funded, granted, time } = relayed.clone();
        let grant = match (granted, time) {
            (None, _) => RelayedGrant::None,
            (Some(granted), None) => RelayedGrant::Undated(granted),
            (Some(granted), Some(time)) => RelayedGrant::Dated(granted, time),
        };
        EncodedRelayed(group, funded, grant)
    }
}

impl From<EncodedRelayed> for Relayed {
    fn from(EncodedRelayed(group, funded, grant): EncodedRelayed) -> Relayed {
        let (granted, time) = match grant {
            RelayedGrant::None => (None, None),
            RelayedGrant::Undated(granted) => (Some(granted), None),
            RelayedGrant::Dated(granted, time) => (Some(granted), Some(time)),
        };
        Relayed { group, funded, granted, time }
    }
}
