//! Replacing a member, pinning other groups' handovers, and vouching for old headers.

use harbourline_market::Origin;
use harbourline_types::fixture::{self, Succession};
use harbourline_types::*;

const OURS: GroupId = GroupId(0);
const OTHER: GroupId = GroupId(1);

/// One ledger, whose inputs each name the member that ordered them.
struct Ledger {
    origin: Origin,
    exchange: harbourline_market::Exchange,
    keys: [SecretKey; SEATS],

    now: Millis,
}

fn newcomer(seat: u8, generation: u16) -> (SecretKey, Member) {
    let key = fixture::successor_key(PeerId::new(OURS, Seat(seat)), generation);
    let member = Member { firm: "new".into(), key: key.public(), address: String::new() };
    (key, member)
}

impl Ledger {
    fn new() -> Ledger {
        Ledger::among(2)
    }

    fn among(groups: u16) -> Ledger {
        let (genesis, opening) = fixture::small_network(groups, 1, 1 << 40);
        let origin = Origin { genesis, opening, group: OURS };
        let keys = Seat::ALL.map(|seat| fixture::peer_key(PeerId::new(OURS, seat)));
        Ledger { exchange: Machine::new(&origin), origin, keys, now: 1 }
    }

    /// Applies one commit, and goes on from a snapshot of the result.
    fn commit(&mut self, inputs: &[(u8, Input)]) -> Vec<Record> {
        self.now += 10;
        let mut out = Output::new(OURS, 1, self.now);
        self.exchange.apply(inputs.iter().map(|(by, input)| (Seat(*by), input)), &mut out);
        let chunks: Vec<_> = self.exchange.snapshot().collect();
        self.exchange = Machine::restore(&self.origin, &chunks).unwrap();
        out.into_records()
    }

    /// Makes the commits that its streams would ask for meanwhile. Without them it would have stalled (F6).
    fn run_for(&mut self, time: Millis) {
        for _ in 0..time / 500 {
            self.now += 490;
            self.commit(&[]);
        }
    }

    fn say(&mut self, by: u8, word: Membership) -> Vec<Record> {
        self.commit(&[(by, Input::Membership(word))])
    }

    /// Generation 0 withdraws.
    fn consent(&mut self, by: u8, (seat, generation): (u8, u16), is_running: bool) -> Membership {
        let sequence = self.exchange.members().candidates().sequences[usize::from(by)] + 1;
        let candidate = (generation > 0).then(|| newcomer(seat, generation).1);
        let consent = Consent {
            group: OURS,
            by: Seat(by),
            sequence,
            seat: Seat(seat),
            candidate,
            is_running,
        };
        let signed = consent.sign(self.origin.genesis.id(), &self.keys[usize::from(by)]);
        let word = Membership::Consent(Box::new(signed));
        self.say(0, word.clone());
        word
    }

    fn approve(&mut self, by: &[u8], candidate: (u8, u16)) {
        by.iter().for_each(|by| drop(self.consent(*by, candidate, false)));
    }

    /// Approves a new address for `seat`, which keeps its key.
    fn approve_move(&mut self, by: &[u8], seat: u8) {
        let moved = Member { key: self.keys[usize::from(seat)].public(), ..newcomer(seat, 1).1 };
        for &by in by {
            let Membership::Consent(last) = self.consent(by, (seat, 0), false) else { panic!() };
            let (sequence, candidate) = (last.consent.sequence + 1, Some(moved.clone()));
            let consent = Consent { sequence, candidate, ..last.consent };
            let signed = consent.sign(self.origin.genesis.id(), &self.keys[usize::from(by)]);
            self.say(0, Membership::Consent(signed.into()));
        }
    }

    fn awaits_others(&self) -> bool {
        self.exchange.members().awaits_others(&self.origin.genesis, OURS)
    }

