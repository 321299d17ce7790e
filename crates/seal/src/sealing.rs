//! The ledger's side: keeps seals until their parts are ordered, and puts each commit's inputs in
//! the order in which they run (J3, J4).

use crate::cipher::{self, Secret};
use crate::dealing::Dealing;
use harbourline_types::{
    Committee, Digest, Input, NetworkId, PeerId, SEATS, Seal, Seat, SignedLocks, SignedRequest,
    SignedSeal, Tag, Unsealing, Verifier, codec,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealing {
    pub(crate) dealing: Dealing,
    /// By name.
    seals: BTreeMap<Digest, Unopened>,
    /// Oldest first.
    batches: VecDeque<Batch>,
    /// The signatures of the requests that this commit has opened.
    #[serde(skip)]
    just_opened: BTreeSet<[u8; 64]>,
}

/// One round's seals, and the plain requests that must not pass them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Batch {
    names: Vec<Digest>,
    behind: Vec<(Seat, Input)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Unopened {
    signed: Arc<SignedSeal>,
    /// The member that ordered it, and its broker.
    source: (Seat, PeerId),
    /// What each member says of its parts.
    parts: [Option<[Tag; SEATS - 1]>; SEATS],
}

/// The part for `lock` among those of `seat`.
pub(crate) fn part(seat: Seat, parts: &[Tag; SEATS - 1], lock: Seat) -> Option<Tag> {
    Some(parts[cipher::held_by(seat).iter().position(|held| *held == lock)?])
}

impl Unopened {
    /// A part counts once two members give the same, so no one member has a say in what is opened.
    fn key(&self) -> Option<Secret> {
        let [a, b, c, d] = Seat::ALL.map(|lock| {
            let given = Seat::ALL.map(|seat| part(seat, self.parts[seat.index()].as_ref()?, lock));
            given
                .into_iter()
                .flatten()
                .find(|x| given.iter().filter(|y| **y == Some(*x)).count() >= 2)
        });
        Some(cipher::key(&[a?, b?, c?, d?]))
    }
}

/// An input with the member that ordered it.
pub type Ordered<'a> = (Seat, Cow<'a, Input>);

fn borrowed<'a>(&(seat, input): &(Seat, &'a Input)) -> Ordered<'a> {
    (seat, Cow::Borrowed(input))
}

impl Sealing {
    /// The locks of `committee`'s epoch, once two members have vouched for them.
    pub fn locks(&self, committee: &Committee) -> Option<SignedLocks> {
        self.dealing.signed(committee).filter(|signed| signed.locks.epoch == committee.epoch())
    }

    /// The seals that wait for parts, each with its name and the seats that have spoken.
    pub fn unopened(&self) -> impl Iterator<Item = (&Digest, &Seal, [bool; SEATS])> {
        self.seals.iter().map(|(name, s)| (name, &s.signed.seal, s.parts.map(|p| p.is_some())))
    }

    /// The name of a seal in the oldest batch, which changes whenever that is opened.
    pub fn oldest(&self) -> Option<Digest> {
        self.batches.front()?.names.first().copied()
    }

    /// The seats whose parts of a waiting seal differ from those of `seat`.
    pub fn contradicting(&self, seat: Seat) -> impl Iterator<Item = Seat> {
        let differs = move |other: Seat, seal: &Unopened| {
            let (ours, theirs) = (seal.parts[seat.index()]?, seal.parts[other.index()]?);
            let both = |lock| part(seat, &ours, lock).zip(part(other, &theirs, lock));
            Some(Seat::ALL.into_iter().filter_map(both).any(|(a, b)| a != b))
        };
        Seat::ALL
            .into_iter()
            .filter(move |o| self.seals.values().any(|s| differs(*o, s) == Some(true)))
    }

    /// Takes a commit's inputs, and gives those that run now: other groups' streams, then the requests
    /// that have been opened or have waited, then the rest (J4).
    pub fn sequence<'a>(
        &mut self,
        verifier: &mut Verifier,
        committee: &Committee,
        inputs: &[(Seat, &'a Input)],
    ) -> Vec<Ordered<'a>> {
        let is_stream = |input: &Input| matches!(input, Input::Stream(_));
        let mut due = Vec::with_capacity(inputs.len());
        due.extend(inputs.iter().filter(|(_, input)| is_stream(input)).map(borrowed));
        self.follow_epoch(committee.epoch());
        self.just_opened.clear();
        let rounds = inputs.split(|(_, input)| **input == Input::Unsealing(Unsealing::NextRound));
        let rounds: Vec<_> = rounds.map(|it| (it, self.keep_seals(committee, it))).collect();
        self.hear(verifier.genesis().id(), committee, inputs);
        for (inputs, fresh) in rounds {
            self.take_round(verifier, inputs, fresh, &mut due);
        }
        due
    }

