//! Finds out, for a member that still runs an earlier format, whether its group has upgraded (V6).

use crate::Config;
use anyhow::{Result, ensure};
use harbourline_link::{blocking::Session, keyfile};
use harbourline_types::{
    BrokerMessage, ClientMessage, Export, Genesis, GroupId, Kinship, PeerId, PublicKey, Roster,
    Rules, Seat, SignedExport, Verifier, codec, kinship,
};
use rand::seq::IteratorRandom;
use serde_json::Value;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(2);
/// The peers of other groups that are asked for handovers. Each try takes others.
const GUIDES: usize = 3;

struct Asker<'a> {
    config: &'a Config,
    verifier: Verifier,
    roster: Roster,
}

/// Succeeds if the group has upgraded, and prints its signed export if a mate still has that.
/// One mate can prove it by the export. Otherwise it takes two, of whom one is honest.
pub fn ask_mates(config: &Config) -> Result<()> {
    if has_ended_in_release_6(config) {
        return Ok(());
    }
    let (mut asker, me, answers) = survey_mates(config)?;
    // A mate may run any format from this one on, so only these fields of its status are read.
    let statuses = || answers.iter();
    let export = |it: &Value| serde_json::from_value(it["upgrade"]["began_with"].clone()).ok();
    if let Some(export) = statuses().filter_map(export).find(|it: &Vec<u8>| asker.proves(me, it)) {
        return Ok(std::io::stdout().write_all(&export)?);
    }
    let has_upgraded = |it: &&Value| {
        it["versions"]["rules"].as_u64() >= Some(Rules::NEWEST.0.into())
            && it["height"].as_u64() > Some(0)
    };
    ensure!(statuses().filter(has_upgraded).count() >= 2, "the group has not upgraded");
    Ok(())
}

/// That release's export is made again (V5), so it need not wait for signatures. Mates that have
/// handed over would give it none.
fn has_ended_in_release_6(config: &Config) -> bool {
    crate::admin::status_as_json(&config.data_dir).is_ok_and(|status| {
        let (rules, upgrade) = (&status["peer"]["versions"]["rules"], &status["peer"]["upgrade"]);
        rules == 6 && upgrade["phase"] == "ended" && upgrade["exports_panel"] != true
    })
}

/// The statuses of the present mates that answer.
pub fn statuses_of_mates(config: &Config) -> Result<Vec<Value>> {
    survey_mates(config).map(|(.., statuses)| statuses)
}

fn survey_mates(config: &Config) -> Result<(Asker<'_>, PeerId, Vec<Value>)> {
    let genesis = Arc::new(config.network()?);
    let key = keyfile::load(&config.key)?.public();
    let me = config.find_seat(&genesis, key)?;
    let (verifier, roster) =
        (Verifier::new(genesis.clone()), crate::roster::load(config, &genesis)?);
    let mut asker = Asker { config, verifier, roster };
    // The mates may have moved since the roster file was written. Its own peer knows, and so do others.
    _ = asker.ask(&crate::from_here(config.listen_address(&genesis, key)?).to_string());
    let others = genesis.peers().filter(|peer| peer.group() != me.group());
    for peer in others.choose_multiple(&mut rand::rng(), GUIDES) {
        let address = asker.roster.member(&genesis, peer).map(|it| it.address.clone());
        address.into_iter().for_each(|address| drop(asker.ask(&address)));
    }
    let mates = Seat::ALL.into_iter().filter(|seat| *seat != me.seat());
    let mut answers = Vec::new();
    loop {
        let holder = |seat| asker.roster.member(&genesis, PeerId::new(me.group(), seat)).cloned();
        let present: Vec<_> = mates.clone().filter_map(holder).collect();
        answers.retain(|(member, _)| present.contains(member));
        let Some(next) = present.into_iter().find(|it| answers.iter().all(|(m, _)| m != it)) else {
            break;
        };
        let answer = asker.ask(&next.address).ok().filter(|(key, _)| *key == Some(next.key));
        answers.push((next, answer.map(|(_, status)| status)));
    }
    Ok((asker, me, answers.into_iter().filter_map(|(_, status)| status).collect()))
}

/// The statuses of those members of `group` that answer. `roster` gains the handovers that they prove.
pub fn statuses_of(
    config: &Config,
    genesis: &Arc<Genesis>,
    roster: &mut Roster,
    group: GroupId,
) -> Vec<Value> {
    let mut asker =
        Asker { config, verifier: Verifier::new(genesis.clone()), roster: roster.clone() };
    let ask = |seat| {
        let member = asker.roster.member(genesis, PeerId::new(group, seat))?.clone();
        let (key, status) = asker.ask(&member.address).ok()?;
        (key == Some(member.key)).then_some(status)
    };
    let statuses = Seat::ALL.into_iter().filter_map(ask).collect();
    *roster = asker.roster;
    statuses
}

/// `roster`, with the handovers that the peer at `address` proves, and its key and status.
pub fn roster_by(
    config: &Config,
    genesis: &Genesis,
    roster: Roster,
    address: &str,
) -> (Roster, Option<(Option<PublicKey>, Value)>) {
    let mut asker = Asker { config, verifier: Verifier::new(Arc::new(genesis.clone())), roster };
    let answer = asker.ask(address).ok();
    (asker.roster, answer)
}

impl Asker<'_> {
    fn proves(&mut self, me: PeerId, export: &[u8]) -> bool {
        codec::decode::<SignedExport>(export).is_ok_and(|signed| {
            let (export, known) = (&signed.export, self.roster.lineage(me.group()));
            // Keys that have retired since could have signed it for a group that never upgraded.
            let is_recent = kinship(known, &export.lineage) != Kinship::Rival
                && known.len() <= export.lineage.len() + 1;
            (export.group, export.rules) == (me.group(), Rules::NEWEST)
                && export.mark == Export::WHOLE
                && is_recent
                && signed.is_valid(&mut self.verifier)
        })
    }

    /// Gives the key and the status of whoever is at `address`, and learns the handovers that it tells.
    fn ask(&mut self, address: &str) -> Result<(Option<PublicKey>, Value)> {
        let address = self.config.addresses.get(address).map_or(address, String::as_str);
        let mut session = Session::open(address, self.verifier.genesis().id(), PATIENCE)?;
        session.send(&codec::encode(&[ClientMessage::Status][..]))?;
        loop {
            for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
                match message {
                    BrokerMessage::Lineage(it) => _ = self.roster.learn(&mut self.verifier, &it),
                    BrokerMessage::Status(json) => {
                        return Ok((session.key(), serde_json::from_str(&json)?));
                    }
                    _ => {}
                }
            }
        }
    }
}