    fn approval(&self, (by, signer): (u8, u8), replacement: &Replacement) -> (u8, Input) {
        let message = replacement.message(self.origin.genesis.id());
        let signature = self.keys[usize::from(signer)].sign(&message);
        let approval = Approval { replacement: replacement.clone(), by: Seat(by), signature };
        (signer, Input::Approval(approval))
    }

    /// The running members do their duties. Returns the seat that has changed hands, if any.
    fn run(&mut self, running: &[u8]) -> Option<u8> {
        running.iter().for_each(|by| drop(self.say(*by, Membership::Present)));
        let due = |by: &u8| {
            Some(self.approval((*by, *by), self.exchange.members().to_approve(Seat(*by))?))
        };
        let approvals: Vec<_> = running.iter().filter_map(due).collect();
        let Record::Handover(handover) = self.commit(&approvals).pop()? else { return None };
        Some(handover.replacement.seat.0)
    }

    /// The other group acknowledges all that it has been sent.
    fn hear_other(&mut self) {
        self.commit(&[]);
        let ack = Envelope { to: OURS, sequence: 0, ack: u64::MAX, message: Message::Ack };
        let records = [Record::Sent(ack)];
        let commit = fixture::certify(&self.origin.genesis, (OTHER, 1, 1), Digest::ZERO, &records);
        self.commit(&[(0, Input::Stream(commit.extract(&[0])))]);
    }

    fn approvers(&self) -> Vec<(u8, Vec<u8>)> {
        let row = |c: &Candidate| (c.seat.0, c.approved_by.iter().map(|by| by.0).collect());
        self.exchange.members().candidates().all.iter().map(row).collect()
    }

    fn read(&mut self, query: Query) -> Vec<Reading> {
        let id = ActionId { admit_by: self.now, group: OURS, tag: Tag([0; 16]) };
        readings(self.commit(&[(0, Input::Read(Read { id, query }))]))
    }
}

fn readings(records: Vec<Record>) -> Vec<Reading> {
    let reading =
        |record| if let Record::Reading { reading, .. } = record { Some(reading) } else { None };
    records.into_iter().filter_map(reading).collect()
}

#[test]
fn only_the_chosen_replacement_ends_the_epoch_and_that_as_the_last_record() {
    let mut ledger = Ledger::new();
    let [chosen, other] = [1, 2].map(|generation| Replacement {
        group: OURS,
        epoch: 1,
        seat: Seat(3),
        member: newcomer(3, generation).1,
    });
    ledger.approve(&[0, 1, 2], (3, 1));
    (0..3).for_each(|by| drop(ledger.say(by, Membership::Present)));
    assert_eq!(ledger.commit(&[0, 1, 2].map(|by| ledger.approval((by, by), &other))), []);
    let id = ActionId { admit_by: 0, group: OURS, tag: Tag([0; 16]) };
    let read = (0, Input::Read(Read { id, query: Query::Health }));
    let ends = [(2, 2), (0, 0), (1, 0), (9, 1), (1, 1), (3, 3)].map(|signers| {
        let records = ledger.commit(&[ledger.approval(signers, &chosen), read.clone()]);
        matches!(records.last(), Some(Record::Handover(_)))
    });
    assert_eq!(ends, [false, false, false, false, true, false]);
}

#[test]
fn a_proven_liar_does_not_count_as_running_and_cannot_keep_its_seat_by_accusing() {
    let is_chosen = |seat, newcomer_counts| {
        let mut ledger = Ledger::new();
        (1..4).for_each(|by| drop(ledger.consent(by, (seat, 1), newcomer_counts)));
        for (by, accused) in [(0, 1), (1, 0), (2, 0), (3, 0)] {
            ledger.say(by, Membership::PresentBesideLiar(Seat(accused)));
        }
        ledger.exchange.members().to_approve(Seat(1)).is_some()
    };
    assert_eq!([is_chosen(2, false), is_chosen(2, true), is_chosen(0, false)], [false, true, true]);
}

