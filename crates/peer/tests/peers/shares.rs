//! A party to a fill is shown its own trades, and no account that it has not traded with (A8).

use crate::privacy::{account, fetch_as, reader};
use crate::*;
use harbourline_client::proof::{Finding, Kind, Question};
use harbourline_client::{Access, Event, Evidence, Facts, Fill, Misfit, Told, Trader, identified};
use harbourline_fuzz::Wire;
use harbourline_types::fixture::trader_key;
use harbourline_types::{
    ClientMessage, Disclosure, Feed, Fetch, FillCertificate, FillStage, Mention, Record, RecordRef,
    Select, SignedRequest, Step, StoredCommit, SweepLeg, Topic, Verifier, codec, io::SessionId,
};
use std::collections::BTreeMap;

const QUOTE: GroupId = GroupId(1);
const TAKER: u64 = 1;
const SMALL: u64 = 0;
const OTHER: u64 = 2;

/// With four groups, the panel has a quorum while one is away.
fn guarded() -> Net {
    Net::guarded(4, &[BROKER], BTreeMap::new())
}

fn names(bytes: &[u8], trader: u64) -> bool {
    bytes.windows(32).any(|some| some == account(trader).0)
}

pub fn history(net: &Net) -> Vec<(RecordRef, Record)> {
    let commits = net.disks.iter().step_by(4).flat_map(|disk| disk.history.values());
    let whole = commits.map(|it| codec::decode::<StoredCommit>(it).unwrap().into_whole());
    whole.flat_map(|commit| commit.decoded().collect::<Vec<_>>()).collect()
}

fn request_of(net: &Net, order: ActionId) -> std::sync::Arc<SignedRequest> {
    let admitted = history(net).into_iter().find_map(|(_, record)| match record {
        Record::Admitted(signed) if signed.request.identified().any(|it| it.0 == order) => {
            Some(signed)
        }
        _ => None,
    });
    admitted.expect("the order ran")
}

fn add(evidence: &mut Evidence, reply: Result<Reply, harbourline_client::Unserved>) {
    let found = match reply {
        Ok(Reply::Records(proven)) => vec![proven],
        Ok(Reply::Commits(found)) => found,
        Ok(Reply::Account(page)) => page.into_iter().map(|commit| commit.proven).collect(),
        _ => Vec::new(),
    };
    found.into_iter().for_each(|proven| evidence.add(proven));
}

/// All that `trader` can get of the commits with a fill's records: by its key, by its `order`'s
/// request, and by showing the fills that it has got.
fn all_served(net: &mut Net, trader: u64, order: ActionId) -> Evidence {
    let (mut commits, mut fetches) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (at, record) in history(net) {
        let fill = match &record {
            Record::Filled(filled) => filled.terms.fill,
            other => match other.step() {
                Some((fill, _)) => fill,
                None => continue,
            },
        };
        commits.entry((at.group, at.height)).or_default().push(at.index);
        let select = Select::Mentions { mention: Mention::Fill(fill), seat: None };
        let fetch = Fetch { group: at.group, height: 1, select };
        fetches.extend(Some(fetch).filter(|it| !fetches.contains(it)));
    }
    for ((group, height), indices) in commits {
        let own = Select::Account { account: account(trader), commits: 1 };
        fetches.extend([Select::Among(indices), own].map(|select| Fetch { group, height, select }));
    }
    let select = Select::Mentions { mention: Mention::Order(order), seat: None };
    fetches.push(Fetch { group: order.group, height: 1, select });
    let mut access = Access { request: Some(request_of(net, order)), ..reader(trader, trader) };
    let mut evidence = Evidence::default();
    for _ in 0..2 {
        fetches.iter().for_each(|it| add(&mut evidence, fetch_as(net, &access, it.clone())));
        access.records = evidence.cut(&fills_in(&evidence));
    }
    evidence
}

fn fills_in(evidence: &Evidence) -> Vec<RecordRef> {
    let records = evidence.extracts().iter().flat_map(|proven| proven.records());
    let fills = records.filter(|(_, it)| matches!(it, Record::Filled(_))).map(|(at, _)| *at);
    Vec::from_iter(fills.collect::<std::collections::BTreeSet<_>>())
}

