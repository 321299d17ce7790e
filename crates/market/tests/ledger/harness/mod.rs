//! Runs each group as one ledger, on a made-up clock and a seeded network.

mod player;
mod upgrades;

use harbourline_market::Exchange;
use harbourline_market::rows::{self, Row};
pub use player::Player;

use foldhash::HashMap;
use harbourline_market::{Origin, bounds::Room};
use harbourline_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// As a peer has.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const START: Millis = 1_700_000_000_000;

#[derive(Clone, Copy)]
pub struct Conditions {
    /// A group with something to do commits this often.
    pub commit_ms: Millis,
    /// A group with no input commits for its timers only this often, as an idle peer is late for them.
    pub idle_ms: Millis,
    /// The least and the most time that an input travels.
    pub delay_ms: (Millis, Millis),
    /// The chance that an input arrives once more, up to a second later.
    pub repeats: f64,
    /// The chance that a group's message is lost.
    pub losses: f64,
    /// The chance, after a commit, that the ledger gets a new twin from its snapshot.
    pub restores: f64,
    /// How many seats share the requests, by their brokers.
    pub seats: u16,
    /// Whether every commit is signed and kept.
    pub history: bool,
}

impl Conditions {
    pub const CALM: Conditions = Conditions {
        commit_ms: 1,
        idle_ms: 1,
        delay_ms: (5, 5),
        repeats: 0.0,
        losses: 0.0,
        restores: 0.0,
        seats: 1,
        history: true,
    };
}

pub struct Group {
    pub origin: Origin,
    pub exchange: Exchange,

    /// How far its clock is ahead.
    pub ahead: Millis,
    room: Room,
    /// Restored from a snapshot. It must give the same records and snapshots ever after.
    twin: Option<Exchange>,
    inbox: Vec<(Seat, Input)>,
    pub height: Height,
    /// Of its last commit.
    pub citation: Citation,
    pub history: Vec<StoredCommit>,
    pub records: Vec<(RecordRef, Record)>,
    /// The processor time that each commit took to apply.
    pub applied: Vec<Duration>,
    pub actions: u64,
    /// Its last height before it upgraded, and how many fills were then undecided.
    pub upgraded_at: Option<Height>,
    /// Whether it exports only what format 5 did.
    pub is_of_format_5: bool,
    pub carried: u64,
}

pub struct Net {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
    pub groups: Vec<Group>,
    pub now: Millis,
    pub conditions: Conditions,
    /// Groups that neither hear nor reach any other.
    pub cut: BTreeSet<GroupId>,
    /// Groups that hear no other.
    pub deaf: BTreeSet<GroupId>,
    /// Pairs of groups, the lower first, that do not hear each other.
    pub apart: BTreeSet<(GroupId, GroupId)>,
    /// Groups that make no commit. What is sent to them waits.
    pub paused: BTreeSet<GroupId>,
    /// Changes each record before it is signed.
    pub tamper: fn(&mut Record),
    pub rng: ChaCha8Rng,
    /// The first answer to each action, with its time.
    pub answers: HashMap<ActionId, (Millis, Record)>,

    /// Trades settled, and messages sent between groups.
    pub trades: u64,
    pub messages: u64,
    /// How many signed extracts have carried those messages.
    pub extracts: u64,
    /// Opens sent.
    pub claims: u64,
    /// Each order's claims of its own.
    pub claims_of: HashMap<ActionId, BTreeSet<FillId>>,
    transit: BTreeMap<Millis, Vec<(GroupId, Input)>>,
}

impl Net {
    pub fn new(network: (Arc<Genesis>, Arc<Opening>), conditions: Conditions, seed: u64) -> Net {
        let (genesis, opening) = network;
        let group = |group| {
            let origin = Origin { genesis: genesis.clone(), opening: opening.clone(), group };
            let (exchange, twin) = (Exchange::new(&origin), None);
            let (height, history, records, applied, actions) = Default::default();
            let inbox = Vec::new();
            Group {
                ahead: 0,
                upgraded_at: None,
                is_of_format_5: false,
                citation: Citation::default(),
                carried: 0,
                room: Room::STANDARD,
                origin,
                exchange,
                twin,
                inbox,
                height,
                history,
                records,
                applied,
                actions,
            }
        };
        let mut net = Net {
            groups: genesis.groups().map(group).collect(),
            now: START,
            cut: BTreeSet::new(),
            deaf: BTreeSet::new(),
            apart: BTreeSet::new(),
            paused: BTreeSet::new(),
            tamper: |_| (),
            rng: ChaCha8Rng::seed_from_u64(seed),
            answers: HashMap::default(),

            trades: 0,
            messages: 0,
            extracts: 0,
            claims: 0,
            claims_of: HashMap::default(),
            transit: BTreeMap::new(),
            genesis,
            opening,
            conditions,
        };
        if net.genesis.founders().count() > 3 {
            net.ask_for_first_leases();
        }
        net
    }

