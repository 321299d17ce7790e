//! Who may act, and that each action runs once (O1, O5).

use super::rule::{Has, Rule};
use super::{
    Replay,
    client_ids::{self, ClientIds, Name},
    entries::Signing,
    keys::{self, Keys},
    orders::Order,
};
use crate::{
    Map, Set,
    violation::{Check, fault, require},
};
use harbourline_types::{
    Account, Action, ActionId, Atoms, CloseCause, Fate, Fingerprint, Form, Genesis, GroupId, Limit,
    Lots, MarketId, Memo, Millis, Party, PublicKey, Reason, Rights, Rules, SignedRequest, Stamp,
};
use smallvec::SmallVec;
use std::sync::Arc;

/// How far the time of a sweep's home may be behind that of a group which funds it (C5).
const MOST_SKEW_MS: Millis = 600_000;

#[derive(Clone, Copy, PartialEq)]
enum End {
    Ran,
    Refused,
}

/// An action, with what its request says of it.
#[derive(Clone)]
pub(super) struct Signed {
    owner: Account,
    /// The key that signed it in the owner's place.
    pub delegate: Option<PublicKey>,
    pub action: Action,
    /// Those under which it was admitted.
    pub rules: Rules,
    pub form: Form,
    pub stamp: Option<Stamp>,
    /// The height of this group that it cites.
    pub seen: u64,
    /// Whether it had to cite a recent commit, and lacks the mark of that one's header.
    cites_blindly: bool,
    /// The actions before it in its request, if it is a cancel-all.
    pub earlier: Box<[ActionId]>,
    pub full_size: bool,
    date: Option<Millis>,
    memo: Option<Box<Memo>>,
    name: Option<Box<Name>>,
    /// The client id of the order that it takes back, as these rules and earlier ones would file it.
    takes_back: Option<Box<[Name; 2]>>,
    /// The client id of the order that it bars.
    try_under: Option<Box<Name>>,
    /// Of an order with a client id, its own. Of a cancel or reduction, the one that its order must have.
    fingerprint: Option<Fingerprint>,
    /// For how long after its end it surely keeps that.
    pub term: Option<client_ids::Terms>,
}

/// How an action names the order that it cancels, reduces or replaces.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Target {
    Id(ActionId),
    Named(Name),
}

impl Signed {
    fn targets(&self) -> impl Iterator<Item = Target> {
        let id = match &self.action {
            Action::Place(new) => new.replaces,
            other => other.taken_back(),
        };
        let names = self.takes_back.iter().flat_map(|names| **names);
        id.map(Target::Id).into_iter().chain(names.map(Target::Named))
    }

    /// Its client id as the account's, if it is a transfer.
    fn payers_name(&self) -> Option<Name> {
        let is_shared =
            matches!(self.action, Action::Transfer { .. }) && self.rules.has(Rule::PayersIds);
        self.name.as_deref().filter(|_| is_shared).map(|name| name.of(self.owner))
    }
}

#[derive(Default)]
pub(super) struct Actions {
    pub client_ids: ClientIds,
    /// Actions that their owners signed in time, and that have yet to run.
    admitted: Map<ActionId, Signed>,
    /// Kept until the admit-by time, after which nothing with the same id is admitted.
    ended: Map<ActionId, End>,
    /// How many more times each will end that old rules admitted again.
    repeats: Map<ActionId, u32>,
    /// Each order with the actions that have been admitted to cancel, reduce or replace it.
    by_target: Map<Target, SmallVec<[ActionId; 1]>>,
    /// The same for the sizes that reductions have asked for, which are kept a little past their answers.
    sizes: Set<(Target, Account, Lots)>,
    cancelled_first: Set<(ActionId, Account)>,
    pub keys: Keys,
    /// Actions of a key that was not granted when they were admitted. Rules 2 and 3 let them wait.
    ungranted: Map<ActionId, (PublicKey, Signed)>,
    /// The cancel-alls at work, which may take several commits.
    clearing: Map<Account, Vec<ActionId>>,
    usable: Set<Account>,
    /// One that has run in this commit, though it lacks the mark of what it cites.
    pub blind: Option<ActionId>,
    latest: Option<Arc<SignedRequest>>,
    forget_at: usize,
}

