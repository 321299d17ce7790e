//! The fill certificate (F5), which anyone can check against the genesis file.

use crate::{
    Bench, Case, Digest, Extract, FillStage, Filled, Genesis, GroupId, Message, Open, Panel,
    PanelStep, Record, Step, Terms, Verifier, participants,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashSet};

/// Proof that a fill happened on these terms and cannot be undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded")]
pub struct FillCertificate {
    pub terms: Terms,
    /// Extracts that hold the records named by [`crate::Filled::proof`], or those that settle a share.
    pub evidence: Vec<Extract>,
}

#[derive(Deserialize)]
struct Encoded {
    terms: Terms,
    evidence: Vec<Extract>,
}

/// The positions of a share's trades are in its record alone.
impl From<Encoded> for FillCertificate {
    fn from(Encoded { terms, evidence }: Encoded) -> FillCertificate {
        let share =
            evidence.iter().flat_map(Extract::decoded).find_map(|(_, record)| match record {
                Record::Filled(Filled { terms: its, share: Some(_), .. }) => {
                    (its.fill == terms.fill && its.trades == terms.trades).then_some(its)
                }
                _ => None,
            });
        FillCertificate { terms: share.unwrap_or(terms), evidence }
    }
}

/// Why a certificate proves nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("a signature or Merkle proof in the certificate does not verify")]
    Forged,
    #[error("the terms are empty or name a market that this network lacks")]
    BadTerms,
    #[error("neither all participants nor a quorum of the panel agreed to these terms")]
    Unproven,
}

impl FillCertificate {
    /// Checks the signatures, and that they decide these terms.
    pub fn verify(&self, verifier: &mut Verifier) -> Result<(), CertificateError> {
        if !verifier.all_valid(&self.evidence) {
            return Err(CertificateError::Forged);
        }
        let records: Vec<_> = self.evidence.iter().flat_map(Extract::decoded).collect();
        certifies(verifier.genesis(), &self.terms, records.iter().map(|(at, r)| (at.group, r)))
    }
}

/// As [`decides`], also for one account's share of a fill. That is certified once both groups of each
/// of its trades have settled it (A8).
pub fn certifies<'a>(
    genesis: &Genesis,
    terms: &Terms,
    records: impl IntoIterator<Item = (GroupId, &'a Record)>,
) -> Result<(), CertificateError> {
    if !terms.is_share() {
        return decides(genesis, terms, records);
    }
    let lacking = unsettled_in(genesis, terms, records).ok_or(CertificateError::BadTerms)?;
    if lacking.is_empty() { Ok(()) } else { Err(CertificateError::Unproven) }
}

/// The groups, ascending, of which `records` do not show that they settled their trades of `share`.
/// `None` if it has no trade, or one in an unknown market.
pub fn unsettled_in<'a>(
    genesis: &Genesis,
    share: &Terms,
    records: impl IntoIterator<Item = (GroupId, &'a Record)>,
) -> Option<Vec<GroupId>> {
    let mut settled = HashSet::new();
    for (group, record) in records {
        if let Record::Filled(Filled { terms, stage, .. }) = record
            && terms.fill == share.fill
            && *stage != FillStage::Certified
        {
            settled.extend(terms.numbered().map(|trade| (group, trade)));
        }
    }
    let mut lacking = BTreeSet::new();
    for trade in share.numbered() {
        let market = genesis.market(trade.1.market)?;
        let groups = [market.base, market.quote].into_iter();
        lacking.extend(groups.filter(|group| !settled.contains(&(*group, trade))));
    }
    (!share.trades.is_empty()).then(|| Vec::from_iter(lacking))
}

