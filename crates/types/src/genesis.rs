//! The genesis file: a network's assets, members, markets and timings.

mod growth;

use crate::{
    Account, Atoms, Committee, Digest, GroupId, MarketId, Member, Millis, NetworkId, Pair, PeerId,
    SEATS, Seat, codec, limits,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The longest delay for cancels that a market may choose.
pub const MAX_CANCEL_DELAY_MS: Millis = 1_000;

/// The longest that an end waits for the answer of its market's other group (J7). As a market's stated
/// delay, which is the default, it means that fence alone.
pub const FENCED: Millis = MAX_CANCEL_DELAY_MS + 1;

/// How long the ends of offers wait, in one market or in the slowest of several (J7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CancelWait {
    /// They wait this long whatever happens.
    pub delay: Millis,
    /// Whether format 6 had them wait for the other group's answer too, as all do now.
    pub was_fenced: bool,
}

impl CancelWait {
    fn stated(delay: Millis) -> CancelWait {
        CancelWait { delay: if delay == FENCED { 0 } else { delay }, was_fenced: delay > 0 }
    }
}

/// What `genesis.json` says. Its hash is the network's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    pub version: u16,
    pub name: String,
    /// Marks a network made for tests. Only such a network lets a peer be told to lie.
    pub test_network: bool,
    pub assets: Vec<Asset>,
    pub markets: Vec<Market>,
    pub timings: Timings,
    /// The hash of the [`crate::Opening`] balances, which are kept beside this file.
    pub opening: Digest,
    /// By name, the markets that delay cancels (J7). It is left out if there are none, so that
    /// networks from before it keep their ids.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cancel_delays: BTreeMap<String, Millis>,
}

/// An asset and the group that first holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asset {
    pub symbol: String,
    pub decimals: u8,
    /// The sum of all balances, for ever (G6).
    pub supply: Atoms,
    /// The issuer's reserve account, through which deposits and withdrawals pass.
    pub reserve: Option<Account>,
    pub members: [Member; SEATS],
}

/// A founding market: a [`Pair`] with a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Market {
    pub name: String,
    pub base: GroupId,
    pub quote: GroupId,
    pub lot: Atoms,
    pub tick: Atoms,
}

impl Market {
    pub fn pair(&self) -> Pair {
        Pair { base: self.base, quote: self.quote, lot: self.lot, tick: self.tick }
    }
}

/// The protocol's timers, each a duration in a group's own time (G5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timings {
    /// How far ahead of group time a request's admit-by time may be.
    pub admit_window_ms: Millis,
    /// How long past its admit-by time, or its end, the ledger still knows an action's fate.
    pub fate_retention_ms: Millis,
    /// From applying an Open to giving up (F4).
    pub fill_deadline_ms: Millis,
    /// From applying an Open to appealing (P1).
    pub appeal_after_ms: Millis,
    /// The longest that a claim queues (C3).
    pub claim_wait_ms: Millis,
    /// How long a home retries an order that died (C5).
    pub retry_for_ms: Millis,
    /// The gap between a book's conflated deltas (M4).
    pub depth_interval_ms: Millis,
    /// The least time between new keys in two seats of a group, if it is not the usual one (T5).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover_gap_ms: Option<Millis>,
}

impl Timings {
    /// How far ahead to set an admit-by time, for a signer that would like `wanted`. Half of the
    /// window is left for its error in the group's time.
    pub fn admit_within(&self, wanted: Millis) -> Millis {
        wanted.min(self.admit_window_ms / 2)
    }
}

impl Timings {
    /// How long a claim may wait for its rivals in all. A tie lasts for one claim's wait and a few
    /// hops at most (C7, C10).
    pub fn longest_wait_ms(&self) -> Millis {
        (self.claim_wait_ms / 2).saturating_mul(3)
    }

    /// By then a silent group has given up every claim that it had opened, so none can be passed (F4, J7).
    pub fn longest_fence_ms(&self) -> Millis {
        self.fill_deadline_ms.max(FENCED)
    }

    /// When a sweep's other groups give up, so that a home that gathers just in time finds them (F8).
    pub fn longest_star_ms(&self) -> Millis {
        let more = self.appeal_after_ms.saturating_sub(self.fill_deadline_ms) / 2;
        self.fill_deadline_ms.saturating_add(more)
    }