impl Actions {
    pub fn new(genesis: &Genesis) -> Actions {
        Actions { client_ids: ClientIds::new(genesis), ..Actions::default() }
    }

    /// Starts an action, which must be signed by `owner` and new.
    pub fn run(&mut self, id: ActionId, owner: &Account, time: Millis) -> Check<Signed> {
        require!(!self.ended.contains_key(&id), AtMostOnce, "{id} has already ended");
        let signed = self.admitted.remove(&id).filter(|signed| signed.owner == *owner);
        let signed = signed.ok_or_else(|| fault!(Signed, "{owner} did not sign {id} in time"))?;
        self.blind = self.blind.or(signed.cites_blindly.then_some(id));
        if self.take_repeat(id) {
            self.admitted.insert(id, signed.clone());
            return Ok(signed);
        }
        self.ended.insert(id, End::Ran);
        if let Some((name, term)) = signed.name.as_deref().zip(signed.term) {
            let held = signed.payers_name().unwrap_or(*name);
            if signed.form == Form::Fifth && !signed.action.is_protective() {
                let mut names = [*name, held].into_iter().flat_map(|name| name.kin(signed.rules));
                names.try_for_each(|name| self.client_ids.check_try(&name, id, signed.seen))?;
            }
            self.client_ids.take((held, signed.rules), id, (time, term))?;
            // Format 5 took those of replacements in another way.
            let fingerprint = signed.fingerprint.filter(|_| signed.rules >= Rules(6));
            self.client_ids.note_fingerprint(&id, fingerprint);
        }
        Ok(signed)
    }

    /// Counts one end of an action, and says whether another copy of it is still under way.
    fn take_repeat(&mut self, id: ActionId) -> bool {
        let left = self.repeats.get_mut(&id).filter(|left| **left > 0);
        left.map(|left| *left -= 1).is_some()
    }

    /// An action of `owner` that is admitted, and has yet to end.
    pub fn pending(&self, id: &ActionId, owner: &Account) -> Option<&Signed> {
        self.admitted.get(id).filter(|signed| signed.owner == *owner)
    }

    pub fn is_pending(&self, id: &ActionId) -> bool {
        self.admitted.contains_key(id)
    }

    /// Whether it is under way, or has ended so lately that it could still be admitted.
    pub fn is_known(&self, id: &ActionId) -> bool {
        self.is_pending(id) || self.ended.contains_key(id)
    }

    /// That of an order that has yet to run.
    pub fn market_of(&self, id: &ActionId) -> Option<MarketId> {
        Some(self.admitted.get(id)?.action.limits().next()?.market)
    }

    /// Ends an action that does not run.
    pub fn pass_over(&mut self, id: ActionId) -> Check {
        if self.take_repeat(id) {
            return Ok(());
        }
        self.admitted.remove(&id);
        self.ungranted.remove(&id);
        let end = self.ended.insert(id, End::Refused);
        require!(end != Some(End::Ran), TrueRecords, "{id} ran, and is now refused");
        Ok(())
    }

    /// Lets a sweep of another home be funded again, once an attempt has moved nothing (F1).
    pub fn allow_retry(&mut self, id: ActionId) {
        self.ended.remove(&id);
    }

    pub fn check_fate(&self, id: ActionId, fate: &Fate) -> Check {
        let denied = matches!(fate, Fate::NotYet | Fate::Never);
        let ran = self.ended.get(&id) == Some(&End::Ran);
        require!(!(denied && ran), TrueRecords, "{id} ran, but is said not to have");
        Ok(())
    }

    /// The order that `id` is to replace, unless another action under way is to replace it too.
    pub fn alone_replaces(&self, id: ActionId) -> Option<ActionId> {
        let replaces = |it: &Signed| match &it.action {
            Action::Place(order) => order.replaces.map(|old| (it.owner, old)),
            _ => None,
        };
        let own = replaces(self.admitted.get(&id)?)?;
        let mut rivals = self.admitted.iter().filter(|(other, _)| **other != id);
        (!rivals.any(|(_, it)| replaces(it) == Some(own))).then_some(own.1)
    }

