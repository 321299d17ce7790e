//! The lines of a network's spec that a seed draws.

use crate::signing::Signer;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// With no seed, every choice is the first.
pub struct Options(Option<ChaCha8Rng>);

impl Options {
    pub fn new(seed: Option<u64>) -> Options {
        Options(seed.map(ChaCha8Rng::seed_from_u64))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *self.0.as_mut().and_then(|rng| choices.choose(rng)).unwrap_or(&choices[0])
    }

    /// Each stays in the range in which the promises' own limits hold.
    pub fn timings(&mut self) -> String {
        let timers: [(&str, &[u64]); 7] = [
            ("admit_window_ms", &[120_000, 60_000, 600_000]),
            ("fate_retention_ms", &[20_000, 60_000]),
            ("fill_deadline_ms", &[2_000, 1_800]),
            ("appeal_after_ms", &[2_500, 2_000]),
            ("claim_wait_ms", &[1_000, 800]),
            ("retry_for_ms", &[3_000, 2_500, 4_000]),
            ("depth_interval_ms", &[100, 20, 500]),
        ];
        let lines = timers.map(|(name, choices)| format!("{name} = {}\n", self.pick(choices)));
        format!("[timings]\nhandover_gap_ms = 0\n{}", lines.concat())
    }

    pub fn asset(&mut self) -> String {
        let reserve =
            format!("reserve = \"{}\"\n", crate::signing::checksummed(Signer::funder().key));
        if self.pick(&[false, true]) { reserve } else { String::new() }
    }

    pub fn market(&mut self) -> String {
        let (size, price) = self.pick(&[("70", "0.1"), ("30", "0.1"), ("70", "0.2")]);
        let delay = self.pick(&[0, 20, 50, 200]);
        format!("size_step = \"{size}\"\nprice_step = \"{price}\"\ncancel_delay_ms = {delay}\n")
    }
}
