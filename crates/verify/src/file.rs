//! Any file that a trader keeps: which kind it is, what it proves, and what that rests on.

use crate::proof::{Finding, SavedProof};
use crate::saved::{evidence, know_groups, to_text};
use crate::statement::{self, Statement, export};
use crate::{Export, Grounds, Proved, Proven, SavedCertificate, SavedError, ServedFill, charters};
use harbourline_types::{Charter, Extract, Genesis, GroupId, Newcomer, Verifier};
use serde::de::{DeserializeOwned, IgnoredAny};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;

/// The kinds of file that can be verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Certificate,
    Proof,
    ServedFill,
    /// A member's signed lie, which `harbourline-replica` checks.
    Accusation,
    Statement,
    Export,
}

/// The fields that each kind of JSON file is known by.
const FIELDS: [(Form, &[&str]); 4] = [
    (Form::Certificate, &["network", "records", "fills"]),
    (Form::Proof, &["network", "records", "proof", "order", "claimant", "public"]),
    (Form::ServedFill, &["at", "evidence", "fill", "trades"]),
    (Form::Accusation, &["evidence", "lineage", "inputs"]),
];

impl std::fmt::Display for Form {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Form::Certificate => "a certificate file",
            Form::Proof => "a proof file",
            Form::ServedFill => "a fill from /v1/fills",
            Form::Accusation => "a file of evidence against a member",
            Form::Statement => "a statement",
            Form::Export => "an export of balances",
        })
    }
}

impl Form {
    /// The kind that `bytes` come closest to, so that any fault is reported in its terms.
    pub fn of(bytes: &[u8]) -> Result<(Form, &str), SavedError> {
        let text = str::from_utf8(bytes).map_err(|_| SavedError::NotText)?;
        // Below its header a statement has traders' own text, which may look like anything.
        if statement::has_header(bytes) {
            return Ok((Form::Statement, text));
        }
        if export::has_header(bytes) {
            return Ok((Form::Export, text));
        }
        if text.contains('\0') {
            return Err(SavedError::NotText);
        }
        if without_mark(text).trim().is_empty() {
            return Err(SavedError::Malformed("it is empty".to_owned()));
        }
        if !without_mark(text).lines().any(|line| line.trim_start().starts_with('{')) {
            return Ok((Form::Statement, text));
        }
        let fields: BTreeMap<String, IgnoredAny> =
            serde_json::from_str(without_mark(text)).map_err(SavedError::NotJson)?;
        let shared = |known: &[&str]| known.iter().filter(|it| fields.contains_key(**it)).count();
        let closest = FIELDS.iter().rev().max_by_key(|(_, known)| shared(known));
        Ok((closest.map_or(Form::Certificate, |(form, _)| *form), text))
    }

    /// Reads a JSON file of this kind.
    pub fn parse<T: DeserializeOwned>(self, text: &str) -> Result<T, SavedError> {
        serde_json::from_str(without_mark(text)).map_err(|error| SavedError::Fields(self, error))
    }
}

fn without_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// What a file proves, if its signers were members.
pub enum Contents {
    Certificate(SavedCertificate, Box<Proved>),
    Proof(SavedProof, Box<Finding>),
    Statement(Statement),
    Export(Export),
}

/// A file whose signatures hold, and whose records belong together.
pub struct CheckedFile {
    pub contents: Contents,
    pub grounds: Grounds,
    /// Those that only the file itself has told of.
    pub newcomers: Vec<Newcomer>,
}

impl CheckedFile {
    /// Checks `text` as [`Form::of`] gave it. `genesis` learns of the newcomers in it, so give it a copy.
    pub fn read(genesis: &Arc<Genesis>, form: Form, text: &str) -> Result<CheckedFile, SavedError> {
        match form {
            Form::Certificate | Form::Accusation => {
                CheckedFile::certificate(genesis, SavedCertificate::from_json(text)?)
            }
            Form::Proof => CheckedFile::proof(genesis, SavedProof::from_json(text)?),
            Form::ServedFill => {
                let saved = form.parse::<ServedFill>(text)?.certificate(genesis)?;
                CheckedFile::certificate(genesis, saved)
            }
            Form::Export => {
                let charters = charters::learn(genesis, &export::voucher_texts(text.as_bytes()));
                let (export, vouchers) =
                    export::verify(genesis, text.as_bytes()).or_else(|error| {
                        know_groups(genesis, &export::extracts(text.as_bytes()))
                            .and(Err(error.into()))
                    })?;
                let mut file = CheckedFile::export(export);
                file.grounds.vouchers = vouchers;
                Ok(file.with_charters(charters))
            }
            Form::Statement => {
                let charters = charters::learn(genesis, &statement::voucher_texts(text.as_bytes()));
                let (statement, vouchers) = statement::verify_vouched(genesis, text.as_bytes())
                    .or_else(|error| {
                        know_groups(genesis, &statement::extracts(text.as_bytes()))
                            .and(Err(error.into()))
                    })?;
                let mut file = CheckedFile::statement(statement);
                file.grounds.vouchers = vouchers;
                Ok(file.with_charters(charters))
            }
        }
    }