    /// How long an offer's end can take in all (J7).
    pub fn longest_end_ms(&self) -> Millis {
        FENCED.saturating_add(self.longest_hold_ms())
    }

    /// How long earlier claims may hold up an offer's end: as long as one of them can last (J7).
    pub fn longest_hold_ms(&self) -> Millis {
        self.fill_deadline_ms.saturating_add(self.longest_wait_ms())
    }
}

impl Default for Timings {
    fn default() -> Timings {
        Timings {
            admit_window_ms: 120_000,
            fate_retention_ms: 20_000,
            fill_deadline_ms: 2_000,
            appeal_after_ms: 2_500,
            claim_wait_ms: 1_000,
            retry_for_ms: 3_000,
            depth_interval_ms: 100,
            handover_gap_ms: None,
        }
    }
}

/// Why a genesis file or its opening balances cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("bad genesis: {0}")]
pub struct GenesisError(pub String);

/// A checked genesis file and its id, with what its holder has learnt of the network since.
#[derive(Clone, Debug)]
pub struct Genesis {
    file: GenesisFile,
    id: NetworkId,
    /// By group.
    cancel_waits: Vec<CancelWait>,
    growth: growth::Growth,
}

impl std::ops::Deref for Genesis {
    type Target = GenesisFile;
    fn deref(&self) -> &GenesisFile {
        &self.file
    }
}

impl std::ops::Index<GroupId> for Genesis {
    type Output = Asset;
    fn index(&self, group: GroupId) -> &Asset {
        self.asset(group).expect("the group was checked")
    }
}

impl Genesis {
    /// Checks `file` and names the network.
    pub fn new(file: GenesisFile) -> Result<Genesis, GenesisError> {
        check(&file).map_err(GenesisError)?;
        let mut cancel_waits = vec![CancelWait::default(); file.assets.len()];
        for Market { name, base, quote, .. } in &file.markets {
            for group in [base, quote] {
                let longest = &mut cancel_waits[group.index()];
                let stated = file.cancel_delays.get(name).copied().unwrap_or(0);
                *longest = CancelWait::stated(stated).max(*longest);
            }
        }
        Ok(Genesis { id: network_id(&file), file, cancel_waits, growth: Default::default() })
    }

    /// Reads the text of `genesis.json`.
    pub fn from_json(text: &str) -> Result<Genesis, GenesisError> {
        let file = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        Genesis::new(file.map_err(|error| GenesisError(error.to_string()))?)
    }

    /// The text of `genesis.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.file).expect("a genesis file has only string keys")
    }

    pub fn id(&self) -> &NetworkId {
        &self.id
    }

    pub fn asset(&self, group: GroupId) -> Option<&Asset> {
        self.assets.get(group.index()).or_else(|| Some(&self.newcomer(group)?.asset))
    }

    pub fn founding_market(&self, market: MarketId) -> Option<&Market> {
        self.markets.get(usize::try_from(market.0).ok()?)
    }

    /// What `market` trades. Only its groups know whether it is open (L2).
    pub fn market(&self, market: MarketId) -> Option<Pair> {
        let is_known = |it: &Pair| self.asset(it.base).and(self.asset(it.quote)).is_some();
        let stated = || Some(market.terms()?.pair).filter(is_known);
        self.founding_market(market).map(Market::pair).or_else(stated)
    }

    /// As [`Genesis::market`], for one that has been checked.
    pub fn pair(&self, market: MarketId) -> Pair {
        self.market(market).expect("the market was checked")
    }

    /// The name in the genesis file, or `BASE/QUOTE`.
    pub fn market_name(&self, market: MarketId) -> Option<String> {
        let Pair { base, quote, .. } = self.market(market)?;
        let usual = || format!("{}/{}", self[base].symbol, self[quote].symbol);
        Some(self.founding_market(market).map_or_else(usual, |it| it.name.clone()))
    }

    /// The markets of the genesis file.
    pub fn founding_markets(&self) -> impl Iterator<Item = MarketId> + Clone + use<> {
        (0..self.markets.len() as u64).map(MarketId)
    }

    /// The delay for cancels that the terms of `market` state.
    pub fn cancel_delay(&self, market: MarketId) -> Millis {
        match self.founding_market(market) {
            Some(founded) => self.cancel_delays.get(&founded.name).copied().unwrap_or(0),
            None => market.terms().map_or(0, |terms| terms.cancel_delay_ms),
        }
    }

    pub fn cancel_wait(&self, market: MarketId) -> CancelWait {
        CancelWait::stated(self.cancel_delay(market))
    }

    /// The longest in the markets of `group`.
    pub fn cancel_wait_in(&self, group: GroupId) -> CancelWait {
        let founded = self.cancel_waits.get(group.index()).copied().unwrap_or_default();
        founded.max(self.longest_listed_wait(group))
    }

    /// The groups of the genesis file. They alone are the panel.
    pub fn founders(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        (0..self.assets.len() as u16).map(GroupId)
    }

    pub fn is_founder(&self, group: GroupId) -> bool {
        group.index() < self.assets.len()
    }

    /// Whether a call over all assets fails if its key has no grant in `group`. A grant cannot reach into
    /// an asset that joins later, and nobody holds anything in one with no supply (L8).
    pub fn expects_grants(&self, group: GroupId) -> bool {
        self.is_founder(group) && self[group].supply > 0
    }

    /// Every group that is known now, in order. A number after the founders' may be left out.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        self.founders().chain(Vec::from_iter(self.newcomers().map(|it| it.group)))
    }

    /// Every peer that is known now, in order.
    pub fn peers(&self) -> impl Iterator<Item = PeerId> + use<> {
        let joined =
            self.newcomers().flat_map(|it| Seat::ALL.map(|seat| PeerId::new(it.group, seat)));
        (0..(self.assets.len() * SEATS) as u16).map(PeerId).chain(Vec::from_iter(joined))
    }

    /// The first holder of a peer's seat.
    pub fn member(&self, peer: PeerId) -> Option<&Member> {
        Some(&self.asset(peer.group())?.members[peer.seat().index()])
    }

    /// A group's committee in epoch 0.
    pub fn committee(&self, group: GroupId) -> Option<Committee> {
        Some(Committee::founding(group, self.asset(group)?.members.clone()))
    }
}

