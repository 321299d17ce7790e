//! Finds out, for a member that still runs the format before, whether its group has upgraded (V6).

use crate::Config;
use anyhow::{Result, bail, ensure};
use harbourline_link::{blocking::Session, keyfile, roster_file};
use harbourline_peer::Status;
use harbourline_types::{
    BrokerMessage, ClientMessage, Kinship, Member, PeerId, Roster, Rules, Seat, SignedExport,
    Verifier, codec, kinship,
};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(1);

struct Asker<'a> {
    config: &'a Config,
    verifier: Verifier,
    roster: Roster,
}

/// Succeeds if the group has upgraded, and prints its signed export if a mate still has that.
/// One mate can prove it by the export. Otherwise it takes two, of whom one is honest.
pub fn ask_mates(config: &Config) -> Result<()> {
    let genesis = Arc::new(config.network()?);
    let me = config.find_seat(&genesis, keyfile::load(&config.key)?.public())?;
    let roster = roster_file::load(&roster_file::beside(&config.genesis), &genesis);
    let (verifier, roster) = (Verifier::new(genesis.clone()), roster.unwrap_or_default());
    let mut asker = Asker { config, verifier, roster };
    let mates = Seat::ALL.into_iter().filter(|seat| *seat != me.seat());
    let mut answers = Vec::new();
    loop {
        let holder = |seat| asker.roster.member(&genesis, PeerId::new(me.group(), seat)).cloned();
        let present: Vec<_> = mates.clone().filter_map(holder).collect();
        answers.retain(|(member, _)| present.contains(member));
        let Some(next) = present.into_iter().find(|it| answers.iter().all(|(m, _)| m != it)) else {
            break;
        };
        answers.push((next.clone(), asker.status_of(&next).ok()));
    }
    let statuses = || answers.iter().filter_map(|(_, status)| status.as_ref());
    if let Some(export) =
        statuses().map(|it| &it.upgrade.began_with).find(|it| asker.proves(me, it))
    {
        return Ok(std::io::stdout().write_all(export)?);
    }
    ensure!(statuses().filter(|it| it.height > 0).count() >= 2, "the group has not upgraded");
    Ok(())
}

impl Asker<'_> {
    fn proves(&mut self, me: PeerId, export: &[u8]) -> bool {
        codec::decode::<SignedExport>(export).is_ok_and(|signed| {
            let (export, known) = (&signed.export, self.roster.lineage(me.group()));
            // Keys that have retired since could have signed it for a group that never upgraded.
            let is_recent = kinship(known, &export.lineage) != Kinship::Rival
                && known.len() <= export.lineage.len() + 1;
            (export.group, export.rules) == (me.group(), Rules::NEWEST)
                && is_recent
                && signed.is_valid(&mut self.verifier)
        })
    }

    /// Learns the handovers that it is told on the way, whoever tells them.
    fn status_of(&mut self, member: &Member) -> Result<Status> {
        let address = self.config.addresses.get(&member.address).unwrap_or(&member.address);
        let mut session = Session::open(address, self.verifier.genesis().id(), PATIENCE)?;
        session.send(&codec::encode(&[ClientMessage::Status][..]))?;
        loop {
            for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
                match message {
                    BrokerMessage::Lineage(it) => _ = self.roster.learn(&mut self.verifier, &it),
                    BrokerMessage::Status(json) if session.key() == Some(member.key) => {
                        return Ok(serde_json::from_str(&json)?);
                    }
                    BrokerMessage::Status(_) => bail!("another key is at its address"),
                    _ => {}
                }
            }
        }
    }
}
