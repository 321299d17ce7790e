//! No request ends an offer ahead of an order that was placed first (J7).
//!
//! What takes an offer back is checked at once, and from then on cannot fail or be withdrawn. The
//! offer is *ending*, and can still be claimed. It closes once the `clock` has passed the end's
//! fence, and the claims that came by then have had their answers (`turns`).

mod ahead;
mod announced;
mod clock;
mod guard;
mod lapses;
mod shares;
mod successors;
mod takers;
mod turns;

use crate::accounts::AccountNo;
use crate::context::Context;
use crate::feeds::tops::Tops;
use crate::purges::Purge;
use crate::tables::Key;
use announced::Announced;
use clock::{Clock, Fence};
use harbourline_types::{FENCED, Height, Input, MarketId, Millis, Output, Seat};
use lapses::ShortSetting;
use serde::{Deserialize, Serialize};
use shares::Shares;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};
use successors::Successors;

pub use guard::Guard;
pub use shares::Alike;

/// What takes offers back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum End {
    Cancel {
        id: Key,
        order: Key,
    },
    /// The id of its [`Successor`].
    Replacement(Key),
    CancelAll(Box<Purge>),
    /// An offer that gives way to an order of its owner's (O6).
    SelfTrade(Key),
    /// A setting of the switch that is short enough to serve as a cancel-all, by its number.
    Setting(u64),
    Reduction {
        id: Key,
        order: Key,
        lots: harbourline_types::Lots,
    },
    /// As `Setting`, of a session's switch (O18).
    SessionSetting(u64),
    /// One market's part of either, once that is late.
    Lapse(u64, MarketId),
}

