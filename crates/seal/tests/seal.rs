//! Four members and their ledger, with no ordering between them.

use harbourline_seal::{Keyholder, Opening, Sealer, Sealing};
use harbourline_types::*;
use std::sync::Arc;

const GROUP: GroupId = GroupId(0);
const PLACE: Digest = Digest([1; 32]);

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

    /// What these members' true parts say of the seals among `inputs`.
    fn opening(&mut self, inputs: &[(Seat, Input)], speakers: &[u8]) -> Opening {
        let seal = |(_, input): &(Seat, Input)| match input {
            Input::Sealed { seal, .. } => Some(seal.seal.clone()),
            _ => None,
        };
        let seals: Vec<_> = inputs.iter().filter_map(seal).collect();
        let mut opening = Opening::new(&PLACE, &seals);
        for &seat in speakers {
            let parts = self.members[usize::from(seat)].give(&PLACE, &seals).unwrap();
            opening.hear(Seat(seat), &parts.into());
        }
        opening
    }

    fn give(&mut self, seat: Seat, place: Digest, seal: &SignedSeal) -> Parts {
        self.members[seat.index()].give(&place, [&seal.seal]).unwrap()
    }

    /// Commits `inputs` with the keys that three members' parts give.
    fn open(&mut self, inputs: &[(Seat, Input)], speakers: [u8; 3]) -> Vec<u64> {
        let keys = self.opening(inputs, &speakers).keys().expect("three members are enough");
        self.commit(inputs.iter().cloned().chain([(Seat(0), Input::Unsealing(keys))]))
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
        let sound = [1, 2, 3].map(|step| (liar.0 + step) % 4);
        assert_eq!(group.open(&[sealed(0, &seal)], sound), [1], "{liar} {spoilt}");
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
fn j3_false_parts_give_no_key_until_the_spare_has_spoken_and_then_the_true_one() {
    let mut group = Group::honest();
    let seal = group.seal(&group.request(1));
    let (inputs, mut lie) = ([sealed(0, &seal)], group.give(Seat(1), PLACE, &seal));
    lie.locks.iter_mut().for_each(|lock| lock.parts[0] = Tag([0; 16]));
    let truth = group.opening(&inputs, &[0, 1, 2]).keys();
    for (speakers, keys) in [(&[0, 2][..], None), (&[0, 2, 3], truth)] {
        let mut opening = group.opening(&inputs, speakers);
        assert!(opening.is_silent(Seat(1)));
        opening.hear(Seat(1), &lie.clone().into());
        assert_eq!(opening.keys(), keys);
        assert_eq!([1, 2].map(|seat| opening.differ(Seat(0), Seat(seat))), [true, false]);
    }
}

#[test]
fn j3_a_member_reads_a_seal_only_if_two_others_give_parts_for_one_place() {
    let mut group = Group::honest();
    let [seal, other] = [1, 2].map(|number| group.seal(&group.request(number)));
    let choices = [None, Some((PLACE, &seal)), Some((Digest::ZERO, &seal)), Some((PLACE, &other))];
    for (liar, code) in (0..SEATS).flat_map(|liar| (0..64).map(move |code| (liar, code))) {
        let chosen = [1, 2, 3].map(|at| (Seat::wrapping(liar + at), code >> (2 * at - 2) & 3));
        let give = |(seat, choice): (Seat, usize)| {
            choices[choice].map(|(place, seal)| (seat, group.give(seat, place, seal)))
        };
        let given: Vec<_> = chosen.into_iter().filter_map(give).collect();
        let heard: Vec<_> = given.iter().map(|(seat, parts)| (*seat, parts)).collect();
        let is_seconded = |choice| chosen.iter().filter(|it| it.1 == choice).count() >= 2;
        let is_read = group.members[liar].peek(&seal, &heard).is_some();
        assert_eq!(is_read, is_seconded(1) || is_seconded(2), "{chosen:?}");
    }
}

/// The truth, and each way to spoil one or all of the things that a member gives for a lock.
fn lies(truth: &Parts, for_elsewhere: &Parts) -> Vec<Arc<Parts>> {
    let mut lies = vec![truth.clone(), Parts { context: truth.context, ..for_elsewhere.clone() }];
    for (lock, way) in (0..SEATS - 1).flat_map(|lock| (0..6).map(move |way| (lock, way))) {
        let lock = &mut lies.push_mut(truth.clone()).locks[lock];
        match way {
            0 | 1 => lock.pieces[way].0[0] ^= 1,
            2 => lock.check.0[0] ^= 1,
            3 => lock.parts[0].0[0] ^= 1,
            4 => lock.parts.clear(),
            _ => lock.parts.push(lock.check),
        }
    }
    lies.into_iter().map(Arc::new).collect()
}

#[test]
fn j3_whatever_a_liar_gives_no_key_is_false_and_none_is_lost_by_hearing_more() {
    let mut group = Group::honest();
    let seal = group.seal(&group.request(1));
    let truth = group.opening(&[sealed(0, &seal)], &[0, 1, 2]).keys();
    for liar in Seat::ALL {
        let lies = lies(&group.give(liar, PLACE, &seal), &group.give(liar, Digest::ZERO, &seal));
        let sound = [1, 2, 3].map(|step| Seat::wrapping(liar.index() + step));
        let sound = sound.map(|seat| (seat, Arc::new(group.give(seat, PLACE, &seal))));
        for told in lies.iter().flat_map(|one| lies.iter().map(move |two| [one, two])) {
            let all = [&sound[..], &told.map(|lie| (liar, lie.clone()))].concat();
            let keys = |heard: u8, order: [usize; 5]| {
                let mut opening = Opening::new(&PLACE, [&seal.seal]);
                let order = order.into_iter().filter(|at| heard >> at & 1 == 1);
                order.for_each(|at| opening.hear(all[at].0, &all[at].1));
                opening.keys()
            };
            let opened = Vec::from_iter((0..32).map(|heard| keys(heard, [3, 4, 0, 1, 2])));
            assert_eq!(opened[0b111], truth);
            for (heard, found) in (0..).zip(&opened) {
                assert_eq!(*found, keys(heard, [2, 4, 1, 0, 3]));
                let stays = |more: u8| opened[usize::from(heard | 1 << more)] == truth;
                assert!(found.is_none() || (*found == truth && (0..5).all(stays)));
            }
        }
    }
}

#[test]
fn j3_no_block_can_bring_its_own_keys() {
    let keys = Input::Unsealing(Unsealing::Keys(Default::default()));
    assert!(!Group::honest().verifier.all_valid([&keys]));
}

#[test]
fn j4_a_plain_request_runs_after_the_seals_of_its_round() {
    let mut group = Group::honest();
    let inputs = [(Seat(1), group.plain(2)), sealed(0, &group.seal(&group.request(1)))];
    assert_eq!(group.open(&inputs, [0, 1, 2]), [1, 2]);
}

#[test]
fn j4_a_seal_of_a_later_round_runs_later_even_in_the_same_commit() {
    let mut group = Group::honest();
    for heat in 0..20 {
        let [victim, liar] = [0, 1].map(|side| group.seal(&group.request(2 * heat + side)));
        let next = Input::Unsealing(Unsealing::NextRound);
        assert!(!group.verifier.all_valid([&next]));
        let inputs = [sealed(0, &victim), (Seat(1), next), sealed(1, &liar)];
        assert_eq!(group.open(&inputs, [0, 1, 2]), [2 * heat, 2 * heat + 1]);
    }
}

#[test]
fn j3_a_seal_with_garbage_a_forgery_or_other_ids_in_it_is_dropped_and_holds_nothing_up() {
    let mut group = Group::honest();
    let mut garbage = group.seal(&group.request(1));
    garbage.seal.body = vec![1; 256].into();
    let forged = group.seal(&SignedRequest::new(group.request(2).request, Signature([7; 64])));
    let mut misnamed = group.seal(&group.request(3));
    misnamed.seal.ids[0].admit_by += 1;
    let seals = [garbage, forged, misnamed, group.seal(&group.request(4))].map(|s| sealed(0, &s));
    let inputs = [&seals[..], &[(Seat(0), group.plain(5))]].concat();
    assert_eq!(group.open(&inputs, [0, 1, 2]), [4, 5]);
}

#[test]
fn j4_each_seat_wins_half_of_its_dead_heats() {
    let mut group = Group::honest();
    for pair in [[0, 1], [1, 2], [2, 0], [0, 3]] {
        let mut wins = 0;
        for heat in 0..1_000 {
            let seals = [0, 1].map(|side| group.seal(&group.request(2 * heat + side)));
            let inputs = [0, 1].map(|side| sealed(pair[side], &seals[side]));
            wins += u32::from(group.open(&inputs, [0, 1, 2])[0] == 2 * heat);
        }
        assert!((450..=550).contains(&wins), "{pair:?}: {wins}");
    }
}

impl Group {
    fn cover(&self, request: &Request) -> (SignedRequest, SignedSeal) {
        let locks = self.ledger.locks(&self.committee).unwrap().locks;
        let sealer = Sealer::new(self.network(), locks, &[7; 32]).unwrap();
        sealer.cover(request, &fixture::trader_key(0)).unwrap()
    }

    fn stamped(&self, number: u64) -> Request {
        fixture::stamped(self.request(number).request)
    }

    /// What runs of one seal, and whether it keeps its place.
    fn open_one(&mut self, seal: &SignedSeal) -> Option<(SignedRequest, bool)> {
        let input = sealed(0, seal);
        let keys = self.opening(std::slice::from_ref(&input), &[0, 1, 2]).keys().unwrap();
        let inputs = [(Seat(0), &input.1), (Seat(0), &Input::Unsealing(keys))];
        let due = self.ledger.sequence(&mut self.verifier, &self.committee, &inputs);
        let Input::Request { request, .. } = &*due.first()?.1 else { panic!() };
        Some((SignedRequest::clone(request), self.ledger.take_place(request)))
    }
}

#[test]
fn j1_one_signature_serves_a_covered_seal_and_its_stored_request() {
    let mut group = Group::honest();
    let (signed, seal) = group.cover(&group.stamped(1));
    assert!(group.verifier.all_valid([&seal]) && signed.signature == seal.signature);
    assert_eq!(codec::decode::<SignedSeal>(&codec::encode(&seal)).unwrap(), seal);
    assert_eq!(group.open_one(&seal), Some((signed.clone(), true)));
    let mut stored: SignedRequest = codec::decode(&codec::encode(&signed)).unwrap();
    assert!(group.verifier.all_valid([&stored]));
    stored.request.admit_by += 1;
    assert!(!group.verifier.all_valid([&stored]));
}

#[test]
fn j1_another_key_can_neither_draw_out_a_seals_parts_nor_speak_for_its_trader() {
    let mut group = Group::honest();
    let (thief, network) = (fixture::trader_key(1), group.network());
    let (_, mut copy) = group.cover(&group.stamped(1));
    let original = copy.clone();
    let SealForm::Covered { signer, .. } = &mut copy.seal.form else { panic!() };
    *signer = thief.public();
    copy.signature = thief.sign(&copy.seal.message(&network));
    assert!(group.verifier.all_valid([&copy]));
    let [one, two] = [1, 2].map(|seat| group.give(Seat(seat), PLACE, &copy));
    assert_eq!(group.members[0].peek(&original, &[(Seat(1), &one), (Seat(2), &two)]), None);
    assert_eq!(group.open_one(&copy), None);

    let (_, mut false_digest) = group.cover(&group.stamped(2));
    let SealForm::Covered { content, .. } = &mut false_digest.seal.form else { panic!() };
    content.0[0] ^= 1;
    assert_eq!(group.open_one(&false_digest), None);
    let (_, in_anothers_name) = group.cover(&Request { owner: thief.public(), ..group.stamped(3) });
    assert!(!group.verifier.all_valid([&in_anothers_name]));
}

#[test]
fn j4_the_largest_requests_keep_their_places_if_their_seals_took_the_slots() {
    let mut group = Group::honest();
    let limit = Limit { market: MarketId(0), side: Side::Buy, price: 1, lots: 1 };
    let leg = SweepLeg { limit, offers: vec![group.stamped(0).id_at(0); 4] };
    let sweep = vec![(1, Action::Sweep { legs: vec![leg; limits::MAX_LEGS], fee: None })];
    let order = Action::Place(Order::new(limit, TimeInForce::Ioc));
    let orders = (0..).zip(vec![order; limits::MAX_ACTIONS]).collect();
    for (actions, slots) in [(sweep, 96), (orders, 32)] {
        let (_, mut seal) = group.cover(&Request { actions, ..group.stamped(1) });
        assert_eq!(seal.seal.slots(), slots);
        assert!(group.open_one(&seal).unwrap().1);
        let SealForm::Covered { slots, .. } = &mut seal.seal.form else { panic!() };
        *slots -= 1;
        assert!(!group.open_one(&seal).unwrap().1);
    }
}

#[test]
fn known_and_new_sealers_open_alike_whether_or_not_they_were_met_ahead() {
    let mut group = Group::honest();
    let locks = group.ledger.locks(&group.committee).unwrap().locks;
    let seal = |number: u64| {
        let sealer = Sealer::new(group.network(), locks.clone(), &[number as u8 % 45; 32]);
        sealer.unwrap().seal(&group.request(number)).unwrap()
    };
    let mut seals = Vec::from_iter((0..100).map(seal));
    // One is no point, and one has a small order.
    for (at, y) in [(7, 2), (8, 1)] {
        let sealer = PublicKey(std::array::from_fn(|byte| if byte == 0 { y } else { 0 }));
        seals[at].seal = Seal { sealer, ..seals[at].seal.clone() };
    }
    group.members[0].meet_ahead(seals.iter().map(|it| &it.seal));
    group.members[1].meet_ahead(seals[..20].iter().map(|it| &it.seal));
    let inputs = Vec::from_iter(seals.iter().map(|seal| sealed(0, seal)));
    for speakers in [[0, 1, 2], [1, 2, 3]] {
        assert_eq!(group.open(&inputs, speakers), Vec::from_iter((0..7).chain(9..100)));
    }
}
