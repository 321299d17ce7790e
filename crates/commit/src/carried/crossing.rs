//! How a group deals with those that may still run an earlier format (V4), and ends the fills which
//! formats 4 and 5 left undecided, with no panel (V7).
//!
//! A group's streams go on. It hails every other, and until it knows that one to have upgraded, it says
//! only what the format before may hear. Then it gives its notice, an [`Upgraded`].
//!
//! Formats 4 and 5 exported no cases. So no mark passes to or from a group that may still run one of
//! them, and a fill of theirs is carried by all its parties, which never appeal it. Whoever had an outcome
//! has told it before its notice. So once all are in, an agreement commits if some party says that it
//! has, or if all are Ready. Otherwise no certificate exists, and none can be made.

use super::CarriedFill;
use crate::{
    Event,
    world::{Origin, World},
};
use harbourline_types::{
    FillId, Genesis, GroupId, Height, Message, Open, Panel, Reason, Rules, Step, Upgraded,
    participants,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The entries in one part of a notice, which keeps that under 256 KiB.
const NOTICE_FILLS: usize = 4096;
/// Its questions are numbered from here, above any height that a ledger has asked with.
const QUESTIONS_FROM: Height = (Rules::NEWEST.0 as Height) << 56;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Crossing {
    fills: BTreeMap<FillId, CarriedFill>,
    /// The groups whose streams still bring what they said under an earlier format, each with the last
    /// question that it has answered.
    awaited: BTreeMap<GroupId, Height>,
    /// Those of them that are known to keep their cases as they upgrade, and know that of this group.
    judges: BTreeSet<GroupId>,
    /// Those that this group has yet to hail, and to give its notice.
    unhailed: Vec<GroupId>,
    untold: BTreeSet<GroupId>,
    /// The stances that are still to come, by their groups' own word.
    promised: BTreeSet<(FillId, GroupId)>,
    /// The partners that were urged to end a fill, and the question that followed. Its answer comes
    /// behind all that they have said of the fill.
    urged: BTreeMap<(FillId, GroupId), Height>,
    questions: Height,
}

impl Crossing {
    /// `group` may run an earlier format, or may have until lately.
    pub fn meet(&mut self, group: GroupId) {
        self.awaited.insert(group, 0);
        self.unhailed.push(group);
        self.untold.insert(group);
    }

    pub fn insert(&mut self, fill: CarriedFill) {
        self.fills.insert(fill.fill, fill);
    }

    pub fn fills(&self) -> &BTreeMap<FillId, CarriedFill> {
        &self.fills
    }

    pub fn keep_judge(&mut self, group: GroupId) {
        self.judges.insert(group);
    }

    /// Whether `group` may still run an earlier format, so that no fill with it opens.
    pub fn awaits(&self, group: GroupId) -> bool {
        self.awaited.contains_key(&group)
    }

    /// Whether this group and that one answer each other's marks.
    pub fn shares_panel(&self, group: GroupId) -> bool {
        !self.awaits(group) || self.judges.contains(&group)
    }

    /// Whether a quorum would answer this group's marks. Without one, nobody could end a new fill whose
    /// partner fails.
    pub fn has_panel(&self, genesis: &Genesis) -> bool {
        let is_late = |group: &&GroupId| genesis.is_founder(**group) && !self.shares_panel(**group);
        let late = self.awaited.keys().filter(is_late).count();
        late == 0 || late <= Panel::full(genesis).may_be_away()
    }

    pub fn must_hail(&self) -> bool {
        !self.unhailed.is_empty()
    }

    /// Tells the groups that it has just met of its format.
    pub fn hail(&mut self, world: &mut impl World) {
        for to in std::mem::take(&mut self.unhailed) {
            world.send(to, Message::Upgraded(Upgraded::hail().into()));
        }
        self.advance_all(world);
    }

    fn give_notice(&self, world: &mut impl World, to: GroupId) {
        let mut notice = Upgraded::empty();
        for fill in self.fills.values() {
            if fill.parties(world, None).contains(&to) {
                notice.readies.extend(fill.ready_in_wide(world));
                let is_owed = fill.owed_a_stance(world).contains(&to);
                notice.stances_to_come.extend(is_owed.then_some(fill.fill));
            }
            if notice.readies.len() + notice.stances_to_come.len() >= NOTICE_FILLS {
                let part = std::mem::replace(&mut notice, Upgraded::empty());
                world.send(to, Message::Upgraded(Upgraded { is_last: false, ..part }.into()));
            }
        }
        world.send(to, Message::Upgraded(notice.into()));
    }

    /// Takes the next message of a stream. Of an earlier format's, it gives back only those for the panel,
    /// and for a fill that `is_open` here.
    #[inline]
    pub fn hear(
        &mut self,
        world: &mut impl World,
        origin: Origin<'_>,
        message: Message,
        is_open: impl Fn(FillId) -> bool,
    ) -> Option<Message> {
        let from = origin.sender();
        match message {
            Message::Upgraded(notice) => self.hear_notice(world, from, *notice),
            Message::Fill(id, _) | Message::Pair(id, _) if self.fills.contains_key(&id) => {
                let (scope, _, step) = crate::round::Scope::of(message, from)?;
                self.fills.get_mut(&id)?.hear(world, scope, origin, step);
                self.advance(world, id);
            }
            _ if !self.awaited.contains_key(&from) || super::outlasts_formats(&message) => {
                return Some(message);
            }
            Message::Fill(id, Step::Open(open)) if id.home == from => refuse(world, id, &open),
            Message::Panel(_) | Message::Appeals(_) if self.judges.contains(&from) => {
                return Some(message);
            }
            Message::Fill(id, _) | Message::Pair(id, _) | Message::Note(id, _) if is_open(id) => {
                return Some(message);
            }
            Message::Entries(_) | Message::Replies(_) => {
                world.emit(Event::Passed { from, offers: message.passed_offers() })
            }
            Message::FreshTop { height, .. } if height > QUESTIONS_FROM => {
                self.awaited.entry(from).and_modify(|last| *last = height.max(*last));
                self.advance_all(world);
            }
            _ => {}
        }
        None
    }

    /// One from an earlier upgrade may still have been on its way, and its Readys count.
    fn hear_notice(&mut self, world: &mut impl World, from: GroupId, notice: Upgraded) {
        if !self.awaited.contains_key(&from) {
            return;
        }
        let is_current = notice.rules == Rules::NEWEST;
        if (is_current || notice == Upgraded::hail()) && self.untold.remove(&from) {
            self.give_notice(world, from);
        }
        for (id, terms, record) in notice.readies {
            self.fills.entry(id).and_modify(|it| it.note_ready(world, from, (terms, record)));
        }
        if is_current {
            let known = notice.stances_to_come.into_iter().filter(|id| self.fills.contains_key(id));
            self.promised.extend(known.map(|id| (id, from)));
            if notice.is_last {
                self.awaited.remove(&from);
                self.judges.remove(&from);
                world.resume(from);
            }
        }
        if notice.is_last {
            self.advance_all(world);
        }
    }

    fn advance_all(&mut self, world: &mut impl World) {
        for id in Vec::from_iter(self.fills.keys().copied()) {
            self.advance(world, id);
        }
    }

    /// Ends each of the fill's agreements that can end. The pairs wait for the first (F7).
    fn advance(&mut self, world: &mut impl World, id: FillId) {
        let Some(fill) = self.fills.get_mut(&id) else { return };
        let mut at = 0;
        while let Some(agreement) = fill.agreements.get(at) {
            let (is_first, parties) =
                (agreement.with.is_none(), fill.parties(world, agreement.with));
            let may_say_more = |group: &GroupId| {
                let (answered, asked) = (self.awaited.get(group), self.urged.get(&(id, *group)));
                answered.is_some_and(|answered| asked.is_none_or(|asked| answered < asked))
            };
            let unheard = parties.iter().copied().find(may_say_more);
            let is_promised = |group| self.promised.contains(&(id, group));
            let outcome = match unheard {
                None => fill.outcome(world, (at, &parties), is_promised),
                Some(_) => fill.early_outcome(world, (at, &parties)),
            };
            if let Some(outcome) = outcome {
                fill.conclude(world, (at, &parties), outcome);
                parties.iter().for_each(|group| _ = self.urged.remove(&(id, *group)));
                continue;
            }
            // Of two that have yet to upgrade, one could abort on being urged while the other commits by the panel.
            let is_last = parties.iter().filter(|it| self.awaited.contains_key(it)).count() == 1;
            if let Some(other) = unheard.filter(|it| is_last && self.untold.contains(it))
                && !self.urged.contains_key(&(id, other))
                && let Some(urging) = fill.urging(world, (at, other))
                && let Some(market) = fill.market_with(world, other)
            {
                self.questions += 1;
                let height = QUESTIONS_FROM + self.questions;
                self.urged.insert((id, other), height);
                world.send(other, urging);
                world.send(other, Message::AskTop { market, height });
            }
            if is_first {
                break;
            }
            at += 1;
        }
        if fill.agreements.is_empty() {
            let aborted = (!fill.settled).then_some(Reason::FillAborted);
            let held_ms = world.now().saturating_sub(fill.opened_at);
            world.emit(Event::Ended { fill: id, aborted, held_ms });
            self.fills.remove(&id);
            let its = (id, GroupId(0))..=(id, GroupId(u16::MAX));
            self.promised.extract_if(its, |_| true).for_each(drop);
        }
    }
}

/// Groups of different formats do not trade, so the rules of a market may change between them.
fn refuse(world: &mut impl World, id: FillId, open: &Open) {
    let markets = open.legs.iter().map(|leg| leg.limit.market);
    for to in participants(world.genesis(), markets).unwrap_or_default() {
        if to == id.home || to != world.me() && !world.is_crowded(to) {
            world.send(to, Message::Fill(id, Step::Refused(Reason::GroupUnreachable)));
        }
    }
}
