//! A group's side of others' appeals, and of its own: the highest marks that it has seen (P2, P4, P5).

use crate::{
    limits::{FREE_MARKS, MESSAGE_BYTES, PANEL_BYTES, weight},
    storage::{Share, Shares},
    world::{Origin, World},
};
use harbourline_types::{
    Ballot, Case, GroupId, Mark, Millis, PanelStep, TopMark, codec, limits::MAX_LEGS,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The end of the present turn, if it is `caller`'s (P4). Each cycle starts at a party that has
/// no period, so that panel groups whose clocks differ do not favour different rivals for ever.
fn own_turn(world: &impl World, case: &Case, caller: GroupId) -> Option<Millis> {
    let (length, parties) =
        (world.genesis().timings.appeal_after_ms * 4 / 5, case.parties.len() as u64);
    let turn = world.now().checked_div(length)?;
    let place = (turn + u64::from((turn / parties).count_ones())) % parties;
    (case.parties[place as usize] == caller).then(|| (turn + 1) * length)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Docket {
    /// The highest mark, and the highest for the other outcome that came before it.
    top: u64,
    rival: u64,
    /// In a participant, the highest marks to commit and to abort that it has passed for the others.
    passed: [u64; 2],
    lead: Option<Arc<TopMark>>,
    /// The end of the last turn whose owner called in it. Until then no other may raise the mark.
    reserved_until: Millis,
    /// The participants for which the case is kept, and the bytes charged to each.
    callers: BTreeMap<GroupId, usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dockets {
    dockets: BTreeMap<Case, Docket>,
    /// The bytes stored for each caller.
    charged: BTreeMap<GroupId, Shares>,
}

fn share(caller: GroupId, case: &Case) -> Share {
    let partner = case.parties.iter().find(|group| **group != caller);
    partner.copied().filter(|_| case.parties.len() == 2)
}

/// What `lead` counts against its author's storage, which is the same at any epoch (P7).
fn charge(lead: &TopMark) -> usize {
    let bytes = weight(lead);
    match lead {
        // No answer could show it, so there is never room for it.
        _ if bytes > MESSAGE_BYTES => PANEL_BYTES,
        TopMark::Own(_) => bytes,
        TopMark::Signed(number, witness) => {
            let bytes = bytes - codec::encode(&witness.header.lineage).len();
            // Many marks to abort share one record (P6).
            if Mark::commits(*number) { bytes } else { bytes / 4 }
        }
    }
}

impl Docket {
    fn raise(&mut self, number: u64, lead: Option<TopMark>) {
        if Mark::aborts(number) != Mark::aborts(self.top) {
            self.rival = self.top;
        }
        (self.top, self.lead) = (number, lead.map(Arc::new));
    }

    /// Accepts `mark` if it can, and shows any higher one. That can be far larger than the mark, so a
    /// crowded stream gets none.
    fn answer(&mut self, world: &mut impl World, by: GroupId, case: &Case, mark: &Mark) {
        let number = mark.number;
        let passes = Mark::aborts(number) == Mark::aborts(self.top) && self.rival < number;
        // A mark of its own that this group has left for the next one will never get past that.
        let side = usize::from(Mark::aborts(number));
        let rival = if by == world.me() { self.passed[1 - side] } else { self.rival };
        let accepts = passes && number.is_multiple_of(2) && rival < number - 1;
        if passes && by != world.me() && case.parties.contains(&world.me()) {
            self.passed[side] = self.passed[side].max(number);
        }
        if number < self.top || !accepts {
            let lead = self.lead.clone().filter(|_| number < self.top && !world.is_crowded(by));
            world.appeal(by, case, PanelStep::Noted { number, passes, lead });
        }
        if accepts {
            let terms = mark.grounds.as_ref().map(|grounds| grounds.terms);
            world.appeal(by, case, PanelStep::Accepted(Ballot { number, by }, terms));
        }
    }
}

impl Dockets {
    /// Takes a mark, and answers it. A group can speak only in cases that name it.
    pub fn mark(&mut self, world: &mut impl World, origin: Origin<'_>, case: &Case, mark: Mark) {
        let from = origin.sender();
        // A party may have joined before this group has heard of that (L6).
        let known = |group: &GroupId| group.index() < world.genesis().most_groups();
        if case.parties.len() > 2 * MAX_LEGS
            || !case.parties.contains(&from)
            || !case.parties.iter().all(known)
            || !mark.is_well_formed()
        {
            return;
        }
        let refusal = PanelStep::Noted { number: mark.number, passes: false, lead: None };
        match self.enter(world, origin, case, &mark) {
            Some(docket) => docket.answer(world, from, case, &mark),
            None => world.appeal(from, case, refusal),
        }
    }

    /// Gives the case's docket with `mark` or a higher one on top, unless it is out of turn or room.
    fn enter(
        &mut self,
        world: &impl World,
        origin: Origin<'_>,
        case: &Case,
        mark: &Mark,
    ) -> Option<&mut Docket> {
        let (from, docket) = (origin.sender(), self.dockets.get(case));
        let is_higher = docket.is_none_or(|it| it.top < mark.number);
        let turn = own_turn(world, case, from).filter(|_| mark.number > FREE_MARKS);
        if is_higher && turn.is_none() && docket.is_some_and(|it| world.now() < it.reserved_until) {
            return None;
        }
        let signed = |witness| TopMark::Signed(mark.number, witness);
        let lead = (is_higher && mark.number > 1)
            .then(|| origin.witness().map_or_else(|| TopMark::Own(mark.clone()), signed));
        // This group's own cases are bounded by its open fills.
        let due =
            if from == world.me() { 0 } else { 2 * weight(case) + lead.as_ref().map_or(0, charge) };
        let paid = docket.and_then(|it| it.callers.get(&from)).copied().unwrap_or(0);
        let (share, more) = (share(from, case), due.saturating_sub(paid));
        if more > 0 {
            if !self.charged.get(&from).unwrap_or(&Shares::default()).has_room(share, more) {
                return None;
            }
            self.charged.entry(from).or_default().replace(share, 0, more);
        }
        let docket = self.dockets.entry(case.clone()).or_default();
        docket.callers.insert(from, paid + more);
        docket.reserved_until = turn.unwrap_or(docket.reserved_until);
        if is_higher {
            docket.raise(mark.number, lead);
        }
        Some(docket)
    }

    /// A case is kept until all that called about it have said Forget (P5).
    pub fn forget(&mut self, from: GroupId, case: &Case) {
        let Some(docket) = self.dockets.get_mut(case) else { return };
        let Some(paid) = docket.callers.remove(&from) else { return };
        if docket.callers.is_empty() {
            self.dockets.remove(case);
        }
        if let Some(shares) = self.charged.get_mut(&from) {
            shares.replace(share(from, case), paid, 0);
            if shares.is_empty() {
                self.charged.remove(&from);
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (Case, Docket)> + use<> {
        self.dockets.clone().into_iter()
    }

    /// Takes a case that another format kept, unless it cannot have fitted there.
    pub fn import(&mut self, case: Case, docket: Docket) -> Option<()> {
        for (&caller, &paid) in docket.callers.iter().filter(|(_, paid)| **paid > 0) {
            let shares = self.charged.entry(caller).or_default();
            (paid <= PANEL_BYTES).then(|| shares.replace(share(caller, &case), 0, paid))?;
        }
        self.dockets.insert(case, docket).is_none().then_some(())
    }

    pub fn cases(&self) -> usize {
        self.dockets.len()
    }
}
