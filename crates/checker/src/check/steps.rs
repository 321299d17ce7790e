//! Each fill's steps, each book's moves and each action's answer, from the groups' whole commits. A record that was made beside a replay has none.

use crate::entries::{Ending, Entry, Move, Pick, Placing, Ruling, Scope, Word};
use crate::evidence::Certified;
use crate::log::Event;
use crate::wire::{Cause, FillId, Id, Key, Message, Reason, Record, Ref, Side, Step, Trade};
use std::collections::{BTreeMap, HashMap, HashSet};

#[derive(Default)]
pub struct Fill<'a> {
    /// By group, where it first locked something, and its last word on the outcome.
    pub pledges: BTreeMap<u16, &'a Certified>,
    pub ends: BTreeMap<u16, &'a Certified>,
    /// Its taker and the keeper's picks, unless it is a sweep's.
    pub picks: Option<(Id, Vec<Pick>)>,
    is_sweep: bool,
}

/// One message of a stream. One that is said again counts as a bare acknowledgement.
pub struct Sent<'a> {
    pub found: &'a Certified,
    pub sequence: u64,
    pub ack: u64,
    pub message: &'a Message,
}

/// A keeper's question, the sender's commit that answered it, and the keeper's by which it had that answer.
#[derive(Clone, Copy)]
pub struct Fence {
    pub question: u64,
    pub answered_in: u64,
    pub known_by: u64,
}

