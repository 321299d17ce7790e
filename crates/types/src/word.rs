//! One member's signature on a header, on its way to a group that the commit sends to (R7).

use crate::{
    Bytes, Checks, Digest, Extract, Handover, Header, Seat, Signature, SignedHeader, Verifiable,
    merkle,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The words of three seats make the header's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub header: Header,
    pub lineage: Vec<Handover>,
    pub by: Seat,
    pub signature: Signature,
    /// Unused since format 7, and 0.
    pub claim: u64,
    /// One word is enough to bring the records.
    pub body: Option<WordBody>,
}

/// An [`Extract`] without its header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WordBody {
    #[serde(deserialize_with = "crate::extract::in_one_buffer")]
    pub records: Vec<(u32, Bytes)>,
    pub proof: Vec<Digest>,
}

impl Word {
    /// About its size, encoded.
    pub fn bytes(&self) -> usize {
        const BARE: usize = 170;
        let of_body = |WordBody { records, proof }: &WordBody| {
            records.iter().map(|(_, it)| 4 + it.len()).sum::<usize>() + size_of_val(&proof[..])
        };
        BARE + size_of_val(&self.lineage[..]) + self.body.as_ref().map_or(0, of_body)
    }
}

impl WordBody {
    pub fn under(self, header: Arc<SignedHeader>) -> Extract {
        Extract { header, records: self.records, proof: self.proof }
    }

    fn belongs_to(&self, header: &Header) -> bool {
        let leaves = crate::extract::leaves_of(&self.records);
        merkle::root(header.records, leaves, &self.proof) == Some(header.root)
    }
}

/// These are an extract's checks, for one signer. So three valid words make a valid extract.
impl Verifiable for Word {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        let signer = checks.signers_of(&self.header, &self.lineage).and_then(|it| it.key(self.by));
        // Members learn a newcomer's keys at different times, and must agree on which blocks are void.
        let Some(key) = signer.filter(|_| checks.is_founder(self.header.group)) else {
            return false;
        };
        checks.push_word((self.header, key, self.signature));
        self.header.countersigned().is_none()
            && self.body.as_ref().is_none_or(|body| body.belongs_to(&self.header))
    }
}
