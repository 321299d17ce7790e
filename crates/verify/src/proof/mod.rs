//! Proofs for a dispute about one order: that it kept to its limit, the order of the claims on it,
//! and which fills came before its cancel. A proof is a few records of history. The same function
//! picks them and checks them, and it fails unless they are complete.

mod claims;
mod life;
mod tape;

pub use claims::{Attempt, Claim, Served, attempts};
pub use life::{Dated, End};

use crate::saved::{SavedError, evidence, to_text};
use crate::{Evidence, Form, OwnTrade, Signed, request_in};
use harbourline_types::{
    Account, Action, ActionId, Atoms, CloseCause, Fate, FillId, Genesis, Limit, Millis, NetworkId,
    Record, RecordRef, Side, TapeEntry, Verifier,
};
use life::{Life, Records, opened_for, records_of};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a proof is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Limit,
    Claims,
    Cancel,
}

/// What is asked about an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub kind: Kind,
    pub order: ActionId,
    /// With [`Kind::Claims`], another order whose claim is to be placed among those on the offer,
    /// even if it came too late to get a place.
    pub claimant: Option<ActionId>,
}

/// Why some records do not answer a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("there is no record that the order ran")]
    NoOrder,
    #[error("the order never rested in the book, so nothing could claim it")]
    NoOffer,
    #[error("there is no record that the order was cancelled")]
    NoCancel,
    #[error(
        "there is no record that the other order claimed this offer; its side, limit or named offers may rule that out, or its own group refused it first"
    )]
    NoClaim,
    #[error(
        "no public record ties the other order to a claim on this offer; its owner's key can prove more, in a proof that is not public and names its account"
    )]
    PrivateClaim,
    #[error(
        "no public record shows that the order traded or was claimed; its owner's key can prove more"
    )]
    NotPublic,
    #[error(
        "the public records lack some of the order's trades, as they do all from before accounts were private; its owner's key can prove more"
    )]
    PartlyPublic,
    #[error("only the order's owner, or a key that it has granted, can prove a cancel")]
    PrivateCancel,
    #[error("the records leave out {0}")]
    Incomplete(&'static str),
}

/// What a proof shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub question: Question,
    /// `None` in a public proof, which has `tape` in place of `trades`, and starts with that.
    pub owner: Option<Account>,
    /// Its refusal; or else its receipt, with its limit if it took a place in the book.
    pub start: Dated<Option<Limit>>,
    /// All of its trades up to `end`. Only a proof of a limit shows fees.
    pub trades: Vec<Dated<OwnTrade>>,
    pub tape: Vec<Dated<TapeEntry>>,
    pub end: Dated<End>,
    pub detail: Detail,
    /// In a proof of a limit, the fills that are dated at or after the signed expiry. Each has the record
    /// by which the order's own group set its lots aside, unless that is left out (D14).
    pub picks: Picks,
    /// Whether the group kept the promise in question.
    pub holds: bool,
    /// Whether it rests on the claimant's own records. They name its account, and those of its
    /// counterparties.
    pub names_claimant: bool,
    /// Undecided fills that an open order may also have had (S2).
    pub in_doubt: Vec<FillId>,
    /// Whether the order's end says how many claims it had.
    is_counted: bool,
}

/// See [`Finding::picks`].
pub type Picks = BTreeMap<FillId, Option<Dated<()>>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Detail {
    Limit(Box<Signed>),
    /// The limit is on the word of the order's group, since a signature would name the account.
    PublicLimit,
    /// In the group's order. See [`Finding::may_lack_claims`].
    Claims(Vec<Dated<Claim>>),
    Cancel {
        /// When the order left the book, and why; or when a cancel found it gone.
        cancel: Dated<Option<CloseCause>>,
        /// For each trade, when its size was set aside.
        grants: Vec<Dated<()>>,
    },
}

impl Finding {
    /// Answers `question` from `evidence`, and gives the places of the records that it took.
    pub fn of(
        genesis: &Genesis,
        question: Question,
        evidence: &Evidence,
    ) -> Result<(Finding, Vec<RecordRef>), ProofError> {
        let life = Life::of(genesis, question.order, evidence)?;
        Finding::from(life, question, &records_of_claimant(question, evidence))
    }

    /// The same from records that name no account, but for those of the question's claimant (A6).
    pub fn public(
        question: Question,
        evidence: &Evidence,
    ) -> Result<(Finding, Vec<RecordRef>), ProofError> {
        Finding::from_tape(question, evidence, &records_of_claimant(question, evidence))
    }

    /// The same from records that name no account at all. They show a claim only if it traded,
    /// and its order never rested.
    pub fn nameless(
        question: Question,
        evidence: &Evidence,
    ) -> Result<(Finding, Vec<RecordRef>), ProofError> {
        let mut of_claimant = records_of_claimant(question, evidence);
        of_claimant.retain(|record| record.value.is_public());
        Finding::from_tape(question, evidence, &of_claimant)
    }