#[test]
fn a_newcomer_that_the_last_operator_found_stopped_does_not_count() {
    let mut ledger = Ledger::new();
    (0..3).for_each(|by| drop(ledger.consent(by, (2, 1), by < 2)));
    assert_eq!(ledger.run(&[0, 1, 2]), None);
}

#[test]
fn a_handover_waits_until_three_of_the_next_members_run() {
    let mut ledger = Ledger::new();
    ledger.approve(&[0, 1, 2], (2, 1));
    assert_eq!(ledger.run(&[0, 1, 2]), None, "seat 3 is dead, and the newcomer is not running");
    ledger.now += 60_000;
    assert_eq!(ledger.run(&[0, 2, 3]), None, "seat 1 was there, but a minute ago");
    ledger.consent(0, (2, 1), true);
    ledger.now += 60_000;
    assert_eq!(ledger.run(&[0, 1, 2]), None, "the newcomer was seen, but a minute ago");
    ledger.consent(0, (2, 1), true);
    assert_eq!(ledger.run(&[0, 1, 2]), Some(2));
}

#[test]
fn an_approval_that_was_changed_or_withdrawn_counts_no_more_even_if_it_is_sent_again() {
    for generation in [0, 2] {
        let mut ledger = Ledger::new();
        let first = ledger.consent(0, (3, 1), true);
        ledger.consent(0, (3, generation), true);
        ledger.say(1, first);
        ledger.approve(&[1, 2], (3, 1));
        assert_eq!(ledger.run(&[0, 1, 2, 3]), None);
        assert_eq!(ledger.approvers().last(), Some(&(3, vec![1, 2])));
    }
}

#[test]
fn of_two_replacements_at_once_each_keeps_the_approvals_of_those_who_stay() {
    let mut ledger = Ledger::new();
    ledger.approve(&[0, 1, 2], (2, 1));
    ledger.approve(&[0, 1, 3], (3, 1));
    ledger.approve(&[2, 3], (0, 1));
    assert_eq!(ledger.run(&[0, 1, 3]), Some(2));
    assert_eq!(ledger.approvers(), [(0, vec![3]), (3, vec![0, 1, 3])]);
    ledger.keys[2] = newcomer(2, 1).0;
    ledger.hear_other();
    ledger.now += USUAL_HANDOVER_GAP;
    assert_eq!(ledger.run(&[0, 1, 3]), None, "the first newcomer is not running yet");
    assert_eq!(ledger.run(&[0, 1, 2, 3]), Some(3));
}

#[test]
fn a_member_that_moves_keeps_the_approvals_that_it_gave() {
    let mut ledger = Ledger::new();
    ledger.approve_move(&[0], 3);
    ledger.approve_move(&[3, 1, 2], 0);
    assert_eq!(ledger.run(&[0, 1, 2, 3]), Some(0));
    ledger.hear_other();
    ledger.approve_move(&[1, 2], 3);
    assert_eq!(ledger.run(&[0, 1, 2, 3]), Some(3));
    assert_eq!(ledger.approvers(), []);
}

#[test]
fn seats_that_were_approved_together_change_hands_only_as_the_other_group_hears_of_them() {
    let mut ledger = Ledger::new();
    ledger.approve(&[0, 1, 3], (2, 1));
    ledger.approve(&[0, 1, 3], (3, 1));
    assert_eq!(ledger.run(&[0, 1, 3]), Some(2));
    ledger.keys[2] = newcomer(2, 1).0;
    assert_eq!(ledger.run(&[0, 1, 2, 3]), None);
    ledger.now += USUAL_HANDOVER_GAP;
    assert_eq!(ledger.run(&[0, 1, 2, 3]), None);
    ledger.hear_other();
    ledger.now += USUAL_HANDOVER_GAP - 1_000;
    assert_eq!(ledger.run(&[0, 1, 2, 3]), None, "a lease from before the first may still run");
    ledger.now += 1_000;
    assert_eq!(ledger.run(&[0, 1, 2, 3]), Some(3));
}