    /// Every way in which an action may have named `order`.
    fn targets_of(&self, order: ActionId) -> impl Iterator<Item = Target> {
        let own = self.admitted.get(&order).and_then(|signed| signed.name.as_deref()).copied();
        let names = self.client_ids.borne_by(&order).chain(own);
        [Target::Id(order)].into_iter().chain(names.map(Target::Named))
    }

    /// Whether `signed` is a cancel or a reduction of `order`.
    pub fn takes_back(&self, signed: &Signed, order: ActionId) -> bool {
        signed.action.takes_back()
            && self.targets_of(order).any(|target| signed.targets().any(|its| its == target))
            && signed.fingerprint.zip(self.fingerprint_of(&order)).is_none_or(|(a, b)| a == b)
    }

    fn fingerprint_of(&self, order: &ActionId) -> Option<Fingerprint> {
        let waiting = || self.admitted.get(order).filter(|it| it.rules >= Rules(6))?.fingerprint;
        self.client_ids.fingerprint_of(order).or_else(waiting)
    }

    /// Whether its owner has asked to cancel, reduce or replace `order`, and has no answer yet.
    pub fn is_taking_back(&self, order: ActionId, owner: &Account) -> bool {
        self.takers_back(order).any(|id| self.pending(id, owner).is_some())
    }

    /// The actions that have named `order` to take it back.
    pub fn takers_back(&self, order: ActionId) -> impl Iterator<Item = &ActionId> {
        self.targets_of(order).filter_map(|it| self.by_target.get(&it)).flatten()
    }

    /// Whether its owner has lately asked to reduce an order to `size`.
    pub fn has_asked_for(&self, Party { order, owner }: Party, size: Lots) -> bool {
        self.targets_of(order).any(|target| self.sizes.contains(&(target, owner, size)))
    }

    /// The size that `id` asks for, if it is a reduction that has no answer yet.
    pub fn reduces_to(&self, id: &ActionId, owner: &Account) -> Option<Lots> {
        Some(self.pending(id, owner)?.action.reduction()?.1)
    }

    /// Whether the owner asked for `order` to be closed for this cause.
    pub fn asked_to_close(&self, order: ActionId, owner: &Account, cause: CloseCause) -> bool {
        match cause {
            CloseCause::Cancel(id) => {
                self.pending(&id, owner).is_some_and(|signed| self.takes_back(signed, order))
            }
            CloseCause::CancelAll => self
                .clearing
                .get(owner)
                .is_some_and(|ids| ids.iter().any(|id| self.admitted.contains_key(id))),
            CloseCause::Replaced => {
                let latest = self.latest.iter().filter(|signed| signed.request.owner == *owner);
                let latest = latest.flat_map(|signed| &signed.request.actions).map(|(_, a)| a);
                // An order that has had to wait was admitted some commits ago (S1).
                let waiting = self.admitted.values().filter(|signed| signed.owner == *owner);
                let mut actions = latest.chain(waiting.map(|signed| &signed.action));
                actions.any(|a| matches!(a, Action::Place(new) if new.replaces == Some(order)))
            }
            _ => false,
        }
    }

    fn admit(&mut self, id: ActionId, signed: Signed) {
        let (owner, is_stop) = (signed.owner, matches!(signed.action, Action::CancelAll { .. }));
        for target in signed.targets() {
            self.by_target.entry(target).or_default().push(id);
            self.sizes.extend(signed.action.reduction().map(|(_, lots)| (target, owner, lots)));
        }
        self.admitted.entry(id).or_insert(signed);
        if is_stop {
            let ids = self.clearing.entry(owner).or_default();
            ids.retain(|id| self.admitted.contains_key(id));
            ids.push(id);
        }
    }

    fn grant(&mut self, owner: Account, key: PublicKey, rights: Rights) {
        self.keys.grant(owner, key, rights);
        let its = self.ungranted.extract_if(|_, (signer, it)| (it.owner, *signer) == (owner, key));
        for (id, (_, signed)) in its.collect::<Vec<_>>() {
            self.admit(id, signed);
        }
    }

    /// Whether the order's cancel was answered before the order came.
    pub fn is_barred(&self, order: ActionId, owner: Account) -> bool {
        self.cancelled_first.contains(&(order, owner))
    }

