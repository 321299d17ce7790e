//! Distance between peers that run side by side.

use harbourline_node::admin::Delay;
use harbourline_trace::site_of;
use harbourline_types::PeerId;

#[derive(Clone)]
pub struct Sites {
    count: usize,
    /// The peers of the whole network.
    peers: usize,
    /// What a frame takes between sites 0 and 1, 0 and 2, 1 and 2, and so on; or one time for all.
    delays_ms: Vec<u16>,
    is_staggered: bool,
}

impl Sites {
    pub fn new(
        count: usize,
        peers: usize,
        delays_ms: &[u16],
        is_staggered: bool,
    ) -> anyhow::Result<Sites> {
        let pairs = count.saturating_mul(count - 1) / 2;
        anyhow::ensure!(
            [1, pairs].contains(&delays_ms.len()),
            "--site-delay-ms needs one time, or one for each of the {pairs} pairs of sites"
        );
        Ok(Sites { count, peers, delays_ms: delays_ms.to_vec(), is_staggered })
    }

    fn site(&self, peer: PeerId) -> usize {
        match self.is_staggered {
            true => (peer.group().index() + peer.seat().index()) % self.count,
            false => site_of(peer.index(), self.count),
        }
    }

    pub(super) fn delay_from(&self, from: PeerId) -> Delay {
        let with_delay = |to| {
            let (low, high) =
                (self.site(from).min(self.site(to)), self.site(from).max(self.site(to)));
            let pair = || high * (high - 1) / 2 + low;
            (low < high).then(|| (to, self.delays_ms[pair() % self.delays_ms.len()]))
        };
        let (far, ms) =
            ((0..self.peers as u16).map(PeerId).filter_map(with_delay), self.delays_ms[0]);
        let (usual, others): (Vec<_>, _) = far.partition(|(_, its)| *its == ms);
        Delay { to: usual.into_iter().map(|(to, _)| to).collect(), ms, others }
    }
}

#[test]
fn each_pair_of_sites_has_its_own_delay_and_groups_may_be_staggered() {
    let from_peer_1 = |is_staggered| {
        let delay = Sites::new(3, 6, &[10, 40, 80], is_staggered).unwrap().delay_from(PeerId(1));
        serde_json::to_string(&delay).unwrap()
    };
    assert_eq!(from_peer_1(false), r#"{"to":[0,3,4],"ms":10,"others":[[2,80]]}"#);
    assert_eq!(from_peer_1(true), r#"{"to":[0,3],"ms":10,"others":[[2,80],[5,80]]}"#);
    assert!(Sites::new(3, 6, &[10, 40], false).is_err());
}
