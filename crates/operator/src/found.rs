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
