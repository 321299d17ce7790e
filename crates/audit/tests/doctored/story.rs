//! Honest histories written by hand, for tests to doctor and sign.

use harbourline_audit::{Commits, History, Network, Report, Scope, audit};
use harbourline_types::{fixture::*, *};
use std::{collections::BTreeMap, sync::Arc};

pub const TIME: Millis = 1_000;

/// Each group's commits, before they are signed.
pub struct Story {
    /// The commits from this height on are so much later.
    pub pause: (Height, Millis),
    pub network: Network,
    pub groups: [Vec<Vec<Record>>; 3],
}

/// Each group's copies of its signed history.
pub struct Copies(pub Vec<Vec<Vec<StoredCommit>>>);

impl History for Copies {
    fn copies(&self, group: GroupId) -> Vec<Commits<'_>> {
        self.0[group.index()].iter().map(|copy| Box::new(copy.iter().cloned()) as Commits).collect()
    }
}

pub fn trader(number: u64) -> Account {
    trader_key(number).public()
}

pub fn at(group: u16, height: Height, index: u32) -> RecordRef {
    RecordRef { group: GroupId(group), height, index }
}

pub fn limit(market: u64, side: Side, price: Ticks, lots: Lots) -> Limit {
    Limit { market: MarketId(market), side, price, lots }
}

/// The order that trader `owner` sends `group` with this client id.
pub fn party(group: u16, owner: u64, client_id: u64) -> Party {
    let owner = trader(owner);
    Party { order: ActionId::new(GroupId(group), TIME, &owner, client_id), owner }
}

/// A statement whose links [`Story::sign`] fills in.
pub fn statement(owner: u64, free: Atoms, escrowed: Atoms) -> Record {
    let account = trader(owner);
    Record::Account(AccountChange {
        account,
        sequence: 0,
        previous: 0,
        records: 0,
        free,
        escrowed,
        requests: Vec::new(),
    })
}

pub fn sent(to: u16, sequence: u64, fill: FillId, step: Step) -> Record {
    Record::Sent(Envelope { to: GroupId(to), sequence, ack: 0, message: Message::Fill(fill, step) })
}

pub fn claimed(offer: Party, place: u32, fill: FillId, result: ClaimResult) -> Record {
    Record::Claimed(Claimed { offer: offer.order, place, previous: None, fill, result })
}

pub fn escrowed(party: Party, amount: Atoms, offer: Option<Limit>) -> Record {
    let Party { order: id, owner } = party;
    Record::Escrowed(Escrowed { id, owner, amount, offer, claiming: offer.is_none() })
}

pub fn place(limit: Limit, tif: TimeInForce, fee: Option<Fee>) -> Action {
    Action::Place(Order { limit, tif, expires_at: None, replaces: None, fee })
}

fn leg(claimant: Party, limit: Limit) -> Leg {
    Leg { claimant, limit, offers: Vec::new(), escrowed_at: TIME, post_only: false }
}

fn buy(leg: u16, claimant: Party, offer: Party, Limit { market, price, lots, .. }: Limit) -> Trade {
    Trade {
        leg,
        market,
        side: Side::Buy,
        price,
        lots,
        claimant,
        offer,
        offer_is_taker: false,
        time: None,
    }
}

fn filled(fill: FillId, trades: &[Trade], proof: &[RecordRef], stage: FillStage) -> Record {
    let terms = Terms::new(fill, trades.to_vec());
    Record::Filled(Filled::new(terms, proof.to_vec(), stage, 0))
}

fn completed(Party { order: id, owner }: Party, filled: Lots) -> Record {
    let (receipt, fills) = (at(id.group.0, 1, 1), Vec::new());
    Record::Completed(Completed { id, owner, receipt, fills, filled, resting: 0, reason: None })
}

pub const FILL: FillId = FillId { home: GroupId(1), sequence: 1 };
pub const SWEEP: FillId = FillId { home: GroupId(2), sequence: 1 };

impl Story {
    fn new() -> Story {
        let (genesis, opening) = small_network(3, 3, 1_000);
        Story { network: Network { genesis, opening }, groups: Default::default(), pause: (0, 0) }
    }

