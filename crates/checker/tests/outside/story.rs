//! The record of one market's book, written by hand. It needs no peers, so each move is just as a test wants it.

use crate::forgery::Forgery;
use harbourline_checker::entries::*;
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Call, Event, Link, Reply};
use harbourline_checker::request::Stamp;
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::*;

const START_MS: u64 = 1_000_000;

pub struct Story {
    genesis: Genesis,
    records: Vec<Certified>,
    /// What the clients and operators did.
    pub events: Vec<Event>,
    links: Vec<Link>,
    height: u64,
    time: u64,
    /// The messages so far of the keeper and of the sender.
    said: [u64; 2],
    numbers: u64,
}

/// Each order has its own number, and belongs to the trader of that number's tens.
pub fn id(order: u8) -> Id {
    Id { admit_by: 0, group: 0, tag: Bytes([order; 16]) }
}

pub fn placing(order: u8, side: Side, lots: u64, price: u64, tif: Tif) -> Placing {
    Placing {
        party: Party { order: id(order), owner: Bytes([order / 10; 32]) },
        signer: KeyMark([0; 10]),
        serial: Serial { session: 1, place: order.into() },
        limit: Limit { market: 0, side, price, lots },
        counted: 0,
        tif,
        expires_at: None,
        named: None,
        date: 0,
    }
}

pub fn place(order: Placing) -> Entry {
    Entry::Place { order, claim: None }
}

pub fn end(order: u8) -> Entry {
    Entry::End { market: 0, order: id(order) }
}

/// A buyer's, with one leg here and others elsewhere.
pub fn sweep(order: u8, lots: u64, price: u64, escrowed_at: u64) -> Entry {
    let Placing { party, signer, .. } = placing(order, Side::Buy, lots, price, Tif::Fok);
    Entry::Sweep(Sweeping {
        fill: FillId { home: 9, sequence: order.into() },
        market: 0,
        side: Side::Buy,
        party,
        signer,
        escrowed_at,
        legs: vec![SweepingLeg { position: 0, price, lots, named: Vec::new() }],
        is_alone: false,
        waits_ms: 1000,
        awaited_ms: 2250,
    })
}

/// So many lots of an order, at a price.
pub type Taken = (u8, u64, u64);

fn pick(&(maker, lots, price): &Taken) -> Pick {
    Pick { maker: id(maker), price, lots }
}

impl Story {
    pub fn new(delay_ms: u64) -> Self {
        let mut vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../../docs/protocol/vectors.json")).unwrap();
        let mut genesis: Genesis = serde_json::from_value(vectors["genesis"].take()).unwrap();
        genesis.cancel_delays.insert(genesis.markets[0].name.clone(), delay_ms);
        let (records, events, links) = Default::default();
        let mut story = Self {
            genesis,
            records,
            events,
            links,
            height: 0,
            time: START_MS,
            said: [0; 2],
            numbers: 0,
        };
        story.after(0);
        story
    }

    pub fn set_deadline(&mut self, ms: u64) {
        self.genesis.timings.fill_deadline_ms = ms;
    }

    pub fn cost(&self, limit: Limit) -> u64 {
        self.genesis.cost(limit) as u64
    }

    fn group(&self, side: Side) -> u16 {
        self.genesis.payer(0, side)
    }

    fn certify(&self, side: Side, record: Record) -> Certified {
        let at =
            Ref { group: self.group(side), height: self.height, index: self.records.len() as u32 };
        Certified { at, time: self.time, header: Bytes([0; 32]), record }
    }

    /// Both groups begin a commit, in which the keeper answers a read.
    pub fn after(&mut self, ms: u64) {
        (self.height, self.time) = (self.height + 1, self.time + ms);
        let (digest, previous) = (Bytes([0; 32]), Bytes([0; 32]));
        self.links.push(Link { height: self.height, time: self.time, digest, previous });
        let reading = Reading::Health { open_fills: 0, in_doubt: Vec::new(), resting_offers: 0 };
        let record = Record::Reading { id: id(0), query: Query::Health, reading };
        let reply = Reply::Answer(vec![self.certify(Side::Sell, record)]);
        let call = Call { broker: 0, sent_us: self.time * 1000, back_us: self.time * 1000, reply };
        let (group, nonce) = (self.group(Side::Sell), id(0).tag);
        self.events.push(Event::Read { group, nonce, query: Query::Health, call });
    }

    pub fn now(&self) -> u64 {
        self.time
    }

