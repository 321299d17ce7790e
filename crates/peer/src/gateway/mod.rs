//! The gateway's role: it joins its group to a third of the others. It passes on its own group's
//! brokers' inputs, and sends its group's streams.

mod reach;
mod stream_sender;

use crate::admission::words::MAX_WORD_BYTES;
use crate::context::Context;
use crate::member::Member;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::Routing;
use crate::routing::pairing::{SPARE, route_after, usual_seat};
use crate::shared::Shared;
use crate::wire::PeerMessage;
use harbourline_types::{
    ActionId, Envelope, Extract, GroupId, Height, Input, PeerId, Record, Records, Seat, Word,
};
use reach::Reach;
use std::collections::BTreeMap;
use std::sync::Arc;
use stream_sender::StreamSender;

pub struct Gateway {
    /// The height of the last extract that each counterpart has sent here.
    heard: BTreeMap<GroupId, Height>,
    pub streams: StreamSender,
    pub reach: Reach,
}

/// How much of `group`'s stream the signer of `extract` has applied.
fn acknowledged(extract: &Extract, group: GroupId) -> u64 {
    let last = extract.records.last().and_then(|(_, record)| Envelope::numbers_in(record));
    last.filter(|(to, ..)| *to == group).map_or(0, |(.., ack)| ack)
}

/// What a commit of the group `ours` says to others, each with its index.
fn sent(ours: GroupId, records: &Records) -> impl Iterator<Item = (u32, &Envelope)> {
    records.indexed().filter_map(move |(index, record)| match record {
        Record::Sent(envelope) if envelope.to != ours => Some((index, envelope)),
        _ => None,
    })
}

impl Gateway {
    pub fn new(cx: &Context) -> Gateway {
        Gateway {
            heard: Default::default(),
            reach: Reach::default(),
            streams: StreamSender::new(cx.id, cx.tuning.links.least_patience_us),
        }
    }

    /// Passes a broker's input on to this peer's counterpart in `group`.
    pub fn pass_on(
        &self,
        cx: &mut Context,
        shared: &mut Shared,
        (broker, group): (PeerId, GroupId),
        input: Input,
        urgent: bool,
    ) {
        shared.watch(cx.now.monotonic, Asker::Peer(broker), &input);
        shared.forward(cx, shared.routing.health.counterpart(cx.id, group), input, urgent);
    }

    /// Passes a `refusal` by another group's member back to the brokers that wait for `first`.
    pub fn pass_back(
        &self,
        cx: &mut Context,
        routing: &Routing,
        by: PeerId,
        first: &ActionId,
        refusal: &PeerMessage,
    ) {
        for asker in routing.watches.of_any(first) {
            if let Asker::Peer(broker) = asker
                && cx.is_mate(broker)
                && !cx.is_mate(by)
            {
                cx.send(broker, Priority::Lazy, refusal);
            }
        }
    }

    pub fn note_arrival(&mut self, extract: &Extract) {
        self.heard.insert(extract.header.header.group, extract.header.header.height);
    }

    /// Notes that `author` has ordered another group's stream `extract`.
    pub fn ordered(
        &mut self,
        cx: &Context,
        routing: &mut Routing,
        author: Seat,
        extract: &Extract,
    ) {
        let (now, from) = (cx.now.monotonic, extract.header.header.group);
        // A word's author is of the other group.
        let out = routing.health.out(cx.group()).or(routing.health.out(from));
        let author = out.filter(|_| author == SPARE).unwrap_or(author);
        self.streams.ordered(
            now,
            (from, author),
            acknowledged(extract, cx.group()),
            &routing.health,
        );
        // A claim comes by the second route too, so that alone says nothing of the first.
        if self.streams.was_passed_over(now, from, author, &routing.health)
            && self.heard.get(&from).is_none_or(|last| *last < extract.header.header.height)
        {
            routing.detector.suspect(now, routing.health.counterpart(cx.id, from));
        }
    }

    /// Sends this member's word to the nearest working member of the group `to` (R7).
    pub fn send_word(
        &mut self,
        cx: &mut Context,
        (member, routing): (&Member, &mut Routing),
        to: GroupId,
        mut word: Box<Word>,
    ) {
        let now = cx.now.monotonic;
        let are_founders = [cx.group(), to].iter().all(|it| cx.genesis.is_founder(*it));
        let out = routing.health.out(cx.group());
        if !member.has_news(now)
            || out == Some(cx.id.seat())
            || !are_founders
            || self.streams.is_late(now, to, member.replica.span())
        {
            return;
        }
        let seat = routing.seat_for_words(now, to);
        // A member that has lost its slot is too late with its word, as a rule, even before it is out.
        let (pair, usual) = ((cx.group(), to), usual_seat(cx.group(), to));
        let stands_in = out.is_none()
            && member.replica.demoted() == Some(usual)
            && route_after(pair, usual, 1) == cx.id.seat();
        let brings_records = (stands_in || self.streams.carries(now, to, &routing.health))
            && word.bytes() <= MAX_WORD_BYTES;
        word.body.take_if(|_| !brings_records);
        // What spoils words one way most likely spoils them both ways.
        if member.replica.trusts_words(to, now) {
            self.streams.gave_word(to, word.header.height);
        }
        cx.send(PeerId::new(to, seat), Priority::Now, &PeerMessage::Input(Input::Word(word)));
    }

    /// Sends what a commit of this group says to others.
    pub fn certified(
        &mut self,
        cx: &mut Context,
        routing: &Routing,
        source: &Arc<Source>,
        records: &Records,
    ) {
        let (now, envelopes) = (cx.now.monotonic, sent(cx.group(), records));
        self.streams.certified(now, source, envelopes, &routing.health, &mut cx.outbox.links);
    }

    /// Handles the news that `counterpart` has become the backup sender of its group's stream.
    pub fn backing_up(&mut self, cx: &mut Context, routing: &Routing, counterpart: PeerId) {
        let (now, health) = (cx.now.monotonic, &routing.health);
        if cx.is_mate(counterpart) {
            cx.counters.malformed += 1;
        } else if counterpart == health.counterpart(cx.id, counterpart.group()) {
            self.streams.follow(now, counterpart, health, &mut cx.outbox.links);
        }
    }
}