    /// Another home's sweep may be funded for `grace` past its admit-by time.
    pub fn forget_old(&mut self, group: GroupId, time: Millis, grace: Millis) {
        if self.ended.len() >= self.forget_at {
            let skew = |id: &ActionId| if id.group == group { 0 } else { MOST_SKEW_MS };
            let is_kept =
                |id: &ActionId| id.admit_by >= time.saturating_sub(grace.saturating_add(skew(id)));
            self.ended.retain(|id, _| is_kept(id));
            self.by_target.retain(|_, ids| ids.iter().any(|id| self.admitted.contains_key(id)));
            self.sizes.retain(|(order, ..)| self.by_target.contains_key(order));
            self.cancelled_first.retain(|(id, _)| is_kept(id));
            self.forget_at = (2 * self.ended.len()).max(1 << 16);
        }
    }
}

impl Replay {
    /// How long past its admit-by time a sweep of another home may be funded: the home may have
    /// admitted it at the last moment, retried it (C5), and its Open may be slow.
    pub(super) fn grace(&self) -> Millis {
        let timings = &self.genesis.timings;
        timings.retry_for_ms.saturating_add(timings.fill_deadline_ms)
    }

    /// Whether `seen` cites a commit that the ledger had the mark of, and without that mark (O8).
    fn lacks_mark(&self, seen: &harbourline_types::Seen) -> bool {
        let height = seen.of(self.group);
        let is_marked = self.marked_from.is_some_and(|from| from <= height);
        let header = is_marked.then(|| self.chain.get(height as usize - 1)).flatten();
        header.is_some_and(|digest| seen.mark_of(self.group) != Some((*digest).into()))
    }

    pub(super) fn admitted(&mut self, signed: Arc<SignedRequest>, skipped: &[u8]) -> Check {
        let skew = if self.rules.has(Rule::HeardClocks) { MOST_SKEW_MS } else { 0 };
        let grace =
            if signed.request.group == self.group { 0 } else { self.grace().saturating_add(skew) };
        let lacks_mark = self.lacks_mark(&signed.request.seen);
        let (request, actions) = (&signed.request, &mut self.actions);
        let delegate = request.signer.filter(|key| *key != request.owner);
        let rights = delegate.and_then(|key| actions.keys.rights(request.owner, key));
        let has_expired = rights.and_then(|it| it.expires_at).is_some_and(|end| end <= self.time);
        let stranger = delegate.filter(|_| rights.is_none());
        let is_exact = self.rules.has(Rule::WholeAnswers) && request.group == self.group;
        let may_wait = is_exact && !self.rules.has(Rule::OwnDelays);
        if stranger.is_some() && !may_wait || request.admit_by.saturating_add(grace) < self.time {
            return Ok(());
        }
        let mut edits = Vec::new();
        for (position, (id, action)) in request.identified().enumerate() {
            let is_cancel = action.takes_back() || matches!(action, Action::CancelAll { .. });
            if skipped.contains(&(position as u8)) || has_expired && !is_cancel {
                continue;
            }
            let is_used = actions.ended.contains_key(&id) || actions.admitted.contains_key(&id);
            if is_exact && is_used {
                let fault = fault!(AtMostOnce, "{id} is admitted a second time");
                // Rules 2 did that to a delayed cancel, which moves no funds. The rest is still audited.
                if !is_cancel
                    || actions.ended.contains_key(&id)
                    || self.rules.has(Rule::OneAdmission)
                {
                    return Err(fault);
                }
                self.evidence.outdated.get_or_insert(fault.at(self.at));
                *actions.repeats.entry(id).or_default() += 1;
            }
            // What moves funds is held against the key's rights when it runs.
            let owner_only = match action {
                Action::Transfer { .. } => self.rules < keys::SINCE,
                _ if action.limits().next().is_some() => false,
                _ => action.changed_key().is_some() || rights.is_some_and(|it| !it.trade),
            };
            let for_us = request.group == self.group || matches!(action, Action::Sweep { .. });
            if for_us && !(owner_only && delegate.is_some()) && !actions.ended.contains_key(&id) {
                let before_stop =
                    if matches!(action, Action::CancelAll { .. }) { position } else { 0 };
                let extras = request.extras_of(position);
                let name = extras.client_id().filter(|_| is_exact);
                let name_by = |rules, text| Name::of_order(rules, request.namer(), text);
                if let Some(text) = extras.inherited() {
                    actions.client_ids.inherit(
                        id,
                        [self.rules, Rules(6)].map(|it| name_by(it, text)),
                        self.time,
                    );
                }
                let admitted = Signed {
                    takes_back: action.named_order().map(|order| {
                        [self.rules, Rules(6)].map(|rules| name_by(rules, &order.client_id)).into()
                    }),
                    try_under: extras.try_under().map(|text| name_by(self.rules, text).into()),
                    fingerprint: match name {
                        Some(_) if action.is_order() => Some(Fingerprint::of(action, extras)),
                        _ => extras.same_as(),
                    },
                    owner: request.owner,
                    delegate,
                    action: action.clone(),
                    rules: self.rules,
                    form: request.form,
                    stamp: request.stamp,
                    seen: request.seen.of(self.group),
                    cites_blindly: lacks_mark && request.must_be_fresh(position),
                    earlier: request.identified().take(before_stop).map(|(id, _)| id).collect(),
                    full_size: extras.is_full_size(),
                    date: extras.first_tried().filter(|_| {
                        extras.client_id().is_none() || self.rules.has(Rule::DatedRenewals)
                    }),
                    memo: extras.memo().copied().map(Box::new),
                    term: name.map(|_| client_ids::terms(self.rules, action, extras, self.time)),
                    name: name
                        .map(|name| Box::new(Name::new(self.rules, request.namer(), name, action))),
                };
                let party = Party { order: id, owner: request.owner };
                let edit = Signing::of(party, &admitted).filter(Signing::is_edit);
                edits.extend(edit.map(|edit| (edit, admitted.clone())));
                match stranger {
                    Some(key) => _ = actions.ungranted.insert(id, (key, admitted)),
                    None => actions.admit(id, admitted),
                }
            }
        }
        if stranger.is_none() && !has_expired {
            actions.latest = Some(signed);
        }
        if self.has_one_book() {
            edits.into_iter().for_each(|(edit, signed)| self.expect_edit(edit, &signed));
        }
        Ok(())
    }

