//! Genuine answers of every kind, from real peers, and the means to misuse them.

use base64::prelude::*;
use harbourline_client::{Options, Outcome};
use harbourline_fuzz::{Net, limit, order};
use harbourline_peer::Tuning;
use harbourline_types::{Side::*, TimeInForce::*, fixture::trader_key, *};
use harbourline_verify::{Answer, Facts, Proved, Proven, SavedCertificate, SavedError, Signed};
use std::sync::{Arc, LazyLock};

/// The parts of a certificate file.
#[derive(Clone)]
pub struct File {
    /// The answer, and then its request.
    pub records: Vec<Extract>,
    pub fills: Vec<FillCertificate>,
}

pub struct Case {
    pub name: &'static str,
    pub trader: u64,
    pub answer: Answer,
    pub request: Request,
    pub file: File,
}

pub struct Corpus {
    pub genesis: Arc<Genesis>,
    pub cases: Vec<Case>,
    /// Every request in history, and every record about an action, each in its own extract.
    pub records: Vec<Extract>,
    /// Every commit.
    pub history: Vec<Extract>,
}

pub static CORPUS: LazyLock<Corpus> = LazyLock::new(Corpus::record);

type Answers = Vec<(&'static str, u64, Answer)>;

fn story(net: &mut Net) -> Answers {
    let mut answers = Answers::new();
    let mut batch = |trader, actions: Vec<(&'static str, Action)>| {
        let options = Options { always_order: true, ..Options::in_group(GroupId(0)) };
        let sent = actions.into_iter().map(|(name, a)| (name, net.submit(trader, a, options)));
        for (name, id) in sent.collect::<Vec<_>>() {
            let Some((_, Outcome::Answered(answer))) = net.outcome(id) else { panic!("{name}") };
            answers.push((name, trader, *answer));
        }
        net.run(150);
        answers[answers.len() - 1].2.id
    };
    let key = trader_key(3).public();
    let fee = Some(Fee { to: key, ppm: 2_000 });
    let sell = |price, lots| order(limit(0, Sell, price, lots), Gtc);
    let buy = |price, lots, tif| order(limit(0, Buy, price, lots), tif);
    batch(0, vec![("cheap", sell(600, 3)), ("dear", sell(660, 3))]);
    batch(1, vec![("ioc", buy(600, 2, Ioc)), ("unfilled", buy(500, 2, Ioc))]);
    batch(1, vec![("part of an ioc", buy(600, 10, Ioc))]);
    batch(1, vec![("dear ioc", buy(660, 2, Ioc))]);
    batch(0, vec![("dearer", sell(661, 1))]);
    batch(2, vec![("gtc over two offers", buy(661, 5, Gtc))]);
    let offer = batch(0, vec![("offer", sell(700, 50))]);
    batch(1, vec![("take", Action::Take { limit: limit(0, Buy, 700, 2), offer, fee })]);
    batch(1, vec![("low take", Action::Take { limit: limit(0, Buy, 699, 2), offer, fee })]);
    batch(1, vec![("fok", buy(700, 2, Fok))]);
    batch(1, vec![("refused", buy(700, 500, Fok))]);
    batch(0, vec![("other market", order(limit(2, Buy, 90, 9), PostOnly))]);
    let leg = |limit, offers| SweepLeg { limit, offers };
    let legs = vec![leg(limit(0, Buy, 700, 2), vec![offer]), leg(limit(2, Sell, 90, 3), vec![])];
    batch(1, vec![("sweep", Action::Sweep { legs, fee })]);
    batch(0, vec![("cancel", Action::Cancel { order: offer })]);
    batch(0, vec![("nothing to cancel", Action::Cancel { order: offer })]);
    for name in ["transfer", "same transfer"] {
        batch(0, vec![(name, Action::Transfer { to: key, amount: 5 })]);
    }
    batch(0, vec![("grant", Action::GrantKey { key })]);
    let old = batch(0, vec![("twin", sell(800, 3)), ("other twin", sell(800, 4))]);
    batch(1, vec![("ioc of one twin", buy(800, 3, Ioc))]);
    let limit = limit(0, Buy, 800, 1);
    batch(1, vec![("take of the other", Action::Take { limit, offer: old, fee: None })]);
    let limit = Limit { side: Sell, price: 810, lots: 4, ..limit };
    let replacement = Order { replaces: Some(old), ..Order::new(limit, Gtc) };
    batch(0, vec![("replacement", Action::Place(replacement))]);
    answers
}

impl Corpus {
    fn record() -> Corpus {
        let mut net = Net::new(3, &[PeerId(0)], &Tuning::default());
        let (answers, genesis) = (story(&mut net), net.genesis.clone());
        let stored = net.disks.iter().step_by(SEATS).flat_map(|disk| disk.history.values());
        let commits = stored.map(|bytes| codec::decode::<StoredCommit>(bytes).unwrap());
        let (mut records, mut history) = (Vec::new(), Vec::new());
        for commit in commits.map(CertifiedCommit::from) {
            history.push(commit.extract(&Vec::from_iter(0..commit.stored.records.len() as u32)));
            let singles = (0..commit.stored.records.len() as u32).map(|n| commit.extract(&[n]));
            records.extend(singles.filter(|single| match only(single).1 {
                Record::Admitted(_) | Record::Effects(_) => true,
                other => other.subject().is_some(),
            }));
        }
        let mut corpus = Corpus { genesis, cases: Vec::new(), records, history };
        corpus.cases = answers.into_iter().map(|answered| corpus.complete(answered)).collect();
        corpus
    }

    fn complete(&self, (name, trader, mut answer): (&'static str, u64, Answer)) -> Case {
        for extract in &self.records {
            answer.admit(&self.genesis, &self.proven(extract)).unwrap();
        }
        let admitted = answer.admitted.unwrap_or_else(|| panic!("{name} has no request"));
        let Some(Record::Admitted(signed)) = answer.evidence.get(admitted) else { panic!() };
        let file = File {
            records: answer.places().iter().flat_map(|at| answer.evidence.cut(&[*at])).collect(),
            fills: answer.fills.iter().map(|fill| fill.certificate()).collect(),
        };
        Case { name, trader, request: signed.request.clone(), answer, file }
    }

    pub fn proven(&self, extract: &Extract) -> Arc<Proven> {
        let verified = Verifier::new(self.genesis.clone()).verify(extract.clone()).unwrap();
        Proven::new(verified, self.genesis.id())
    }

    pub fn case(&self, name: &str) -> &Case {
        self.cases.iter().find(|case| case.name == name).expect("the story has it")
    }

    pub fn verify(&self, file: &File) -> Result<Proved, SavedError> {
        fn texts(items: &[impl serde::Serialize]) -> Vec<String> {
            items.iter().map(|item| BASE64_STANDARD.encode(codec::encode(item))).collect()
        }
        let (network, records, fills) =
            (self.genesis.id(), texts(&file.records), texts(&file.fills));
        let json = serde_json::json!({ "network": network, "records": records, "fills": fills });
        SavedCertificate::from_json(&json.to_string())?.verify(&self.genesis)
    }

    /// `record` at the place `at`, signed by that place's group.
    pub fn said(&self, at: RecordRef, record: Record) -> Extract {
        let records = vec![record; at.index as usize + 1];
        fixture::certify(&self.genesis, (at.group, at.height, 1), Digest::ZERO, &records)
            .extract(&[at.index])
    }

    /// A certificate for `terms`, whose groups are all ready at this height.
    pub fn agreed(&self, terms: Terms, height: Height) -> FillCertificate {
        let message = Message::Fill(terms.fill, Step::Ready(terms.digest(self.genesis.id())));
        let ready = Record::Sent(Envelope { to: terms.fill.home, sequence: 1, ack: 0, message });
        let groups = participants(&self.genesis, terms.trades.iter().map(|trade| trade.market));
        let say = |group| self.said(RecordRef { group, height, index: 0 }, ready.clone());
        FillCertificate { evidence: groups.unwrap().into_iter().map(say).collect(), terms }
    }
}

impl Case {
    pub fn facts(&self) -> &Facts {
        &self.answer.facts
    }

    pub fn signed(&self) -> Signed {
        self.facts().signed.clone().expect("the corpus has each request")
    }

    /// The `Admitted` record of a request in the first release's form, with the first of these
    /// actions under this case's id.
    pub fn signed_again(&self, actions: &[Action]) -> Record {
        let position = self.request.identified().position(|(id, _)| id == self.answer.id).unwrap();
        let first = self.request.actions[position].0;
        let actions = (0..).map(|n| first ^ n).zip(actions.iter().cloned()).collect();
        let request = Request {
            form: Form::Older,
            actions,
            stamp: None,
            extras: Vec::new(),
            ..self.request.clone()
        };
        Record::Admitted(request.sign(CORPUS.genesis.id(), &trader_key(self.trader)).into())
    }
}

/// The record of an extract that has one.
pub fn only(extract: &Extract) -> (RecordRef, Record) {
    extract.decoded().next().expect("it has a record")
}