    /// The trader of that number signs an action for the group that pays for `side`, and posts it.
    pub fn sign(
        &mut self,
        (trader, session): (u8, u32),
        side: Side,
        signer: Option<Key>,
        action: Action,
    ) -> Id {
        self.numbers += 1;
        let (group, sent_us) = (self.group(side), self.time * 1000);
        let request = Request {
            is_old: false,
            owner: Bytes([trader; 32]),
            signer,
            group,
            admit_by: 0,
            actions: vec![(self.numbers, action)],
            stamp: Some(Stamp { time: self.time, session, sequence: self.numbers }),
            extras: Vec::new(),
            seen: vec![(group, self.height - 1)],
        };
        let id = action_id(&request);
        let call =
            Call { broker: 0, sent_us, back_us: sent_us, reply: Reply::Unknown(String::new()) };
        self.events.extend([Event::Signed(request), Event::Posted { id, early: false, call }]);
        id
    }

    /// That group writes these, and the client that has posted `id` gets them.
    pub fn answer(&mut self, side: Side, id: Id, records: Vec<Record>) {
        let first = self.records.len();
        records.into_iter().for_each(|record| self.records.push(self.certify(side, record)));
        let (records, sent_us) = (self.records[first..].to_vec(), self.time * 1000);
        let reply = Reply::Answer(records.clone());
        let call = Call { broker: 0, sent_us, back_us: sent_us + 1, reply };
        let history =
            Event::History { account: Bytes([self.numbers as u8; 32]), group: id.group, records };
        self.events.extend([Event::Posted { id, early: false, call }, history]);
    }

    pub fn make(&mut self, made: Move) {
        self.records.push(self.certify(Side::Sell, Record::Ran { market: 0, moves: vec![made] }));
    }

    /// The group that pays for `side` sends this, and acknowledges all that the other has sent.
    pub fn say(&mut self, side: Side, message: Message) {
        let own = usize::from(side == Side::Buy);
        self.said[own] += 1;
        let (to, sequence, ack) = (self.group(side.opposite()), self.said[own], self.said[1 - own]);
        self.records.push(self.certify(side, Record::Sent { to, sequence, ack, message }));
    }

    pub fn enter(&mut self, side: Side, entry: Entry) -> Ticket {
        self.numbers += 1;
        let ticket = Ticket { side, number: self.numbers };
        self.make(Move::Entered(ticket, entry));
        ticket
    }

    /// The keeper picks for `taker`, and gives the fill.
    pub fn bind(&mut self, taker: u8, taken: &[Taken]) -> FillId {
        self.numbers += 1;
        let fill = FillId { home: self.group(Side::Sell), sequence: self.numbers };
        let picks = Picks {
            market: 0,
            taker: id(taker),
            side: Side::Buy,
            picks: taken.iter().map(pick).collect(),
        };
        self.make(Move::Bound { picks: taken.len() as u16, fill: Ok(fill) });
        let replies = vec![Word::Picked(fill, picks)];
        self.say(
            Side::Sell,
            Message::Replies(Replies { replies, question: None, time: self.time }),
        );
        fill
    }

    /// An order comes and runs at once.
    pub fn run(&mut self, order: Placing, taken: &[Taken]) -> Option<FillId> {
        let ticket = self.enter(order.limit.side, place(order));
        self.make(Move::Released(ticket));
        (!taken.is_empty()).then(|| self.bind(order.party.order.tag.0[0], taken))
    }

    pub fn ask(&mut self, order: u8, lots: u64, price: u64) {
        self.run(placing(order, Side::Sell, lots, price, Tif::Gtc), &[]);
    }

    pub fn buy(&mut self, order: u8, lots: u64, price: u64, taken: &[Taken]) -> Option<FillId> {
        self.run(placing(order, Side::Buy, lots, price, Tif::Ioc), taken)
    }

    /// A sweep that has been entered picks these.
    pub fn tie(&mut self, ticket: Ticket, taken: &[Taken]) {
        self.make(Move::Released(ticket));
        self.make(Move::Swept {
            picks: taken.iter().map(|it| (0, pick(it))).collect(),
            own_offers: Vec::new(),
        });
    }

    pub fn asks_question(&mut self) {
        let replies = Replies { replies: Vec::new(), question: Some(1), time: self.time };
        self.say(Side::Sell, Message::Replies(replies));
    }

    /// The sender answers behind these entries.
    pub fn answers(&mut self, entries: Vec<Entry>) {
        self.say(Side::Buy, Message::Entries(Entries { first: 1, entries, heard: Some(1) }));
    }

    /// The keeper has that answer.
    pub fn hears(&mut self) {
        self.make(Move::Heard(1));
        self.say(Side::Sell, Message::Ack);
    }

    /// The breaches of one check, a line each.
    pub fn verdict(mut self, check: &str) -> String {
        self.after(10_000);
        let (group, links, newcomers) = (self.group(Side::Sell), self.links, Vec::new());
        self.events.push(Event::Chain { group, links, newcomers });
        let funder = Bytes([0; 32]);
        let start =
            Event::Start { genesis: self.genesis, accounts: Vec::new(), funder, alone: false };
        Forgery([vec![start, Event::Steps(self.records)], self.events].concat())
            .breaches(check)
            .join("\n")
    }
}