/// Whether `records`, each already verified as signed by its group, certify `terms`.
///
/// They do if every participant said Ready (F5). They also do if a participant said Decided, a
/// quorum of the panel or all participants accepted one mark, and each pledged its part (P3).
pub fn decides<'a>(
    genesis: &Genesis,
    terms: &Terms,
    records: impl IntoIterator<Item = (GroupId, &'a Record)>,
) -> Result<(), CertificateError> {
    let parties = participants(genesis, terms.trades.iter().map(|trade| trade.market))
        .filter(|groups| !groups.is_empty())
        .ok_or(CertificateError::BadTerms)?;
    let sent = |(group, record): (GroupId, &'a Record)| match record {
        Record::Sent(envelope) => Some((group, &envelope.message)),
        _ => None,
    };
    let evidence = Evidence {
        genesis,
        terms,
        digest: terms.digest(genesis.id()),
        case: Case { fill: terms.fill, parties },
        messages: records.into_iter().filter_map(sent).collect(),
    };
    let proven = evidence.all_ready() || evidence.announced() && evidence.decided_by_its_panel();
    if proven { Ok(()) } else { Err(CertificateError::Unproven) }
}

struct Evidence<'a> {
    genesis: &'a Genesis,
    terms: &'a Terms,
    digest: Digest,
    case: Case,
    messages: Vec<(GroupId, &'a Message)>,
}

impl Evidence<'_> {
    /// Whether `group` took a step in this fill that passes `test`.
    fn said(&self, group: GroupId, test: impl Fn(&Step) -> bool) -> bool {
        self.messages.iter().any(|(from, message)| {
            matches!(message, Message::Fill(fill, step)
                if *from == group && *fill == self.terms.fill && test(step))
        })
    }

    fn all_ready(&self) -> bool {
        let ready = Step::Ready(self.digest);
        self.case.parties.iter().all(|group| self.said(*group, |step| *step == ready))
    }

    fn announced(&self) -> bool {
        let decided =
            |step: &Step| matches!(step, Step::Decided(d) if d.terms == Some(self.digest));
        self.case.parties.iter().any(|group| self.said(*group, decided))
    }

    /// The Open that the pledges are for says which groups are the panel (P1).
    fn decided_by_its_panel(&self) -> bool {
        let is_decided = |step: &Step| matches!(step, Step::Open(open) if self.all_pledged(open) && self.accepted(open.bench));
        self.said(self.terms.fill.home, is_decided)
    }

    fn accepted(&self, bench: Bench) -> bool {
        let panel = Panel::of(self.genesis, bench, &self.case.parties);
        let vote = |(from, message): &(GroupId, &Message)| {
            let Message::Panel(appeal) = message else { return None };
            let PanelStep::Accepted(ballot, terms) = appeal.step else { return None };
            let counts = appeal.case == self.case && terms == Some(self.digest);
            counts.then_some((ballot, *from))
        };
        let mut votes: Vec<_> = self.messages.iter().filter_map(vote).collect();
        votes.sort_unstable();
        votes.dedup();
        votes.chunk_by(|a, b| a.0 == b.0).any(|votes| {
            panel.is_quorum(&self.case.parties, |group| votes.iter().any(|(_, by)| *by == group))
        })
    }

    /// Whether the home's Open covers the terms, and each trade was funded and granted.
    fn all_pledged(&self, open: &Open) -> bool {
        let (home, funded) = (self.terms.fill.home, Step::Funded(open.digest(self.genesis.id())));
        open.covers(&self.terms.trades)
            && self.case.parties.iter().all(|group| {
                let paid = *group == home || self.said(*group, |step| *step == funded);
                (paid || !self.pays(*group)) && self.granted(*group)
            })
    }

    fn pays(&self, group: GroupId) -> bool {
        self.terms.trades.iter().any(|trade| {
            self.genesis.market(trade.market).is_some_and(|m| m.paying_group(trade.side) == group)
        })
    }

    fn granted(&self, group: GroupId) -> bool {
        let made =
            || self.terms.trades.iter().filter(|t| t.maker_group(self.genesis) == Some(group));
        made().next().is_none()
            || self.said(group, |step| matches!(step, Step::Granted(all) if all.iter().eq(made())))
    }
}
