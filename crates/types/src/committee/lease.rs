//! For how long a roster may be gone by (T3), and the pace of handovers that makes it so (T5).
//!
//! A group gives a second seat a new key only a gap after over half of the other groups have pinned
//! its last one. Over half of all groups include one of those. So whoever has asked that many knows,
//! for one gap, all of each group's keys but those of one seat.

use crate::{GenesisFile, Millis};

/// It holds for every network whose genesis file states no other.
pub const USUAL_HANDOVER_GAP: Millis = 15 * 60_000;

impl GenesisFile {
    pub fn handover_gap(&self) -> Millis {
        self.timings.handover_gap_ms.unwrap_or(USUAL_HANDOVER_GAP)
    }

    /// For how long the answers of [`Self::confirming_groups`] count, from when they were asked for.
    /// An eighth of the gap is left for the clocks. A test network may have no gap, and then no
    /// lease could protect it.
    pub fn roster_lease(&self) -> Millis {
        let gap = Some(self.handover_gap()).filter(|gap| *gap > 0).unwrap_or(USUAL_HANDOVER_GAP);
        gap - gap / 8
    }

    /// The age at which a roster that is in use is confirmed again.
    pub fn roster_renewal(&self) -> Millis {
        self.roster_lease() / 3
    }

    /// How many founding groups must say what they have pinned, to confirm a roster.
    pub fn confirming_groups(&self) -> usize {
        self.assets.len() / 2 + 1
    }

    /// How many other groups must have pinned a group's handover, before a second seat gets a new key.
    pub fn pinning_groups(&self) -> usize {
        let others = self.assets.len() - 1;
        (others / 2 + 1).min(others)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Genesis, GenesisFile, fixture};

    #[test]
    fn whoever_confirms_a_roster_hears_another_group_that_has_pinned_each_handover() {
        for groups in 2..=64 {
            let genesis = fixture::small_network(groups, 1, 1).0;
            let (others, heard) = (usize::from(groups) - 1, genesis.confirming_groups() - 1);
            assert_eq!(heard + genesis.pinning_groups(), others + 1, "{groups} groups");
        }
    }

    #[test]
    fn a_stated_gap_is_part_of_the_networks_id_and_an_unstated_one_is_not_in_its_file() {
        let usual = fixture::small_network(2, 1, 1).0;
        assert!(!usual.to_json().contains("handover_gap_ms"));
        let mut file = GenesisFile::clone(&usual);
        file.timings.handover_gap_ms = Some(8_000);
        let stated = Genesis::from_json(&Genesis::new(file).unwrap().to_json()).unwrap();
        assert_ne!(stated.id(), usual.id());
        assert_eq!([&stated, &*usual].map(|it| it.roster_lease()), [7_000, 787_500]);
    }
}
