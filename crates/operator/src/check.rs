//! Shows what a genesis file says, and what in it is unwise.

use crate::{descriptor::host, files};
use anyhow::{Result, bail, ensure};
use harbourline_node::{load_genesis, load_opening};
use harbourline_types::{
    Asset, Digest, Genesis, Member, OPENING_FILE, Opening, OpeningFile, Panel, Timings,
};
use serde_json::json;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The genesis file; opening.bin is checked too if it lies beside it
    genesis: PathBuf,
    /// Fail unless the network has this hash
    #[arg(long, value_name = "HASH")]
    expect: Option<Digest>,
}

pub fn run(Args { genesis: path, expect }: Args) -> Result<String> {
    let genesis = load_genesis(&path)?;
    let (found, expected) = (*genesis.id(), expect.unwrap_or(*genesis.id()));
    ensure!(found == expected, "the network's hash is {found}, not {expected}");
    let present = path.with_file_name(OPENING_FILE).exists();
    let opening = present.then(|| load_opening(&path, &genesis)).transpose()?;
    Ok(describe(&genesis, opening.as_ref()))
}

/// The network in people's units, then any warnings, and last its hash.
pub fn describe(genesis: &Genesis, opening: Option<&OpeningFile>) -> String {
    let mut lines = vec![format!("network {}", genesis.name)];
    for asset in &genesis.assets {
        lines.push(format!(
            "asset {}: supply {}",
            asset.symbol,
            asset.scale().format(asset.supply)
        ));
        for (seat, Member { firm, key, address }) in asset.members.iter().enumerate() {
            lines.push(format!("  {}/{seat}  {key}  {address}  {firm}", asset.symbol));
        }
    }
    for market in &genesis.markets {
        let scales = genesis.scales(market.pair());
        let (name, size, price) = (&market.name, scales.size.format(1), scales.price.format(1));
        lines.push(format!("market {name}: size step {size}, price step {price}"));
    }
    lines.push(partitions(genesis));
    lines.extend(unusual_timings(genesis));
    lines.push(match opening {
        Some(OpeningFile::Whole(all) | OpeningFile::Divisible(all)) => {
            format!("accounts with opening balances: {}", all.accounts.len())
        }
        Some(OpeningFile::Part(part)) => {
            let symbol = &genesis[part.asset].symbol;
            format!("accounts with opening balances in {symbol}: {}", part.opening.accounts.len())
        }
        None => format!("{OPENING_FILE} is not here, so the balances were not checked"),
    });
    lines.extend(warnings(genesis, opening).iter().map(|warning| format!("warning: {warning}")));
    lines.push(format!("hash {}", genesis.id()));
    files::plain_text(&lines)
}

/// What the panel allows for in a network of this size (P1).
fn partitions(genesis: &Genesis) -> String {
    let panel = Panel::full(genesis);
    let (quorum, all) = (panel.quorum(), panel.groups.len());
    format!("partitions: a side ends its fills if it has {quorum} of the {all} groups")
}

const WITNESS: &str = "A witness is an asset with no balances and no market, with four peers of its \
                       own. It cannot be added later";

/// Two quorums of one or three founding groups share a single group, which can tell each another outcome (P1).
pub fn splitting(genesis: &Genesis) -> Option<&'static str> {
    let panel = Panel::full(genesis);
    (2 * panel.quorum() - panel.groups.len() < 2).then_some(
        "one founding group with two faulty members could split a fill between two sound groups, \
         so that one side pays for nothing",
    )
}

/// Refuses to found such a network, unless it is one for trying things out.
pub fn ensure_unsplittable(genesis: &Genesis) -> Result<()> {
    let is_local = |member: &Member| {
        let is_loopback = |host: &str| host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        host(&member.address).is_some_and(|host| host == "localhost" || is_loopback(&host))
    };
    let mut members = genesis.assets.iter().flat_map(|asset| &asset.members);
    match splitting(genesis).filter(|_| !genesis.test_network && !members.all(is_local)) {
        Some(why) => bail!("{why}. Add a witness to the spec. {WITNESS}"),
        None => Ok(()),
    }
}

fn panel_lacks(genesis: &Genesis) -> Option<String> {
    let locks = "while one of the two groups is cut off, the other's funds in open fills stay locked; \
                 add two witnesses";
    let lack = match splitting(genesis) {
        Some(why) => format!("{why}; add a witness"),
        None => (genesis.assets.len() == 2).then_some(locks)?.to_owned(),
    };
    Some(format!("{lack}. {WITNESS}"))
}

fn unusual_timings(genesis: &Genesis) -> Vec<String> {
    let handover_gap_ms = Some(harbourline_types::USUAL_HANDOVER_GAP);
    let usual = Timings { handover_gap_ms, ..Timings::default() };
    let [ours, usual] = [&genesis.timings, &usual].map(|timings| json!(timings));
    let differing = ours.as_object().into_iter().flatten().filter(|(name, ms)| usual[name] != **ms);
    differing.map(|(name, ms)| format!("timer {name}: {ms}, in place of {}", usual[name])).collect()
}

fn warnings(genesis: &Genesis, opening: Option<&OpeningFile>) -> Vec<String> {
    let mut warnings = Vec::new();
    if genesis.handover_gap() == 0 {
        let why =
            "with no gap between handovers, retired keys can deceive a client that is cut off";
        warnings.push(why.to_owned());
    }
    if genesis.test_network {
        warnings.push("this is a test network, whose peers can be told to lie".to_owned());
    }
    for (group, Asset { symbol, members, supply, reserve, .. }) in
        genesis.groups().zip(&genesis.assets)
    {
        warnings.extend(shared_seats(symbol, members));
        let funded = |reserve, opening: &Opening| opening.grants(group).any(|g| *g.0 == reserve);
        let is_traded =
            genesis.markets.iter().any(|market| [market.base, market.quote].contains(&group));
        if *supply == 0 && is_traded {
            warnings.push(format!("{symbol} has no supply, and can never get any"));
        } else if reserve
            .zip(opening.and_then(|file| file.balances(group)))
            .is_some_and(|(reserve, opening)| !funded(reserve, opening))
        {
            warnings.push(format!("{symbol}'s reserve opens empty, so it can pay no deposits"));
        }
    }
    warnings.extend(panel_lacks(genesis));
    let members = genesis.assets.iter().flat_map(|asset| &asset.members);
    let twice = repeated(members.map(|member| member.address.to_lowercase()));
    warnings.extend(twice.iter().map(|address| format!("two peers have the address {address}")));
    warnings
}

/// A group survives one faulty member, so it must not have two that can fail together.
pub fn shared_seats(symbol: &str, members: &[Member]) -> Vec<String> {
    let spelling =
        |firm: &str| firm.split_whitespace().collect::<Vec<_>>().join(" ").to_lowercase();
    let firms = repeated(members.iter().map(|member| spelling(&member.firm)));
    let hosts = repeated(members.iter().filter_map(|member| host(&member.address)));
    let shared =
        firms.iter().map(|name| ("firm", name)).chain(hosts.iter().map(|name| ("host", name)));
    let warning = |(kind, name)| {
        format!(
            "the {kind} {name:?} has two or more {symbol} seats; a group survives only one fault"
        )
    };
    shared.map(warning).collect()
}

fn repeated(names: impl Iterator<Item = String>) -> BTreeSet<String> {
    let mut seen = BTreeSet::new();
    names.filter(|name| !seen.insert(name.clone())).collect()
}
