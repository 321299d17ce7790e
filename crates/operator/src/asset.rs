//! `harbourline asset`: proposes a new asset with its group, and gives one operator's approval (L6).

use crate::approve::{Own, OwnPeer};
use crate::descriptor::Descriptor;
use crate::files::{self, Readers};
use crate::network::Network;
use crate::{check, spec::AssetSpec};
use anyhow::{Context, Error, Result, ensure};
use harbourline_node::{AssetFile, Config};
use harbourline_types::{Asset, Genesis, GroupId, Measure, Newcomer, Panel, Payee, QUORUM};
use std::path::PathBuf;
use std::time::Duration;

const ASK_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the file that describes a new asset and its four members
    Propose(ProposeArgs),
    /// Approve such a file; three members each of a quorum of the founding groups decide
    Approve(ApproveArgs),
    /// List the assets that have joined, and those that wait
    List(Own),
}

#[derive(clap::Args)]
pub struct ProposeArgs {
    /// Such as SILVER
    symbol: String,
    /// The four new members' member.json, in any order
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
    /// Decimal places of the smallest unit
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=19))]
    decimals: u8,
    /// All that can ever exist of it
    #[arg(long, value_name = "DECIMAL")]
    supply: String,
    /// The issuer's account, in which the whole supply starts
    #[arg(long, value_name = "ACCOUNT")]
    reserve: Payee,
    /// The running network's genesis file
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS", default_value = "genesis.json")]
    genesis: PathBuf,
    /// The group's number [default: the lowest that a running peer finds free]
    #[arg(long, value_name = "NUMBER")]
    group: Option<u16>,
    /// The new file
    #[arg(long, value_name = "FILE", default_value = "asset.json")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct ApproveArgs {
    /// The file that `asset propose` wrote
    file: PathBuf,
    #[command(flatten)]
    own: Own,
    /// Go on though some group has approved another asset under this number. If neither gets a quorum, both must be proposed anew
    #[arg(long)]
    despite_rival: bool,
}

pub fn run(command: Command) -> Result<String> {
    match command {
        Command::Propose(args) => propose(args),
        Command::Approve(args) => approve(args),
        Command::List(own) => Ok(own.open()?.list_newcomers()),
    }
}

fn propose(args: ProposeArgs) -> Result<String> {
    let network = Network::load(&Config::new(args.genesis, "", ""))?;
    let descriptors = args.descriptors.iter().map(|path| Descriptor::load(path));
    let spec =
        AssetSpec { symbol: args.symbol, decimals: args.decimals, reserve: Some(args.reserve) };
    let mut asset = spec.seated(&descriptors.collect::<Result<Vec<_>>>()?)?;
    asset.supply = asset.scale().parse(&args.supply).context("--supply")?;
    ensure!(asset.supply > 0, "--supply is zero, and can never be raised");
    let group = args.group.map_or_else(|| free_number(&network), |it| Ok(GroupId(it)))?;
    let newcomer = Newcomer { group, asset };
    newcomer.check(&network.genesis).map_err(Error::msg)?;
    network.check_keys_are_free(&newcomer)?;
    let mut lines = describe(&newcomer);
    let text =
        serde_json::to_string_pretty(&AssetFile { network: *network.genesis.id(), newcomer })?;
    files::create(&args.out, (text + "\n").as_bytes(), Readers::Anyone)?;
    lines.push(format!(
        "Wrote {}. Send it to its members, and to those of the founding groups.",
        args.out.display()
    ));
    Ok(files::plain_text(&lines))
}

/// One peer's word will do, since each approver checks the number again.
fn free_number(network: &Network) -> Result<GroupId> {
    let genesis = &network.genesis;
    let ask = |peer| network.ask(&network.member(peer).address, ASK_WITHIN).ok();
    let report = genesis.peers().filter_map(ask).find(|it| it.status.working);
    let admissions =
        report.context("no peer answers; name a number with --group")?.status.admissions;
    admissions.joined.iter().for_each(|it| _ = genesis.learn_newcomer(it));
    let is_free = |it: &GroupId| genesis.asset(*it).is_none() && !admissions.heard.contains_key(it);
    (0..genesis.most_groups() as u16).map(GroupId).find(is_free).context("no group number is free")
}

