//! A small set of groups, of which each appeal keeps several.

use harbourline_types::GroupId;
use serde::{Deserialize, Serialize};

/// It has a bit for each group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Groups(Vec<u8>);

impl Groups {
    pub fn has(&self, group: GroupId) -> bool {
        self.0.get(group.index() / 8).is_some_and(|bits| bits & (1 << (group.0 % 8)) != 0)
    }

    pub fn add(&mut self, group: GroupId) {
        self.0.resize(self.0.len().max(group.index() / 8 + 1), 0);
        self.0[group.index() / 8] |= 1 << (group.0 % 8);
    }

    pub fn iter(&self) -> impl Iterator<Item = GroupId> + '_ {
        (0..8 * self.0.len()).map(|at| GroupId(at as u16)).filter(|group| self.has(*group))
    }
}

impl FromIterator<GroupId> for Groups {
    fn from_iter<T: IntoIterator<Item = GroupId>>(groups: T) -> Groups {
        let mut all = Groups::default();
        groups.into_iter().for_each(|group| all.add(group));
        all
    }
}
