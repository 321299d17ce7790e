//! A roster as it is kept from one run to the next: the newcomers and handovers seen since the
//! genesis file. They prove themselves.

use crate::{
    Charter, Extract, Genesis, Handover, Kinship, Millis, NetworkId, Roster, Verifier, codec,
    group_of,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptRoster {
    network: NetworkId,
    lineages: Vec<Vec<Handover>>,
    /// The readings of each newcomer's charter (L7).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub charters: Vec<String>,
    /// When a client last asked over half of the groups, and so came to know no more (T3).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_at: Option<Millis>,
}

impl KeptRoster {
    pub fn empty(network: NetworkId) -> KeptRoster {
        KeptRoster { network, lineages: Vec::new(), charters: Vec::new(), confirmed_at: None }
    }

    /// All that can be proved of `roster`, and of the newcomers that `genesis` has learnt.
    pub fn of(genesis: &Genesis, roster: &Roster) -> KeptRoster {
        let has_proof = |group| genesis.is_founder(group) || genesis.charter(group).is_some();
        let provable = roster.lineages().filter(|it| group_of(it).is_some_and(has_proof));
        let readings =
            genesis.groups().filter_map(|it| genesis.charter(it)).flat_map(|it| &it.readings);
        KeptRoster {
            lineages: provable.map(<[_]>::to_vec).collect(),
            charters: readings.map(|it| BASE64_STANDARD.encode(codec::encode(it))).collect(),
            ..KeptRoster::empty(*genesis.id())
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it has only string keys")
    }

    /// Verifies `json`, and teaches `genesis` its newcomers. Gives the roster, with the time at which
    /// that was last confirmed. Another network's is an empty one.
    pub fn read(json: &[u8], genesis: &Arc<Genesis>) -> io::Result<(Roster, Option<Millis>)> {
        let KeptRoster { network, lineages, charters, confirmed_at } =
            serde_json::from_slice(json)?;
        let (mut roster, mut verifier) = (Roster::default(), Verifier::new(genesis.clone()));
        let decode = |text: &String| codec::decode(&BASE64_STANDARD.decode(text).ok()?).ok();
        let readings: Vec<Extract> = charters.iter().filter_map(decode).collect();
        if !Charter::among(&mut verifier, &readings).iter().all(|it| genesis.learn_charter(it)) {
            let why = "it has a group that cannot have joined";
            return Err(io::Error::new(ErrorKind::InvalidData, why));
        }
        let mut lineages = lineages.iter().filter(|_| network == *genesis.id());
        match lineages.all(|each| roster.learn(&mut verifier, each) == Some(Kinship::Later)) {
            true => Ok((roster, confirmed_at.filter(|_| network == *genesis.id()))),
            false => Err(io::Error::new(ErrorKind::InvalidData, "a handover does not verify")),
        }
    }
}