    /// Adds to `due` what has been opened, and then those of a round's `inputs` that need not wait.
    fn take_round<'a>(
        &mut self,
        verifier: &mut Verifier,
        inputs: &[(Seat, &'a Input)],
        fresh: Vec<Digest>,
        due: &mut Vec<Ordered<'a>>,
    ) {
        // Plain requests run ahead of their own round's seals, unless a member may have read those.
        // A liar that gives parts of its own seal at once gains only what its plain order could.
        let is_shown = fresh.iter().any(|name| self.seals[name].parts.iter().any(Option::is_some));
        let mut fresh =
            Some(Batch { names: fresh, ..Batch::default() }).filter(|b| !b.names.is_empty());
        self.batches.extend(fresh.take_if(|_| is_shown));
        while let Some(keys) = self.batches.front().and_then(|batch| self.keys(batch)) {
            let Batch { names, behind } = self.batches.pop_front().unwrap_or_default();
            let opened = self.open(verifier, names.into_iter().zip(keys).collect());
            due.extend(
                opened.into_iter().chain(behind).map(|(seat, input)| (seat, Cow::Owned(input))),
            );
        }
        for entry @ (seat, input) in inputs {
            match (input, self.batches.back_mut()) {
                (Input::Stream(_) | Input::Sealed { .. } | Input::Unsealing(_), _) => {}
                (Input::Request { .. }, Some(last)) => {
                    last.behind.push((*seat, Input::clone(input)))
                }
                _ => due.push(borrowed(entry)),
            }
        }
        self.batches.extend(fresh);
    }

    /// Whether `request` came out of a seal in the last [`Self::sequence`]. It says so only once.
    pub fn take_opened(&mut self, request: &SignedRequest) -> bool {
        self.just_opened.remove(&request.signature.0)
    }

    /// A handover ends the old locks. Seals that still wait are dropped, and their brokers seal again.
    fn follow_epoch(&mut self, epoch: u32) {
        if self.dealing.epoch != epoch {
            (self.dealing, self.seals) = (Dealing::new(epoch), BTreeMap::new());
            self.batches.iter_mut().for_each(|batch| batch.names.clear());
        }
    }

    fn keep_seals(&mut self, committee: &Committee, inputs: &[(Seat, &Input)]) -> Vec<Digest> {
        let mut names = Vec::new();
        for (seat, input) in inputs.iter().filter(|_| self.dealing.is_done()) {
            let Input::Sealed { seal: signed, broker } = input else { continue };
            let (seal, name) = (&signed.seal, signed.seal.name());
            if (seal.group, seal.epoch) == (committee.group(), committee.epoch())
                && !self.seals.contains_key(&name)
            {
                let (signed, source, parts) = (signed.clone(), (*seat, *broker), [None; SEATS]);
                self.seals.insert(name, Unopened { signed, source, parts });
                names.push(name);
            }
        }
        names
    }

    /// Takes the members' words.
    fn hear(&mut self, network: &NetworkId, committee: &Committee, inputs: &[(Seat, &Input)]) {
        for &(seat, input) in inputs {
            match input {
                Input::Unsealing(Unsealing::Deal(deal)) => self.dealing.deal(seat, deal),
                Input::Unsealing(Unsealing::Vouch(epoch, signature))
                    if *epoch == self.dealing.epoch =>
                {
                    self.dealing.vouch(network, committee, (seat, *signature));
                }
                Input::Unsealing(Unsealing::Parts(all)) => {
                    for (name, parts) in all {
                        let seal = self.seals.get_mut(name);
                        seal.map(|seal| seal.parts[seat.index()].get_or_insert(*parts));
                    }
                }
                _ => {}
            }
        }
    }

    fn keys(&self, batch: &Batch) -> Option<Vec<Secret>> {
        batch.names.iter().map(|name| self.seals[name].key()).collect()
    }

    /// The requests in a batch's seals. Members go by a lot that none could know when it signed, and
    /// each one's seals keep their order. A seal that holds no true request is dropped.
    fn open(
        &mut self,
        verifier: &mut Verifier,
        batch: Vec<(Digest, Secret)>,
    ) -> Vec<(Seat, Input)> {
        let coin = Digest::of(&batch.iter().flat_map(|(_, key)| *key).collect::<Vec<_>>());
        let lots = Seat::ALL.map(|seat| Digest::of(&codec::encode(&(coin, seat))));
        let open = |(name, key): (Digest, Secret)| {
            let Unopened { signed, source, .. } = self.seals.remove(&name)?;
            let request: SignedRequest = cipher::decrypt(&key, &signed.seal.body)?;
            let ids = request.request.identified().map(|(id, _)| id);
            ids.eq(signed.seal.ids.iter().copied()).then_some((source, request))
        };
        let (sources, requests): (Vec<_>, Vec<_>) = batch.into_iter().filter_map(open).unzip();
        let checked = sources.into_iter().zip(verifier.verify_each(requests));
        let mut opened: Vec<_> = checked
            .filter_map(|((seat, broker), request)| {
                let request = Arc::new(request.ok()?.into_inner());
                self.just_opened.insert(request.signature.0);
                Some((seat, Input::Request { request, broker }))
            })
            .collect();
        opened.sort_by_key(|(seat, _)| lots[seat.index()]);
        opened
    }
}
