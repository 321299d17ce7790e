//! Lets one thread that plays many signers and checkers skip checks of what it signed itself.
//!
//! Only [`remembering_signatures`] names the type behind [`Memo`], so the linker leaves it out of a
//! program that never calls that.

use super::{Digest, PublicKey, Signature};
use foldhash::fast::RandomState;
use hashbrown::HashMap;
use std::cell::RefCell;

trait Memo {
    fn note(&mut self, key: PublicKey, message: &[u8], signature: Signature);
    fn knows(&mut self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool;
    fn counts(&self) -> (usize, usize);
}

#[derive(Default)]
struct Remembered {
    signed: HashMap<Signature, (PublicKey, Digest), RandomState>,
    made: usize,
    checked: usize,
}

impl Memo for Remembered {
    fn note(&mut self, key: PublicKey, message: &[u8], signature: Signature) {
        self.made += 1;
        self.signed.insert(signature, (key, Digest::of(message)));
    }

    fn knows(&mut self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        self.checked += 1;
        self.signed.get(signature).is_some_and(|known| *known == (*key, Digest::of(message)))
    }

    fn counts(&self) -> (usize, usize) {
        (self.made, self.checked)
    }
}

thread_local! {
    static MEMO: RefCell<Option<Box<dyn Memo>>> = const { RefCell::new(None) };
}

/// Runs `work`, during which a signature made on this thread is known to be valid for its own key
/// and message. Any other is checked as usual, so no verdict changes.
pub fn remembering_signatures<T>(work: impl FnOnce() -> T) -> T {
    let outer = MEMO.replace(Some(Box::new(Remembered::default())));
    let result = work();
    MEMO.set(outer);
    result
}

/// How many signatures have been made, and how many checked, within [`remembering_signatures`].
pub fn signatures_so_far() -> (usize, usize) {
    MEMO.with_borrow(|memo| memo.as_ref().map_or((0, 0), |memo| memo.counts()))
}

pub(super) fn note(key: impl FnOnce() -> PublicKey, message: &[u8], signature: Signature) {
    MEMO.with_borrow_mut(|memo| {
        if let Some(memo) = memo {
            memo.note(key(), message, signature);
        }
    });
}

pub(super) fn knows(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    MEMO.with_borrow_mut(|memo| {
        memo.as_mut().is_some_and(|memo| memo.knows(key, message, signature))
    })
}

#[test]
fn a_remembered_signature_holds_only_for_its_key_and_message() {
    let [signer, other] = [1, 2].map(|seed| super::SecretKey::from_seed([seed; 32]));
    remembering_signatures(|| {
        let signature = signer.sign(b"message");
        assert!(knows(&signer.public(), b"message", &signature));
        assert!(!signer.public().verify(b"massage", &signature));
        assert!(!other.public().verify(b"message", &signature));
    });
}