    /// T8. This comes before a test's time and chances begin.
    fn ask_for_first_leases(&mut self) {
        let (conditions, rng) = (self.conditions, self.rng.clone());
        self.conditions = Conditions { history: conditions.history, ..Conditions::CALM };
        for _ in ["question", "answer", "count", "next timer"] {
            self.genesis.founders().for_each(|id| self.commit(id));
            for (to, input) in std::mem::take(&mut self.transit).into_values().flatten() {
                self.order_last(to, input);
            }
        }
        self.groups.iter_mut().for_each(|group| group.inbox.clear());
        (self.conditions, self.rng, self.messages, self.extracts) = (conditions, rng, 0, 0);
    }

    pub fn send(&mut self, to: GroupId, input: Input) {
        let (least, most) = self.conditions.delay_ms;
        let arrival = self.now + self.rng.random_range(least..=most);
        if self.rng.random_bool(self.conditions.repeats) {
            let again = arrival + self.rng.random_range(0..1000);
            self.transit.entry(again).or_default().push((to, input.clone()));
        }
        self.transit.entry(arrival).or_default().push((to, input));
    }

    /// Puts a block of `seat` first in the group's next commit.
    pub fn order_block(&mut self, to: GroupId, seat: Seat, block: Vec<Input>) {
        self.groups[to.index()].inbox.splice(..0, block.into_iter().map(|input| (seat, input)));
    }

    /// Puts an input last in the group's next commit.
    pub fn order_last(&mut self, to: GroupId, input: Input) {
        self.groups[to.index()].inbox.push((Seat(0), input));
    }

    pub fn set_room(&mut self, room: Room) {
        for group in &mut self.groups {
            group.room = room;
            group.exchange.set_room(room);
        }
    }

    pub fn run_for(&mut self, duration: Millis) {
        self.run_until(self.now + duration);
    }

    pub fn run_until(&mut self, end: Millis) {
        while self.now < end {
            self.now += 1;
            for (to, input) in self.transit.remove(&self.now).unwrap_or_default() {
                let seat = match &input {
                    Input::Request { broker, .. } => broker.0 % self.conditions.seats,
                    _ => 0,
                };
                self.groups[to.index()].inbox.push((Seat(seat as u8), input));
            }
            for id in self.genesis.groups() {
                let group = &self.groups[id.index()];
                let is_due =
                    || group.exchange.next_timer().is_some_and(|due| due <= self.now + group.ahead);
                let Conditions { commit_ms, idle_ms, .. } = self.conditions;
                let has_turn = |gap| (self.now + u64::from(id.0)).is_multiple_of(gap);
                let is_busy = !group.inbox.is_empty();
                let runs = has_turn(commit_ms) && !self.paused.contains(&id);
                if runs && (is_busy || has_turn(idle_ms) && is_due()) {
                    self.commit(id);
                }
            }
        }
    }

    fn commit(&mut self, id: GroupId) {
        let restore = self.rng.random_bool(self.conditions.restores);
        let group = &mut self.groups[id.index()];
        let mut records = group.apply(self.now + group.ahead);
        records.iter_mut().for_each(self.tamper);
        if restore {
            group.renew_twin();
        }
        if !records.is_empty() {
            group.height += 1;
            self.deliver(id, &records);
            self.groups[id.index()].note_header(self.now);
            self.observe(id, records);
        }
        self.groups[id.index()].upgrade_if_ended();
    }

    /// Signs a commit, and sends each other group its messages.
    fn deliver(&mut self, id: GroupId, records: &[Record]) {
        let mut streams = BTreeMap::<GroupId, Vec<u32>>::new();
        for (index, record) in (0..).zip(records) {
            if let Record::Sent(envelope) = record {
                streams.entry(envelope.to).or_default().push(index);
            }
        }
        if streams.is_empty() && !self.conditions.history {
            return;
        }
        let group = &mut self.groups[id.index()];
        let previous =
            group.history.last().map(|last| last.header.header.digest(self.genesis.id()));
        let place = (id, group.height, self.now + group.ahead);
        let commit =
            fixture::certify(&self.genesis, place, previous.unwrap_or(Digest::ZERO), records);
        group.history.extend(self.conditions.history.then(|| commit.stored.clone()));
        self.extracts += streams.len() as u64;
        for (to, indices) in streams {
            let is_cut = self.cut.contains(&id)
                || self.cut.contains(&to)
                || self.deaf.contains(&to)
                || self.apart.contains(&(id.min(to), id.max(to)));
            if to != id && !is_cut && !self.rng.random_bool(self.conditions.losses) {
                self.send(to, Input::Stream(commit.extract(&indices)));
            }
        }
    }

