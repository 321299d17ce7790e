//! Four members and their ledger, with no ordering between them.

use harbourline_seal::{Keyholder, Sealer, Sealing};
use harbourline_types::*;
use std::sync::Arc;

const GROUP: GroupId = GroupId(0);

struct Group {
    verifier: Verifier,
    committee: Arc<Committee>,
    ledger: Sealing,
    members: [Keyholder; SEATS],
}

fn keyholder(genesis: &Genesis, seat: Seat) -> Keyholder {
    let key = fixture::peer_key(PeerId::new(GROUP, seat));
    Keyholder::new(*genesis.id(), genesis.committee(GROUP).unwrap().into(), seat, key)
}

impl Group {
    /// Deals the locks. `tamper` may change or drop what a member says.
    fn deal(tamper: impl Fn(Seat, Unsealing) -> Option<Unsealing>) -> Group {
        let genesis = fixture::small_network(2, 1, 1).0;
        let mut group = Group {
            committee: genesis.committee(GROUP).unwrap().into(),
            members: Seat::ALL.map(|seat| keyholder(&genesis, seat)),
            verifier: Verifier::new(genesis),
            ledger: Sealing::default(),
        };
        for _ in 0..5 {
            let said = |seat: Seat| {
                let words = group.members[seat.index()].follow(&group.ledger).into_iter();
                let tamper = &tamper;
                words.filter_map(move |word| Some((seat, Input::Unsealing(tamper(seat, word)?))))
            };
            let inputs: Vec<_> = Seat::ALL.into_iter().flat_map(said).collect();
            group.commit(inputs);
        }
        group
    }

    fn honest() -> Group {
        Group::deal(|_, word| Some(word))
    }

    fn network(&self) -> NetworkId {
        *self.verifier.genesis().id()
    }

    /// The numbers of the requests that run, in order.
    fn commit(&mut self, inputs: impl IntoIterator<Item = (Seat, Input)>) -> Vec<u64> {
        let inputs: Vec<_> = inputs.into_iter().collect();
        let inputs: Vec<_> = inputs.iter().map(|(seat, input)| (*seat, input)).collect();
        let due = self.ledger.sequence(&mut self.verifier, &self.committee, &inputs);
        let number = |input: &Input| match input {
            Input::Request { request, .. } => request.request.actions[0].0,
            other => panic!("{other:?}"),
        };
        let numbers = due.iter().map(|(_, input)| number(input)).collect();
        self.ledger = codec::decode(&codec::encode(&self.ledger)).unwrap();
        numbers
    }

    fn request(&self, number: u64) -> SignedRequest {
        let key = fixture::trader_key(0);
        let actions = vec![(number, Action::CancelAll { market: None })];
        Request::new(key.public(), GROUP, 1, actions).sign(&self.network(), &key)
    }

    fn plain(&self, number: u64) -> Input {
        Input::Request { request: self.request(number).into(), broker: PeerId(0) }
    }

    fn seal(&self, request: &SignedRequest) -> SignedSeal {
        let signed = self.ledger.locks(&self.committee).expect("the locks are dealt");
        assert!(signed.verify(&self.network(), &self.committee));
        Sealer::new(self.network(), signed.locks, &[7; 32]).unwrap().seal(request).unwrap()
    }

    fn parts(&mut self, seat: u8, seals: &[&SignedSeal]) -> (Seat, Input) {
        let member = &mut self.members[usize::from(seat)];
        let parts = seals.iter().map(|s| (s.seal.name(), member.parts(&s.seal).unwrap()));
        (Seat(seat), Input::Unsealing(Unsealing::Parts(parts.collect())))
    }

    fn all_parts(&mut self, seals: &[&SignedSeal]) -> [(Seat, Input); 3] {
        [0, 1, 2].map(|seat| self.parts(seat, seals))
    }
}

fn sealed(seat: u8, seal: &SignedSeal) -> (Seat, Input) {
    (Seat(seat), Input::Sealed { seal: seal.clone().into(), broker: PeerId(0) })
}

#[test]
fn j2_any_three_members_deal_locks_that_all_sound_ones_hold_whatever_the_fourth_deals() {
    for (liar, spoilt) in
        Seat::ALL.into_iter().flat_map(|liar| (0..=16).map(move |set| (liar, set)))
    {
        let mut group = Group::deal(|seat, word| match word {
            _ if seat != liar => Some(word),
            _ if spoilt == 16 => None,
            Unsealing::Deal(mut deal) => {
                (0..SEATS)
                    .filter(|to| spoilt >> to & 1 == 1)
                    .for_each(|to| deal.secrets[to].0[0] ^= 1);
                Some(Unsealing::Deal(deal))
            }
            _ => Some(Unsealing::Vouch(0, Signature([7; 64]))),
        });
        // Each starts again with nothing but its key and the ledger.
        group.members = Seat::ALL.map(|seat| keyholder(group.verifier.genesis(), seat));
        assert!(group.members.iter_mut().all(|member| member.follow(&group.ledger).is_empty()));
        let seal = group.seal(&group.request(1));
        assert_eq!(group.commit([sealed(0, &seal)]), [0; 0]);
        let sound = Seat::ALL.into_iter().filter(|seat| *seat != liar);
        let parts: Vec<_> = sound.map(|seat| group.parts(seat.0, &[&seal])).collect();
        assert_eq!(group.commit(parts), [1], "{liar} {spoilt}");
    }
}

