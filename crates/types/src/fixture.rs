//! Test networks, whose keys follow from a name and so are no secret.

use crate::{
    Asset, CertifiedCommit, Committee, Digest, Fund, Genesis, GenesisError, GenesisFile, GroupId,
    Handover, Header, Height, Market, Member, Millis, NetworkId, Opening, PeerId, Record,
    Replacement, SEATS, Seat, SecretKey, Signatures, SignedHeader, StoredCommit, Timings, codec,
    merkle::Tree,
};
use bytes::Bytes;
use std::sync::Arc;

fn key(role: &str, number: u64) -> SecretKey {
    SecretKey::from_seed(Digest::of(format!("harbourline test {role} {number}").as_bytes()).0)
}

/// The name of a test network whose groups have little free room, so that it can be filled (O13).
pub const CROWDED: &str = "crowded";
/// Ends the name of a test network whose accounts are private, as a real network's are (A1).
pub const AS_FOUNDED: &str = "-as-founded";

/// The key of a test network's peer.
pub fn peer_key(peer: PeerId) -> SecretKey {
    key("peer", peer.0.into())
}

/// The key of a test network's trader.
pub fn trader_key(trader: u64) -> SecretKey {
    key("trader", trader)
}

/// A test network with `assets` given as symbol and decimals.
pub fn network(
    name: &str,
    assets: &[(String, u8)],
    markets: Vec<Market>,
    opening: &Opening,
    address: impl Fn(PeerId) -> String,
) -> Result<Genesis, GenesisError> {
    let asset = |(position, (symbol, decimals)): (usize, &(String, u8))| {
        let group = GroupId(position as u16);
        let members = Seat::ALL.map(|seat| PeerId::new(group, seat)).map(|peer| Member {
            firm: format!("peer {peer}"),
            key: peer_key(peer).public(),
            address: address(peer),
        });
        let supply = opening.supply(group);
        let supply = supply.ok_or_else(|| GenesisError(format!("{symbol}'s supply overflows")))?;
        Ok(Asset { symbol: symbol.clone(), decimals: *decimals, supply, reserve: None, members })
    };
    Genesis::new(GenesisFile {
        version: codec::FORMAT_VERSION,
        name: name.into(),
        test_network: true,
        assets: assets.iter().enumerate().map(asset).collect::<Result<_, _>>()?,
        markets,
        timings: Timings::default(),
        opening: opening.digest(),
        cancel_delays: Default::default(),
    })
}

/// `groups` assets with a market of lot 10 and tick 1 for each pair, in the order (0,1), (0,2) ...
/// (1,2) ..., the lower group as base. Each of `traders` has `amount` of every asset.
pub fn small_network(groups: u16, traders: u32, amount: u64) -> (Arc<Genesis>, Arc<Opening>) {
    let fund = |asset| Fund { asset: GroupId(asset), from: 0, to: traders - 1, amount };
    let opening = Opening {
        accounts: (0..traders).map(|trader| trader_key(trader.into()).public()).collect(),
        funds: (0..groups).map(fund).collect(),
    };
    let pairs = (0..groups).flat_map(|base| (base + 1..groups).map(move |quote| (base, quote)));
    let market = |(base, quote)| {
        let name = format!("A{base}/A{quote}");
        Market { name, base: GroupId(base), quote: GroupId(quote), lot: 10, tick: 1 }
    };
    let assets: Vec<_> = (0..groups).map(|group| (format!("A{group}"), 2)).collect();
    let address = |peer: PeerId| format!("127.0.0.1:{}", 9000 + peer.0);
    let genesis = network("small", &assets, pairs.map(market).collect(), &opening, address);
    (Arc::new(genesis.expect("the supply fits")), Arc::new(opening))
}

/// `request` as a session would stamp it that numbers its actions in order. It cites the time
/// before its group's first commit, which is recent for four minutes.
pub fn stamped(request: crate::Request) -> crate::Request {
    let sequence = request.actions.first().map_or(0, |(number, _)| *number);
    let stamp = crate::Stamp { time: request.admit_by, session: 0, sequence };
    let seen = [(request.group, 0)].into_iter().collect();
    crate::Request { stamp: Some(stamp), seen, ..request }
}

