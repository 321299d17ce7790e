//! Traders and groups sign whatever they like. A certificate that verifies still keeps to all that
//! docs/proofs.md says of one, which `Tale::promises` states again in its own way.

use crate::corpus::{CORPUS, Case, File, only};
use crate::mutate::{Mutator, seeded};
use harbourline_types::{fixture::trader_key, *};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

/// What a certificate file says, before anyone signs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tale {
    at: RecordRef,
    answer: Record,
    request: Option<Asked>,
    effects: Option<(RecordRef, Effects)>,
    deals: Vec<Deal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Asked {
    at: RecordRef,
    trader: u64,
    /// The owner whose trading key the trader holds, if it is not itself.
    account: Option<Account>,
    group: GroupId,
    admit_by: Millis,
    actions: Vec<(u64, Action)>,
    skipped: Vec<u8>,
    is_older: bool,
    is_stamped: bool,
    is_full_size: bool,
    is_signed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Deal {
    terms: Terms,
    height: Height,
    is_agreed: bool,
}

impl Asked {
    fn request(&self) -> Request {
        let key = trader_key(self.trader).public();
        let owner = self.account.unwrap_or(key);
        let mut request = Request::new(owner, self.group, self.admit_by, Vec::new());
        request.signer = Some(key).filter(|key| *key != owner);
        request.form = if self.is_stamped && !self.is_older { Form::Fifth } else { Form::Older };
        request.stamp = self.is_stamped.then_some(Stamp { time: 1, session: 2, sequence: 3 });
        for (number, action) in &self.actions {
            let extra = (self.is_stamped && self.is_full_size).then_some(Extra::FullSize);
            request.push(*number, action.clone(), extra);
        }
        request
    }

    fn record(&self) -> Record {
        let key = trader_key(self.trader + u64::from(!self.is_signed));
        let request = self.request().sign(CORPUS.genesis.id(), &key).into();
        match self.skipped.clone() {
            skipped if skipped.is_empty() => Record::Admitted(request),
            skipped => Record::PartlyAdmitted { request, skipped },
        }
    }
}

/// Returns the words if the condition is false.
macro_rules! promise {
    ($condition:expr, $words:literal) => {
        if !$condition {
            return Err($words);
        }
    };
}

type Kept = Result<(), &'static str>;

fn pays_in(limit: &Limit) -> Option<GroupId> {
    Some(CORPUS.genesis.market(limit.market)?.paying_group(limit.side))
}

fn is_within(limit: &Limit, price: u128, bound: u128) -> bool {
    if limit.side == Side::Buy { price <= bound } else { price >= bound }
}

impl Tale {
    /// As history from before the fifth form has it, where another action could have had its id.
    fn older(mut self) -> Tale {
        let asked = self.request.as_mut().unwrap();
        let new = asked.request();
        asked.is_older = true;
        let (old, mut text) = (asked.request(), serde_json::to_string(&self).unwrap());
        let id = self.answer.subject().unwrap();
        let position = new.identified().position(|(its, _)| its == id).unwrap();
        text = text.replace(&id.tag.to_string(), &old.id_at(position).tag.to_string());
        serde_json::from_str(&text).unwrap()
    }

    fn of(case: &Case) -> Tale {
        let (answer, Request { group, admit_by, actions, .. }) = (&case.answer, &case.request);
        let request = Asked {
            at: answer.admitted.unwrap(),
            trader: case.trader,
            account: None,
            group: *group,
            admit_by: *admit_by,
            actions: actions.clone(),
            skipped: Vec::new(),
            is_older: false,
            is_stamped: true,
            is_full_size: false,
            is_signed: true,
        };
        let effects = case.file.records.iter().map(only).find_map(|(at, record)| match record {
            Record::Effects(effects) => Some((at, *effects)),
            _ => None,
        });
        let height = answer.at.height - 1;
        let deal = |terms: &Terms| Deal { terms: terms.clone(), height, is_agreed: true };
        let deals = answer.fills.iter().map(|fill| deal(&fill.terms)).collect();
        Tale {
            at: answer.at,
            answer: answer.record.clone(),
            request: Some(request),
            effects,
            deals,
        }
    }

    /// As the answer to an ioc that had too many fills to list.
    fn with_totals(mut self) -> Tale {
        let Record::Completed(done) = &mut self.answer else { panic!("it is an order") };
        let at = RecordRef { index: self.at.index + 1, ..self.at };
        let cost =
            self.deals.drain(..).flat_map(|deal| deal.terms.trades).map(|t| t.price * t.lots);
        let totals = Some(Totals { trades: 8000, cost: cost.sum(), fee: 0 });
        let (id, owner) = (done.id, done.owner);
        done.fills.push(at);
        let effects =
            Effects { id, owner, replaced: None, own_offers: Vec::new(), totals, waived_ppm: 0 };
        Tale { effects: Some((at, effects)), ..self }
    }

    /// As the first release recorded a request of two actions.
    fn unstamped(mut self) -> Tale {
        let asked = self.request.as_mut().expect("it has its request");
        asked.actions.push((0, Action::CancelAll { market: None }));
        asked.is_stamped = false;
        self
    }

    /// `None` if there is nobody to sign it.
    fn sign(&self) -> Option<File> {
        let mut records = vec![(self.at, self.answer.clone())];
        records.extend(self.request.iter().map(|asked| (asked.at, asked.record())));
        records.extend(self.effects.clone().map(|(at, it)| (at, Record::Effects(it.into()))));
        let groups = CORPUS.genesis.assets.len();
        records.iter().all(|(at, _)| at.group.index() < groups).then_some(())?;
        let certify = |deal: &Deal| {
            participants(&CORPUS.genesis, deal.terms.trades.iter().map(|trade| trade.market))?;
            let mut signed = deal.terms.clone();
            signed.trades.iter_mut().for_each(|trade| trade.price += u64::from(!deal.is_agreed));
            Some(FillCertificate {
                terms: deal.terms.clone(),
                ..CORPUS.agreed(signed, deal.height)
            })
        };
        let fills = self.deals.iter().map(certify).collect::<Option<_>>()?;
        let records = records.into_iter().map(|(at, record)| CORPUS.said(at, record)).collect();
        Some(File { records, fills })
    }

    fn trades(&self) -> impl Iterator<Item = &Trade> {
        self.deals.iter().flat_map(|deal| &deal.terms.trades)
    }

    fn promises(&self) -> Kept {
        let group = self.at.group;
        let (id, owner) = match self.answer {
            Record::Escrowed(Escrowed { id, owner, claiming: false, .. })
            | Record::Completed(Completed { id, owner, .. })
            | Record::Closed(Closed { cause: CloseCause::Cancel(id), owner, .. })
            | Record::Refused { id, owner, .. }
            | Record::NothingToCancel { id, owner, .. }
            | Record::Transferred { id, from: owner, .. }
            | Record::Acknowledged { id, owner, .. } => (id, owner),
            _ => return Err("it holds an answer"),
        };
        promise!(id.group == group, "the action's own group signed it");
        let party = Party { order: id, owner };
        let action = self.request.as_ref().map(|asked| self.action(asked, party)).transpose()?;
        let is_asked = |expected| action.is_none_or(|action| *action == expected);
        match &self.answer {
            Record::Completed(done) => return self.order_promises(done, action),
            Record::Escrowed(Escrowed { offer, .. }) => {
                promise!(offer.as_ref().and_then(pays_in) == Some(group), "it holds the offer");
                let rests = |it: &Action| matches!(it, Action::Place(o) if Some(o.limit) == *offer);
                promise!(action.is_none_or(|it| rests(it) && may_rest(it)), "it rests as signed");
            }
            &Record::Closed(Closed { order, .. }) | &Record::NothingToCancel { order, .. } => {
                promise!(order.group == group, "it holds the cancelled order");
                promise!(is_asked(Action::Cancel { order }), "the cancel is as signed");
            }
            &Record::Transferred { to, amount, .. } => {
                promise!(is_asked(Action::Transfer { to, amount }), "the transfer is as signed");
            }
            Record::Acknowledged { .. } => {
                use Action::{Cancel, Place, Sweep, Take, Transfer};
                let needs_more = matches!(
                    action,
                    Some(Place(_) | Take { .. } | Sweep { .. } | Cancel { .. } | Transfer { .. })
                );
                promise!(!needs_more, "only a setting is merely acknowledged");
            }
            _ => {}
        }
        promise!(self.deals.is_empty() && self.effects.is_none(), "nothing is added");
        Ok(())
    }

    /// What the request asks under the answer's id.
    fn action<'a>(&self, asked: &'a Asked, party: Party) -> Result<&'a Action, &'static str> {
        let request = asked.request();
        promise!(asked.is_signed && request.owner == party.owner, "the owner signed");
        promise!(asked.at.group == self.at.group, "the action's group admitted the request");
        let is_before_receipt = match &self.answer {
            Record::Escrowed(_) => asked.at < self.at,
            Record::Completed(done) => asked.at < done.receipt,
            _ => false,
        };
        promise!(asked.is_stamped || asked.actions.len() == 1 || is_before_receipt, "it ran");
        let ran = (0..).zip(&asked.actions).filter(|(at, _)| !asked.skipped.contains(at));
        let mut named = ran.filter(|(at, _)| request.id_at(usize::from(*at)) == party.order);
        named.next().map(|(_, (_, action))| action).ok_or("the request ran this action")
    }

    fn order_promises(&self, done: &Completed, action: Option<&Action>) -> Kept {
        let (party, effects) = (Party { order: done.id, owner: done.owner }, self.effects.as_ref());
        let (replaced, totals) = effects.map_or((None, None), |(_, it)| (it.replaced, it.totals));
        promise!(
            effects.is_none_or(|(_, it)| (it.id, it.owner) == (done.id, done.owner)),
            "its own effects"
        );
        let listed = if totals.is_some() { 0 } else { done.fills.len() - effects.iter().len() };
        let distinct: std::collections::BTreeSet<_> =
            self.deals.iter().map(|it| it.terms.fill).collect();
        promise!([self.deals.len(), distinct.len()] == [listed; 2], "one fill for each listed");
        promise!(self.deals.iter().all(|deal| deal.is_agreed), "each fill is certified");
        let answered = (self.at.height, self.at.index);
        promise!(self.deals.iter().all(|deal| (deal.height, 0) < answered), "no later fill");
        promise!(self.trades().all(|trade| trade.claimant == party), "each fill is this order's");
        let traded = totals.map_or(self.trades().map(|trade| trade.lots).sum(), |_| done.filled);
        promise!(traded <= done.filled, "no more traded than filled");
        let Some(action) = action else { return Ok(()) };
        promise!(
            may_rest(action) || (traded, 0) == (done.filled, done.resting),
            "the sizes add up"
        );

        let legs = match action.clone() {
            Action::Place(it) => vec![(it.limit, Vec::new(), it.tif == TimeInForce::Fok)],
            Action::Take { limit, offer, .. } => vec![(limit, vec![offer], false)],
            Action::Sweep { legs, .. } => {
                legs.into_iter().map(|l| (l.limit, l.offers, true)).collect()
            }
            _ => return Err("an order was signed"),
        };
        promise!(legs.iter().any(|leg| pays_in(&leg.0) == Some(self.at.group)), "the group pays");
        promise!(self.trades().all(|trade| usize::from(trade.leg) < legs.len()), "signed legs");
        for (leg, (limit, named, is_whole)) in (0..).zip(&legs) {
            let mut lots = 0;
            for trade in self.trades().filter(|trade| trade.leg == leg) {
                promise!(
                    (trade.market, trade.side) == (limit.market, limit.side),
                    "market and side"
                );
                promise!(is_within(limit, trade.price.into(), limit.price.into()), "the price");
                promise!(named.is_empty() || named.contains(&trade.offer.order), "named offers");
                lots += trade.lots;
            }
            promise!(!is_whole || lots == limit.lots, "all or none");
        }
        let used = done.filled + done.resting + replaced.map_or(0, |old| old.counted);
        promise!(used <= legs.iter().map(|leg| leg.0.lots).sum(), "the signed size");

        let order = if let Action::Place(order) = action { Some(order) } else { None };
        if let Some(old) = replaced {
            promise!(order.is_some_and(|it| it.replaces == Some(old.order)), "the replaced order");
            let is_full = self.request.as_ref().is_some_and(|it| it.is_stamped && it.is_full_size);
            promise!(!is_full || old.counted == 0, "a full-size replacement counts nothing");
        }
        let Some(totals) = totals else { return Ok(()) };
        let Order { limit, fee, .. } = order.ok_or("only a plain order has totals")?;
        let worst = u128::from(limit.price) * u128::from(done.filled);
        promise!(is_within(limit, totals.cost.into(), worst), "the totals keep the limit");
        let lot = CORPUS.genesis.pair(limit.market).lot;
        let paid = if limit.side == Side::Buy { totals.cost } else { done.filled * lot };
        promise!(totals.fee <= fee.map_or(0, |fee| fee.on(paid)), "the totals keep the fee");
        Ok(())
    }
}

