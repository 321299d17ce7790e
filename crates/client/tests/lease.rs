//! T3: a client reads answers only while over half of the groups have lately said who the members are.

use harbourline_client::{Config, Core, Event, Options, Output, Trader};
use harbourline_types::fixture::{self, Succession};
use harbourline_types::io::Now;
use harbourline_types::*;
use std::sync::Arc;

const GROUPS: u16 = 60;
const ASKED: GroupId = GroupId(0);
const BROKER: PeerId = PeerId(4);
const MINUTE: Millis = 60_000;

/// A client with one broker, which answers at once with each group's first keys.
struct Stage {
    genesis: Arc<Genesis>,
    core: Core,
    now: Now,
    /// The groups below this number can be reached.
    reach: u16,
    /// The handovers that the last of those has pinned.
    pinned: Vec<Vec<Handover>>,
    questions: usize,
    /// What has come with no seal.
    plain: Vec<Action>,
}

impl Stage {
    fn new(reach: u16) -> Stage {
        let genesis = fixture::small_network(GROUPS, 1, 1).0;
        let config = Config { brokers: vec![BROKER], ..Config::default() };
        let core = Core::new(genesis.clone(), config, [1; 32]);
        let now = Now { monotonic: 0, wall: 1_000_000 * MINUTE };
        Stage { genesis, core, now, reach, pinned: Vec::new(), questions: 0, plain: Vec::new() }
    }

    fn answer(&mut self, message: ClientMessage) -> Option<BrokerMessage> {
        if let ClientMessage::Submit(signed) = &message {
            self.plain.extend(signed.request.actions.iter().map(|it| it.1.clone()));
        }
        let ClientMessage::Read(Read { id, query }) = message else { return None };
        let reading = match &query {
            Query::Handovers(known) => {
                self.questions += 1;
                let is_news = |it: &&Vec<_>| !known.contains(&lineage_digest(it));
                let told = self.pinned.iter().filter(|_| id.group.0 + 1 == self.reach);
                Reading::Handovers(told.filter(is_news).cloned().collect())
            }
            _ => Reading::Locks(None),
        };
        let records = [Record::Reading { id, query: Box::new(query), reading }];
        let place = (id.group, 1, self.now.wall);
        let extract = fixture::certify(&self.genesis, place, Digest::ZERO, &records).extract(&[0]);
        (id.group.0 < self.reach).then(|| BrokerMessage::Extracts(vec![extract]))
    }

    /// Runs until nothing more happens at this moment, and says whether a caller got a reading.
    fn settle(&mut self) -> bool {
        let (mut out, mut is_read, network) = (Vec::new(), false, *self.genesis.id());
        self.core.poll(self.now, &mut out);
        while let Some(output) = out.pop() {
            let said: Vec<_> = match output {
                Output::Connect { peer, .. } => {
                    vec![BrokerMessage::Welcome { network, peer, time: self.now.wall, ready: true }]
                }
                Output::Send { frame, .. } => {
                    let messages = codec::decode::<Vec<_>>(&frame).unwrap();
                    messages.into_iter().filter_map(|it| self.answer(it)).collect()
                }
                Output::Event(Event::Reply { result, .. }) => {
                    is_read |= result.is_ok();
                    continue;
                }
                _ => continue,
            };
            self.core.handle_frame(self.now, BROKER, &codec::encode(&said));
            self.core.poll(self.now, &mut out);
        }
        is_read
    }

    fn pass(&mut self, ms: Millis) {
        self.now = Now { monotonic: self.now.monotonic + 1000 * ms, wall: self.now.wall + ms };
    }

    /// How long a read takes to be believed, if that is within 5 s.
    fn read(&mut self) -> Option<Millis> {
        let ticket = self.core.read(self.now, ASKED, Query::Locks, Options::default()).unwrap();
        let wait = (0..5_000).step_by(100).find(|_| {
            let is_read = self.settle();
            self.pass(100);
            is_read
        });
        self.core.forget(ticket);
        wait
    }
}

