//! Finds the programs of other formats, and hands this process over to one (V5).

use crate::{Args, logging};
use anyhow::{Context, Result, anyhow, ensure};
use harbourline_types::Rules;
use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Its program also reads the disks of all formats before it.
pub const FIRST_TO_EXPORT: Rules = Rules(4);
/// The releases up to this one export only for the next, so their programs are built with a patch.
const LAST_PATCHED: Rules = Rules(6);

/// What `program` says to `--version`. Running it also shows that this machine can.
fn version_of(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").stdin(Stdio::null()).output();
    Ok(String::from_utf8_lossy(&output.context("it cannot be run")?.stdout).trim().to_owned())
}

fn format_in(version: &str) -> Option<Rules> {
    let (before, number) = version.strip_suffix(')')?.rsplit_once(' ')?;
    let is_named = before.ends_with(", format") || before.ends_with(", rules");
    number.parse().ok().filter(|_| is_named).map(Rules)
}

pub fn format_of_program(program: &Path) -> Result<Rules> {
    format_in(&version_of(program)?).context("it is not a Harbourline program")
}

/// The program, in this one's own folder, that exports a directory of `format` for it.
pub fn exporter_of(format: Rules) -> Result<PathBuf> {
    let (own, format) = (own_file()?, format.max(FIRST_TO_EXPORT));
    let program = own.with_file_name(format!("harbourline-format-{format}"));
    let is_right = |version: String| {
        format_in(&version) == Some(format)
            && (format > LAST_PATCHED || version.contains("+export"))
    };
    ensure!(
        version_of(&program).is_ok_and(is_right),
        "upgrading from that takes this release's {}, which {}. Copy it from the release archive, or \
         build it in a clone of the source with `scripts/build-previous {format}`, and try again. \
         Nothing has been changed",
        program.display(),
        if program.exists() { "is another program or cannot be run" } else { "is missing" },
    );
    Ok(program)
}

pub fn own_file() -> Result<PathBuf> {
    std::env::current_exe().context("finding this program's own file")
}

/// Replaces this process with a node of `program`.
pub fn run(program: &Path, args: &Args) -> Result<Infallible> {
    let mut command = Command::new(program);
    command.args(["node", "--config"]).arg(&args.config);
    command.args(args.allow_faults.then_some("--allow-faults"));
    command.args(args.die_with_parent.then_some("--die-with-parent"));
    for fault in &args.fault {
        command.arg("--fault").arg(serde_json::to_string(fault)?);
    }
    if let Some(later) = &args.upgrade_to {
        command.arg("--upgrade-to").arg(later);
    }
    tracing::info!(program = %program.display(), "handing over to another program");
    logging::say_last("");
    Err(anyhow!(command.exec()).context(format!("running {}", program.display())))
}
