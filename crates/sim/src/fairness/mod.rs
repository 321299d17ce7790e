//! `harbourline sim --fairness`: what a member that also trades gains, and who wins a dead heat.

mod races;
mod scenes;

use anyhow::{Context, Result};
use harbourline_types::{Micros, Millis, io::Lie};
use races::Races;
use scenes::Scene;
use std::fmt;

/// Where the liar sits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// In the victim's paying group, as the member to which its broker sends.
    OnRoute,
    OffRoute,
    /// In the offer's group, as the member to which the paying group sends claims.
    OnClaims,
    OffClaims,
    /// In the home of the victim's sweep, which is a third group.
    AtHome,
}

/// How far apart the peers are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reach {
    Room,
    /// With a round trip of 80 ms.
    Sites,
    /// The same, in a market with a fence in place of a delay.
    Fenced,
    /// Such a market in one room, where a hop leaves the least to spare.
    FencedRoom,
}

/// What each seed tries.
#[derive(Clone, Copy, Debug)]
enum Row {
    Honest,
    Liar(Lie, Place),
    /// The same between sites, where claims come by words.
    Far(Lie, Place),
    /// The same in a market that delays cancels.
    Delayed(Lie, Place, Millis),
    /// A liar that has set a scene, in a market with a delay of 50 ms and four round trips.
    Trick(Lie, Scene, Reach),
    /// Two orders reach these seats at once. The victim is the one at the first.
    DeadHeat(u8, u8),
}

const ROWS: [Row; 65] = {
    use {Lie::*, Place::*, Reach::*, Row::*, Scene::*};
    [
        Honest,
        Liar(Jump, OnRoute),
        Liar(Jump, OffRoute),
        Liar(JumpLate, OffRoute),
        Liar(JumpPadding, OnRoute),
        Liar(JumpPadding, OffRoute),
        Liar(JumpBaiting, OnRoute),
        Liar(JumpBaiting, OffRoute),
        Liar(JumpBurying, OnRoute),
        Liar(JumpTwice, OnRoute),
        Liar(JumpTwice, OffRoute),
        Liar(JumpVoiding, OnRoute),
        Liar(DropSeals, OnRoute),
        Liar(FalseParts, OnRoute),
        Liar(FalseParts, OffRoute),
        Liar(NoParts, OnRoute),
        Liar(NoParts, OffRoute),
        Liar(BadSeals, OffRoute),
        Liar(BadDeals, OffRoute),
        Liar(LastLook, OnClaims),
        Liar(LastLook, OffClaims),
        Liar(HoldClaims, OnClaims),
        Far(LastLook, OnClaims),
        Far(LastLook, OffClaims),
        Far(HoldClaims, OnClaims),
        Delayed(LastLook, OnClaims, 50),
        Delayed(HoldClaims, OnClaims, 50),
        Delayed(TipOff, OnRoute, 50),
        Delayed(TipOff, OffRoute, 50),
        Trick(TipOff, Plain, Room),
        Trick(TipOffSwitching, Plain, Room),
        Trick(TipOffReplacing, FarSweep, Room),
        Trick(TipOff, FarSweep, Room),
        Trick(TipOffSelfTrading, FarSweep, Room),
        Trick(TipOff, LateStream, Room),
        Trick(TipOff, Replacement, Room),
        Trick(Jump, Replacement, Room),
        Trick(TipOff, Plain, Sites),
        Trick(TipOffSwitching, Plain, Sites),
        Trick(TipOffReplacing, FarSweep, Sites),
        Trick(TipOff, FarSweep, Sites),
        Trick(TipOffSelfTrading, FarSweep, Sites),
        Trick(TipOff, LateStream, Sites),
        Trick(TipOff, Replacement, Sites),
        Trick(Jump, Replacement, Sites),
        Trick(JumpLate, Plain, Sites),
        Trick(JumpBaiting, Plain, Sites),
        Trick(JumpTwice, Plain, Sites),
        Trick(JumpVoiding, Plain, Sites),
        Trick(NoParts, Plain, Sites),
        Trick(TipOff, Plain, Fenced),
        Trick(TipOffSwitching, Plain, Fenced),
        Trick(TipOffReplacing, FarSweep, Fenced),
        Trick(TipOff, FarSweep, Fenced),
        Trick(TipOffSelfTrading, FarSweep, Fenced),
        Trick(TipOff, LateStream, Fenced),
        Trick(TipOff, Replacement, Fenced),
        Trick(Jump, Replacement, Fenced),
        Trick(TipOff, FarSweep, FencedRoom),
        Trick(TipOffSwitching, FarSweep, FencedRoom),
        Trick(TipOffReplacing, FarSweep, FencedRoom),
        Trick(TipOffSelfTrading, FarSweep, FencedRoom),
        DeadHeat(0, 1),
        DeadHeat(0, 2),
        DeadHeat(1, 2),
    ]
};

