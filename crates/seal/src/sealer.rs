//! Seals requests for one group (J1).

use crate::cipher::{self, Agreed, Secret};
use harbourline_types::{
    Cover, Locks, NetworkId, PublicKey, Request, SEATS, Seal, SealForm, SecretKey, Signature,
    SignedRequest, SignedSeal, Tag, codec, limits,
};

pub struct Sealer {
    network: NetworkId,
    locks: Locks,
    key: SecretKey,
    public: PublicKey,
    secrets: [Agreed; SEATS],
    /// Makes nonces that tell nothing of the request.
    nonces: Secret,
}

impl Sealer {
    /// `seed` must be secret, and `locks` verified. `None` if a lock is no usable key.
    pub fn new(network: NetworkId, locks: Locks, seed: &Secret) -> Option<Sealer> {
        let key = SecretKey::from_seed(cipher::derive(seed, &("sealer", network, &locks)));
        Sealer::with_key(network, locks, key)
    }

    /// The seed that gives a trading `key` the same sealers in every run, so that members know them. They
    /// would give the key away, so no seal that hides it may use them.
    pub fn lasting_seed(key: &SecretKey) -> Secret {
        blake3::derive_key("harbourline/7 a key's sealers", &key.seed())
    }

    /// A sealer with a `key` that seals for nothing else.
    pub fn with_key(network: NetworkId, locks: Locks, key: SecretKey) -> Option<Sealer> {
        let [a, b, c, d] =
            locks.keys.each_ref().map(|lock| cipher::agree(&key, lock).as_ref().map(Agreed::new));
        let (public, nonces) = (key.public(), cipher::derive(&key.seed(), &"nonces"));
        Some(Sealer { network, locks, key, public, secrets: [a?, b?, c?, d?], nonces })
    }

    /// The epoch of its locks.
    pub fn epoch(&self) -> u32 {
        self.locks.epoch
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    pub fn has_made(&self, seal: &Seal) -> bool {
        seal.sealer == self.public
    }

    /// The seal that [`Self::cover`] made for `signed`, if it did. Any other request is wrapped: that
    /// seal names no key of the trader's, and costs each member one more check. The same request
    /// always gives the same seal. `None` if it is too long for one.
    pub fn seal(&self, signed: &SignedRequest) -> Option<SignedSeal> {
        if let Some(Cover { envelope, salt }) = signed.request.cover {
            let seal = self.covered(salt, &Request { cover: None, ..signed.request.clone() });
            if let Some(seal) = seal.filter(|seal| seal.envelope() == envelope) {
                return Some(SignedSeal { seal, signature: signed.signature });
            }
        }
        let form = SealForm::Wrapped { slots: Seal::slots_for(&signed.request) };
        let seal = self.enclose(form, &signed.request, codec::encode(signed))?;
        Some(SignedSeal { signature: self.key.sign(&seal.message(&self.network)), seal })
    }

    /// Seals a stamped request, and signs both at once with the trader's `key`. Gives the request as
    /// its group will record it.
    pub fn cover(&self, request: &Request, key: &SecretKey) -> Option<(SignedRequest, SignedSeal)> {
        self.cover_by(request, |message| key.sign(message))
    }

    /// The same with whatever can `sign` for that key.
    pub fn cover_by(
        &self,
        request: &Request,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Option<(SignedRequest, SignedSeal)> {
        let salt = cipher::tag(&self.nonces, &codec::encode(&("salt", request)));
        self.sign_covered(salt, request, sign)
    }

    /// The same with a `salt` that nobody can guess.
    pub fn cover_with(
        &self,
        salt: Tag,
        request: &Request,
        key: &SecretKey,
    ) -> Option<(SignedRequest, SignedSeal)> {
        self.sign_covered(salt, request, |message| key.sign(message))
    }

    fn sign_covered(
        &self,
        salt: Tag,
        request: &Request,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Option<(SignedRequest, SignedSeal)> {
        let seal = self.covered(salt, request)?;
        let (envelope, signature) = (seal.envelope(), sign(&seal.message(&self.network)));
        let request = Request { cover: Some(Cover { envelope, salt }), ..request.clone() };
        Some((SignedRequest::new(request, signature), SignedSeal { seal, signature }))
    }

    fn covered(&self, salt: Tag, request: &Request) -> Option<Seal> {
        let (slots, content) = (Seal::slots_for(request), Cover::content(salt, request));
        let form = SealForm::Covered { slots, signer: request.signing_key(), content };
        self.enclose(form, request, codec::encode(&(salt, request)))
    }

    fn enclose(&self, form: SealForm, request: &Request, plain: Vec<u8>) -> Option<Seal> {
        let Locks { group, epoch, .. } = self.locks;
        let (sealer, nonce) = (self.public, cipher::tag(&self.nonces, &plain));
        let ids = request.identified().map(|(id, _)| id).collect();
        let (body, known) = Default::default();
        let seal = Seal { form, group, epoch, sealer, nonce, ids, body, known };
        let name = seal.name();
        let key = cipher::key(&self.secrets.each_ref().map(|secret| secret.part(&name)));
        let (body, known) = (cipher::encrypt(&key, plain).into(), Default::default());
        let seal = Seal { body, known, ..seal };
        (seal.body.len() <= limits::MAX_SEALED_BYTES).then_some(seal)
    }
}