#[derive(Default)]
pub struct Steps<'a> {
    pub fills: BTreeMap<FillId, Fill<'a>>,
    /// The fills in which each order claimed.
    pub claimed_in: HashMap<Id, Vec<FillId>>,
    /// Each market's `Ran` records, oldest first.
    pub books: BTreeMap<u64, Vec<(&'a Certified, &'a [Move])>>,
    /// Where its sender sent each bid.
    pub bids: HashMap<Id, (Ref, &'a Placing)>,
    /// Each place where it sent one as a plain order.
    pub placings: HashMap<Id, Vec<Ref>>,
    /// Where its keeper refused each bid as `contended` (D18).
    pub contended: HashMap<Id, Vec<Ref>>,
    /// By market, each time of the sender's that the book was told, after the keeper's own at that moment (D14).
    pub senders_times: HashMap<u64, Vec<(u64, u64)>>,
    /// Where its sender first sent an `End` for each bid, and that entry's number.
    pub ends: HashMap<Id, (&'a Certified, u64)>,
    /// By keeper, sender and number, where the keeper said that each entry had taken effect.
    pub done: HashMap<(u16, u16, u64), Ref>,
    /// The keeper's time at which it first told a sender that each bid had expired (D14).
    pub expired: HashMap<Id, u64>,
    /// The replacements that their book turned down, and that came again as plain orders (D12).
    pub entered_again: HashSet<Id>,
    replacements: HashSet<Id>,
    pub answers: HashMap<Id, &'a Certified>,
    /// By owner and market, where the paying group gave each stop to the book.
    pub stops: HashMap<(Key, u64), Vec<(&'a Certified, Scope)>>,
    /// Where its sender vetoed each edit of a bid (D12).
    pub vetoes: HashMap<Id, &'a Certified>,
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
        steps.fills.values_mut().filter(|it| it.is_sweep).for_each(|it| it.picks = None);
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
                let before = stream.last().map_or(0, |it| it.sequence);
                let is_new = sequence > before;
                let message = if is_new { message } else { &Message::Ack };
                stream.push(Sent { found, sequence: sequence.max(before), ack, message });
                self.add_message(found, to, message);
            }
            Record::Ran { market, moves } => {
                self.books.entry(*market).or_default().push((found, moves));
                for made in moves {
                    if let Move::Time(time) = *made {
                        self.senders_times.entry(*market).or_default().push((found.time, time));
                    }
                    let Move::Entered(ticket, entry) = made else { continue };
                    match entry {
                        Entry::Replace { order, .. } => {
                            _ = self.replacements.insert(order.party.order)
                        }
                        Entry::Place { order, .. } => {
                            self.entered_again.extend(self.replacements.take(&order.party.order))
                        }
                        _ if ticket.side == Side::Sell => self.add_stop(found, entry),
                        _ => {}
                    }
                }
            }
            Record::Aborted { fill, .. }
            | Record::PairAborted { fill, .. }
            | Record::Filled { terms: crate::wire::Terms { fill, .. }, .. } => {
                self.fills.entry(*fill).or_default().ends.insert(group, found);
            }
            _ => {}
        }
    }

    fn add_stop(&mut self, found: &'a Certified, entry: &Entry) {
        if let Entry::Stop { market, owner, scope } = *entry {
            self.stops.entry((owner, market)).or_default().push((found, scope));
        }
    }

    fn add_message(&mut self, found: &'a Certified, to: u16, message: &'a Message) {
        match message {
            Message::Fill(fill, step) => self.add_step(found, *fill, step),
            Message::Entries(sent) => {
                for (number, entry) in (sent.first..).zip(&sent.entries) {
                    if let Entry::End { order, .. } = *entry {
                        self.ends.entry(order).or_insert((found, number));
                    } else if let Entry::Veto { order, .. } = *entry {
                        self.vetoes.entry(order).or_insert(found);
                    } else if let Entry::Place { order, .. } = entry {
                        self.placings.entry(order.party.order).or_default().push(found.at);
                    }
                    if let Some(order) = entry.placing() {
                        self.bids.entry(order.party.order).or_insert((found.at, order));
                    }
                    self.add_stop(found, entry);
                }
            }
            Message::Replies(sent) => {
                for word in &sent.replies {
                    if let Word::Done(number) = *word {
                        self.done.insert((found.at.group, to, number), found.at);
                    }
                    if let Word::Ruled(id, Ruling::Ended(ending)) = *word
                        && let Ending::Closed(Cause::Expired) | Ending::Refused(Reason::Expired) =
                            ending
                    {
                        self.expired.entry(id).or_insert(found.time);
                    }
                    if let Word::Ruled(id, Ruling::Ended(Ending::Refused(Reason::Contended))) =
                        *word
                    {
                        self.contended.entry(id).or_default().push(found.at);
                    }
                    let Word::Picked(fill, picks) = word else { continue };
                    self.fills.entry(*fill).or_default().picks =
                        Some((picks.taker, picks.picks.clone()));
                }
            }
            _ => {}
        }
    }

    fn add_step(&mut self, found: &'a Certified, id: FillId, step: &'a Step) {
        let fill = self.fills.entry(id).or_default();
        if matches!(step, Step::Open(_) | Step::Funded(_) | Step::Granted(_)) {
            fill.pledges.entry(found.at.group).or_insert(found);
        }
        match step {
            Step::Open(open) => {
                fill.is_sweep = open.kind.is_sweep();
                for leg in &open.legs.all {
                    let fills = self.claimed_in.entry(leg.claimant.order).or_default();
                    fills.extend((fills.last() != Some(&id)).then_some(id));
                }
            }
            // A keeper states its picks for a bid's claim by granting them (D5).
            Step::Granted(trades) if trades.iter().all(|it| it.side == Side::Buy) => {
                let pick =
                    |it: &Trade| Pick { maker: it.offer.order, price: it.price, lots: it.lots };
                fill.picks =
                    trades.first().map(|it| (it.claimant.order, trades.iter().map(pick).collect()));
            }
            _ => {}
        }
    }

    fn stream(&self, from: u16, to: u16) -> &[Sent<'a>] {
        self.streams.get(&(from, to)).map_or(&[], Vec::as_slice)
    }

    /// The commit in which the group of `sent` acknowledged it at the latest, and so had applied it.
    fn applied_by(&self, sent: &Sent, group: u16) -> Option<u64> {
        let back = self.stream(group, sent.found.at.group);
        back.get(back.partition_point(|it| it.ack < sent.sequence)).map(|it| it.found.at.height)
    }

    /// The commit by which `group` had all that the commit of `at` said to it.
    pub fn heard_by(&self, at: Ref, group: u16) -> Option<u64> {
        if group == at.group {
            return Some(at.height);
        }
        let stream = self.stream(at.group, group);
        self.applied_by(
            stream[..stream.partition_point(|it| it.found.at.height <= at.height)].last()?,
            group,
        )
    }

    /// The first question that a keeper asked in the commit of `at` or later, if `sender` answered it (D10).
    pub fn fence(&self, at: Ref, sender: u16) -> Option<Fence> {
        let (asked, back) = (self.stream(at.group, sender), self.stream(sender, at.group));
        let later = &asked[asked.partition_point(|it| it.found.at.height < at.height)..];
        let (sequence, question) = later.iter().find_map(|it| match it.message {
            Message::Replies(replies) => Some((it.sequence, replies.question?)),
            _ => None,
        })?;
        let mut answers = back[back.partition_point(|it| it.ack < sequence)..].iter();
        let answer = answers
            .find(|it| matches!(it.message, Message::Entries(it) if it.heard >= Some(question)))?;
        let known_by = self.applied_by(answer, at.group).unwrap_or(u64::MAX);
        Some(Fence { question, answered_in: answer.found.at.height, known_by })
    }
}
