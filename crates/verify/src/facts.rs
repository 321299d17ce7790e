//! What an answer proves. Signatures show who said each record; [`Facts::of`] shows that the
//! records belong together, and to what the trader signed. Nothing else about an answer is shown.

use crate::OwnTrade;
use harbourline_types::{
    Account, Action, ActionId, Atoms, ClientId, CloseCause, Completed, Duplicate, Effects,
    Escrowed, Fee, Genesis, GroupId, Limit, Lots, MarketId, Millis, Order, Party, PublicKey,
    Reason, Record, RecordRef, Reduced, Replaced, Request, Side, SignedRequest, Terms, TimeInForce,
    Totals, Trade,
};

/// Why genuine records prove nothing together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error("the record is not the answer to an action")]
    NoAnswer,
    #[error("the answer is about an action or an order that its group does not hold")]
    WrongGroup,
    #[error("a fill that the answer lists is missing, repeated or unproven")]
    MissingFill,
    #[error("a fill or another record is not one of this answer's")]
    StrayFill,
    #[error("the answer's sizes differ from its fills")]
    WrongSize,
    #[error("the request is not the one that this answer is to")]
    OtherRequest,
    #[error("the answer is not what the signed action allows")]
    NotAsSigned,
}

fn require(holds: bool, misfit: Misfit) -> Result<(), Misfit> {
    if holds { Ok(()) } else { Err(misfit) }
}

/// One action of a signed request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    pub id: ActionId,
    pub owner: Account,
    /// The owner's own key, or a trading key.
    pub key: PublicKey,
    pub action: Action,
    pub client_id: Option<ClientId>,
    /// The client id that a replacement has taken over from its order (O9).
    pub inherited: Option<Box<ClientId>>,
    /// A replacement keeps all of its size, whatever the old order has filled (O3).
    pub is_full_size: bool,
    pub memo: Option<Box<harbourline_types::Memo>>,
}

impl Signed {
    /// The action at `position`, which `request` must have.
    pub fn at(request: &Request, position: usize) -> Signed {
        let ((_, action), extras) = (&request.actions[position], request.extras_of(position));
        Signed {
            id: request.id_at(position),
            owner: request.owner,
            key: request.signing_key(),
            action: action.clone(),
            client_id: extras.client_id().copied(),
            inherited: extras.inherited().copied().map(Box::new),
            is_full_size: extras.is_full_size(),
            memo: extras.memo().copied().map(Box::new),
        }
    }

    /// Its limits, by leg. Only orders have any.
    pub fn limits(&self) -> impl Iterator<Item = &Limit> {
        demands(&self.action).into_iter().map(|demand| demand.limit)
    }

    /// The actions that a record admits. One of the first release's may include some that were
    /// skipped, because an earlier record had admitted their ids.
    pub fn all_in(record: &Record) -> impl Iterator<Item = Signed> {
        let skipped =
            if let Record::PartlyAdmitted { skipped, .. } = record { &skipped[..] } else { &[] };
        request_in(record).into_iter().flat_map(move |SignedRequest { request, .. }| {
            let ran = (0..request.actions.len()).filter(|at| !skipped.contains(&(*at as u8)));
            ran.map(|position| Signed::at(request, position))
        })
    }

    /// The action that `told` answers, if the record at `at` admitted it.
    ///
    /// A used id is skipped, but its request is admitted if another of its actions is new (O1).
    /// The first release did not record that. So a request of its form counts only if it has one
    /// action, or stands before the receipt.
    pub fn admitted(at: RecordRef, record: &Record, told: &Told) -> Option<Signed> {
        let id = told.record.subject().filter(|id| id.group == at.group)?;
        let request = &request_in(record)?.request;
        let is_exact = request.stamp.is_some() || request.actions.len() == 1;
        let ran = is_exact || told.receipt().is_some_and(|receipt| at < receipt);
        Signed::all_in(record).find(|signed| ran && signed.id == id)
    }
}

