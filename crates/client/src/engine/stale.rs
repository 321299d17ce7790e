//! No broker can refuse a sealed claim on an offer that is gone. So a client whose claims keep
//! proving stale follows that group's `Gone` records, and refuses the next ones itself (M5).

use super::Core;
use super::pace::SECOND;
use harbourline_types::{Action, ActionId, Feed, GroupId, Micros, Topic};
use std::collections::BTreeMap;

/// It follows from this many stale claims on, until there has been none for so long.
const ENOUGH: u32 = 3;
const FOLLOWS_FOR: Micros = 8 * SECOND;

/// By the offers' group: how many stale claims, and the offer and time of the last.
#[derive(Default)]
pub struct Stale(BTreeMap<GroupId, (u32, Option<ActionId>, Micros)>);

impl Core {
    pub(super) fn note_stale(&mut self, action: &Action) {
        for offer @ ActionId { group, .. } in action.named_offers().map(|offers| offers[0]) {
            let (count, latest, last) = self.stale.0.entry(group).or_default();
            // The losers of one race count once.
            let is_new = latest.replace(offer) != Some(offer);
            (*count, *last) = (count.saturating_add(is_new.into()), self.now.monotonic);
            if is_new && *count == ENOUGH {
                self.subscribe(Topic { group, feed: Feed::Gone });
            }
        }
    }

    /// A claim that is made after its offer was refused as gone has lost no race, so it will count.
    pub(super) fn note_claim(&mut self, action: &Action) {
        for offer in action.named_offers().filter_map(|offers| offers.first()) {
            if let Some((_, latest, _)) = self.stale.0.get_mut(&offer.group) {
                latest.take_if(|latest| latest == offer);
            }
        }
    }

    pub(super) fn stop_following_gone(&mut self) {
        let now = self.now.monotonic;
        let over = self.stale.0.extract_if(.., |_, (.., last)| now > *last + FOLLOWS_FOR);
        for (group, _) in over.filter(|(_, (count, ..))| *count >= ENOUGH).collect::<Vec<_>>() {
            self.unsubscribe(Topic { group, feed: Feed::Gone });
        }
    }
}
