//! The one binary encoding, used on the wire, on disk and under signatures: postcard.

use serde::{Serialize, de::DeserializeOwned};
use std::cell::Cell;

/// Version of the wire and disk formats.
pub const FORMAT_VERSION: u16 = 1;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed message: {0} bytes after its end")]
    Trailing(usize),
    #[error("malformed message: a number in it has more bytes than it needs")]
    Overlong,
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(128))
}

/// Encodes `value` into one allocation of its own size. Measuring first pays for a value that is
/// mostly strings of bytes.
pub fn encode_exactly<T: Serialize + ?Sized>(value: &T) -> bytes::Bytes {
    encode_onto(value, Vec::with_capacity(size(value))).into()
}

/// The length of the encoding of `value`.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types have known lengths, so they encode")
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_onto<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Append(buffer))
        .expect("our types have known lengths, so they encode")
}

/// Has `write` fill this thread's buffer, which is in the cache and seldom grows, for `read` to use.
pub fn with_scratch<R>(write: impl FnOnce(Vec<u8>) -> Vec<u8>, read: impl FnOnce(&[u8]) -> R) -> R {
    const KEPT: usize = 64 << 10;
    thread_local! {
        static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    let mut bytes = write(SCRATCH.take());
    let result = read(&bytes);
    bytes.clear();
    bytes.shrink_to(KEPT);
    SCRATCH.set(bytes);
    result
}

/// Writes to a vector. Most writes are numbers of a few bytes, which are not worth a call to copy.
struct Append(Vec<u8>);

impl postcard::ser_flavors::Flavor for Append {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= 10 {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Decodes exactly one value from untrusted bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// Decodes a value that is signed or proves something, and so has one encoding. Postcard itself
/// lets a varint be padded, which is the only way to a longer one.
pub fn decode_canonical<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let value = decode(bytes)?;
    (size(&value) == bytes.len()).then_some(value).ok_or(DecodeError::Overlong)
}

/// A frame from the network, which may not swell in memory as it is decoded.
pub struct Frame<'a> {
    rest: &'a [u8],
    fields_left: usize,
}

impl<'a> Frame<'a> {
    pub fn new(bytes: &'a [u8]) -> Frame<'a> {
        Frame { rest: bytes, fields_left: crate::limits::MAX_FRAME_FIELDS }
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Decodes the next value.
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        let mut decoder = postcard::Deserializer::from_flavor(Frame { ..*self });
        let value = T::deserialize(&mut decoder)?;
        *self = decoder.finalize()?;
        Ok(value)
    }

    /// Decodes a frame that holds exactly one value.
    pub fn only<T: DeserializeOwned>(mut self) -> Result<T, DecodeError> {
        let value = self.take()?;
        self.is_empty().then_some(value).ok_or(DecodeError::Trailing(self.rest.len()))
    }
}

/// Postcard takes strings of bytes whole, and everything else a byte at a time.
impl<'a> postcard::de_flavors::Flavor<'a> for Frame<'a> {
    type Remainder = Frame<'a>;
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        let left = self.fields_left.checked_sub(1);
        self.fields_left = left.ok_or(postcard::Error::DeserializeBadEncoding)?;
        Ok(self.try_take_n(1)?[0])
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.rest.len())
    }

    fn finalize(self) -> postcard::Result<Frame<'a>> {
        Ok(self)
    }
}

/// Declares a fixed-size byte string: hex as text, a length and the raw bytes in binary. With
/// `own_text`, `Display` and `FromStr` are left to the caller.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $crate::codec::byte_string!($(#[$doc])* $name, $len, own_text);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;
            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| format!("expected {} hex digits", $len * 2))?;
                Ok(Self(bytes))
            }
        }
    };
    ($(#[$doc:meta])* $name:ident, $len:expr, own_text) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $len]);

        /// The order of the bytes. The first eight nearly always decide it, with no call.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let word = |bytes: &[u8; 8]| u64::from_be_bytes(*bytes);
                let (ours, theirs) = (self.0.as_chunks().0, other.0.as_chunks().0);
                ours.iter().map(word).cmp(theirs.iter().map(word))
            }
        }

        const _: () = assert!($len % 8 == 0);

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}..", hex::encode(&self.0[..6]))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
                if s.is_human_readable() { s.collect_str(self) } else { s.serialize_bytes(&self.0) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
                use serde::de::Error;
                if d.is_human_readable() {
                    return String::deserialize(d)?.parse().map_err(D::Error::custom);
                }
                <&[u8]>::deserialize(d)?.try_into().map(Self).map_err(D::Error::custom)
            }
        }
    };
}
pub(crate) use byte_string;
