//! What a trader signs (O1).

use crate::{
    Account, ActionId, Atoms, ClientId, Cover, Domain, Extra, Extras, Genesis, GroupId, Lots,
    MarketId, Millis, NetworkId, PublicKey, SecretKey, Seen, Signature, Stamp, Ticks, limits,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    pub fn opposite(self) -> Side {
        match self {
            Side::Buy => Side::Sell,
            Side::Sell => Side::Buy,
        }
    }

    /// Whether an order on this side with `limit` may trade at `price`.
    pub fn accepts(self, limit: Ticks, price: Ticks) -> bool {
        match self {
            Side::Buy => price <= limit,
            Side::Sell => price >= limit,
        }
    }
}

impl std::fmt::Display for Side {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if *self == Side::Buy { "buy" } else { "sell" })
    }
}

/// What becomes of the size that does not fill at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    /// It rests.
    Gtc,
    /// It is released.
    Ioc,
    /// All fills or none does.
    Fok,
    /// It rests, and is cancelled rather than take (O6).
    PostOnly,
}

/// Up to `lots` on one side of a market, at `price` or better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limit {
    pub market: MarketId,
    pub side: Side,
    pub price: Ticks,
    pub lots: Lots,
}

/// A broker's fee: `ppm` millionths of what the order pays in each trade, rounded down. It is
/// escrowed on top of the cost, and paid in the same asset when the fill settles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fee {
    pub to: Account,
    pub ppm: u32,
}

impl Fee {
    /// The fee on one payment.
    pub fn on(&self, paid: Atoms) -> Atoms {
        (u128::from(paid) * u128::from(self.ppm) / 1_000_000) as Atoms
    }

    /// The least funds with which an order can be placed. A sale's fee is paid in what is sold, so the
    /// one size that empties an account pays only the fee that is left (O2).
    pub fn least_funds(&self, pair: crate::Pair, limit: &Limit) -> Option<Atoms> {
        let cost = |lots| pair.cost(limit.side, limit.price, lots);
        let whole = |lots| cost(lots)?.checked_add(self.on(cost(lots)?));
        match (limit.side, limit.lots.checked_sub(1)) {
            (crate::Side::Sell, Some(fewer)) => {
                Some(cost(limit.lots)?.max(whole(fewer)?.checked_add(1)?))
            }
            _ => whole(limit.lots),
        }
    }

    /// The same, at the highest rate for which `funds` pay both `cost` and the fee on it.
    pub fn within(self, cost: Atoms, funds: Atoms) -> Fee {
        let spare = u128::from(funds.saturating_sub(cost));
        let most = ((spare + 1) * 1_000_000 - 1) / u128::from(cost.max(1));
        Fee { ppm: most.min(self.ppm.into()) as u32, ..self }
    }
}

/// A limit order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub limit: Limit,
    pub tif: TimeInForce,
    /// The group time at which what remains is released.
    pub expires_at: Option<Millis>,
    /// An order of the same owner and group to cancel first.
    pub replaces: Option<ActionId>,
    pub fee: Option<Fee>,
}

impl Order {
    /// An order with no expiry, nothing to replace and no fee.
    pub fn new(limit: Limit, tif: TimeInForce) -> Order {
        Order { limit, tif, expires_at: None, replaces: None, fee: None }
    }
}