impl End {
    /// The action that is answered after it.
    pub fn action(&self) -> Option<Key> {
        match self {
            End::Cancel { id, .. } | End::Reduction { id, .. } | End::Replacement(id) => Some(*id),
            End::CancelAll(purge) => purge.id.as_ref().map(Key::from),
            End::SelfTrade(_) | End::Setting(_) | End::SessionSetting(_) | End::Lapse(..) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    pub owner: AccountNo,
    pub end: End,
    height: Height,
    guard: Guard,
    /// The height and time of the commit in which it began.
    began: (Height, Millis),
    /// Once it has passed, it names the commit in which it did.
    fence: Fence,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Endings {
    clock: Clock,
    announced: Announced,
    /// Those whose fences have yet to pass, by their delay, oldest first.
    fenced: BTreeMap<Millis, VecDeque<Ending>>,
    /// By market, those that wait for another group: for its answer, or for a claim that it had announced.
    held: BTreeMap<Option<MarketId>, VecDeque<Ending>>,
    /// The markets in which this commit is to ask.
    #[serde(skip)]
    to_ask: BTreeSet<MarketId>,
    /// Those that wait only for their turn.
    due: VecDeque<Ending>,
    /// Those that came due before the replacement that they name was placed, by its id.
    behind: BTreeMap<Key, Vec<Ending>>,
    /// By their order, the reductions that wait only for its own claim to end.
    before_claim: BTreeMap<Key, Vec<Ending>>,
    /// Whether the last commit has left one whose turn has come.
    is_behind: bool,
    /// How many each owner began at each height.
    by_owner: BTreeMap<(AccountNo, Height), u128>,
    /// The same of self-trades alone, by the height at which their claims came.
    self_trades: BTreeMap<(AccountNo, Height), u128>,
    /// How many reductions of each order began at each height.
    reductions: BTreeMap<(Key, Height), u128>,
    #[serde(skip)]
    pub shares: Shares,
    pub successors: Successors,
    /// The number of each owner's last setting, and when that is to fire, while it is an [`End`].
    settings: BTreeMap<AccountNo, (u64, Millis)>,
    settings_made: u64,
    /// By when they are due, and their numbers.
    short: BTreeMap<(Millis, u64), ShortSetting>,
}

impl Ending {
    /// From then on no claim holds it.
    fn held_until(&self, cx: &Context) -> Millis {
        self.fence.time.min(self.began.1 + FENCED) + cx.genesis.timings.longest_hold_ms()
    }
}

/// Changes a sum in a table that keeps no zero.
fn shift<K: Ord>(sums: &mut BTreeMap<K, u128>, key: K, (before, after): (u64, u64)) {
    let (before, after) = (u128::from(before), u128::from(after));
    match sums.entry(key) {
        Entry::Occupied(sum) if *sum.get() + after == before => _ = sum.remove(),
        Entry::Occupied(mut sum) => *sum.get_mut() = *sum.get() + after - before,
        Entry::Vacant(place) if after > 0 => _ = place.insert(after),
        Entry::Vacant(_) => {}
    }
}

impl Endings {
    /// Counts those of a checkpoint.
    pub fn restored(self) -> Endings {
        let mut shares = Shares::default();
        self.iter().for_each(|ending| shares.count(ending, true));
        Endings { shares, ..self }
    }

    pub fn begin_commit(&mut self, inputs: &[(Seat, &Input)], now: Millis) {
        self.clock.begin_commit(inputs);
        for (author, input) in inputs {
            if let Input::Word(word) = input
                && word.claim > 0
            {
                self.announced.hear(*author, word, (self.clock.commit, now));
            }
        }
    }

    pub fn begin(&mut self, owner: AccountNo, end: End, guard: Guard, out: &Output) {
        self.begin_as_of((owner, out.height()), end, guard, out);
    }

    /// The same for an end that its owner may have known of since `height`.
    pub fn begin_as_of(
        &mut self,
        (owner, height): (AccountNo, Height),
        end: End,
        guard: Guard,
        out: &Output,
    ) {
        self.to_ask.extend(&guard.fenced);
        let (delay, began) = (guard.delay, (out.height(), out.time()));
        let ending =
            Ending { owner, end, height, guard, began, fence: self.clock.fence(out.time(), delay) };
        self.enter(ending);
    }

    fn enter(&mut self, ending: Ending) {
        self.count(&ending, (0, 1));
        self.fenced.entry(ending.guard.delay).or_default().push_back(ending);
    }

    fn count(&mut self, ending: &Ending, change: (u64, u64)) {
        self.shares.count(ending, change.1 > 0);
        shift(&mut self.by_owner, (ending.owner, ending.height), change);
        match ending.end {
            End::SelfTrade(_) => {
                shift(&mut self.self_trades, (ending.owner, ending.height), change)
            }
            End::Reduction { order, .. } => {
                shift(&mut self.reductions, (order, ending.height), change)
            }
            _ => {}
        }
    }

    fn pass_fences(&mut self, cx: &Context, tops: &Tops) {
        let (now, passed) = (cx.now, self.clock.fence(cx.now, 0));
        self.announced.prune(|group| cx.engine.applied(group), (passed.commit, now));
        let is_free = |Ending { guard, began: (height, time), fence, .. }: &Ending| {
            let payer = guard.market.filter(|it| cx.serves(*it)).map(|it| cx.half(it).1);
            let has_one_fence = payer.is_some() && !guard.fenced.is_empty();
            (guard.is_answered(tops, *height)
                || now >= time + cx.genesis.timings.longest_fence_ms())
                && (has_one_fence || !self.announced.has_any(payer, fence.commit))
        };
        self.held.retain(|_, line| {
            while let Some(ending) = line.pop_front_if(|it| is_free(it)) {
                self.due.push_back(Ending { fence: passed, ..ending });
            }
            !line.is_empty()
        });
        for line in self.fenced.values_mut() {
            while let Some(ending) = line.pop_front_if(|it| self.clock.has_passed(it.fence, now)) {
                let (market, ending) = (ending.guard.market, Ending { fence: passed, ..ending });
                match is_free(&ending) && !self.held.contains_key(&market) {
                    true => self.due.push_back(ending),
                    false => self.held.entry(market).or_default().push_back(ending),
                }
            }
        }
        self.fenced.retain(|_, line| !line.is_empty());
    }

    fn next_fence(&self, cx: &Context) -> Option<Millis> {
        let now = cx.now;
        let given_up = self
            .held
            .values()
            .filter_map(|line| Some(line.front()?.began.1 + cx.genesis.timings.longest_fence_ms()));
        let announced = self.announced.next_timer().filter(|_| !self.held.is_empty());
        let held = given_up.filter(|at| *at > now).chain(announced);
        self.fenced.values().filter_map(|line| Some(line.front()?.fence.time)).chain(held).min()
    }

    /// Whether an end waits for no time, but only for one more commit (J7).
    pub fn awaits_commit(&self, cx: &Context) -> bool {
        self.next_fence(cx).is_some_and(|time| time <= cx.now)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Ending> {
        let lines = self.held.values().chain(self.fenced.values()).flatten();
        let aside = self.behind.values().chain(self.before_claim.values()).flatten();
        self.due.iter().chain(aside).chain(lines)
    }

    /// Whether `owner` has an end under way that began at `height` or before.
    pub fn has_any(&self, owner: AccountNo, height: Height) -> bool {
        self.by_owner.range((owner, 0)..=(owner, height)).next().is_some()
    }

    /// Whether offers of `owner` have yet to close that gave way before `height`.
    pub fn has_self_trades(&self, owner: AccountNo, height: Height) -> bool {
        self.self_trades.range((owner, 0)..(owner, height)).next().is_some()
    }

    /// Whether a reduction of `order` is under way that began at `height` or before.
    pub fn is_reducing(&self, order: Key, height: Height) -> bool {
        self.reductions.range((order, 0)..=(order, height)).next().is_some()
    }

    pub fn has_any_self_trades(&self) -> bool {
        !self.self_trades.is_empty()
    }

    /// Notes that the owner's switch has been set anew. If it is `due` soon, that is an end.
    pub fn note_setting(&mut self, owner: AccountNo, due: Option<(Millis, Guard)>, out: &Output) {
        if let Some((number, due)) = self.settings.remove(&owner) {
            self.forget_setting(number, due);
        }
        if let Some((due, guard)) = due {
            let number = self.begin_setting((owner, End::Setting), (due, guard), out);
            self.settings.insert(owner, (number, due));
        }
    }

    /// Notes that a switch of either `kind` has been set to fire soon, and gives that setting's number.
    pub fn begin_setting(
        &mut self,
        (owner, kind): (AccountNo, fn(u64) -> End),
        (due, guard): (Millis, Guard),
        out: &Output,
    ) -> u64 {
        self.settings_made += 1;
        let (began, delayed_until) = ((out.height(), out.time()), out.time() + guard.delay);
        self.short.insert((due, self.settings_made), ShortSetting { owner, began, delayed_until });
        self.begin(owner, kind(self.settings_made), guard, out);
        self.settings_made
    }

    pub fn forget_setting(&mut self, number: u64, due: Millis) {
        self.short.remove(&(due, number));
    }

    /// Whether the owner's switch is due, and its offers' turn has yet to come.
    pub fn is_late(&self, owner: AccountNo, now: Millis) -> bool {
        self.setting_due(owner).is_some_and(|due| due <= now)
    }

    /// When the owner's switch is due, if its setting awaits its turn.
    pub fn setting_due(&self, owner: AccountNo) -> Option<Millis> {
        self.settings.get(&owner).map(|(_, due)| *due)
    }

    pub fn has_settings(&self) -> bool {
        !self.settings.is_empty()
    }

    fn is_last_setting(&self, owner: AccountNo, number: u64) -> bool {
        self.settings.get(&owner).is_some_and(|(last, _)| *last == number)
    }

    /// When the switch is to fire, unless it has been set again since that setting.
    fn take_setting(&mut self, owner: AccountNo, number: u64) -> Option<Millis> {
        self.is_last_setting(owner, number).then(|| self.settings.remove(&owner))?.map(|it| it.1)
    }
}
