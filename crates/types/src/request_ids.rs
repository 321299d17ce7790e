//! The ids of a request's actions. An id covers its action, so two actions never share one (O1).

use crate::crypto::keyed_hashes;
use crate::{
    Account, Action, ActionId, Digest, Extra, Form, PublicKey, Request, SignedRequest, Tag, codec,
};
use harbourline_flow::Derived;
use smallvec::SmallVec;

const KEY: &[u8; 32] = b"harbourline/5 action id.........";
/// As much of the name as a tag can tell apart. Most actions then fit one block of the hash.
const NAME_BYTES: usize = 16;
const BLOCK: usize = 64;

/// Adds the bytes that are hashed for one action.
fn append<'a>(
    mut bytes: Vec<u8>,
    namer: &Account,
    (number, action): (u64, &Action),
    extras: impl Iterator<Item = &'a Extra>,
) -> Vec<u8> {
    bytes.extend_from_slice(&namer.0[..NAME_BYTES]);
    bytes.extend_from_slice(&number.to_le_bytes());
    // So a client can leave the mark off for a group that does not know it, and keep the id.
    let extras = extras.filter(|extra| !extra.is_optional());
    extras.fold(codec::encode_onto(action, bytes), |bytes, extra| codec::encode_onto(extra, bytes))
}

pub(crate) type Ids = Derived<SmallVec<[ActionId; 1]>>;

impl SignedRequest {
    /// Its actions' ids, in order. They are hashed once, so from then on only a clone may be changed.
    pub fn ids(&self) -> &[ActionId] {
        self.ids.get_or_init(|| match self.request.actions.len() {
            1 => [self.request.id_at(0)].into(),
            _ => Request::ids([&self.request].into_iter()).into(),
        })
    }

    /// Works out the ids that any of `all` lack, which is several times quicker together.
    pub fn identify<'a>(all: impl Iterator<Item = &'a SignedRequest>) {
        let lacking: Vec<_> = all.filter(|it| it.ids.get().is_none()).collect();
        let mut ids = Request::ids(lacking.iter().map(|it| &it.request)).into_iter();
        for signed in lacking {
            _ = signed.ids.set(ids.by_ref().take(signed.request.actions.len()).collect());
        }
    }
}

impl Request {
    /// Whose ids and client ids the actions have. A trading key has its own, so a stranger who signs
    /// in the owner's name cannot use up one of the owner's.
    pub fn namer(&self) -> Account {
        Request::namer_of(&self.owner, self.signer.as_ref())
    }

    pub fn namer_of(owner: &Account, signer: Option<&PublicKey>) -> Account {
        signer.map_or(*owner, |signer| PublicKey(Digest::of([owner.0, signer.0].as_flattened()).0))
    }

    /// The id of the action at `position`, which the request must have.
    pub fn id_at(&self, position: usize) -> ActionId {
        let (number, action) = &self.actions[position];
        self.id_for(*number, action, self.extras_of(position).iter())
    }