    fn observe(&mut self, id: GroupId, records: Vec<Record>) {
        let group = &mut self.groups[id.index()];
        for (index, record) in (0..).zip(records) {
            match &record {
                Record::Sent(envelope) => {
                    self.messages += 1;
                    if let Message::Fill(fill, Step::Open(open)) = &envelope.message {
                        let own = self.claims_of.entry(open.legs[0].claimant.order).or_default();
                        own.extend((open.kind != FillKind::Match).then_some(*fill));
                        self.claims += 1;
                    }
                }
                Record::Filled(filled) if filled.stage != FillStage::Certified => {
                    let is_base = |trade: &&Trade| self.genesis.pair(trade.market).base == id;
                    self.trades += filled.terms.trades.iter().filter(is_base).count() as u64;
                }
                _ => {}
            }
            if let Some(action) = record.subject().filter(|_| record.is_answer()) {
                let first =
                    self.answers.entry(action).or_insert_with(|| (self.now, record.clone()));
                let is_repeat =
                    matches!(record, Record::Skipped { .. }) || record.reading().is_some();
                let was_early = matches!(first.1, Record::Skipped { fate: Fate::NotYet, .. });
                assert!(is_repeat || was_early || first.1 == record, "{first:?}, then {record:?}");
            }
            if self.conditions.history {
                group.records.push((RecordRef { group: id, height: group.height, index }, record));
            }
        }
    }
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).expect("a thread's time is not negative")
}

impl Group {
    #[inline(never)]
    fn apply(&mut self, now: Millis) -> Vec<Record> {
        let inputs = std::mem::take(&mut self.inbox);
        let run = |exchange: &mut Exchange| {
            let mut output = Output::new(self.origin.group, self.height + 1, now);
            exchange.apply(inputs.iter().map(|(seat, input)| (*seat, input)), &mut output);
            output.into_records()
        };
        let began = processor_time();
        let records = run(&mut self.exchange);
        self.applied.push(processor_time() - began);
        if let Some(twin) = &mut self.twin {
            assert_eq!(run(twin), records, "a restored ledger gave other records");
            assert_eq!(twin.next_timer(), self.exchange.next_timer());
        }
        for (_, input) in &inputs {
            if let Input::Request { request, .. } = input {
                self.actions += request.request.actions.len() as u64;
            }
        }
        records
    }

    /// With no history most commits get no header, so their time stands in for it.
    fn note_header(&mut self, now: Millis) {
        let header = self.history.last().map(|last| last.header.header);
        let digest =
            header.map_or(Digest::of_value(&now), |it| it.digest(self.origin.genesis.id()));
        self.citation = Citation { height: self.height, mark: digest.into() };
        [&mut self.exchange]
            .into_iter()
            .chain(&mut self.twin)
            .for_each(|it| it.note_header(digest));
    }

    /// Goes on from its own rows, after `edit`, as after an upgrade.
    pub fn import(&mut self, mut edit: impl FnMut(Row) -> Row) {
        self.import_some(|row| Some(edit(row)));
    }

    pub fn import_some(&mut self, edit: impl FnMut(Row) -> Option<Row>) {
        let rows = self.exchange.rows_to_export().filter_map(edit);
        let bytes = rows.fold(rows::MAGIC.to_vec(), |bytes, row| codec::encode_onto(&row, bytes));
        self.exchange = Exchange::restore(&self.origin, &[bytes.into()]).expect("rows import");
        self.twin = None;
    }

    pub fn renew_twin(&mut self) {
        self.exchange.assert_sound();
        let chunks: Vec<_> = self.exchange.snapshot().collect();
        if let Some(twin) = &self.twin {
            assert!(twin.snapshot().eq(chunks.iter().cloned()), "a restored ledger has drifted");
        }
        let twin = Exchange::restore(&self.origin, &chunks).expect("a snapshot restores");
        self.twin.insert(twin).set_room(self.room);
    }
}
