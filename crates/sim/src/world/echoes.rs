//! Sends clients' signed requests again through other brokers, as any peer that has seen them may.

use super::{Task, World};
use crate::MILLISECOND;
use crate::plan::pick;
use harbourline_types::{Bytes, ClientMessage, codec, io::Event};
use rand::Rng as _;

/// Most come while the first copy is at work or waits.
const DELAYS_MS: [u64; 10] = [0, 2, 10, 25, 45, 70, 120, 300, 1_100, 2_600];

impl World<'_> {
    pub(super) fn echo(&mut self, frame: &[u8]) {
        use ClientMessage::{Claim, Sealed, Submit};
        let copies = self.plan.options.echoes;
        if copies == 0 || self.now >= self.plan.healed_at + crate::SECOND {
            return;
        }
        let mut requests: Vec<ClientMessage> = codec::decode(frame).unwrap_or_default();
        requests.retain(|message| matches!(message, Submit(_) | Claim(_) | Sealed(_)));
        let frame = Bytes::from(codec::encode(&requests));
        for _ in 0..if requests.is_empty() { 0 } else { copies } {
            let at = self.now + pick(&mut self.rng, &DELAYS_MS) * MILLISECOND;
            let process = self.rng.random_range(0..self.plan.network.genesis.peers().count());
            self.schedule(at, Task::Echo { process, frame: frame.clone() });
        }
    }

    /// The sender never reads its answers.
    pub(super) fn hear_echo(&mut self, process: usize, frame: Bytes) {
        let session = self.fresh();
        self.tell(process, Event::SessionOpened(session));
        self.tell(process, Event::SessionFrame { session, frame });
    }
}
