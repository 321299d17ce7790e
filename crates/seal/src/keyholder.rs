//! One member's secrets for an epoch: it deals them, recovers them, and gives out parts (J2, J3).

use crate::cipher::{self, Agreed, Secret};
use crate::dealing::Dealing;
use crate::known::Known;
use crate::mask;
use crate::sealing::Sealing;
use harbourline_curve::{MOST_LANES, Secrets};
use harbourline_flow::crew;
use harbourline_types::{
    Committee, Deal, Digest, Micros, NetworkId, Parts, PublicKey, SEATS, Seal, Seat, SecretKey,
    SignedRequest, SignedSeal, Tag, Unsealing,
};
use std::sync::Arc;

/// New sealers that one thread meets at a time. They fill its lanes, and are worth waking it for.
const PIECE: usize = 2 * MOST_LANES;

pub struct Keyholder {
    network: NetworkId,
    committee: Arc<Committee>,
    me: Seat,
    key: SecretKey,
    /// What it shares with each member.
    shared: [Secret; SEATS],
    /// The secrets of the three locks that it holds, once they are all fixed.
    locks: Option<Arc<Secrets>>,
    /// The keys of their masks.
    masks: [Secret; SEATS - 1],
    sealers: Known<[Agreed; SEATS - 1]>,
    said: Vec<Unsealing>,
}

impl Keyholder {
    pub fn new(network: NetworkId, committee: Arc<Committee>, me: Seat, key: SecretKey) -> Self {
        // A member whose key is no point can sign nothing, so it matters not what it could read.
        let shared = committee
            .members()
            .each_ref()
            .map(|m| cipher::agree(&key, &m.key).as_ref().map(cipher::mutual).unwrap_or_default());
        let (locks, masks, sealers, said) = Default::default();
        Keyholder { network, committee, me, key, shared, locks, masks, sealers, said }
    }

    pub fn epoch(&self) -> u32 {
        self.committee.epoch()
    }

    /// Lets it forget the sealers that have long been silent.
    pub fn set_time(&mut self, now: Micros) {
        self.sealers.now = now;
    }

    /// Takes what it can from the ledger, and gives what it has yet to say there about the locks.
    pub fn follow(&mut self, sealing: &Sealing) -> Vec<Unsealing> {
        let unstarted = Dealing::new(self.epoch());
        let dealing =
            Some(&sealing.dealing).filter(|d| d.epoch == self.epoch()).unwrap_or(&unstarted);
        if self.locks.is_none() && !dealing.fixed.contains(&None) {
            let [a, b, c] = cipher::held_by(self.me).map(|lock| self.first_secret(dealing, lock));
            if let Some(locks) = a.zip(b).zip(c).map(|((a, b), c)| [a, b, c]) {
                self.locks = Some(Secrets::new(locks.each_ref().map(cipher::scalar)).into());
                self.masks = locks.each_ref().map(|lock| mask::key(&lock.seed()));
            }
        }
        if dealing.is_done() {
            return Vec::new();
        }
        let open =
            cipher::held_by(self.me).into_iter().filter(|l| dealing.fixed[l.index()].is_none());
        let mut due: Vec<_> = open.filter_map(|lock| self.next_deal(dealing, lock)).collect();
        if let Some(locks) = dealing.locks(&self.committee) {
            due.push(Unsealing::Vouch(self.epoch(), self.key.sign(&locks.message(&self.network))));
        }
        due.retain(|word| !self.said.contains(word));
        self.said.extend_from_slice(&due);
        due
    }

    /// Seconds the first sound deal, or proposes a key of its own if there is none.
    fn next_deal(&self, dealing: &Dealing, lock: Seat) -> Option<Unsealing> {
        let own = || cipher::derive(&self.key.seed(), &self.purpose("lock", lock));
        let secret =
            self.first_secret(dealing, lock).unwrap_or_else(|| SecretKey::from_seed(own()));
        let key = secret.public();
        let secrets = Seat::ALL.map(|to| {
            Digest(if to == lock { [0; 32] } else { self.mask(to, lock, key, secret.seed()) })
        });
        let is_new = !dealing.deals_of(lock).any(|(by, deal)| *by == self.me && deal.key == key);
        is_new.then(|| Unsealing::Deal(Box::new(Deal { epoch: self.epoch(), lock, key, secrets })))
    }

