//! A Ready names its fill's terms by their hash, which follows from the `Filled` record that is near it.

use foldhash::HashMap;
use harbourline_types::codec::Frame;
use harbourline_types::{Digest, FillId, GroupId, NetworkId, SignedHeader, Terms};

/// The numbers of `Record::Sent`, `Message::Fill`, `Step::Ready` and `Record::Filled`.
const SENT: u8 = 10;
const FILL: u8 = 1;
const READY: u8 = 4;
const FILLED: u8 = 11;

/// In an encoded list of commits, turns each such hash into zeros, or those zeros back into the hash.
pub fn flip(plain: &mut [u8], network: &NetworkId) -> Option<()> {
    let (mut readys, mut digests) = (Vec::new(), HashMap::<FillId, Digest>::default());
    for commit in postcard::from_bytes::<Vec<&[u8]>>(plain).ok()? {
        let (_, records) = postcard::from_bytes::<(SignedHeader, Vec<&[u8]>)>(commit).ok()?;
        for record in records {
            match record {
                [SENT, envelope @ ..] => {
                    let end = record.as_ptr_range().end.addr() - plain.as_ptr().addr();
                    readys.extend(ready_for(envelope).map(|fill| (fill, end)));
                }
                [FILLED, filled @ ..] => {
                    if let Ok(terms) = Frame::new(filled).take::<Terms>() {
                        digests.entry(terms.fill).or_insert_with(|| terms.digest(network));
                    }
                }
                _ => {}
            }
        }
    }
    for (digest, end) in readys.iter().filter_map(|(fill, end)| Some((digests.get(fill)?, *end))) {
        plain[end - 32..end].iter_mut().zip(digest.0).for_each(|(byte, mask)| *byte ^= mask);
    }
    Some(())
}

fn ready_for(envelope: &[u8]) -> Option<FillId> {
    match postcard::take_from_bytes::<(GroupId, u64, u64, u8, FillId)>(envelope).ok()? {
        ((.., FILL, fill), [READY, 32, digest @ ..]) if digest.len() == 32 => Some(fill),
        _ => None,
    }
}
