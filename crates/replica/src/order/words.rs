//! Joins the words of another group's members into its stream's extracts (R7).

use std::collections::HashMap;
use std::sync::Arc;

use harbourline_types::{
    Handover, Header, Input, SEATS, Seat, Signature, Signatures, SignedHeader, WordBody,
};

/// Words count together only under one lineage, since that says whose keys have signed.
type Subject = (Header, Vec<Handover>);

#[derive(Default)]
struct Heard {
    /// The commits with words that there have been since its first, counting that.
    age: u64,
    signatures: [Option<Signature>; SEATS],
    /// Those that wait for the third signature, each with its signer's seat, which is its route.
    bodies: Vec<(Seat, WordBody)>,
}

impl Heard {
    fn quorum(&self) -> Option<Signatures> {
        let mut signed =
            Seat::ALL.into_iter().filter_map(|seat| Some((seat, self.signatures[seat.index()]?)));
        Some([signed.next()?, signed.next()?, signed.next()?])
    }
}

/// A header's words count together within this many commits that have any. One may have to come from another site.
const COMMITS: u64 = 4;

/// The headers whose first words were in the last commits that had any. Every member has the same.
#[derive(Default)]
pub struct Words(HashMap<Subject, Heard>);

impl Words {
    /// Adds to a commit's `inputs` the extracts that its words complete, and gives those. No checkpoint
    /// holds words, so none is kept from a commit that comes `before_checkpoint`.
    pub fn join<'a>(
        &mut self,
        inputs: &'a mut Vec<(Seat, Input)>,
        before_checkpoint: bool,
    ) -> &'a [(Seat, Input)] {
        let ordered = inputs.len();
        if inputs.iter().any(|(_, input)| matches!(input, Input::Word(_))) {
            let joined = self.hear(inputs);
            inputs.extend(joined);
            self.0.retain(|_, heard| {
                heard.age += 1;
                heard.age < COMMITS
            });
        }
        if before_checkpoint {
            self.0.clear();
        }
        &inputs[ordered..]
    }

    /// A liar's body may leave records out, so every body makes an extract.
    fn hear(&mut self, inputs: &mut [(Seat, Input)]) -> Vec<(Seat, Input)> {
        let mut joined = Vec::new();
        for (_, input) in inputs {
            let Input::Word(word) = input else { continue };
            let heard = self.0.entry((word.header, word.lineage.clone())).or_default();
            heard.signatures[word.by.index()].get_or_insert(word.signature);
            heard.bodies.extend(word.body.take().map(|body| (word.by, body)));
            if let Some(signatures) = heard.quorum() {
                let (header, lineage) = (word.header, word.lineage.clone());
                let header = Arc::new(SignedHeader { header, signatures, lineage });
                let bodies = heard.bodies.drain(..);
                joined.extend(bodies.map(|(by, it)| (by, Input::Stream(it.under(header.clone())))));
            }
        }
        joined
    }
}

#[cfg(test)]
mod tests;
