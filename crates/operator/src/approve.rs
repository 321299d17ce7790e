//! `harbourline member approve`: one member's consent to a replacement.

use crate::descriptor::Descriptor;
use crate::{check, remote};
use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use harbourline_link::keyfile;
use harbourline_node::{Config, load_genesis, parse_seat, seat_name};
use harbourline_types::{Approval, ClientMessage, Committee, Genesis, PeerId, QUORUM, Replacement};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(5);
/// How long to watch for the group to change.
const WATCH: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The new member's member.json
    descriptor: PathBuf,
    /// The seat that it takes, such as BTC/2
    #[arg(long)]
    seat: String,
    /// The config file of your own running peer in that group
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> Result<String> {
    let config = Config::load(&args.config)?;
    let (genesis, key) = (load_genesis(&config.genesis)?, keyfile::load(&config.key)?);
    let own = config.find_seat(&genesis, key.public())?;
    let (seat, descriptor) =
        (parse_seat(&genesis, &args.seat)?, Descriptor::load(&args.descriptor)?);
    let (name, own_name) = (seat_name(&genesis, seat), seat_name(&genesis, own));
    ensure!(seat.group() == own.group(), "{own_name} is not in the group of {name}");
    let asset = &descriptor.asset;
    ensure!(
        genesis.find_asset(asset)?.0 == own.group(),
        "the descriptor is for {asset}, not {name}"
    );

    let mut address = config.listen_address(&genesis, key.public())?;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let peer =
        OwnPeer { genesis: &genesis, id: own, address: address.to_string(), key: key.public() };
    let (committee, member) = (peer.committee(Vec::new())?, descriptor.member());
    let seated = |committee: &Committee| committee.members()[seat.seat().index()] == member;
    let done = |epoch| format!("{} holds {name} from epoch {epoch}.", member.firm);
    if seated(&committee) {
        return Ok(done(committee.epoch()));
    }
    ensure!(committee.key(own.seat()) == Some(key.public()), "your key no longer holds {own_name}");
    let (group, epoch) = (own.group(), committee.epoch() + 1);
    let replacement = Replacement { group, epoch, seat: seat.seat(), member: member.clone() };
    ensure!(
        committee.admits(&replacement),
        "that key has another seat, or the group has used all its epochs"
    );
    let mut after = committee.members().clone();
    after[seat.seat().index()] = member.clone();
    check::shared_seats(asset, &after).iter().for_each(|warning| eprintln!("warning: {warning}"));

    let signature = key.sign(&replacement.message(genesis.id()));
    let approval = ClientMessage::Approve(Approval { replacement, by: own.seat(), signature });
    let deadline = Instant::now() + WATCH;
    while Instant::now() < deadline {
        // A repeat has no second effect, and covers one that was lost.
        if seated(&peer.committee(vec![approval.clone()])?) {
            return Ok(done(epoch));
        }
        std::thread::sleep(WATCH / 4);
    }
    Ok(format!(
        "Sent {own_name}'s approval of {} for {name}. It takes effect once {QUORUM} members have approved.",
        member.firm
    ))
}

struct OwnPeer<'a> {
    genesis: &'a Genesis,
    id: PeerId,
    address: String,
    key: harbourline_types::PublicKey,
}

impl OwnPeer<'_> {
    /// Sends `messages`, and returns the group's members as the peer knows them.
    fn committee(&self, messages: Vec<ClientMessage>) -> Result<Committee> {
        let report = remote::ask(self.genesis, &self.address, messages, TIMEOUT)
            .with_context(|| format!("asking your peer at {}", self.address))?;
        ensure!(report.key == Some(self.key), "another peer than yours is at {}", self.address);
        let group = self.id.group();
        let lineage =
            report.lineages.iter().find(|each| harbourline_types::group_of(each) == Some(group));
        let mut verifier = harbourline_types::Verifier::new(self.genesis.clone().into());
        let committee = verifier.committee(group, lineage.map_or(&[], Vec::as_slice));
        let committee = Committee::clone(&*committee.context("its handovers do not verify")?);
        let current = report.status.ready && report.status.epoch <= committee.epoch();
        ensure!(
            current || committee.key(self.id.seat()) != Some(self.key),
            "your peer is catching up; try again later"
        );
        Ok(committee)
    }
}
