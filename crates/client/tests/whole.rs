//! A list is whole, or it says what it leaves out.

mod mock;

use harbourline_client::proof::{Kind, Question};
use harbourline_client::statement::{self, Statement};
use harbourline_client::{
    Answer, Client, Error, Evidence, Form, Options, Proved, Start, SubmitError, Trader,
};
use harbourline_types::{TimeInForce::*, *};
use mock::*;
use std::time::Duration;

const ASSETS: [GroupId; 1] = [GroupId(1)];
const UNDECIDED: FillId = FillId { home: GroupId(0), sequence: 77 };

fn trader() -> Trader {
    Trader::new(fixture::trader_key(0))
}

async fn statement_file(client: &Client) -> String {
    let (made, mut csv) = (client.statement(trader().account(), &ASSETS, 0).await, Vec::new());
    made.unwrap().write_csv(client.genesis(), &mut csv).unwrap();
    String::from_utf8(csv).unwrap()
}

#[track_caller]
fn verified(client: &Client, csv: &str) -> Statement {
    assert_eq!(Form::of(csv.as_bytes()).unwrap().0, Form::Statement);
    statement::verify(client.genesis(), csv.as_bytes()).unwrap()
}

#[tokio::test]
async fn history_that_does_not_fit_the_question_is_not_taken_for_pruned() {
    let served = Served::start(Manner::Honest).await;
    served.client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    served.brokers().manners.extend((0..8).map(|peer| (PeerId(peer), Manner::Partial)));
    let client = served.client.with_timeout(Duration::from_secs(1));
    let page = client.trades(trader().account(), &ASSETS, Start::Latest, 9).await;
    assert!(matches!(page, Err(Error::Timeout)), "{page:?}");
}

#[tokio::test]
async fn trades_history_and_statements_name_the_fills_in_doubt() {
    let served = Served::start(Manner::Honest).await;
    let (client, account) = (&served.client, trader().account());
    client.place(&trader(), Order::new(LIMIT, Ioc)).await.unwrap();
    served.brokers().ledger.in_doubt = vec![UNDECIDED];
    let trades = client.trades(account, &ASSETS, Start::Latest, 9).await.unwrap();
    let history = client.history(ASSETS[0], account, None, 9).await.unwrap();
    assert_eq!([trades.in_doubt, history.in_doubt], [[UNDECIDED]; 2]);

    let (csv, note) = (statement_file(client).await, "leaves out fills in doubt: 0-77; otherwise ");
    assert!(csv.contains(note), "{csv}");
    let statement = verified(client, &csv);
    assert_eq!(statement.in_doubt(&statement.assets[0]), [UNDECIDED]);
    let cut = statement::verify(client.genesis(), csv.replace(note, "").as_bytes());
    assert!(matches!(cut, Err(statement::StatementError::OlderLayout)));
    let altered = csv.replace("doubt: 0-77", "doubt: 0-78");
    assert!(statement::verify(client.genesis(), altered.as_bytes()).is_err());
}

#[tokio::test]
async fn a_watched_book_names_the_fills_in_doubt_until_they_are_decided() {
    let served = Served::start(Manner::Honest).await;
    served.brokers().ledger.in_doubt = vec![UNDECIDED];
    let mut watch = served.client.watch_book(MarketId(0)).unwrap();
    watch.next().await.unwrap();
    served.brokers().ledger.set_ask(7000, 1);
    while watch.book(1).asks.is_empty() {
        watch.next().await.unwrap();
    }
    assert_eq!(watch.book(1).in_doubt, [UNDECIDED]);
    served.brokers().ledger.in_doubt.clear();
    while !watch.book(1).in_doubt.is_empty() {
        watch.next().await.unwrap();
    }
}

#[tokio::test]
async fn a_watched_book_has_both_sides_from_its_first_update() {
    let served = Served::start(Manner::Honest).await;
    // So many asks take several reads, and come after the bids.
    (1..2500).for_each(|price| served.brokers().ledger.set_ask(price, 1));
    let mut watch = served.client.watch_book(MarketId(0)).unwrap();
    let before = watch.book(1);
    watch.next().await.unwrap();
    assert_eq!(watch.book(1).asks, [Level { price: 1, lots: 1 }]);
    assert!(before.is_unconfirmed && !watch.book(1).is_unconfirmed);
}

#[tokio::test]
async fn a_statement_verifies_whatever_its_client_ids_hold() {
    let Served { client, .. } = Served::start(Manner::Honest).await;
    for name in ["order-17\0\0", "desk 4\n{18}", " \t", "a\r\n", "\u{1b}[2J"] {
        let options = Options { client_id: name.parse().ok(), ..Options::default() };
        client.act(&trader(), order(PostOnly), options).await.unwrap();
    }
    let csv = statement_file(&client).await;
    assert!(!csv.contains(|it: char| it.is_control() && it != '\n'), "{csv}");
    verified(&client, &csv);
    // As format 3 wrote them.
    for (escaped, raw) in [(r"\u{0}\u{0}", "\0\0"), (r"desk 4\n{18}", "\"desk 4\n{18}\"")] {
        assert!(csv.contains(escaped), "{csv}");
        verified(&client, &csv.replace(escaped, raw));
    }
}

#[tokio::test]
async fn a_proof_for_a_claimant_of_no_group_is_an_error() {
    let Served { client, .. } = Served::start(Manner::Honest).await;
    let order = client.place(&trader(), Order::new(LIMIT, Gtc)).await.unwrap().id;
    let claimant = Some(ActionId { group: GroupId(60_001), ..order });
    let proof = client.prove(Question { kind: Kind::Claims, order, claimant }).await;
    assert!(matches!(proof, Err(Error::Invalid(SubmitError::UnknownGroup))));
}

#[tokio::test]
async fn an_answer_whose_first_records_are_pruned_is_not_called_forged() {
    let served = Served::start(Manner::Honest).await;
    let (client, owner, group) = (&served.client, trader().account(), ASSETS[0]);
    let (id, at, opened) = {
        let ledger = &mut served.brokers().ledger;
        let (id, opened) = (ActionId::new(group, ledger.time, &owner, 1), ledger.time);
        let escrowed = Escrowed { id, owner, amount: 1, offer: None, claiming: true };
        let receipt = ledger.say(group, Record::Escrowed(escrowed));
        ledger.commit();
        ledger.time += 5;
        let completed = Completed {
            id,
            owner,
            receipt,
            fills: Vec::new(),
            filled: 0,
            resting: 0,
            reason: None,
        };
        let at = ledger.say(group, Record::Completed(completed));
        ledger.commit();
        (id, at, opened)
    };
    let mut evidence = Evidence::default();
    evidence.add(client.record(at).await.unwrap().proof);
    let mut facts = Answer::assemble(client.genesis(), (id, None), at, evidence).unwrap().facts;
    facts.time = opened;
    let proved = Proved { facts: Some(facts), fills: Vec::new() };
    assert_eq!(client.history_agrees(&proved).await.unwrap(), Some(true));
    served.brokers().kept_from = at.height;
    assert_eq!(client.history_agrees(&proved).await.unwrap(), None);
}
