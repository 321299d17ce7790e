//! The async client over TLS: calls, watches and statements.

mod mock;

use harbourline_client::statement::{self, StatementError};
use harbourline_client::{Error, Options, SavedCertificate, Start, Trader};
use harbourline_types::{TimeInForce::*, *};
use mock::*;
use std::sync::Arc;
use std::time::Duration;

fn trader() -> Trader {
    Trader::new(fixture::trader_key(0))
}

#[tokio::test]
async fn a_saved_certificate_verifies_and_an_altered_one_does_not() {
    let Served { client, .. } = Served::start(Manner::Forge).await;
    let answer = client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    assert_eq!(client.fate(answer.id).await.unwrap().answer.unwrap().at, answer.at);
    let genesis = client.genesis();
    let verify = |text: &str| SavedCertificate::from_json(text)?.verify(genesis);
    let text = SavedCertificate::of(genesis, &answer).to_json();
    assert_eq!(verify(&text).unwrap().fills, [answer.fills[0].terms.clone()]);
    for position in (text.find('[').unwrap()..text.len()).step_by(7) {
        let mut altered = text.clone();
        altered.replace_range(
            position..=position,
            if &text[position..=position] == "B" { "C" } else { "B" },
        );
        assert!(verify(&altered).is_err(), "byte {position}");
    }
}

#[tokio::test]
async fn a_late_fill_is_reported_and_history_gives_the_same_certificate() {
    let served = Served::start(Manner::Honest).await;
    served.brokers().ledger.late_fills = true;
    let (client, mut late_fills) = (&served.client, served.client.late_fills());
    let answer = client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap();
    let late = late_fills.recv().await.unwrap();
    assert_eq!(late.order, answer.id);

    let page = client.history(GroupId(1), trader().account(), None, 1).await.unwrap();
    let mut certificates = Vec::new();
    for (at, _) in page.commits[0].records() {
        certificates.extend(client.fill(*at).await.unwrap().map(|fill| fill.certificate()));
    }
    assert_eq!(certificates, [late.fill.certificate()]);
    certificates[0].verify(&mut Verifier::new(client.genesis().clone())).unwrap();
}

#[tokio::test]
async fn a_late_fill_that_no_broker_passes_on_is_reported_or_the_receiver_is_closed() {
    let served = Served::start(Manner::Stale).await;
    let (client, mut late_fills) = (&served.client, served.client.late_fills());
    let order = client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap().id;
    let taker = Party { order, owner: trader().account() };
    let mut fill_one_lot = async || {
        let at = served.brokers().ledger.fill(taker, Limit { lots: 1, ..LIMIT });
        let told = tokio::time::timeout(Duration::from_secs(60), late_fills.recv()).await;
        told.unwrap().map(|late| assert_eq!((late.order, late.fill.at), (order, at)))
    };
    fill_one_lot().await.unwrap();
    fill_one_lot().await.unwrap();
    served.brokers().bars = |_| true;
    assert_eq!(fill_one_lot().await, Err(tokio::sync::broadcast::error::RecvError::Closed));
}

#[tokio::test]
async fn errors_say_what_is_known() {
    let served = Served::start(Manner::Honest).await;
    let refused = served.client.cancel(&trader(), rival().order).await;
    assert!(matches!(refused, Err(Error::Refused { reason: Reason::NotAuthorised, .. })));
    served.brokers().outage = true;
    let hasty = served.client.with_timeout(Duration::from_millis(100));
    assert!(matches!(hasty.cancel(&trader(), rival().order).await, Err(Error::Unresolved(_))));
    assert!(matches!(hasty.place(&trader(), Order::new(LIMIT, Gtc)).await, Err(Error::Timeout)));
}

#[tokio::test]
async fn a_jump_of_the_groups_clock_costs_no_order() {
    for jump in [25_000, 600_000] {
        let served = Served::start(Manner::Honest).await;
        served.client.time(GroupId(1)).await.unwrap();
        served.brokers().ledger.time += jump;
        assert_eq!(
            served.client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap().resting(),
            4
        );
        assert_eq!(served.brokers().ledger.answers.len(), 1);
    }
}

#[tokio::test]
async fn a_signed_request_may_be_brought_twice() {
    let Served { client, .. } = Served::start(Manner::Honest).await;
    let (owner, actions) = (trader().account(), vec![(1, order(Ioc)), (2, order(Gtc))]);
    let request = Request::new(owner, GroupId(1), START + 9000, actions);
    let signed = Arc::new(request.sign(client.genesis().id(), &fixture::trader_key(0)));
    let (first, second) =
        tokio::join!(client.send_signed(signed.clone()), client.send_signed(signed));
    for (first, second) in first.unwrap().into_iter().zip(second.unwrap()) {
        assert_eq!(first.answer().await.unwrap().at, second.answer().await.unwrap().at);
    }
}