    /// Whether claims that came after the last one listed may be left out, as they may if the offer
    /// ended before format 5. None of them traded.
    pub fn may_lack_claims(&self) -> bool {
        matches!(self.detail, Detail::Claims(_))
            && !matches!(self.end.value, End::Open(_))
            && !self.is_counted
    }

    /// Whether a trade is dated after the order's expiry, and nothing shows when it was picked.
    pub fn lacks_a_pick(&self) -> bool {
        self.picks.values().any(Option::is_none)
    }

    fn from_tape(
        question: Question,
        evidence: &Evidence,
        of_claimant: &Records,
    ) -> Result<(Finding, Vec<RecordRef>), ProofError> {
        match question.kind {
            Kind::Cancel => Err(ProofError::PrivateCancel),
            _ => Finding::from(Life::public(question.order, evidence)?, question, of_claimant),
        }
    }

    fn from(
        mut life: Life,
        question: Question,
        of_claimant: &Records,
    ) -> Result<(Finding, Vec<RecordRef>), ProofError> {
        let mut places: Vec<_> = life.places().collect();
        let (detail, holds) = match question.kind {
            Kind::Limit if life.owner.is_none() => (Detail::PublicLimit, life.kept_to_its_tape()),
            Kind::Limit => limit(&mut life, &mut places)?,
            Kind::Claims => claims::of(&life, (question, of_claimant), &mut places)?,
            Kind::Cancel => cancel(&life, question.order, &mut places)?,
        };
        let expiry = if let Detail::Limit(signed) = &detail { expiry_of(signed) } else { None };
        let picks = expiry.map(|expiry| life.picks_of_trades_from(expiry)).unwrap_or_default();
        places.extend(picks.values().flatten().map(|pick| pick.at));
        let holds = holds && picks.values().flatten().all(|pick| Some(pick.time) < expiry);
        let is_opening = |it: &Dated<&Record>| {
            question.claimant.is_some_and(|claimant| {
                opened_for(it.value, claimant).is_some()
                    || matches!(it.value, Record::Escrowed(it) if it.id == claimant)
            })
        };
        let names_claimant = of_claimant.iter().any(|it| is_opening(it) && places.contains(&it.at));
        let end_read = life.records.iter().find(|it| it.at == life.end.at);
        let in_doubt = end_read.and_then(|it| it.value.reading()).map(|it| it.in_doubt.to_vec());
        let is_counted = question.kind == Kind::Claims && matches!(life.claim_count(), Ok(Some(_)));
        let Life { first, offer, owner, trades, tape, end, .. } = life;
        let (start, in_doubt) = (first.with(offer), in_doubt.unwrap_or_default());
        let finding = Finding {
            question,
            owner,
            start,
            trades,
            tape,
            end,
            detail,
            picks,
            holds,
            names_claimant,
            in_doubt,
            is_counted,
        };
        Ok((finding, places))
    }
}

/// The records of the group of the question's claimant, if it has one.
fn records_of_claimant(question: Question, evidence: &Evidence) -> Records<'_> {
    question.claimant.map(|claimant| records_of(evidence, claimant.group)).unwrap_or_default()
}

type Verdict = Result<(Detail, bool), ProofError>;

fn limit(life: &mut Life, places: &mut Vec<RecordRef>) -> Verdict {
    let Dated { at, value: signed, .. } = life.signed()?;
    places.push(at);
    for Dated { value: trade, .. } in &mut life.trades {
        trade.fee = fee_in(trade, &signed, life.first.value);
    }
    let (mut left, limits): (Vec<_>, Vec<&Limit>) =
        signed.limits().map(|limit| (Some(limit.lots), limit)).unzip();
    let kept = life.trades.iter().all(|Dated { value: trade, .. }| {
        // In a match, a leg is one of the fill's claimants and says nothing of this order.
        let leg = if limits.len() == 1 { 0 } else { usize::from(trade.leg) };
        limits.get(leg).is_some_and(|limit| {
            left[leg] = left[leg].and_then(|left| left.checked_sub(trade.lots));
            (limit.market, limit.side) == (trade.id.market, trade.side)
                && limit.side.accepts(limit.price, trade.price)
                && left[leg].is_some()
        })
    });
    Ok((Detail::Limit(signed.into()), kept))
}

/// The fee on `trade`. A sale pays the highest rate that the escrow of its `receipt` covers (O2). That is
/// unknown for an edit that never rests and escrows less than it signed, which may be for a smaller size.
fn fee_in(trade: &OwnTrade, signed: &Signed, receipt: &Record) -> Option<Atoms> {
    let Some(fee) = crate::facts::fee_of(&signed.action) else { return Some(0) };
    let (limit, may_count) = match &signed.action {
        Action::Place(order) => (&order.limit, order.replaces.is_some() && !signed.is_full_size),
        Action::Take { limit, .. } => (limit, false),
        _ => return Some(fee.on(trade.paid)),
    };
    let (Side::Sell, Record::Escrowed(receipt)) = (limit.side, receipt) else {
        return Some(fee.on(trade.paid));
    };
    let lot = trade.paid.checked_div(trade.lots)?;
    let paid = fee.within(lot.checked_mul(receipt.offer.unwrap_or(*limit).lots)?, receipt.amount);
    (paid == fee || receipt.offer.is_some() || !may_count).then(|| paid.on(trade.paid))
}

