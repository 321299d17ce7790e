//! Every course of one guessed round, against a liar, restarts, a handover and the retired key.
//! No peer guesses yet. Journal 1310 has the rules, and 1311 says why they are only in a patch.
//!
//! Seats 0 to 2 hold the slots. The attacker hears all that is sent, and has the liar's secrets. After the
//! round is decided a seat is handed over, and it gets that member's key and disk. If that was the liar,
//! any other member may then turn liar. It wins with three signatures on a header that was not decided.
//!
//! Of the commit rule this assumes only what `src/order/model.rs` checks: two honest votes on disk for the same
//! slots fix the round. Without them, the attacker chooses the outcome. The spare's votes could only
//! narrow that choice, and plain signatures are on the decided header, so both are left out.

use std::collections::HashSet;

const WORKING: [usize; 3] = [0, 1, 2];

/// The slots of the round. A liar's three twins give the first three, and a late block the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Slots {
    One,
    SameInputs,
    OtherInputs,
    Skipped,
}

impl Slots {
    const ALL: [Slots; 4] = [Slots::One, Slots::SameInputs, Slots::OtherInputs, Slots::Skipped];

    fn header(self) -> Slots {
        if self == Slots::SameInputs { Slots::One } else { self }
    }
}

/// A rule that is left out, or an assumption that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Journal 640.
    NoVeil,
    /// A veil is made from the members' lasting keys.
    LastingKeys,
    /// It comes off with either mate's piece.
    OnePiece,
    /// A piece names the header and not the slots.
    HeaderOnly,
    /// A guess leaves before its vote is on disk.
    BeforeSync,
    /// A member keeps the round's key after its vote and its guess.
    KeyKept,
    /// The attacker gets the memory of a member that has stopped between its block and its guess.
    FrozenMemory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    /// Whether the round's key is in its memory. It is never anywhere else.
    has_key: bool,
    /// Its vote while that waits for the disk, and whether it has made a guess with it.
    unsynced: Option<(Slots, bool)>,
    on_disk: Option<Slots>,
    /// The guess that it has sent: a veiled signature, and its pieces for both mates.
    guessed: Option<Slots>,
    /// Whether the attacker has its lasting key, and the round's.
    lasting_key_is_known: bool,
    round_key_is_known: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    members: [Member; 4],
    /// The member that lies during the round.
    liar: Option<usize>,
    decided: Option<Slots>,
    retired: Option<usize>,
    has_second_liar: bool,
}

impl State {
    fn start(liar: Option<usize>) -> State {
        let members = std::array::from_fn(|seat| Member {
            has_key: WORKING.contains(&seat),
            lasting_key_is_known: liar == Some(seat),
            round_key_is_known: liar == Some(seat),
            ..Member::default()
        });
        State { members, liar, decided: None, retired: None, has_second_liar: false }
    }

    fn with(mut self, seat: usize, change: impl FnOnce(&mut Member)) -> State {
        change(&mut self.members[seat]);
        self
    }

    /// Only a liar with a slot can show twins.
    fn possible(&self) -> impl Iterator<Item = Slots> + use<> {
        let has_twins = self.liar.is_some_and(|liar| WORKING.contains(&liar));
        Slots::ALL
            .into_iter()
            .filter(move |it| has_twins || matches!(it, Slots::One | Slots::Skipped))
    }

    /// The rule's lemma: no other outcome goes with two honest votes for all of some slots.
    fn allows(&self, outcome: Slots) -> bool {
        let votes = |slots| self.members.iter().filter(|it| it.on_disk == Some(slots)).count();
        self.possible().all(|slots| slots == outcome || slots == Slots::Skipped || votes(slots) < 2)
    }

    /// What an honest member may do. It may not have heard of the decision, or of the handover.
    fn steps_of(self, seat: usize, flaw: Option<Flaw>, next: &mut Vec<State>) {
        let member = self.members[seat];
        for slots in
            self.possible().filter(|_| member.unsynced.is_none() && member.on_disk.is_none())
        {
            for guesses in [false, member.has_key && slots != Slots::Skipped] {
                next.push(self.with(seat, |it| {
                    it.unsynced = Some((slots, guesses));
                    it.has_key &= guesses || flaw == Some(Flaw::KeyKept);
                    if guesses && flaw == Some(Flaw::BeforeSync) {
                        it.guessed = Some(slots);
                    }
                }));
            }
        }
        if let Some((slots, guesses)) = member.unsynced {
            let synced = self.with(seat, |it| (it.unsynced, it.on_disk) = (None, Some(slots)));
            // The second is a crash after the write.
            next.push(synced.with(seat, |it| {
                it.guessed = it.guessed.or(guesses.then_some(slots));
                it.has_key &= flaw == Some(Flaw::KeyKept);
            }));
            next.push(synced.with(seat, |it| it.has_key = false));
        }
        // A restart, and the end of the key's life.
        next.push(self.with(seat, |it| (it.has_key, it.unsynced) = (false, None)));
        next.push(self.with(seat, |it| it.has_key = false));
    }

    /// The attacker takes over a member's machine. Unless that is frozen, it has voted or its key has lapsed.
    fn seize(self, seat: usize, flaw: Option<Flaw>) -> Option<State> {
        let member = self.members[seat];
        let awaits_vote = member.has_key && member.on_disk.is_none();
        (self.liar == Some(seat) || !awaits_vote || flaw == Some(Flaw::FrozenMemory)).then(|| {
            self.with(seat, |it| {
                it.lasting_key_is_known = true;
                it.round_key_is_known |= it.has_key;
            })
        })
    }