/// Signs `records` as the first three members of a test network's group.
pub fn certify(
    genesis: &Genesis,
    (group, height, time): (GroupId, Height, Millis),
    previous: Digest,
    records: &[Record],
) -> CertifiedCommit {
    Succession::new(genesis, group).certify((height, time), previous, records)
}

/// The key of the `generation`th holder of a test network's seat. The founder's is the 0th.
pub fn successor_key(peer: PeerId, generation: u16) -> SecretKey {
    key("peer", u64::from(generation) << 16 | u64::from(peer.0))
}

/// A test network's group, with its members' keys, as they are replaced.
#[derive(Clone)]
pub struct Succession {
    network: NetworkId,
    committee: Committee,
    keys: [SecretKey; SEATS],
}

impl Succession {
    pub fn new(genesis: &Genesis, group: GroupId) -> Succession {
        let committee = genesis.committee(group).expect("the test network has this group");
        let keys = Seat::ALL.map(|seat| peer_key(PeerId::new(group, seat)));
        Succession { network: *genesis.id(), committee, keys }
    }

    pub fn lineage(&self) -> &[Handover] {
        self.committee.lineage()
    }

    /// The first three members hand `seat` to the [`successor_key`] of that generation.
    pub fn replace(&mut self, seat: Seat, generation: u16) {
        let (group, epoch) = (self.committee.group(), self.committee.epoch() + 1);
        let key = successor_key(PeerId::new(group, seat), generation);
        let member = Member { key: key.public(), ..self.committee.members()[seat.index()].clone() };
        let replacement = Replacement { group, epoch, seat, member };
        let approvals = self.sign(&replacement.message(&self.network));
        self.committee =
            self.committee.clone().after_verified(&Handover { replacement, approvals });
        self.keys[seat.index()] = key;
    }

    fn sign(&self, message: &[u8]) -> Signatures {
        [Seat(0), Seat(1), Seat(2)].map(|seat| (seat, self.keys[seat.index()].sign(message)))
    }

    /// Signs `records` as the first three members.
    pub fn certify(
        &self,
        (height, time): (Height, Millis),
        previous: Digest,
        records: &[Record],
    ) -> CertifiedCommit {
        let records: Vec<Bytes> =
            records.iter().map(|record| codec::encode(record).into()).collect();
        let (group, epoch) = (self.committee.group(), self.committee.epoch());
        let tree = Tree::new(&records);
        let (count, root) = (records.len() as u32, tree.root());
        let header = Header { group, epoch, height, time, records: count, root, previous };
        let signatures = self.sign(&header.message(&self.network));
        let header =
            Arc::new(SignedHeader { header, signatures, lineage: self.lineage().to_vec() });
        CertifiedCommit { stored: StoredCommit { header, records }, tree }
    }
}

/// The same network with another gap between handovers (T5), and so with another id.
pub fn with_handover_gap(genesis: &Genesis, gap: Millis) -> Arc<Genesis> {
    let mut file = GenesisFile::clone(genesis);
    file.timings.handover_gap_ms = Some(gap);
    Arc::new(Genesis::new(file).expect("any gap will do"))
}

/// A group whose members have the usual keys of a test network.
pub fn newcomer(
    group: GroupId,
    symbol: &str,
    reserve: crate::Account,
    supply: crate::Atoms,
) -> crate::Newcomer {
    let member = |seat| crate::Member {
        firm: format!("firm-{seat}"),
        key: peer_key(PeerId::new(group, seat)).public(),
        address: String::new(),
    };
    let (symbol, members) = (symbol.to_owned(), Seat::ALL.map(member));
    crate::Newcomer {
        group,
        asset: crate::Asset { symbol, decimals: 0, supply, reserve: Some(reserve), members },
    }
}