#[test]
fn a_newcomer_that_fails_and_a_member_that_moves_wait_for_no_gap_and_shorten_none() {
    let mut ledger = Ledger::new();
    for generation in [1, 2] {
        ledger.approve(&[0, 1, 2], (3, generation));
        assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
        ledger.hear_other();
    }
    ledger.keys[3] = newcomer(3, 2).0;
    ledger.now += USUAL_HANDOVER_GAP / 2;
    ledger.approve_move(&[0, 2, 3], 1);
    assert_eq!(ledger.run(&[0, 2, 3]), Some(1));
    ledger.hear_other();
    ledger.approve(&[0, 2, 3], (1, 1));
    assert_eq!(ledger.run(&[0, 2, 3]), None);
    ledger.now += USUAL_HANDOVER_GAP / 2;
    assert_eq!(ledger.run(&[0, 2, 3]), Some(1));
}

/// A message from `group`, which has applied ours up to `ack`.
fn said(
    genesis: &Genesis,
    group: u16,
    (sequence, ack): (u64, u64),
    message: Message,
) -> (u8, Input) {
    let sent = Record::Sent(Envelope { to: OURS, sequence, ack, message });
    let commit = fixture::certify(genesis, (GroupId(group), 1, 1), Digest::ZERO, &[sent]);
    (0, Input::Stream(commit.extract(&[0])))
}

const SWEEP: FillId = FillId { home: OTHER, sequence: 1 };

/// The other group opens a sweep over all three.
fn open_sweep(ledger: &mut Ledger) -> Vec<Record> {
    let genesis = ledger.origin.genesis.clone();
    let mut open = harbourline_commit::samples::sweep(&genesis, &[(1, 2), (0, 2)], 1);
    let mut request = open.kind.sweep().unwrap().request.clone();
    request.admit_by = ledger.now + 10_000;
    request.seen = [(OURS, 0), (OTHER, 0)].into_iter().collect();
    open.legs.iter_mut().for_each(|leg| leg.claimant.order = request.id_at(0));
    open.kind = FillKind::Star(request.sign(genesis.id(), &fixture::trader_key(0)).into());
    ledger.commit(&[said(
        &genesis,
        1,
        (1, u64::MAX),
        Message::Fill(SWEEP, Step::Open(open.into())),
    )])
}

/// Its partners would take its pledge for a forgery, and could abort a leg of a certified sweep (P7).
#[test]
fn a_second_key_retires_only_once_the_sweeps_from_before_the_first_have_ended() {
    second_key_waits_for(SWEEP, open_sweep);
}

/// Its partner could not tell its mark from a forgery, and would wait for it beside a bare quorum (P7).
#[test]
fn a_second_key_waits_for_plain_trades_too() {
    second_key_waits_for(FillId { home: OURS, sequence: 1 }, |ledger| {
        let genesis = ledger.origin.genesis.clone();
        let open = harbourline_commit::samples::sweep(&genesis, &[(0, 1)], 1);
        // An ask opens a fill only if its book has a bid for it.
        let limit = Limit { side: Side::Buy, ..open.legs[0].limit };
        let owner = fixture::trader_key(1).public();
        let party = Party { order: ActionId::new(OTHER, 0, &owner, 0), owner };
        let order = book::Placing {
            date: 0,
            party,
            signer: KeyMark::OWNER,
            serial: Default::default(),
            limit,
            counted: 0,
            tif: TimeInForce::Gtc,
            expires_at: None,
            named: None,
        };
        let entries = book::Entries {
            first: 1,
            entries: vec![book::Entry::Place { order, claim: None }],
            heard: None,
        };
        ledger.commit(&[said(&genesis, 1, (1, 0), Message::Entries(entries.into()))]);
        let mut request = open.kind.sweep().unwrap().request.clone();
        request.admit_by = ledger.now + 10_000;
        request.seen = [(OURS, 0)].into_iter().collect();
        request.actions[0].1 = Action::Place(Order::new(open.legs[0].limit, TimeInForce::Ioc));
        let request = request.sign(genesis.id(), &fixture::trader_key(0)).into();
        ledger.commit(&[(0, Input::Request { request, broker: PeerId(0) })])
    });
}

