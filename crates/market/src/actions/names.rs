//! Which action holds each client id (O9).

mod heirs;
mod open;
mod rows;
pub mod series;
mod traces;

use crate::actions::Ended;
use crate::actions::names::open::OpenNames;
use crate::actions::names::series::{Numbered, Ranges};
use crate::actions::names::traces::Traces;
use crate::checkpoint::{Section, buckets, read_bucket};
use crate::context::Context;
use crate::rows::Term;
use crate::tables::{Expiring, Key, keyed, warm};
use harbourline_types::codec::DecodeError;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::{
    Account, Action, Bytes, ClientId, Fingerprint, Height, MarketId, Millis, Pair,
    fingerprint::shortened,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

impl Term {
    pub(crate) fn of(action: &Action) -> Term {
        match action {
            Action::Place(_) | Action::Take { .. } | Action::Sweep { .. } => Term::Day,
            Action::Transfer { .. } => Term::Ever,
            _ => Term::Minute,
        }
    }

    fn length(self) -> Millis {
        match self {
            Term::Minute => OTHER_ID_MS,
            Term::Day => ORDER_ID_MS,
            Term::Ever => Millis::MAX,
        }
    }
}

/// A client id together with whose it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name([u8; 16]);

/// As a whole number, which hashes far faster than an array.
impl Hash for Name {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        u128::from_le_bytes(self.0).hash(hasher);
    }
}

impl Name {
    /// Ids that look alike have the same.
    pub fn new(namer: &Account, id: &ClientId) -> Name {
        Name::exact(namer, &id.look())
    }

    /// Before format 7, every text had its own.
    pub fn exact(namer: &Account, text: &str) -> Name {
        Name(shortened(&[&namer.0, text.as_bytes()]))
    }

    /// Stands for every transfer with this payee, amount and memo from before format 7. No key has that name.
    pub fn of_old_payment(payment: Fingerprint) -> Name {
        Name(shortened(&[&payment.0]))
    }

    /// Orders have ids of their own. Before format 7 they had the plain names that other actions have.
    /// The two share a trace, which only an order heeds.
    pub fn of_order(self) -> Name {
        Name((u128::from_be_bytes(self.0) ^ 1).to_be_bytes())
    }

    /// What a cancel in one market bars, which is the tries in the markets of those two assets.
    pub fn in_market(self, Pair { base, quote, .. }: Pair) -> Name {
        let assets = (u128::from(base.0) << 16 | u128::from(quote.0)) << 2 | 2;
        Name((u128::from_be_bytes(self.0) ^ assets).to_be_bytes())
    }

    pub fn for_action(self, action: &Action) -> Name {
        if action.is_order() { self.of_order() } else { self }
    }
}

/// An action that has a client id, and is not over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Named {
    pub name: Name,
    /// The signing key's name for a transfer, whose `name` is the account's.
    pub alias: Option<Name>,
    pub key: Key,
    pub action: Fingerprint,
    pub text: Box<str>,
    pub term: Term,
    /// Where its bond is filed, if it is an order that has posted one, or [`BOND_OWED`].
    pub bonded_until: Option<Millis>,
    /// Set if a range is to stand for it, from a minute after its end.
    pub in_range: Option<Numbered>,
    /// Of an heir: how many open orders had the id before it.
    pub generation: u32,
}

impl Named {
    pub fn names(&self) -> impl Iterator<Item = Name> {
        [self.name].into_iter().chain(self.alias)
    }
}

/// No bond is filed at this time. It marks an order that must post one before it runs.
pub const BOND_OWED: Millis = 0;

/// An action that had a client id, and is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lapsing {
    name: Name,
    pub action: Fingerprint,
    pub ended: Ended,
    at: Millis,
}

keyed!(Lapsing, name: Name);

/// What limits a search for a client id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    /// When format 4 last gave an order's id only a minute, for want of room.
    pub cut_short_at: Option<Millis>,
    /// No id is known of an action that ended before this.
    pub known_from: Option<Millis>,
    /// The markets between other groups in which this one's sweeps have traded, and when they last did.
    /// It hears of no listing there.
    pub swept: BTreeMap<MarketId, Millis>,
}

#[derive(Clone, Debug, Default)]
pub struct Names {
    pub open: OpenNames,
    /// The replacements that are not over, by the ids that they have inherited.
    pub heirs: OpenNames,
    /// Those that are over, by their terms. A lookup tries every bucket, so each table has few.
    lapsing: Expiring<Lapsing, 8192>,
    orders: Expiring<Lapsing, { 1 << 24 }>,
    pub transfers: Expiring<Lapsing, { Millis::MAX }>,
    /// What is left after a minute of the ids of orders that found no room in `orders`.
    pub traces: Traces,
    pub ranges: Ranges,
    /// Whether `orders` was full as this commit began.
    is_crowded: bool,
    /// Those of the last minute before an upgrade. Only a retry shows which term one has.
    inherited: Expiring<Lapsing, { Millis::MAX }>,
    pub limits: Limits,
    /// During an import, whether its rows give orders names of their own.
    are_rows_apart: bool,
}

