//! A broker's side of a read of accounts (A2). It goes straight to the member on its route.

use crate::Map;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::shared::Shared;
use crate::wire::{PeerMessage, PrivateRead};
use harbourline_flow::Generations;
use harbourline_types::{ActionId, Input, Micros, Pass, PeerId, Read};

/// A pass is kept for between one and two of these, which outlasts a read's three tries.
const KEPT_FOR: Micros = 10_000_000;
/// A generation ends early at this size.
const MAX_KEPT: usize = 100_000;
/// One member's refusal is not enough, since it may be behind or lying.
pub const REFUSALS: u8 = 2;

/// What came with each read that is under way: its pass, and whether it follows its account.
#[derive(Default)]
pub struct Shown(Generations<Map<ActionId, (Option<Pass>, bool)>>);

impl Shown {
    pub fn keep(&mut self, now: Micros, id: ActionId, shown: (Option<Pass>, bool)) {
        self.0.at(now, KEPT_FOR, |newer| newer.len() >= MAX_KEPT).insert(id, shown);
    }

    pub fn get(&self, id: &ActionId) -> Option<&(Option<Pass>, bool)> {
        self.0.iter().find_map(|kept| kept.get(id))
    }
}

/// Whether `input` must pass a member's gate.
pub fn is_private(cx: &Context, input: &Input) -> bool {
    matches!(input, Input::Read(read) if !read.query.accounts().is_empty())
        && cx.genesis.guards_accounts()
}

pub(super) fn send_read(cx: &mut Context, shared: &mut Shared, member: PeerId, read: &Read) {
    if member != cx.id && !shared.admission.may_send(cx, member, &Input::Read(read.clone())) {
        return shared.withhold(cx, member, vec![read.id]);
    }
    let (pass, follows) = shared.shown.get(&read.id).cloned().unwrap_or_default();
    let asked = PrivateRead { read: read.clone(), pass, follows };
    cx.send(member, Priority::Now, &PeerMessage::ReadAs(asked.into()));
    cx.outbox.links.expect_answer(member);
}
