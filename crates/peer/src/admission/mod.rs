//! What is let in: rates, signatures and floods.

pub mod intake;
mod lease_wait;
pub mod passes;
mod peer_score;
pub mod quota;
mod remarks;
mod repeats;
pub mod spot_checks;
mod wave;
pub mod words;

use crate::context::Context;
use crate::outbox::Asker;
use harbourline_types::{Digest, Input, PublicKey};
use peer_score::PeerScore;
use quota::{Rates, Usage};
use repeats::Repeats;
use spot_checks::SpotChecks;

pub struct Admission {
    /// Inputs that wait for the next batch of checks.
    unchecked: Vec<(Asker, Input)>,
    pub for_next_wave: wave::Wave,
    pub lease_wait: lease_wait::LeaseWait,
    pub remarks: remarks::Remarks,
    pub spot_checks: SpotChecks,
    pub repeats: Repeats,
    pub words: words::WordCredit,
    /// By sender too, since anyone can send a trader's requests again.
    pub trader_use: Usage<(Asker, PublicKey)>,
    passes: passes::Passes,
    peer_rates: Vec<Rates>,
    scores: Vec<PeerScore>,
}

impl Admission {
    pub fn grow(&mut self, peers: usize) {
        self.peer_rates.resize_with(peers, Default::default);
        self.scores.resize_with(peers, Default::default);
    }

    /// `secret` keeps senders from knowing which items will be checked.
    pub fn new(cx: &Context, secret: Digest) -> Admission {
        let peers = cx.genesis.group_span() * harbourline_types::SEATS;
        Admission {
            unchecked: Vec::new(),
            for_next_wave: Default::default(),
            lease_wait: Default::default(),
            remarks: Default::default(),
            spot_checks: SpotChecks::new(secret),
            repeats: Repeats::default(),
            words: Default::default(),
            trader_use: Usage::default(),
            passes: Default::default(),
            peer_rates: vec![Rates::default(); peers],
            scores: vec![PeerScore::default(); peers],
        }
    }
}
