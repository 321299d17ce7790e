//! Each market's line: the claims that have no answer yet, in certified order, and the places that
//! are kept for claims to come (C1). A match never stands in it.

use crate::claims::Claims;
use crate::claims::hold::Came;
use crate::steps::step;
use crate::tables::{ByReach, Mark};
use harbourline_types::{ActionId, FillId, Height, Lots, MarketId, Millis};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What the first in a line waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// A commit with room for it (B2), or its market cleared of dead offers (O11).
    Room,
    /// The claim for which its place is kept (C11, J9), or its turn in another of its markets.
    Claim,
    /// Older orders of its own side, which cross what it would take (M6).
    Cross,
    /// The end of a match that holds a better offer (M7).
    Match,
    /// The end of a better offer's claim on arrival (M7).
    Arrival,
    /// The same for a replacement, or its placing (M7).
    Replacement,
    /// The close of an offer that has given way in a match, and that older orders of its side cross (M6).
    Close,
}

/// How far a claim that was cut short has come. Its home opens the next one as the fill ends, so its
/// answer to a later question shows that there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutShort {
    InFill(FillId),
    Ended,
    Asked(Height),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    Claim(FillId),
    Place(ActionId, Option<CutShort>),
    Kept(Kept),
}

/// The place of an order that has yet to claim (J9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub order: ActionId,
    pub lots: Lots,
    pub placed_at: Millis,
    /// The worst rank of prices that it accepts.
    pub accepts: u64,
    /// When it came, as a claim's [`Came`] has it, and when it is given up.
    pub number: u64,
    pub mark: Mark,
    pub since: Millis,
    pub until: Millis,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub holder: Holder,
    /// Its order among all turns, and when its order first came here.
    pub number: u64,
    pub since: Millis,
    /// When a claim is refused, or a place is given up.
    pub until: Millis,
    /// The worst rank of prices that it accepts, if it is a claim of one leg.
    pub accepts: Option<u64>,
    /// Whether its fill has been given more time (C10).
    pub has_stood: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    /// The places of orders that were cut short, and then the rest by their numbers.
    pub turns: VecDeque<Turn>,
    pub wait: Wait,
    /// When it needs a commit, if no input brings one.
    pub wake_at: Millis,
    /// The number of the one kept place that stands in it.
    kept: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lines {
    /// No line is empty.
    each: BTreeMap<MarketId, Line>,
    kept: BTreeMap<MarketId, ByReach<Kept>>,
    numbers: u64,
    /// The markets in which the first may now go on.
    #[serde(skip)]
    stirred: BTreeSet<MarketId>,
}

impl Turn {
    pub fn new(holder: Holder, number: u64, (since, until): (Millis, Millis)) -> Turn {
        Turn { holder, number, since, until, accepts: None, has_stood: false }
    }

    pub fn claim(&self) -> Option<FillId> {
        step();
        if let Holder::Claim(fill) = self.holder { Some(fill) } else { None }
    }

    /// Whether it is the place for the claim after `fill`, which has yet to end.
    pub fn follows(&self, fill: FillId) -> bool {
        step();
        matches!(self.holder, Holder::Place(_, Some(CutShort::InFill(it))) if it == fill)
    }

    pub fn is_cut_short(&self) -> bool {
        matches!(self.holder, Holder::Place(_, Some(_)))
    }
}

impl From<Kept> for Turn {
    fn from(kept: Kept) -> Turn {
        Turn::new(Holder::Kept(kept), kept.number, (kept.since, kept.until))
    }
}

impl Lines {
    pub fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    pub fn last_number(&self) -> u64 {
        self.numbers
    }

    /// Whether a claim whose turn has this `number` stands in a market's line.
    pub fn has(&self, market: MarketId, fill: FillId, number: u64) -> bool {
        let at = |line: &Line| {
            line.turns.get(line.turns.partition_point(|it| it.number < number))?.claim()
        };
        self.get(market).and_then(at) == Some(fill)
    }

