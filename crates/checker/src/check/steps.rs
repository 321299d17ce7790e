//! Each fill's steps, and each action's answer, from the groups' whole commits. A record that was made beside a replay has none.

use crate::evidence::Certified;
use crate::log::Event;
use crate::wire::{Claim, FillId, Id, Key, Message, Open, Record, Ref, Step, Trade};
use std::collections::{BTreeMap, HashMap};

#[derive(Default)]
pub struct Fill<'a> {
    pub open: Option<(Ref, &'a Open)>,
    /// By group, where it first locked something, and its last word on the outcome.
    pub pledges: BTreeMap<u16, &'a Certified>,
    pub ends: BTreeMap<u16, &'a Certified>,
    /// Each maker group's answer. A refusal has no trades.
    pub grants: BTreeMap<u16, (Ref, &'a [Trade])>,
    pub has_queued: bool,
}

/// One message of a stream.
pub struct Sent<'a> {
    pub found: &'a Certified,
    pub sequence: u64,
    pub ack: u64,
    pub message: &'a Message,
}

#[derive(Default)]
pub struct Steps<'a> {
    pub fills: BTreeMap<FillId, Fill<'a>>,
    /// The fills in which each order claimed.
    pub claimed_in: HashMap<Id, Vec<FillId>>,
    /// Each offer's `Claimed` and `Restored` records.
    pub on_offer: HashMap<Id, Vec<&'a Certified>>,
    pub answers: HashMap<Id, &'a Certified>,
    pub stops: HashMap<(Key, u16), Vec<Ref>>,
    /// By sender and receiver.
    pub streams: BTreeMap<(u16, u16), Vec<Sent<'a>>>,
}

impl<'a> Steps<'a> {
    pub fn of(events: &'a [Event]) -> Self {
        let mut steps = Self::default();
        for event in events {
            let Event::Steps(records) = event else { continue };
            records.iter().for_each(|found| steps.add(found));
        }
        steps
    }

    fn add(&mut self, found: &'a Certified) {
        let group = found.at.group;
        if let Some(id) = found.record.answers().filter(|id| id.group == group) {
            self.answers.entry(id).or_insert(found);
        }
        match &found.record {
            &Record::Sent { to, sequence, ack, ref message } => {
                let stream = self.streams.entry((group, to)).or_default();
                stream.push(Sent { found, sequence, ack, message });
                if let Message::Fill(fill, step) = message {
                    self.add_step(found, *fill, step);
                }
            }
            Record::Claimed { offer, fill, result, .. } => {
                self.fills.entry(*fill).or_default().has_queued |= *result == Claim::Queued;
                self.on_offer.entry(*offer).or_default().push(found);
            }
            Record::Restored(offer) => self.on_offer.entry(*offer).or_default().push(found),
            Record::Stopped { owner, .. } => {
                self.stops.entry((*owner, group)).or_default().push(found.at)
            }
            Record::Aborted { fill, .. }
            | Record::PairAborted { fill, .. }
            | Record::Filled { terms: crate::wire::Terms { fill, .. }, .. } => {
                self.fills.entry(*fill).or_default().ends.insert(group, found);
            }
            _ => {}
        }
    }

    fn add_step(&mut self, found: &'a Certified, id: FillId, step: &'a Step) {
        let (fill, at) = (self.fills.entry(id).or_default(), found.at);
        if matches!(step, Step::Open(_) | Step::Funded(_) | Step::Granted(_)) {
            fill.pledges.entry(at.group).or_insert(found);
        }
        match step {
            Step::Open(open) if fill.open.is_none() => {
                fill.open = Some((at, open));
                for leg in &open.legs.all {
                    self.claimed_in.entry(leg.claimant.order).or_default().push(id);
                }
            }
            Step::Granted(trades) => _ = fill.grants.entry(at.group).or_insert((at, trades)),
            Step::Refused => _ = fill.grants.entry(at.group).or_insert((at, &[])),
            _ => {}
        }
    }

    /// The time by which the group of `at` had the answer to each question of that commit (J7).
    pub fn fences_end(&self, at: Ref) -> Option<u64> {
        let ends = self.streams.range((at.group, 0)..=(at.group, u16::MAX)).filter_map(
            |((_, to), ours)| {
                let is_asked =
                    |it: &&Sent| it.found.at.height == at.height && *it.message == Message::AskTop;
                let question = ours.iter().filter(is_asked).map(|it| it.sequence).max()?;
                let heard = || {
                    let theirs = self.streams.get(&(*to, at.group))?;
                    let height = theirs.iter().find(|it| it.ack >= question)?.found.at.height;
                    let answers = theirs.iter().filter(|it| it.found.at.height == height);
                    let answer = answers.map(|it| it.sequence).max()?;
                    Some(ours.iter().find(|it| it.ack >= answer)?.found.time)
                };
                Some(heard().unwrap_or(u64::MAX))
            },
        );
        ends.max()
    }
}
