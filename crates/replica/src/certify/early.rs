//! Signatures that go with a vote, on the header that the round will have if it commits as voted (R5).
//!
//! Of three signers two are honest. Each has seen the round decided, or has a vote on disk for just the
//! blocks that the header names, and two such votes fix the round (G2). So a wrong guess gets no certificate.

use harbourline_types::{Digest, Header, Record, Signature};

use super::{Certifier, MAX_OPEN, words};
use crate::context::Context;
use crate::execute::Applied;
use crate::message::Endorsement;
use crate::order::Order;

/// The last guess that this member has looked at.
pub struct Early {
    split: Option<Digest>,
    signed: Option<(Header, Signature)>,
    is_sent: bool,
}

impl Early {
    pub fn send(&mut self) -> Option<Endorsement> {
        let (header, signature) = self.signed.filter(|_| !self.is_sent)?;
        self.is_sent = true;
        Some((header.height, signature))
    }

    /// The signature, if it is on the `decided` header and need not go again.
    pub fn sent_for(self, decided: &Header) -> Option<Signature> {
        let (header, signature) = self.signed.filter(|_| self.is_sent)?;
        (header == *decided).then_some(signature)
    }
}

/// A panel's witness counts with one signer replaced (P7), so with one honest signature.
fn is_for_the_panel(record: &Record) -> bool {
    matches!(record, Record::Sent(envelope) if envelope.message.panel_step().is_some())
}

impl Certifier {
    /// Signs the header of a commit that is `guessed` to be the next.
    pub fn endorse_early(&mut self, cx: &mut Context, order: &Order, guessed: &Applied) {
        let (split, records) = (guessed.commit.split, &guessed.records);
        if self.early.as_ref().is_some_and(|early| early.split == split) {
            return;
        }
        let signed = (!records.is_empty() && !records.iter().any(is_for_the_panel)).then(|| {
            let header = guessed.header(order);
            (header, cx.key.sign(&header.message(&cx.network)))
        });
        self.early = Some(Early { split, signed, is_sent: false });
        if let Some(signed) = signed.filter(|_| self.gives_words) {
            words::give(cx, signed, order.committee(), guessed);
        }
    }

    /// One that does not fit contradicts nobody (R6), and never displaces a later one.
    pub fn receive_early(&mut self, from: usize, (height, signature): Endorsement) {
        if self.unchecked[from].len() < MAX_OPEN {
            self.unchecked[from].entry(height).or_insert((signature, false));
        }
    }
}