    /// The id that `action` would have in this request. `extras` are in the order of their variants.
    pub fn id_for<'a>(
        &self,
        number: u64,
        action: &Action,
        extras: impl IntoIterator<Item = &'a Extra>,
    ) -> ActionId {
        let (group, admit_by, namer) = (self.group, self.admit_by, self.namer());
        if self.form == Form::Older {
            return ActionId::new(group, admit_by, &namer, number);
        }
        let write = |bytes| append(bytes, &namer, (number, action), extras.into_iter());
        let hash = codec::with_scratch(write, |bytes| blake3::keyed_hash(KEY, bytes));
        ActionId { admit_by, group, tag: Tag::of(hash.as_bytes()) }
    }

    /// The actions with their ids.
    pub fn identified(&self) -> impl Iterator<Item = (ActionId, &Action)> {
        self.actions.iter().enumerate().map(|(at, (_, action))| (self.id_at(at), action))
    }

    /// The ids of all these requests' actions, in order. Many are hashed at once, which is several
    /// times quicker.
    pub fn ids<'a>(requests: impl Iterator<Item = &'a Request> + Clone) -> Vec<ActionId> {
        let count = requests.clone().map(|request| request.actions.len()).sum();
        let (mut bytes, mut spans) =
            (Vec::with_capacity(count * 2 * BLOCK), Vec::with_capacity(count));
        for request in requests.clone() {
            let namer = request.namer();
            for (at, (number, action)) in request.actions.iter().enumerate() {
                let start = bytes.len();
                bytes = append(bytes, &namer, (*number, action), request.extras_of(at).iter());
                spans.push(start..bytes.len());
            }
        }
        let mut hashes = Vec::new();
        keyed_hashes(KEY, spans.into_iter().map(|span| &bytes[span]), &mut hashes);
        let places = requests.flat_map(|it| (0..it.actions.len()).map(move |at| (it, at)));
        let id = |((it, at), hash): ((&Request, usize), Digest)| match it.form {
            Form::Fifth => {
                ActionId { admit_by: it.admit_by, group: it.group, tag: Tag::of(&hash.0) }
            }
            Form::Older => it.id_at(at),
        };
        places.zip(hashes).map(id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, Limit, MarketId, Order, Side, TimeInForce};
    use std::collections::BTreeSet;

    const OWNER: Account = PublicKey([9; 32]);
    const NOW: u64 = 1_800_000_000_000;

    fn order() -> Order {
        let limit =
            Limit { market: MarketId(100), side: Side::Buy, price: 6_000_000, lots: 20_000 };
        Order::new(limit, TimeInForce::Gtc)
    }

    /// Actions that differ in one respect or another, all under one number.
    fn rivals() -> Request {
        let mut request = Request::new(OWNER, GroupId(1), NOW, Vec::new());
        let name = |id: u64| Extra::ClientId(id.into());
        for extras in [vec![], vec![Extra::FullSize], vec![name(1)], vec![name(2)]] {
            request.push(7, Action::Place(order()), extras);
        }
        request.push(7, Action::Place(Order { expires_at: Some(NOW), ..order() }), []);
        request.push(7, Action::GrantKey { key: OWNER }, []);
        request.push(7, Action::RevokeKey { key: OWNER }, []);
        request
    }

    #[test]
    fn two_actions_under_one_number_have_two_ids() {
        let ids: BTreeSet<_> = rivals().identified().map(|(id, _)| id).collect();
        assert_eq!(ids.len(), rivals().actions.len());
    }

    #[test]
    fn an_older_form_keeps_the_id_that_history_has_for_it() {
        let old = Request { form: Form::Older, ..rivals() };
        assert!(old.identified().all(|(id, _)| id == ActionId::new(GroupId(1), NOW, &OWNER, 7)));
    }

    #[test]
    fn ids_are_the_same_hashed_together_as_one_by_one() {
        let delegated = Request { signer: Some(PublicKey([3; 32])), ..rivals() };
        let requests = [rivals(), Request { form: Form::Older, ..rivals() }, delegated];
        let each = requests.iter().flat_map(Request::identified).map(|(id, _)| id);
        assert_eq!(Request::ids(requests.iter()), each.collect::<Vec<_>>());
        let [a, b, c] = requests.map(|it| SignedRequest::new(it, crate::Signature([0; 64])));
        b.ids();
        SignedRequest::identify([&a, &b, &a, &c].into_iter());
        for it in [a, b, c] {
            assert!(it.request.identified().map(|(id, _)| id).eq(it.ids().iter().copied()));
        }
    }

    #[test]
    fn the_common_actions_take_one_block_of_the_hash() {
        let (offer, limit) = (rivals().id_at(0), order().limit);
        for action in [
            Action::Place(Order { expires_at: Some(NOW), ..order() }),
            Action::Place(Order { replaces: Some(offer), ..order() }),
            Action::Cancel { order: offer },
            Action::Take { limit, offer, fee: None },
            Action::Transfer { to: OWNER, amount: 1 << 40 },
        ] {
            let bytes = append(Vec::new(), &OWNER, (u64::MAX, &action), [].iter());
            assert!(bytes.len() <= BLOCK, "{action:?} takes {} bytes", bytes.len());
        }
    }
}
