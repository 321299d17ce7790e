//! Toy groups that sign real certificates. An ioc order fills whole, and any other rests.

use super::locks::Locksmith;
use harbourline_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// Commits in one answer to a search.
const MENTIONING_PAGE: usize = 8;

pub struct Ledger {
    pub genesis: Arc<Genesis>,
    pub locksmiths: Vec<Locksmith>,
    pub time: Millis,
    /// Added to the price of every trade, as an over-faulted group might.
    pub overcharge: Ticks,
    pub history: Vec<Vec<CertifiedCommit>>,
    open: Vec<Vec<Record>>,
    pub answers: HashMap<ActionId, RecordRef>,
    offers: HashMap<ActionId, Lots>,
    /// The resting order that has each client id.
    named: HashMap<ClientId, ActionId>,
    pub late_fills: bool,
    /// Whether a cancel closes its order or is told its fate, and not refused.
    pub answers_cancels: bool,
    /// The next bar is told that its order is still claiming.
    pub finds_pending: bool,
    /// The time of the next trades, and what a read of the watermark says.
    pub trade_time: Option<Millis>,
    pub watermark: Watermark,
    pub refuses_next: Option<Reason>,
    /// It was upgraded then, and refuses a transfer that is dated earlier.
    pub knows_ids_from: Millis,
    /// An earlier release made its index, which finds no settlement by its fill.
    pub has_old_index: bool,
    /// Every reading of balances or a book leaves these out.
    pub in_doubt: Vec<FillId>,
    /// Every request that has come.
    pub requests: Vec<Request>,
    /// The heights whose headers were asked for, each with the number of requests before that.
    pub recalled: Vec<(Height, usize)>,
    balances: HashMap<(GroupId, Account), Balance>,
    /// The asks of market 0, and the last delta of them.
    pub asks: BTreeMap<Ticks, Lots>,
    depth: (u64, Option<RecordRef>),
}

pub fn rival() -> Party {
    let owner = fixture::trader_key(1).public();
    Party { order: ActionId::new(GroupId(0), 1, &owner, 1), owner }
}

impl Ledger {
    pub fn new(genesis: Arc<Genesis>, time: Millis) -> Ledger {
        let groups = genesis.assets.len();
        Ledger {
            locksmiths: genesis.groups().map(|group| Locksmith::new(&genesis, group)).collect(),
            genesis,
            time,
            overcharge: 0,
            history: vec![Vec::new(); groups],
            open: vec![Vec::new(); groups],
            answers: HashMap::new(),
            offers: HashMap::new(),
            named: HashMap::new(),
            late_fills: false,
            answers_cancels: false,
            finds_pending: false,
            trade_time: None,
            watermark: Watermark { before: Millis::MAX, leads: Vec::new() },
            refuses_next: None,
            knows_ids_from: 0,
            has_old_index: false,
            in_doubt: Vec::new(),
            recalled: Vec::new(),
            requests: Vec::new(),
            balances: HashMap::new(),
            asks: BTreeMap::new(),
            depth: (0, None),
        }
    }

    pub fn say(&mut self, group: GroupId, record: Record) -> RecordRef {
        let height = self.history[group.index()].len() as u64 + 1;
        self.open[group.index()].push(record);
        RecordRef { group, height, index: self.open[group.index()].len() as u32 - 1 }
    }