fn second_key_waits_for(fill: FillId, open: fn(&mut Ledger) -> Vec<Record>) {
    let mut ledger = Ledger::among(3);
    let genesis = ledger.origin.genesis.clone();
    let from = |group, sequence, message| said(&genesis, group, (sequence, u64::MAX), message);
    let records = open(&mut ledger);
    assert_eq!(ledger.exchange.counts().open_fills, 1, "{records:?}");
    ledger.approve(&[0, 1, 2], (3, 1));
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
    ledger.commit(&[]);
    ledger.commit(&[1, 2].map(|group| from(group, 0, Message::Ack)));
    ledger.keys[3] = newcomer(3, 1).0;
    ledger.now += USUAL_HANDOVER_GAP;
    ledger.approve(&[0, 1, 3], (2, 1));
    assert_eq!(ledger.run(&[0, 1, 3]), None);
    let refused = || Message::Fill(fill, Step::Refused(Reason::FillAborted));
    let next = ledger.exchange.engine().applied(OTHER) + 1;
    ledger.commit(&[from(1, next, refused()), from(2, 1, refused())]);
    assert_eq!(ledger.run(&[0, 1, 3]), Some(2));
}

/// A group whose first handover was heard, and that has then been cut off and had a second.
fn cut_off_after_a_handover() -> Ledger {
    let mut ledger = Ledger::new();
    ledger.approve(&[0, 1, 2], (3, 1));
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
    ledger.hear_other();
    ledger.now += 86_400_000;
    ledger.approve(&[0, 1, 2], (3, 2));
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
    ledger
}

#[test]
fn a_group_that_is_cut_off_can_replace_one_member() {
    cut_off_after_a_handover();
}

/// Two unheard handovers and one liar are three signers in a newcomer's eyes (journal/bugs/kb26-*).
#[test]
#[should_panic(expected = "no second handover")]
fn known_issue_a_group_that_is_cut_off_cannot_replace_a_second_member() {
    let mut ledger = cut_off_after_a_handover();
    ledger.keys[3] = newcomer(3, 2).0;
    ledger.now += USUAL_HANDOVER_GAP;
    ledger.approve(&[0, 1, 3], (2, 1));
    assert_eq!(ledger.run(&[0, 1, 3]), Some(2), "no second handover");
}

/// The one other group that is up has pinned each handover, which is too few for a second seat's key.
#[test]
fn with_one_group_of_three_down_only_a_new_key_for_a_second_seat_waits() {
    let mut ledger = Ledger::among(3);
    for generation in 1..=3 {
        ledger.approve(&[0, 1, 2], (3, generation));
        assert!(!ledger.awaits_others());
        assert_eq!(ledger.run(&[0, 1, 2]), Some(3), "key {generation} of the same seat");
        ledger.hear_other();
        ledger.run_for(2_000);
    }
    ledger.keys[3] = newcomer(3, 3).0;
    ledger.approve_move(&[0, 2, 3], 1);
    assert_eq!(ledger.run(&[0, 2, 3]), Some(1));
    ledger.hear_other();
    ledger.now += 86_400_000;
    ledger.approve(&[0, 2, 3], (1, 1));
    assert_eq!(ledger.run(&[0, 2, 3]), None, "the seat that moved is still a second one");
    assert!(ledger.awaits_others());
}