fn may_rest(action: &Action) -> bool {
    matches!(action, Action::Place(Order { tif: TimeInForce::Gtc | TimeInForce::PostOnly, .. }))
}

/// Each walk starts from a true answer, and keeps the changes that verify. So it moves along the
/// edge of what is accepted, where a missing check shows.
#[test]
fn random_lies_are_rejected_or_keep_every_promise() {
    let mut tales: Vec<_> = CORPUS.cases.iter().map(Tale::of).collect();
    tales.extend(["ioc", "part of an ioc"].map(|name| Tale::of(CORPUS.case(name)).with_totals()));
    tales.extend(["ioc", "offer"].map(|name| Tale::of(CORPUS.case(name)).older().unstamped()));
    tales.extend(CORPUS.cases.iter().map(|case| Tale::of(case).older()));
    let (mut mutator, mut random, mut verdicts) = (Mutator::default(), seeded(), [0; 2]);
    for tale in &tales {
        CORPUS.verify(&tale.sign().unwrap()).unwrap();
        mutator.learn(tale);
    }
    mutator.learn(&serde_json::json!({ "account": trader_key(3).public() }));
    for _ in 0..1_500 {
        let mut tale = tales.choose(&mut random).unwrap().clone();
        for _ in 0..20 {
            let Some(lie) = mutator.mutate(&tale, &mut random) else { continue };
            let Some(file) = lie.sign() else { continue };
            let verifies = CORPUS.verify(&file).is_ok();
            assert!(!verifies || lie.promises().is_ok(), "{:?} in {lie:#?}", lie.promises());
            verdicts[usize::from(verifies)] += 1;
            if verifies || random.random_ratio(1, 20) {
                tale = lie;
            }
        }
    }
    println!("{verdicts:?} rejected and accepted");
    assert!(verdicts.iter().all(|count| *count > 2_000));
}
