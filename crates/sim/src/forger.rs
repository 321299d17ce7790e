//! An over-faulted group that holds its members' keys, and tells each other group what it likes.

use crate::Rng;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::TimeInForce::{Fok, Gtc, Ioc, PostOnly};
use harbourline_types::book::{Ending, Entries, Entry, Pick, Placing, Replies, Reply, Ruling};
use harbourline_types::{
    Account, Ballot, Bytes, CloseCause, Digest, Envelope, Extract, Genesis, GroupId, Input, Mark,
    Message, PanelStep, Reason, Record, Step, codec, fixture,
};
use rand::{Rng as _, SeedableRng};

/// Rewrites some of the stream messages that `group` sends in `frame`, and certifies the result.
/// Withholds its history from other groups.
pub fn rewrite(genesis: &Genesis, group: GroupId, frame: &[u8]) -> Bytes {
    let messages =
        decode_frame(frame).unwrap_or_default().into_iter().map(|message| match message {
            PeerMessage::Input(Input::Stream(extract)) if extract.header.header.group == group => {
                PeerMessage::Input(Input::Stream(forge(genesis, &extract)))
            }
            // True records would come first, and the forged ones count as repeats.
            PeerMessage::Input(Input::Word(mut word)) => {
                word.body = None;
                PeerMessage::Input(Input::Word(word))
            }
            PeerMessage::Fetched { token, mut extracts } => {
                extracts.retain(|extract| extract.header.header.group != group);
                PeerMessage::Fetched { token, extracts }
            }
            other => other,
        });
    messages.fold(Vec::new(), |frame, message| codec::encode_onto(&message, frame)).into()
}

fn forge(genesis: &Genesis, extract: &Extract) -> Extract {
    let mut records: Vec<Record> = extract.decoded().map(|(_, record)| record).collect();
    for record in &mut records {
        if let Record::Sent(envelope) = record {
            twist(genesis, envelope);
        }
    }
    if records.is_empty() {
        return extract.clone();
    }
    let header = extract.header.header;
    let place = (header.group, header.height, header.time);
    let all: Vec<u32> = (0..records.len() as u32).collect();
    fixture::certify(genesis, place, header.previous, &records).extract(&all)
}

/// The lie follows from the message's place in its stream, so a repeat tells the same one.
fn twist(genesis: &Genesis, envelope: &mut Envelope) {
    let place = codec::encode(&(genesis.id(), envelope.to, envelope.sequence));
    let mut rng = Rng::from_seed(Digest::of(&place).0);
    if rng.random_bool(0.65) {
        return;
    }
    match &mut envelope.message {
        Message::Fill(_, step) | Message::Pair(_, step) => *step = twist_step(step, &mut rng),
        Message::Panel(appeal) => {
            appeal.step = twist_appeal(appeal.step.clone(), envelope.to, &mut rng)
        }
        Message::Appeals(all) => all.step = twist_appeal(all.step.clone(), envelope.to, &mut rng),
        Message::Entries(said) => twist_entries(said, &mut rng),
        Message::Replies(said) => twist_replies(said, &mut rng),
        _ => {}
    }
}

/// Leaves out one of `all`, repeats one, swaps two, or changes one.
fn twist_one<T: Clone>(all: &mut Vec<T>, rng: &mut Rng, change: fn(&mut T, &mut Rng)) {
    let Some(last) = all.len().checked_sub(1) else { return };
    let at = rng.random_range(0..=last);
    match rng.random_range(0..6) {
        0 => _ = all.remove(at),
        1 => all.push(all[at].clone()),
        2 => all.swap(at, last),
        _ => change(&mut all[at], rng),
    }
}

/// Their count mostly stays, since a keeper takes no entry behind a gap.
fn twist_entries(said: &mut Entries, rng: &mut Rng) {
    let count = said.entries.len();
    twist_one(&mut said.entries, rng, twist_entry);
    if rng.random_bool(0.9)
        && let Some(filler) = said.entries.first().cloned()
    {
        said.entries.resize(count, filler);
    }
    if rng.random_bool(0.2) {
        said.heard = said.heard.map(|number| number + 1).filter(|_| rng.random());
    }
}