/// The third group would be two handovers behind this one's pledge, if that were said again (P7).
#[test]
fn an_unheard_handover_is_not_followed_by_another_while_a_sweep_is_open() {
    let mut ledger = Ledger::among(3);
    open_sweep(&mut ledger);
    ledger.approve(&[0, 1, 2], (3, 1));
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
    ledger.hear_other();
    ledger.run_for(2_000);
    ledger.approve(&[0, 1, 2], (3, 2));
    assert_eq!((ledger.run(&[0, 1, 2]), ledger.awaits_others()), (None, true));
    let refused = Message::Fill(SWEEP, Step::Refused(Reason::FillAborted));
    let genesis = ledger.origin.genesis.clone();
    ledger.commit(&[(1, 2), (2, 1)].map(|(by, at)| said(&genesis, by, (at, 0), refused.clone())));
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
}

/// A group that has answered a probe counts as in reach, before it has applied the rest (F6).
#[test]
fn no_sweep_opens_with_a_group_that_may_lack_two_handovers() {
    let opens = [10, 11].map(|heard| {
        let mut ledger = Ledger::among(3);
        for generation in 1..=12 {
            ledger.approve(&[0, 1, 2], (3, generation));
            assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
            ledger.hear_other();
            ledger.run_for(2_000);
        }
        for ack in [1, heard] {
            ledger.commit(&[said(&ledger.origin.genesis, 2, (0, ack), Message::Ack)]);
        }
        open_sweep(&mut ledger);
        ledger.exchange.counts().open_fills
    });
    assert_eq!(opens, [0, 1]);
}

#[test]
fn a_second_seat_waits_until_the_newest_key_of_the_first_is_heard_of() {
    let mut ledger = cut_off_after_a_handover();
    ledger.approve(&[0, 1, 2], (3, 3));
    assert_eq!(ledger.run(&[0, 1, 2]), None, "the other group may be about to answer");
    ledger.run_for(2_000);
    assert_eq!(ledger.run(&[0, 1, 2]), Some(3));
    ledger.keys[3] = newcomer(3, 3).0;
    ledger.approve(&[0, 1, 3], (2, 1));
    ledger.now += USUAL_HANDOVER_GAP;
    ledger.hear_other();
    assert_eq!(ledger.run(&[0, 1, 3]), None);
    ledger.now += USUAL_HANDOVER_GAP;
    assert_eq!(ledger.run(&[0, 1, 3]), Some(2));
}

/// Whether the ledger acknowledges a message from `signers`, once it has pinned the `real` handovers.
fn takes_stream(ledger: &mut Ledger, signers: &Succession, real: &[Handover]) -> bool {
    if !real.is_empty() {
        ledger.say(0, Membership::Lineage(real.to_vec()));
    }
    let sent = Record::Sent(Envelope { to: OURS, sequence: 1, ack: 0, message: Message::Ack });
    let stream = signers.certify((1, 1), Digest::ZERO, &[sent]).extract(&[0]);
    let mut records = ledger.commit(&[(0, Input::Stream(stream))]);
    ledger.now += 5_000;
    records.extend(ledger.commit(&[]));
    records.iter().any(|it| matches!(it, Record::Sent(Envelope { to: OTHER, ack: 1, .. })))
}

/// That key and a liar could have led astray a member that had not heard of the handover.
#[test]
fn a_stream_counts_only_while_all_three_of_its_signers_hold_their_seats() {
    let taken = [3, 0].map(|seat| {
        let mut ledger = Ledger::new();
        let signers = Succession::new(&ledger.origin.genesis, OTHER);
        let mut real = signers.clone();
        real.replace(Seat(seat), 1);
        takes_stream(&mut ledger, &signers, real.lineage())
    });
    assert_eq!(taken, [true, false]);
}

/// One of six groups, which has heard nothing for longer than a lease, and the time of its question.
fn long_cut_off() -> (Ledger, Millis) {
    let mut ledger = Ledger::among(6);
    ledger.commit(&[]);
    ledger.now += USUAL_HANDOVER_GAP;
    ledger.commit(&[]);
    let asked = ledger.now;
    (ledger, asked)
}

