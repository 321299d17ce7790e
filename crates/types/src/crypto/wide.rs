//! Keyed BLAKE3 of many short inputs at once, one in each SIMD lane.
//!
//! The `blake3` crate uses its lanes for the chunks of one long input, so it takes a record or an id
//! a block at a time. The hashes are the same, and a test holds them to that.

use super::Digest;
use fearless_simd::{Level, dispatch, prelude::*, u8x64, u32x16};

const LANES: usize = 16;
const BLOCK: usize = 64;
/// A longer input is a tree of chunks, and goes to the crate.
const CHUNK: usize = 1024;
/// Fewer inputs than this are quicker one by one, and so are any where lanes are only imitated.
const FEWEST: usize = 3;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const CHUNK_START: u32 = 1;
const CHUNK_END_AND_ROOT: u32 = 2 | 8;
const KEYED_HASH: u32 = 16;
/// Where each word of the message comes from in the next round.
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// One word for each lane.
type Words = [u32; LANES];

/// What each lane hashes next, and its chaining value.
#[derive(Default)]
struct Lanes {
    lengths: Words,
    flags: Words,
    chains: [Words; 8],
}

/// Adds the keyed hash of each input to `hashes`.
pub fn keyed_hashes<'a>(
    key: &[u8; 32],
    inputs: impl ExactSizeIterator<Item = &'a [u8]>,
    hashes: &mut Vec<Digest>,
) {
    let alone = |input| Digest(blake3::keyed_hash(key, input).into());
    if inputs.len() < FEWEST || cfg!(target_family = "wasm") {
        return hashes.extend(inputs.map(alone));
    }
    let (level, first) = (Level::new(), hashes.len());
    hashes.resize(first + inputs.len(), Digest::ZERO);
    let (mut inputs, mut lanes) = ((first..).zip(inputs).fuse(), Lanes::default());
    let key: [u32; 8] = std::array::from_fn(|word| u32::from_le_bytes(key.as_chunks().0[word]));
    // The place of each lane's hash, and what is left of its input.
    let mut work: [Option<(usize, &[u8])>; LANES] = [None; LANES];
    let mut blocks = [[0; BLOCK]; LANES];
    loop {
        for (lane, (work, block)) in work.iter_mut().zip(&mut blocks).enumerate() {
            let mut flags = KEYED_HASH;
            while work.is_none()
                && let Some((place, input)) = inputs.next()
            {
                if input.len() > CHUNK {
                    hashes[place] = alone(input);
                } else {
                    (*work, flags) = (Some((place, input)), flags | CHUNK_START);
                }
            }
            let Some((_, rest)) = work else { continue };
            lanes.lengths[lane] = rest.len().min(BLOCK) as u32;
            lanes.flags[lane] = flags | if rest.len() <= BLOCK { CHUNK_END_AND_ROOT } else { 0 };
            if let Some((whole, after)) = rest.split_first_chunk() {
                (*block, *rest) = (*whole, after);
            } else {
                *block = [0; BLOCK];
                block[..rest.len()].copy_from_slice(rest);
            }
        }
        if work.iter().all(Option::is_none) {
            return;
        }
        dispatch!(level, simd => compress(simd, &key, &blocks, &mut lanes));
        for (lane, work) in work.iter_mut().enumerate() {
            if let Some((place, _)) = work.take_if(|_| lanes.flags[lane] & CHUNK_END_AND_ROOT != 0)
            {
                let words = hashes[place].0.as_chunks_mut().0.iter_mut().zip(&lanes.chains);
                words.for_each(|(bytes, word)| *bytes = word[lane].to_le_bytes());
            }
        }
    }
}

