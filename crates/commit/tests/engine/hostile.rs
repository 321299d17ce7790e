//! What an over-faulted group can and cannot do to a sound one.

use crate::network::Network;
use crate::slowness::{trickle, with_a_backlog};
use harbourline_commit::{
    limits::{
        BACKLOG_BYTES, EARLY_BYTES, LAST_MARK, PANEL_SHARE_BYTES, REORDER_BYTES, UNREACHABLE_MS,
    },
    samples,
};
use harbourline_types::{
    Appeal, Ballot, Basis, Case, Digest, Envelope, Extract, FillId, FillKind, Genesis, Grounds,
    GroupId, Mark, MarketId, Message, Open, OwnPledge, Panel, PanelStep, Reason, Record, RecordRef,
    Step, Terms, TopMark, Trade, codec, fixture,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

type Bid = fn(u64, u64, u16) -> Option<u64>;
type Cheat<T> = fn(&mut T);

/// Changes some messages: into other steps of the same fill, or by flipping their bytes.
pub fn tamper(random: &mut ChaCha8Rng, _: &Genesis, records: &mut Vec<Record>) {
    for record in records {
        let Record::Sent(Envelope { to, message, .. }) = record else { continue };
        match (random.random_range(0..8), &mut *message) {
            (0, Message::Fill(_, step) | Message::Pair(_, step)) => *step = Step::GiveUp,
            (1, Message::Fill(_, step)) => *step = Step::Refused(Reason::Overloaded),
            (0..3, Message::Panel(appeal)) => match &mut appeal.step {
                PanelStep::Mark(mark) if random.random_bool(0.2) => *mark = abort(u64::MAX - 1),
                PanelStep::Mark(mark) => *mark = abort(mark.number / 4 * 4 + 6),
                &mut PanelStep::Noted { number, .. } => {
                    appeal.step = PanelStep::Accepted(Ballot { number, by: *to }, None);
                }
                &mut PanelStep::Accepted(Ballot { number, .. }, _) => {
                    appeal.step = PanelStep::Noted { number, passes: true, lead: None };
                }
                _ => {}
            },
            (3, _) => {
                let mut bytes = codec::encode(message);
                let at = random.random_range(0..bytes.len());
                bytes[at] ^= 1 << random.random_range(0..8);
                *message = codec::decode(&bytes).unwrap_or(Message::Ack);
            }
            _ => {}
        }
    }
}

/// `messages` from group `from` to group 0, numbered from `first`.
pub fn forged(genesis: &Genesis, from: u16, first: u64, messages: Vec<Message>) -> Extract {
    let envelope = |(sequence, message)| Envelope { to: GroupId(0), sequence, ack: 0, message };
    let records: Vec<_> = (first..).zip(messages).map(envelope).map(Record::Sent).collect();
    let indices: Vec<u32> = (0..records.len() as u32).collect();
    fixture::certify(genesis, (GroupId(from), 1, 0), Digest::ZERO, &records).extract(&indices)
}

pub fn fill(home: u16, sequence: u64) -> FillId {
    FillId { home: GroupId(home), sequence }
}

#[test]
fn a_grant_beyond_the_order_never_settles() {
    let cheats: [(bool, Cheat<Vec<Trade>>); 11] = [
        (true, |_| {}),
        (false, |trades| trades.clear()),
        (false, |trades| trades[0].price -= 1),
        (false, |trades| trades[0].price = u64::MAX),
        (false, |trades| trades[0].lots += 1),
        (false, |trades| trades[0].lots -= 1),
        (false, |trades| trades.push(Trade { lots: u64::MAX, ..trades[0] })),
        (false, |trades| trades[0].market = MarketId(1)),
        (false, |trades| trades[0].leg = 1),
        (false, |trades| trades[0].claimant = trades[0].offer),
        (false, |trades| trades[0].offer.order.admit_by += 1),
    ];
    for (number, (settles, cheat)) in cheats.into_iter().enumerate() {
        let mut network = Network::new(3, 0);
        let mut open = Open { kind: FillKind::Whole, ..samples::order(&network.genesis, 0, 1, 5) };
        let mut trades = samples::grant(&network.genesis, &open, GroupId(1));
        open.legs[0].offers.push(trades[0].offer.order);
        cheat(&mut trades);
        let ready = Terms::new(fill(0, 1), trades.clone()).digest(network.genesis.id());
        let steps = [Step::Granted(trades.into()), Step::Ready(ready)];
        let answer =
            forged(&network.genesis, 1, 1, steps.map(|s| Message::Fill(fill(0, 1), s)).into());
        network.ledgers[0].to_open.push(open);
        network.ledgers[0].commit(0, &[]);
        network.ledgers[0].commit(0, &[answer]);
        assert_eq!(network.tally(0), (settles.into(), (!settles).into()), "cheat {number}");
    }
}

#[test]
fn a_sweep_that_the_trader_did_not_sign_is_not_funded() {
    let cheats: [(Reason, Cheat<Open>); 5] = [
        (Reason::Malformed, |open| open.bench = harbourline_types::Bench::Drawn),
        (Reason::Malformed, |open| open.kind = FillKind::Sweep(open.kind.sweep().unwrap().clone())),
        (Reason::Malformed, |open| open.legs[1].limit.lots += 1),
        (Reason::Malformed, |open| open.kind = FillKind::Match),
        (Reason::BadSignature, |open| {
            let FillKind::Star(request) = &mut open.kind else { panic!() };
            Arc::make_mut(request).signature.0[40] ^= 1;
        }),
    ];
    for (reason, cheat) in cheats {
        let mut network = Network::new(3, 0);
        let mut open = samples::sweep(&network.genesis, &[(1, 2), (0, 1)], 5);
        cheat(&mut open);
        let open = vec![Message::Fill(fill(1, 1), Step::Open(Arc::new(open)))];
        let records = network.ledgers[0].commit(0, &[forged(&network.genesis, 1, 1, open)]);
        let [Record::Sent(answer)] = &records[..] else { panic!("{records:?}") };
        assert_eq!(answer.message, Message::Fill(fill(1, 1), Step::Refused(reason)));
        assert!(network.ledgers[0].stories.is_empty());
    }
}

pub fn abort(number: u64) -> Mark {
    Mark { number, grounds: None }
}

/// Group 1's mark to commit, as the maker of `trades` under the Open with this digest.
pub fn commit(number: u64, open: Digest, trades: Vec<Trade>) -> Mark {
    let at = RecordRef { group: GroupId(1), height: 1, index: 0 };
    let granted = (!trades.is_empty()).then(|| (at, trades.into()));
    let basis = Basis::Pledge(OwnPledge { open, funded: None, granted, note: None });
    Mark { number, grounds: Some(Arc::new(Grounds { terms: Digest::ZERO, basis })) }
}

pub fn appeal(fill: FillId, parties: [u16; 2], step: PanelStep) -> Message {
    let case = Case { fill, parties: parties.map(GroupId).into() };
    Message::Panel(Box::new(Appeal { case, step }))
}

#[test]
fn floods_stop_growing_the_state() {
    type Flood = fn(u64) -> Message;
    let floods: [(u64, usize, Flood); 3] = [
        (2, REORDER_BYTES, |n| Message::Fill(fill(1, n), Step::GiveUp)),
        (1, EARLY_BYTES, |n| Message::Fill(fill(2, n), Step::GiveUp)),
        (1, BACKLOG_BYTES, |n| {
            appeal(fill(1, n), [1, 2], PanelStep::Mark(Mark { number: 1, grounds: None }))
        }),
    ];
    for (first, bound, flood) in floods {
        let mut network = Network::new(3, 0);
        let batch = bound as u64 / 1_000;
        let mut sizes = Vec::new();
        for from in (0..12).map(|round| first + round * batch) {
            let extract =
                forged(&network.genesis, 1, from, (from..from + batch).map(flood).collect());
            network.ledgers[0].commit(0, &[extract]);
            sizes.push(network.ledgers[0].checkpoint().len());
        }
        assert!(sizes[11] <= bound && sizes[11] <= sizes[10] + bound / 100, "{sizes:?}");
        network.order(0, 2);
        network.run(100);
        assert_eq!(network.tally(0), (1, 0), "trade with others goes on");
    }
}

#[test]
fn past_the_first_marks_a_participant_cannot_keep_displacing_its_rival() {
    let mut network = Network::new(4, 0);
    let mut sent = [0; 4];
    let mut passes = |now, by: u16, number| {
        sent[usize::from(by)] += 1;
        let mark = if by == 1 { commit(number, Digest::ZERO, Vec::new()) } else { abort(number) };
        let mark = appeal(fill(1, 1), [1, 2], PanelStep::Mark(mark));
        let ask = forged(&network.genesis, by, sent[usize::from(by)], vec![mark]);
        network.ledgers[0].commit(now, &[ask]).iter().any(|record| {
            matches!(record, Record::Sent(Envelope { message: Message::Panel(appeal), .. })
                if matches!(appeal.step, PanelStep::Noted { number: its, passes: true, .. }
                    | PanelStep::Accepted(Ballot { number: its, .. }, _) if its == number))
        })
    };
    assert!(!passes(0, 3, 2), "group 3 has no part in the case");
    assert!(passes(0, 2, 18) && passes(0, 2, 19));
    assert!(!passes(0, 1, 16), "too low, but the first turn is now reserved for group 1");
    assert!(!passes(1_999, 2, 22) && passes(1_999, 1, 20));
    assert!(passes(2_000, 2, 22));
    assert!(!passes(3_999, 1, 24), "the second is group 2's");
    assert!(passes(4_000, 1, 24));
}

#[test]
fn a_home_that_never_acknowledges_can_reserve_nothing_more() {
    let mut network = Network::new(3, 0);
    let open = Step::Open(Arc::new(samples::order(&network.genesis, 1, 0, 5)));
    network.cut_off(1);
    for sequence in [1, 2] {
        let open = vec![Message::Fill(fill(1, sequence), open.clone())];
        network.ledgers[0].commit(network.now, &[forged(&network.genesis, 1, sequence, open)]);
        network.run(UNREACHABLE_MS);
    }
    assert_eq!(network.ledgers[0].stories.keys().collect::<Vec<_>>(), [&fill(1, 1)]);
}

#[test]
fn cases_with_one_partner_cannot_use_up_a_groups_storage() {
    let mut network = Network::new(4, 0);
    let genesis = network.genesis.clone();
    let trade = samples::grant(&genesis, &samples::order(&genesis, 2, 1, 5), GroupId(1))[0];
    let mark = commit(4, Digest::ZERO, vec![trade; 8_000]);
    let mut propose = |sequence, partner| {
        let message = appeal(fill(1, sequence), [1, partner], PanelStep::Mark(mark.clone()));
        network.ledgers[0].commit(0, &[forged(&genesis, 1, sequence, vec![message])]);
        network.ledgers[0].engine.kept_appeals()
    };
    let kept = (1..=84).map(|sequence| propose(sequence, 2)).last().unwrap();
    assert_eq!(kept, PANEL_SHARE_BYTES / codec::encode(&mark).len());
    assert_eq!(propose(85, 3), kept + 1);
}

pub fn highest_mark(network: &Network) -> u64 {
    let number = |message: &Message| match message.panel_step()? {
        PanelStep::Mark(mark) => Some(mark.number),
        _ => None,
    };
    network.said(0).iter().filter_map(number).max().unwrap_or(0)
}

/// Group 1 never answers group 0's Open, and makes the mark that `bid` gives before each group, from
/// the count of its bids and group 0's mark. It does so all the time, or after each of that one's marks.
/// Gives the time until the fill has ended.
fn outbid(groups: u16, (start, reacts, delay): (u64, bool, u64), bid: Bid) -> u64 {
    let mut network = Network::new(groups, 0);
    let open = samples::order(&network.genesis, 0, 1, 5);
    let trades = samples::grant(&network.genesis, &open, GroupId(1));
    let open = open.digest(network.genesis.id());
    let mark = |it| if Mark::commits(it) { commit(it, open, trades.clone()) } else { abort(it) };
    (network.now, network.delay) = (start, delay);
    network.cut_off(1);
    network.order(0, 1);
    let (mut bids, mut theirs, mut sent) = (0, 0, vec![0; usize::from(groups)]);
    while network.tally(0) == (0, 0) {
        assert!(network.now < start + 10_000, "{groups} {reacts} {start} {delay}");
        network.tick();
        if std::mem::replace(&mut theirs, highest_mark(&network)) == theirs && reacts {
            continue;
        }
        bids += 1;
        let lead = Some(Arc::new(TopMark::Own(mark(theirs + 1))));
        let answer = (GroupId(0), PanelStep::Noted { number: theirs, passes: false, lead });
        let panel = Panel::full(&network.genesis).groups.into_iter();
        let marks =
            panel.filter_map(|to| Some((to, PanelStep::Mark(mark(bid(bids, theirs, to.0)?)))));
        for (to, step) in marks.chain([answer]) {
            sent[to.index()] += 1;
            let (sequence, message) = (sent[to.index()], appeal(fill(0, 1), [0, 1], step));
            network.inject(GroupId(1), Envelope { to, sequence, ack: u64::MAX, message });
        }
    }
    network.now - start
}

#[test]
fn a_partner_that_keeps_outbidding_cannot_hold_up_an_appeal() {
    let bids: [Bid; 6] = [
        |_, theirs, _| Some(theirs + 2),
        |count, _, to| Some(count * 1_001 + 11 * u64::from(to)),
        |_, theirs, _| Some(theirs + 1),
        |_, theirs, to| (to == 2).then_some(theirs + 1),
        |_, theirs, to| (to == 0).then_some(theirs + 1),
        |_, _, to| (to == 2).then_some(LAST_MARK - 1),
    ];
    for (groups, reacts) in [(4, false), (4, true), (12, false), (12, true)] {
        for (start, delay) in (0..16_000).step_by(1_300).flat_map(|it| [(it, 1), (it, 200)]) {
            bids.into_iter().for_each(|bid| _ = outbid(groups, (start, reacts, delay), bid));
        }
    }
}

/// Nothing tells group 1 from a slow group until the appeal has begun, and outbidding then takes as long as ever.
/// See journal/bugs/partner-that-feigns-slowness-and-outbids.md.
#[test]
#[should_panic(expected = "a lock lasted over ten seconds")]
fn known_issue_a_partner_that_feigns_slowness_and_then_outbids_holds_a_lock_too_long() {
    let mut network = with_a_backlog(4, 200);
    let since = network.now;
    network.order(0, 1);
    while highest_mark(&network) == 0 {
        trickle(&mut network, since);
        network.tick();
    }
    let (put_off, usual) = (network.now - since, network.genesis.timings.appeal_after_ms);
    let lock = put_off - usual + outbid(4, (0, false, 200), |_, theirs, _| Some(theirs + 2));
    assert!(lock <= 10_000, "a lock lasted over ten seconds: {lock} ms");
}

/// It answers before any sound group can, so it is in the first quorum for each mark.
#[test]
fn a_panel_group_that_passes_every_mark_and_accepts_none_holds_up_no_appeal() {
    let mut network = Network::new(7, 0);
    (network.delay, network.jitter) = (100, 400);
    [1, 2].into_iter().for_each(|group| network.cut_off(group));
    network.order(0, 1);
    for sequence in 1..=200 {
        let step = PanelStep::Noted { number: highest_mark(&network), passes: true, lead: None };
        let message = appeal(fill(0, 1), [0, 1], step);
        network.inject(GroupId(2), Envelope { to: GroupId(0), sequence, ack: u64::MAX, message });
        network.tick();
    }
    assert_eq!(network.tally(0), (0, 1));
}

/// Group 1 is cut off either way. It makes no marks before the panel, or outbids each of group 0's.
#[test]
#[should_panic(expected = "the appeal is delayed")]
fn known_issue_an_over_faulted_partner_delays_an_appeal() {
    let bids: [Bid; 2] = [|_, _, _| None, |_, theirs, _| Some(theirs + 2)];
    let [quiet, outbidding] = bids.map(|bid| outbid(4, (0, false, 200), bid));
    assert!(outbidding <= quiet, "the appeal is delayed from {quiet} to {outbidding} ms");
}
