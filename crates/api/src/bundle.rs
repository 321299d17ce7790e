//! The evidence for one answer: the records that it shows, and those that they reference.

use crate::error::{Error, Result};
use crate::gateway::{Gateway, Read};
use crate::limits;
use base64::prelude::*;
use futures_util::{StreamExt, stream};
use harbourline_client::{Evidence, Fill, Proven};
use harbourline_types::{FillStage, Record, RecordRef, codec};
use serde_json::{Value, json};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// References go from a repeat to its first answer, to that answer's fills, and to their proofs.
const REFERENCE_DEPTH: usize = 3;
const FETCHES_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Bundle {
    records: BTreeMap<RecordRef, Arc<Proven>>,
    /// Whole commits, whose references are not followed.
    commits: Vec<Arc<Proven>>,
    /// Records whose references the caller is to fetch.
    alone: BTreeSet<RecordRef>,
    /// Leave out what the records reference.
    pub is_shallow: bool,
    /// Search for no share's certificate, since later messages wait behind this one.
    pub is_streamed: bool,
}

impl From<&Read> for Bundle {
    fn from(read: &Read) -> Bundle {
        let mut bundle = Bundle::default();
        bundle.add(read.at, &read.proven);
        bundle
    }
}

impl Bundle {
    pub fn of_commits(commits: Vec<Arc<Proven>>) -> Bundle {
        Bundle { commits, ..Bundle::default() }
    }

    pub fn add(&mut self, at: RecordRef, proven: &Arc<Proven>) {
        self.records.insert(at, proven.clone());
    }

    /// Adds the record `at` without what it references.
    pub fn add_alone(&mut self, at: RecordRef, proven: &Arc<Proven>) {
        self.add(at, proven);
        self.alone.insert(at);
    }

    /// Adds the record `at` and what it references, from `evidence`.
    pub fn add_from(&mut self, at: RecordRef, evidence: &Evidence) {
        if let Some(proven) = evidence.holder(at).filter(|_| !self.records.contains_key(&at)) {
            self.add(at, proven);
            let references = proven.get(at).map_or(&[][..], |record| evidence.needed_for(record));
            references.iter().for_each(|reference| self.add_from(*reference, evidence));
        }
    }

    pub fn evidence(&self) -> Evidence {
        let mut evidence = Evidence::default();
        self.records.values().for_each(|proven| evidence.add(proven.clone()));
        evidence
    }

    /// The record `at` and the extract that holds it.
    pub fn get(&self, at: RecordRef) -> Result<(&Record, &Arc<Proven>)> {
        let proven = self.records.get(&at).ok_or_else(Error::senseless)?;
        Ok((proven.get(at).ok_or_else(Error::senseless)?, proven))
    }

    /// Fetches the records at `places`, which must be ascending. It goes on past a failure.
    pub async fn fetch(&mut self, gateway: &Gateway, places: &[RecordRef]) -> Result<()> {
        let known = &self.citing(places);
        let by_commit = places.chunk_by(|a, b| (a.group, a.height) == (b.group, b.height));
        let fetches: Vec<_> = by_commit
            .map(|same| async move { (same, gateway.records(same, known).await) })
            .collect();
        let (mut fetches, mut result) =
            (stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE), Ok(()));
        while let Some((same, fetched)) = fetches.next().await {
            match fetched {
                Ok(proven) => same.iter().for_each(|at| self.add(*at, &proven)),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// The extracts of the fills whose proofs have any of `places`, which must be ascending.
    fn citing(&self, places: &[RecordRef]) -> Evidence {
        let mut evidence = Evidence::default();
        for (at, proven) in self.records.iter().filter(|_| !places.is_empty()) {
            if let Some(Record::Filled(filled)) = proven.get(*at)
                && filled.proof.iter().any(|cited| places.binary_search(cited).is_ok())
            {
                evidence.add(proven.clone());
            }
        }
        evidence
    }

    /// The absent records that `cite` gives for those here.
    fn absent<'a>(
        &'a self,
        cite: impl Fn(&RecordRef, &'a Record) -> &'a [RecordRef],
    ) -> Vec<RecordRef> {
        let records =
            self.records.iter().filter_map(|(at, proven)| Some(cite(at, proven.get(*at)?)));
        let wanted: BTreeSet<_> = records.flatten().collect();
        wanted.into_iter().filter(|at| !self.records.contains_key(at)).copied().collect()
    }

    fn to_fetch(&self) -> Vec<RecordRef> {
        self.absent(|at, record| self.references(at, record))
    }

    fn references<'a>(&self, at: &RecordRef, record: &'a Record) -> &'a [RecordRef] {
        if self.alone.contains(at) { &[] } else { record.references() }
    }

