//! What a firm publishes about one of its peers.

use crate::files;
use anyhow::{Result, ensure};
use harbourline_types::{Member, PublicKey};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::Path;

const MAX_FIRM: usize = 200;
const MAX_HOST: usize = 253;

/// The contents of `member.json`. It holds no secret.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    pub firm: String,
    /// The symbol of the asset whose group the peer joins.
    pub asset: String,
    pub address: String,
    pub key: PublicKey,
}

impl Descriptor {
    pub fn load(path: &Path) -> Result<Descriptor> {
        files::parse(path, |text| {
            let descriptor: Descriptor = serde_json::from_str(text)?;
            descriptor.check().map(|()| descriptor)
        })
    }

    pub fn check(&self) -> Result<()> {
        let Descriptor { firm, address, key, .. } = self;
        let plain = !firm.trim().is_empty() && !firm.contains(char::is_control);
        ensure!(
            plain && firm.len() <= MAX_FIRM,
            "a firm's name is one line of 1 to {MAX_FIRM} bytes"
        );
        ensure!(
            host(address).is_some(),
            "the address {address:?} should be a host and port that others can dial, \
             such as peer.example.com:7400"
        );
        ensure!(key.is_usable(), "{key} is not a usable key");
        Ok(())
    }

    pub fn member(&self) -> Member {
        Member { firm: self.firm.clone(), key: self.key, address: self.address.clone() }
    }
}

/// The host of a `host:port` that can be dialled, in one spelling.
pub fn host(address: &str) -> Option<String> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        let usable = address.port() != 0 && !address.ip().is_unspecified();
        return usable.then(|| address.ip().to_canonical().to_string());
    }
    let (name, port) = address.rsplit_once(':')?;
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    let usable = (1..=MAX_HOST).contains(&name.len()) && name.chars().all(allowed);
    (usable && port.parse::<u16>().ok()? != 0).then(|| name.trim_end_matches('.').to_lowercase())
}