    /// Trader 0 offers 5 lots at 7 and 5 at 8. Trader 1 buys 4 at up to 9, with a fee to trader 2.
    /// Trader 0 cancels the rest of the first offer, and sends trader 2 five atoms.
    pub fn trade() -> Story {
        let mut story = Story::new();
        let (cheap, dear, taker) = (party(0, 0, 1), party(0, 0, 2), party(1, 1, 1));
        let (bid, fee) = (limit(0, Side::Buy, 9, 4), Fee { to: trader(2), ppm: 50_000 });
        let trades = [buy(0, taker, cheap, limit(0, Side::Buy, 7, 4))];
        let (ready, proof) = (story.ready(FILL, &trades), [at(0, 2, 2), at(1, 2, 0)]);
        let settled = filled(FILL, &trades, &proof, FillStage::Settled);
        let open = Open::new(FillKind::Partial, vec![leg(taker, bid)]);
        let (owner, cause) = (trader(0), CloseCause::Cancel(party(0, 0, 3).order));
        let mut offers = story.offer(cheap, 1, limit(0, Side::Sell, 7, 5));
        offers.extend(story.offer(dear, 2, limit(0, Side::Sell, 8, 5)));
        offers.push(statement(0, 900, 100));
        story.groups[0] = vec![
            offers,
            vec![
                claimed(cheap, 1, FILL, ClaimResult::Reserved(4)),
                sent(1, 1, FILL, Step::Granted(trades.into())),
                sent(1, 2, FILL, ready.clone()),
            ],
            vec![settled.clone(), statement(0, 900, 60), statement(1, 1_040, 0)],
            vec![
                story.admitted(0, 0, 3, Action::Cancel { order: cheap.order }),
                Record::Closed(Closed {
                    order: cheap.order,
                    owner,
                    cause,
                    filled: 4,
                    released: 1,
                    claims: None,
                }),
                story.admitted(0, 0, 4, Action::Transfer { to: trader(2), amount: 5 }),
                Record::Transferred {
                    id: party(0, 0, 4).order,
                    from: owner,
                    to: fee.to,
                    amount: 5,
                    memo: None,
                },
                statement(0, 905, 50),
                statement(2, 1_005, 0),
            ],
        ];
        story.groups[1] = vec![
            vec![
                story.admitted(1, 1, 1, place(bid, TimeInForce::Ioc, Some(fee))),
                escrowed(taker, 37, None),
                sent(0, 1, FILL, Step::Open(open.into())),
                statement(1, 963, 37),
            ],
            vec![
                sent(0, 2, FILL, ready),
                settled,
                completed(taker, 4),
                statement(0, 1_028, 0),
                statement(1, 971, 0),
                statement(2, 1_001, 0),
            ],
        ];
        story
    }

    /// Trader 1 sweeps 5 lots of asset 0 and 5 of asset 1 from trader 0, paying in asset 2.
    pub fn sweep() -> Story {
        let mut story = Story::new();
        let taker = party(2, 1, 1);
        let bids = [1, 2].map(|market| limit(market, Side::Buy, 7, 5));
        let trades = [0, 1].map(|leg| buy(leg, taker, party(leg, 0, 1), bids[usize::from(leg)]));
        let (ready, proof) = (story.ready(SWEEP, &trades), [at(0, 2, 1), at(1, 2, 1), at(2, 2, 0)]);
        let certified = filled(SWEEP, &trades, &proof, FillStage::Certified);
        let pair = |leg: usize| filled(SWEEP, &trades[leg..=leg], &[], FillStage::PairSettled);
        for (group, Trade { offer, .. }) in trades.into_iter().enumerate() {
            let mut first = story.offer(offer, 1, Limit { side: Side::Sell, ..bids[group] });
            first.push(statement(0, 950, 50));
            story.groups[group] = vec![
                first,
                vec![
                    claimed(offer, 1, SWEEP, ClaimResult::Reserved(5)),
                    sent(2, 1, SWEEP, ready.clone()),
                ],
                vec![certified.clone(), pair(group), statement(0, 950, 0), statement(1, 1_050, 0)],
            ];
        }
        let legs = bids.map(|limit| SweepLeg { limit, offers: Vec::new() }).into();
        let request = Arc::new(story.request(2, 1, 1, Action::Sweep { legs, fee: None }));
        let legs = bids.map(|bid| leg(taker, bid)).into();
        let open = Open::new(FillKind::Sweep(request.clone()), legs);
        story.groups[2] = vec![
            vec![
                Record::Admitted(request),
                escrowed(taker, 70, None),
                sent(0, 1, SWEEP, Step::Open(open.into())),
                statement(1, 930, 70),
            ],
            vec![
                sent(0, 2, SWEEP, ready),
                certified,
                completed(taker, 10),
                pair(0),
                pair(1),
                statement(0, 1_070, 0),
                statement(1, 930, 0),
            ],
        ];
        story
    }

