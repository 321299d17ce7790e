//! Which order a client id means now (O9).
//!
//! A replacement may inherit the id, but only from the order that has it at that moment. So the open
//! orders under one id form a chain, and its last is the one that stays. An heir's answer is filed
//! apart from the first order's, which a retry of that one must still get.

use crate::actions::Ended;
use crate::actions::names::{Lapsing, Name, Named, Names};
use crate::rows::Term;
use crate::tables::Key;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::{Account, ClientId, Fingerprint, Millis, Reason};

/// Replacements under one id that may be under way at once.
const LONGEST_CHAIN: usize = 16;

impl Name {
    fn of_heir(self) -> Name {
        Name((u128::from_be_bytes(self.0) ^ 2).to_be_bytes())
    }
}

impl Names {
    /// The name that the key `namer` has for the order `id`, as an earlier format may have filed it.
    pub fn of_order(&self, namer: &Account, id: &ClientId) -> Name {
        Some(Name::exact(namer, id.as_str()).of_order())
            .filter(|exact| self.open_bearers(*exact).next().is_some())
            .unwrap_or_else(|| Name::new(namer, id).of_order())
    }

    /// The orders under `name` that are not over, the latest first.
    pub fn open_bearers(&self, name: Name) -> impl Iterator<Item = Key> {
        let mut heirs = Vec::from_iter(self.heirs.all_called(name));
        heirs.sort_unstable_by_key(|heir| std::cmp::Reverse(heir.generation));
        heirs.into_iter().chain(self.open.called(&name)).map(|named| named.key)
    }

    /// The latest order under `name`, even if it is over.
    pub fn bearer(&self, name: Name, now: Millis) -> Option<Key> {
        self.heir(name, now).or_else(|| Some(self.first_bearer(name, now)?.0))
    }

    /// The order that first took `name`, even if it is over, with the fingerprint that is kept of it.
    pub fn first_bearer(&self, name: Name, now: Millis) -> Option<(Key, Fingerprint)> {
        let open = self.open.called(&name).map(|named| (named.key, named.action));
        open.or_else(|| self.ended(name, now).map(|over| (over.ended.key, over.action)))
    }

    /// The latest order under `name`, if that has inherited it.
    pub fn heir(&self, name: Name, now: Millis) -> Option<Key> {
        let open = self.heirs.all_called(name).max_by_key(|heir| heir.generation);
        open.map(|heir| heir.key).or_else(|| {
            let last = self.ended(name.of_heir(), now)?;
            let is_latest = self.open.called(&name).is_none()
                && self.ended(name, now).is_none_or(|first| first.at <= last.at);
            is_latest.then_some(last.ended.key)
        })
    }

    fn ended(&self, name: Name, now: Millis) -> Option<&Lapsing> {
        let lately = self.lapsing.search(&name).filter(|over| now <= over.at + OTHER_ID_MS);
        let today = self.orders.search(&name).filter(|over| now <= over.at + ORDER_ID_MS);
        lately.into_iter().chain(today).max_by_key(|over| over.at)
    }

    /// Passes `name` from `old` to its replacement `new`.
    pub fn inherit(
        &mut self,
        (name, text): (Name, &ClientId),
        old: Key,
        new: Key,
    ) -> Result<(), Reason> {
        if self.open_bearers(name).next() != Some(old) {
            return Err(Reason::NothingToReplace);
        } else if self.heirs.all_called(name).count() >= LONGEST_CHAIN {
            return Err(Reason::Overloaded);
        }
        let generation = self.heirs.of(&old).map_or(0, |heir| heir.generation.saturating_add(1));
        self.heirs.insert(Named::heir(name, new, text.as_str().into(), generation));
        Ok(())
    }

    /// A crowded group keeps an heir's answer only for as long as it keeps an earlier one under that id.
    pub(super) fn end_heir(&mut self, now: Millis, ended: &Ended) {
        let Some(Named { name, action, .. }) = self.heirs.remove(&ended.key) else { return };
        let over = Lapsing { name: name.of_heir(), action, ended: ended.clone(), at: now };
        let is_kept = |name: &Name| self.orders.search(name).is_some();
        match !self.is_crowded || is_kept(&name) || is_kept(&over.name) {
            true => self.orders.put(now, over),
            false => self.lapsing.put(now, over),
        }
    }
}

impl Named {
    pub(super) fn heir(name: Name, key: Key, text: Box<str>, generation: u32) -> Named {
        let (action, term, (alias, bonded_until, in_range)) =
            (Fingerprint([0; 8]), Term::Day, Default::default());
        Named { name, alias, key, action, text, term, bonded_until, in_range, generation }
    }
}
