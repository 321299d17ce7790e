//! Money is neither made, lost nor spent twice.

use super::view::View;
use super::{Tally, reads, require};
use crate::evidence::Certified;
use crate::wire::{Holding, Id, Key, Limit, Record};
use std::collections::{BTreeMap, HashMap};

/// What a record adds to an account's free plus escrowed balance.
fn gain(view: &View, account: Key, found: &Certified) -> i128 {
    let flow = |from: Key, to: Key, amount: i128| {
        (i128::from(to == account) - i128::from(from == account)) * amount
    };
    if let Record::Transferred { from, to, amount, .. } | Record::FeePaid { from, to, amount, .. } =
        found.record
    {
        return flow(from, to, amount.into());
    }
    match found.record {
        Record::Trickled { from, amount, .. } if from == account => return -i128::from(amount),
        Record::Pooled { owner, amount, .. } if owner == account => return amount.into(),
        _ => {}
    }
    let trades = found.record.settled_trades().iter();
    let halves = trades.map(|trade| trade.sides()).flat_map(|[a, b]| [(a, b.0), (b, a.0)]);
    halves
        .filter(|((_, did), _)| view.genesis.payer(did.market, did.side) == found.at.group)
        .map(|((payer, did), payee)| flow(payer.owner, payee.owner, view.genesis.cost(did)))
        .sum()
}

/// Free plus escrowed.
fn total(free: u64, escrowed: u64) -> i128 {
    i128::from(free) + i128::from(escrowed)
}

/// Each balance is the sum of its account's transfers, trades and fees, and all balances add up as they did at the start.
pub fn conserved(view: &View, tally: &mut Tally) {
    let mut readings = HashMap::<_, Vec<Holding>>::new();
    for (account, found, holding) in reads::balances(view) {
        readings.entry((account, found.at.group)).or_default().push(holding);
    }
    let mut sums = BTreeMap::<u16, i128>::new();
    for (&(account, group), history) in &view.histories {
        let (mut balance, mut changes) = (0, 0);
        for commit in history.chunk_by(|a, b| a.at.height == b.at.height) {
            balance += commit.iter().map(|found| gain(view, account, found)).sum::<i128>();
            for found in commit {
                let Record::Account { sequence, free, escrowed, .. } = found.record else {
                    continue;
                };
                changes += 1;
                let right = sequence == changes && total(free, escrowed) == balance;
                require!(
                    tally,
                    right,
                    "{:?} says {:?}, but change {changes} should leave {balance}",
                    found.at,
                    found.record
                );
                (balance, changes) = (total(free, escrowed), sequence);
            }
        }
        let last = readings.get(&(account, group)).and_then(|all| all.last());
        let right =
            last.is_some_and(|it| (total(it.free, it.escrowed), it.sequence) == (balance, changes));
        require!(
            tally,
            right,
            "{account:?} ends with {last:?} in group {group}, but its history with {balance}"
        );
        *sums.entry(group).or_default() += last.map_or(0, |it| total(it.free, it.escrowed));
    }
    for (group, sum) in sums.into_iter().filter(|_| view.alone) {
        let funder = readings.get(&(view.funder, group)).map_or(&[][..], Vec::as_slice);
        let given = funder
            .first()
            .zip(funder.last())
            .map(|(a, b)| total(a.free, a.escrowed) - total(b.free, b.escrowed));
        require!(
            tally,
            given == Some(sum),
            "the clients hold {sum} in group {group}, but were given {given:?}"
        );
    }
}

/// After every commit, an account has paid no more than it got, and its escrow covers all its open offers at once.
pub fn no_double_spend(view: &View, tally: &mut Tally) {
    for (&(account, _), history) in &view.histories {
        let (mut balance, mut open) = (0, HashMap::new());
        for commit in history.chunk_by(|a, b| a.at.height == b.at.height) {
            for found in commit {
                balance += gain(view, account, found);
                follow_offers(view, account, found, &mut open);
            }
            let promised: i128 = open.values().map(|limit| view.genesis.cost(*limit)).sum();
            for found in commit {
                let Record::Account { escrowed, .. } = found.record else { continue };
                let covered = promised <= balance.min(escrowed.into());
                require!(
                    tally,
                    covered,
                    "at {:?}, {account:?} has {balance} and escrows {escrowed}, but offers {promised}",
                    found.at
                );
            }
        }
    }
}

/// Keeps in `open` what remains of the account's offers in the record's group.
fn follow_offers(view: &View, account: Key, found: &Certified, open: &mut HashMap<Id, Limit>) {
    match &found.record {
        Record::Escrowed { id, owner, .. } if *owner == account => {
            let placed = |act: &super::view::Act| {
                Some((*id, Limit { lots: act.size()?, ..act.resting()?.limit }))
            };
            open.extend(view.acts.get(id).and_then(placed));
        }
        Record::Reduced { order, released, .. } => {
            open.entry(*order).and_modify(|rest| rest.lots = rest.lots.saturating_sub(*released));
        }
        Record::Closing { order, .. } | Record::Closed { order, .. } => _ = open.remove(order),
        record => {
            for (party, did) in record.settled_trades().iter().flat_map(|it| it.sides()) {
                match open.get_mut(&party.order) {
                    Some(rest) if rest.lots > did.lots => rest.lots -= did.lots,
                    _ => _ = open.remove(&party.order),
                }
            }
        }
    }
}