/// The gap came after networks were founded, so it is hashed last, and only if it is stated.
fn network_id(file: &GenesisFile) -> NetworkId {
    let mut rest = file.clone();
    let gap = rest.timings.handover_gap_ms.take().map(|gap| codec::encode(&(0u8, gap)));
    Digest::of(&[codec::encode(&rest), gap.unwrap_or_default()].concat())
}

fn check(file: &GenesisFile) -> Result<(), String> {
    if file.version != codec::FORMAT_VERSION {
        return Err(format!("format version {} is not supported", file.version));
    }
    if !(1..=limits::MAX_GROUPS).contains(&file.assets.len()) {
        return Err(format!("a network has 1 to {} assets", limits::MAX_GROUPS));
    }
    if file.markets.len() > usize::from(u16::MAX) {
        return Err(format!("a network has at most {} markets", u16::MAX));
    }
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for Asset { symbol, decimals, members, .. } in &file.assets {
        if symbol.is_empty() || !names.insert(symbol.to_uppercase()) {
            return Err(format!("the asset symbol {symbol:?} is empty or used twice"));
        }
        if *decimals > 19 {
            return Err(format!("{symbol} has more than 19 decimals"));
        }
        if let Some(member) = members.iter().find(|member| !keys.insert(member.key)) {
            return Err(format!("the key {} holds two seats", member.key));
        }
    }
    names.clear();
    for Market { name, base, quote, lot, tick } in &file.markets {
        if name.is_empty() || !names.insert(name.to_uppercase()) {
            return Err(format!("the market name {name:?} is empty or used twice"));
        }
        if base == quote || base.max(quote).index() >= file.assets.len() {
            return Err(format!("market {name} needs two different assets of this network"));
        }
        if *lot == 0 || *tick == 0 {
            return Err(format!("market {name} has a zero lot or tick"));
        }
    }
    check_cancel_delays(file)
}

fn check_cancel_delays(file: &GenesisFile) -> Result<(), String> {
    let names: BTreeSet<_> = file.markets.iter().map(|market| &market.name).collect();
    for (name, delay) in &file.cancel_delays {
        if !names.contains(name) {
            return Err(format!("cancel_delays names {name:?}, which is no market"));
        }
        if !(1..=FENCED).contains(delay) {
            return Err(format!(
                "the cancel delay of {name} must be 1 to {MAX_CANCEL_DELAY_MS} ms, or {FENCED} for a fence"
            ));
        }
    }
    Ok(())
}