/// One leg of a sweep. With `offers`, it fills from those alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SweepLeg {
    pub limit: Limit,
    pub offers: Vec<ActionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    Place(Order),
    Cancel {
        order: ActionId,
    },
    /// A named claim on one offer (C3).
    Take {
        limit: Limit,
        offer: ActionId,
        fee: Option<Fee>,
    },
    /// All legs or none. It is the only action of its request, which goes to a group that pays
    /// for one of its legs.
    Sweep {
        legs: Vec<SweepLeg>,
        fee: Option<Fee>,
    },
    Transfer {
        to: Account,
        amount: Atoms,
    },
    /// Cancels the owner's orders in this group, or in one market.
    CancelAll {
        market: Option<MarketId>,
    },
    /// The dead man's switch: cancels all after this long, unless set again. `None` disarms it.
    CancelAllAfter {
        after_ms: Option<Millis>,
    },
    /// Gives `key` the default [`crate::Rights`] in this group, in place of any that it has.
    GrantKey {
        key: PublicKey,
    },
    /// Withdraws either kind of grant. Of the owner's own key, it withdraws only the lasting passes (A2).
    RevokeKey {
        key: PublicKey,
    },
    /// Lets `key` read the owner's account in this group, and do nothing else (A2).
    GrantViewingKey {
        key: PublicKey,
    },
    /// As `GrantKey`, with other rights (O7).
    GrantRights {
        key: PublicKey,
        rights: Box<crate::Rights>,
    },
    /// Lowers an offer's size to `lots`, which as a replacement's includes what has filled (O17).
    Reduce {
        order: ActionId,
        /// It must be the offer's, since a lot has another size in another market.
        market: MarketId,
        lots: Lots,
    },
    /// The switch of the request's session: at this group time, unless set for later, it cancels the
    /// orders that the session has signed so far. As a request's first action, it also keeps that
    /// request's orders from running unguarded (O18).
    CancelSessionAt {
        at: Millis,
    },
    /// Cancels the order that has this client id now, whichever try placed it. If there is none, it
    /// bars every try that is on its way (O9).
    CancelNamed {
        order: Box<NamedOrder>,
    },
    /// The same for a reduction, which must give the market.
    ReduceNamed {
        order: Box<NamedOrder>,
        lots: Lots,
    },
}

/// An order by the client id that the signing key gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedOrder {
    pub client_id: ClientId,
    /// If set, an order in a market of another name is left alone.
    pub market: Option<MarketId>,
    /// So is one at another price.
    pub price: Option<Ticks>,
}

impl NamedOrder {
    pub fn new(client_id: ClientId, market: Option<MarketId>) -> NamedOrder {
        NamedOrder { client_id, market, price: None }
    }
}

impl Action {
    /// The group that pays for each of its legs in a known market.
    pub fn payers<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = GroupId> + 'a {
        self.limits().filter_map(|it| Some(genesis.market(it.market)?.paying_group(it.side)))
    }

    /// Whether it lifts a safeguard, and so must cite the height at which that was set (O5).
    pub fn reverses(&self) -> bool {
        use Action::{CancelAllAfter, GrantKey, GrantRights, GrantViewingKey};
        matches!(self, GrantKey { .. } | GrantRights { .. } | GrantViewingKey { .. })
            || matches!(self, CancelAllAfter { after_ms: None })
    }

    /// Whether it only takes something back, or tends the switch that would: a cancel, a stop, a
    /// revocation or a setting of the switch. Whatever sheds load refuses these last, since an offer
    /// binds its owner until it is cancelled, and a switch fires unless it is renewed.
    pub fn is_protective(&self) -> bool {
        use Action::{CancelAll, CancelAllAfter, CancelSessionAt, RevokeKey};
        self.takes_back()
            || matches!(
                self,
                CancelAll { .. }
                    | CancelAllAfter { .. }
                    | CancelSessionAt { .. }
                    | RevokeKey { .. }
            )
    }

    /// Whether its owner's history shows that it has run, so that nothing there proves that it has not.
    pub fn is_traced(&self) -> bool {
        self.is_order() || matches!(self, Action::Transfer { .. })
    }

    /// The order that it cancels or reduces. Its answer is filed under that.
    pub fn taken_back(&self) -> Option<ActionId> {
        match self {
            Action::Cancel { order } | Action::Reduce { order, .. } => Some(*order),
            _ => None,
        }
    }

    /// The order that it cancels or reduces, if it gives only a client id.
    pub fn named_order(&self) -> Option<&NamedOrder> {
        match self {
            Action::CancelNamed { order } | Action::ReduceNamed { order, .. } => Some(order),
            _ => None,
        }
    }

    /// Whether it is a cancel or a reduction of one order.
    pub fn takes_back(&self) -> bool {
        self.taken_back().is_some() || self.named_order().is_some()
    }

    /// The market and the size that it asks for, if it is a reduction.
    pub fn reduction(&self) -> Option<(MarketId, Lots)> {
        match self {
            Action::Reduce { market, lots, .. } => Some((*market, *lots)),
            Action::ReduceNamed { order, lots } => Some((order.market?, *lots)),
            _ => None,
        }
    }

    /// The same cancel or reduction of `order`.
    pub fn taking_back(&self, order: ActionId) -> Action {
        match self.reduction() {
            Some((market, lots)) => Action::Reduce { order, market, lots },
            None => Action::Cancel { order },
        }
    }

    /// The reduction that takes nothing off, in no market. It bars `order` if that has yet to arrive,
    /// and otherwise only tells its fate (O17).
    pub fn bar(order: ActionId) -> Action {
        Action::Reduce { order, market: MarketId::LAST, lots: Lots::MAX }
    }

    pub fn is_bar(&self) -> bool {
        matches!(self, Action::Reduce { market: MarketId::LAST, lots: Lots::MAX, .. })
    }

    /// Whether it is an order, a take or a sweep.
    pub fn is_order(&self) -> bool {
        matches!(self, Action::Place(_) | Action::Take { .. } | Action::Sweep { .. })
    }

    /// Whether it can only take, and never rests. A broker seals such an action.
    pub fn only_takes(&self) -> bool {
        match self {
            Action::Place(order) => matches!(order.tif, TimeInForce::Ioc | TimeInForce::Fok),
            other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
        }
    }

    /// Whether it is a gtc or post-only order.
    pub fn may_rest(&self) -> bool {
        matches!(self, Action::Place(_)) && !self.only_takes()
    }

    /// The key that it grants or revokes.
    pub fn changed_key(&self) -> Option<&PublicKey> {
        use Action::{GrantKey, GrantRights, GrantViewingKey, RevokeKey};
        match self {
            GrantKey { key } | GrantViewingKey { key } | RevokeKey { key } => Some(key),
            GrantRights { key, .. } => Some(key),
            _ => None,
        }
    }
}