/// What a group said about an action, with all signatures already checked. Each form of answer is
/// reduced to this.
#[derive(Clone, Debug)]
pub struct Told<'a> {
    pub at: RecordRef,
    pub record: &'a Record,
    pub time: Millis,
    /// The terms of the fills that the record lists, each proved by its certificate.
    pub fills: Vec<&'a Terms>,
    /// The record that it lists after its fills, if any.
    pub effects: Option<&'a Effects>,
}

impl Told<'_> {
    /// Where the order's escrow receipt is, if the answer says.
    pub fn receipt(&self) -> Option<RecordRef> {
        match self.record {
            Record::Escrowed(_) => Some(self.at),
            Record::Completed(completed) => Some(completed.receipt),
            _ => None,
        }
    }
}

/// All that an answer proves, as of `time`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Facts {
    pub id: ActionId,
    pub owner: Account,
    /// The group's time when it answered.
    pub time: Millis,
    /// `None` if the request is not at hand. The limit, the size and the fees are then unknown.
    pub signed: Option<Signed>,
    pub effect: Effect,
    /// The trades that the action made as it arrived.
    pub trades: Vec<OwnTrade>,
    /// Set in place of `trades` if those are too many to carry (O14).
    pub totals: Option<Totals>,
    /// The millionths of its signed fee that those trades did not pay (O2).
    pub waived_ppm: u32,
    /// The order that it replaced, if that had traded or was about to.
    pub replaced: Option<Replaced>,
    /// The owner's own offers that it cancelled in order to trade (O6). The certificate cannot show
    /// that, so a client moves each here once the offer's own group has.
    pub own_offers: Vec<ActionId>,
    /// The others that gave way to it. Each can be taken until it closes, and may yet fill whole.
    pub own_offers_ending: Vec<ActionId>,
}

/// What an action did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Order(OrderFacts),
    /// It changed nothing.
    Refused(Reason),
    Cancelled {
        order: ActionId,
        filled: Lots,
        released: Lots,
    },
    /// The order now has `size`, which includes `filled`, as that does earlier orders' fills (O17).
    Reduced {
        order: ActionId,
        size: Lots,
        filled: Lots,
        released: Lots,
    },
    NothingToCancel {
        order: ActionId,
    },
    /// In the asset of the action's group.
    Transferred {
        to: Account,
        amount: Atoms,
    },
    /// `closed` counts a cancel-all's orders.
    Acknowledged {
        closed: u32,
    },
    /// It did not run, because the action `first` holds its client id (O9).
    Duplicate {
        first: ActionId,
        /// Whether the two say the same, so that this one was a retry.
        is_retry: bool,
    },
}

/// An order, take or sweep when it was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderFacts {
    pub status: Status,
    /// As signed. A sweep has none.
    pub limit: Option<Limit>,
    /// The one market that the sizes are in, if there is one and it is known.
    pub market: Option<MarketId>,
    pub filled: Lots,
    pub resting: Lots,
    /// What neither filled, rests nor was counted for a replaced order, if the signed size is known.
    pub released: Option<Lots>,
    /// Why that was released, unless no more was offered. [`Completed::explain`] has it in words.
    pub reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Some of it is in the book.
    Resting,
    /// All of it traded.
    Filled,
    /// Part of it traded, and the rest is released.
    Cancelled,
    /// Nothing traded, and all is released.
    Unfilled,
    /// It traded and is over. Without its request, nothing shows whether all of it did.
    Traded,
}

impl Status {
    pub fn word(self) -> &'static str {
        match self {
            Status::Resting => "resting",
            Status::Filled => "filled",
            Status::Cancelled => "cancelled",
            Status::Unfilled => "unfilled",
            Status::Traded => "traded",
        }
    }
}

