//! An over-faulted group that holds its members' keys, and tells each other group what it likes.

use crate::Rng;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{
    Ballot, Bytes, Digest, Envelope, Extract, Genesis, GroupId, Input, Mark, Message, PanelStep,
    Reason, Record, Step, codec, fixture,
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
        Message::Top { price, .. } | Message::FreshTop { price, .. } => {
            *price = Some(rng.random_range(0..200))
        }
        Message::Place(place) => (place.lots, place.placed_at) = rng.random(),
        Message::Outlook(outlook) => {
            outlook.price = Some(rng.random_range(0..200));
        }
        _ => {}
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
