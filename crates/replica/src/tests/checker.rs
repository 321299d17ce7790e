//! What must hold of everything that the members say.

use std::collections::BTreeMap;

use harbourline_types::{
    Digest, Header, Height, Micros, Millis, NetworkId, Record, Seat, Verifier,
};

use super::toy;
use crate::block::EpochRound;
use crate::{Certified, Message, Seats};

#[derive(Default)]
pub struct Checker {
    pub headers: BTreeMap<Height, Header>,
    /// Each input's height and group time.
    pub ordered: BTreeMap<u64, (Height, Millis)>,
    /// When the member that was given each input first had its certificate.
    pub answered: BTreeMap<u64, Micros>,
    blocks: BTreeMap<(EpochRound, Seat), Digest>,
    /// Members that sent two blocks for one round.
    pub equivocators: Vec<Seat>,
    /// Who signed which blocks' header before they were decided, and the blocks of each commit.
    guesses: BTreeMap<(Height, Digest), Seats>,
    rounds: BTreeMap<Height, Digest>,
    /// Encoded messages by kind, while `keep_samples` is set.
    pub samples: BTreeMap<u8, Vec<Vec<u8>>>,
    pub keep_samples: bool,
}

impl Checker {
    pub fn sent(&mut self, network: &NetworkId, from: Seat, message: &Message) {
        if self.keep_samples {
            let bytes = harbourline_types::codec::encode(message);
            self.samples.entry(bytes[0]).or_default().push(bytes);
        }
        if let Some(early) = message.speculative() {
            let signers = self.guesses.entry((early.height, early.blocks)).or_default();
            *signers = signers.with(from.index());
        }
        for signed in message.signatures().0 {
            let digest = signed.head.id(network).digest;
            if signed.head.author == from
                && *self.blocks.entry((signed.head.at(), from)).or_insert(digest) != digest
            {
                self.equivocators.push(from);
            }
        }
    }

    /// R5: with a liar's, two sound members' signatures make a certificate. Returns how many early
    /// signatures of sound members were for a header that never came.
    pub fn check_guesses(&self, sound: impl Fn(Seat) -> bool) -> usize {
        let wrong = self
            .guesses
            .iter()
            .filter(|((height, blocks), _)| self.rounds.get(height) != Some(blocks));
        let signers =
            wrong.map(|(_, all)| all.iter().filter(|s| sound(Seat::wrapping(*s))).count());
        signers
            .inspect(|count| assert!(*count < 2, "a header that was not decided can be certified"))
            .sum()
    }

    pub fn certified(&mut self, verifier: &mut Verifier, certified: &Certified) {
        let signed = &certified.commit.stored.header;
        let header = signed.header;
        if let Some(known) = self.headers.insert(header.height, header) {
            return assert_eq!(known, header, "two headers at one height");
        }
        let Some(Record::Round(blocks)) = certified.records.last() else {
            panic!("no round is named")
        };
        self.rounds.insert(header.height, *blocks);
        assert!(verifier.all_valid([signed]), "a certificate does not verify");
        assert_eq!(certified.commit.tree.root(), header.root);
        if header.height > 1 {
            let previous = self
                .headers
                .get(&(header.height - 1))
                .expect("no member certified the height before");
            assert_eq!(header.previous, previous.digest(verifier.genesis().id()));
            assert!(header.time >= previous.time, "group time fell");
        }
        for number in certified.records.iter().filter_map(toy::answered) {
            assert!(
                self.ordered.insert(number, (header.height, header.time)).is_none(),
                "an input ran twice"
            );
        }
    }
}