    pub fn certificate(
        genesis: &Arc<Genesis>,
        mut saved: SavedCertificate,
    ) -> Result<CheckedFile, SavedError> {
        let charters = charters::learn(genesis, &saved.vouchers);
        let proved = saved.verify(genesis)?;
        let grounds = grounds(genesis, saved.headers(), std::mem::take(&mut saved.vouchers))?;
        Ok(CheckedFile {
            contents: Contents::Certificate(saved, proved.into()),
            grounds,
            newcomers: Vec::new(),
        }
        .with_charters(charters))
    }

    pub fn proof(genesis: &Arc<Genesis>, mut saved: SavedProof) -> Result<CheckedFile, SavedError> {
        let charters = charters::learn(genesis, &saved.vouchers);
        let finding = saved.verify(genesis)?;
        let grounds = grounds(genesis, saved.headers(), std::mem::take(&mut saved.vouchers))?;
        Ok(CheckedFile {
            contents: Contents::Proof(saved, finding.into()),
            grounds,
            newcomers: Vec::new(),
        }
        .with_charters(charters))
    }

    pub fn statement(statement: Statement) -> CheckedFile {
        let grounds = Grounds { headers: statement.headers(), vouchers: Vec::new() };
        CheckedFile { contents: Contents::Statement(statement), grounds, newcomers: Vec::new() }
    }

    pub fn export(export: Export) -> CheckedFile {
        let headers = export.evidence.iter().map(|it| it.extract().header.clone()).collect();
        let grounds = Grounds { headers, vouchers: Vec::new() };
        CheckedFile { contents: Contents::Export(export), grounds, newcomers: Vec::new() }
    }

    fn with_charters(mut self, charters: Vec<Charter>) -> CheckedFile {
        for Charter { newcomer, readings } in charters {
            self.grounds.headers.extend(readings.into_iter().map(|it| it.header));
            self.newcomers.push(newcomer);
        }
        self
    }

    fn extracts(&self) -> Vec<Extract> {
        let proven: Vec<_> = match &self.contents {
            Contents::Certificate(saved, _) => return saved.extracts(),
            Contents::Proof(saved, _) => return saved.extracts(),
            Contents::Statement(statement) => statement.proofs().collect(),
            Contents::Export(export) => export.evidence.iter().collect(),
        };
        proven.into_iter().map(|it| it.extract().clone()).collect()
    }

    /// The groups that it names, and that have joined since the founding.
    pub fn added_groups(&self, genesis: &Genesis) -> BTreeSet<GroupId> {
        if genesis.newcomers().next().is_none() {
            return BTreeSet::new();
        }
        let mut groups = charters::named(genesis, &self.extracts());
        groups.retain(|it| genesis.newcomer(*it).is_some());
        groups
    }

    /// All that it rests on for a reader who has only the genesis file. That includes the charters
    /// of its added groups, whose signers may need vouchers like any others.
    pub fn grounds_for_strangers(&self, genesis: &Genesis) -> Grounds {
        let (mut grounds, groups) = (self.grounds.clone(), self.added_groups(genesis));
        if groups.is_empty() && grounds.vouchers.is_empty() {
            return grounds;
        }
        let mut verifier = Verifier::new(genesis.as_founded().into());
        let vouchers = Vec::from_iter(grounds.vouchers.iter().map(|it| it.extract().clone()));
        let carried = Charter::among(&mut verifier, &vouchers);
        let lacks = |group: &GroupId| carried.iter().all(|it| it.newcomer.group != *group);
        let lacking = groups.into_iter().filter(lacks).filter_map(|it| genesis.charter(it));
        let added = Vec::from_iter(lacking.flat_map(|it| it.readings.clone()));
        let readings = carried.iter().flat_map(|it| &it.readings).chain(&added);
        grounds.headers.extend(readings.map(|it| it.header.clone()));
        let added = verifier.verify_each(added).into_iter().flatten();
        grounds.vouchers.extend(added.map(|it| Proven::new(it, genesis.id())));
        grounds
    }

    /// Writes it with the vouchers that it now has, and the charters that it needs.
    pub fn write(&self, genesis: &Genesis, mut out: impl Write) -> std::io::Result<()> {
        let proven = self.grounds_for_strangers(genesis).vouchers;
        let extracts = proven.iter().map(|voucher| voucher.extract());
        let vouchers = extracts.map(to_text).collect();
        let json = match &self.contents {
            Contents::Certificate(saved, _) => saved.clone().vouched(vouchers).to_json(),
            Contents::Proof(saved, _) => saved.clone().vouched(vouchers).to_json(),
            Contents::Export(it) => return export::write(genesis, (it, &proven), out),
            Contents::Statement(statement) => {
                return statement.write_vouched(genesis, &proven, out);
            }
        };
        out.write_all(json.as_bytes())
    }
}

fn grounds(
    genesis: &Arc<Genesis>,
    headers: Vec<Arc<harbourline_types::SignedHeader>>,
    vouchers: Vec<String>,
) -> Result<Grounds, SavedError> {
    let vouchers = evidence(&mut Verifier::new(genesis.clone()), &vouchers)?;
    Ok(Grounds { headers, vouchers: vouchers.extracts().to_vec() })
}