/// Checks that `trader` gets nothing of the `stranger`, and a certificate for each of its fills'
/// records, with the ids that the trades have in the whole.
#[track_caller]
fn keeps_apart(net: &mut Net, (trader, order): (u64, ActionId), stranger: u64) -> Evidence {
    let evidence = all_served(net, trader, order);
    for proven in evidence.extracts() {
        let is_shown = names(&codec::encode(proven.extract()), stranger);
        assert!(!is_shown, "a maker is shown another maker: {:?}", proven.records());
    }
    let (fills, all) = (fills_in(&evidence), history(net));
    assert!(fills.len() >= 2);
    for at in fills {
        let fill = Fill::assemble(&net.genesis, at, &evidence).expect("it has a certificate");
        let saved: FillCertificate = codec::decode(&codec::encode(&fill.certificate())).unwrap();
        saved.verify(&mut Verifier::new(net.genesis.clone())).unwrap();
        let is_its_whole = |(_, it): &(_, Record)| match it {
            Record::Filled(whole) if whole.share.is_none() => {
                identified(&saved.terms).all(|own| identified(&whole.terms).any(|it| it == own))
            }
            _ => false,
        };
        assert!(all.iter().any(is_its_whole));
    }
    evidence
}

fn cut_between_the_two(net: &mut Net, is_cut: bool) {
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::Peers { from, to } if from.group().0 + to.group().0 == 1 && is_cut => Vec::new(),
        _ => vec![frame],
    });
}

/// The small maker is second, so its trade's id is not the first.
fn two_makers(net: &mut Net) -> ActionId {
    rest(net, OTHER, Side::Sell, 10, 5);
    rest(net, SMALL, Side::Sell, 11, 1)
}

fn buy_both(net: &mut Net) -> Answer {
    let (answer, _) = act(net, TAKER, order(limit(0, Side::Buy, 11, 6), TimeInForce::Ioc));
    net.run(300);
    answer
}

/// A session of the small maker's own, at the taker's broker, that follows its account.
fn follow(net: &mut Net) -> SessionId {
    let (session, trader) = (net.connect(BROKER), Trader::new(trader_key(SMALL)));
    let pass = trader.pass(net.genesis.id(), (BROKER, net.now().wall + 60_000), Tag([1; 16]));
    for group in [BASE, QUOTE] {
        let topic = Topic { group, feed: Feed::Account(account(SMALL)) };
        let id = ActionId { admit_by: net.now().wall + 5_000, group, tag: Tag([9; 16]) };
        let read = Read { id, query: Query::Balances(vec![account(SMALL)]) };
        let read = ClientMessage::ReadAs { read, pass: Some(pass.clone().into()), follows: true };
        net.say(BROKER, session, &[ClientMessage::Subscribe(topic), read]);
    }
    net.run(200);
    net.heard.remove(&session);
    session
}

#[test]
fn a_maker_learns_nothing_of_the_other_makers_in_its_fill() {
    let mut net = guarded();
    let (offer, session) = (two_makers(&mut net), follow(&mut net));
    let answer = buy_both(&mut net);
    assert_eq!((answer.fills.len(), answer.trades().count()), (1, 2));
    let stream = codec::encode(&net.heard[&session]);
    assert!(names(&stream, TAKER) && !names(&stream, OTHER));
    let evidence = keeps_apart(&mut net, (SMALL, offer), OTHER);
    let question = Question { kind: Kind::Claims, order: offer, claimant: None };
    let (finding, _) = Finding::of(&net.genesis, question, &evidence).unwrap();
    assert_eq!((finding.holds, finding.trades[0].value.id.position), (true, 1));
}

#[test]
fn nor_in_a_sweep_of_three_groups() {
    let mut net = guarded();
    let offer = rest(&mut net, SMALL, Side::Sell, 10, 1);
    act(&mut net, OTHER, order(limit(2, Side::Buy, 10, 1), TimeInForce::Gtc));
    let legs = [limit(0, Side::Buy, 10, 1), limit(2, Side::Sell, 10, 1)];
    let legs = legs.map(|limit| SweepLeg { limit, offers: Vec::new() }).into();
    let (answer, _) = act(&mut net, TAKER, Action::Sweep { legs, fee: None });
    assert_eq!(answer.trades().count(), 2);
    net.run(500);
    let evidence = keeps_apart(&mut net, (SMALL, offer), OTHER);
    let is_certified = |at: &RecordRef| matches!(evidence.get(*at), Some(Record::Filled(it)) if it.stage == FillStage::Certified);
    assert!(fills_in(&evidence).iter().any(is_certified));
}