    /// Signs what has been said. Returns the new commits.
    pub fn commit(&mut self) -> Vec<(GroupId, Height)> {
        let mut made = Vec::new();
        for group in self.genesis.groups() {
            let mut records = std::mem::take(&mut self.open[group.index()]);
            let height = self.history[group.index()].len() as u64 + 1;
            let mut counts = BTreeMap::<Account, u32>::new();
            for record in &records {
                let mut accounts = BTreeSet::new();
                record.for_each_account(|account| accounts.extend([*account]));
                accounts.into_iter().for_each(|account| *counts.entry(account).or_default() += 1);
            }
            for (account, count) in counts {
                let balance = self.balances.entry((group, account)).or_default();
                let previous = std::mem::replace(&mut balance.height, height);
                (balance.sequence, balance.free) = (balance.sequence + 1, 24_000);
                let Balance { sequence, free, escrowed, .. } = *balance;
                let change = AccountChange {
                    account,
                    sequence,
                    previous,
                    records: count,
                    free,
                    escrowed,
                    requests: (0..).zip(&records).filter(|(_, it)| matches!(it, Record::Admitted(it) if it.request.owner == account)).map(|it| it.0).collect(),
                };
                records.push(Record::Account(change));
            }
            if !records.is_empty() {
                let commit = fixture::certify(
                    &self.genesis,
                    (group, height, self.time),
                    Digest::ZERO,
                    &records,
                );
                self.history[group.index()].push(commit);
                made.push((group, height));
            }
        }
        made
    }

    fn fate(&self, id: ActionId) -> Fate {
        match self.answers.get(&id) {
            _ if self.time > id.admit_by + self.genesis.timings.fate_retention_ms => {
                Fate::Forgotten
            }
            Some(&answer) => Fate::Answered { answer, filled: 0, open: None },
            None if self.time > id.admit_by => Fate::Never,
            None => Fate::NotYet,
        }
    }

    pub fn fill(&mut self, claimant: Party, limit: Limit) -> RecordRef {
        let Limit { market, side, price, lots } = limit;
        let price = price + self.overcharge;
        let trade = Trade {
            leg: 0,
            market,
            side,
            price,
            lots,
            claimant,
            offer: rival(),
            offer_is_taker: false,
            time: self.trade_time,
        };
        let fill = FillId { home: claimant.order.group, sequence: self.answers.len() as u64 };
        let terms = Terms::new(fill, vec![trade]);
        let message = Message::Fill(fill, Step::Ready(terms.digest(self.genesis.id())));
        let ready = Record::Sent(Envelope { to: fill.home, sequence: 1, ack: 0, message });
        let groups = participants(&self.genesis, [market]).unwrap();
        let proof = groups.into_iter().map(|group| self.say(group, ready.clone())).collect();
        self.say(fill.home, Record::Filled(Filled::new(terms, proof, FillStage::Settled, 0)))
    }

