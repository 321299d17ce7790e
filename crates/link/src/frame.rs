//! A frame is a 4-byte big-endian length and that many bytes.

use bytes::{Buf, Bytes, BytesMut};

/// Bytes in a frame's length prefix.
pub const PREFIX: usize = 4;

/// A frame whose prefix is above the reader's limit. The stream cannot be used after it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame of {length} bytes is above the limit of {limit}")]
pub struct Oversized {
    pub length: usize,
    pub limit: usize,
}

/// What goes before `frame`. One of 4 GiB or more gets a prefix that every reader refuses.
pub fn prefix(frame: &[u8]) -> [u8; PREFIX] {
    u32::try_from(frame.len()).unwrap_or(u32::MAX).to_be_bytes()
}

/// Appends `frame` and its prefix to `out`.
pub fn put(frame: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&prefix(frame));
    out.extend_from_slice(frame);
}

/// Whether `buffer` begins with all of a frame.
pub fn is_whole(buffer: &[u8]) -> bool {
    let split = buffer.split_first_chunk::<PREFIX>();
    split.is_some_and(|(prefix, rest)| u32::from_be_bytes(*prefix) as usize <= rest.len())
}

/// Removes the first frame from `buffer`, if all of it is there.
///
/// A prefix reserves no memory, so a sender pays for every byte that it makes us hold. The frame
/// is copied out, so keeping a small one does not pin a large buffer.
pub fn take(buffer: &mut BytesMut, limit: usize) -> Result<Option<Bytes>, Oversized> {
    let Some((prefix, rest)) = buffer.split_first_chunk::<PREFIX>() else { return Ok(None) };
    let length = u32::from_be_bytes(*prefix) as usize;
    if length > limit {
        return Err(Oversized { length, limit });
    }
    let Some(frame) = rest.get(..length).map(Bytes::copy_from_slice) else { return Ok(None) };
    buffer.advance(PREFIX + length);
    Ok(Some(frame))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn frames_survive_any_split(frames: Vec<Vec<u8>>, step in 1..64usize) {
            let mut stream = Vec::new();
            frames.iter().for_each(|frame| put(frame, &mut stream));
            let (mut buffer, mut read) = (BytesMut::new(), Vec::new());
            for piece in stream.chunks(step) {
                buffer.extend_from_slice(piece);
                while let Some(frame) = take(&mut buffer, 1000).unwrap() {
                    read.push(frame.to_vec());
                }
            }
            prop_assert_eq!(read, frames);
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_from_its_prefix() {
        let mut buffer = BytesMut::from(&prefix(&[0; 11])[..]);
        assert_eq!(take(&mut buffer, 11), Ok(None));
        assert_eq!(take(&mut buffer, 10), Err(Oversized { length: 11, limit: 10 }));
    }
}
