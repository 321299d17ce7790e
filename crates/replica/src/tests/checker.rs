//! What must hold of everything that the members say.

use std::collections::BTreeMap;

use harbourline_types::{Header, Height, Micros, Millis, NetworkId, Seat, Signature, Verifier};

use super::toy;
use crate::block::EpochRound;
use crate::order::BlockRef;
use crate::{Certified, Message, Role};

#[derive(Default)]
pub struct Checker {
    pub headers: BTreeMap<Height, Header>,
    /// Each input's height and group time.
    pub ordered: BTreeMap<u64, (Height, Millis)>,
    /// When the member that was given each input first had its certificate.
    pub answered: BTreeMap<u64, Micros>,
    /// By its number, when each of the toy's words was first certified, and at what height.
    pub words: BTreeMap<u64, Micros>,
    pub word_heights: BTreeMap<u64, Height>,
    blocks: BTreeMap<(EpochRound, Seat), Vec<BlockRef>>,
    /// Members that sent two blocks for one round.
    pub equivocators: Vec<Seat>,
    /// Every signature on a header that a member has sent.
    pub endorsements: Vec<(Seat, Height, Signature)>,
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
        let (blocks, endorsements) = message.signatures();
        self.endorsements.extend(endorsements.iter().map(|(height, it)| (from, *height, *it)));
        for signed in blocks.filter(|signed| signed.head.author == from) {
            let id = signed.head.id(network);
            let known = self.blocks.entry((signed.head.at(), from)).or_default();
            let is_twin = |other: &BlockRef| match [other.role(), id.role()] {
                [Role::Proposal, Role::Pass] | [Role::Pass, Role::Proposal] => false,
                _ => *other != id,
            };
            if known.iter().any(is_twin) {
                self.equivocators.push(from);
            } else if !known.contains(&id) {
                known.push(id);
            }
        }
    }

    pub fn certified(&mut self, verifier: &mut Verifier, certified: &Certified) {
        let signed = &certified.commit.stored.header;
        let header = signed.header;
        if let Some(known) = self.headers.insert(header.height, header) {
            return assert_eq!(known, header, "two headers at one height");
        }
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
