//! A record, indexed for the checks.

use super::steps::Steps;
use super::timeline::Timeline;
use crate::evidence::Certified;
use crate::log::{Admission, Call, Decision, Event, Link, Reply};
use crate::signing::action_id;
use crate::wire::{
    Action, Cause, Digest, Fee, FillId, Genesis, Id, Key, Limit, Order, Party, Reason, Record, Ref,
    Replaced, Request, Side, Tif, Trade,
};
use anyhow::{Result, bail};
use std::collections::{BTreeMap, HashMap, HashSet};

/// One signed action, and all that is known of it.
pub struct Act<'a> {
    pub request: &'a Request,
    pub action: &'a Action,
    pub calls: Vec<&'a Call>,
    /// The positions in the record at which it was signed, and first answered.
    pub signed: usize,
    pub answered: Option<usize>,
    /// `None` if it was never admitted, or the record lacks its group's commits.
    pub admission: Option<Admission>,
    /// The records of its own group's final history that are about it, oldest first.
    pub story: Vec<&'a Certified>,
    /// The same for the returns of its escrow.
    pub releases: Vec<&'a Certified>,
    /// Its trades, as the groups that it pays settled them.
    pub trades: Vec<Payment<'a>>,
}

/// One party's half of a settled trade.
pub struct Payment<'a> {
    pub at: Ref,
    pub fill: FillId,
    pub trade: &'a Trade,
    pub party: Party,
    pub did: Limit,
}

/// A whole record.
pub struct View<'a> {
    pub events: &'a [Event],
    pub genesis: &'a Genesis,
    pub network: Digest,
    pub accounts: HashSet<Key>,
    pub funder: Key,
    pub alone: bool,
    pub acts: BTreeMap<Id, Act<'a>>,
    pub histories: BTreeMap<(Key, u16), &'a [Certified]>,
    /// The claims on each offer that traded, up to its last trade.
    pub claims: BTreeMap<Id, &'a [Certified]>,
    /// Every record of every history.
    pub last: BTreeMap<Ref, &'a Certified>,
    /// Each trade that a group settled, by group and fill.
    pub settled: HashMap<(u16, FillId), Vec<&'a Trade>>,
    /// Each group's commits, oldest first.
    pub chains: HashMap<u16, &'a [Link]>,
    pub decisions: Vec<Decision>,
    pub timeline: Timeline,
    pub steps: Steps<'a>,
}

/// The action that a record of the history is about.
pub fn subject(record: &Record) -> Option<Id> {
    match record {
        Record::Escrowed { id, .. }
        | Record::Closed { order: id, .. }
        | Record::Reduced { order: id, .. }
        | Record::Closing { order: id, .. } => Some(*id),
        other => other.answers(),
    }
}

impl<'a> Act<'a> {
    /// Each answer that a client verified, with its call.
    pub fn answers(&self, id: Id) -> impl Iterator<Item = (&'a Call, &'a Certified)> {
        let all = self
            .calls
            .iter()
            .flat_map(|call| call.records().iter().map(move |found| (*call, found)));
        all.filter(move |(_, found)| {
            found.at.group == id.group && found.record.answers() == Some(id)
        })
    }

