//! Keeps a cancel-all that is signed late from ending orders that were called for after it.
//!
//! It ends every order at a height that it cites, whatever their sequence numbers (O8). So it cites
//! no more than the first such order did.

use harbourline_types::{Action, Citation, Genesis, GroupId, Request};
use hashbrown::HashMap;
use std::collections::VecDeque;

/// A stop that is further behind than this cites less than it could. Its number still ends its
/// session's earlier orders.
const MOST_MARKS: usize = 256;

/// For each group, the orders that had a higher sequence number than any sent before, and what
/// they cited.
#[derive(Default)]
pub struct Overtaking(HashMap<GroupId, VecDeque<(u64, Citation)>>);

impl Overtaking {
    /// Notes a request of this session's that is about to be sent.
    pub fn note(&mut self, genesis: &Genesis, request: &Request, sequence: u64) {
        if !request.actions.iter().any(|(_, action)| action.is_order()) {
            return;
        }
        for payer in request.payers(genesis) {
            let marks = self.0.entry(payer).or_default();
            if marks.back().is_none_or(|(last, _)| *last < sequence) {
                marks.push_back((sequence, request.seen.citation_of(payer)));
            }
            if marks.len() > MOST_MARKS {
                marks[1].1 = marks[0].1;
                marks.pop_front();
            }
        }
    }

    /// The commit for `request` to cite, if it holds a stop that an order has overtaken.
    pub fn limit(&self, request: &Request, sequence: u64) -> Option<Citation> {
        let stops = request.actions.iter().any(|it| matches!(it.1, Action::CancelAll { .. }));
        let marks = self.0.get(&request.group).filter(|_| stops)?;
        marks.iter().find(|(of, _)| *of >= sequence).map(|(_, cited)| *cited)
    }
}
