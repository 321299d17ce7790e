//! One account's part of a record that names accounts which are strangers to each other (A8).
//!
//! Such a record stays in history as it is, and shares follow it. For its owner, a share stands in
//! place of the whole: in its history, in its stream, and in all that it may fetch.

mod encoding;

use crate::{
    Account, Envelope, FillId, FillStage, Filled, Message, Open, Party, Record, Step, Terms, Trade,
    codec,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Whose share a record is, and of what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// The index of the whole record in the same commit.
    pub whole: u32,
    pub owner: Account,
}

impl Share {
    /// Where the shares of the record at the index `whole` would stand. Each has a salt before it (A9).
    pub fn indices_after(whole: u32) -> impl Iterator<Item = u32> {
        (whole..=u32::MAX).step_by(2).skip(1)
    }
}

/// One claimant's legs of a match's Open, or its trades of a match's Granted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedStep {
    pub share: Share,
    pub fill: FillId,
    pub step: Step,
}

/// The items of each owner, in their order.
fn by_owner<T>(items: impl Iterator<Item = (Account, T)>) -> BTreeMap<Account, Vec<T>> {
    let mut owned = BTreeMap::<_, Vec<_>>::new();
    items.for_each(|(owner, item)| owned.entry(owner).or_default().push(item));
    owned
}

impl Trade {
    pub fn parties(&self) -> [Party; 2] {
        [self.claimant, self.offer]
    }
}

impl Terms {
    /// Whether each of its trades is one of `others`, under the same id.
    pub fn is_among(&self, others: &Terms) -> bool {
        let theirs: HashSet<_> = others.numbered().collect();
        self.fill == others.fill && self.numbered().all(|trade| theirs.contains(&trade))
    }
}

impl Open {
    /// The owner of all its legs. A match may have none.
    pub fn sole_claimant(&self) -> Option<Account> {
        let first = self.legs.first()?.claimant.owner;
        self.legs.iter().all(|leg| leg.claimant.owner == first).then_some(first)
    }
}

impl Filled {
    /// The shares that follow it, if it stands at the index `whole`. The `sole_party` needs none: it
    /// owns all of the fill's legs, or is the one taker of a match. Nor does the one maker that a sole
    /// claimant meets in a fill of two groups. To anyone else the record, the pledges in its proof or
    /// its certificate could show a stranger.
    pub fn shares(&self, whole: u32, sole_party: Option<Account>) -> Vec<Record> {
        let Terms { fill, trades, .. } = &self.terms;
        let is_of_two = |trade: &Trade| {
            Some(trade.claimant.owner) == sole_party && trade.offer.owner == trades[0].offer.owner
        };
        if trades.iter().all(is_of_two) && self.stage == FillStage::Settled {
            return Vec::new();
        }
        let parts = self.terms.numbered().flat_map(|(position, trade)| {
            let [claimant, maker] = trade.parties().map(|party| party.owner);
            let owners = [Some(claimant), Some(maker).filter(|maker| *maker != claimant)];
            owners.into_iter().flatten().map(move |owner| (owner, (position, *trade)))
        });
        let share = |(owner, own): (Account, Vec<(u32, Trade)>)| {
            let (positions, trades) = own.into_iter().unzip();
            let filled = Filled::new(
                Terms { fill: *fill, salt: None, trades, positions },
                vec![],
                self.stage,
                self.held_ms,
            );
            Record::Filled(Filled { share: Some(Share { owner, whole }.into()), ..filled })
        };
        let shared = parts.filter(|(owner, _)| Some(*owner) != sole_party);
        by_owner(shared).into_iter().map(share).collect()
    }
}

impl Envelope {
    /// The shares that follow it, if it stands at the index `whole` and has several claimants.
    pub fn shares(&self, whole: u32) -> Vec<Record> {
        let Message::Fill(fill, step) = &self.message else { return Vec::new() };
        let steps: Vec<_> = match step {
            Step::Open(open) if open.sole_claimant().is_none() => {
                let own =
                    |legs| Open { kind: open.kind.clone(), legs, bench: open.bench, salt: None };
                let legs = by_owner(open.legs.iter().map(|leg| (leg.claimant.owner, leg.clone())));
                legs.into_iter()
                    .map(|(owner, legs)| (owner, Step::Open(own(legs).into())))
                    .collect()
            }
            Step::Granted(all)
                if all.iter().any(|it| it.claimant.owner != all[0].claimant.owner) =>
            {
                let trades = by_owner(all.iter().map(|trade| (trade.claimant.owner, *trade)));
                trades.into_iter().map(|(owner, own)| (owner, Step::Granted(own.into()))).collect()
            }
            _ => return Vec::new(),
        };
        let shared =
            |(owner, step)| SharedStep { share: Share { owner, whole }, fill: *fill, step };
        steps.into_iter().map(|part| Record::SharedStep(shared(part).into())).collect()
    }
}

impl Record {
    pub fn share(&self) -> Option<Share> {
        match self {
            Record::Filled(filled) => filled.share.as_deref().copied(),
            Record::SharedStep(shared) => Some(shared.share),
            _ => None,
        }
    }

    /// The step that its group took in a fill's first run, or a share of that.
    pub fn step(&self) -> Option<(FillId, &Step)> {
        match self {
            Record::Sent(Envelope { message: Message::Fill(fill, step), .. }) => {
                Some((*fill, step))
            }
            Record::SharedStep(shared) => Some((shared.fill, &shared.step)),
            _ => None,
        }
    }

    /// The shares of this record, which stands at `index` among a commit's `encoded` ones.
    pub fn shares_among(&self, index: u32, encoded: &[Bytes]) -> Vec<(u32, Record)> {
        let may_have_any = matches!(self, Record::Filled(_) | Record::Sent(_));
        let is_its = |record: &Record| record.share().is_some_and(|share| share.whole == index);
        let share =
            |at: u32| Some((at, codec::decode(encoded.get(at as usize)?).ok().filter(is_its)?));
        Share::indices_after(index).take_while(|_| may_have_any).map_while(share).collect()
    }
}

/// The shares among some records of one commit. They say in whose history each record belongs.
#[derive(Clone, Debug, Default)]
pub struct Shares(BTreeSet<Share>);

impl Shares {
    pub fn among<'a>(records: impl IntoIterator<Item = &'a Record>) -> Shares {
        Shares(records.into_iter().filter_map(Record::share).collect())
    }

    /// Whether `owner` has a share in place of the record at the index `whole`.
    pub fn replace(&self, whole: u32, owner: &Account) -> bool {
        !self.0.is_empty() && self.0.contains(&Share { owner: *owner, whole })
    }

    /// How many of them stand for the record at the index `whole`.
    pub fn count_of(&self, whole: u32) -> usize {
        let first = Share { whole, owner: crate::PublicKey([0; 32]) };
        self.0.range(first..).take_while(|share| share.whole == whole).count()
    }

    /// Calls `visit` with each account in whose history `record` belongs, maybe repeatedly.
    pub fn for_each_account(&self, index: u32, record: &Record, mut visit: impl FnMut(&Account)) {
        record.for_each_account(|account| {
            if !self.replace(index, account) {
                visit(account);
            }
        });
    }

    pub fn concerns(&self, index: u32, record: &Record, account: &Account) -> bool {
        record.concerns(account) && !self.replace(index, account)
    }
}