impl Facts {
    /// Checks that `told` hangs together and answers `signed`, and says what it proves.
    pub fn of(genesis: &Genesis, told: &Told, signed: Option<Signed>) -> Result<Facts, Misfit> {
        let id = told.record.subject().filter(|_| told.record.is_answer());
        let id = id.ok_or(Misfit::NoAnswer)?;
        require(id.group == told.at.group, Misfit::WrongGroup)?;
        let at_hand = told.fills.len() + usize::from(told.effects.is_some());
        let totals = told.effects.and_then(|effects| effects.totals);
        let needed = if totals.is_some() { 1 } else { told.record.listed().len() };
        let are_whole = told.fills.iter().all(|terms| !terms.is_share());
        require(at_hand == needed && are_whole, Misfit::MissingFill)?;
        let action = signed.as_ref().map(|signed| &signed.action);
        let case = Case { genesis, told, group: id.group, action };
        let (owner, effect) = case.effect()?;
        let is_its_request = |signed: &Signed| (signed.id, signed.owner) == (id, owner);
        require(signed.as_ref().is_none_or(is_its_request), Misfit::OtherRequest)?;
        let party = Party { order: id, owner };
        let waived_ppm = case.waived_ppm();
        let own_trades =
            |terms: &&Terms| Vec::from_iter(charged(genesis, (party, action), waived_ppm, terms));
        let trades = told.fills.iter().flat_map(own_trades).collect();
        let (replaced, own_offers_ending) = match told.effects {
            Some(effects) => (effects.replaced, effects.own_offers.clone()),
            None => (None, Vec::new()),
        };
        case.check_effects(party, signed.as_ref())?;
        Ok(Facts {
            id,
            owner,
            time: told.time,
            signed,
            effect,
            trades,
            totals,
            waived_ppm,
            replaced,
            own_offers: Vec::new(),
            own_offers_ending,
        })
    }

    /// Says so, and why, if it is an edit that has ended its old order, and has neither traded nor rested.
    pub fn unplaced(&self) -> Option<String> {
        let action = self.signed.as_ref().map(|it| &it.action);
        let is_edit = self.replaced.is_some()
            || matches!(action, Some(Action::Place(order)) if order.replaces.is_some());
        match self.effect {
            Effect::Order(OrderFacts { filled: 0, resting: 0, reason, .. }) if is_edit => {
                Some(harbourline_types::Completed::explain_unplaced(reason))
            }
            _ => None,
        }
    }

    /// Whether the trades must be fetched fill by fill.
    pub fn is_paged(&self) -> bool {
        self.totals.is_some()
    }

    /// The trades of one of the fills that the answer lists, checked as those that it carries are.
    pub fn trades_in(&self, genesis: &Genesis, terms: &Terms) -> Result<Vec<OwnTrade>, Misfit> {
        let party = Party { order: self.id, owner: self.owner };
        require(terms.trades.iter().all(|trade| *trade.taker() == party), Misfit::StrayFill)?;
        let action = self.signed.as_ref().map(|signed| &signed.action);
        let is_allowed = |action| terms.trades.iter().all(|t| allows(&demands(action), party, t));
        require(action.is_none_or(is_allowed), Misfit::NotAsSigned)?;
        Ok(charged(genesis, (party, action), self.waived_ppm, terms).collect())
    }

    /// One word for what the action did.
    pub fn status(&self) -> &'static str {
        match &self.effect {
            Effect::Order(order) => order.status.word(),
            Effect::Refused(_) => "refused",
            Effect::Cancelled { .. } => "cancelled",
            Effect::Reduced { .. } => "reduced",
            Effect::NothingToCancel { .. } => "nothing_to_cancel",
            Effect::Transferred { .. } => "transferred",
            Effect::Acknowledged { .. } => "acknowledged",
            Effect::Duplicate { .. } => "duplicate",
        }
    }
}

/// The request that `record` admits, whole or in part.
pub fn request_in(record: &Record) -> Option<&SignedRequest> {
    record.request().map(|signed| &**signed)
}

pub(crate) fn fee_of(action: &Action) -> Option<Fee> {
    match action {
        Action::Place(order) => order.fee,
        Action::Take { fee, .. } | Action::Sweep { fee, .. } => *fee,
        _ => None,
    }
}

/// The fee that `action` pays on one trade.
fn fee_on(action: &Action, waived_ppm: u32, paid: Atoms) -> Atoms {
    fee_of(action).map_or(0, |fee| Fee { ppm: fee.ppm.saturating_sub(waived_ppm), ..fee }.on(paid))
}