/// Which of the encodings a request has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// The only one that is admitted. It has a stamp.
    Fifth,
    /// One of the four that history holds. An id follows from its action's number alone.
    Older,
}

/// One or more actions for one group, under one signature. Each is admitted at most once, in
/// order, and succeeds or fails by itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub form: Form,
    pub owner: Account,
    /// A trading key that signs in the owner's place.
    pub signer: Option<PublicKey>,
    pub group: GroupId,
    pub admit_by: Millis,
    /// Each with a number that sets it apart from the same action signed again. Seals and the tape
    /// show ids, so one that can be guessed lets anyone confirm a guess at the action and its owner.
    pub actions: Vec<(u64, Action)>,
    /// Only history from format 1 has requests with none.
    pub stamp: Option<Stamp>,
    /// It needs a stamp.
    pub seen: Seen,
    /// Each with the position of its action, ascending. They need a stamp.
    pub extras: Vec<(u8, Extra)>,
    /// Set if it was signed together with the seal that it came in. It needs a stamp.
    pub cover: Option<Cover>,
}

impl Request {
    /// A request for its owner to sign. So far it has a blank stamp, and cites nothing.
    pub fn new(
        owner: Account,
        group: GroupId,
        admit_by: Millis,
        actions: Vec<(u64, Action)>,
    ) -> Request {
        let (form, stamp) = (Form::Fifth, Some(Stamp::default()));
        let (signer, seen, extras, cover) = Default::default();
        Request { form, owner, signer, group, admit_by, actions, stamp, seen, extras, cover }
    }

