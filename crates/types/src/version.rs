//! Everything that depends on a version. The wire, the disk and the ledger's rules each have a
//! number, and none of them is part of the network's id.

use serde::{Deserialize, Serialize};

/// The format that this build runs. The feature makes a stand-in for the next release, to test upgrades.
const FORMAT: u8 = if cfg!(feature = "next-format") { 9 } else { 8 };

/// The version of the messages, which peers and clients must share. Formats 5 to 8 have the same, so
/// what passes between groups or to clients may only gain variants. Mates must also share their rules.
pub const WIRE: u16 = 5;
/// The layout of a data directory. An older one is left to its own format's program (V5).
pub const DISK: u16 = FORMAT as u16;

/// This build's release and versions, as `--version` shows them. Earlier programs read the last.
pub fn summary() -> String {
    format!("{} (wire {WIRE}, format {FORMAT})", env!("CARGO_PKG_VERSION"))
}

/// The version of the rules by which a group orders its inputs and applies them (V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rules(pub u8);

impl Rules {
    /// A history with no `Rules` record ran under these.
    pub const FIRST: Rules = Rules(1);
    /// The only rules that this build runs.
    pub const NEWEST: Rules = Rules(FORMAT);
    /// Those of a group that has yet to upgrade.
    pub const PREVIOUS: Rules = Rules(FORMAT - 1);
}

impl Default for Rules {
    fn default() -> Rules {
        Rules::FIRST
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
