//! The one list of all that waits, each for one cause and in order of arrival, and the timers that
//! end those waits. An event looks only at its own cause.

use crate::steps::step;
use crate::waiting::room::WaitingRoom;
use harbourline_types::{
    Account, Action, ActionId, FillId, Height, Input, MarketId, Millis, Open, Party, Read, Request,
    SEATS, Seat, SignedRequest,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The inputs that a seat has ordered beyond its allowance (B1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForAllowance(pub Seat);

/// An owner's requests that wait for funds (S1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForOwner(pub Account);

/// The cancels that an order's end will leave with nothing to cancel (O4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForEnd(pub ActionId);

/// Other homes' sweeps, for which this group has yet to find the funds (S1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForFunds;

/// Reads, until the commit's end and that of the fills which would change their answers (S2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForFills;

/// What some waiters have in common.
pub trait Cause: Copy + Into<AnyCause> {
    type Waiter;
    const KIND: Kind;

    fn of(any: &AnyCause) -> Option<Self>;
    fn wrap(waiter: Self::Waiter) -> AnyWaiter;
    fn peek(any: &AnyWaiter) -> &Self::Waiter;
    fn peek_mut(any: &mut AnyWaiter) -> &mut Self::Waiter;
    fn unwrap(any: AnyWaiter) -> Self::Waiter;
}

/// Pairs each cause with the type of its waiters.
macro_rules! causes {
    ($($field:ident: $cause:ident => $waiter:ty,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[allow(clippy::enum_variant_names, reason = "each is named for its type")]
        pub enum AnyCause { $($cause($cause),)* }

        #[derive(Clone, Debug)]
        #[allow(clippy::enum_variant_names, reason = "each is named for its cause")]
        pub enum AnyWaiter { $($cause($waiter),)* }

        #[allow(clippy::enum_variant_names, reason = "each is named for its cause")]
        pub enum Kind { $($cause,)* }

        const KINDS: usize = [$(Kind::$cause,)*].len();

        /// The list as a checkpoint holds it, cause by cause.
        #[derive(Default, Serialize, Deserialize)]
        struct Lines { $($field: Vec<($cause, $waiter)>,)* }

        impl Waits {
            fn lines(&self) -> Lines {
                Lines { $($field: self.all::<$cause>().map(|(at, it)| (at, <$waiter>::clone(it))).collect(),)* }
            }

            fn extend(&mut self, lines: Lines) {
                $(lines.$field.into_iter().for_each(|(cause, waiter)| self.push(cause, waiter));)*
            }
        }

        $(impl From<$cause> for AnyCause {
            fn from(cause: $cause) -> AnyCause { AnyCause::$cause(cause) }
        }

        impl Cause for $cause {
            type Waiter = $waiter;
            const KIND: Kind = Kind::$cause;

            fn of(any: &AnyCause) -> Option<$cause> {
                if let AnyCause::$cause(cause) = any { Some(*cause) } else { None }
            }
            fn wrap(waiter: $waiter) -> AnyWaiter { AnyWaiter::$cause(waiter) }
            fn peek(any: &AnyWaiter) -> &$waiter {
                step();
                if let AnyWaiter::$cause(it) = any { it } else { unreachable!("{MISFILED}") }
            }
            fn peek_mut(any: &mut AnyWaiter) -> &mut $waiter {
                step();
                if let AnyWaiter::$cause(it) = any { it } else { unreachable!("{MISFILED}") }
            }
            fn unwrap(any: AnyWaiter) -> $waiter {
                if let AnyWaiter::$cause(it) = any { it } else { unreachable!("{MISFILED}") }
            }
        })*
    };
}

const MISFILED: &str = "a waiter is filed under its own kind of cause";

causes! {
    inputs: ForAllowance => (u32, Box<Input>),
    requests: ForOwner => WaitingRequest,
    cancels: ForEnd => Party,
    sweeps: ForFunds => UnfundedSweep,
    reads: ForFills => (Seat, Arrival, Box<Read>),
}

/// A waiter's place in its line. Only the order of two places has a meaning.
pub type Ticket = u64;

#[derive(Clone, Default)]
pub struct Waits {
    /// No line is empty.
    list: BTreeMap<AnyCause, BTreeMap<Ticket, AnyWaiter>>,
    tickets: Ticket,
    /// How many wait for each kind of cause. Mostly none, which spares each action its searches.
    counts: [usize; KINDS],
    /// The work of each seat's inputs.
    backlogs: [usize; SEATS],
    /// The requests of all [`ForOwner`] lines.
    room: WaitingRoom,
    timers: BTreeSet<(Millis, Timer)>,
    /// When a waiting action or read may end with no input.
    wake_at: Option<Millis>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SavedWaits(Lines, BTreeSet<(Millis, Timer)>, Option<Millis>);

impl Waits {
    pub fn save(&self) -> SavedWaits {
        SavedWaits(self.lines(), self.timers.clone(), self.wake_at)
    }

    pub fn restore(SavedWaits(lines, timers, wake_at): SavedWaits) -> Waits {
        let mut waits = Waits { timers, wake_at, ..Waits::default() };
        waits.extend(lines);
        waits
    }

    /// Counts a waiter that comes with the last ticket, or one that goes. A request goes with no actions.
    fn weigh(&mut self, cause: AnyCause, waiter: &AnyWaiter, comes: bool) {
        match (cause, waiter) {
            (AnyCause::ForAllowance(seat), AnyWaiter::ForAllowance((work, _))) => {
                let (sum, work) = (&mut self.backlogs[seat.0.index() % SEATS], *work as usize);
                *sum = if comes { *sum + work } else { *sum - work };
            }
            (_, AnyWaiter::ForOwner(request)) => {
                self.room.weigh(&request.signed.request, comes);
                for (id, position) in &request.actions {
                    self.room.places.insert(*id, (self.tickets, *position));
                }
            }
            _ => {}
        }
    }

    pub fn backlog(&self, seat: Seat) -> usize {
        self.backlogs[seat.index() % SEATS]
    }

    pub fn room(&self) -> &WaitingRoom {
        &self.room
    }

    fn find<C: Cause>(&self, cause: C) -> Option<&BTreeMap<Ticket, AnyWaiter>> {
        self.has_any::<C>().then(|| self.list.get(&cause.into()))?
    }

    fn find_mut<C: Cause>(&mut self, cause: C) -> Option<&mut BTreeMap<Ticket, AnyWaiter>> {
        self.has_any::<C>().then(|| self.list.get_mut(&cause.into()))?
    }

    pub fn push<C: Cause>(&mut self, cause: C, waiter: C::Waiter) {
        let (cause, waiter) = (cause.into(), C::wrap(waiter));
        self.tickets += 1;
        self.weigh(cause, &waiter, true);
        self.counts[C::KIND as usize] += 1;
        self.list.entry(cause).or_default().insert(self.tickets, waiter);
    }

    pub fn remove<C: Cause>(&mut self, cause: C, ticket: Ticket) -> Option<C::Waiter> {
        let line = self.find_mut(cause)?;
        let waiter = line.remove(&ticket)?;
        if line.is_empty() {
            self.list.remove(&cause.into());
        }
        self.weigh(cause.into(), &waiter, false);
        self.counts[C::KIND as usize] -= 1;
        Some(C::unwrap(waiter))
    }

    pub fn pop_if<C: Cause>(
        &mut self,
        cause: C,
        is_due: impl FnOnce(&C::Waiter) -> bool,
    ) -> Option<C::Waiter> {
        let (&ticket, _) =
            self.find(cause)?.first_key_value().filter(|(_, it)| is_due(C::peek(it)))?;
        self.remove(cause, ticket)
    }

    /// Ends every wait for `cause`.
    pub fn take<C: Cause>(&mut self, cause: C) -> Vec<C::Waiter> {
        std::iter::from_fn(|| self.pop_if(cause, |_| true)).collect()
    }

    pub fn get_mut<C: Cause>(&mut self, cause: C, ticket: Ticket) -> Option<&mut C::Waiter> {
        self.find_mut(cause)?.get_mut(&ticket).map(C::peek_mut)
    }

    /// The waiters for `cause` with their tickets, oldest first.
    pub fn line<'a, C: Cause + 'a>(
        &'a self,
        cause: C,
    ) -> impl DoubleEndedIterator<Item = (Ticket, &'a C::Waiter)> {
        self.find(cause).into_iter().flatten().map(|(ticket, it)| (*ticket, C::peek(it)))
    }

    pub fn waiters<'a, C: Cause + 'a>(
        &'a self,
        cause: C,
    ) -> impl DoubleEndedIterator<Item = &'a C::Waiter> {
        self.line(cause).map(|(_, waiter)| waiter)
    }

    pub fn tickets(&self, cause: impl Cause) -> Vec<Ticket> {
        self.find(cause).map_or(Vec::new(), |line| line.keys().copied().collect())
    }

    /// The owner's action with this id, if that waits, and the ticket of its request.
    pub fn action(&self, line: ForOwner, id: &ActionId) -> Option<(Ticket, &Action)> {
        let requests = self.find(line)?;
        let (ticket, position) = *self.room.places.get(id)?;
        Some((ticket, &ForOwner::peek(requests.get(&ticket)?).signed.request.actions[position].1))
    }

    /// Has one more action of a request wait, `at` that place among the others.
    pub fn lengthen(
        &mut self,
        line: ForOwner,
        (ticket, at): (Ticket, usize),
        action: (ActionId, usize),
    ) {
        self.get_mut(line, ticket).expect("the request waits").actions.insert(at, action);
        self.room.places.insert(action.0, (ticket, action.1));
    }

    /// Takes the first action out of a request. The next counts its wait from `arrival`.
    pub fn go_on(&mut self, line: ForOwner, ticket: Ticket, arrival: Arrival) {
        let Some(request) = self.get_mut(line, ticket) else { return };
        request.since = arrival;
        let first = request.actions.pop_front().map(|(id, _)| id);
        self.forget(line, ticket, first.as_slice());
    }

    /// Takes the actions that `is_meant` picks out of a request, and gives their ids.
    pub fn shorten(
        &mut self,
        line: ForOwner,
        ticket: Ticket,
        is_meant: impl Fn(ActionId, &Request, &Action) -> bool,
    ) -> Vec<ActionId> {
        let mut ended = Vec::new();
        let Some(WaitingRequest { signed, actions, .. }) = self.get_mut(line, ticket) else {
            return ended;
        };
        actions.retain(|&(id, position)| {
            step();
            let ends = is_meant(id, &signed.request, &signed.request.actions[position].1);
            ended.extend(ends.then_some(id));
            !ends
        });
        self.forget(line, ticket, &ended);
        ended
    }

    /// A request's wait is over once it has no action left.
    fn forget(&mut self, line: ForOwner, ticket: Ticket, ended: &[ActionId]) {
        ended.iter().for_each(|id| _ = self.room.places.remove(id));
        if !ended.is_empty() && self.get_mut(line, ticket).is_some_and(|it| it.actions.is_empty()) {
            self.remove(line, ticket);
        }
    }

    pub fn count(&self, cause: impl Cause) -> usize {
        self.find(cause).map_or(0, BTreeMap::len)
    }

    pub fn has(&self, cause: impl Cause) -> bool {
        self.find(cause).is_some()
    }

    /// The causes of one kind for which something waits, in order.
    pub fn causes<C: Cause>(&self) -> impl Iterator<Item = C> {
        self.has_any::<C>().then(|| self.list.keys()).into_iter().flatten().filter_map(C::of)
    }

    pub fn has_any<C: Cause>(&self) -> bool {
        self.counts[C::KIND as usize] > 0
    }

    pub fn all<'a, C: Cause + 'a>(&'a self) -> impl Iterator<Item = (C, &'a C::Waiter)> {
        self.causes().flat_map(|cause| self.waiters(cause).map(move |waiter| (cause, waiter)))
    }

    pub fn set_timer(&mut self, at: Millis, timer: Timer) {
        self.timers.insert((at, timer));
    }

    pub fn clear_timer(&mut self, at: Millis, timer: Timer) {
        self.timers.remove(&(at, timer));
    }

    pub fn pop_timer(&mut self, now: Millis) -> Option<Timer> {
        self.timers.first().filter(|(due, _)| *due <= now)?;
        self.timers.pop_first().map(|(_, timer)| timer)
    }

    pub fn wake_by(&mut self, time: Millis) {
        self.wake_at = Some(self.wake_at.map_or(time, |at| at.min(time)));
    }

    /// Whatever still waits when it is tried again says anew when to wake.
    pub fn forget_wake(&mut self) {
        self.wake_at = None;
    }

    /// The time at which an empty commit would next end a wait.
    pub fn next_timer(&self, now: Millis) -> Option<Millis> {
        let is_behind = self.has_any::<ForAllowance>();
        [is_behind.then_some(now), self.wake_at, self.timers.first().map(|(at, _)| *at)]
            .into_iter()
            .flatten()
            .min()
    }
}

/// The commit that ordered something. Its sender can have seen no fill that was pledged from then on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub height: Height,
    pub time: Millis,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitingRequest {
    pub signed: Arc<SignedRequest>,
    /// From when its next action counts its wait.
    pub since: Arrival,
    /// The action that waits, and those that keep their turn behind it, each with its position.
    pub actions: VecDeque<(ActionId, usize)>,
}

/// Another home's sweep, for which this group has yet to find the funds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnfundedSweep {
    pub fill: FillId,
    pub open: Arc<Open>,
    pub arrival: Arrival,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timer {
    /// The market's delta was put off (M4).
    Market(MarketId),
    /// A sweep that died tries again (C5), or one that waits may have its turn (C8). It may have
    /// been cancelled since.
    Retry(ActionId),
}