    /// Its answer, if that is an acknowledgement.
    pub fn acknowledgement(&self, id: Id) -> Option<&'a Certified> {
        let (_, answer) = self.answers(id).next()?;
        matches!(answer.record, Record::Acknowledged { .. } | Record::StopDone { .. })
            .then_some(answer)
    }

    /// Whether some call came back with proof that it never ran.
    pub fn never_ran(&self, id: Id) -> bool {
        self.calls
            .iter()
            .flat_map(|call| call.records())
            .any(|it| it.record.never_ran() == Some(id))
    }

    /// When it was first posted.
    pub fn sent_us(&self) -> u64 {
        self.calls.iter().map(|call| call.sent_us).min().unwrap_or(u64::MAX)
    }

    pub fn receipt(&self) -> Option<&'a Certified> {
        self.find(|record| matches!(record, Record::Escrowed { .. }))
    }

    /// The start of a close that had to wait for reserved size.
    pub fn closing(&self) -> Option<&'a Certified> {
        self.find(|record| matches!(record, Record::Closing { .. }))
    }

    pub fn close(&self) -> Option<&'a Certified> {
        self.find(|record| matches!(record, Record::Closed { .. }))
    }

    pub fn find(&self, wanted: impl Fn(&Record) -> bool) -> Option<&'a Certified> {
        self.story.iter().copied().find(|found| wanted(&found.record))
    }

    pub fn filled(&self) -> u64 {
        self.trades.iter().map(|paid| paid.did.lots).sum()
    }

    /// What its answer said of the order that it replaced, and the own offers that it cancelled.
    pub fn effects(&self) -> Option<(Option<Replaced>, &'a [Id])> {
        let id = action_id(self.request);
        self.calls.iter().flat_map(|call| call.records()).find_map(|found| match &found.record {
            Record::Effects { id: of, replaced, own_offers, .. } if *of == id => {
                Some((*replaced, own_offers.as_slice()))
            }
            _ => None,
        })
    }

    /// The lots that a replacement was spared of its signed size. Its receipt shows them if it may rest.
    pub fn counted(&self) -> u64 {
        let Action::Place(Order { replaces: Some(_), limit, .. }) = self.action else { return 0 };
        let by_receipt = match self.receipt().map(|it| &it.record) {
            Some(Record::Escrowed { offer: Some(offer), .. }) => limit.lots.checked_sub(offer.lots),
            _ => None,
        };
        let told = || self.effects().and_then(|(replaced, _)| Some(replaced?.counted));
        by_receipt.or_else(told).filter(|_| self.request.counts_fills()).unwrap_or_default()
    }

    /// Whether it ended, or was refused, because of a fill that was undecided or failed (D12, D15).
    pub fn is_contended(&self) -> bool {
        let answers = self.answers(action_id(self.request)).map(|it| it.1);
        self.story.iter().copied().chain(answers).any(|it| {
            matches!(
                it.record,
                Record::Closed { cause: Cause::Contended, .. }
                    | Record::Refused { reason: Reason::Contended, .. }
                    | Record::Completed { reason: Some(Some(Reason::Contended)), .. }
            )
        })
    }

    /// Whether it is a replacement that closed its old order, and then escrowed nothing (O3).
    pub fn is_unplaced(&self) -> bool {
        let is_empty =
            |it: &Certified| matches!(it.record, Record::Escrowed { amount: 0, offer: None, .. });
        matches!(self.action, Action::Place(Order { replaces: Some(_), .. }))
            && self.receipt().is_some_and(is_empty)
    }

    /// The most that an order may fill.
    pub fn size(&self) -> Option<u64> {
        self.legs().first().map(|(limit, _)| limit.lots)
    }

    /// What reductions have taken off it.
    pub fn reduced(&self) -> u64 {
        let released = |it: &&Certified| match it.record {
            Record::Reduced { released, .. } => released,
            _ => 0,
        };
        self.story.iter().map(released).sum()
    }

    /// The order with the size that it had in the end, if it is of a kind that rests.
    pub fn resting(&self) -> Option<Order> {
        match self.action {
            _ if self.is_unplaced() => None,
            Action::Place(order) if matches!(order.tif, Tif::Gtc | Tif::PostOnly) => {
                let lots = self.size()?.saturating_sub(self.reduced());
                Some(Order { limit: Limit { lots, ..order.limit }, ..*order })
            }
            _ => None,
        }
    }

    /// Whether it is a sweep or a fok.
    pub fn is_all_or_none(&self) -> bool {
        matches!(self.action, Action::Sweep { .. } | Action::Place(Order { tif: Tif::Fok, .. }))
    }

    /// Each limit that was signed, with the offers that it is confined to.
    pub fn legs(&self) -> Vec<(Limit, &'a [Id])> {
        match self.action {
            Action::Place(order) if self.is_unplaced() => {
                vec![(Limit { lots: 0, ..order.limit }, &[])]
            }
            Action::Place(order) => {
                vec![(
                    Limit { lots: order.limit.lots.saturating_sub(self.counted()), ..order.limit },
                    &[],
                )]
            }
            Action::Take { limit, offer, .. } => vec![(*limit, std::slice::from_ref(offer))],
            Action::Sweep { legs, .. } => {
                legs.iter().map(|(limit, offers)| (*limit, offers.as_slice())).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The leg that a payment belongs to.
    pub fn leg_of(&self, paid: &Payment) -> usize {
        if matches!(self.action, Action::Sweep { .. }) { paid.trade.leg.into() } else { 0 }
    }

    pub fn filled_in(&self, leg: usize) -> u64 {
        self.trades.iter().filter(|paid| self.leg_of(paid) == leg).map(|paid| paid.did.lots).sum()
    }

    pub fn fee(&self) -> Option<Fee> {
        match self.action {
            Action::Place(Order { fee, .. })
            | Action::Take { fee, .. }
            | Action::Sweep { fee, .. } => *fee,
            _ => None,
        }
    }
}

impl<'a> View<'a> {
    pub fn new(events: &'a [Event]) -> Result<Self> {
        let Some(Event::Start { genesis, accounts, funder, alone }) = crate::log::start_of(events)
        else {
            bail!("the record has no start");
        };
        let (accounts, funder, alone) = (accounts.iter().copied().collect(), *funder, *alone);
        let (acts, histories, claims, last, settled, chains, decisions) = Default::default();
        let mut view = Self {
            events,
            genesis,
            network: crate::evidence::network_id(genesis),
            accounts,
            funder,
            alone,
            acts,
            histories,
            claims,
            last,
            settled,
            chains,
            decisions,
            timeline: Timeline::of(events),
            steps: Steps::of(events),
        };
        events.iter().enumerate().for_each(|(position, event)| view.add(position, event));
        let mut listed = HashMap::new();
        view.last.clone().into_values().for_each(|found| view.attribute(found, &mut listed));
        Ok(view)
    }

    fn add(&mut self, position: usize, event: &'a Event) {
        match event {
            Event::Signed(request) => {
                let (calls, answered, admission, story, releases, trades) = Default::default();
                let (action, signed) = (&request.actions[0].1, position);
                self.acts.insert(
                    action_id(request),
                    Act {
                        request,
                        action,
                        calls,
                        signed,
                        answered,
                        admission,
                        story,
                        releases,
                        trades,
                    },
                );
            }
            Event::Posted { id, call, .. } => {
                let Some(act) = self.acts.get_mut(id) else { return };
                act.calls.push(call);
                if let Reply::Answer(_) = call.reply {
                    act.answered.get_or_insert(position);
                }
            }
            Event::History { account, group, records } => {
                self.histories.insert((*account, *group), records);
                self.last.extend(records.iter().map(|found| (found.at, found)));
            }
            Event::Admissions(all) => {
                for admission in all {
                    if let Some(act) = self.acts.get_mut(&admission.id) {
                        act.admission.get_or_insert(*admission);
                    }
                }
            }
            Event::Chain { group, links, .. } => _ = self.chains.insert(*group, links),
            Event::Decided(decision) => self.decisions.push(*decision),
            Event::Claims { offer, records } => _ = self.claims.insert(*offer, records),
            _ => {}
        }
    }

    /// `listed` has the trades so far of each whole record, which its shares repeat.
    fn attribute(&mut self, found: &'a Certified, listed: &mut HashMap<Ref, Vec<&'a Trade>>) {
        let at = found.at;
        let own = subject(&found.record).filter(|id| id.group == at.group);
        if let Some(act) = own.and_then(|id| self.acts.get_mut(&id)) {
            act.story.push(found);
        }
        if let Record::Released { order, .. } = found.record
            && let Some(act) = self.acts.get_mut(&order).filter(|_| order.group == at.group)
        {
            act.releases.push(found);
        }
        let Some((fill, trades)) = found.record.settlement() else { return };
        let whole = Ref { index: found.record.share().map_or(at.index, |it| it.whole), ..at };
        let listed = listed.entry(whole).or_default();
        let trades: Vec<_> = trades.iter().filter(|trade| !listed.contains(trade)).collect();
        listed.extend(&trades);
        self.settled.entry((at.group, fill)).or_default().extend(&trades);
        for trade in trades {
            for (party, did) in trade.sides() {
                if self.genesis.payer(did.market, did.side) == at.group
                    && let Some(act) = self.acts.get_mut(&party.order)
                {
                    act.trades.push(Payment { at, fill, trade, party, did });
                }
            }
        }
    }

    /// Both groups of each market in which an order trades.
    pub fn groups_of(&self, act: &Act) -> Vec<u16> {
        let both = |it: Limit| {
            [it.side, it.side.opposite()].map(|side| self.genesis.payer(it.market, side))
        };
        act.legs().into_iter().flat_map(|(limit, _)| both(limit)).collect()
    }

    /// Whether an order had expired when its group's time was `time`. The other group's clock may say so first (D14).
    pub fn has_expired(&self, id: Id, order: &Order, time: u64) -> bool {
        let told = self
            .steps
            .senders_times
            .get(&order.limit.market)
            .filter(|_| order.limit.side == Side::Sell);
        let senders = told.and_then(|told| told[..told.partition_point(|it| it.0 <= time)].last());
        let keepers = self.steps.expired.get(&id).copied();
        let time = time.max(keepers.max(senders.map(|it| it.1)).unwrap_or_default());
        order.expires_at.is_some_and(|expiry| expiry <= time)
    }

    /// Where a setting took effect, whether or not a client heard of that.
    pub fn setting(&self, id: Id, act: &Act<'a>) -> Option<&'a Certified> {
        let is_it = |it: &&Certified| matches!(it.record, Record::Acknowledged { id: of, .. } | Record::Noted { id: of, .. } if of == id);
        let history =
            self.histories.get(&(act.request.owner, id.group)).copied().unwrap_or_default();
        act.acknowledgement(id)
            .or_else(|| self.steps.answers.get(&id).copied().into_iter().chain(history).find(is_it))
    }

    /// Every call that the clients made.
    pub fn calls(&self) -> impl Iterator<Item = &'a Call> + use<'a> {
        self.events.iter().filter_map(|event| match event {
            Event::Posted { call, .. } | Event::Read { call, .. } => Some(call),
            _ => None,
        })
    }

    /// Whether a party to the trade is one of the clients, so that both groups' histories should have it.
    pub fn is_ours(&self, trade: &Trade) -> bool {
        trade.sides().iter().any(|(party, _)| self.accounts.contains(&party.owner))
    }

    /// How many times the base's and the quote's group each settled a trade.
    pub fn settlements(&self, fill: FillId, trade: &Trade) -> [usize; 2] {
        trade.sides().map(|(_, did)| {
            let trades = self.settled.get(&(self.genesis.payer(did.market, did.side), fill));
            trades.into_iter().flatten().filter(|other| **other == trade).count()
        })
    }
}