    /// Returns the records that the sender waits for.
    pub fn submit(&mut self, request: &Request) -> Vec<RecordRef> {
        let (owner, mut said) = (request.owner, Vec::new());
        self.requests.push(request.clone());
        for (position, (id, action)) in request.identified().enumerate() {
            let extras = request.extras_of(position);
            let is_named_transfer =
                extras.client_id().is_some() && matches!(action, Action::Transfer { .. });
            let first_tried = extras.first_tried().or(is_named_transfer.then_some(0));
            let fate = self.fate(id);
            if fate != Fate::NotYet
                || id.admit_by > self.time + self.genesis.timings.admit_window_ms
            {
                said.push(self.say(id.group, Record::Skipped { id, fate }));
                continue;
            }
            if request.extras_of(position).client_id().is_some() {
                let signed = request.clone().sign(self.genesis.id(), &fixture::trader_key(0));
                self.say(id.group, Record::Admitted(signed.into()));
            }
            let record = match action {
                _ if first_tried.is_some_and(|time| time < self.knows_ids_from) => {
                    Record::Refused { id, owner, reason: Reason::RetryTooOld }
                }
                _ if let Some(reason) = self.refuses_next.take() => {
                    Record::Refused { id, owner, reason }
                }
                _ if let Some(&first) = extras.client_id().and_then(|it| self.named.get(it)) => {
                    let (same, fate, first_action) = (true, self.fate(first), None);
                    Record::Duplicate(
                        Duplicate { id, owner, first, same, fate, first_action }.into(),
                    )
                }
                &Action::Reduce { order, .. }
                    if extras.try_under().is_some_and(|it| self.named.contains_key(it))
                        && matches!(self.fate(order), Fate::NotYet | Fate::Never) =>
                {
                    Record::Refused { id, owner, reason: Reason::RetryTooOld }
                }
                &Action::Reduce { order, .. } if std::mem::take(&mut self.finds_pending) => {
                    let fate = Fate::Pending { in_doubt: false };
                    Record::NothingToCancel { id, owner, order, fate }
                }
                Action::Place(order) if order.tif == TimeInForce::Ioc => {
                    let fill = self.fill(Party { order: id, owner }, order.limit);
                    let (filled, fills) = (order.limit.lots, vec![fill]);
                    Record::Completed(Completed {
                        reason: None,
                        id,
                        owner,
                        receipt: fill,
                        fills,
                        filled,
                        resting: 0,
                    })
                }
                Action::Place(order) => {
                    self.offers.insert(id, order.limit.lots);
                    self.named.extend(extras.client_id().map(|name| (*name, id)));
                    if self.late_fills {
                        said.push(self.fill(Party { order: id, owner }, order.limit));
                    }
                    Record::Escrowed(Escrowed {
                        id,
                        owner,
                        amount: 1,
                        offer: Some(order.limit),
                        claiming: false,
                    })
                }
                &Action::Cancel { order }
                    if self.answers_cancels
                        && let Some(released) = self.offers.remove(&order) =>
                {
                    let cause = CloseCause::Cancel(id);
                    Record::Closed(Closed {
                        order,
                        owner,
                        cause,
                        filled: 0,
                        released,
                        claims: None,
                    })
                }
                &Action::Cancel { order } if self.answers_cancels => {
                    Record::NothingToCancel { id, owner, order, fate: self.fate(order) }
                }
                &Action::Reduce { order, lots: u64::MAX, .. } if self.answers_cancels => {
                    Record::NothingToCancel { id, owner, order, fate: self.fate(order) }
                }
                &Action::Transfer { to, amount } => {
                    Record::Transferred { id, from: owner, to, amount, memo: None }
                }
                Action::CancelAllAfter { .. } if self.answers_cancels => {
                    Record::Acknowledged { id, owner, closed: 0 }
                }
                _ => Record::Refused { id, owner, reason: Reason::NotAuthorised },
            };
            let answer = self.say(id.group, record);
            self.answers.insert(id, answer);
            said.push(answer);
        }
        said
    }

    pub fn read(&mut self, Read { id, query }: Read) -> RecordRef {
        let reading = match &query {
            Query::Locks => {
                Reading::Locks(Some(self.locksmiths[id.group.index()].locks.locks.clone().into()))
            }
            Query::Watermark(_) => Reading::Watermark(self.watermark.clone()),
            Query::Header(height) => {
                self.recalled.push((*height, self.requests.len()));
                Reading::Header(None)
            }
            Query::Listings => Reading::Listings(Vec::new()),
            Query::Newcomer(_) => Reading::Newcomer(None),
            Query::Handovers(_) => Reading::Handovers(Vec::new()),
            Query::Fate(action) => Reading::Fate(self.fate(*action)),
            Query::Balances(accounts) => {
                let balance = |account: &Account| self.balances.get(&(id.group, *account)).copied();
                Reading::Balances(accounts.iter().map(|a| balance(a).unwrap_or_default()).collect())
            }
            Query::Book { after, levels, .. } if id.group == GroupId(0) => {
                let worse = self.asks.range(after.map_or(0, |price| price + 1)..);
                let levels =
                    worse.take(*levels as usize).map(|(&price, &lots)| Level { price, lots });
                Reading::Book {
                    sequence: self.depth.0,
                    last: self.depth.1,
                    levels: levels.collect(),
                }
            }
            Query::Book { .. } => Reading::Book { sequence: 0, last: None, levels: Vec::new() },
            _ => Reading::Health { open_fills: 0, in_doubt: Vec::new(), resting_offers: 0 },
        };
        let (query, in_doubt) = (Box::new(query), self.in_doubt.clone());
        match in_doubt.is_empty() || !matches!(*query, Query::Balances(_) | Query::Book { .. }) {
            true => self.say(id.group, Record::Reading { id, query, reading }),
            false => self.say(id.group, Record::Provisional { id, query, reading, in_doubt }),
        }
    }

