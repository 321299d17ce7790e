//! Money that is made or spent twice, and fills that are not as signed.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::wire::{Action, FillId, Record, Stage, Tif};

fn fill_of(found: &Certified, wanted: Stage) -> Option<FillId> {
    match &found.record {
        Record::Filled { terms, stage, .. } if *stage == wanted => Some(terms.fill),
        _ => None,
    }
}

#[test]
fn an_atom_from_nowhere_is_caught() {
    assert!(
        Forgery::new()
            .edit(change!(Record::Account { free, .. } => *free += 1))
            .breaks("assets conserved")
    );
}

#[test]
fn an_offer_without_its_own_escrow_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.lists().flatten() {
        if let Record::Account { free, escrowed, .. } = &mut found.record {
            (*free, *escrowed) = (*free + *escrowed - *escrowed / 2, *escrowed / 2);
        }
    }
    assert!(forgery.breaks("no double spend"));
}

#[test]
fn an_overfill_is_caught() {
    let more =
        change!(Record::Filled { terms, stage: Stage::Settled, .. } => terms.trades[0].lots += 12);
    assert!(Forgery::new().edit(more).breaks("no overfill"));
}

#[test]
fn half_a_fill_or_part_of_a_sweep_is_caught() {
    let mut forgery = Forgery::new();
    let half = forgery.pick(|it| fill_of(it, Stage::Settled).map(|_| it.at));
    assert!(forgery.without(|it| it.at == half).breaks("all legs or none"));
    let longer = Forgery::new().resign(|action| {
        if let Action::Sweep { legs, .. } = action {
            legs.push(legs[0].clone());
        }
    });
    assert!(longer.breaks("all legs or none"));
}

#[test]
fn a_fill_undone_in_both_groups_is_caught() {
    let mut forgery = Forgery::new();
    let fill = forgery.answers().find_map(|it| fill_of(it, Stage::Settled));
    assert!(forgery.without(|it| fill_of(it, Stage::Settled) == fill).breaks("no fill undone"));
}

#[test]
fn a_worse_price_or_a_higher_fee_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.lists().flatten() {
        if let Record::Filled { terms, .. } = &mut found.record {
            terms.trades[0].price += 1;
        }
    }
    assert!(forgery.report().contains("and got Trade"));
    assert!(
        Forgery::new()
            .edit(change!(Record::FeePaid { amount, .. } => *amount += 1))
            .breaks("limits kept")
    );
}

#[test]
fn a_self_trade_or_a_post_only_taker_is_caught() {
    let own = change!(Record::Filled { terms, stage: Stage::Settled, .. } => terms.trades[0].offer.owner = terms.trades[0].claimant.owner);
    assert!(Forgery::new().edit(own).breaks("no barred trade"));
    let passive = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.tif = Tif::PostOnly;
        }
    });
    assert!(passive.breaks("no barred trade"));
}
