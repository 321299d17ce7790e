//! What an over-faulted group can and cannot do to a sound one.

use crate::network::Network;
use harbourline_commit::{
    limits::{BACKLOG_BYTES, EARLY_BYTES, PANEL_SHARE_BYTES, REORDER_BYTES, UNREACHABLE_MS},
    samples,
};
use harbourline_types::{
    Appeal, Ballot, Case, Commitment, Digest, Envelope, Extract, FillId, FillKind, Genesis,
    GroupId, MarketId, Message, Open, Panel, PanelStep, Reason, Record, RecordRef, Step, Terms,
    Trade, codec, fixture,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

type Cheat<T> = fn(&mut T);

/// Changes some messages: into other steps of the same fill, or by flipping their bytes.
pub fn tamper(random: &mut ChaCha8Rng, _: &Genesis, records: &mut Vec<Record>) {
    for record in records {
        let Record::Sent(Envelope { message, .. }) = record else { continue };
        match (random.random_range(0..8), &mut *message) {
            (0, Message::Fill(_, step) | Message::Pair(_, step)) => *step = Step::GiveUp,
            (1, Message::Fill(_, step)) => *step = Step::Refused(Reason::Overloaded),
            (0..3, Message::Panel(appeal)) => match &mut appeal.step {
                PanelStep::Promise(_, report) => *report = None,
                PanelStep::Propose(_, commitment) => *commitment = None,
                PanelStep::Prepare(ballot) => ballot.number = u64::MAX,
                step @ PanelStep::Outbid(..) => {
                    let PanelStep::Outbid(ballot, _) = *step else { continue };
                    *step = PanelStep::Promise(ballot, None);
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
    let cheats: [(Reason, Cheat<Open>); 3] = [
        (Reason::Malformed, |open| open.legs[1].limit.lots += 1),
        (Reason::Malformed, |open| open.kind = FillKind::Match),
        (Reason::BadSignature, |open| {
            let (FillKind::Star(request) | FillKind::Sweep(request)) = &mut open.kind else {
                panic!()
            };
            Arc::make_mut(request).signature.0[40] ^= 1;
        }),
    ];
    for ((reason, cheat), is_mesh) in cheats.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::new(3, 0);
        let star = samples::sweep(&network.genesis, &[(1, 2), (0, 1)], 5);
        let mut open = if is_mesh { samples::as_mesh(star) } else { star };
        cheat(&mut open);
        let open = vec![Message::Fill(fill(1, 1), Step::Open(Arc::new(open)))];
        let records = network.ledgers[0].commit(0, &[forged(&network.genesis, 1, 1, open)]);
        let [Record::Sent(answer)] = &records[..] else { panic!("{records:?}") };
        assert_eq!(answer.message, Message::Fill(fill(1, 1), Step::Refused(reason)));
        assert!(network.ledgers[0].stories.is_empty());
    }
}

fn prepare(sequence: u64, number: u64, by: u16) -> Message {
    let case = Case { fill: fill(1, sequence), parties: vec![GroupId(1), GroupId(2)] };
    let step = PanelStep::Prepare(Ballot { number, by: GroupId(by) });
    Message::Panel(Box::new(Appeal { case, step }))
}

#[test]
fn floods_stop_growing_the_state() {
    type Flood = fn(u64) -> Message;
    let floods: [(u64, usize, Flood); 3] = [
        (2, REORDER_BYTES, |n| Message::Fill(fill(1, n), Step::GiveUp)),
        (1, EARLY_BYTES, |n| Message::Fill(fill(2, n), Step::GiveUp)),
        (1, BACKLOG_BYTES, |n| prepare(n, 1, 1)),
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
fn a_proposer_cannot_take_the_last_ballot_or_keep_displacing_its_rival() {
    let mut network = Network::new(4, 0);
    let mut sent = [0; 4];
    let mut promised = |now, by: u16, number| {
        sent[usize::from(by)] += 1;
        let ask = forged(&network.genesis, by, sent[usize::from(by)], vec![prepare(1, number, by)]);
        network.ledgers[0].commit(now, &[ask]).iter().any(|record| {
            matches!(record, Record::Sent(Envelope { message: Message::Panel(appeal), .. })
                if matches!(appeal.step, PanelStep::Promise(b, _) if b.number == number))
        })
    };
    assert!(!promised(0, 3, 1), "group 3 has no part in the case");
    assert!(!promised(0, 1, u64::MAX));
    assert!(promised(0, 2, 2) && promised(0, 2, 3));
    assert!(!promised(0, 1, 1), "too low, but the first turn is now reserved for group 1");
    assert!(!promised(1_999, 2, 4) && promised(1_999, 1, 4));
    assert!(promised(2_000, 2, 6));
    assert!(!promised(3_999, 1, 7), "the second is group 2's");
    assert!(promised(4_000, 1, 7));
}

#[test]
fn a_home_that_never_acknowledges_can_reserve_nothing_more() {
    let mut network = Network::new(3, 0);
    let open = Step::Open(Arc::new(samples::order(&network.genesis, 1, 0, 5)));
    for (sequence, now) in [(1, 0), (2, UNREACHABLE_MS)] {
        let open = vec![Message::Fill(fill(1, sequence), open.clone())];
        network.ledgers[0].commit(now, &[forged(&network.genesis, 1, sequence, open)]);
    }
    assert_eq!(network.ledgers[0].stories.keys().collect::<Vec<_>>(), [&fill(1, 1)]);
}

#[test]
fn cases_with_one_partner_cannot_use_up_a_proposers_storage() {
    let mut network = Network::new(4, 0);
    let genesis = network.genesis.clone();
    let trade = samples::grant(&genesis, &samples::order(&genesis, 2, 1, 5), GroupId(1))[0];
    let at = RecordRef { group: GroupId(1), height: 1, index: 0 };
    let (terms, open, granted) =
        (Digest::ZERO, Digest::ZERO, Some((at, vec![trade; 8_000].into())));
    let commitment =
        Arc::new(Commitment { terms, open, funded: None, granted, pledges: Vec::new() });
    let mut propose = |sequence, partner| {
        let case = Case { fill: fill(1, sequence), parties: vec![GroupId(1), GroupId(partner)] };
        let step =
            PanelStep::Propose(Ballot { number: 1, by: GroupId(1) }, Some(commitment.clone()));
        let message = Message::Panel(Box::new(Appeal { case, step }));
        network.ledgers[0].commit(0, &[forged(&genesis, 1, sequence, vec![message])]);
        network.ledgers[0].engine.kept_appeals()
    };
    let kept = (1..=60).map(|sequence| propose(sequence, 2)).last().unwrap();
    assert_eq!(kept, PANEL_SHARE_BYTES / codec::encode(&commitment).len());
    assert_eq!(propose(61, 3), kept + 1);
}

/// Group 1 never answers group 0's Open, and bids ever higher, unevenly, before each panel group:
/// all the time, or in the tick after each of group 0's bids.
#[test]
fn a_partner_that_keeps_outbidding_cannot_hold_up_an_appeal() {
    for (groups, reacts) in [(4, false), (4, true), (12, false), (12, true)] {
        for start in (0..16_000).step_by(1_300) {
            let mut network = Network::new(groups, 0);
            let case = Case { fill: fill(0, 1), parties: vec![GroupId(0), GroupId(1)] };
            let panel = Panel::full(&network.genesis).groups;
            network.now = start;
            network.cut_off(1);
            network.order(0, 1);
            let (mut sequence, mut bids) = (0, 0);
            while network.tally(0) != (0, 1) {
                assert!(network.now < start + 10_000, "{groups} {reacts} {start}");
                network.tick();
                let is_bid = |m: &&Message| matches!(m, Message::Panel(a) if matches!(a.step, PanelStep::Prepare(_)));
                let before =
                    std::mem::replace(&mut bids, network.said(0).iter().filter(is_bid).count());
                if reacts && before == bids {
                    continue;
                }
                sequence += 1;
                for to in panel.iter().copied() {
                    let number = sequence * 1_000 + 10 * u64::from(to.0);
                    let step = PanelStep::Prepare(Ballot { number, by: GroupId(1) });
                    let message = Message::Panel(Box::new(Appeal { case: case.clone(), step }));
                    network.inject(GroupId(1), Envelope { to, sequence, ack: u64::MAX, message });
                }
            }
        }
    }
}