#[test]
fn j1_a_seal_shows_neither_its_owner_nor_its_length() {
    let group = Group::honest();
    let [short, long] = [1, u64::MAX].map(|number| group.seal(&group.request(number)));
    assert_eq!(short.seal.body.len(), long.seal.body.len());
    let owner = fixture::trader_key(0).public();
    assert!(!codec::encode(&short).windows(8).any(|bytes| bytes == &owner.0[..8]));
}

#[test]
fn j1_a_spoilt_copy_does_not_verify() {
    let mut group = Group::honest();
    let mut seal = group.seal(&group.request(1));
    assert!(group.verifier.all_valid([&seal]));
    seal.seal.body = Bytes::new();
    assert!(!group.verifier.all_valid([&seal]));
}

#[test]
fn j3_false_parts_open_nothing_and_later_requests_wait_for_the_true_ones() {
    let mut group = Group::honest();
    let seal = group.seal(&group.request(1));
    assert_eq!(group.commit([sealed(0, &seal), (Seat(1), group.plain(2))]), [2]);
    let false_parts = Unsealing::Parts(vec![(seal.seal.name(), [Tag([0; 16]); 3])]);
    let [first, _, third] = group.all_parts(&[&seal]);
    let liar = [(Seat(1), Input::Unsealing(false_parts)), (Seat(1), group.plain(3))];
    assert_eq!(group.commit(liar.into_iter().chain([first, third])), [0; 0]);
    assert!(group.ledger.contradicting(Seat(0)).eq([Seat(1)]));
    let spare = group.parts(3, &[&seal]);
    assert_eq!(group.commit([(Seat(1), group.plain(4)), spare]), [1, 3, 4]);
    assert_eq!((group.ledger.unopened().count(), group.ledger.oldest()), (0, None));
}

#[test]
fn j4_a_request_that_is_ordered_with_a_seals_parts_runs_after_it() {
    let mut group = Group::honest();
    let seal = group.seal(&group.request(1));
    let [first, second, third] = group.all_parts(&[&seal]);
    assert_eq!(group.commit([(Seat(1), group.plain(2)), sealed(0, &seal), first]), [0; 0]);
    assert_eq!(group.commit([second, third]), [1, 2]);
}

#[test]
fn j4_a_seal_of_a_later_round_runs_later_even_in_the_same_commit() {
    let mut group = Group::honest();
    for heat in 0..20 {
        let [victim, liar] = [0, 1].map(|side| group.seal(&group.request(2 * heat + side)));
        let (next, shown) = (Input::Unsealing(Unsealing::NextRound), group.parts(0, &[&victim]));
        assert!(!group.verifier.all_valid([&next]));
        group.commit([sealed(0, &victim), (Seat(1), next), sealed(1, &liar), shown]);
        let parts = group.all_parts(&[&victim, &liar]);
        assert_eq!(group.commit(parts), [2 * heat, 2 * heat + 1]);
    }
}

#[test]
fn j3_a_seal_with_garbage_a_forgery_or_other_ids_in_it_is_dropped_and_holds_nothing_up() {
    let mut group = Group::honest();
    let mut garbage = group.seal(&group.request(1));
    garbage.seal.body = vec![1; 256].into();
    let forged = group.seal(&SignedRequest { signature: Signature([7; 64]), ..group.request(2) });
    let mut misnamed = group.seal(&group.request(3));
    misnamed.seal.ids[0].admit_by += 1;
    let sound = group.seal(&group.request(4));
    let seals = [&garbage, &forged, &misnamed, &sound, &sound];
    assert_eq!(group.commit(seals.map(|seal| sealed(0, seal))), [0; 0]);
    let parts = group.all_parts(&seals);
    assert_eq!(group.commit(parts.into_iter().chain([(Seat(0), group.plain(5))])), [4, 5]);
}

#[test]
fn j4_each_seat_wins_half_of_its_dead_heats() {
    let mut group = Group::honest();
    for pair in [[0, 1], [1, 2], [2, 0], [0, 3]] {
        let mut wins = 0;
        for heat in 0..1_000 {
            let seals = [0, 1].map(|side| group.seal(&group.request(2 * heat + side)));
            group.commit([0, 1].map(|side| sealed(pair[side], &seals[side])));
            let parts = group.all_parts(&seals.each_ref());
            wins += u32::from(group.commit(parts)[0] == 2 * heat);
        }
        assert!((450..=550).contains(&wins), "{pair:?}: {wins}");
    }
}