    pub fn get(&self, market: MarketId) -> Option<&Line> {
        self.each.get(&market)
    }

    pub fn get_mut(&mut self, market: MarketId) -> Option<&mut Line> {
        self.each.get_mut(&market)
    }

    pub fn markets(&self) -> Vec<MarketId> {
        self.each.keys().copied().collect()
    }

    pub fn first(&self, market: MarketId) -> Option<&Turn> {
        self.get(market)?.turns.front()
    }

    pub fn claims(&self, market: MarketId) -> impl Iterator<Item = FillId> {
        self.get(market).into_iter().flat_map(|line| line.turns.iter().filter_map(Turn::claim))
    }

    pub fn waits_for(&self, market: MarketId, wait: Wait) -> bool {
        self.get(market).is_some_and(|line| line.wait == wait)
    }

    pub fn any_waits_for(&self, wait: Wait) -> bool {
        self.each.values().any(|line| line.wait == wait)
    }

    fn enter(&mut self, market: MarketId, wait: Wait) -> &mut Line {
        self.each.entry(market).or_insert(Line {
            turns: VecDeque::new(),
            wait,
            wake_at: 0,
            kept: None,
        })
    }

    /// Puts `turn` behind all that came earlier. If there are none, the line waits for `wait`.
    pub fn join(&mut self, market: MarketId, turn: Turn, wait: Wait) {
        let line = self.enter(market, wait);
        let before = line.turns.iter().rposition(|it| it.number < turn.number || it.is_cut_short());
        line.turns.insert(before.map_or(0, |at| at + 1), turn);
        if before.is_none() {
            line.wait = wait;
        }
    }

    /// Keeps the first place for the next claim of an order that `fill` has left short (C11).
    pub fn keep_first(&mut self, market: MarketId, (order, fill): (ActionId, FillId), came: Came) {
        let holder = Holder::Place(order, Some(CutShort::InFill(fill)));
        let line = self.enter(market, Wait::Claim);
        line.turns.push_front(Turn::new(holder, came.number, (came.time, Millis::MAX)));
        line.wait = Wait::Claim;
    }

    /// Takes out the place that was kept for an order, since its claim has come.
    pub fn take_place(&mut self, market: MarketId, order: ActionId) -> Option<Turn> {
        self.take_cut_short(
            market,
            |turn| matches!(turn.holder, Holder::Place(it, _) if it == order),
        )
        .or(self.take_kept(market, order).map(Turn::from))
    }

    /// Takes the first turn out. The line stays until [`Lines::put_back`] or [`Lines::go_on`].
    pub fn take_first(&mut self, market: MarketId) -> Option<Turn> {
        self.get_mut(market)?.turns.pop_front()
    }

    pub fn put_back(&mut self, market: MarketId, turn: Turn, wait: Wait) {
        let line = self.enter(market, wait);
        line.turns.push_front(turn);
        line.wait = wait;
    }

    /// Has a line that has lost a turn go on with the next.
    pub fn go_on(&mut self, market: MarketId) {
        if self.first(market).is_none() {
            self.each.remove(&market);
        } else {
            self.stirred.insert(market);
        }
    }

    /// `keeps` must keep a [`Holder::Kept`].
    pub fn retain(&mut self, market: MarketId, mut keeps: impl FnMut(&Turn) -> bool) {
        let Some(line) = self.get_mut(market) else { return };
        let before = line.turns.len();
        line.turns.retain(|turn| {
            step();
            keeps(turn)
        });
        if line.turns.len() < before {
            self.go_on(market);
        }
    }

    /// Takes out the places of orders that were cut short, if `is_over` picks them. Gives the first.
    pub fn take_cut_short(
        &mut self,
        market: MarketId,
        is_over: impl Fn(&Turn) -> bool,
    ) -> Option<Turn> {
        let places = self.get(market)?.turns.iter().take_while(|it| it.is_cut_short()).enumerate();
        let over = Vec::from_iter(places.filter(|(_, it)| is_over(it)).map(|(at, _)| at));
        over.into_iter().rev().fold(None, |_, at| self.remove(market, at))
    }

