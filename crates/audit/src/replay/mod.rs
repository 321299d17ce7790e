//! Replays one group's records against the auditor's own model of its ledger.

mod accounts;
mod actions;
mod answers;
mod bonds;
mod claims;
mod client_ids;
mod crowding;
mod entries;
mod fills;
mod keeping;
mod keys;
mod listings;
mod orders;
mod priority;
mod replacing;
mod requests;
mod rule;
mod session_switches;
mod settling;
mod shares;
mod stops;
mod streams;
mod switches;
mod tape;
mod under_way;
mod upgrading;

use crate::{
    GroupReport, GroupSummary, Network, Violation,
    chain::{Commit, Stop, place},
    summary::Evidence,
    violation::{Check, Fault, require},
};
use harbourline_types::{
    ActionId, Digest, Genesis, GroupId, Header, Millis, Record, RecordRef, Rules, Shares,
};
use rule::{Has, Rule};
use std::sync::Arc;

pub(crate) struct Replay {
    genesis: Arc<Genesis>,
    group: GroupId,
    epoch: u32,
    /// The rules by which the record is judged (V1).
    rules: Rules,
    time: Millis,
    /// The record being replayed.
    at: RecordRef,
    chain: Vec<Digest>,
    /// The first height that can be cited only with its mark.
    marked_from: Option<u64>,
    accounts: accounts::Accounts,
    actions: actions::Actions,
    orders: orders::Orders,
    bonds: crate::Map<ActionId, bonds::Bond>,
    stops: stops::Stops,
    switches: switches::Switches,
    session_switches: session_switches::SessionSwitches,
    under_way: under_way::UnderWay,
    vacated: crate::Map<ActionId, replacing::Vacated>,
    fills: fills::Fills,
    unentered: entries::Unentered,
    keeping: keeping::Keeping,
    awaited: answers::Awaited,
    streams: streams::Streams,
    tape: tape::Tape,
    evidence: Evidence,
    report: GroupReport,
}

impl Replay {
    pub fn new(network: &Network, group: GroupId) -> Replay {
        let (genesis, own) = (network.genesis.as_founded(), network.genesis.newcomer(group));
        let opening = own.filter(|it| genesis.learn_newcomer(it)).map(|it| Arc::new(it.opening()));
        Replay {
            genesis: Arc::new(genesis),
            group,
            epoch: 0,
            rules: Rules::FIRST,
            time: 0,
            at: RecordRef { group, height: 0, index: 0 },
            chain: Vec::new(),
            marked_from: None,
            accounts: accounts::Accounts::new(opening.as_ref().unwrap_or(&network.opening), group),
            actions: actions::Actions::new(&network.genesis),
            orders: Default::default(),
            bonds: Default::default(),
            stops: Default::default(),
            switches: Default::default(),
            session_switches: Default::default(),
            under_way: Default::default(),
            vacated: Default::default(),
            fills: Default::default(),
            unentered: Default::default(),
            keeping: Default::default(),
            awaited: Default::default(),
            streams: Default::default(),
            tape: Default::default(),
            evidence: Evidence::default(),
            report: GroupReport {
                group,
                height: 0,
                records: 0,
                fills: 0,
                open_fills: Vec::new(),
                longest_hold_ms: 0,
                long_holds: Vec::new(),
                balances: Vec::new(),
                totals: Default::default(),
            },
        }
    }

    pub fn apply(&mut self, Commit { header, records }: Commit) -> Result<(), Violation> {
        self.begin(&header).map_err(|fault| fault.in_commit(header.group, header.height))?;
        let shares = Shares::among(&records);
        for index in 0..records.len() {
            shares::check(&records, index).map_err(|fault| fault.at(place(&header, index)))?;
        }
        let named = requests::check(&records);
        for (index, record) in records.into_iter().enumerate() {
            self.at = place(&header, index);
            self.accounts.count(&shares, self.at.index, &record);
            // A share moves nothing.
            if record.share().is_some() {
                continue;
            }
            self.note_answer(&record);
            self.record(record).map_err(|fault| fault.at(self.at))?;
        }
        // That spoils no balance or order, so the rest is still audited.
        if let Some(id) = self.actions.blind.take() {
            self.outdated(crate::violation::fault!(
                Signed,
                "{id} runs, though it cites a commit unseen"
            ));
        }
        self.run_books()?;
        self.check_causes()
            .and_then(|()| self.check_stops_entered())
            .map_err(|fault| fault.in_commit(header.group, header.height))?;
        for id in self.orders.end_commit() {
            self.actions.client_ids.ended(&id, self.time);
        }
        self.actions.client_ids.forget_old(self.time);
        self.actions.forget_old(self.group, self.time, self.grace());
        let taped = self.tape.end_commit(self.rules >= tape::SINCE);
        self.accounts
            .end_commit()
            .and(taped)
            .and(if self.rules >= requests::SINCE { named } else { Ok(()) })
            .map_err(|fault| fault.in_commit(header.group, header.height))
    }

    fn begin(&mut self, header: &Header) -> Check {
        let previous = *self.chain.last().unwrap_or(&Digest::ZERO);
        require!(header.previous == previous, OneHistory, "it does not follow the header before");
        require!(header.time >= self.time, OneHistory, "group time falls");
        require!(header.epoch == self.epoch, Certified, "members of another epoch signed it");
        self.chain.push(header.digest(self.genesis.id()));
        self.time = header.time;
        self.switches.firings = 0;
        self.report.height = header.height;
        self.report.records += u64::from(header.records);
        Ok(())
    }