fn expiry_of(signed: &Signed) -> Option<Millis> {
    let Action::Place(order) = &signed.action else { return None };
    order.expires_at
}

fn cancel(life: &Life, order: ActionId, places: &mut Vec<RecordRef>) -> Verdict {
    let cancel = life.records.iter().find_map(|record| match *record.value {
        Record::Closing { order: id, cause, .. } if id == order => Some(record.with(Some(cause))),
        Record::Closed(ref closed) if closed.order == order => {
            Some(record.with(Some(closed.cause)))
        }
        // That answers a bar, which leaves an order that has come as it is (O17).
        Record::NothingToCancel {
            fate: Fate::Pending { .. } | Fate::Answered { open: Some(_), .. },
            ..
        } => None,
        Record::NothingToCancel { order: id, owner, .. }
            if (id, Some(owner)) == (order, life.owner) =>
        {
            Some(record.with(None))
        }
        _ => None,
    });
    let (cancel, claims) = (cancel.ok_or(ProofError::NoCancel)?, life.claims()?);
    let grants = life.grants(&claims)?;
    places.extend(claims.iter().map(|claim| claim.at).chain(grants.iter().map(|grant| grant.at)));
    places.push(cancel.at);
    // An unanswered claim is said again, maybe after the cancel. Only its first saying dates it.
    let mut granted = grants.iter().zip(&life.trades);
    if granted.any(|(grant, trade)| grant.at > cancel.at && life.is_said_again(grant, trade.at)) {
        return Err(ProofError::Incomplete("the claim behind a fill"));
    }
    let holds = grants.iter().all(|grant| grant.at < cancel.at);
    Ok((Detail::Cancel { cancel, grants }, holds))
}

/// A proof's file. All but the question is signed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedProof {
    network: NetworkId,
    proof: Kind,
    order: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    claimant: Option<String>,
    /// Whether it is a [`Finding::public`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    public: bool,
    /// Each an encoded [`harbourline_types::Extract`], in base64.
    records: Vec<String>,
    /// As `records`. See [`crate::Grounds`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) vouchers: Vec<String>,
}

impl SavedProof {
    /// The part of `evidence` that answers `question`.
    pub fn of(
        genesis: &Genesis,
        question: Question,
        evidence: &Evidence,
    ) -> Result<SavedProof, ProofError> {
        Ok(SavedProof::keeping(genesis, Finding::of(genesis, question, evidence)?, evidence))
    }

    /// The part of `evidence` that a finding took.
    pub fn keeping(
        genesis: &Genesis,
        (finding, places): (Finding, Vec<RecordRef>),
        evidence: &Evidence,
    ) -> SavedProof {
        let question = finding.question;
        SavedProof {
            public: finding.owner.is_none(),
            network: *genesis.id(),
            proof: question.kind,
            order: question.order.to_string(),
            claimant: question.claimant.map(|claimant| claimant.to_string()),
            records: evidence.cut(&places).iter().map(to_text).collect(),
            vouchers: Vec::new(),
        }
    }

    pub(crate) fn vouched(self, vouchers: Vec<String>) -> SavedProof {
        SavedProof { vouchers, ..self }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it holds only strings") + "\n"
    }

    pub fn from_json(text: &str) -> Result<SavedProof, SavedError> {
        Form::Proof.parse(text)
    }

    /// As [`crate::SavedCertificate::headers`].
    pub fn headers(&self) -> Vec<Arc<harbourline_types::SignedHeader>> {
        self.extracts().into_iter().map(|extract| extract.header).collect()
    }

    pub(crate) fn extracts(&self) -> Vec<harbourline_types::Extract> {
        crate::saved::extracts(&self.records).collect()
    }

    /// Checks the file against `genesis` alone.
    pub fn verify(&self, genesis: &Arc<Genesis>) -> Result<Finding, SavedError> {
        if self.network != *genesis.id() {
            return Err(SavedError::OtherNetwork(self.network));
        }
        let id = |text: &String| text.parse().map_err(SavedError::Malformed);
        let (order, claimant) = (id(&self.order)?, self.claimant.as_ref().map(id).transpose()?);
        crate::saved::know_groups(genesis, &self.extracts())?;
        let mut verifier = Verifier::new(genesis.clone());
        let evidence = evidence(&mut verifier, &self.records)?;
        let records = evidence.extracts().iter().flat_map(|proven| proven.records());
        if !verifier.all_valid(records.filter_map(|(_, record)| request_in(record))) {
            return Err(harbourline_types::CertificateError::Forged.into());
        }
        let question = Question { kind: self.proof, order, claimant };
        let found = match self.public {
            true => Finding::public(question, &evidence),
            false => Finding::of(genesis, question, &evidence),
        };
        Ok(found?.0)
    }
}