#[tokio::test]
async fn a_book_watch_misses_and_repeats_nothing() {
    for manner in [Manner::Honest, Manner::Gappy, Manner::Stale] {
        let served = Served::start(manner).await;
        served.brokers().ledger.asks = (1..=2500).map(|price| (price, 1)).collect();
        served.client.health(GroupId(0)).await.unwrap();
        let mut watch = served.client.watch_book(MarketId(0)).unwrap();
        assert!(watch.next().await.unwrap().is_snapshot && watch.next().await.unwrap().is_snapshot);
        for step in 1..=20 {
            served.brokers().ledger.set_ask(step * 123, step % 3);
            served.client.health(GroupId(0)).await.unwrap();
        }
        for sequence in 1..=20 {
            let update = watch.next().await.unwrap();
            assert_eq!((update.sequence, update.is_snapshot), (sequence, false), "{manner:?}");
        }
        let book = served.client.book(MarketId(0), u32::MAX).await.unwrap();
        assert_eq!((book.asks.len(), &book), (2494, &watch.book(usize::MAX)));
    }
}

/// How long a watch takes to show a change that its broker hides, made `quiet` after its start.
async fn time_behind(quiet: Duration) -> Duration {
    let served = Served::start(Manner::Stale).await;
    served.client.health(GroupId(0)).await.unwrap();
    let mut watch = served.client.watch_book(MarketId(0)).unwrap();
    assert!(watch.next().await.unwrap().is_snapshot && watch.next().await.unwrap().is_snapshot);
    tokio::time::sleep(quiet).await;
    served.brokers().ledger.set_ask(6000, 1);
    let changed = tokio::time::Instant::now();
    assert_eq!(watch.next().await.unwrap().levels, [Level { price: 6000, lots: 1 }]);
    changed.elapsed()
}

/// The clock is made up: it moves only while every task waits.
#[test]
fn a_stale_broker_holds_a_watch_back_by_two_and_a_half_seconds_at_most() {
    let behind = |tenths: u64| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().start_paused(true).build().unwrap();
        runtime.block_on(time_behind(Duration::from_millis(100 * tenths))).as_millis()
    };
    let longest = (0..60).map(behind).max().unwrap();
    // The check's own read and fetch take the rest.
    assert!((2400..=2600).contains(&longest), "{longest} ms");
}

