//! The secret from which a commit's salts are made (A9).
//!
//! It must be the same at all four members and unknown outside. So it is a hash of what only they
//! have seen all of: the signatures of the requests that the group has ever ordered.

use harbourline_types::{Digest, Height, Input, Tag, codec};
use serde::{Deserialize, Serialize};

/// The hash so far, once an input has added to it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Salts(pub Option<Digest>);

/// As much of an input as an outsider could not guess.
fn unseen(input: &Input) -> Option<Tag> {
    match input {
        Input::Request { request, .. } => request.signature.0.first_chunk().copied().map(Tag),
        Input::Sealed { seal, .. } => Some(seal.seal.nonce),
        // This is the hash of one of the other group's salts.
        Input::Stream(extract) => extract.proof.first()?.0.first_chunk().copied().map(Tag),
        _ => None,
    }
}

impl Salts {
    /// Takes in a commit's `inputs`, and gives its secret. That tells nothing of another commit's.
    pub fn next<'a>(&mut self, inputs: impl Iterator<Item = &'a Input>, height: Height) -> Tag {
        let unseen: Vec<Tag> = inputs.filter_map(unseen).collect();
        if !unseen.is_empty() {
            self.0 = Some(Digest::of_value(&("stir", self.0, unseen)));
        }
        let secret = Digest::of(&codec::encode(&("salt", self.0, height)));
        Tag(*secret.0.first_chunk().expect("a digest is longer than a tag"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Action, GroupId, PeerId, Request, fixture};

    #[test]
    fn a_secret_depends_on_every_earlier_signature_and_is_never_used_again() {
        let signed_by = |signer| {
            let (owner, stop) =
                (fixture::trader_key(0).public(), Action::CancelAll { market: None });
            let request = Request::new(owner, GroupId(0), 1, vec![(1, stop)]);
            let request = request.sign(&Digest::ZERO, &fixture::trader_key(signer)).into();
            Input::Request { request, broker: PeerId(0) }
        };
        let secrets = |first| {
            let (mut salts, commits) = (Salts::default(), [Some(first), Some(0), None, None]);
            let each = (1..).zip(commits.map(|signer| signer.map(signed_by)));
            Vec::from_iter(each.map(|(height, input)| salts.next(input.iter(), height).0))
        };
        let all = std::collections::BTreeSet::from_iter([1, 2].into_iter().flat_map(secrets));
        assert_eq!(all.len(), 8);
    }
}
