//! Puts an operator's motion to its group (L3).

use crate::approve::{GAP, OwnPeer, TIMEOUT};
use anyhow::{Result, ensure};
use harbourline_types::{
    ActionId, ClientMessage, GroupId, MAX_MOTIONS, Measure, Millis, Motion, Query, Read, Reading,
    Seat, Tag,
};
use std::time::{Duration, Instant};

const STANDS_FOR_MS: Millis = 24 * 3_600_000;
/// A motion whose end is further than this from where group time puts it is made again.
const MISDATED_BY_MS: Millis = 60_000;
/// Time enough for another group to answer, if it has already decided.
const ROUND_TRIP: Duration = Duration::from_millis(1_500);

impl OwnPeer {
    /// Motions lapse by this, whatever the peer's clock reads. It stands still in a quiet group.
    fn group_time(&self) -> Millis {
        self.status.ledger_time_ms.unwrap_or(self.status.clock_ms)
    }

    /// Has a quiet group commit a read, so that its time is the present. One that is stopped cannot.
    pub(crate) fn refresh_time(&mut self) -> Result<()> {
        let (before, clock) = (self.group_time(), self.status.clock_ms);
        if before.abs_diff(clock) <= MISDATED_BY_MS / 2 {
            return Ok(());
        }
        let tag = Tag(u128::from(clock).to_le_bytes());
        let id = ActionId { admit_by: 0, group: self.id.group(), tag };
        self.ask(vec![ClientMessage::Read(Read { id, query: Query::Health })])?;
        self.wait_for_other_group(|own| own.group_time() != before)
    }

    /// A certified answer, unless `group` gives none at once.
    pub(crate) fn read(&self, group: GroupId, query: Query) -> Option<Reading> {
        crate::remote::read(&self.network.genesis, &self.address, (group, query), ROUND_TRIP).ok()
    }

    pub(crate) fn supporters(&self, measure: &Measure) -> Vec<Seat> {
        self.status.motions.supporters(measure, self.group_time())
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
        self.refresh_time()?;
        let (group, by, deadline) = (self.id.group(), self.id.seat(), Instant::now() + TIMEOUT);
        let first = self.status.motions.sequences[by.index()];
        loop {
            let last = self.status.motions.sequences[by.index()];
            let stands = self.own_motion(measure).map(|it| &it.measure);
            let until = self.group_time() + STANDS_FOR_MS;
            let is_misdated = self
                .own_motion(measure)
                .is_some_and(|it| it.until.abs_diff(until) > MISDATED_BY_MS);
            if last > first && !is_misdated && stands == is_needed(self).then_some(measure) {
                return Ok(());
            }
            let own = self
                .status
                .motions
                .standing
                .iter()
                .filter(|it| it.by == by && self.group_time() < it.until);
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
