//! Follows the replacement of members, and decides whose signatures still count (T1, T2).

use super::{Core, broker::Broker, pace::MS};
use harbourline_types::{
    BrokerMessage, Handover, Kinship, Micros, Millis, Roster, codec, group_of, io::Now,
};

const SEED_GAP: Micros = 500 * MS;

impl Core {
    /// The handovers that this client knows.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// A verifier that has checked the same handovers.
    pub(crate) fn fresh_verifier(&self) -> harbourline_types::Verifier {
        self.verifier.sibling()
    }

    /// The roster, with when other groups last confirmed it, if either has changed since the last
    /// call. A driver should then store them.
    pub fn take_roster_news(&mut self) -> Option<(&Roster, Option<Millis>)> {
        let is_news = !self.is_surveying() && std::mem::take(&mut self.roster_has_news);
        is_news.then_some((&self.roster, self.survey.confirmed_at))
    }

    /// Starts from a roster that was stored, and has been verified.
    pub fn recall(&mut self, roster: &Roster, confirmed_at: Option<Millis>) {
        self.trust_known_newcomers();
        roster.lineages().for_each(|lineage| self.adopt(lineage));
        (self.survey.settled, self.survey.confirmed_at) = (self.roster.clone(), confirmed_at);
        self.survey.confirmed_since = None;
    }

    /// The address of any peer, to ask for handovers as a seed is asked, if the listed brokers may have
    /// moved or be retired keys. That peer is sent nothing.
    pub fn take_seed(&mut self) -> Option<String> {
        let now = self.now.monotonic;
        let is_there = |(_, it): (_, &Broker)| it.is_ready() || it.is_promising(now, SEED_GAP);
        let may_ask = self.keeps_to_list() && self.config.by_url.is_none();
        let is_lost = || !self.pool.iter().any(is_there) || self.is_survey_stuck();
        if !(may_ask && now >= self.next_seed_at && is_lost()) {
            return None;
        }
        self.next_seed_at = now + SEED_GAP;
        let peer = self.pool.next_peer();
        Some(self.pool.member(peer)?.address.clone())
    }

    /// Takes the first frame from a peer whose key is not known to hold a seat. Only handovers are
    /// believed, since they prove themselves.
    pub fn handle_stranger(&mut self, now: Now, frame: &[u8]) {
        self.now = now;
        let messages = codec::Frame::new(frame).only::<Vec<BrokerMessage>>().unwrap_or_default();
        for mut message in messages {
            if self.sift_newcomers(&mut message)
                && matches!(message, BrokerMessage::Lineage(lineage) if !self.learn_lineage(&lineage))
            {
                return;
            }
        }
    }

    /// Returns false if the lineage does not verify, or contradicts the known one.
    pub(super) fn learn_lineage(&mut self, lineage: &[Handover]) -> bool {
        let kinship = self.roster.learn(&mut self.verifier, lineage);
        if kinship == Some(Kinship::Later) {
            self.adopt(lineage);
            self.roster_has_news = true;
        }
        matches!(kinship, Some(Kinship::Known | Kinship::Later))
    }

    pub(super) fn adopt(&mut self, lineage: &[Handover]) {
        if let Some(committee) = group_of(lineage).and_then(|g| self.verifier.committee(g, lineage))
        {
            self.roster.set(lineage);
            self.pool.reseat(&committee, self.now.monotonic);
        }
    }
}