    fn steps(self, flaw: Option<Flaw>) -> Vec<State> {
        let mut next = Vec::new();
        for seat in WORKING.into_iter().filter(|seat| !self.members[*seat].lasting_key_is_known) {
            self.steps_of(seat, flaw, &mut next);
        }
        match (self.decided, self.retired) {
            (None, _) => next.extend(self.possible().map(|it| State { decided: Some(it), ..self })),
            (_, None) => next.extend(
                (0..4).filter_map(|seat| State { retired: Some(seat), ..self }.seize(seat, flaw)),
            ),
            _ if !self.has_second_liar && (self.liar.is_none() || self.liar == self.retired) => {
                let turned = State { has_second_liar: true, ..self };
                next.extend((0..4).filter_map(|seat| turned.seize(seat, flaw)));
            }
            _ => {}
        }
        next.retain(|it| it.decided.is_none_or(|outcome| it.allows(outcome)));
        next
    }

    /// Whether the attacker has the piece that `mate` would give `owner` for `slots`.
    fn has_piece(&self, (owner, mate): (usize, usize), slots: Slots, flaw: Option<Flaw>) -> bool {
        let knows = |it: Member| {
            it.round_key_is_known || (it.lasting_key_is_known && flaw == Some(Flaw::LastingKeys))
        };
        let context = |it: Slots| if flaw == Some(Flaw::HeaderOnly) { it.header() } else { it };
        knows(self.members[owner])
            || knows(self.members[mate])
            || self.members[mate].guessed.map(context) == Some(context(slots))
    }

    fn is_lifted(&self, seat: usize, slots: Slots, flaw: Option<Flaw>) -> bool {
        let mates = WORKING.into_iter().filter(|mate| *mate != seat);
        let pieces = mates.filter(|mate| self.has_piece((seat, *mate), slots, flaw)).count();
        pieces
            >= [(Flaw::NoVeil, 0), (Flaw::OnePiece, 1)]
                .iter()
                .find(|it| Some(it.0) == flaw)
                .map_or(2, |it| it.1)
    }

    /// The early signatures on `header` that the attacker has: those that honest members gave, and all.
    fn signatures(&self, header: Slots, flaw: Option<Flaw>) -> (usize, usize) {
        let gave = |seat: &usize| {
            let guessed = self.members[*seat].guessed;
            guessed.is_some_and(|it| it.header() == header && self.is_lifted(*seat, it, flaw))
        };
        let is_forged = |seat: &usize| self.members[*seat].lasting_key_is_known;
        let honest = (0..4).filter(|seat| gave(seat) && !is_forged(seat)).count();
        (honest, honest + (0..4).filter(is_forged).count())
    }
}

#[derive(Debug, Default)]
struct Found {
    states: usize,
    /// States with a certificate before the decision, and with a guess that was wrong.
    early_certificates: usize,
    wrong_guesses: usize,
    /// Those in which the attacker reads an honest member's signature on another header than was decided.
    false_signatures: usize,
    false_certificates: usize,
    /// Those of them that are made of one guess, a liar's key and a retired one.
    by_a_retired_key: usize,
}

fn explore(flaw: Option<Flaw>) -> Found {
    // The working seats are alike.
    let mut open = Vec::from([None, Some(0), Some(3)].map(State::start));
    let (mut seen, mut found) = (HashSet::<State>::from_iter(open.clone()), Found::default());
    while let Some(state) = open.pop() {
        found.states += 1;
        open.extend(state.steps(flaw).into_iter().filter(|next| seen.insert(*next)));
        let Some(decided) = state.decided else {
            found.early_certificates += usize::from(state.signatures(Slots::One, flaw).0 == 3);
            continue;
        };
        let is_wrong = |slots: &Slots| slots.header() != decided.header();
        let guesses = state.members.map(|it| it.guessed);
        found.wrong_guesses += usize::from(guesses.iter().flatten().any(is_wrong));
        for (honest, all) in
            Slots::ALL.into_iter().filter(is_wrong).map(|it| state.signatures(it, flaw))
        {
            found.false_signatures += usize::from(honest > 0);
            found.false_certificates += usize::from(all >= 3);
            found.by_a_retired_key +=
                usize::from((honest, all) == (1, 3) && !state.has_second_liar);
        }
    }
    println!("{flaw:?}: {found:?}");
    found
}

#[test]
fn nobody_ever_reads_an_honest_signature_on_a_header_that_is_not_decided() {
    let found = explore(None);
    assert!(found.early_certificates > 0 && found.wrong_guesses > 0);
    assert_eq!((found.false_signatures, found.false_certificates), (0, 0));
}

#[test]
fn with_no_veil_a_liar_and_a_retired_key_certify_a_wrong_guess() {
    assert!(explore(Some(Flaw::NoVeil)).by_a_retired_key > 0);
}

#[test]
fn each_rule_of_the_veil_is_needed() {
    use Flaw::*;
    for flaw in [LastingKeys, OnePiece, HeaderOnly, BeforeSync, KeyKept, FrozenMemory] {
        assert!(explore(Some(flaw)).false_certificates > 0, "{flaw:?}");
    }
}