fn twist_entry(entry: &mut Entry, rng: &mut Rng) {
    let market = entry.market();
    match entry {
        Entry::Place { claim, .. } if rng.random_bool(0.2) => {
            *claim = claim.map_or(Some(1), |_| None)
        }
        Entry::Place { order, .. } => twist_order(order, rng),
        Entry::Replace(edit) => twist_order(&mut edit.order, rng),
        Entry::End { order, .. } => *entry = Entry::Reduce { market, order: *order, lots: 1 },
        Entry::Reduce { order, .. } => *entry = Entry::End { market, order: *order },
        Entry::Stop(stop) => stop.owner = any_trader(rng),
        _ => {}
    }
}

fn twist_order(order: &mut Placing, rng: &mut Rng) {
    match rng.random_range(0..5) {
        0 => order.limit.lots = order.limit.lots.saturating_mul(50),
        1 => order.limit.price = rng.random_range(0..200),
        2 => order.party.owner = any_trader(rng),
        3 => order.expires_at = None,
        _ => order.tif = [Gtc, PostOnly, Ioc, Fok][rng.random_range(0..4)],
    }
}

fn any_trader(rng: &mut Rng) -> Account {
    fixture::trader_key(rng.random_range(0..8)).public()
}

fn twist_replies(said: &mut Replies, rng: &mut Rng) {
    twist_one(&mut said.replies, rng, twist_reply);
    match rng.random_range(0..10) {
        0 => said.time = 0,
        1 => said.question = said.question.map_or(Some(u64::MAX), |_| None),
        _ => {}
    }
}

fn twist_reply(reply: &mut Reply, rng: &mut Rng) {
    let twist_pick = |pick: &mut Pick, rng: &mut Rng| match rng.random_range(0..3) {
        0 => pick.lots += 50,
        1 => pick.price += 50,
        _ => pick.price /= 2,
    };
    match reply {
        Reply::Picked(_, picks) => twist_one(&mut picks.picks, rng, twist_pick),
        Reply::Swept(swept) => {
            swept.picks.iter_mut().take(1).for_each(|it| twist_pick(&mut it.1, rng))
        }
        Reply::Ruled(order, ruling) => {
            *ruling = match rng.random_range(0..6) {
                0 => Ruling::Rests,
                1 => Ruling::Sized { lots: rng.random(), counted: rng.random_range(0..3) },
                2 => Ruling::Passed(*order),
                3 => Ruling::Ended(Ending::Entry(rng.random_range(0..20))),
                4 => Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)),
                _ => Ruling::Ended(Ending::Refused(Reason::Contended)),
            }
        }
        Reply::Done(number) => *number += 1,
        Reply::BestAsk(_, price) => *price = Some(rng.random_range(0..200)),
        Reply::Unswept(_, reason) => *reason = Reason::Contended,
        Reply::ShortOfSpace(is_short) => *is_short = !*is_short,
        Reply::NextExpiry(time) | Reply::Expiry(_, time) => *time /= 2,
    }
}

fn twist_appeal(step: PanelStep, to: GroupId, rng: &mut Rng) -> PanelStep {
    match step {
        PanelStep::Noted { number, .. } if rng.random() => {
            PanelStep::Accepted(Ballot { number, by: to }, None)
        }
        PanelStep::Noted { number, .. } | PanelStep::Accepted(Ballot { number, .. }, _) => {
            PanelStep::Noted { number, passes: rng.random_bool(0.7), lead: None }
        }
        PanelStep::Mark(_) if rng.random_bool(0.3) => PanelStep::Forget,
        PanelStep::Mark(Mark { number, grounds }) => {
            let number = number + rng.random_range(1..12);
            PanelStep::Mark(Mark { number, grounds: grounds.filter(|_| Mark::commits(number)) })
        }
        other => other,
    }
}

fn twist_step(step: &Step, rng: &mut Rng) -> Step {
    match (step, rng.random_range(0..4)) {
        (Step::Granted(trades), kind @ 0..3) if !trades.is_empty() => {
            let mut trades = trades.to_vec();
            match kind {
                0 => trades[0].lots += 1,
                1 => trades[0].price += 50,
                _ => trades[0].price /= 2,
            }
            Step::Granted(trades.into())
        }
        (Step::Ready(_), 0) => Step::Ready(Digest::ZERO),
        (Step::Open(_), 1..) => step.clone(),
        (_, 1) => Step::Concede,
        (_, 2) => Step::Refused(Reason::Contended),
        _ => Step::GiveUp,
    }
}