fn answer(ledger: &mut Ledger, (by, asked): (u16, Millis), pinned: &[Handover]) {
    let lineage = group_of(pinned).map(|it| (it, pinned.len() as u32, lineage_digest(pinned)));
    let pins = Pins {
        asked,
        is_repeat: false,
        is_warning: false,
        lineages: Some(Vec::from_iter(lineage)),
    };
    let sent = Envelope { to: OURS, sequence: 0, ack: 0, message: Message::Pins(pins.into()) };
    let place = (GroupId(by), 1, 1);
    let commit =
        fixture::certify(&ledger.origin.genesis, place, Digest::ZERO, &[Record::Sent(sent)]);
    ledger.commit(&[(0, Input::Stream(commit.extract(&[0])))]);
}

#[test]
fn a_group_that_may_have_missed_two_handovers_takes_no_stream_until_half_of_the_others_agree() {
    let (mut ledger, asked) = long_cut_off();
    let signers = Succession::new(&ledger.origin.genesis, OTHER);
    // The sender's own word, a repeat and the answer to an older question do not count.
    for each in [(OTHER.0, asked), (2, asked), (2, asked), (3, asked - 1)] {
        answer(&mut ledger, each, &[]);
    }
    assert!(!takes_stream(&mut ledger, &signers, &[]));
    answer(&mut ledger, (3, asked), &[]);
    assert!(takes_stream(&mut ledger, &signers, &[]));
}

#[test]
fn a_ledger_that_is_made_from_rows_takes_no_stream_until_half_of_the_others_agree() {
    let (mut ledger, _) = long_cut_off();
    let rows = Vec::from_iter(ledger.exchange.export());
    ledger.exchange = Machine::restore(&ledger.origin, &rows).unwrap();
    ledger.commit(&[]);
    let (asked, signers) = (ledger.now, Succession::new(&ledger.origin.genesis, OTHER));
    assert!(!takes_stream(&mut ledger, &signers, &[]));
    [2, 3].into_iter().for_each(|by| answer(&mut ledger, (by, asked), &[]));
    assert!(takes_stream(&mut ledger, &signers, &[]));
}

#[test]
fn a_new_group_takes_no_stream_until_half_of_the_others_agree() {
    let mut ledger = Ledger::among(6);
    ledger.now += 2 * USUAL_HANDOVER_GAP;
    let (asked, retired) = (ledger.now + 10, Succession::new(&ledger.origin.genesis, OTHER));
    assert!(!takes_stream(&mut ledger, &retired, &[]), "its first lease was not asked for");
    [2, 3].into_iter().for_each(|by| answer(&mut ledger, (by, asked), &[]));
    assert!(takes_stream(&mut ledger, &retired, &[]));
}

#[test]
fn a_group_that_knows_of_more_handovers_confirms_nothing_until_they_are_pinned() {
    let (mut ledger, asked) = long_cut_off();
    let retired = Succession::new(&ledger.origin.genesis, OTHER);
    let mut real = retired.clone();
    (0..2).for_each(|seat| real.replace(Seat(seat), 1));
    answer(&mut ledger, (2, asked), &[]);
    answer(&mut ledger, (3, asked), real.lineage());
    assert!(!takes_stream(&mut ledger, &retired, &[]));
    assert!(!takes_stream(&mut ledger, &real, real.lineage()));
    answer(&mut ledger, (3, asked), real.lineage());
    assert!(!takes_stream(&mut ledger, &retired, &[]));
    assert!(takes_stream(&mut ledger, &real, &[]));
}

#[test]
fn a_group_pins_a_streams_handovers_before_it_acknowledges_them() {
    let mut ledger = Ledger::new();
    let mut other = Succession::new(&ledger.origin.genesis, OTHER);
    other.replace(Seat(0), 1);
    let sent = Record::Sent(Envelope { to: OURS, sequence: 1, ack: 0, message: Message::Ack });
    ledger
        .commit(&[(0, Input::Stream(other.certify((1, 1), Digest::ZERO, &[sent]).extract(&[0])))]);
    assert_eq!(ledger.exchange.members().pinned().lineage(OTHER), other.lineage());
}

