//! The commands that write and check certificates and statements.

use super::options::{Assets, Online, time};
use super::report::Report;
use super::show;
use super::signers::{self, REACH_WITHIN, Vouch};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use harbourline_client::{
    Answer, CheckedFile, Client, Contents, Form, SavedCertificate, SavedError,
};
use harbourline_replica::{Accusation, Evidence};
use harbourline_types::{Genesis, Millis, RecordRef};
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
    pub fn create(path: &Path) -> Result<NewFile> {
        ensure!(path.symlink_metadata().is_err(), "{} already exists", path.display());
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let draft = NamedTempFile::new_in(directory.unwrap_or(Path::new(".")));
        let draft = draft.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(NewFile { path: path.to_owned(), draft })
    }

    /// Writes what a client has just fetched, with all that will let it verify offline.
    async fn keep(
        self,
        file: &mut CheckedFile,
        (online, client): (&Online, &Client),
    ) -> Result<()> {
        let local = (&online.offline, Some(client));
        match signers::check((client.genesis(), file), local, Vouch::Retired).await {
            Ok(_) => self.complete(file, client).await,
            Err(error) => self.warn(format_args!("{error:#}")),
        }
        self.write(client.genesis(), file)
    }

    async fn complete(&self, file: &mut CheckedFile, client: &Client) {
        match client.with_timeout(REACH_WITHIN).vouch_for(file).await {
            Ok(true) => {}
            Ok(false) => self.warn("no member that answers can vouch for some of its signers"),
            Err(error) => self.warn(error),
        }
    }

    fn warn(&self, why: impl std::fmt::Display) {
        let name = self.path.display();
        harbourline_console::eprintln!("warning: {name} may not verify offline: {why}");
    }

    fn write(mut self, genesis: &Genesis, file: &CheckedFile) -> Result<()> {
        let written = file.write(genesis, &mut self.draft);
        let written = written.and_then(|()| self.draft.as_file().sync_all());
        let kept = written.and_then(|()| Ok(self.draft.persist_noclobber(&self.path)?));
        kept.map(drop).with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// A genuine proof shows that a group broke its promise. The process then ends with this status.
#[derive(Debug)]
pub struct PromiseBroken;

impl PromiseBroken {
    /// 1 is any failure, and 2 a mistake on the command line.
    pub const STATUS: i32 = 3;
}

impl std::fmt::Display for PromiseBroken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the proof is genuine, and shows that a promise was broken")
    }
}

impl std::error::Error for PromiseBroken {}

/// Saves a file that has just been made, if that is wanted, and shows what it proves.
pub async fn conclude(
    mut made: CheckedFile,
    file: Option<NewFile>,
    (online, client): (&Online, &Client),
) -> Result<()> {
    if let Some(file) = file {
        file.keep(&mut made, (online, client)).await?;
    }
    online.print(report(client.genesis(), &made, Vec::new()))?;
    verdict(&made)
}

/// `unchecked` lists what a certificate's kind of file leaves open.
fn report(genesis: &Genesis, file: &CheckedFile, unchecked: Vec<&str>) -> Report {
    match &file.contents {
        Contents::Certificate(_, proved) => show::proved(genesis, proved, unchecked),
        Contents::Proof(_, finding) => super::prove::finding(genesis, finding),
        Contents::Statement(statement) => show::statement(genesis, statement),
        Contents::Export(export) => super::export::report(genesis, export),
    }
}