    pub fn request(&self, group: u16, owner: u64, client_id: u64, action: Action) -> SignedRequest {
        let (group, actions) = (GroupId(group), vec![(client_id, action)]);
        let request = Request {
            form: Form::Older,
            stamp: None,
            ..Request::new(trader(owner), group, TIME, actions)
        };
        request.sign(self.network.genesis.id(), &trader_key(owner))
    }

    pub fn admitted(&self, group: u16, owner: u64, client_id: u64, action: Action) -> Record {
        Record::Admitted(Arc::new(self.request(group, owner, client_id, action)))
    }

    /// Trader 0's offer and its receipt.
    pub fn offer(&self, party: Party, client_id: u64, limit: Limit) -> Vec<Record> {
        let action = place(limit, TimeInForce::Gtc, None);
        let admitted = self.admitted(party.order.group.0, 0, client_id, action);
        vec![admitted, escrowed(party, limit.lots * 10, Some(limit))]
    }

    pub fn ready(&self, fill: FillId, trades: &[Trade]) -> Step {
        Step::Ready(Terms::new(fill, trades.to_vec()).digest(self.network.genesis.id()))
    }

    pub fn record(&mut self, at: RecordRef) -> &mut Record {
        &mut self.groups[at.group.index()][at.height as usize - 1][at.index as usize]
    }

    pub fn filled(&mut self, at: RecordRef) -> &mut Filled {
        let Record::Filled(filled) = self.record(at) else { panic!("no fill at {at:?}") };
        filled
    }

    /// Links the statements and headers, and has a quorum sign every commit.
    pub fn sign(&self) -> Copies {
        let genesis = &self.network.genesis;
        let history = |(group, commits): (GroupId, &Vec<Vec<Record>>)| {
            let (mut previous, mut links) = (Digest::ZERO, BTreeMap::new());
            let mut names_requests = false;
            let sign = |(height, records): (Height, &Vec<Record>)| {
                names_requests |= records.iter().any(|it| matches!(it, Record::Rules(Rules(5..))));
                let records = link(records, height, &mut links, names_requests);
                let time = TIME + if height >= self.pause.0 { self.pause.1 } else { 0 };
                let commit = certify(genesis, (group, height, time), previous, &records).stored;
                previous = commit.header.header.digest(genesis.id());
                commit
            };
            vec![(1..).zip(commits).map(sign).collect()]
        };
        Copies(genesis.groups().zip(&self.groups).map(history).collect())
    }

    pub fn audit(&self, history: &Copies) -> Report {
        audit(&self.network, history, &[], &Scope::default())
    }
}

fn link(
    records: &[Record],
    height: Height,
    links: &mut BTreeMap<Account, (u64, Height)>,
    names_requests: bool,
) -> Vec<Record> {
    let mut linked = records.to_vec();
    for record in &mut linked {
        let Record::Account(change) = record else { continue };
        let (sequence, previous) = links.entry(change.account).or_default();
        let (shares, all) = (Shares::among(records), (0..).zip(records));
        let own = all.filter(|(index, it)| shares.concerns(*index, it, &change.account));
        change.records = own.count() as u32 - 1;
        if names_requests {
            let is_own =
                |it: &Record| it.request().is_some_and(|it| it.request.owner == change.account);
            let requests = (0..).zip(records).filter(|(_, it)| is_own(it));
            change.requests = requests.map(|(index, _)| index).collect();
        }
        (change.sequence, change.previous) = (*sequence + 1, change.previous + *previous);
        (*sequence, *previous) = (change.sequence, height);
    }
    linked
}
