//! The start of new rules (V1). No book outlives an upgrade, so each begins empty, entries are numbered
//! anew, and every open offer is due to be entered again (D25).

use super::Replay;
use super::rule::{Has, Rule};
use crate::violation::{Check, require};
use harbourline_types::Rules;
use std::mem::take;

impl Replay {
    /// A test network may upgrade to the rules that it has, which then stand for the next.
    pub(super) fn begin_rules(&mut self, rules: Rules) -> Check {
        let is_repeat = rules == self.rules && self.genesis.test_network && self.has_one_book();
        require!(rules > self.rules || is_repeat, OneHistory, "the rules go back");
        require!(rules <= Rules::NEWEST, Certified, "its rules are newer than this program");
        let evidence = &mut self.evidence;
        let books = (take(&mut evidence.kept), take(&mut evidence.sent));
        evidence.earlier.insert(evidence.era, books);
        evidence.era = (rules.0, if is_repeat { evidence.era.1 + 1 } else { 0 });
        let had_books = self.has_one_book();
        self.rules = rules;
        // An upgrade brings no marks with it.
        self.marked_from = rules.has(Rule::CitedMarks).then_some(self.at.height);
        if self.has_one_book() {
            (self.keeping, self.unentered) = Default::default();
            self.fills.carry();
            for id in self.orders.carry(had_books) {
                self.expect_again(id);
            }
        }
        Ok(())
    }
}