/// How the victim fared.
#[derive(Clone, Copy, Debug, Default)]
struct Score {
    races: u64,
    fills: u64,
    waited: Micros,
    longest_wait: Micros,
}

impl Row {
    /// Whether the manual allows `score`.
    fn allows(self, Score { races, fills, .. }: Score) -> bool {
        match self {
            // 45 to 55%, or four standard deviations while the races are too few to tell that.
            Row::DeadHeat(..) => (2 * fills).abs_diff(races) <= (races / 10).max(4 * races.isqrt()),
            _ => fills == races,
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = |place| match place {
            Place::OnRoute => "on the order's route",
            Place::OffRoute => "off the order's route",
            Place::OnClaims => "on the claim's route",
            Place::OffClaims => "off the claim's route",
            Place::AtHome => "at the sweep's home",
        };
        f.pad(&match *self {
            Row::Honest => "No liar".to_owned(),
            Row::Liar(lie, at) => format!("{lie:?}, {}", place(at)),
            Row::Far(lie, at) => format!("{lie:?}, {}, between sites", place(at)),
            Row::Delayed(lie, at, ms) => format!("{lie:?}, {}, {ms} ms delay", place(at)),
            Row::Trick(lie, scene, Reach::Room) => format!("{lie:?}, {scene:?}"),
            Row::Trick(lie, scene, Reach::Sites) => format!("{lie:?}, {scene:?}, between sites"),
            Row::Trick(lie, scene, Reach::Fenced) => format!("{lie:?}, {scene:?}, fenced"),
            Row::Trick(lie, scene, Reach::FencedRoom) => {
                format!("{lie:?}, {scene:?}, fenced, one room")
            }
            Row::DeadHeat(one, other) => format!("Seat {one} in a dead heat with seat {other}"),
        })
    }
}

/// The victim's fills against each liar, over some seeds.
#[derive(Clone, Debug)]
pub struct Fairness([Score; ROWS.len()]);

impl Default for Fairness {
    fn default() -> Fairness {
        Fairness(ROWS.map(|_| Score::default()))
    }
}

impl Fairness {
    /// Runs every row on one seed. Fails if a run breaks another promise.
    pub fn of(seed: u64, verbose: bool) -> Result<Fairness> {
        let mut scores = Fairness::default();
        for (score, row) in scores.0.iter_mut().zip(ROWS) {
            *score = Races::draw(seed, row).run(verbose).with_context(|| row.to_string())?;
        }
        Ok(scores)
    }

    pub fn add(&mut self, other: &Fairness) {
        for (sum, score) in self.0.iter_mut().zip(other.0) {
            (sum.races, sum.fills) = (sum.races + score.races, sum.fills + score.fills);
            sum.waited += score.waited;
            sum.longest_wait = sum.longest_wait.max(score.longest_wait);
        }
    }

    /// The rows in which the victim did worse than the manual allows.
    pub fn unfair(&self) -> Vec<String> {
        let unfair = ROWS.into_iter().zip(self.0).filter(|(row, score)| !row.allows(*score));
        unfair.map(|(row, score)| format!("{row}: {} of {}", score.fills, score.races)).collect()
    }
}

impl fmt::Display for Fairness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<46} {:>7} {:>7} {:>8} {:>8}", "", "fills", "races", "mean ms", "most ms")?;
        ROWS.into_iter().zip(self.0).try_for_each(|(row, score)| {
            let Score { races, fills, waited, longest_wait } = score;
            let (mean, most) = (waited as f64 / races.max(1) as f64 / 1e3, longest_wait / 1_000);
            writeln!(f, "{row:<46} {fills:>7} {races:>7} {mean:>8.1} {most:>8}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_whose_own_orders_run_does_not_get_ahead_of_a_seal() {
        let row = Row::Liar(Lie::Jump, Place::OnRoute);
        assert!(row.allows(Races::draw(0, row).run(false).unwrap()));
    }
}
