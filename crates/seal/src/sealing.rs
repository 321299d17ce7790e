//! The ledger's side: keeps the locks, opens a commit's seals, and puts its inputs in order (J4).

use crate::cipher;
use crate::dealing::{Dealing, Dealt};
use harbourline_flow::{crew, warm};
use harbourline_types::{
    Committee, Digest, Input, Seal, SealForm, Seat, SignedLocks, SignedRequest, SignedSeal,
    TableSeed, Unsealing, Verifier,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// Seals that one thread opens at a time. That takes several times as long as waking it.
const PIECE: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealing {
    pub(crate) dealing: Dealing,
    /// The signatures of the requests that this commit has opened, and whether each one's seal
    /// took all the slots that it needs.
    #[serde(skip)]
    just_opened: HashMap<[u8; 64], bool, TableSeed>,
}

/// An input with the member that ordered it.
pub type Ordered<'a> = (Seat, Cow<'a, Input>);

fn borrowed<'a>(&(seat, input): &(Seat, &'a Input)) -> Ordered<'a> {
    (seat, Cow::Borrowed(input))
}

/// Each seal's request, if it has the ids that the seal lists.
fn decrypt_all(seals: Vec<(Arc<SignedSeal>, cipher::Secret)>) -> Vec<Option<Arc<SignedRequest>>> {
    for (signed, _) in &seals {
        warm(&signed.seal.body[..]);
        warm(&signed.seal.ids[..]);
    }
    let open = |(signed, key): &(Arc<SignedSeal>, _)| cipher::decrypt(key, signed).map(Arc::new);
    let mut opened: Vec<_> = seals.iter().map(open).collect();
    SignedRequest::identify(opened.iter().flatten().map(Arc::as_ref));
    for (request, (signed, _)) in opened.iter_mut().zip(&seals) {
        request.take_if(|it| it.ids() != signed.seal.ids);
    }
    opened
}

impl Sealing {
    /// The locks of `committee`'s epoch, once two members have vouched for them.
    pub fn locks(&self, committee: &Committee) -> Option<SignedLocks> {
        self.dealing.signed(committee).filter(|signed| signed.locks.epoch == committee.epoch())
    }

    /// The same locks, as they were vouched for before the last upgrade (V3).
    pub fn earlier_locks(&self, committee: &Committee) -> Option<SignedLocks> {
        self.dealing.signed_earlier(committee).filter(|it| it.locks.epoch == committee.epoch())
    }

    pub fn go_on_from(&mut self, dealt: Dealt) {
        self.dealing = dealt.into();
    }

    pub fn dealt(&self) -> Dealt {
        self.dealing.dealt()
    }

    /// Takes a commit's inputs, with the keys of its seals last, and gives those that run: other
    /// groups' streams, and then for each round its opened requests and the rest.
    pub fn sequence<'a>(
        &mut self,
        verifier: &mut Verifier,
        committee: &Committee,
        inputs: &[(Seat, &'a Input)],
    ) -> Vec<Ordered<'a>> {
        if self.dealing.epoch != committee.epoch() {
            self.dealing = Dealing::new(committee.epoch());
        }
        self.just_opened.clear();
        let mut due = Vec::with_capacity(inputs.len());
        due.extend(inputs.iter().filter(|(_, i)| matches!(i, Input::Stream(_))).map(borrowed));
        for round in
            inputs.split(|(_, input)| matches!(input, Input::Unsealing(Unsealing::NextRound)))
        {
            if let Some((_, Input::Unsealing(Unsealing::Keys(keys)))) = inputs.last() {
                due.extend(self.open(verifier, committee, round, keys));
            }
            for entry @ &(seat, input) in round {
                match input {
                    Input::Unsealing(Unsealing::Deal(deal)) => self.dealing.deal(seat, deal),
                    Input::Unsealing(Unsealing::Vouch(epoch, signature))
                        if *epoch == committee.epoch() =>
                    {
                        self.dealing.vouch(verifier.genesis().id(), committee, (seat, *signature));
                    }
                    Input::Stream(_) | Input::Sealed { .. } | Input::Unsealing(_) => {}
                    _ => due.push(borrowed(entry)),
                }
            }
        }
        due
    }

    /// Whether `request` came out of a seal in the last [`Self::sequence`].
    pub fn has_opened(&self, request: &SignedRequest) -> bool {
        self.just_opened.contains_key(&request.signature.0)
    }

    /// The same, if its block has also made room for it to run at once. It says so only once.
    pub fn take_place(&mut self, request: &SignedRequest) -> bool {
        self.just_opened.remove(&request.signature.0) == Some(true)
    }

    /// The requests in a round's seals. Members go by a lot that none could know when it signed, and
    /// each one's seals keep their order. A seal that holds no true request is dropped.
    fn open<'a>(
        &mut self,
        verifier: &mut Verifier,
        committee: &Committee,
        round: &[(Seat, &'a Input)],
        keys: &BTreeMap<Digest, Digest>,
    ) -> Vec<Ordered<'static>> {
        for (_, input) in round {
            if let Input::Sealed { seal, .. } = input {
                warm(&**seal);
            }
        }
        let with_key = |&(seat, input): &(Seat, &'a Input)| {
            let Input::Sealed { seal: signed, broker } = input else { return None };
            let seal = Some(&signed.seal).filter(|seal| seal.is_for(committee))?;
            Some((seat, *broker, signed, keys.get(&seal.name())?.0))
        };
        let seals: Vec<_> = round.iter().filter_map(with_key).collect();
        let pieces = seals.chunks(PIECE);
        let pieces =
            pieces.map(|it| it.iter().map(|&(.., seal, key)| (seal.clone(), key)).collect());
        let requests = crew::map(pieces.collect(), decrypt_all).into_iter().flatten();
        let mut found: Vec<_> = (seals.iter().zip(requests))
            .filter_map(|(&(seat, broker, signed, _), it)| Some((seat, broker, &signed.seal, it?)))
            .collect();
        let is_checked = |seal: &Seal| matches!(seal.form, SealForm::Covered { .. });
        let unchecked = found.iter().filter(|(.., seal, _)| !is_checked(seal));
        if !verifier.all_valid(unchecked.map(|(.., request)| &**request)) {
            found
                .retain(|(.., seal, request)| is_checked(seal) || verifier.all_valid([&**request]));
        }
        let mut opened = Vec::with_capacity(found.len());
        for (seat, broker, seal, request) in found {
            let has_room = seal.slots() >= Seal::slots_for(&request.request);
            *self.just_opened.entry(request.signature.0).or_default() |= has_room;
            opened.push((seat, Cow::Owned(Input::Request { request, broker })));
        }
        if !opened.is_sorted_by(|(one, _), (other, _)| one == other) {
            let coin =
                Digest::of(Vec::from_iter(seals.iter().map(|(.., key)| *key)).as_flattened());
            let lots = Seat::ALL.map(|seat| Digest::of_value(&(coin, seat)));
            opened.sort_by_key(|(seat, _)| lots[seat.index()]);
        }
        opened
    }
}
