//! Shares out the room for actions that await their answers, so that no caller can fill it for the
//! rest. A request that gets no answer stays for 30 s, whether or not its caller waits.

use crate::error::{Code, Result};
use harbourline_types::GroupId;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Actions of any callers.
const COMMON: usize = 65_536;
/// Once that is full, a reserve for protective actions and another for the rest.
const RESERVE: usize = 32_768;
/// What one address may have of a reserve: in all, and for one group, which may be down.
const FOR_ADDRESS: usize = 1024;
const FOR_GROUP: usize = 512;

pub const TOTAL: usize = COMMON + 2 * RESERVE;

/// What is counted. The flag says whether the actions are protective.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Common,
    Reserve(bool),
    Address(bool, IpAddr),
    Group(bool, IpAddr, GroupId),
}

#[derive(Default)]
pub struct Room(Mutex<HashMap<Part, usize>>);

/// The room of one request, until this is dropped.
pub struct Place {
    room: Arc<Room>,
    parts: Vec<Part>,
    actions: usize,
}

impl Room {
    fn used(&self) -> MutexGuard<'_, HashMap<Part, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn take(
        self: &Arc<Self>,
        (address, group): (IpAddr, GroupId),
        actions: usize,
        is_protective: bool,
    ) -> Result<Place> {
        let reserve = [
            (Part::Reserve(is_protective), RESERVE),
            (Part::Address(is_protective, address), FOR_ADDRESS),
            (Part::Group(is_protective, address, group), FOR_GROUP),
        ];
        let mut used = self.used();
        let fits = |(part, most): &(Part, usize)| used.get(part).unwrap_or(&0) + actions <= *most;
        let choices: [&[_]; 2] = [&[(Part::Common, COMMON)], &reserve];
        let chosen = choices.into_iter().find(|parts| parts.iter().all(fits));
        let chosen =
            chosen.ok_or_else(|| Code::Overloaded.because("too many actions await an answer"))?;
        let parts: Vec<_> = chosen.iter().map(|(part, _)| *part).collect();
        parts.iter().for_each(|part| *used.entry(*part).or_default() += actions);
        Ok(Place { room: self.clone(), parts, actions })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut used = self.room.used();
        for part in &self.parts {
            let left = used.remove(part).unwrap_or(0) - self.actions;
            used.extend((left > 0).then_some((*part, left)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_fills_all_it_can_leaves_room_for_others_and_many_leave_it_for_cancels() {
        let room = Arc::<Room>::default();
        let take = |last, group, is_protective| {
            room.take((IpAddr::from([192, 0, 2, last]), GroupId(group)), 256, is_protective).ok()
        };
        let fill = |last, group| Vec::from_iter(std::iter::from_fn(|| take(last, group, false)));
        let mut held = fill(0, 0);
        assert!(take(0, 1, false).is_some(), "one group that is down bars no other");
        held.extend((1..60).flat_map(|group| fill(0, group)));
        assert!(take(1, 0, false).is_some() && take(0, 0, true).is_some());
        held.extend((1..255).flat_map(|last| fill(last, 0)));
        assert!(take(255, 0, false).is_none() && take(255, 0, true).is_some());
        drop(held);
        assert!(room.used().is_empty());
    }
}
