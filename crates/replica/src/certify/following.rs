//! Where old rules left a commit's records to chance, the certified ones hold (V2).

use harbourline_types::{Digest, Header, Height, SEATS, Signatures};

use super::{Certifier, Executed};
use crate::context::Context;
use crate::order::{Order, Seats};

impl Executed {
    fn is_certified_as(&self, cx: &Context, header: &Header, signatures: &Signatures) -> bool {
        let (message, signers) = (header.message(&cx.network), self.committee.signers(signatures));
        signers.is_some_and(|all| all.into_iter().all(|(key, it)| key.verify(&message, &it)))
    }

    /// Takes up the variant that `signatures` certify, and says whether there is one.
    fn vary(&mut self, cx: &Context, signatures: &Signatures) -> bool {
        if self.applied.variants.is_empty() || self.is_certified_as(cx, &self.header, signatures) {
            return false;
        }
        let certified = self.applied.variants.iter().find_map(|variant| {
            let applied = self.applied.varied(variant);
            let header = Header { root: applied.tree.root(), ..self.header };
            self.is_certified_as(cx, &header, signatures).then_some((header, applied))
        });
        certified.map(|found| (self.header, self.applied) = found).is_some()
    }
}

impl Certifier {
    /// If `signatures` certify a variant of the commit at `height`, takes that up, and chains the
    /// later headers to it.
    pub fn follow(
        &mut self,
        cx: &Context,
        order: &mut Order,
        height: Height,
        signatures: &Signatures,
    ) {
        let Some(first) = self.index(height) else { return };
        if !self.open[first].commit.vary(cx, signatures) {
            return;
        }
        let mut previous = self.open[first].commit.header.previous;
        for open in self.open.range_mut(first..) {
            open.commit.header.previous = previous;
            open.commit.message = open.commit.header.message(&cx.network);
            (open.signatures, open.dissent) = ([None; SEATS], Seats::NONE);
            previous = Digest::of(&open.commit.message);
        }
        order.reheaded(previous);
    }
}