    fn record(&mut self, record: Record) -> Check {
        match record {
            Record::Admitted(request) => self.admitted(request, &[]),
            Record::PartlyAdmitted { request, skipped } => self.admitted(request, &skipped),
            Record::Duplicate(duplicate) => self.actions.pass_over(duplicate.id),
            Record::Effects(effects) => self.effects(&effects),
            Record::Stopped { owner, market, by, under_way } => {
                self.stopped(owner, market, by)?;
                self.note_under_way((owner, market), by, under_way);
                Ok(())
            }
            Record::SwitchDone { owner, stopped, finished, .. } => {
                self.switch_done(owner, stopped, &finished)
            }
            // A replacement that is not placed has an empty receipt (O10).
            Record::Escrowed(receipt) if receipt.amount == 0 => self.escrowed(&receipt),
            // In format 7, one that was entered before a halt rested all the same.
            Record::Escrowed(receipt)
                if !self.rules.has(Rule::OneLine)
                    && self.is_entered_by_right(&receipt.id, receipt.owner) =>
            {
                self.escrowed(&receipt)
            }
            Record::Escrowed(receipt) => {
                self.escrowed(&receipt).and_then(|()| self.check_markets_open(receipt.id))
            }
            Record::Completed(completed) => self.completed(&completed),
            Record::Refused { id, reason, .. } => self.refused(id, reason),
            Record::Closed(closed) => self.closed(&closed),
            Record::Reduced(reduced) => self.reduced(&reduced),
            Record::NothingToCancel { id, owner, order, fate } => {
                self.nothing_to_cancel(id, owner, order, &fate)
            }
            Record::Transferred { id, from, to, amount, memo } => {
                self.transferred(id, from, to, amount, memo)?;
                require!(!self.is_closed(to), TrueRecords, "{id} pays a reserve that is closed");
                self.accounts.pay(&from, &to, amount)
            }
            Record::Trickled { id, from, to, amount } => {
                self.transferred(id, from, to, amount, None)?;
                require!(amount < self.largest_bond(), TrueRecords, "{id} is too large to pool");
                let reserve = self.genesis[self.group].reserve;
                let is_lost = reserve == Some(to) && self.rules >= keys::SINCE;
                require!(!is_lost, TrueRecords, "the withdrawal {id} is kept from the issuer");
                self.accounts.trickle(&from, &to, amount)
            }
            Record::Pooled { owner, transfers, amount } => {
                self.accounts.pooled(&owner, (transfers, amount))
            }
            Record::Acknowledged { id, owner, .. } => self.acknowledged(id, owner, &[]),
            Record::StopDone { id, owner, finished, .. } => self.acknowledged(id, owner, &finished),
            Record::Skipped { id, fate } => self.actions.check_fate(id, &fate),
            Record::Claimed(claimed) => self.claimed(&claimed),
            Record::Sent(envelope) => {
                self.note_approval(&envelope.message);
                self.note_told_firing(&envelope)?;
                self.sent(envelope)
            }
            Record::Filled(filled) => self.filled(filled),
            Record::Aborted { fill, .. } => self.aborted(fill, None),
            Record::PairAborted { fill, with } => self.aborted(fill, Some(with)),
            Record::Closing { order, owner, cause, .. } => self.closing(order, &owner, cause),
            Record::Account(change) => self.accounts.check_change(&change, self.at.height),
            Record::Reading { query, reading, .. } | Record::Provisional { query, reading, .. } => {
                self.accounts.check_reading(&query, &reading)
            }
            Record::Handover(_) => {
                self.epoch += 1;
                Ok(())
            }
            Record::Listing(listing) => self.listed(listing),
            Record::Joined(newcomer) => self.joined(*newcomer),
            Record::Noted { id, owner, action } => self.noted(id, owner, &action),
            Record::Restated(_)
            | Record::Round(_)
            | Record::SharedStep(_)
            | Record::Salt { .. } => Ok(()),
            Record::Passing(passing) => {
                self.actions.client_ids.pass(&passing, self.time);
                self.switches.firings += 1;
                Ok(())
            }
            Record::Heard { group, time } => {
                self.orders.heard.insert(group, time);
                Ok(())
            }
            Record::Restored(offer) => self.change(offer, |order| {
                order.claims.gives_way = false;
                Ok(())
            }),
            Record::Ran(ran) => self.ran(*ran),
            Record::Rules(rules) => self.begin_rules(rules),
            Record::Tape(entries) => entries.iter().try_for_each(|entry| self.taped(entry)),
            Record::Gone(offers) => offers.iter().try_for_each(|gone| self.gone(gone)),
            Record::Released { order, .. } => self.release_escrow(order),
            Record::Bonded { id, owner, amount, until } => self.bonded(id, owner, amount, until),
            // The model works out fees for itself, and the statements must match it.
            Record::FeePaid { .. } | Record::Depth(_) => Ok(()),
        }
    }

    fn has_one_book(&self) -> bool {
        self.rules.has(Rule::OneBook)
    }

    /// Notes a fault that another group could have caused, if it is over-faulted.
    fn irregular(&mut self, fault: Fault) {
        self.evidence.irregular.get_or_insert(fault.at(self.at));
    }

    /// Notes a fault that old rules are known to have had. What follows it is still audited.
    fn outdated(&mut self, fault: Fault) {
        self.evidence.outdated.get_or_insert(fault.at(self.at));
    }

    pub fn finish(mut self, stop: Option<Stop>) -> GroupSummary {
        self.close_fills();
        self.report.balances = self.accounts.changed();
        self.report.totals = self.accounts.totals();
        self.evidence.streams = self.streams.ends();
        let (gap, violation) = match stop {
            Some(Stop::Gap(height)) => (Some(height), None),
            Some(Stop::Broken(violation)) => (None, Some(violation)),
            None => (None, None),
        };
        let Replay { report, chain, evidence, .. } = self;
        GroupSummary { report, gap, violation, chain, evidence }
    }
}
