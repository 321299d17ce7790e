//! For how long this ledger may go by its pins of each other group (T8).
//!
//! A group's second seat gets a new key only a gap after over half of the others have pinned its last.
//! So this ledger is safe for a lease once half of them, itself among them, have pinned no more than it.

use harbourline_commit::Engine;
use harbourline_types::{
    Digest, Envelope, Extract, Genesis, GroupId, Height, Message, Millis, Output, Pins, Record,
    Roster, codec, group_of, lineage_digest,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// No fill opens with a group whose lease has less than this left, so that none is cut off by its end.
const WINDING_DOWN: Millis = 30_000;
/// A ledger that has been down has this long to get its answers. Its members keep orders back meanwhile,
/// and it warns nobody.
const ANSWERS_WITHIN: Millis = 2_000;
/// The least time between two questions to a group, with a lease left and with none.
const REPEAT_AFTER: Millis = 10_000;
const HURRY_AFTER: Millis = 400;
/// For how long a warning counts. It is repeated with each question.
const WARNED_FOR: Millis = 2_000;
/// At first it asks this many more groups than it needs.
const SPARES: usize = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lease {
    /// By group, when the question was put that last confirmed its pins.
    /// A ledger that is new, or made from rows, has none.
    confirmed: BTreeMap<GroupId, Millis>,
    /// When the present question was first put, the one before it, and the last copy.
    asked: Millis,
    asked_before: Millis,
    said_at: Millis,
    /// When the next question is due, or the next copy of this one.
    due: Option<Millis>,
    /// Each group that has answered it, with those of which it has pinned something else or more.
    answers: BTreeMap<GroupId, Vec<GroupId>>,
    /// Each group whose own lease on this one is ending, and until when its warning counts.
    warned: BTreeMap<GroupId, Millis>,
    /// The height of each group's latest warning, and whether it has taken that back.
    last_warnings: BTreeMap<GroupId, (Height, bool)>,
}

/// The answers of founding groups that confirm the pins of `group`. Among up to three founders, no
/// handover needs fewer pins than all.
fn needed((genesis, me): (&Genesis, GroupId), group: GroupId) -> usize {
    let founders = [me, group].into_iter().filter(|it| genesis.is_founder(*it)).count();
    genesis.confirming_groups().saturating_sub(founders)
}

fn winding_down(genesis: &Genesis) -> Millis {
    WINDING_DOWN.min(genesis.roster_renewal())
}

impl Lease {
    pub fn holds(&self, (genesis, me): (&Genesis, GroupId), group: GroupId, now: Millis) -> bool {
        let until = |at: &Millis| at.saturating_add(genesis.roster_lease());
        needed((genesis, me), group) == 0
            || self.confirmed.get(&group).is_some_and(|at| now < until(at))
    }

    /// The group time from which fills would be refused for want of answers that are not overdue. Only a
    /// ledger that has been down ever reaches it.
    pub fn unsure_from(&self, genesis: &Genesis, now: Millis) -> Option<Millis> {
        let is_awaited = now < self.asked.saturating_add(ANSWERS_WITHIN)
            && genesis
                .groups()
                .any(|it| *self.confirmed.get(&it).unwrap_or(&0) == self.asked_before);
        let asked = if is_awaited { self.asked_before } else { self.asked };
        self.due.map(|_| asked.saturating_add(genesis.roster_lease() - winding_down(genesis)))
    }

    /// The groups on which the lease has ended, or soon will.
    fn ending(&self, (genesis, me): (&Genesis, GroupId), now: Millis) -> Vec<GroupId> {
        let soon = now.saturating_add(winding_down(genesis));
        genesis.groups().filter(|it| *it != me && !self.holds((genesis, me), *it, soon)).collect()
    }

    fn doubt(&self, mut ending: Vec<GroupId>, engine: &mut Engine) {
        ending.extend(self.warned.keys());
        engine.doubt(ending);
    }

    /// A group has joined, whose pins have yet to be confirmed.
    pub fn hurry(&mut self) {
        (self.said_at, self.due) = (0, Some(0));
    }

    /// A ledger that is idle renews its lease too, so that no taker waits for that.
    pub fn next_timer(&self) -> Option<Millis> {
        self.due
    }

    /// Starts a commit.
    pub fn tend(&mut self, genesis: &Genesis, me: GroupId, engine: &mut Engine, out: &mut Output) {
        let now = out.time();
        let leased = genesis.groups().filter(|it| *it != me && needed((genesis, me), *it) > 0);
        if leased.clone().next().is_none() {
            return;
        }
        let count = genesis.assets.len();
        let others = (1..=count)
            .map(|step| GroupId(((me.index() + step) % count) as u16))
            .filter(|it| *it != me);
        if self.asked == 0 || now >= self.asked.saturating_add(genesis.roster_renewal()) {
            (self.asked_before, self.asked, self.said_at) = (self.asked, now, now);
            self.answers.clear();
            let most = leased.clone().map(|it| needed((genesis, me), it)).max().unwrap_or(0);
            let first = others.clone().take(most + 1 + SPARES);
            first.for_each(|to| engine.send_pins(to, self.question(false), out));
        }
        if self.said_at == 0 {
            self.count((genesis, me));
        }
        let is_open = leased.clone().any(|group| self.confirmed.get(&group) < Some(&self.asked));
        let ending = if is_open { self.ending((genesis, me), now) } else { Vec::new() };
        let rest = match ending.is_empty() {
            true => REPEAT_AFTER.min(genesis.roster_renewal() / 4),
            false => HURRY_AFTER,
        };
        if now >= self.said_at.saturating_add(rest) && is_open {
            self.said_at = now;
            let silent = others.filter(|it| self.answers.get(it).is_none_or(|odd| !odd.is_empty()));
            silent.for_each(|to| engine.send_pins(to, self.question(true), out));
            let warning = Pins { is_warning: true, ..self.question(true) };
            for to in self.to_warn(&ending, now) {
                engine.send_pins(to, warning.clone(), out);
            }
        }
        let renewal = self.asked.saturating_add(genesis.roster_renewal());
        let repeat = self.said_at.saturating_add(rest);
        self.due = Some(if is_open { repeat.min(renewal) } else { renewal });
        self.warned.retain(|_, until| now < *until);
        self.doubt(ending, engine);
        let as_of = |group| match needed((genesis, me), group) {
            0 => Millis::MAX,
            _ => self.confirmed.get(&group).copied().unwrap_or(0),
        };
        engine.confirm_pins(&Vec::from_iter(
            (0..genesis.group_span() as u16).map(GroupId).map(as_of),
        ));
    }

    /// A group in reach may have a later lease, and would open fills that this one could not hear of.
    fn to_warn(&self, ending: &[GroupId], now: Millis) -> Vec<GroupId> {
        let is_late = now >= self.asked.saturating_add(ANSWERS_WITHIN);
        let is_overdue = |group| is_late || self.confirmed.get(&group) < Some(&self.asked_before);
        ending
            .iter()
            .copied()
            .filter(|it| self.answers.contains_key(it) && is_overdue(*it))
            .collect()
    }

    /// Takes a warning, or the end of one. These have no numbers, so an old one may come again.
    fn heed_warning(&mut self, from: GroupId, said @ (_, is_over): (Height, bool), now: Millis) {
        if self.last_warnings.get(&from) < Some(&said) {
            self.last_warnings.insert(from, said);
            match is_over {
                true => self.warned.remove(&from),
                false => self.warned.insert(from, now.saturating_add(WARNED_FOR)),
            };
        }
    }

    fn question(&self, is_repeat: bool) -> Pins {
        Pins { asked: self.asked, is_repeat, is_warning: false, lineages: None }
    }

    /// Answers a question in `extract`, or counts an answer. Its signers must be present by the pins.
    pub fn hear(
        &mut self,
        (genesis, me, pinned): (&Genesis, GroupId, &Roster),
        extract: &Extract,
        engine: &mut Engine,
        out: &mut Output,
    ) {
        let from = extract.header.header.group;
        let (mut question, mut answer, now) = (None, None, out.time());
        for pins in pins_in(extract, me).filter(|_| from != me) {
            match pins.lineages {
                lineages if pins.is_warning => {
                    self.heed_warning(
                        from,
                        (extract.header.header.height, lineages.is_some()),
                        now,
                    );
                    self.doubt(self.ending((genesis, me), now), engine);
                }
                None => question = Some(pins),
                Some(lineages) if pins.asked == self.asked && self.asked > 0 => {
                    answer = Some(lineages)
                }
                Some(_) => {}
            }
        }
        let is_asking = question.is_some();
        if let Some(question) = question {
            let name = |it: &[_]| Some((group_of(it)?, it.len() as u32, lineage_digest(it)));
            let lineages = Some(pinned.lineages().filter_map(name).collect());
            engine.send_pins(from, Pins { lineages, ..question }, out);
        }
        if let Some(lineages) = answer.filter(|_| genesis.is_founder(from)) {
            let warned = self.to_warn(&self.ending((genesis, me), now), now);
            self.answers.insert(from, unknown((genesis, me, pinned), &lineages));
            self.count((genesis, me));
            let ending = self.ending((genesis, me), now);
            // Format 5 takes this for an answer to no question.
            let lineages = Some(Vec::new());
            let all_clear = Pins { asked: 0, is_repeat: true, is_warning: true, lineages };
            for to in warned.into_iter().filter(|it| !ending.contains(it)) {
                engine.send_pins(to, all_clear.clone(), out);
            }
            self.doubt(ending, engine);
        } else if is_asking
            && genesis.is_founder(from)
            && !self.answers.contains_key(&from)
            && !self.ending((genesis, me), now).is_empty()
        {
            // It is back, and takers need not wait for the next copy.
            engine.send_pins(from, self.question(false), out);
        }
    }

    /// No group's word counts for itself.
    fn count(&mut self, (genesis, me): (&Genesis, GroupId)) {
        for group in genesis.groups() {
            let agree =
                self.answers.iter().filter(|(by, odd)| **by != group && !odd.contains(&group));
            if agree.count() >= needed((genesis, me), group) {
                self.confirmed.insert(group, self.asked);
            }
        }
    }
}

fn pins_in(extract: &Extract, me: GroupId) -> impl Iterator<Item = Pins> {
    extract.records.iter().filter_map(move |(_, bytes)| {
        Envelope::numbers_in(bytes).filter(|(to, sequence, _)| (*to, *sequence) == (me, 0))?;
        match codec::decode(bytes).ok()? {
            Record::Sent(Envelope { message: Message::Pins(pins), .. }) => Some(*pins),
            _ => None,
        }
    })
}

/// The other groups of which `lineages` name handovers that are not pinned here.
fn unknown(
    (genesis, me, pinned): (&Genesis, GroupId, &Roster),
    lineages: &[(GroupId, u32, Digest)],
) -> Vec<GroupId> {
    let is_known = |(group, epoch, digest): &&(GroupId, u32, Digest)| {
        let ours = pinned.lineage(*group).get(..*epoch as usize);
        *group == me || ours.is_some_and(|ours| lineage_digest(ours) == *digest)
    };
    let told = lineages.iter().take(genesis.most_groups());
    told.filter(|it| !is_known(it)).map(|(group, ..)| *group).collect()
}
