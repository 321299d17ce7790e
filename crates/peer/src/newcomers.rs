//! Makes room for the groups that this peer's own ledger has admitted (L6).

use crate::peer::Peer;
use harbourline_types::io::Effect;
use harbourline_types::{BrokerMessage, Extract, Newcomer, SEATS};

impl Peer {
    /// It may wait for the ledger, so it is called only when that may have news.
    pub(crate) fn learn_newcomers(&mut self) {
        let mut news = self.member.replica.machine().listings().admissions().joined.clone();
        news.retain(|it| !self.cx.exists(it.group));
        news.iter().for_each(|newcomer| self.learn_newcomer(newcomer));
    }

    /// The check of an input leaves out a newcomer's signatures.
    pub(crate) fn is_genuine(&mut self, stream: &Extract) -> bool {
        self.cx.genesis.is_founder(stream.header.header.group)
            || self.member.replica.verifier().all_valid([&stream.header])
    }

    fn learn_newcomer(&mut self, newcomer: &Newcomer) {
        let cx = &mut self.cx;
        cx.genesis.learn_newcomer(newcomer);
        let groups = cx.genesis.group_span();
        cx.outbox.links.grow(groups * SEATS);
        self.shared.admission.grow(groups * SEATS);
        self.shared.routing.health.grow(groups);
        self.shared.routing.table.grow(groups);
        self.broker.grow(groups);
        cx.effects.extend(cx.genesis.committee(newcomer.group).map(|it| Effect::Reseat(it.into())));
        cx.outbox.sessions.send_to_all(&BrokerMessage::Newcomer(newcomer.group));
        tracing::info!(group = %newcomer.group, symbol = newcomer.asset.symbol, "a group has joined");
    }
}