#[test]
fn half_of_the_groups_cannot_confirm_a_roster_since_they_may_all_have_missed_two_handovers() {
    let mut stage = Stage::new(GROUPS / 2);
    assert_eq!(stage.read(), None);
    assert!(stage.core.lacks_witnesses());
    stage.reach += 1;
    assert!(stage.read().is_some());
}

#[test]
fn one_group_that_has_pinned_a_handover_outweighs_all_the_others() {
    let mut stage = Stage::new(GROUPS / 2 + 1);
    let mut real = Succession::new(&stage.genesis, ASKED);
    (0..2).for_each(|seat| real.replace(Seat(seat), 1));
    stage.pinned = vec![real.lineage().to_vec()];
    assert_eq!(stage.read(), None);
    assert_eq!(stage.core.roster().epoch(ASKED), 2);
}

/// The one group in reach that had pinned the handovers has made two itself, and its retired keys answer for
/// it. So the client gets the same bytes as if there had been none (journal/251-a-lease-on-the-roster.md).
#[test]
#[should_panic(expected = "it believes retired keys")]
fn known_issue_retired_keys_of_two_groups_deceive_a_new_client_in_a_partition() {
    let mut stage = Stage::new(GROUPS / 2 + 1);
    let mut real = Succession::new(&stage.genesis, ASKED);
    (0..2).for_each(|seat| real.replace(Seat(seat), 1));
    let is_believed = stage.read().is_some();
    let knows_members = stage.core.roster().lineage(ASKED) == real.lineage();
    assert!(knows_members || !is_believed, "it believes retired keys");
}

#[test]
fn a_stored_roster_counts_alone_only_while_its_lease_runs() {
    let believes = |minutes_ago: i64| {
        let mut stage = Stage::new(2);
        let at = stage.now.wall.checked_add_signed(-minutes_ago * MINUTE as i64);
        stage.core.recall(&Roster::default(), at);
        stage.read()
    };
    assert_eq!([12, 14, 23 * 60, -1].map(believes), [Some(0), None, None, None]);
}

#[test]
fn a_client_that_is_cut_off_stops_believing_before_the_gap_ends_though_its_clock_is_set_back() {
    let mut stage = Stage::new(GROUPS);
    assert!(stage.read().is_some());
    stage.reach = 2;
    stage.pass(12 * MINUTE);
    assert_eq!(stage.read(), Some(0));
    stage.pass(2 * MINUTE);
    stage.now.wall -= 10 * MINUTE;
    assert_eq!(stage.read(), None);
}

#[test]
fn a_client_at_work_never_waits_and_asks_under_ten_questions_a_minute() {
    let mut stage = Stage::new(GROUPS);
    assert!(stage.read().is_some());
    for _ in 0..120 {
        stage.pass(MINUTE / 2);
        assert_eq!(stage.read(), Some(0));
    }
    assert!((60 * 7..60 * 10).contains(&stage.questions), "{}", stage.questions);
}

#[test]
fn with_no_lease_a_cancel_that_was_to_be_sealed_goes_plain_and_leaves_its_batch_behind() {
    let (mut stage, trader) = (Stage::new(2), Trader::new(fixture::trader_key(0)));
    let market = stage.genesis.founding_markets().next().unwrap();
    let limit = Limit { market, side: Side::Sell, price: 1, lots: 1 };
    let offer = Action::Place(Order::new(limit, TimeInForce::PostOnly));
    let order = ActionId::new(stage.genesis.pair(market).base, 1, &trader.account(), 1);
    for action in [offer.clone(), Action::Cancel { order }, offer] {
        let options = Options { seal: true, ..Options::default() };
        stage.core.submit(stage.now, &trader, action, options).unwrap();
    }
    stage.read();
    stage.plain.dedup();
    assert_eq!(stage.plain, [Action::Cancel { order }]);
}