/// The taker's trades in a fill, with their fees if its action is known.
fn charged(
    genesis: &Genesis,
    (taker, action): (Party, Option<&Action>),
    waived_ppm: u32,
    terms: &Terms,
) -> impl Iterator<Item = OwnTrade> {
    let fee = move |paid| action.map(|action| fee_on(action, waived_ppm, paid));
    let trades = OwnTrade::all_of(genesis, terms, taker.owner);
    let trades = trades.filter(move |trade| trade.order == taker.order);
    trades.map(move |trade| OwnTrade { fee: fee(trade.paid), ..trade })
}

/// Which of its taker's demands a trade meets. The legs of a match whose taker is the offer are its makers.
fn demand_of(trade: &Trade) -> u16 {
    if trade.offer_is_taker { 0 } else { trade.leg }
}

fn allows(demands: &[Demand], party: Party, trade: &Trade) -> bool {
    demands.get(usize::from(demand_of(trade))).is_some_and(|Demand { limit, named, .. }| {
        keeps_limit(trade, party.order, &party.owner, limit)
            && (named.is_empty() || named.contains(&trade.maker().order))
    })
}

fn is_setting(action: &Action) -> bool {
    matches!(
        action,
        Action::CancelAll { .. } | Action::CancelAllAfter { .. } | Action::CancelSessionAt { .. }
    ) || action.changed_key().is_some()
}

/// What an action asks of one market.
struct Demand<'a> {
    limit: &'a Limit,
    named: &'a [ActionId],
    is_whole: bool,
}

/// An action's demands, by leg. Only orders have any.
fn demands(action: &Action) -> Vec<Demand<'_>> {
    match action {
        Action::Place(order) => {
            vec![Demand {
                limit: &order.limit,
                named: &[],
                is_whole: order.tif == TimeInForce::Fok,
            }]
        }
        Action::Take { limit, offer, .. } => {
            vec![Demand { limit, named: std::slice::from_ref(offer), is_whole: false }]
        }
        Action::Sweep { legs, .. } => (legs.iter())
            .map(|leg| Demand { limit: &leg.limit, named: &leg.offers, is_whole: true })
            .collect(),
        _ => Vec::new(),
    }
}

/// An answer under examination.
struct Case<'a> {
    genesis: &'a Genesis,
    told: &'a Told<'a>,
    group: GroupId,
    action: Option<&'a Action>,
}

