//! A certificate file: an answer with its request and its fills, which anyone can check offline.

use crate::answer::effects;
use crate::{Answer, Evidence, Facts, Fill, Form, Misfit, Proven, Signed, Told, request_in};
use base64::prelude::{BASE64_STANDARD, Engine};
use harbourline_types::{
    CertificateError, Extract, FillCertificate, FillStage, Genesis, NetworkId, Record, RecordRef,
    SignedHeader, Terms, Verifier, codec,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;

/// Why a file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum SavedError {
    #[error("it is not UTF-8 text; save it as UTF-8, or from a spreadsheet as \"CSV UTF-8\"")]
    NotText,
    #[error("its JSON is damaged: {0}")]
    NotJson(serde_json::Error),
    #[error("it is not {0}, or has been edited: {1}")]
    Fields(Form, serde_json::Error),
    #[error("{0}")]
    Malformed(String),
    #[error(
        "it has only one pair's part of a wider fill; get the whole with `harbourline certificate {0}`"
    )]
    OnePair(RecordRef),
    #[error(transparent)]
    Statement(#[from] crate::statement::StatementError),
    #[error("it belongs to the network {0}, not to this genesis file's")]
    OtherNetwork(NetworkId),
    #[error(
        "cannot tell: it rests on the asset number {0}, which is not in the genesis file, and it carries no charter of that; the running network can tell"
    )]
    NoCharter(harbourline_types::GroupId),
    #[error(transparent)]
    Invalid(#[from] CertificateError),
    #[error("its records are genuine, but do not belong together")]
    Misfit(#[from] Misfit),
    #[error("its records are genuine, but prove nothing")]
    Unproven(#[from] crate::proof::ProofError),
}

/// The file's JSON. It holds nothing but what is signed, so no part of it can mislead.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedCertificate {
    network: NetworkId,
    /// Each an encoded [`Extract`], in base64.
    records: Vec<String>,
    /// Each an encoded [`FillCertificate`], in base64.
    fills: Vec<String>,
    /// As `records`. See [`crate::Grounds`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) vouchers: Vec<String>,
}

/// What a certificate file proves.
#[derive(Debug, PartialEq, Eq)]
pub struct Proved {
    /// `None` for a file of fills alone.
    pub facts: Option<Facts>,
    pub fills: Vec<Terms>,
}

pub(crate) fn to_text(value: &impl Serialize) -> String {
    BASE64_STANDARD.encode(codec::encode(value))
}

pub(crate) fn from_text<T: Serialize + DeserializeOwned>(text: &str) -> Result<T, String> {
    let bytes = BASE64_STANDARD.decode(text).map_err(|error| error.to_string())?;
    codec::decode_canonical(&bytes).map_err(|error| error.to_string())
}

fn damaged(why: String) -> SavedError {
    SavedError::Malformed(format!("a record in it is damaged: {why}"))
}

/// Verifies encoded extracts.
pub(crate) fn evidence(verifier: &mut Verifier, texts: &[String]) -> Result<Evidence, SavedError> {
    let mut evidence = Evidence::default();
    for text in texts {
        let extract: Extract = from_text(text).map_err(damaged)?;
        let extract = verifier.verify(extract).map_err(|_| CertificateError::Forged)?;
        let proven = Proven::new(extract, verifier.genesis().id());
        if proven.records().len() < proven.extract().records.len() {
            let why = "a record in it is malformed, or needs a newer release to read";
            return Err(SavedError::Malformed(why.to_owned()));
        }
        evidence.add(proven);
    }
    Ok(evidence)
}

/// Without this check, what an unknown group has signed would seem forged.
pub(crate) fn know_groups(genesis: &Genesis, extracts: &[Extract]) -> Result<(), SavedError> {
    crate::unknown_group(genesis, extracts).map_or(Ok(()), |it| Err(SavedError::NoCharter(it)))
}

/// Those that decode, whoever signed them.
pub(crate) fn extracts(texts: &[String]) -> impl Iterator<Item = Extract> {
    texts.iter().filter_map(|text| from_text(text).ok())
}

impl SavedCertificate {
    /// Every header that a file which verifies rests on. Their signers may since have been replaced.
    pub fn headers(&self) -> Vec<Arc<SignedHeader>> {
        self.extracts().into_iter().map(|extract| extract.header).collect()
    }

    pub(crate) fn extracts(&self) -> Vec<Extract> {
        let fills = self.fills.iter().filter_map(|text| from_text::<FillCertificate>(text).ok());
        extracts(&self.records).chain(fills.flat_map(|fill| fill.evidence)).collect()
    }

    /// It holds the signed request if the answer has [`Answer::admitted`].
    pub fn of(genesis: &Genesis, answer: &Answer) -> SavedCertificate {
        let records = answer.evidence.cut(&answer.places()).iter().map(to_text).collect();
        SavedCertificate { records, ..SavedCertificate::of_fills(genesis, &answer.fills) }
    }

    /// A file that proves these fills, and nothing about any order as a whole.
    pub fn of_fills(genesis: &Genesis, fills: &[Fill]) -> SavedCertificate {
        Self::of_certificates(genesis, &Vec::from_iter(fills.iter().map(Fill::certificate)))
    }

    /// As [`SavedCertificate::of_fills`].
    pub fn of_certificates(genesis: &Genesis, fills: &[FillCertificate]) -> SavedCertificate {
        let fills = fills.iter().map(to_text).collect();
        SavedCertificate {
            network: *genesis.id(),
            records: Vec::new(),
            fills,
            vouchers: Vec::new(),
        }
    }

    pub(crate) fn vouched(self, vouchers: Vec<String>) -> SavedCertificate {
        SavedCertificate { vouchers, ..self }
    }

    /// The fills of all of these, each once, with their vouchers.
    pub fn joining(genesis: &Genesis, all: Vec<SavedCertificate>) -> SavedCertificate {
        let (mut joined, mut seen) =
            (Self::of_fills(genesis, &[]), std::collections::HashSet::new());
        for one in all {
            joined.fills.extend(one.fills.into_iter().filter(|it| seen.insert(it.clone())));
            joined.vouchers.extend(one.vouchers.into_iter().filter(|it| seen.insert(it.clone())));
        }
        joined
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it holds only strings") + "\n"
    }

    pub fn from_json(text: &str) -> Result<SavedCertificate, SavedError> {
        Form::Certificate.parse(text)
    }

    /// Checks every signature and proof against `genesis` alone, and that they belong together.
    pub fn verify(&self, genesis: &Arc<Genesis>) -> Result<Proved, SavedError> {
        if self.network != *genesis.id() {
            return Err(SavedError::OtherNetwork(self.network));
        }
        if self.records.is_empty() && self.fills.is_empty() {
            return Err(SavedError::Malformed("it is empty".to_owned()));
        }
        know_groups(genesis, &self.extracts())?;
        let mut verifier = Verifier::new(genesis.clone());
        let records = evidence(&mut verifier, &self.records)?;
        let mut certificates = Vec::<FillCertificate>::new();
        for text in &self.fills {
            let certificate: FillCertificate = from_text(text).map_err(damaged)?;
            certificate.verify(&mut verifier)?;
            certificates.push(certificate);
        }
        certificates.sort_by_key(|certificate| certificate.terms.fill);
        let facts = match self.records.is_empty() {
            true => None,
            false => Some(facts(&mut verifier, &records, &certificates)?),
        };
        let mut fills: Vec<_> = certificates.into_iter().map(|proved| proved.terms).collect();
        fills.dedup();
        Ok(Proved { facts, fills })
    }
}

/// `records` must be one answer, with at most its `Effects` and its admitted request besides.
fn facts(
    verifier: &mut Verifier,
    records: &Evidence,
    certificates: &[FillCertificate],
) -> Result<Facts, SavedError> {
    let all = || records.extracts().iter().flat_map(|proven| proven.records());
    let (at, record) = all().find(|(_, r)| r.subject().is_some()).ok_or(Misfit::NoAnswer)?;
    let time = records.holder(*at).ok_or(Misfit::NoAnswer)?.header().time;
    let effects = effects(record, records).map(|(_, effects)| effects);
    let request = all().find_map(|(at, record)| Some((*at, record, request_in(record)?)));
    let needed = 1 + usize::from(effects.is_some()) + usize::from(request.is_some());
    if all().count() > needed || !certificates.iter().all(|fill| precedes(fill, *at)) {
        return Err(Misfit::StrayFill.into());
    }
    let fills = certificates.iter().map(|certificate| &certificate.terms).collect();
    let told = Told { at: *at, record, time, fills, effects };
    let signed = request.map(|(at, record, signed)| {
        let admitted = Signed::admitted(at, record, &told);
        admitted.filter(|_| verifier.all_valid([signed])).ok_or(Misfit::OtherRequest)
    });
    Ok(Facts::of(verifier.genesis(), &told, signed.transpose()?)?)
}

/// Whether the answer's group had taken a step in this fill before it gave the answer. An order
/// that rests can claim again later, in a match.
fn precedes(certificate: &FillCertificate, answer: RecordRef) -> bool {
    let mut records = certificate.evidence.iter().flat_map(Extract::decoded);
    records.any(|(at, record)| {
        let is_step = matches!(record, Record::Sent(sent)
            if matches!(sent.message, harbourline_types::Message::Fill(fill, _) if fill == certificate.terms.fill));
        is_step && at.group == answer.group && at < answer
    })
}

/// A broker's JSON for one fill, as the web page shows it. Only `evidence` is signed.
#[derive(Deserialize)]
pub(crate) struct ServedFill {
    at: String,
    evidence: Vec<String>,
}

impl ServedFill {
    /// The certificate in its evidence, whatever the other fields say.
    pub fn certificate(&self, genesis: &Arc<Genesis>) -> Result<SavedCertificate, SavedError> {
        let at = self.at.parse().map_err(SavedError::Malformed)?;
        know_groups(genesis, &Vec::from_iter(extracts(&self.evidence)))?;
        let mut verifier = Verifier::new(genesis.clone());
        let mut evidence = evidence(&mut verifier, &self.evidence)?;
        evidence.gather(at, &mut verifier, |_| None);
        if matches!(evidence.get(at), Some(Record::Filled(it)) if it.stage == FillStage::PairSettled && it.share.is_none())
        {
            return Err(SavedError::OnePair(at));
        }
        let fill = Fill::assemble(genesis, at, &evidence).ok_or(CertificateError::Unproven)?;
        Ok(SavedCertificate::of_fills(genesis, &[fill]))
    }
}
