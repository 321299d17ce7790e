//! A key that lies outside the program: in a vault, a device or a browser's own store.

use crate::Signed;
use harbourline_types::{SecretKey, Signature};
use std::{pin::Pin, sync::Arc};

/// Signs with one Ed25519 key. It may be asked again before it has answered.
pub trait Signer: std::fmt::Debug + Send + Sync {
    /// Gives `None` if it will not sign, and nothing is then sent. So does a wait of over 10 s.
    fn sign(&self, what: ToSign) -> Signing;
}

pub type Signing = Pin<Box<dyn Future<Output = Option<Signature>> + Send>>;

#[derive(Clone, Debug)]
pub struct ToSign {
    pub message: Vec<u8>,
    /// What the signature lets run. With none, it is a pass for one read.
    pub actions: Vec<Signed>,
}

#[derive(Clone, Debug)]
pub enum Key {
    Here(Arc<SecretKey>),
    Elsewhere(Arc<dyn Signer>),
}

impl Key {
    /// A key that lies elsewhere leaves a blank, for the core to fill before it sends anything.
    pub fn sign_if_here(&self, message: &[u8]) -> Signature {
        match self {
            Key::Here(key) => key.sign(message),
            Key::Elsewhere(_) => Signature([0; 64]),
        }
    }

    pub fn signer(&self) -> Option<&Arc<dyn Signer>> {
        if let Key::Elsewhere(signer) = self { Some(signer) } else { None }
    }
}
