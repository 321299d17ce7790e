//! Puts an operator's motion to its group (L3).

use crate::approve::{GAP, OwnPeer, TIMEOUT};
use anyhow::{Result, ensure};
use harbourline_types::{ClientMessage, MAX_MOTIONS, Measure, Millis, Motion, Seat};
use std::time::{Duration, Instant};

const STANDS_FOR_MS: Millis = 24 * 3_600_000;
/// Time enough for another group to answer, if it has already decided.
const ROUND_TRIP: Duration = Duration::from_millis(1_500);

impl OwnPeer {
    pub(crate) fn supporters(&self, measure: &Measure) -> Vec<Seat> {
        self.status.motions.supporters(measure, self.status.clock_ms)
    }

    /// This operator's motion that one for `measure` would replace.
    pub(crate) fn own_motion(&self, measure: &Measure) -> Option<&Motion> {
        let is_own = |it: &&Motion| it.by == self.id.seat() && measure.replaces(&it.measure);
        self.status.motions.standing.iter().find(is_own)
    }

    /// Returns once the group has counted this motion, which then stands for as long as it `is_needed`.
    pub(crate) fn make_motion(
        &mut self,
        measure: &Measure,
        is_needed: impl Fn(&OwnPeer) -> bool,
    ) -> Result<()> {
        let (group, by, deadline) = (self.id.group(), self.id.seat(), Instant::now() + TIMEOUT);
        let (first, until) =
            (self.status.motions.sequences[by.index()], self.status.clock_ms + STANDS_FOR_MS);
        loop {
            let last = self.status.motions.sequences[by.index()];
            let stands = self.own_motion(measure).map(|it| &it.measure);
            if last > first && stands == is_needed(self).then_some(measure) {
                return Ok(());
            }
            let own = self
                .status
                .motions
                .standing
                .iter()
                .filter(|it| it.by == by && self.status.clock_ms < it.until);
            ensure!(
                stands.is_some() || own.count() < MAX_MOTIONS,
                "{MAX_MOTIONS} of your motions stand, which is the most"
            );
            ensure!(self.is_seated(), "your key no longer holds {}", self.name(by));
            ensure!(
                Instant::now() < deadline,
                "the group has not taken this in yet, and still may; see `market list`"
            );
            // A repeat has no second effect, and covers one that was lost.
            let motion = Motion { group, by, sequence: last + 1, until, measure: measure.clone() };
            let signed = motion.sign(self.network.genesis.id(), &self.key);
            self.ask(vec![ClientMessage::Motion(signed.into())])?;
            std::thread::sleep(GAP);
            self.ask(Vec::new())?;
        }
    }

    pub(crate) fn wait_for_other_group(&mut self, done: impl Fn(&OwnPeer) -> bool) -> Result<()> {
        let deadline = Instant::now() + ROUND_TRIP;
        self.wait_until(|own| done(own) || Instant::now() >= deadline)
    }

    pub(crate) fn describe_motions(&self) -> impl Iterator<Item = String> {
        let standing = self.status.motions.standing.iter();
        standing.filter_map(|motion| {
            let seats = Some(self.supporters(&motion.measure))
                .filter(|it| it.first() == Some(&motion.by))?;
            let by = Vec::from_iter(seats.into_iter().map(|seat| self.name(seat))).join(", ");
            Some(match &motion.measure {
                Measure::Admit(it) => format!(
                    "Motion by {by}: admit {} as group {}, digest {}.",
                    it.asset.symbol,
                    it.group,
                    it.digest()
                ),
                Measure::Market(market, change) => {
                    format!(
                        "Motion by {by}: {} {}.",
                        format!("{change:?}").to_lowercase(),
                        self.describe_terms(*market)
                    )
                }
            })
        })
    }
}