    fn first_secret(&self, dealing: &Dealing, lock: Seat) -> Option<SecretKey> {
        dealing.deals_of(lock).find_map(|(by, deal)| {
            let seed = self.mask(*by, lock, deal.key, deal.secrets[self.me.index()].0);
            Some(SecretKey::from_seed(seed)).filter(|secret| secret.public() == deal.key)
        })
    }

    fn purpose(&self, what: &'static str, lock: Seat) -> impl serde::Serialize + use<> {
        (what, self.network, self.committee.group(), self.epoch(), lock)
    }

    /// Encrypts or decrypts the secret of `key` between this member and another.
    fn mask(&self, other: Seat, lock: Seat, key: PublicKey, seed: Secret) -> Secret {
        let pad = cipher::derive(&self.shared[other.index()], &(self.purpose("deal", lock), key));
        std::array::from_fn(|at| seed[at] ^ pad[at])
    }

    /// This member's parts for the `seals` of the commit that `place` names, if the locks are fixed.
    /// Whoever has two members' for one place may be able to read those seals.
    pub fn give<'a>(
        &mut self,
        place: &Digest,
        seals: impl IntoIterator<Item = &'a Seal>,
    ) -> Option<Parts> {
        let seals = Vec::from_iter(seals);
        let (parts, names) =
            (self.parts(&seals)?, Vec::from_iter(seals.iter().map(|it| it.name())));
        let (context, held) = (mask::context(place, &names), cipher::held_by(self.me));
        let locks = std::array::from_fn(|at| {
            let parts = parts.iter().map(|parts| parts[at]);
            mask::put_on((self.me, held[at], &self.masks[at]), &context, parts)
        });
        Some(Parts { context, locks })
    }

    /// Meets the new sealers of `seals` ahead of [`Self::give`], but for a few that would leave lanes empty.
    pub fn meet_ahead<'a>(&mut self, seals: impl IntoIterator<Item = &'a Seal>) {
        let sealers = seals.into_iter().map(|seal| seal.sealer);
        let mut new = Vec::from_iter(sealers.filter(|sealer| self.sealers.get(sealer).is_none()));
        new.sort_unstable();
        new.dedup();
        self.meet(&new[..new.len() / MOST_LANES * MOST_LANES]);
    }

    /// Agrees with each of the `new` sealers, which must all differ.
    fn meet(&mut self, new: &[PublicKey]) -> Option<Vec<[Agreed; SEATS - 1]>> {
        let locks = self.locks.as_ref()?;
        let piece = |keys: &[PublicKey]| (locks.clone(), keys.iter().map(|key| key.0).collect());
        let met = crew::map(new.chunks(PIECE).map(piece).collect(), agree).concat();
        new.iter().zip(&met).for_each(|(sealer, agreed)| self.sealers.insert(*sealer, *agreed));
        Some(met)
    }

    /// Its bare parts of the keys of `seals`, if they are of this epoch.
    fn parts(&mut self, seals: &[&Seal]) -> Option<Vec<[Tag; SEATS - 1]>> {
        seals.iter().all(|seal| seal.is_for(&self.committee)).then_some(())?;
        let known = Vec::from_iter(seals.iter().map(|seal| self.sealers.get(&seal.sealer)));
        let new = seals.iter().zip(&known).filter(|(_, known)| known.is_none());
        let mut new = Vec::from_iter(new.map(|(seal, _)| seal.sealer));
        new.sort_unstable();
        new.dedup();
        // A flood may push these out of the table before they are read.
        let met = self.meet(&new)?;
        let parts = seals.iter().zip(known).map(|(seal, known)| {
            let agreed = known.or_else(|| Some(met[new.binary_search(&seal.sealer).ok()?]));
            Some(agreed?.map(|it| it.part(&seal.name())))
        });
        parts.collect()
    }

    /// Tries to read a seal with its own secrets and what it has `heard`, as a liar would.
    pub fn peek(&mut self, signed: &SignedSeal, heard: &[(Seat, &Parts)]) -> Option<SignedRequest> {
        let ours = self.parts(&[&signed.seal])?[0];
        mask::guesses(self.me, heard).into_iter().find_map(|guess| {
            let mut parts = [guess; SEATS];
            for (lock, part) in cipher::held_by(self.me).into_iter().zip(ours) {
                parts[lock.index()] = part;
            }
            cipher::decrypt(&cipher::key(&parts), signed)
        })
    }
}

fn agree((locks, sealers): (Arc<Secrets>, Vec<Secret>)) -> Vec<[Agreed; SEATS - 1]> {
    locks.agree(&sealers).iter().map(|shared| shared.each_ref().map(Agreed::new)).collect()
}
