//! What a market's keeper and its sender say of each other, and the checks that need both (D23).

use crate::book::Bid;
use crate::summary::{Packed, Spot, record_at, shorten};
use crate::violation::{Check, Violation, fault, require};
use crate::{Map, Set};
use harbourline_types::book::Entry;
use harbourline_types::{ActionId, Digest, FillId, GroupId, Lots, Millis, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// An entry, as either group has it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub number: u64,
    digest: [u8; 12],
    /// The last question that was answered before it.
    heard: u64,
}

impl Trace {
    pub fn new(number: u64, entry: &Entry, heard: u64) -> Trace {
        let bytes = shorten(&Digest::of(&codec::encode(entry))).to_le_bytes();
        Trace { number, digest: *bytes.first_chunk().expect("it has 16 bytes"), heard }
    }
}

/// What a keeper's history has of one sender.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    /// By number.
    pub arrived: Packed<Trace>,
    pub heard: u64,
    /// By their entries' numbers, the bids that a book has ended by itself.
    pub ruled_out: Packed<u64>,
    pub shortfalls: Vec<Shortfall>,
    /// The asks that have ended for bids that never rest, each with that bid's entry.
    pub displaced: Packed<(u64, ActionId)>,
}

/// A fill of the keeper's that has not settled all its picks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Shortfall {
    pub fill: FillId,
    pub left_out: Vec<Bid>,
    pub is_aborted: bool,
    /// Whether it is all or none, so that one bid that had ended explains it.
    pub is_whole: bool,
}

/// What a sender's history has of one keeper.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub entries: Packed<Trace>,
    pub count: u64,
    pub heard: u64,
    /// The bids that closed on the keeper's word alone, with their entries' numbers.
    pub closed_on_word: Vec<(Spot, ActionId, u64)>,
    /// By its entry's number, from when and until when a bid may have lacked lots that the book offered.
    pub withdrawn: Packed<(u64, Millis, Option<Millis>)>,
    /// The same for a bid that has been reduced, from then on, to these lots.
    pub reduced: Packed<(u64, Millis, Lots)>,
    pub answers: Packed<Answer>,
    /// By a bid's entry, the asks that its answer lists. `None` stands for those that it had no room for.
    pub listed: Packed<(u64, Option<ActionId>)>,
}

/// The sender has granted a fill of the keeper's, or has said that its bids were gone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub fill: u64,
    pub at: Spot,
    pub time: Millis,
    pub is_grant: bool,
}

pub(crate) struct Sides<'a> {
    pub keeper: (GroupId, &'a Kept),
    pub sender: (GroupId, &'a Sent),
    /// Whether one history may end before what the other knows of.
    pub live: bool,
}

fn unpacked<T: Clone + Serialize + DeserializeOwned>(list: &Packed<T>) -> impl Iterator<Item = T> {
    list.blocks().map_while(|block| block).flatten()
}

impl Sides<'_> {
    pub fn check(&self) -> Vec<Violation> {
        let entries = self.entries().err().map(|fault| fault.in_commit(self.keeper.0, 0));
        [entries, self.closes(), self.displacements(), self.grants()]
            .into_iter()
            .flatten()
            .collect()
    }

    /// The keeper ran the entries that were sent, all of them, and none behind a later answer.
    fn entries(&self) -> Check {
        let ((_, kept), (sender, sent)) = (self.keeper, self.sender);
        let (mut arrived, mut all) = (unpacked(&kept.arrived), unpacked(&sent.entries));
        loop {
            match (arrived.next(), all.next()) {
                (Some(ours), Some(Trace { number, digest, heard })) => {
                    let name = || format!("entry {number} of group {sender}");
                    require!(ours.number == number, Priority, "{} never ran", name());
                    require!(ours.digest == digest, Signed, "{} ran otherwise than sent", name());
                    require!(ours.heard <= heard, Priority, "a fence passed before {}", name());
                }
                (Some(Trace { number, .. }), None) => {
                    require!(self.live, Signed, "group {sender} never sent its entry {number}");
                    return Ok(());
                }
                (None, next) => {
                    let answered = next.map_or(sent.heard, |unseen| unseen.heard);
                    let is_true = kept.heard <= answered || self.live && next.is_none();
                    require!(is_true, Priority, "group {sender} had not answered {}", kept.heard);
                    return Ok(());
                }
            }
        }
    }

    /// A sender that cites a ruling had one.
    fn closes(&self) -> Option<Violation> {
        let (sender, sent) = self.sender;
        let ruled_out = Set::from_iter(unpacked(&self.keeper.1.ruled_out));
        let mut closed = sent.closed_on_word.iter().filter(|_| !self.live);
        let (at, id, _) = closed.find(|(.., number)| !ruled_out.contains(number))?;
        let fault = fault!(StaysFillable, "{id} is closed, though its book has not ended it");
        Some(fault.at(record_at(sender, *at)))
    }

    /// An ask has ended for a bid that never rests only if that bid's answer lists it (D8, O10).
    fn displacements(&self) -> Option<Violation> {
        let listed = Set::from_iter(unpacked(&self.sender.1.listed));
        let is_listed =
            |&(bid, ask): &_| listed.contains(&(bid, Some(ask))) || listed.contains(&(bid, None));
        let (_, ask) =
            unpacked(&self.keeper.1.displaced).find(|it| !self.live && !is_listed(it))?;
        Some(
            fault!(TrueRecords, "{ask} is ended by a bid whose answer leaves it out")
                .in_commit(self.sender.0, 0),
        )
    }

    /// Each grant is its picks, less orders that had ended (D7).
    fn grants(&self) -> Option<Violation> {
        let ((_, kept), (sender, sent)) = (self.keeper, self.sender);
        let short =
            Map::from_iter(kept.shortfalls.iter().map(|short| (short.fill.sequence, short)));
        let bids = kept.shortfalls.iter().flat_map(|short| &short.left_out);
        let mut withdrawn = Map::from_iter(bids.map(|bid| (bid.number, Vec::new())));
        for (number, from, until) in unpacked(&sent.withdrawn) {
            withdrawn.entry(number).and_modify(|all| all.push(from..=until.unwrap_or(Millis::MAX)));
        }
        let mut reduced = Map::from_iter(withdrawn.keys().map(|number| (*number, Vec::new())));
        for (number, from, lots) in unpacked(&sent.reduced) {
            reduced.entry(number).and_modify(|all| all.push((from, lots)));
        }
        unpacked(&sent.answers).find_map(|Answer { fill, at, time, is_grant }| {
            let short = short.get(&fill).filter(|short| short.is_aborted != is_grant)?;
            let had_ended = |bid: &Bid| {
                withdrawn[&bid.number].iter().any(|during| during.contains(&time))
                    || reduced[&bid.number].iter().any(|it| it.0 <= time && it.1 < bid.lots)
                    || bid.expires_at.is_some_and(|end| end <= time)
            };
            let is_excused = short.is_whole && short.left_out.iter().any(had_ended);
            let bid = short.left_out.iter().find(|bid| !had_ended(bid) && !is_excused)?;
            let fault = fault!(StaysFillable, "{} is open, but kept from {}", bid.id, short.fill);
            Some(fault.at(record_at(sender, at)))
        })
    }
}
