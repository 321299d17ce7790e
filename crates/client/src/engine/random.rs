//! A stream of random bytes from one secret seed.

/// Ids that no broker can guess.
pub struct Random {
    source: blake3::OutputReader,
    block: [[u8; 16]; 64],
    left: usize,
}

impl Random {
    pub fn new(seed: [u8; 32]) -> Random {
        let source = blake3::Hasher::new_keyed(&seed).finalize_xof();
        Random { source, block: [[0; 16]; 64], left: 0 }
    }

    pub fn bytes(&mut self) -> [u8; 16] {
        if self.left == 0 {
            self.source.fill(self.block.as_flattened_mut());
            self.left = self.block.len();
        }
        self.left -= 1;
        self.block[self.left]
    }

    pub fn number(&mut self) -> u64 {
        u128::from_le_bytes(self.bytes()) as u64
    }
}

impl super::Core {
    pub(crate) fn random_tag(&mut self) -> harbourline_types::Tag {
        harbourline_types::Tag(self.random.bytes())
    }
}
