//! Assembles a genesis file. The same inputs give the same hash, whoever runs it.

use crate::balances::{self, DecimalMark};
use crate::descriptor::Descriptor;
use crate::files::Readers;
use crate::spec::Spec;
use crate::{check, files};
use anyhow::{Context, Result};
use harbourline_types::{Genesis, GenesisFile, OPENING_FILE, OpeningFile, codec};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Every peer's member.json, in any order
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
    /// The network's assets and markets, as TOML
    #[arg(long, value_name = "FILE")]
    spec: PathBuf,
    /// Opening balances, as CSV with the columns account, asset and amount
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// How to read amounts such as 1,250 or 1.250
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
    /// Where to put genesis.json, opening.bin, and under custodians/ each asset's own opening.bin
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

pub fn run(args: Args) -> Result<String> {
    let descriptors = args.descriptors.iter().map(|path| Descriptor::load(path));
    let descriptors = descriptors.collect::<Result<Vec<_>>>()?;
    let spec: Spec = files::parse(&args.spec, |text| Ok(toml::from_str(text)?))?;
    let unfunded = spec.unfunded(&descriptors)?;
    check::ensure_unsplittable(&unfunded)?;
    let read = |text: &str| balances::read(text, &unfunded, args.decimal_mark);
    let opening = files::parse(&args.balances, read)?;

    let (parts, hash) = match unfunded.guards_accounts() {
        true => opening.split(unfunded.assets.len()),
        false => (Vec::new(), opening.digest()),
    };
    let mut file = GenesisFile { opening: hash, ..(*unfunded).clone() };
    for (group, asset) in unfunded.groups().zip(&mut file.assets) {
        asset.supply = opening.supply(group).with_context(|| {
            let largest = asset.scale().format(u64::MAX);
            format!("the {} balances sum to more than the largest supply, {largest}", asset.symbol)
        })?;
    }
    let genesis = Genesis::new(file)?;
    let mut outputs = vec![
        (args.out.join(OPENING_FILE), codec::encode(&opening), Readers::Owner),
        (args.out.join("genesis.json"), genesis.to_json().into_bytes(), Readers::Anyone),
    ];
    for (part, asset) in parts.iter().zip(&genesis.assets) {
        let symbol = asset.symbol.replace(|letter: char| !letter.is_alphanumeric(), "_");
        let folder = args.out.join("custodians").join(format!("{}-{symbol}", part.asset));
        outputs.push((folder.join(OPENING_FILE), part.to_bytes(), Readers::Owner));
    }
    outputs.iter().try_for_each(|(path, contents, _)| files::ensure_free(path, contents))?;
    outputs
        .iter()
        .try_for_each(|(path, contents, readers)| files::create(path, contents, *readers))?;
    Ok(check::describe(&genesis, Some(&OpeningFile::Whole(opening))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture::trader_key;
    use std::fs;

    fn found(groups: u64, host: &str) -> Result<String> {
        let folder = tempfile::tempdir()?;
        let write = |name: &str, text: String| {
            fs::write(folder.path().join(name), text).unwrap();
            folder.path().join(name)
        };
        let descriptor = |peer: u64| {
            let (firm, asset) = (format!("firm {peer}"), format!("A{}", peer / 4));
            let (address, key) = (format!("{host}:{}", 7000 + peer), trader_key(peer).public());
            let text = serde_json::to_string(&Descriptor { firm, asset, address, key }).unwrap();
            write(&format!("{peer}.json"), text)
        };
        let assets = (0..groups).map(|it| format!("[[asset]]\nsymbol = 'A{it}'\ndecimals = 0\n"));
        run(Args {
            descriptors: (0..4 * groups).map(descriptor).collect(),
            spec: write("spec", format!("name = 'small'\n{}", String::from_iter(assets))),
            balances: write(
                "balances",
                format!("account,asset,amount\n{},A0,1", trader_key(99).public()),
            ),
            decimal_mark: None,
            out: folder.path().into(),
        })
    }

    #[test]
    fn no_network_is_founded_in_which_one_group_can_split_a_fill() {
        for groups in 1..=9 {
            match found(groups, "peers.example") {
                Err(why) => assert!(
                    [1, 3].contains(&groups) && why.to_string().contains("Add a witness"),
                    "{why}"
                ),
                Ok(_) => assert!(![1, 3].contains(&groups), "{groups} groups were founded"),
            }
        }
        assert!(found(3, "127.0.0.1").unwrap().contains("could split a fill"));
    }
}
