//! A certificate file: an answer and its fills, which anyone can check offline.

use crate::{Answer, Proven};
use base64::prelude::{BASE64_STANDARD, Engine};
use harbourline_types::{
    CertificateError, Extract, FillCertificate, Genesis, NetworkId, Terms, Verifier, codec,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;

/// Why a certificate file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum SavedError {
    #[error("it is not a certificate file: {0}")]
    Malformed(String),
    #[error("it belongs to the network {0}, not to this genesis file's")]
    OtherNetwork(NetworkId),
    #[error(transparent)]
    Invalid(#[from] CertificateError),
}

/// The file's JSON. It holds nothing but what is signed, so no part of it can mislead.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedCertificate {
    network: NetworkId,
    /// Each an encoded [`Extract`], in base64.
    records: Vec<String>,
    /// Each an encoded [`FillCertificate`], in base64.
    fills: Vec<String>,
}

/// What a certificate file proves.
#[derive(Debug)]
pub struct Proved {
    pub records: Vec<Arc<Proven>>,
    pub fills: Vec<Terms>,
}

pub(crate) fn to_text(value: &impl Serialize) -> String {
    BASE64_STANDARD.encode(codec::encode(value))
}

pub(crate) fn from_text<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let bytes = BASE64_STANDARD.decode(text).map_err(|error| error.to_string())?;
    codec::decode(&bytes).map_err(|error| error.to_string())
}

impl SavedCertificate {
    pub fn of(genesis: &Genesis, answer: &Answer) -> SavedCertificate {
        SavedCertificate {
            network: *genesis.id(),
            records: answer.evidence.cut(&[answer.at]).iter().map(to_text).collect(),
            fills: answer.fills.iter().map(|fill| to_text(&fill.certificate())).collect(),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it holds only strings") + "\n"
    }

    pub fn from_json(text: &str) -> Result<SavedCertificate, SavedError> {
        let saved = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        saved.map_err(|error| SavedError::Malformed(error.to_string()))
    }

    /// Checks every signature and proof against `genesis` alone.
    pub fn verify(&self, genesis: &Arc<Genesis>) -> Result<Proved, SavedError> {
        if self.network != *genesis.id() {
            return Err(SavedError::OtherNetwork(self.network));
        }
        if self.records.is_empty() && self.fills.is_empty() {
            return Err(SavedError::Malformed("it is empty".to_owned()));
        }
        let mut verifier = Verifier::new(genesis.clone());
        let mut proved = Proved { records: Vec::new(), fills: Vec::new() };
        for text in &self.records {
            let extract: Extract = from_text(text).map_err(SavedError::Malformed)?;
            let extract = verifier.verify(extract).map_err(|_| CertificateError::Forged)?;
            proved.records.push(Proven::new(extract, genesis.id()));
        }
        for text in &self.fills {
            let certificate: FillCertificate = from_text(text).map_err(SavedError::Malformed)?;
            certificate.verify(&mut verifier)?;
            if proved.fills.iter().all(|terms| terms.fill != certificate.terms.fill) {
                proved.fills.push(certificate.terms);
            }
        }
        Ok(proved)
    }
}