    /// Whether `signed` surely takes back an open order by its client id.
    fn names_open_order(&self, signed: &Signed) -> bool {
        let (ids, named) = (&self.actions.client_ids, signed.action.named_order());
        let Some((named, [name, _])) = named.zip(signed.takes_back.as_deref()) else {
            return false;
        };
        let Some(holder) = ids.open_holder(name) else { return false };
        // An id that only looks like the holder's is no retry's.
        let is_same =
            |its| named.client_id.as_str().is_ascii() && ids.fingerprint_of(&holder) == Some(its);
        if !signed.fingerprint.is_none_or(is_same) {
            return false;
        }
        let fits = |order: &Order| {
            let Limit { market, price, .. } = order.parts[0].limit;
            named.market.is_none_or(|its| its == market)
                && named.price.is_none_or(|its| its == price)
        };
        // An heir may be in another market, or at another price.
        (named.market, named.price) == (None, None)
            || self.orders.get(&holder).is_some_and(|order| order.rests() && fits(order))
                && !ids.has_heir(name)
    }

    pub(super) fn refused(&mut self, id: ActionId, reason: Reason) -> Check {
        self.check_refusal(id)?;
        self.note_refused(id);
        // An order that has expired only asks who holds its client id.
        let only_asks = |it: &&Signed| matches!(&it.action, Action::Place(order) if order.expires_at.is_some_and(|at| at <= self.time));
        let tried = self.actions.admitted.get(&id).filter(|it| !only_asks(it));
        let name = tried.and_then(|it| it.name.as_deref()).copied();
        let is_missed =
            reason == Reason::UnknownClientId && tried.is_some_and(|it| self.names_open_order(it));
        require!(!is_missed, CancelIsFinal, "{id} misses the order that has its client id");
        // A key that may not transfer bars only its own tries.
        let payers =
            tried.and_then(Signed::payers_name).filter(|_| reason != Reason::NotAuthorised);
        for name in [name, payers] {
            self.actions.client_ids.refused(&id, name, (self.at.height, self.time));
        }
        self.end_bond(&id);
        if self.orders.get(&id).is_some() {
            self.actions.ended.remove(&id);
            self.refuse_order(id, reason)?;
        }
        self.actions.pass_over(id)
    }