    /// Changes one ask of market 0.
    pub fn set_ask(&mut self, price: Ticks, lots: Lots) {
        self.asks.insert(price, lots);
        self.asks.retain(|_, lots| *lots > 0);
        let (sequence, levels) = (self.depth.0 + 1, vec![Level { price, lots }]);
        let depth = Depth {
            market: MarketId(0),
            sequence,
            previous: self.depth.1,
            levels,
            trades: Vec::new(),
        };
        self.depth = (sequence, Some(self.say(GroupId(0), Record::Depth(depth))));
    }

    fn stored(&self, group: GroupId, height: Height) -> Option<&CertifiedCommit> {
        self.history[group.index()].get(height.checked_sub(1)? as usize)
    }

    pub fn record(&self, at: RecordRef) -> Record {
        codec::decode(&self.stored(at.group, at.height).unwrap().stored.records[at.index as usize])
            .unwrap()
    }

    /// Extracts of `places`, with or without what they reference.
    pub fn extracts(&self, mut places: Vec<RecordRef>, with_references: bool) -> Vec<Extract> {
        let mut next = 0;
        while with_references && next < places.len() {
            places.extend(self.record(places[next]).references());
            next += 1;
        }
        places.sort();
        places.dedup();
        let cut = |same: &[RecordRef]| {
            let indices: Vec<_> = same.iter().map(|at| at.index).collect();
            self.stored(same[0].group, same[0].height).unwrap().extract(&indices)
        };
        places.chunk_by(|a, b| (a.group, a.height) == (b.group, b.height)).map(cut).collect()
    }

    pub fn share_or_whole(&self, at: RecordRef) -> RecordRef {
        let is_its = |record: &Record| record.share().is_some_and(|it| it.whole == at.index);
        self.select((at.group, at.height), is_its).pop().unwrap_or(at)
    }

    /// The records of one commit that `keep` picks.
    pub fn select(
        &self,
        (group, height): (GroupId, Height),
        keep: impl Fn(&Record) -> bool,
    ) -> Vec<RecordRef> {
        let count =
            self.stored(group, height).map_or(0, |commit| commit.stored.records.len() as u32);
        (0..count)
            .map(|index| RecordRef { group, height, index })
            .filter(|at| keep(&self.record(*at)))
            .collect()
    }

    pub fn fetch(&self, Fetch { group, height, select }: Fetch) -> Vec<RecordRef> {
        match select {
            Select::Records(indices) | Select::Among(indices) => {
                indices.into_iter().map(|index| RecordRef { group, height, index }).collect()
            }
            Select::Commits(most) => (height..height + u64::from(most))
                .flat_map(|h| self.select((group, h), |_| true))
                .collect(),
            Select::Part { first } => {
                self.select((group, height), |_| true).split_off(first as usize)
            }
            Select::Account { account, commits } => {
                let commit = |height| {
                    self.select((group, height), |record| {
                        record.concerns(&account) || matches!(record, Record::Admitted(_))
                    })
                };
                let found = (1..=height).rev().map(commit).filter(|places| !places.is_empty());
                found.take(commits.min(3) as usize).flatten().collect()
            }
            Select::Mentions { mention: Mention::Fill(_), .. } if self.has_old_index => Vec::new(),
            Select::Mentions { mention, .. } => (height..=self.history[group.index()].len() as u64)
                .map(|h| self.select((group, h), |record| record.mentions(group, mention)))
                .filter(|places| !places.is_empty())
                .take(MENTIONING_PAGE)
                .flatten()
                .collect(),
            Select::Public { .. } => Vec::from_iter(self.select((group, height), |_| true).pop()),
            Select::Deltas { commits, .. } => {
                let commit =
                    |height| self.select((group, height), |r| matches!(r, Record::Depth(_)));
                let found = (1..=height).rev().map(commit).filter(|places| !places.is_empty());
                found.take(commits as usize).flatten().collect()
            }
        }
    }
}