/// Each answer alone is quick enough to pass for an honest one.
#[tokio::test(start_paused = true)]
async fn a_broker_that_serves_a_gap_slowly_is_left() {
    let served = Served::start(Manner::Trickle).await;
    served.client.health(GroupId(0)).await.unwrap();
    let mut watch = served.client.watch_book(MarketId(0)).unwrap();
    assert!(watch.next().await.unwrap().is_snapshot && watch.next().await.unwrap().is_snapshot);
    let started = tokio::time::Instant::now();
    for price in 1..60 {
        let ledger = &mut served.brokers().ledger;
        ledger.set_ask(price, 1);
        ledger.commit();
    }
    // Only this last change reaches the feed.
    served.brokers().ledger.set_ask(60, 1);
    for sequence in 1..=60 {
        assert_eq!(watch.next().await.unwrap().sequence, sequence);
    }
    assert!(started.elapsed() < Duration::from_millis(1000), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn watches_say_when_they_cannot_reach_their_group() {
    let served = Served::start(Manner::Honest).await;
    let mut own = served.client.watch_account(GroupId(1), trader().account(), None).await.unwrap();
    let mut book = served.client.watch_book(MarketId(0)).unwrap();
    assert!(book.next().await.unwrap().is_snapshot && book.next().await.unwrap().is_snapshot);
    served.brokers().outage = true;
    let both = async { [own.next().await.err(), book.next().await.err(), book.next().await.err()] };
    let errors = tokio::time::timeout(Duration::from_secs(13), both).await.unwrap();
    assert!(errors.iter().all(|error| matches!(error, Some(Error::Timeout))), "{errors:?}");

    served.brokers().ledger.set_ask(6000, 1);
    served.brokers().outage = false;
    let updates = [book.next().await.unwrap(), book.next().await.unwrap()];
    assert!(updates[0].side != updates[1].side && updates.iter().all(|u| !u.is_snapshot));
    assert_eq!(book.book(9).asks, [Level { price: 6000, lots: 1 }]);
}

#[tokio::test(start_paused = true)]
async fn an_account_watch_resumes_only_after_a_change_that_it_can_follow_on_from() {
    let served = Served::start(Manner::Honest).await;
    for _ in 0..9 {
        served.client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap();
    }
    let resume = |after| served.client.watch_account(GroupId(1), trader().account(), Some(after));
    assert!(matches!(resume(10).await, Err(Error::PastTheEnd { latest: 9 })));
    let eighth = resume(7).await.unwrap().next().await.unwrap();
    served.brokers().kept_from = eighth.proven.header().height;
    assert_eq!(resume(7).await.unwrap().next().await.unwrap().change.sequence, 8);
    assert!(matches!(resume(6).await, Err(Error::TooFarBehind)));
}

#[tokio::test(start_paused = true)]
async fn distant_brokers_repair_a_gap_of_thousands() {
    let served = Served::start(Manner::Honest).await;
    served.client.health(GroupId(0)).await.unwrap();
    let mut watch = served.client.watch_book(MarketId(0)).unwrap();
    assert!(watch.next().await.unwrap().is_snapshot && watch.next().await.unwrap().is_snapshot);
    served.brokers().manners = (0..8).map(|peer| (PeerId(peer), Manner::Delay(160 * MS))).collect();
    for step in 1..=4000 {
        let ledger = &mut served.brokers().ledger;
        ledger.set_ask(1 + step % 100, step);
        ledger.commit();
    }
    for sequence in 1..=4000 {
        assert_eq!(watch.next().await.unwrap().sequence, sequence);
    }
}

#[tokio::test]
async fn an_account_watch_resumes_without_a_gap() {
    for manner in [Manner::Gappy, Manner::Stale, Manner::Partial] {
        let Served { client, .. } = Served::start(manner).await;
        let place = async |count| {
            for _ in 0..count {
                client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap();
            }
        };
        place(9).await;
        let mut watch =
            client.watch_account(GroupId(1), trader().account(), Some(2)).await.unwrap();
        place(7).await;
        for sequence in 3..=16 {
            let commit = watch.next().await.unwrap();
            assert_eq!(
                (commit.change.sequence, commit.records().count()),
                (sequence, 1),
                "{manner:?}"
            );
        }
    }
}

async fn statement_file() -> (Arc<Genesis>, String) {
    let Served { client, .. } = Served::start(Manner::Partial).await;
    for tif in [Gtc, Ioc, Gtc, Ioc] {
        client.place(&trader(), Order::new(LIMIT, tif)).await.unwrap();
    }
    let batch = client.send(&trader(), vec![(order(Ioc), Options::default()); 250]).await.unwrap();
    for sent in batch {
        sent.unwrap().answer().await.unwrap();
    }
    client.transfer(&trader(), GroupId(0), rival().owner, u64::MAX).await.unwrap();
    for small_or_off_the_curve in [0, 2] {
        let to =
            PublicKey(std::array::from_fn(|at| if at == 0 { small_or_off_the_curve } else { 0 }));
        let refused = client.transfer(&trader(), GroupId(0), to, 1).await.unwrap_err();
        assert!(refused.to_string().contains("nobody can sign"), "{refused}");
    }
    let statement =
        client.statement(trader().account(), &[GroupId(0), GroupId(1)], 0).await.unwrap();
    let mut csv = Vec::new();
    statement.write_csv(client.genesis(), &mut csv).unwrap();
    (client.genesis().clone(), String::from_utf8(csv).unwrap())
}

#[tokio::test]
async fn a_statement_verifies_as_a_spreadsheet_saves_it() {
    let (genesis, csv) = statement_file().await;
    assert!(
        csv.contains(",'=A0,1,transfer,'-184467440737095516.15,")
            && csv.contains(",trade,-240.00,")
    );
    assert!(csv.contains("more:") && csv.split([',', '\n']).all(|cell| cell.len() < 32_767));
    let resaved =
        csv.replace(".00,", ",").replace('\n', "\r\n,,,\r\n").replacen("time,", "Time,", 1);
    let with_semicolons = csv.replace(',', ";").replace(";-240.00;", ";-240,00;");
    for text in [
        csv.clone(),
        format!("\u{feff}{resaved}"),
        format!("My statement\n\n{csv}"),
        csv.replace(',', "\t"),
        with_semicolons.clone(),
    ] {
        let proved = statement::verify(&genesis, text.as_bytes()).unwrap();
        let parts: Vec<_> =
            proved.assets.iter().map(|part| (part.commits.len(), part.omitted())).collect();
        assert_eq!((proved.account, parts), (trader().account(), vec![(1, 0), (5, 0)]));
    }
    // Between commas, a comma in a number parts thousands.
    for text in
        [with_semicolons.replace("-240,00", "-240,01"), csv.replace("-240.00", "\"-240,000\"")]
    {
        let altered = statement::verify(&genesis, text.as_bytes());
        assert!(matches!(altered, Err(StatementError::Altered { column: "amount", .. })));
    }
}

#[tokio::test]
async fn a_statement_with_any_row_changed_added_or_left_out_fails() {
    let (genesis, csv) = statement_file().await;
    let lines: Vec<_> = csv.lines().collect();
    let error = |lines: &[&str]| statement::verify(&genesis, lines.join("\n").as_bytes()).err();
    for row in (1..16).chain(lines.len() - 5..lines.len()) {
        assert!(error(&[&lines[..row], &lines[row + 1..]].concat()).is_some(), "without {row}");
        assert!(error(&[&lines[..=row], &lines[row..]].concat()).is_some(), "twice {row}");
    }
    let altered = csv.replacen("-240.00", "-24.00", 1);
    let message = error(&[&altered]).unwrap().to_string();
    assert_eq!(
        message,
        "row 7, column \"amount\": the certificates say \"-240.00\", not \"-24.00\""
    );
    let above = format!("My statement\n{}\n{csv}", lines[6]);
    assert!(matches!(error(&[&above]), Some(StatementError::Uncertified(2))));
    let widened = csv.replace('\n', ",1000000\n");
    assert!(matches!(error(&[&widened]), Some(StatementError::ExtraColumn(2))));
    let other = fixture::small_network(2, 2, 1).0;
    assert!(matches!(
        statement::verify(&other, csv.as_bytes()),
        Err(StatementError::BadCertificate(_))
    ));
}

#[tokio::test]
async fn pages_by_time_skip_no_trade_that_settles_out_of_turn() {
    let served = Served::start(Manner::Honest).await;
    let (client, account, assets) = (&served.client, trader().account(), [GroupId(1)]);
    let began = served.brokers().ledger.time;
    let settle = async |time: Millis, before: Millis| {
        {
            let ledger = &mut served.brokers().ledger;
            let leads = vec![Lead { ms: 63, latest: began + 60 }];
            ledger.watermark = Watermark { before: began + before, leads };
            (ledger.time, ledger.trade_time) = (ledger.time + 1, Some(began + time));
        }
        client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    };
    let page = async |start, most| {
        let page = client.trades(account, &assets, start, most).await.unwrap();
        let next = Start::After(page.next.to_string().parse().unwrap());
        (Vec::from_iter(page.trades.iter().map(|it| it.time - began)), page.has_more, next)
    };
    for time in [60, 20, 30, 10] {
        settle(time, 40).await;
    }
    let (all, has_more, after_all) = page(Start::Since(began), 9).await;
    let (two, _, after_two) = page(Start::Since(began), 2).await;
    assert_eq!((all, has_more, two), (vec![10, 20, 30], true, vec![10, 20]));
    settle(40, 70).await;
    assert_eq!(page(Start::Since(began + 31), 9).await.0, [40, 60]);
    assert_eq!(page(after_all, 9).await.0, [60, 40]);
    assert_eq!(page(after_two, 9).await.0, [60, 30, 40]);
}

#[tokio::test]
async fn a_statement_has_a_trade_that_is_dated_after_its_start_and_settled_before() {
    let served = Served::start(Manner::Honest).await;
    let (client, began) = (&served.client, served.brokers().ledger.time);
    for time in [10, 60] {
        {
            let ledger = &mut served.brokers().ledger;
            ledger.watermark.leads = vec![Lead { ms: 63, latest: began + 60 }];
            (ledger.time, ledger.trade_time) = (ledger.time + 1, Some(began + time));
        }
        client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    }
    let made = client.statement(trader().account(), &[GroupId(1)], began + 50).await.unwrap();
    let trades = made.assets[0].commits.iter().flat_map(|it| it.settled_trades(client.genesis()));
    assert_eq!(Vec::from_iter(trades.map(|it| it.time - began)), [60]);
    let mut csv = Vec::new();
    made.write_csv(client.genesis(), &mut csv).unwrap();
    statement::verify(client.genesis(), &csv).unwrap();
}

#[tokio::test]
async fn pruned_history_from_before_a_start_cuts_nothing_short() {
    let served = Served::start(Manner::Honest).await;
    let (client, account, assets) = (&served.client, trader().account(), [GroupId(1)]);
    let old = client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    served.brokers().kept_from = old.at.height + 1;
    for _ in 0..20 {
        served.brokers().ledger.time += 1;
        client.balance(assets[0], account).await.unwrap();
    }
    client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    for (since, is_pruned) in [(old.time + 5, false), (old.time, true)] {
        let page = client.trades(account, &assets, Start::Since(since), 9).await.unwrap();
        assert_eq!((page.trades.len(), !page.pruned.is_empty()), (1, is_pruned));
        let made = client.statement(account, &assets, since).await.unwrap();
        assert_eq!(made.assets[0].is_pruned, is_pruned);
    }
}

#[tokio::test]
async fn history_whose_keeper_is_away_ends_a_list_but_is_never_skipped_by_a_follower() {
    let served = Served::start(Manner::Honest).await;
    let (client, account, assets) = (&served.client, trader().account(), [GroupId(1)]);
    let start = client.trades(account, &assets, Start::Latest, 9).await.unwrap().next;
    let old = client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    served.brokers().kept_from = old.at.height + 1;
    served.brokers().keeper_is_away = true;
    for _ in 0..20 {
        served.brokers().ledger.time += 1;
        client.balance(assets[0], account).await.unwrap();
    }
    client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();

    let page = client.trades(account, &assets, Start::Latest, 9).await.unwrap();
    assert_eq!((page.trades.len(), &page.away[..], &page.pruned[..]), (1, &assets[..], &[][..]));
    let page = client.trades(account, &assets, Start::Since(old.time + 5), 9).await.unwrap();
    assert!(page.trades.len() == 1 && page.away.is_empty());
    for start in [Start::After(start), Start::Since(old.time)] {
        let failed = client.trades(account, &assets, start, 9).await.err();
        assert!(matches!(failed, Some(Error::Unserved(harbourline_client::Unserved::Away))));
    }
    for (time, is_before) in [(old.time + 5, true), (old.time, false)] {
        assert_eq!(client.is_before(assets[0], old.at.height, time).await.unwrap(), is_before);
    }
    let part = client.statement(account, &assets, 0).await.unwrap().assets.remove(0);
    assert!(part.is_away && (part.commits.len(), part.omitted()) == (1, 1));
    assert!(client.fate(old.id).await.unwrap().answer.is_none());
}

#[tokio::test]
async fn an_order_that_began_in_history_which_is_away_is_not_said_to_lack_a_request_or_claims() {
    use harbourline_client::Unserved::Away;
    use harbourline_client::proof::{Kind, Question};
    let served = Served::start(Manner::Honest).await;
    let client = &served.client;
    let order = client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap().id;
    let end = {
        let (ledger, owner) = (&mut served.brokers().ledger, trader().account());
        let closed = Closed {
            order,
            owner,
            cause: CloseCause::Expired,
            filled: 0,
            released: 1,
            claims: None,
        };
        let at = ledger.say(order.group, Record::Closed(closed));
        ledger.commit();
        at.height
    };
    let question = Question { kind: Kind::Limit, order, claimant: None };
    served.brokers().kept_from = end;
    for is_away in [false, true] {
        served.brokers().keeper_is_away = is_away;
        let errors = [
            client.admission(order).await.err(),
            client.last_claim(order, end).await.err(),
            client.prove(question).await.err(),
        ];
        let said = errors.map(|error| matches!(error, Some(Error::Unserved(Away))));
        assert_eq!(said, [is_away; 3]);
    }
}

#[tokio::test]
async fn pruned_history_shortens_a_statement_and_breaks_no_call() {
    let served = Served::start(Manner::Honest).await;
    let (client, account, assets) = (&served.client, trader().account(), [GroupId(1)]);
    let mut answers = Vec::new();
    for _ in 0..3 {
        answers.push(client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap());
    }
    for (kept_from, changes) in [(answers[1].at.height, 2), (Height::MAX, 0)] {
        served.brokers().kept_from = kept_from;
        let mut csv = Vec::new();
        let made = client.statement(account, &assets, 0).await.unwrap();
        made.write_csv(client.genesis(), &mut csv).unwrap();
        let read = &statement::verify(client.genesis(), &csv).unwrap().assets[0];
        assert!(made.assets[0].is_pruned);
        assert_eq!((read.commits.len(), read.omitted()), (changes, 3 - changes as u64));
        let page = client.trades(account, &assets, Start::Latest, 9).await.unwrap();
        assert_eq!((page.trades.len(), &page.pruned[..]), (changes, &assets[..]));
        assert!(client.fate(answers[0].id).await.unwrap().answer.is_none());
    }
}
