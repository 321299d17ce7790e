//! What an engine does before its format ends, hands to the next, and takes from the last (V2, V4).

use super::Engine;
use crate::carried::{CarriedFill, StreamEnds};
use crate::{ProtocolRow, inbox::Inbox, outbox::Outbox};
use harbourline_types::{GroupId, Message, Millis, Output};

impl Engine {
    /// From now on no fill opens here. That is no part of its state, so the ledger says it in each commit.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Sends an empty message to each group that is in reach.
    pub fn call_all(&mut self, out: &mut Output) {
        for group in self.verifier.genesis().clone().groups() {
            if group != self.me && self.state.links.reach(group, out.time()) {
                self.ping(group, out);
            }
        }
    }

    /// Refuses all that this group has yet to lock, and takes a stance on the rest.
    pub fn give_up_all(&mut self, out: &mut Output) {
        for fill in Vec::from_iter(self.state.protocol.fills().map(|it| it.pledges.fill)) {
            self.update(fill, out, |fill, _| fill.pass_deadline());
        }
    }

    pub fn last_opened(&self) -> u64 {
        self.state.protocol.last_opened(self.me)
    }

    /// Each with the messages that its group has yet to acknowledge.
    pub fn streams_to_carry(&self) -> Vec<(StreamEnds, Vec<Message>)> {
        let carry = |(&with, link): (&GroupId, &crate::links::Link)| {
            let ((epoch, applied), acknowledged) = (link.inbox.reached(), link.outbox.acked());
            let last_fill = self.state.protocol.last_opened(with);
            let ends = StreamEnds { with, acknowledged, applied, epoch, last_fill };
            (ends, link.outbox.unacknowledged().cloned().collect())
        };
        let is_used = |(ends, messages): &(StreamEnds, Vec<_>)| {
            ends.acknowledged > 0 || ends.applied > 0 || ends.epoch > 0 || !messages.is_empty()
        };
        self.state.links.all().map(carry).filter(is_used).collect()
    }

    /// Those that are left from format 5 or before.
    pub fn fills_to_carry(&self) -> Vec<CarriedFill> {
        self.state.protocol.crossing.fills().values().cloned().collect()
    }

    pub fn rows_to_carry(&self) -> Vec<ProtocolRow> {
        let others = self.verifier.genesis().groups().filter(|group| *group != self.me);
        self.state.protocol.rows(others)
    }

    pub fn carry_last_fill(&mut self, number: u64) {
        self.state.protocol.go_on_from(self.me, number);
    }

    pub fn carry_stream(&mut self, ends: StreamEnds) {
        let StreamEnds { with, acknowledged, applied, epoch, last_fill } = ends;
        let link = self.state.links.with(with);
        (link.inbox, link.outbox) = (Inbox::after(epoch, applied), Outbox::after(acknowledged));
        self.state.protocol.go_on_from(with, last_fill);
    }

    /// Comes after its stream. It counts as sent `now`.
    pub fn carry_message(&mut self, to: GroupId, message: Message, now: Millis) {
        self.state.links.with(to).outbox.push(message, now);
    }

    pub fn carry_fill(&mut self, fill: CarriedFill) {
        self.state.protocol.crossing.insert(fill);
    }

    /// `None` if the row makes no sense.
    pub fn carry_row(&mut self, row: ProtocolRow) -> Option<()> {
        self.state.protocol.import(self.verifier.genesis(), self.me, row)
    }

    /// Comes once all has been carried over, or as a group starts that joins a running network.
    pub fn begin_crossing(&mut self) {
        let (me, genesis) = (self.me, self.verifier.genesis().clone());
        genesis.groups().filter(|group| *group != me).for_each(|group| self.meet(group));
    }

    /// Opens no fill with `group` until each knows that the other runs this format.
    pub fn meet(&mut self, group: GroupId) {
        let (crossing, link) = (&mut self.state.protocol.crossing, self.state.links.with(group));
        crossing.meet(group);
        link.held.get_or_insert_default();
        link.is_off_panel = !crossing.shares_panel(group);
    }

    /// The ledger calls it first in each commit.
    pub fn hail(&mut self, out: &mut Output) {
        if self.state.protocol.crossing.must_hail() {
            self.say_again(out);
            self.run(out, |protocol, live| protocol.crossing.hail(live));
        }
    }

    /// The open fills that the panel may still end.
    pub fn fills_to_drain(&self) -> usize {
        self.state.protocol.fills().len()
    }
}
