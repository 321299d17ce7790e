//! How a value gains a field, and what was stored without it keeps its bytes.

use crate::Millis;
use serde::{Deserialize, Serialize};

/// A `bool`, or one of two variants, with the time that a later format has put beside it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum TimedFlag {
    Clear,
    Set,
    ClearAt(Millis),
    SetAt(Millis),
}

impl TimedFlag {
    pub fn new(is_set: bool, time: Option<Millis>) -> TimedFlag {
        match is_set {
            false => time.map_or(TimedFlag::Clear, TimedFlag::ClearAt),
            true => time.map_or(TimedFlag::Set, TimedFlag::SetAt),
        }
    }

    pub fn parts(self) -> (bool, Option<Millis>) {
        match self {
            TimedFlag::Clear => (false, None),
            TimedFlag::Set => (true, None),
            TimedFlag::ClearAt(time) => (false, Some(time)),
            TimedFlag::SetAt(time) => (true, Some(time)),
        }
    }
}

/// Gives a struct that derives with `#[serde(remote = "Self")]` the bytes of another type, into and
/// from which it converts. As text it keeps its fields.
macro_rules! encoded_as {
    ($name:ident, $encoded:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                match to.is_human_readable() {
                    true => $name::serialize(self, to),
                    false => serde::Serialize::serialize(&$encoded::from(self), to),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<$name, D::Error> {
                match from.is_human_readable() {
                    true => $name::deserialize(from),
                    false => <$encoded as serde::Deserialize>::deserialize(from).map($name::from),
                }
            }
        }
    };
}
pub(crate) use encoded_as;

/// For `#[serde(with)]` on a list of trades, prints or tape entries. One that has the time of the one
/// before leaves it out. So none with no time may follow one that has one.
pub(crate) mod times_once {
    use crate::{Millis, Print, TapeEntry, Trade};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub trait Timed: Copy {
        fn time(&mut self) -> &mut Option<Millis>;
    }

    macro_rules! timed {
        ($($name:ident),*) => {$(
            impl Timed for $name {
                fn time(&mut self) -> &mut Option<Millis> {
                    &mut self.time
                }
            }
        )*};
    }
    timed!(Trade, Print, TapeEntry);

    pub fn serialize<T: Timed + Serialize, S: Serializer>(
        all: &[T],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        let (mut last, is_text) = (None, to.is_human_readable());
        to.collect_seq(all.iter().copied().map(|mut item| {
            if std::mem::replace(&mut last, *item.time()) == *item.time() && !is_text {
                *item.time() = None;
            }
            item
        }))
    }

    pub fn deserialize<'de, T, L, D>(from: D) -> Result<L, D::Error>
    where
        T: Timed + Deserialize<'de>,
        L: From<Vec<T>> + AsRef<[T]>,
        D: Deserializer<'de>,
    {
        let (mut all, mut last) = (Vec::<T>::deserialize(from)?, None);
        for time in all.iter_mut().map(Timed::time) {
            last = time.or(last);
            *time = last;
        }
        Ok(all.into())
    }
}

/// For `#[serde(with)]` on the last field of a [`crate::Record`], which is always encoded by itself.
/// The default value takes no bytes, and any other follows a 1.
pub(crate) mod trailing {
    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::marker::PhantomData;

    pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        match to.is_human_readable() {
            true => value.serialize(to),
            false if *value == T::default() => to.serialize_unit(),
            false => (1u8, value).serialize(to),
        }
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default + PartialEq,
        D: Deserializer<'de>,
    {
        match from.is_human_readable() {
            true => T::deserialize(from),
            false => from.deserialize_tuple(2, Marked(PhantomData)),
        }
    }

    struct Marked<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Default + PartialEq> Visitor<'de> for Marked<T> {
        type Value = T;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("nothing, or a 1 and a value that is not the default")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut rest: A) -> Result<T, A::Error> {
            // Only the end of the record can keep a byte from being read.
            let Ok(Some(mark)) = rest.next_element::<u8>() else { return Ok(T::default()) };
            let value = rest.next_element()?.filter(|it| mark == 1 && *it != T::default());
            value.ok_or_else(|| A::Error::custom("a last field is not in its one form"))
        }
    }
}
