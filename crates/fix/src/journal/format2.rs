//! Reads the journals of dd38be1. A power cut could leave their mark one batch behind, so what is past
//! it must look torn to be dropped.

use super::{DAMAGED, END, HEADER, Since4, read_marked};
use crate::state::State;
use anyhow::{Result, ensure};
use harbourline_types::{Millis, codec};
use std::collections::BTreeMap;

pub const MAGIC: &[u8] = b"harbourline fix 2\n";
/// The least that a disk writes at once.
const SECTOR: usize = 512;

pub fn read(bytes: &[u8]) -> Result<State> {
    // Its state ended before `copies_since`, `swept`, `streaks`, `read_below` and `arriving`.
    let empty = BTreeMap::<u64, u32>::new();
    let (state, whole) = read_marked(
        bytes,
        &codec::encode(&(None::<Millis>, &empty, &empty, 0u64, Since4::default())),
    )?;
    ensure!(is_torn(&bytes[whole..], whole), DAMAGED);
    Ok(state)
}

/// Whether `tail`, which starts at `offset` with no sound frame, is what a crash leaves of a write:
/// it is cut short, or has zeros at its end or in place of a sector.
fn is_torn(tail: &[u8], offset: usize) -> bool {
    let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
    let in_first_sector = SECTOR - offset % SECTOR;
    let Some((length, later)) = tail.split_first_chunk() else { return true };
    let Some((hash, body)) = later.split_first_chunk::<8>() else { return true };
    if is_blank(&tail[..in_first_sector.min(tail.len())]) {
        return true;
    }
    // If the batch is all there, its length is what is wrong.
    let mut hasher = blake3::Hasher::new();
    let mut runs = body.split_inclusive(|byte| *byte == END);
    if runs.any(|run| hasher.update(run).finalize().as_bytes().starts_with(hash)) {
        return false;
    }
    let end = usize::try_from(u64::from_le_bytes(*length)).unwrap_or(usize::MAX);
    tail.get(..end.saturating_add(HEADER)).is_none_or(|batch| {
        let later_sectors = batch.get(in_first_sector..).unwrap_or_default();
        batch.ends_with(&[0]) || later_sectors.chunks(SECTOR).any(is_blank)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A resting order with two fills, one of them held, and a request with an order and a cancel.
    const STORED: &[u8] = include_bytes!("format2.journal");

    #[test]
    fn a_stored_journal_opens_with_all_that_was_under_way() {
        let state = read(STORED).unwrap();
        assert_eq!((state.next_in, state.next_out, state.kept.len()), (3, 5, 2));
        assert_eq!((state.held.len(), state.steps.len(), state.calls.len()), (1, 2, 1));
        assert_eq!(state.named("a").unwrap().filled, 3);
    }

    #[test]
    fn what_is_past_its_mark_must_look_torn() {
        let next =
            super::super::frame(&codec::encode(&(vec![crate::state::Change::Expecting(9)], END)));
        let next_in = |tail: &[u8]| read(&[STORED, tail].concat()).ok().map(|state| state.next_in);
        assert_eq!(next_in(&next), Some(9));
        for at in 0..next.len() {
            assert_eq!(next_in(&next[..at]), Some(3), "cut at {at}");
            for bit in 0..8 {
                let mut damaged = next.clone();
                damaged[at] ^= 1 << bit;
                assert_eq!(next_in(&damaged), None, "byte {at}, bit {bit}");
            }
        }
    }
}
