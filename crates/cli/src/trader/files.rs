//! The commands that write and check certificates and statements.

use super::options::{Assets, Online, Signer, time};
use super::report::Report;
use super::show;
use super::signers::{self, Grounds};
use anyhow::{Context, Result, ensure};
use clap::Args;
use harbourline_client::proof::SavedProof;
use harbourline_client::{Answer, SavedCertificate, ServedFill, statement};
use harbourline_replica::{Accusation, Evidence};
use harbourline_types::{Genesis, Millis, RecordRef};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::NamedTempFile;

/// A file that appears whole or not at all, and never over another. It is made before anything is
/// sent, so that a bad path is found while that is still harmless.
pub struct NewFile {
    path: PathBuf,
    draft: NamedTempFile,
}

impl NewFile {
    fn create(path: &Path) -> Result<NewFile> {
        ensure!(path.symlink_metadata().is_err(), "{} already exists", path.display());
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let draft = NamedTempFile::new_in(directory.unwrap_or(Path::new(".")));
        let draft = draft.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(NewFile { path: path.to_owned(), draft })
    }

    pub fn write(self, text: &str) -> Result<()> {
        self.finish(|draft| draft.write_all(text.as_bytes()))
    }

    fn finish(
        mut self,
        write: impl FnOnce(&mut NamedTempFile) -> std::io::Result<()>,
    ) -> Result<()> {
        let written = write(&mut self.draft).and_then(|()| self.draft.as_file().sync_all());
        let kept = written.and_then(|()| Ok(self.draft.persist_noclobber(&self.path)?));
        kept.map(drop).with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[derive(Args)]
pub struct Save {
    /// Save the certificate in this new file, for `harbourline verify`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

impl Save {
    pub fn prepare(&self) -> Result<Option<NewFile>> {
        self.save.as_deref().map(NewFile::create).transpose()
    }

    pub fn write(file: Option<NewFile>, genesis: &Genesis, answer: &Answer) -> Result<()> {
        let Some(file) = file else { return Ok(()) };
        let saved = file.write(&SavedCertificate::of(genesis, answer).to_json());
        saved.with_context(|| {
            format!("{} was answered, but its certificate was not saved", answer.id)
        })
    }
}

#[derive(Args)]
pub struct Certificate {
    /// Where the fill is in history, as `harbourline trades` shows under `record`
    record: RecordRef,
    #[command(flatten)]
    save: Save,
    #[command(flatten)]
    online: Online,
}

impl Certificate {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), file) = (self.online.connect()?, self.save.prepare()?);
        let fill = client.fill(self.record).await?;
        let fill =
            fill.with_context(|| format!("no fill's certificate is kept for {}", self.record))?;
        let saved = SavedCertificate::of_fills(&genesis, &[fill]);
        let report = show::proved(&genesis, &saved.verify(&genesis)?, Vec::new());
        file.map(|file| file.write(&saved.to_json())).transpose()?;
        self.online.print(report)
    }
}

#[derive(Args)]
pub struct Statement {
    /// The new CSV file
    file: PathBuf,
    /// Start at this date or time, such as 2027-01-31T09:30. It is in UTC unless it has an offset [default: the beginning]
    #[arg(long, value_name = "TIME", value_parser = time)]
    since: Option<Millis>,
    #[command(flatten)]
    assets: Assets,
    #[command(flatten)]
    signer: Signer,
    #[command(flatten)]
    online: Online,
}

impl Statement {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), file) = (self.online.connect()?, NewFile::create(&self.file)?);
        let (account, assets) = (self.signer.account()?, self.assets.groups(&genesis)?);
        let statement = client.statement(account, &assets, self.since.unwrap_or(0)).await?;
        file.finish(|draft| statement.write_csv(&genesis, draft))?;
        for part in statement.assets.iter().filter(|part| part.is_pruned) {
            let (symbol, omitted) = (&genesis.assets[part.asset.index()].symbol, part.omitted());
            anstream::eprintln!(
                "warning: {symbol}'s custodians no longer keep the account's first {omitted} changes"
            );
        }
        self.online.print(show::statement(&genesis, &statement))
    }
}

#[derive(Args)]
pub struct Verify {
    /// A certificate that --save wrote, or a statement. The name of one that a spreadsheet saved must end in .csv
    file: PathBuf,
    /// Go by the roster file alone. A file whose signers have been replaced then cannot be checked
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    online: Online,
}

impl Verify {
    pub async fn run(self) -> Result<()> {
        let (genesis, name) = (self.online.offline.genesis()?, self.file.display());
        let bytes = std::fs::read(&self.file).with_context(|| format!("cannot read {name}"))?;
        let check = async {
            if let Ok(accusation) = serde_json::from_slice(&bytes) {
                return check_accusation(&genesis, &accusation);
            }
            let (report, grounds) = self.read(&genesis, &bytes)?;
            let signers = signers::check(&grounds, &self.online, self.offline).await?;
            anyhow::Ok(report.with("signers", signers))
        };
        self.online.print(check.await.with_context(|| format!("{name} does not verify"))?)
    }

    /// What the file proves if its signers were members, and what they signed.
    fn read(&self, genesis: &Arc<Genesis>, bytes: &[u8]) -> Result<(Report, Grounds)> {
        let is_csv = self.file.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("csv"));
        if is_csv || statement::starts_as_written(bytes) {
            let statement = statement::verify(genesis, bytes)?;
            return Ok((show::statement(genesis, &statement), statement.headers().into()));
        }
        let text = str::from_utf8(bytes)?;
        if let Ok(proof) = SavedProof::from_json(text) {
            return Ok((
                super::prove::finding(genesis, &proof.verify(genesis)?),
                proof.headers().into(),
            ));
        }
        let certificate = |proved, headers, unchecked| {
            (show::proved(genesis, &proved, unchecked), Grounds { headers, proved: Some(proved) })
        };
        if let Ok(served) = ServedFill::from_json(text) {
            let unchecked = vec!["the file's other fields, which only a broker vouches for"];
            return Ok(certificate(served.verify(genesis)?, served.headers(), unchecked));
        }
        let saved = SavedCertificate::from_json(text)?;
        Ok(certificate(saved.verify(genesis)?, saved.headers(), Vec::new()))
    }
}

fn check_accusation(genesis: &Arc<Genesis>, accusation: &Accusation) -> Result<Report> {
    let member = accusation.culprit(&mut harbourline_types::Verifier::new(genesis.clone()))?;
    let head = &accusation.evidence.block().head;
    let seat = format!("{}/{}", genesis.assets[head.group.index()].symbol, head.author);
    let (firm, key, epoch, round) = (member.firm, member.key, head.epoch, head.round);
    let offence = match accusation.evidence {
        Evidence::Equivocation(_) => "signed two blocks",
        Evidence::InvalidInputs(_) => "signed a block with an invalid input",
    };
    Ok(Report::new(
        format!(
            "verified: {seat} ({firm}, key {key}) {offence} for round {round} of epoch {epoch}"
        ),
        serde_json::json!({
            "seat": seat, "firm": firm, "key": key, "offence": offence, "epoch": epoch, "round": round,
        }),
    ))
}