fn describe(newcomer: &Newcomer) -> Vec<String> {
    let Newcomer { group, asset: asset @ Asset { symbol, decimals, members, .. } } = newcomer;
    let (supply, reserve) =
        (asset.scale().format(asset.supply), asset.reserve.map(|it| it.to_string()));
    let head = format!(
        "{symbol}, group {group}, digest {}: {decimals} decimals, {supply} in the reserve {}",
        newcomer.digest(),
        reserve.unwrap_or_default()
    );
    let seats = (0..).zip(members).map(|(seat, it): (u8, _)| {
        format!("  {symbol}/{seat}: {} at {}, key {}", it.firm, it.address, it.key)
    });
    let warnings =
        check::shared_seats(symbol, members).into_iter().map(|it| format!("warning: {it}"));
    std::iter::once(head).chain(seats).chain(warnings).collect()
}

fn approve(ApproveArgs { file, own, despite_rival }: ApproveArgs) -> Result<String> {
    let mut own = own.open()?;
    let newcomer = AssetFile::load(&file, &own.network.genesis)?;
    let admissions = &own.status.admissions;
    if !admissions.joined.contains(&newcomer) && !admissions.approved.contains(&newcomer) {
        own.check_approval(&newcomer).map_err(Error::msg)?;
        own.network.check_keys_are_free(&newcomer)?;
        let heard = admissions.heard.get(&newcomer.group).map_or(0, |all| all.len());
        ensure!(
            despite_rival || heard == admissions.backers(&newcomer).len(),
            "some group has approved another asset as group {}; propose this one with another --group",
            newcomer.group
        );
        let measure = Measure::Admit(newcomer.clone().into());
        own.make_motion(&measure, |own| own.check_approval(&newcomer).is_ok())?;
        own.wait_for_other_group(|own| !own.status.admissions.approved.contains(&newcomer))?;
    }
    Ok(files::plain_text(&[describe(&newcomer), vec![own.progress_of(&newcomer)]].concat()))
}

fn symbols(genesis: &Genesis, groups: Vec<GroupId>) -> String {
    Vec::from_iter(groups.into_iter().map(|it| &*genesis[it].symbol)).join(", ")
}

impl OwnPeer {
    /// It goes by its own ledger, since the roster file may already have what that has yet to hear.
    fn check_approval(&self, newcomer: &Newcomer) -> Result<(), String> {
        let (admissions, group) = (&self.status.admissions, self.id.group());
        admissions.check_approval(
            &admissions.network(&self.network.genesis, group),
            group,
            newcomer,
        )
    }

    fn progress_of(&self, newcomer: &Newcomer) -> String {
        let (genesis, admissions, symbol) =
            (&self.network.genesis, &self.status.admissions, &newcomer.asset.symbol);
        if admissions.joined.contains(newcomer) {
            format!("{symbol} has joined as group {}.", newcomer.group)
        } else if admissions.has_given_up(self.id.group(), newcomer.group) {
            format!(
                "The founders are split over group {}. Propose {symbol} anew once all are in reach.",
                newcomer.group
            )
        } else if admissions.approved.contains(newcomer) {
            let (backers, needed) = (admissions.backers(newcomer), Panel::full(genesis).quorum());
            format!(
                "{symbol} joins once {needed} founding groups have approved it. So far: {}.",
                symbols(genesis, backers)
            )
        } else if let Err(why) = self.check_approval(newcomer) {
            format!("{symbol} cannot be approved: {why}.")
        } else {
            let count = self.supporters(&Measure::Admit(newcomer.clone().into())).len();
            format!("{symbol} has {count} of the {QUORUM} motions that your group needs.")
        }
    }

    fn list_newcomers(&self) -> String {
        let admissions = &self.status.admissions;
        let known = admissions.joined.iter().chain(&admissions.approved);
        let lines =
            Vec::from_iter(known.map(|it| self.progress_of(it)).chain(self.describe_motions()));
        if lines.is_empty() {
            "No asset has joined, and none waits.".to_owned()
        } else {
            files::plain_text(&lines)
        }
    }
}