fn verdict(file: &CheckedFile) -> Result<()> {
    match &file.contents {
        Contents::Proof(_, finding) if !finding.holds => Err(PromiseBroken.into()),
        _ => Ok(()),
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

    pub async fn write(
        file: Option<NewFile>,
        to: (&Online, &Client),
        answer: &Answer,
    ) -> Result<()> {
        let (Some(file), genesis) = (file, to.1.genesis()) else { return Ok(()) };
        let saved = SavedCertificate::of(genesis, answer);
        let keep = async { file.keep(&mut CheckedFile::certificate(genesis, saved)?, to).await };
        keep.await.with_context(|| {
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
        let ((client, genesis), file) = (self.online.connect().await?, self.save.prepare()?);
        let fill = client.fill(self.record).await?;
        let fill =
            fill.with_context(|| format!("no fill's certificate is kept for {}", self.record))?;
        let saved = SavedCertificate::of_fills(&genesis, &[fill]);
        conclude(CheckedFile::certificate(&genesis, saved)?, file, (&self.online, &client)).await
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
    online: Online,
}

impl Statement {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), file) =
            (self.online.connect().await?, NewFile::create(&self.file)?);
        let account = self.online.signer.account()?;
        let assets = self.assets.readable(&client, account).await?;
        let statement = client.statement(account, &assets, self.since.unwrap_or(0)).await?;
        for part in statement.assets.iter().filter(|part| part.is_pruned) {
            let (symbol, omitted) = (&genesis[part.asset].symbol, part.omitted());
            let why = match part.is_away {
                true => format!("only a custodian of {symbol} that is away may keep"),
                false => format!("{symbol}'s custodians no longer keep"),
            };
            harbourline_console::eprintln!("warning: {why} the account's first {omitted} changes");
        }
        conclude(CheckedFile::statement(statement), Some(file), (&self.online, &client)).await
    }
}

#[derive(Args)]
pub struct Verify {
    /// A certificate or proof that --save wrote, a statement, or an export
    file: PathBuf,
    /// Ask nobody. If the file's signers have been replaced, it must have been saved or verified
    /// here before, or been renewed since
    #[arg(long)]
    offline: bool,
    /// Renew the file: write a copy with the present members' word for it, which anyone can check offline
    #[arg(long, value_name = "FILE", conflicts_with = "offline")]
    save: Option<PathBuf>,
    #[command(flatten)]
    online: Online,
}

impl Verify {
    pub async fn run(self) -> Result<()> {
        let name = self.file.display();
        let bytes = std::fs::read(&self.file).with_context(|| format!("cannot read {name}"))?;
        let copy = self.save.as_deref().map(NewFile::create).transpose()?;
        let (client, genesis) = match self.offline {
            true => (None, self.online.offline.genesis()?),
            false => {
                self.online.connect().await.map(|(client, genesis)| (Some(client), genesis))?
            }
        };
        // What only the file says of newcomers must not reach the client, or its roster file.
        let (known, mut genesis) = (&genesis, Arc::new(Genesis::clone(&genesis)));
        let mut checked = self.check((&genesis, client.clone()), &bytes).await;
        if let (Err(error), Some(client)) = (&checked, &client)
            && let Some(&SavedError::NoCharter(group)) = error.downcast_ref()
            && client.learn_assets().await.is_ok()
        {
            genesis = Arc::new(Genesis::clone(known));
            checked = match genesis.asset(group) {
                Some(_) => self.check((&genesis, Some(client.clone())), &bytes).await,
                None => {
                    Err(anyhow!("it rests on the asset number {group}, which has never joined"))
                }
            };
        }
        let (report, mut file) = checked.with_context(|| format!("{name} does not verify"))?;
        if let Some((copy, client)) = copy.zip(client) {
            let file = file.as_mut().context("evidence against a member needs no renewal")?;
            copy.complete(file, &client).await;
            copy.write(&genesis, file)?;
        }
        self.online.print(report)?;
        file.as_ref().map_or(Ok(()), verdict)
    }

    async fn check(
        &self,
        (genesis, client): (&Arc<Genesis>, Option<Client>),
        bytes: &[u8],
    ) -> Result<(Report, Option<CheckedFile>)> {
        let (form, text) = Form::of(bytes)?;
        if form == Form::Accusation {
            return Ok((check_accusation(genesis, &form.parse(text)?)?, None));
        }
        let mut file = CheckedFile::read(genesis, form, text)?;
        let vouch = if self.save.is_some() { Vouch::Afresh } else { Vouch::Retired };
        let signers =
            signers::check((genesis, &mut file), (&self.online.offline, client.as_ref()), vouch)
                .await?;
        if let (Some(client), Contents::Proof(_, finding)) = (&client, &file.contents)
            && let Some(at) = client.with_timeout(REACH_WITHIN).claim_left_out(finding).await
        {
            bail!("it leaves out a claim (record {at}); `harbourline prove claims` shows them all");
        }
        let unchecked = (form == Form::ServedFill)
            .then_some("the file's other fields, which only a broker vouches for");
        Ok((report(genesis, &file, Vec::from_iter(unchecked)).with("signers", signers), Some(file)))
    }
}

fn check_accusation(genesis: &Arc<Genesis>, accusation: &Accusation) -> Result<Report> {
    let head = &accusation.evidence.block().head;
    genesis.asset(head.group).ok_or(SavedError::NoCharter(head.group))?;
    let member = accusation.culprit(&mut harbourline_types::Verifier::new(genesis.clone()))?;
    let seat = format!("{}/{}", genesis[head.group].symbol, head.author);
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