impl Case<'_> {
    /// Fails if the action is known and is not one that `fits`.
    fn answers(&self, fits: impl FnOnce(&Action) -> bool) -> Result<(), Misfit> {
        require(self.action.is_none_or(fits), Misfit::NotAsSigned)
    }

    fn cancels(&self, order: ActionId) -> Result<(), Misfit> {
        require(order.group == self.group, Misfit::WrongGroup)?;
        // Only the group knows which order has a client id. An audit checks that.
        self.answers(|action| action.taken_back() == Some(order) || action.named_order().is_some())
    }

    fn reduction(&self, reduced: &Reduced) -> Result<Effect, Misfit> {
        let &Reduced { order, size, counted, filled, released, .. } = reduced;
        let filled =
            counted.checked_add(filled).filter(|it| *it < size).ok_or(Misfit::WrongSize)?;
        let is_met = |asked| size == asked || size < asked && released == 0;
        self.cancels(order)?;
        self.answers(|action| action.reduction().is_some_and(|(_, lots)| is_met(lots)))?;
        Ok(Effect::Reduced { order, size, filled, released })
    }

    fn effect(&self) -> Result<(Account, Effect), Misfit> {
        Ok(match self.told.record {
            Record::Escrowed(receipt) => (receipt.owner, Effect::Order(self.receipt(receipt)?)),
            Record::Completed(done) => (done.owner, Effect::Order(self.completion(done)?)),
            &Record::Refused { owner, reason, .. } => (owner, Effect::Refused(reason)),
            Record::Closed(closed) if matches!(closed.cause, CloseCause::Cancel(_)) => {
                let (order, filled, released) = (closed.order, closed.filled, closed.released);
                self.cancels(order)?;
                (closed.owner, Effect::Cancelled { order, filled, released })
            }
            Record::Reduced(reduced) => (reduced.owner, self.reduction(reduced)?),
            &Record::NothingToCancel { owner, order, .. } => {
                self.cancels(order)?;
                (owner, Effect::NothingToCancel { order })
            }
            &Record::Transferred { from, to, amount, .. }
            | &Record::Trickled { from, to, amount, .. } => {
                self.answers(|action| *action == Action::Transfer { to, amount })?;
                (from, Effect::Transferred { to, amount })
            }
            &Record::Acknowledged { owner, closed, .. }
            | &Record::StopDone { owner, closed, .. } => {
                self.answers(is_setting)?;
                (owner, Effect::Acknowledged { closed })
            }
            Record::Duplicate(duplicate) => {
                let Duplicate { owner, first, same: is_retry, .. } = **duplicate;
                require(first.group == self.group, Misfit::WrongGroup)?;
                (owner, Effect::Duplicate { first, is_retry })
            }
            _ => return Err(Misfit::NoAnswer),
        })
    }

    fn waived_ppm(&self) -> u32 {
        self.told.effects.map_or(0, |effects| effects.waived_ppm)
    }

    fn check_effects(&self, party: Party, signed: Option<&Signed>) -> Result<(), Misfit> {
        let Some(effects) = self.told.effects else { return Ok(()) };
        require((effects.id, effects.owner) == (party.order, party.owner), Misfit::StrayFill)?;
        self.answers(|action| effects.waived_ppm <= fee_of(action).map_or(0, |fee| fee.ppm))?;
        let Some(replaced) = effects.replaced else { return Ok(()) };
        let counts = |signed: &Signed| replaced.counted == 0 || !signed.is_full_size;
        require(signed.is_none_or(counts), Misfit::NotAsSigned)?;
        self.answers(|action| {
            matches!(action, Action::Place(order) if order.replaces == Some(replaced.order))
        })
    }

    fn pays_for(&self, limit: &Limit) -> bool {
        self.genesis.market(limit.market).is_some_and(|m| m.paying_group(limit.side) == self.group)
    }

    fn receipt(&self, receipt: &Escrowed) -> Result<OrderFacts, Misfit> {
        let limit = receipt.offer.ok_or(Misfit::NoAnswer)?;
        require(self.pays_for(&limit), Misfit::WrongGroup)?;
        self.answers(|action| action.may_rest() && *demands(action)[0].limit == limit)?;
        Ok(OrderFacts {
            status: Status::Resting,
            limit: Some(limit),
            market: Some(limit.market),
            filled: 0,
            resting: limit.lots,
            released: Some(0),
            reason: None,
        })
    }

    fn trades(&self) -> impl Iterator<Item = &Trade> {
        self.told.fills.iter().flat_map(|terms| &terms.trades)
    }

    fn completion(&self, done: &Completed) -> Result<OrderFacts, Misfit> {
        let &Completed { id, owner, filled, resting, .. } = done;
        let mut fills: Vec<_> = self.told.fills.iter().map(|terms| terms.fill).collect();
        fills.sort_unstable();
        require(fills.is_sorted_by(|a, b| a < b), Misfit::MissingFill)?;
        let is_own = |trade: &Trade| *trade.taker() == Party { order: id, owner };
        require(self.trades().all(is_own), Misfit::StrayFill)?;
        // An order that rests can be hit while it arrives, and those fills are not listed.
        let totals = self.told.effects.and_then(|effects| effects.totals);
        if let Some(totals) = totals {
            self.answers(|action| self.adds_up(action, filled, totals).unwrap_or(false))?;
        }
        let traded = totals.map_or_else(|| sum(self.trades()), |_| filled.into());
        let is_exact = traded == filled.into() && resting == 0;
        let may_rest = self.action.is_none_or(Action::may_rest);
        require(is_exact || may_rest && traded <= filled.into(), Misfit::WrongSize)?;

        let released = self.action.map(|action| self.released(action, done)).transpose()?;
        let status = match (filled, resting, released) {
            (_, 1.., _) => Status::Resting,
            (0, ..) => Status::Unfilled,
            (.., Some(0)) => Status::Filled,
            (.., Some(_)) => Status::Cancelled,
            (.., None) => Status::Traded,
        };
        let limit = match self.action {
            Some(Action::Place(order)) => Some(order.limit),
            Some(Action::Take { limit, .. }) => Some(*limit),
            _ => None,
        };
        let market = limit.map(|limit| limit.market).or_else(|| only_market(self.trades()));
        Ok(OrderFacts { status, limit, market, filled, resting, released, reason: done.reason })
    }

    /// Whether an ioc for `filled` lots can have these totals, at its limit or better and its fee.
    fn adds_up(&self, action: &Action, filled: Lots, totals: Totals) -> Option<bool> {
        let Action::Place(Order { limit, tif: TimeInForce::Ioc, .. }) = action else {
            return None;
        };
        let market = self.genesis.market(limit.market)?;
        let worst = market.cost(Side::Buy, limit.price, filled)?;
        let paid = match limit.side {
            Side::Buy => totals.cost,
            Side::Sell => market.cost(Side::Sell, limit.price, filled)?,
        };
        Some(
            limit.side.accepts(worst, totals.cost)
                && totals.fee <= fee_on(action, self.waived_ppm(), paid),
        )
    }

    /// Checks each trade against its leg as signed, and gives the size that is left over.
    fn released(&self, action: &Action, done: &Completed) -> Result<Lots, Misfit> {
        let demands = demands(action);
        require(!demands.is_empty(), Misfit::NotAsSigned)?;
        require(demands.iter().any(|it| self.pays_for(it.limit)), Misfit::WrongGroup)?;
        let allowed = |trade| allows(&demands, Party { order: done.id, owner: done.owner }, trade);
        require(self.trades().all(allowed), Misfit::NotAsSigned)?;
        let is_met = |(leg, demand): (u16, &Demand)| {
            !demand.is_whole
                || sum(self.trades().filter(|trade| demand_of(trade) == leg))
                    == demand.limit.lots.into()
        };
        // One that has ended an own offer cannot be refused, though its fill then fails (D8, O10).
        let has_effects = self.told.effects.is_some_and(|effects| !effects.own_offers.is_empty());
        let has_failed = has_effects && done.reason.is_some() && done.filled == 0;
        require(has_failed || (0..).zip(&demands).all(is_met), Misfit::NotAsSigned)?;
        let size: u128 = demands.iter().map(|demand| u128::from(demand.limit.lots)).sum();
        let counted = self.told.effects.and_then(|e| e.replaced).map_or(0, |old| old.counted);
        // The old order may have filled more than the whole of a smaller replacement (O3).
        let size = size.saturating_sub(counted.into());
        let left = size.checked_sub(u128::from(done.filled) + u128::from(done.resting));
        left.and_then(|left| left.try_into().ok()).ok_or(Misfit::NotAsSigned)
    }
}

fn sum<'a>(trades: impl Iterator<Item = &'a Trade>) -> u128 {
    trades.map(|trade| u128::from(trade.lots)).sum()
}

fn only_market<'a>(mut trades: impl Iterator<Item = &'a Trade>) -> Option<MarketId> {
    trades.next().map(|first| first.market).filter(|market| trades.all(|t| t.market == *market))
}

/// Whether `trade` is one that `owner`'s `order` allows.
pub fn keeps_limit(trade: &Trade, order: ActionId, owner: &Account, limit: &Limit) -> bool {
    let (party, side) = if trade.claimant.order == order {
        (&trade.claimant, trade.side)
    } else {
        (&trade.offer, trade.side.opposite())
    };
    (party.owner, trade.market, side) == (*owner, limit.market, limit.side)
        && side.accepts(limit.price, trade.price)
        && trade.lots <= limit.lots
}