#[test]
fn one_members_bad_consents_use_up_only_its_own_few_checks() {
    let good = (Ledger::new().consent(1, (3, 1), false), Ledger::new().consent(2, (3, 1), false));
    let Membership::Consent(mut bad) = good.0.clone() else { panic!() };
    bad.consent.is_running = true;
    let mut inputs = vec![(3, Input::Membership(Membership::Consent(bad))); 10_000];
    inputs.extend([(3, Input::Membership(good.0)), (0, Input::Membership(good.1))]);
    let mut ledger = Ledger::new();
    ledger.commit(&inputs);
    assert_eq!(ledger.approvers(), [(3, vec![2])]);
}

#[test]
fn a_pinned_group_is_heard_neither_through_its_retired_keys_nor_through_a_longer_rival_chain() {
    let mut ledger = Ledger::new();
    let retired = Succession::new(&ledger.origin.genesis, OTHER);
    let (mut real, mut rival) = (retired.clone(), retired.clone());
    (0..2).for_each(|seat| real.replace(Seat(seat), 1));
    (0..4).for_each(|seat| rival.replace(Seat(seat), 2));
    for group in [&real, &rival] {
        ledger.say(0, Membership::Lineage(group.lineage().to_vec()));
    }
    let pinned = vec![real.lineage().to_vec()];
    assert_eq!(ledger.read(Query::Handovers(Vec::new())), [Reading::Handovers(pinned)]);
    let known = vec![lineage_digest(real.lineage())];
    assert_eq!(ledger.read(Query::Handovers(known)), [Reading::Handovers(Vec::new())]);

    let is_acknowledged = [&retired, &rival, &real].map(|group| {
        let message = Message::Top { market: MarketId(0), price: Some(1) };
        let sent = Record::Sent(Envelope { to: OURS, sequence: 1, ack: 0, message });
        let extract = group.certify((1, 1), Digest::ZERO, &[sent]).extract(&[0]);
        let mut records = ledger.commit(&[(0, Input::Stream(extract))]);
        ledger.now += 5_000;
        records.extend(ledger.commit(&[]));
        records.iter().any(|record| matches!(record, Record::Sent(Envelope { ack: 1, .. })))
    });
    assert_eq!(is_acknowledged, [false, false, true]);
}

#[test]
fn a_header_is_vouched_for_only_by_two_members() {
    let (real, false_) = (Some(Digest([1; 32])), Some(Digest([2; 32])));
    let answer = |words: &[(u8, Option<Digest>)]| {
        let mut ledger = Ledger::new();
        assert_eq!(ledger.read(Query::Header(7)), []);
        let vouch = |&(by, header): &(u8, _)| {
            (by, Input::Membership(Membership::Vouch { height: 7, header }))
        };
        let mut records = ledger.commit(&words.iter().map(vouch).collect::<Vec<_>>());
        ledger.now += 5_000;
        records.extend(ledger.commit(&[]));
        readings(records)
    };
    assert_eq!(
        answer(&[(3, false_), (3, false_), (0, real), (2, None), (1, real)]),
        [Reading::Header(real)]
    );
    assert_eq!(answer(&[(3, false_), (0, real), (1, None)]), [Reading::Header(None)]);
    assert_eq!(answer(&[(3, false_), (0, None)]), []);
}

/// journal/bugs/no-handover-after-the-256th.md
#[test]
#[should_panic(expected = "handover 257 is refused")]
fn known_issue_a_group_can_change_its_members_only_256_times() {
    let mut ledger = Ledger::new();
    for number in 1..=257 {
        ledger.approve(&[0, 1, 2], (3, number));
        assert_eq!(ledger.run(&[0, 1, 2]), Some(3), "handover {number} is refused");
        ledger.hear_other();
    }
}
