//! The two forms of an [`Open`]. Every fill has a leg, so an empty list before the legs is free to
//! mean the full panel, and an Open of the first rules keeps its bytes.

use super::{Leg, Open};
use crate::Bench;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeStruct,
};

impl Serialize for Open {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let is_full = self.bench == Bench::Full;
        let mut fields = to.serialize_struct("Open", 2 + usize::from(is_full))?;
        fields.serialize_field("kind", &self.kind)?;
        if is_full {
            fields.serialize_field("full_panel", &self.legs[..0])?;
        }
        fields.serialize_field("legs", &self.legs)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Open {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Open, D::Error> {
        from.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Open;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an Open")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Open, A::Error> {
        let missing = A::Error::missing_field;
        let kind = fields.next_element()?.ok_or_else(|| missing("kind"))?;
        let mut list = || fields.next_element::<Vec<Leg>>()?.ok_or_else(|| missing("legs"));
        Ok(match list()? {
            legs if legs.is_empty() => Open::new(kind, list()?),
            legs => Open { kind, legs, bench: Bench::Drawn },
        })
    }
}
