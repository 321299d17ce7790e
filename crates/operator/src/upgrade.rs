//! `harbourline member upgrade`: stages the next program, and the time to switch to it (V1).

use crate::approve::{GAP, TIMEOUT};
use anyhow::{Context, Result, anyhow, ensure};
use harbourline_node::{Config, admin, format_of_program};
use harbourline_store::{Room, Upgrade, format_of};
use harbourline_types::{AT_ONCE, Millis, Rules, SEATS};
use jiff::Timestamp;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    /// The next format's harbourline or harbourline-node; it is copied into the data directory
    #[arg(long, value_name = "FILE", required_unless_present = "withdraw")]
    program: Option<PathBuf>,
    /// When to switch, such as 2030-01-31T02:00:00Z; three members must name the same time
    #[arg(long, value_name = "TIME", required_unless_present = "withdraw")]
    at: Option<Timestamp>,
    /// Take back what this member has staged
    #[arg(long, conflicts_with_all = ["program", "at"])]
    withdraw: bool,
    /// Your own peer's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> Result<String> {
    let (data, program) = (Config::load(&args.config)?.data_dir, args.program.clone());
    // The peer may have switched before, or at any step meanwhile.
    stage(args, data.clone()).map_err(|error| {
        match program.and_then(|it| format_of_program(&it).ok()) {
            Some(its) if Upgrade::to(&data, its).is_signed() && format_of(&data) <= Some(its) => {
                anyhow!("the group has already upgraded to format {its}")
            }
            _ => error,
        }
    })
}

fn stage(args: Args, data: PathBuf) -> Result<String> {
    let found = format_of(&data);
    let found = found.with_context(|| format!("no peer has run on {}", data.display()))?;
    let upgrade = Upgrade::after(&data, found);
    let next = upgrade.format();
    ensure!(
        found >= Rules::PREVIOUS,
        "this peer is of format {found}, which cannot switch to this release while it runs; stop all \
         peers and start them with the new program"
    );
    ensure!(!upgrade.is_signed(), "the group has already upgraded to format {next}");
    let owner = |path: &Path| path.metadata().map(|it| it.uid()).ok();
    ensure!(
        owner(&data) == owner("/proc/self".as_ref()),
        "run this as the user who owns {}, or the peer could not read what is staged",
        data.display()
    );
    let (Some(program), Some(at)) = (args.program, args.at) else {
        upgrade.withdraw()?;
        return await_withdrawal(&data, &upgrade).map(|()| "Nothing is staged.".into());
    };
    let size = program.metadata().with_context(|| program.display().to_string())?.len();
    let [room, _] = Room::at(&data)?;
    ensure!(
        room.may_hold(size.saturating_mul(2)),
        "the copy would take over half of the space that is left in {}; free some first",
        data.display()
    );
    let time = Millis::try_from(at.as_millisecond()).ok().filter(|time| *time != AT_ONCE);
    let time = time.context("the time must be after 1970")?;
    upgrade.stage(&program, time, |copy| {
        let its = format_of_program(copy).with_context(|| program.display().to_string())?;
        ensure!(
            its == next,
            "{} is of format {its}, and this peer's format {found} can upgrade only to {next} \
             while it runs",
            program.display()
        );
        Ok(())
    })?;
    let when = if at <= Timestamp::now() { ", which has passed" } else { "" };
    Ok(format!(
        "Staged format {next} for {at}{when}.\nThe group switches once three members have staged \
         that time. `harbourline status` shows who has."
    ))
}

/// The group goes by the last word that it has ordered, whatever the member's disk says.
fn await_withdrawal(data: &Path, upgrade: &Upgrade) -> Result<()> {
    let is_heard = || {
        let peer = admin::status_as_json(data).ok()?["peer"].take();
        let seat = peer["peer"].as_u64()? as usize % SEATS;
        Some(peer["working"] == true && peer["upgrade"]["staged"][seat].is_null())
    };
    let deadline = Instant::now() + TIMEOUT;
    while is_heard() != Some(true) {
        ensure!(
            Instant::now() < deadline,
            "the withdrawal is saved, but your staging counts until the group has heard of it. \
             Have this peer and its group running before the staged time, and run this again"
        );
        std::thread::sleep(GAP);
    }
    ensure!(!upgrade.is_signed(), "too late: the group has upgraded");
    Ok(())
}