    /// Fetches all that the records reference.
    pub async fn complete(&mut self, gateway: &Gateway) -> Result<()> {
        for _ in 0..REFERENCE_DEPTH {
            let plain = self.absent(|at, record| match record {
                Record::Filled(filled) if filled.is_by_panel() => &[],
                _ => self.references(at, record),
            });
            let fetched = self.fetch(gateway, &plain).await;
            fetched.and(self.fetch_decisions(gateway).await)?;
        }
        Ok(())
    }

    /// Adds the proofs of the fills that a panel decided. The client takes most of each from its
    /// Decided, since the groups that wrote the rest may be cut off. It goes on past a failure.
    async fn fetch_decisions(&mut self, gateway: &Gateway) -> Result<()> {
        let is_due = |at: &RecordRef, record: &Record| {
            matches!(record, Record::Filled(filled) if filled.is_by_panel())
                && self.references(at, record).iter().any(|it| !self.records.contains_key(it))
        };
        let due =
            self.records.iter().filter(|(at, it)| it.get(**at).is_some_and(|it| is_due(at, it)));
        let fetch = |(at, proven): (RecordRef, Arc<Proven>)| async move {
            gateway.evidence(at, &proven).await.map(|evidence| (at, evidence))
        };
        let fetches: Vec<_> = due.map(|(at, proven)| fetch((*at, proven.clone()))).collect();
        let (mut fetches, mut result) =
            (stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE), Ok(()));
        while let Some(fetched) = fetches.next().await {
            result = result.and(fetched.map(|(at, evidence)| {
                let proof = evidence.get(at).map_or(&[][..], Record::references);
                proof.iter().for_each(|cited| self.add_from(*cited, &evidence));
            }));
        }
        result
    }

    /// Adds the records that make the certificate of `fill`.
    pub fn add_certificate(&mut self, fill: &Fill) {
        for at in fill.proof().iter().chain([&fill.at]) {
            fill.evidence.holder(*at).into_iter().for_each(|proven| self.add(*at, proven));
        }
    }

    /// The shares of fills of two groups that lack the other group's settlement (A8).
    fn uncertified_shares(&self) -> Vec<(RecordRef, Arc<Proven>)> {
        let evidence = LazyCell::new(|| self.evidence());
        let lacks_one = |(at, proven): &(&RecordRef, &Arc<Proven>)| {
            matches!(proven.get(**at), Some(Record::Filled(it)) if it.share.is_some()
                && it.stage == FillStage::Settled
                && evidence.settling(&it.terms).all(|(other, _)| other.group == at.group))
        };
        self.records.iter().filter(lacks_one).map(|(at, it)| (*at, it.clone())).collect()
    }

    /// Adds the certificates of `shares`, as far as they are found.
    async fn certify(&mut self, gateway: &Gateway, shares: Vec<(RecordRef, Arc<Proven>)>) {
        let search = |(at, proven)| async move { gateway.shared_fill(at, &proven).await };
        let searches: Vec<_> = shares.into_iter().map(search).collect();
        let mut searches = stream::iter(searches).buffer_unordered(FETCHES_AT_ONCE);
        while let Some(found) = searches.next().await {
            found.into_iter().flatten().for_each(|fill| self.add_certificate(&fill));
        }
    }

    /// Sets `answer`'s `evidence`. A group that is cut off must not hide another group's records
    /// from their owner, so references that cannot be had in time are listed as `missing`.
    pub async fn attach(mut self, gateway: &Gateway, answer: &mut Value, wanted: bool) {
        answer["evidence"] = json!([]);
        if !wanted {
            return;
        }
        if !self.is_shallow {
            let shares = if self.is_streamed { Vec::new() } else { self.uncertified_shares() };
            if !(shares.is_empty() && self.to_fetch().is_empty()) {
                let completion = async {
                    let _ = self.complete(gateway).await;
                    self.certify(gateway, shares).await;
                };
                let _ = tokio::time::timeout(limits::PAGE_TIME, completion).await;
            }
            let mut missing = self.absent(|_, record| record.listed());
            missing.extend(self.uncertified_shares().into_iter().map(|(at, _)| at));
            if !missing.is_empty() {
                answer["missing"] = missing.iter().map(RecordRef::to_string).collect();
            }
        }
        let mut holders: Vec<_> = self.records.values().collect();
        holders.sort_by_key(|held| (held.header().group, held.header().height, Arc::as_ptr(held)));
        holders.dedup_by_key(|held| Arc::as_ptr(held));
        let parts = holders.into_iter().filter_map(|proven| {
            proven.cut(|at, _| self.records.get(&at).is_some_and(|held| Arc::ptr_eq(held, proven)))
        });
        let wholes = self.commits.iter().map(|commit| codec::encode(commit.extract()));
        let encoded = parts.map(|part| codec::encode(&part)).chain(wholes);
        answer["evidence"] = encoded.map(|bytes| BASE64_STANDARD.encode(bytes)).collect();
    }
}
