//! Holds back fetched history that a retired key has signed, until the present members have
//! vouched for it (T4).

use super::Core;
use super::jobs::{Excuse, Purpose, Work};
use super::receive::Delivery;
use harbourline_types::{Digest, GroupId, Height, Query, Reading, Warrant};
use hashbrown::{HashMap, HashSet};

/// Headers that are remembered. Past this they are forgotten, and asked for again when needed.
const REMEMBERED: usize = 1 << 16;

type Place = (GroupId, Height);

#[derive(Default)]
pub struct Vouching {
    parked: Vec<Delivery>,
    /// Whether an answer has come since the parked deliveries were last judged.
    pub has_news: bool,
    asking: HashMap<Place, u64>,
    headers: HashMap<Place, Digest>,
    /// Heights that the members have just said they cannot vouch for.
    unvouched: HashSet<Place>,
}

enum Verdict {
    True,
    False,
    Unknown(Vec<Place>),
}

impl Core {
    /// Adds the deliveries that may now be believed to `ready`, and takes from it those that may not.
    pub(super) fn await_vouching(&mut self, ready: &mut Vec<Delivery>) {
        let mut wanted = HashSet::new();
        let fetched: Vec<_> = ready.extract_if(.., |delivery| delivery.token.is_some()).collect();
        for delivery in std::mem::take(&mut self.vouching.parked).into_iter().chain(fetched) {
            let (peer, token) = (delivery.peer, delivery.token.unwrap_or_default());
            let is_wanted = matches!(self.jobs.table.get(&token), Some(job) if matches!(job.work, Work::Fetch(..)))
                && self
                    .vouching
                    .parked
                    .iter()
                    .all(|other| (other.peer, other.token) != (peer, Some(token)));
            match self.judge_history(&delivery) {
                Verdict::True => ready.push(delivery),
                Verdict::False => self.caught_lying(peer),
                Verdict::Unknown(_) if !is_wanted => {}
                Verdict::Unknown(places)
                    if places.iter().any(|p| self.vouching.unvouched.contains(p)) =>
                {
                    self.excused(token, peer, Excuse::Misfit);
                }
                Verdict::Unknown(places) => {
                    places.iter().for_each(|place| self.ask_for_header(*place));
                    wanted.extend(places);
                    self.vouching.parked.push(delivery);
                }
            }
        }
        let Vouching { parked, asking, headers, unvouched, has_news } = &mut self.vouching;
        *has_news = false;
        let unwanted = asking.extract_if(|place, _| !wanted.contains(place));
        unwanted.for_each(|(_, job)| drop(self.jobs.remove(job)));
        unvouched.clear();
        if parked.is_empty() && headers.len() > REMEMBERED {
            headers.clear();
        }
    }

    /// A header that the next one names needs nobody to vouch for it.
    fn judge_history(&self, delivery: &Delivery) -> Verdict {
        let mut unknown = Vec::new();
        for (position, proven) in delivery.extracts.iter().enumerate() {
            let (place, digest) =
                ((proven.header().group, proven.header().height), proven.digest());
            let next = delivery.extracts.get(position + 1).map(|next| next.header());
            let is_named =
                next.is_some_and(|next| (next.group, next.previous) == (place.0, digest));
            match self.roster.warrant(&self.genesis, &proven.extract().header) {
                Warrant::Rival => return Verdict::False,
                Warrant::Outgoing | Warrant::Retired if !is_named => {
                    match self.vouching.headers.get(&place) {
                        Some(real) if *real != digest => return Verdict::False,
                        Some(_) => {}
                        None => unknown.push(place),
                    }
                }
                Warrant::Outgoing | Warrant::Retired | Warrant::Present => {}
            }
        }
        if unknown.is_empty() { Verdict::True } else { Verdict::Unknown(unknown) }
    }

    fn ask_for_header(&mut self, place @ (group, height): Place) {
        if !self.vouching.asking.contains_key(&place) {
            let ticket = self.ask(group, Query::Header(height), Purpose::Vouch(height), None);
            self.vouching.asking.insert(place, ticket.0);
        }
    }

    pub(super) fn take_voucher(&mut self, place: Place, reading: &Reading) {
        self.vouching.asking.remove(&place);
        match reading {
            Reading::Header(Some(digest)) => drop(self.vouching.headers.insert(place, *digest)),
            _ => drop(self.vouching.unvouched.insert(place)),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Config, Core, Event, Options, Output, Unserved};
    use harbourline_types::fixture::{self, Succession};
    use harbourline_types::io::Now;
    use harbourline_types::*;

    /// What a client makes of its broker's copy of the commit that the first members signed with `time`.
    /// The true one has the time 1, and the present members hold it if `is_kept`.
    fn fetched(time: Millis, is_kept: bool) -> Option<Result<(), Unserved>> {
        let (genesis, group, broker) = (fixture::small_network(2, 1, 1).0, GroupId(0), PeerId(4));
        let (network, first) = (*genesis.id(), Succession::new(&genesis, group));
        let old = |time| {
            first.certify((1, time), Digest::ZERO, &[Record::Gone(Vec::new())]).extract(&[0])
        };
        let mut present = first.clone();
        (0..2).for_each(|seat| present.replace(Seat(seat), 1));
        let answer = |message| match message {
            ClientMessage::Fetch { token, .. } => {
                Some(BrokerMessage::Fetched { token, extracts: vec![old(time)] })
            }
            ClientMessage::Read(Read { id, query }) => {
                let reading =
                    Reading::Header(is_kept.then(|| old(1).header.header.digest(&network)));
                let commit = present.certify(
                    (9, 9),
                    Digest::ZERO,
                    &[Record::Reading { id, query: Box::new(query), reading }],
                );
                Some(BrokerMessage::Extracts(vec![commit.extract(&[0])]))
            }
            _ => None,
        };
        let config = Config { brokers: vec![broker], ..Config::default() };
        let (mut core, now) = (Core::new(genesis.clone(), config, [1; 32]), Now::default());
        core.recall(&Roster::default(), Some(now.wall));
        let fetch = Fetch { group, height: 1, select: Select::Records(vec![0]) };
        core.fetch(now, fetch, Options::default()).unwrap();
        let mut out = Vec::new();
        core.poll(now, &mut out);
        while let Some(output) = out.pop() {
            let said: Vec<_> = match output {
                Output::Connect { peer, .. } => vec![
                    BrokerMessage::Welcome { network, peer, time: 0, ready: true },
                    BrokerMessage::Lineage(present.lineage().to_vec()),
                ],
                Output::Send { frame, .. } => codec::decode::<Vec<_>>(&frame)
                    .unwrap()
                    .into_iter()
                    .filter_map(answer)
                    .collect(),
                Output::Event(Event::Reply { result, .. }) => return Some(result.map(drop)),
                _ => continue,
            };
            core.handle_frame(now, broker, &codec::encode(&said));
            core.poll(now, &mut out);
        }
        None
    }

    #[test]
    fn history_by_retired_keys_counts_only_if_the_present_members_have_it() {
        assert_eq!([fetched(1, true), fetched(2, true)], [Some(Ok(())), None]);
    }

    #[test]
    fn history_that_nobody_can_vouch_for_is_neither_taken_nor_denied() {
        assert_eq!(fetched(1, false), None);
    }
}