    pub fn keep(&mut self, market: MarketId, kept: Kept) {
        self.kept.entry(market).or_default().push(kept.order, kept.accepts, kept);
    }

    pub fn keeps_any(&self, market: MarketId) -> bool {
        self.kept.contains_key(&market)
    }

    /// The kept places whose orders accept a price of this `rank`, oldest first.
    pub fn accepting(&self, market: MarketId, rank: u64) -> impl Iterator<Item = &Kept> {
        self.kept.get(&market).into_iter().flat_map(move |all| all.accepting(rank))
    }

    /// The worst rank that any of them accepts.
    pub fn widest_kept(&self, market: MarketId) -> Option<u64> {
        self.kept.get(&market)?.widest()
    }

    pub fn take_kept(&mut self, market: MarketId, order: ActionId) -> Option<Kept> {
        let all = self.kept.get_mut(&market)?;
        let kept = all.remove(order)?;
        if all.first().is_none() {
            self.kept.remove(&market);
        }
        if self.get(market).is_some_and(|line| line.kept == Some(kept.number)) {
            self.line_up(market, None);
        }
        Some(kept)
    }

    /// Has `place` stand in a market's line, in the stead of any other.
    pub fn line_up(&mut self, market: MarketId, place: Option<Kept>) {
        let (old, new) = (self.get(market).and_then(|it| it.kept), place.map(|it| it.number));
        if old == new {
            return;
        }
        place.into_iter().for_each(|it| self.join(market, it.into(), Wait::Claim));
        let line = self.enter(market, Wait::Claim);
        line.kept = new;
        if let Some(old) = old {
            let at = line.turns.partition_point(|it| it.is_cut_short() || it.number < old);
            let holder = self.remove(market, at).map(|turn| turn.holder);
            debug_assert!(matches!(holder, Some(Holder::Kept(it)) if it.number == old));
        }
    }

    /// Gives up the places whose orders can wait no more, though their group has not said so.
    pub fn drop_lapsed_places(&mut self, now: Millis) {
        for market in Vec::from_iter(self.kept.keys().copied()) {
            while let Some((order, kept)) = self.kept.get(&market).and_then(ByReach::first)
                && kept.until <= now
            {
                self.take_kept(market, order);
            }
        }
    }

    /// Takes out a claim. It is nearly always the first.
    pub fn take_claim(&mut self, market: MarketId, fill: FillId) -> Option<Turn> {
        let at = self.get(market)?.turns.iter().position(|turn| turn.claim() == Some(fill))?;
        self.remove(market, at)
    }

    fn remove(&mut self, market: MarketId, at: usize) -> Option<Turn> {
        let turn = self.get_mut(market)?.turns.remove(at);
        self.go_on(market);
        turn
    }

    /// Has the first look again, unless only a new commit can help it.
    pub fn stir(&mut self, market: MarketId) {
        if self.get(market).is_some_and(|line| line.wait != Wait::Room) {
            self.stirred.insert(market);
        }
    }

    pub fn next_stirred(&mut self) -> Option<MarketId> {
        self.stirred.pop_first()
    }

    pub fn next_timer(&self) -> Option<Millis> {
        let places = self.kept.values().filter_map(|all| Some(all.first()?.1.until));
        self.each.values().map(|line| line.wake_at).chain(places).min()
    }
}

impl Claims {
    /// A claim that takes a place counts from when that was kept.
    pub fn go_on_from(&mut self, fill: FillId, place: &Turn) {
        let hold = self.hold_mut(fill);
        (hold.came.number, hold.came.time) = (place.number, place.since);
        hold.goes_on = place.is_cut_short();
        if let Holder::Kept(kept) = place.holder {
            (hold.came.mark, hold.had_place) = (kept.mark, true);
        }
    }
}
