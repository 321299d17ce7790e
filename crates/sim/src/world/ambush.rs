//! Holds back chosen steps of fills and appeals, on every route at once. Partitions that start at
//! random seldom catch an appeal between two of its steps.

use super::{Task, World};
use crate::{MILLISECOND, plan::Stage};
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{
    Bytes, Envelope, FillId, GroupId, Input, Message, Micros, PanelStep, PeerId, Record, Step,
    codec,
};
use rand::Rng as _;
use std::{collections::BTreeMap, ops::Range};

/// When the messages of one step may first arrive, by the participant that sends or awaits them.
/// All of a panel's answers are held alike, or its quorum would nearly always hide the delay.
pub(super) type Held = BTreeMap<(FillId, Stage, GroupId, Option<u64>), Micros>;

fn step(from: GroupId, sent: &Envelope) -> Option<(FillId, Stage, GroupId, Option<u64>)> {
    match &sent.message {
        Message::Fill(fill, step) | Message::Pair(fill, step) => {
            let stage = match step {
                Step::Open(_) | Step::Funded(_) => Stage::Funded,
                Step::Granted(_) => Stage::Granted,
                Step::Ready(_) => Stage::Ready,
                Step::Decided(_) => Stage::Decided,
                _ => Stage::GiveUp,
            };
            Some((*fill, stage, from, None))
        }
        Message::Panel(appeal) => panel_step((from, sent.to), appeal.case.fill, &appeal.step),
        Message::Appeals(all) => panel_step((from, sent.to), all.cases.first()?.fill, &all.step),
        _ => None,
    }
}

fn panel_step(
    (from, to): (GroupId, GroupId),
    fill: FillId,
    step: &PanelStep,
) -> Option<(FillId, Stage, GroupId, Option<u64>)> {
    let (stage, participant, number) = match step {
        PanelStep::Mark(mark) => (Stage::Mark, from, mark.number),
        PanelStep::Noted { number, .. } => (Stage::Noted, to, *number),
        PanelStep::Accepted(ballot, _) => (Stage::Accepted, to, ballot.number),
        _ => return None,
    };
    Some((fill, stage, participant, Some(number)))
}

/// How likely a step is to be held, and for how many milliseconds. A grant that misses the
/// deadline, and a GiveUp that is late, set the two participants against each other at the panel.
fn odds(stage: Stage) -> (f64, Range<u64>) {
    match stage {
        Stage::Granted => (0.8, 1_800..7_000),
        Stage::GiveUp => (0.8, 300..4_000),
        _ => (0.4, 100..3_000),
    }
}

impl World<'_> {
    /// Takes the held extracts out of a frame between groups, and has them arrive later.
    pub(super) fn ambush(
        &mut self,
        stages: &[Stage],
        from: PeerId,
        to: PeerId,
        frame: &[u8],
    ) -> Bytes {
        let mut prompt = Vec::new();
        for message in decode_frame(frame).unwrap_or_default() {
            let until = match &message {
                PeerMessage::Input(Input::Stream(extract)) => {
                    self.held_until(stages, extract.header.header.group, &extract.records)
                }
                PeerMessage::Input(Input::Word(word)) if let Some(body) = &word.body => {
                    self.held_until(stages, word.header.group, &body.records)
                }
                _ => 0,
            };
            if until > self.now {
                self.schedule(
                    until,
                    Task::Late { from, to, frame: codec::encode(&message).into() },
                );
            } else {
                prompt = codec::encode_onto(&message, prompt);
            }
        }
        prompt.into()
    }

    fn held_until(&mut self, stages: &[Stage], from: GroupId, records: &[(u32, Bytes)]) -> Micros {
        let until = |(_, record): &(u32, Bytes)| {
            let Ok(Record::Sent(envelope)) = codec::decode(record) else { return None };
            let step = step(from, &envelope).filter(|step| stages.contains(&step.1))?;
            let (chance, wait) = odds(step.1);
            let draw = || match self.rng.random_bool(chance) {
                true => self.now + self.rng.random_range(wait) * MILLISECOND,
                false => 0,
            };
            Some(*self.held.entry(step).or_insert_with(draw))
        };
        records.iter().filter_map(until).max().unwrap_or(0)
    }
}