/// The offers rest while the two groups hear nothing of each other. The bid is the last, and takes.
#[test]
fn nor_in_a_match_in_which_both_claim() {
    let mut net = guarded();
    cut_between_the_two(&mut net, true);
    let offer = two_makers(&mut net);
    let bid = rest(&mut net, TAKER, Side::Buy, 12, 6);
    cut_between_the_two(&mut net, false);
    net.run(2_500);
    let evidence = keeps_apart(&mut net, (SMALL, offer), OTHER);
    let steps = evidence.extracts().iter().flat_map(|proven| proven.records());
    assert!(steps.filter(|(_, it)| matches!(it, Record::SharedStep(_))).count() >= 2);
    let question = Question { kind: Kind::Claims, order: offer, claimant: None };
    assert!(Finding::of(&net.genesis, question, &evidence).unwrap().0.holds);

    let late = net.events.iter().filter_map(|(_, event)| match event {
        Event::LateFill { id, fill, .. } => Some((*id, fill.certificate())),
        _ => None,
    });
    let [(id, late)] = &late.collect::<Vec<_>>()[..] else {
        panic!("only the taker is told, and once")
    };
    assert_eq!(*id, bid);
    late.verify(&mut Verifier::new(net.genesis.clone())).unwrap();
}

/// A panel's certificate holds the pledges, and those name every maker.
#[test]
fn nor_in_a_fill_that_the_panel_decides() {
    let mut net = guarded();
    let offer = two_makers(&mut net);
    let buy = order(limit(0, Side::Buy, 11, 6), TimeInForce::Ioc);
    net.submit(TAKER, buy, Options::default());
    let has = |net: &Net, group, wanted: fn(&Step) -> bool| {
        let steps = history(net).into_iter().filter(|(at, _)| at.group == group);
        steps.into_iter().any(|(_, it)| it.step().is_some_and(|(_, step)| wanted(step)))
    };
    assert!(net.run_until(500, |net| has(net, BASE, |step| matches!(step, Step::Granted(_)))));
    // The home is away until the maker's group, which is Ready, has the panel's decision.
    net.silent.extend((4..8).map(PeerId));
    net.run(6_000);
    assert!(has(&net, BASE, |step| matches!(step, Step::Decided(it) if it.terms.is_some())));
    net.silent.clear();
    net.run(4_000);
    keeps_apart(&mut net, (SMALL, offer), OTHER);
}

#[test]
fn a_share_opens_only_its_own_trades_in_the_other_group() {
    let mut net = guarded();
    let offer = two_makers(&mut net);
    let fill = buy_both(&mut net).fills[0].terms.fill;
    let own = all_served(&mut net, SMALL, offer);
    let share = fills_in(&own).into_iter().find(|at| at.group == BASE).unwrap();
    let select = Select::Mentions { mention: Mention::Fill(fill), seat: None };
    let fetch = Fetch { group: QUOTE, height: 1, select };
    assert!(fetch_as(&mut net, &Access::default(), fetch.clone()).is_err());

    let (mut evidence, records) = (Evidence::default(), own.cut(&[share]));
    add(&mut evidence, fetch_as(&mut net, &Access { records, ..Access::default() }, fetch));
    let [twin] = fills_in(&evidence)[..] else { panic!() };
    assert_eq!(evidence.get(twin).and_then(Record::share).unwrap().owner, account(SMALL));
    assert!(Fill::assemble(&net.genesis, twin, &evidence).is_none());
}

/// An order that may rest need not list all that it filled, so the sizes alone would not tell.
#[test]
fn a_share_cannot_pass_for_the_fill_in_an_answer() {
    let mut net = guarded();
    let offer = two_makers(&mut net);
    net.run(300);
    let (answer, _) = act(&mut net, TAKER, order(limit(0, Side::Buy, 11, 6), TimeInForce::Gtc));
    net.run(300);
    let own = all_served(&mut net, SMALL, offer);
    let share = Fill::assemble(&net.genesis, fills_in(&own)[0], &own).unwrap();
    let with = |fill: &Fill| {
        let (at, record, time) = (answer.at, &answer.record, answer.time);
        let told = Told { at, record, time, fills: vec![&fill.terms], effects: None };
        Facts::of(&net.genesis, &told, None).err()
    };
    assert_eq!([&answer.fills[0], &share].map(with), [None, Some(Misfit::MissingFill)]);
}

#[test]
fn there_are_no_shares_of_one_makers_fill_or_where_accounts_are_public() {
    let has_shares = |net: &Net| history(net).iter().any(|(_, it)| it.share().is_some());
    let mut net = guarded();
    rest(&mut net, SMALL, Side::Sell, 10, 5);
    rest(&mut net, SMALL, Side::Sell, 11, 1);
    assert_eq!((buy_both(&mut net).trades().count(), has_shares(&net)), (2, false));

    let public = |peer| (PeerId(peer), Disclosure { is_public: true, auditors: Vec::new() });
    for mut net in [network(), Net::guarded(3, &[BROKER], (0..8).map(public).collect())] {
        net.run(500);
        two_makers(&mut net);
        let session = follow(&mut net);
        assert_eq!((buy_both(&mut net).trades().count(), has_shares(&net)), (2, false));
        assert!(names(&codec::encode(&net.heard[&session]), TAKER));
    }
}