    /// Under the first rules, funds could go to an account that nobody can sign for.
    pub(super) fn check_payee(&mut self, id: ActionId, payee: &Account) -> Check {
        if self.rules.has(Rule::UsableAccounts) && self.actions.usable.insert(*payee) {
            let is_usable =
                if self.rules >= Rules(8) { payee.is_usable() } else { payee.is_on_curve() };
            require!(is_usable, Conserved, "{id} pays {payee}, for which nobody can sign");
        }
        Ok(())
    }

    pub(super) fn transferred(
        &mut self,
        id: ActionId,
        from: Account,
        to: Account,
        amount: Atoms,
        shown: Option<Box<Memo>>,
    ) -> Check {
        let signed = self.actions.run(id, &from, self.time)?;
        require!(shown == signed.memo, Signed, "{id} was signed with another memo");
        let is_signed = signed.action == Action::Transfer { to, amount };
        require!(is_signed, Signed, "{id} is not this transfer");
        self.check_rights(id, from, &signed)?;
        self.check_payee(id, &to)
    }

    pub(super) fn acknowledged(
        &mut self,
        id: ActionId,
        owner: Account,
        listed: &[harbourline_types::Finished],
    ) -> Check {
        let actions = &mut self.actions;
        let Signed { action, stamp, date, delegate, .. } = actions.run(id, &owner, self.time)?;
        match action {
            Action::GrantKey { key } => actions.grant(owner, key, Rights::default()),
            Action::GrantRights { key, rights } => actions.grant(owner, key, *rights),
            Action::GrantViewingKey { .. } => {}
            Action::RevokeKey { key } => {
                actions.keys.revoke(owner, key, (self.rules, self.at.height))
            }
            Action::CancelAllAfter { after_ms } => self.switch_set(owner, after_ms, date)?,
            Action::CancelSessionAt { at } => {
                self.session_switch_set(owner, (stamp.unwrap_or_default(), delegate), at)
            }
            Action::CancelAll { .. } => self.stops.acknowledge(&owner, id, listed)?,
            _ => return Err(fault!(TrueRecords, "{id} is acknowledged, but was not carried out")),
        }
        Ok(())
    }

    pub(super) fn noted(&self, id: ActionId, owner: Account, action: &Action) -> Check {
        let is_true = match action.changed_key() {
            // That ends only passes, and leaves a closed reserve closed.
            _ if *action == Action::RevokeKey { key: owner } => true,
            Some(key) => {
                self.actions.keys.rights(owner, *key) == action.granted_rights().map(|it| it.1)
            }
            None => matches!(
                action,
                Action::Cancel { .. }
                    | Action::CancelAllAfter { .. }
                    | Action::CancelSessionAt { .. }
            ),
        };
        require!(is_true, TrueRecords, "{id} is noted as something that it did not do");
        Ok(())
    }

    pub(super) fn nothing_to_cancel(
        &mut self,
        id: ActionId,
        owner: Account,
        order: ActionId,
        fate: &Fate,
    ) -> Check {
        // The fate is from before the cancel ran, which matters if the cancel names itself.
        self.actions.check_fate(order, fate)?;
        let signed = self.actions.run(id, &owner, self.time)?;
        let only_bars = signed.action.is_bar();
        // An order that is over may have let go of its client id.
        let is_its = self.actions.takes_back(&signed, order)
            || signed.action.named_order().is_some() && !self.names_open_order(&signed);
        require!(is_its, Signed, "{id} is not this cancel");
        let rests = self.orders.get(&order).is_some_and(|o| o.owner == owner && o.rests());
        require!(only_bars || !rests, CancelIsFinal, "{order} stays in the book after its cancel");
        let name = signed.try_under.filter(|_| matches!(fate, Fate::NotYet | Fate::Never));
        let holder = name.and_then(|name| self.actions.client_ids.open_holder(&name));
        require!(holder.is_none(), TrueRecords, "{id} misses the order that has its client id");
        if *fate == Fate::NotYet {
            self.actions.cancelled_first.insert((order, owner));
        }
        Ok(())
    }
}
