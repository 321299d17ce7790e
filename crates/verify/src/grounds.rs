//! Whether the keys that signed a file spoke for their groups (T2, T4).

use crate::Proven;
use harbourline_types::{
    Digest, Genesis, GroupId, Header, Kinship, Reading, Roster, SignedHeader, Warrant,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A file is signed under a lineage that the roster rules out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NeverMembers(pub GroupId);

/// The signed headers that a file rests on, and the vouchers that it carries for them.
///
/// A voucher is a group's certified answer to a `Header` read. It names an earlier header, so that
/// one is genuine if the voucher's own is.
#[derive(Clone, Debug, Default)]
pub struct Grounds {
    pub headers: Vec<Arc<SignedHeader>>,
    pub vouchers: Vec<Arc<Proven>>,
}

impl Grounds {
    /// Names the file's own headers, whatever their order and whoever has vouched for them.
    pub fn fingerprint(&self, genesis: &Genesis) -> Digest {
        let digests = self.headers.iter().map(|signed| signed.header.digest(genesis.id()).0);
        let digests: std::collections::BTreeSet<_> = digests.collect();
        Digest::of(Vec::from_iter(digests).as_flattened())
    }

    /// The headers that the present members must still vouch for, before all can be believed.
    pub fn unsupported(
        &self,
        genesis: &Genesis,
        mut roster: Roster,
    ) -> Result<Vec<Header>, NeverMembers> {
        let all = || self.headers.iter().chain(self.vouchers.iter().map(|v| &v.extract().header));
        // The file's own later epochs count against its earlier ones.
        for signed in all() {
            match roster.kinship(&signed.lineage) {
                Kinship::Later => roster.set(&signed.lineage),
                Kinship::Rival => return Err(NeverMembers(signed.header.group)),
                Kinship::Known => {}
            }
        }
        Ok(self.follow(genesis, |signed| roster.warrant(genesis, signed) == Warrant::Present))
    }

    /// The headers that no voucher names. All the others follow from these.
    pub fn newest(&self, genesis: &Genesis) -> Vec<Header> {
        self.follow(genesis, |_| false)
    }

    /// Goes from each header to its voucher's, and so on. Returns the ends that are not `is_enough`.
    fn follow(&self, genesis: &Genesis, is_enough: impl Fn(&SignedHeader) -> bool) -> Vec<Header> {
        let name = |header: &Header| (header.group, header.digest(genesis.id()).0);
        let mut oldest_first: Vec<_> = self.vouchers.iter().collect();
        oldest_first.sort_by_key(|voucher| voucher.header().height);
        let mut voucher_of = BTreeMap::new();
        for voucher in oldest_first {
            for read in voucher.records().iter().filter_map(|(_, record)| record.reading()) {
                if let Reading::Header(Some(named)) = read.reading {
                    voucher_of.insert((voucher.header().group, named.0), &voucher.extract().header);
                }
            }
        }
        let end = |mut signed| loop {
            if is_enough(Arc::as_ref(signed)) {
                return None;
            }
            let key = name(&signed.header);
            match voucher_of.get(&key) {
                Some(later) => signed = *later,
                None => return Some((key, signed.header)),
            }
        };
        self.headers.iter().filter_map(end).collect::<BTreeMap<_, _>>().into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture::{self, Succession};
    use harbourline_types::{ActionId, Height, Query, Record, Seat, Verifier};

    const GROUP: GroupId = GroupId(0);

    struct Story {
        genesis: Arc<Genesis>,
        /// The founders, and then the group after each change of all its keys.
        eras: Vec<Succession>,
    }

    impl Story {
        fn new() -> Story {
            let genesis = fixture::small_network(2, 1, 1).0;
            let mut eras = vec![Succession::new(&genesis, GROUP)];
            for generation in 1..=2 {
                let mut next = eras[eras.len() - 1].clone();
                Seat::ALL.into_iter().for_each(|seat| next.replace(seat, generation));
                eras.push(next);
            }
            Story { genesis, eras }
        }

        fn header(&self, time: u64) -> Arc<SignedHeader> {
            self.eras[0].certify((1, time), Digest::ZERO, &[Record::Gone(Vec::new())]).stored.header
        }

        fn voucher(&self, by: &Succession, height: Height, of: &Header) -> Arc<Proven> {
            let id = ActionId::new(GROUP, 1, &fixture::trader_key(0).public(), 1);
            let reading = Reading::Header(Some(of.digest(self.genesis.id())));
            let record = Record::Reading { id, query: Query::Header(of.height).into(), reading };
            let extract = by.certify((height, 1), Digest::ZERO, &[record]).extract(&[0]);
            let verified = Verifier::new(self.genesis.clone()).verify(extract).unwrap();
            Proven::new(verified, self.genesis.id())
        }

        /// The heights that someone who knows of `era` cannot believe.
        fn doubts(&self, era: usize, grounds: &Grounds) -> Result<Vec<Height>, NeverMembers> {
            let mut roster = Roster::default();
            roster.set(self.eras[era].lineage());
            Ok(grounds.unsupported(&self.genesis, roster)?.iter().map(|h| h.height).collect())
        }
    }

    #[test]
    fn a_chain_of_vouchers_carries_a_header_to_the_present_members() {
        let story = Story::new();
        let mut grounds = Grounds { headers: vec![story.header(1)], vouchers: Vec::new() };
        let fingerprint = grounds.fingerprint(&story.genesis);
        let doubts = |grounds: &_| [0, 1, 2].map(|era| story.doubts(era, grounds).unwrap());
        assert_eq!(doubts(&grounds), [vec![], vec![1], vec![1]]);
        for (era, expected) in [(1, [vec![], vec![], vec![10]]), (2, [vec![], vec![], vec![]])] {
            let [newest] = grounds.newest(&story.genesis)[..] else { panic!() };
            grounds.vouchers.push(story.voucher(&story.eras[era], 10 * era as u64, &newest));
            assert_eq!(doubts(&grounds), expected);
        }
        assert_eq!(grounds.fingerprint(&story.genesis), fingerprint);
        grounds.vouchers.remove(0);
        assert_eq!(doubts(&grounds), [[1], [1], [1]]);
    }

    #[test]
    #[should_panic(expected = "a genuine file needs a voucher")]
    fn known_issue_one_replaced_signer_stops_a_strangers_offline_check() {
        let (story, mut roster) = (Story::new(), Roster::default());
        let grounds = Grounds { headers: vec![story.header(1)], vouchers: Vec::new() };
        let mut group = story.eras[0].clone();
        group.replace(grounds.headers[0].signatures[0].0, 1);
        roster.set(group.lineage());
        let doubts = grounds.unsupported(&story.genesis, roster).unwrap();
        assert!(doubts.is_empty(), "a genuine file needs a voucher");
    }

    #[test]
    fn no_voucher_helps_a_header_that_retired_keys_made_up() {
        let story = Story::new();
        let (genuine, forged) = (story.header(1), story.header(2));
        let mut rival = story.eras[0].clone();
        (0..12).for_each(|n| rival.replace(Seat(n % 4), 10 + u16::from(n)));
        let other_group = Succession::new(&story.genesis, GroupId(1));
        for (by, of, doubts) in [
            (&story.eras[2], &genuine, Ok(vec![1])),
            (&story.eras[1], &forged, Ok(vec![10])),
            (&other_group, &forged, Ok(vec![1])),
            (&rival, &forged, Err(NeverMembers(GROUP))),
        ] {
            let vouchers = vec![story.voucher(by, 10, &of.header)];
            assert_eq!(
                story.doubts(2, &Grounds { headers: vec![forged.clone()], vouchers }),
                doubts
            );
        }
        let fingerprint = |header| {
            Grounds { headers: vec![header], ..Grounds::default() }.fingerprint(&story.genesis)
        };
        assert_ne!(fingerprint(genuine), fingerprint(forged));
    }
}