/// BLAKE3's compression function in every lane. A lane that starts an input starts from `key`.
#[inline(always)]
fn compress<S: Simd>(simd: S, key: &[u32; 8], blocks: &[[u8; BLOCK]; LANES], lanes: &mut Lanes) {
    let zero = u32x16::splat(simd, 0);
    let mut message = [zero; 16];
    for (row, block) in message.iter_mut().zip(blocks) {
        *row = u8x64::from_slice(simd, block).bitcast();
    }
    // Four perfect shuffles turn a row for each lane into a row for each word.
    for _ in 0..4 {
        let rows = message;
        for at in 0..8 {
            message[2 * at] = rows[at].zip_low(rows[at + 8]);
            message[2 * at + 1] = rows[at].zip_high(rows[at + 8]);
        }
    }
    let mut state = [zero; 16];
    state[14] = u32x16::from_slice(simd, &lanes.lengths);
    state[15] = u32x16::from_slice(simd, &lanes.flags);
    let goes_on = (state[15] & CHUNK_START).simd_eq(zero);
    for word in 0..8 {
        let chain = u32x16::from_slice(simd, &lanes.chains[word]);
        state[word] = goes_on.select(chain, u32x16::splat(simd, key[word]));
    }
    for word in 0..4 {
        state[8 + word] = u32x16::splat(simd, IV[word]);
    }
    for _ in 0..7 {
        mix(&mut state, [0, 4, 8, 12], message[0], message[1]);
        mix(&mut state, [1, 5, 9, 13], message[2], message[3]);
        mix(&mut state, [2, 6, 10, 14], message[4], message[5]);
        mix(&mut state, [3, 7, 11, 15], message[6], message[7]);
        mix(&mut state, [0, 5, 10, 15], message[8], message[9]);
        mix(&mut state, [1, 6, 11, 12], message[10], message[11]);
        mix(&mut state, [2, 7, 8, 13], message[12], message[13]);
        mix(&mut state, [3, 4, 9, 14], message[14], message[15]);
        let before = message;
        for word in 0..16 {
            message[word] = before[PERMUTATION[word]];
        }
    }
    for word in 0..8 {
        (state[word] ^ state[word + 8]).store_slice(&mut lanes.chains[word]);
    }
}

/// The quarter-round that the specification calls G.
#[inline(always)]
fn mix<S: Simd>(v: &mut [u32x16<S>; 16], [a, b, c, d]: [usize; 4], x: u32x16<S>, y: u32x16<S>) {
    for (word, first, second) in [(x, 16, 12), (y, 8, 7)] {
        v[a] = v[a] + v[b] + word;
        v[d] = rotate_right(v[d] ^ v[a], first);
        v[c] += v[d];
        v[b] = rotate_right(v[b] ^ v[c], second);
    }
}

#[inline(always)]
fn rotate_right<S: Simd>(words: u32x16<S>, bits: u32) -> u32x16<S> {
    (words >> bits) | (words << (32 - bits))
}

// Blocks are read as words in the processor's own order.
const _: () = assert!(cfg!(target_endian = "little"));

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    const KEY: &[u8; 32] = b"any thirty-two bytes will do ...";

    fn assert_same_as_the_crate(inputs: &[Vec<u8>]) {
        let mut hashes = vec![Digest::ZERO];
        keyed_hashes(KEY, inputs.iter().map(Vec::as_slice), &mut hashes);
        let plain = inputs.iter().map(|input| Digest(blake3::keyed_hash(KEY, input).into()));
        assert_eq!(hashes, [Digest::ZERO].into_iter().chain(plain).collect::<Vec<_>>());
    }

    #[test]
    fn every_length_hashes_as_in_the_crate() {
        let input = |length: usize| (0..length).map(|at| (at * 31 + length) as u8).collect();
        assert_same_as_the_crate(&(0..2 * CHUNK + 2).map(input).collect::<Vec<_>>());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_mixture_hashes_as_in_the_crate(
            inputs in vec(prop_oneof![9 => vec(any::<u8>(), 0..200), 1 => vec(any::<u8>(), 1000..1100)], 0..50),
        ) {
            assert_same_as_the_crate(&inputs);
        }
    }
}
