//! All that the protocol sees of its surroundings. The engine and the model check both supply it.

use crate::kept::{Kept, Uncut};
use crate::{Event, enclosures::Worth, patience::Pace};
use harbourline_types::{
    Appeal, Case, Extract, Genesis, GroupId, Message, Millis, Panel, PanelStep, RecordRef,
    SignedRequest,
};
use std::{cell::OnceCell, sync::Arc};

pub(crate) trait World {
    fn me(&self) -> GroupId;
    fn now(&self) -> Millis;

    fn genesis(&self) -> &Genesis;
    fn panel(&self) -> Panel;
    /// Puts `message` on the stream to a group, which may be this one.
    fn send(&mut self, to: GroupId, message: Message) -> RecordRef;
    /// Sends a step of an appeal, which may wait for others of this commit (P6).
    fn appeal(&mut self, to: GroupId, case: &Case, step: PanelStep) {
        self.send(to, Message::Panel(Box::new(Appeal { case: case.clone(), step })));
    }
    /// Whether a group is in reach, however slow (F6).
    fn reaches(&self, to: GroupId) -> bool;
    /// `None` if nothing shows that the group is at work.
    fn pace(&self, _of: GroupId) -> Option<Pace> {
        None
    }
    /// The time, less this group's own stalls.
    fn running_time(&self) -> Millis {
        self.now()
    }
    /// The usual round trip to another group, with no load.
    fn trip(&self) -> Millis {
        0
    }
    /// Whether the stream to a group has too many unacknowledged bytes to take on more (F6).
    fn is_crowded(&self, to: GroupId) -> bool;
    /// Whether this group takes on no more fills, since its format is about to end (V2).
    fn is_draining(&self) -> bool {
        false
    }
    /// `with` runs this format, so fills with it may open (V4).
    fn resume(&mut self, _with: GroupId) {}
    fn emit(&mut self, event: Event);
    /// Checks an extract that came inside a message.
    fn judge(&mut self, witness: &Extract) -> Worth;
    /// Whether this group is known to lack at most one of the handovers behind any pledge that `group`
    /// had made to it by `time` (T5, T8).
    fn had_pins(&self, group: GroupId, time: Millis) -> bool;
    fn signed(&mut self, request: &SignedRequest) -> bool;
}

/// The extract that is being applied.
pub(crate) struct Source<'a> {
    extract: &'a Extract,
    copy: OnceCell<Arc<Uncut>>,
}

impl<'a> Source<'a> {
    pub fn new(extract: &'a Extract) -> Source<'a> {
        Source { extract, copy: OnceCell::new() }
    }

    pub fn origin(&self, index: u32) -> Origin<'_> {
        Origin { at: self.extract.place(index), source: Some(self) }
    }
}

/// The record in which a message came.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub at: RecordRef,
    source: Option<&'a Source<'a>>,
}

impl Origin<'_> {
    /// A record of this group, which has no signatures yet.
    pub fn own(at: RecordRef) -> Origin<'static> {
        Origin { at, source: None }
    }

    pub fn sender(&self) -> GroupId {
        self.at.group
    }

    /// The certificate of this record alone; `None` for one of our own.
    pub fn witness(&self) -> Option<Extract> {
        self.keep()?.cut()
    }

    /// The same for later.
    pub fn keep(&self) -> Option<Kept> {
        let Source { extract, copy } = self.source?;
        let from = copy.get_or_init(|| Uncut::new((*extract).clone()));
        Some(Kept { from: Some(from.clone()), index: self.at.index })
    }
}

/// The message in an extract of one record, and where it stands. The signatures are not checked.
pub(crate) fn sole_message(witness: &Extract) -> Option<(RecordRef, Message)> {
    match witness.decoded().next().filter(|_| witness.records.len() == 1)? {
        (at, harbourline_types::Record::Sent(envelope)) => Some((at, envelope.message)),
        _ => None,
    }
}
