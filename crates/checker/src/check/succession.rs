//! A group's history and authority outlive its disks and its keys (T1 to T5).

use super::view::View;
use super::{Tally, reads, require};
use crate::log::Event;
use crate::wire::Record;

/// At the end each group serves every commit, each names the one before, and they are the ones that the clients saw.
pub fn history_is_whole(view: &View, tally: &mut Tally) {
    for event in view.events {
        let Event::Chain { group, links, .. } = event else { continue };
        let mut before = None;
        for (height, link) in (1..).zip(links) {
            let follows = link.height == height && before.is_none_or(|it| it == link.previous);
            require!(
                tally,
                follows,
                "commit {} of group {group} does not follow {}",
                link.height,
                height - 1
            );
            before = Some(link.digest);
        }
        for found in view.last.values().filter(|found| found.at.group == *group) {
            let place = links.binary_search_by_key(&found.at.height, |link| link.height);
            let kept = place.is_ok_and(|place| links[place].digest == found.header);
            require!(tally, kept, "the chain lacks the commit of {:?}", found.at);
        }
    }
}

/// A group's handovers are just those that its operators made, in their order.
pub fn as_approved(view: &View, tally: &mut Tally) {
    for event in view.events {
        let Event::Chain { group, newcomers, .. } = event else { continue };
        let approved = view.events.iter().filter_map(|event| match event {
            Event::Replaced { group: of, member } if of == group => Some(member),
            _ => None,
        });
        let approved: Vec<_> = approved.collect();
        // The record of a network that somebody else runs does not show its operators.
        if !approved.is_empty() {
            let same = newcomers.iter().eq(approved.iter().copied());
            require!(tally, same, "group {group} seated {newcomers:?}, and approved {approved:?}");
        }
    }
}

/// A trader who knows only the retired members is shown a balance that the account had after it asked.
pub fn retired_deceive_nobody(view: &View, tally: &mut Tally) {
    let seen = reads::Heights::of(view);
    for event in view.events {
        let &Event::Glance { account, group, sent_us, free, escrowed } = event else { continue };
        let history = view.histories.get(&(account, group)).copied().unwrap_or_default();
        let known = seen.before(group, sent_us);
        let mut is_current = false;
        for found in history {
            if let Record::Account { free: had, escrowed: locked, .. } = found.record {
                is_current =
                    (had, locked) == (free, escrowed) || is_current && found.at.height > known;
            }
        }
        require!(
            tally,
            is_current,
            "{account:?} was shown {free} and {escrowed}, after height {known} of group {group}"
        );
    }
}

/// Proofs and statements can be made and verified at the end, whatever became of the disks and keys.
pub fn can_be_proved(view: &View, tally: &mut Tally) {
    for event in view.events {
        if let Event::Proved { what, problem } = event {
            require!(tally, problem.is_none(), "{what}: {problem:?}");
        }
    }
}