    /// The groups whose stops can end it, and whose heights it should cite: its own, and those that
    /// pay for a sweep. One may come more than once.
    pub fn payers<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = GroupId> + 'a {
        let sweep = self.actions.first().into_iter().flat_map(|(_, it)| it.payers(genesis));
        std::iter::once(self.group).chain(sweep)
    }

    /// The extras of the action at `position`.
    pub fn extras_of(&self, position: usize) -> Extras<'_> {
        let before = |position| self.extras.partition_point(|(at, _)| usize::from(*at) < position);
        Extras(self.extras.get(before(position)..before(position + 1)).unwrap_or_default())
    }

    /// Whether the action at `position` must cite a recent commit: an order, so that it cannot outlast
    /// the memory of a stop, or a try under a client id, that of a refusal (O8, O9).
    pub fn must_be_fresh(&self, position: usize) -> bool {
        let action = &self.actions[position].1;
        action.is_order()
            || self.extras_of(position).client_id().is_some() && !action.is_protective()
    }

    /// Whether the action at `position` is refused if the request cites nothing of its group.
    pub fn must_cite(&self, position: usize) -> bool {
        self.must_be_fresh(position) || self.actions[position].1.reverses()
    }

    /// Whether any of its actions may be refused for what it cites. An arming need cite nothing only
    /// while no other session has set the switch, and a granted key only if it was never revoked (O5).
    pub fn needs_heights(&self) -> bool {
        self.actions.iter().enumerate().any(|(position, (_, action))| {
            self.must_cite(position)
                || self.signer.is_some_and(|key| key != self.owner) && !action.is_protective()
                || matches!(action, Action::CancelAllAfter { .. })
        })
    }

    /// Adds an action with its extras. The request must have room.
    pub fn push(&mut self, number: u64, action: Action, extras: impl IntoIterator<Item = Extra>) {
        let (position, first) = (self.actions.len() as u8, self.extras.len());
        self.actions.push((number, action));
        self.extras.extend(extras.into_iter().map(|extra| (position, extra)));
        self.extras[first..].sort_by_key(|(_, extra)| extra.rank());
    }

    pub fn message(&self, network: &NetworkId) -> Vec<u8> {
        let Some(Cover { envelope, salt }) = self.cover else {
            return Domain::Request.message(network, self);
        };
        let content = Cover::content(salt, &Request { cover: None, ..self.clone() });
        Cover::message(network, envelope, content)
    }

    /// The key under which the signature must verify.
    pub fn signing_key(&self) -> PublicKey {
        self.signer.unwrap_or(self.owner)
    }

    /// Whether all its actions [are protective](Action::is_protective).
    pub fn is_protective(&self) -> bool {
        self.actions.iter().all(|(_, action)| action.is_protective())
    }

    /// Whether the request's shape is within [`limits`].
    pub fn within_limits(&self) -> bool {
        let fits = |(_, action): &(u64, Action)| match action {
            Action::Sweep { legs, .. } => {
                let named: usize = legs.iter().map(|leg| leg.offers.len()).sum();
                self.actions.len() == 1
                    && legs.len() <= limits::MAX_LEGS
                    && named <= limits::MAX_NAMED_OFFERS
            }
            Action::ReduceNamed { order, .. } => order.market.is_some(),
            _ => true,
        };
        (1..=limits::MAX_ACTIONS).contains(&self.actions.len())
            && self.actions.iter().all(fits)
            && self.extras_fit()
            && self.seen.within_limits()
            && (self.stamp.is_some() || self.fits_first_form())
    }

    fn fits_first_form(&self) -> bool {
        self.form == Form::Older && self.seen.is_empty() && self.cover.is_none()
    }

    fn extras_fit(&self) -> bool {
        let has_action = |(at, extra): &(u8, Extra)| {
            self.actions.get(usize::from(*at)).is_some_and(|(_, action)| match extra {
                Extra::Memo(_) => matches!(action, Action::Transfer { .. }),
                Extra::AllAssets => matches!(action, Action::CancelAllAfter { after_ms: Some(_) }),
                Extra::SameAs(_) => action.named_order().is_some(),
                Extra::TryUnder(_) => action.is_bar(),
                Extra::Inherits(_) => matches!(action, Action::Place(it) if it.replaces.is_some()),
                _ => true,
            })
        };
        self.extras.is_sorted_by(|a, b| (a.0, a.1.rank()) < (b.0, b.1.rank()))
            && self.extras.iter().all(|extra| self.stamp.is_some() && has_action(extra))
    }

    pub fn sign(self, network: &NetworkId, key: &SecretKey) -> SignedRequest {
        let signature = key.sign(&self.message(network));
        SignedRequest::new(self, signature)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub signature: Signature,
    #[serde(skip)]
    pub(crate) ids: crate::request_ids::Ids,
}

impl SignedRequest {
    pub fn new(request: Request, signature: Signature) -> SignedRequest {
        SignedRequest { request, signature, ids: Default::default() }
    }
}