impl Names {
    /// The action that is over and still holds `name`, against one that is `asked` now.
    pub fn lapsing(
        &self,
        name: &Name,
        asked: (&Action, Fingerprint),
        now: Millis,
    ) -> Option<&Lapsing> {
        let is_retried = |over: &&Lapsing| {
            over.action.fits(asked.0, asked.1)
                && now <= over.at.saturating_add(Term::of(asked.0).length())
        };
        (self.lapsing.search(name).filter(|over| now <= over.at + OTHER_ID_MS))
            .or_else(|| self.orders.search(name).filter(|over| now <= over.at + ORDER_ID_MS))
            .or_else(|| self.transfers.search(name))
            .or_else(|| self.inherited.search(name).filter(is_retried))
            .or_else(|| {
                // A row does not tell an order from another action that was dated ahead.
                let as_order = (!asked.0.is_order()).then(|| name.of_order())?;
                let is_held = |over: &&Lapsing| now <= over.at + ORDER_ID_MS;
                self.orders.search(&as_order).filter(is_held).filter(|it| it.action == asked.1)
            })
    }

    /// When a format before 7 last made this payment under a client id.
    pub fn last_old_payment(&self, payment: Fingerprint) -> Option<Millis> {
        Some(self.transfers.search(&Name::of_old_payment(payment))?.at)
    }

    /// Whether any order has `name`, or a trace shows that one may have had it.
    pub fn may_have_order(&self, name: &Name, now: Millis) -> bool {
        self.first_bearer(*name, now).is_some()
            || self.heirs.all_called(*name).next().is_some()
            || self.inherited.search(name).is_some_and(|over| now <= over.at + ORDER_ID_MS)
            || self.traces.has(name, now)
    }

    /// The ids that are held one by one, or may be, for a day.
    pub fn of_orders(&self) -> u64 {
        u64::from(self.open.len()) + self.orders.len() + self.traces.len()
    }

    pub fn held(&self) -> u64 {
        self.of_orders() + self.lapsing.len() + self.transfers.len() + self.inherited.len()
    }

    pub fn begin_commit(&mut self, cx: &Context, height: Height) {
        let now = cx.now;
        self.is_crowded = self.orders.len() >= cx.room.order_answers;
        self.traces.forget(now, height);
        self.ranges.age(now);
        self.lapsing.forget_before(now.saturating_sub(OTHER_ID_MS));
        self.orders.forget_before(now.saturating_sub(ORDER_ID_MS));
    }

    /// Starts to bring in what it takes to learn who holds these.
    pub fn warm<'a>(&self, names: impl Iterator<Item = &'a Name> + Clone) {
        for name in names.clone() {
            self.open.warm_name(name);
            self.lapsing.warm_search(name);
            self.orders.warm_search(name);
            self.transfers.warm_search(name);
        }
        self.traces.warm(names);
    }

    /// The same for [`Names::end`], after [`OpenNames::warm_key`].
    pub fn warm_ends(&self, now: Millis, keys: impl Iterator<Item = Key> + Clone) {
        if self.open.len() == 0 {
            return;
        }
        keys.clone().for_each(|key| self.open.warm_row(&key));
        let ending = Vec::from_iter(keys.filter_map(|key| self.open.of(&key)));
        ending.iter().for_each(|named| warm(&*named.text));
        let names = ending.iter().map(|named| &named.name);
        names.clone().for_each(|name| self.open.warm_name(name));
        if self.is_crowded {
            names.clone().for_each(|name| self.lapsing.warm_end(now, name));
            self.traces.warm(names);
        } else {
            names.for_each(|name| self.orders.warm_end(now, name));
        }
    }

    /// Starts the term of the action's client id, if it has one.
    pub fn end(&mut self, now: Millis, ended: &Ended) {
        self.end_heir(now, ended);
        let Some(named) = self.open.remove(&ended.key) else { return };
        let over =
            Lapsing { name: named.name, action: named.action, ended: ended.clone(), at: now };
        match named.term {
            Term::Ever => named
                .names()
                .for_each(|name| self.transfers.put(now, Lapsing { name, ..over.clone() })),
            Term::Day if !self.abridge(&named, now) => self.orders.put(now, over),
            Term::Day | Term::Minute => self.lapsing.put(now, over),
        }
    }

    /// In a crowded group, keeps just enough of an order's id to refuse a repeat. Says whether it did.
    fn abridge(&mut self, named: &Named, now: Millis) -> bool {
        named.in_range.inspect(|id| self.ranges.add(*id, now)).is_some()
            || self.is_crowded && named.bonded_until.is_none() && self.traces.add(&named.name, now)
    }
}

impl Names {
    pub(super) fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        self.traces
            .save()
            .chain(self.open.save([Section::Named, Section::VacantNames]))
            .chain(self.heirs.save([Section::Heirs, Section::VacantHeirs]))
            .chain(buckets(Section::Lapsing, self.lapsing.freeze()))
            .chain(buckets(Section::OrderIds, self.orders.freeze()))
            .chain(buckets(Section::TransferIds, self.transfers.freeze()))
            .chain(buckets(Section::InheritedIds, self.inherited.freeze()))
            .chain(self.ranges.save())
    }

    pub(super) fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Named | Section::VacantNames => self.open.load(section, bytes),
            Section::Heirs | Section::VacantHeirs => self.heirs.load(section, bytes),
            Section::Lapsing(at) => read_bucket(bytes, at, &mut self.lapsing),
            Section::OrderIds(at) => read_bucket(bytes, at, &mut self.orders),
            Section::TransferIds(at) => read_bucket(bytes, at, &mut self.transfers),
            Section::InheritedIds(at) => read_bucket(bytes, at, &mut self.inherited),
            Section::Traces => self.traces.load(bytes),
            _ => self.ranges.load(section, bytes),
        }
    }
}
