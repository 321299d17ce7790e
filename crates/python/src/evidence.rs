//! Verifies extracts, and finds what they prove together.

use crate::mirror::{Class, Mirror, Mirrored, Object, class, make};
use crate::{codec::exactly, forged, genesis::Genesis, requests::ended_by};
use harbourline_types::{
    self as types, Account, ActionId, Extract, FillCertificate, FillId, GroupId, Handover,
    MarketId, PublicKey, Record, RecordRef, merkle::PartialTree,
};
use harbourline_verify::proof::{Detail, End, Finding, Kind, Question};
use harbourline_verify::{self as verify, Fill, Proven, request_in};
use hashbrown::{HashMap, HashSet};
use pyo3::prelude::*;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pyo3::import_exception!(harbourline.errors, UnknownGroup);
pyo3::import_exception!(harbourline.errors, CannotTell);

/// No Python code runs under a lock here, so no thread can wait for one that waits for the GIL.
fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

#[pyclass(frozen, module = "harbourline._native")]
pub struct Verifier(Arc<Mutex<types::Verifier>>);

fn flaw_of(verifier: &types::Verifier, extract: &Extract) -> PyErr {
    match verifier.genesis().asset(extract.header.header.group) {
        None => UnknownGroup::new_err("a header names an unknown group"),
        Some(_) if extract.proof_holds() => forged("a header is not signed by its group's members"),
        Some(_) => forged("records do not belong to their header"),
    }
}

#[pymethods]
impl Verifier {
    #[new]
    fn new(genesis: &Genesis) -> Verifier {
        Verifier(Arc::new(types::Verifier::new(genesis.0.clone()).into()))
    }

    /// Checks their headers, in one batch. [`Evidence::add`] checks their records.
    fn decode(
        &self,
        encoded: Vec<Bound<pyo3::types::PyBytes>>,
    ) -> PyResult<Mirrored<Vec<Extract>>> {
        let extracts = encoded.iter().map(|it| exactly::<Extract>(it.as_bytes()));
        let (extracts, mut verifier) = (extracts.collect::<PyResult<Vec<_>>>()?, lock(&self.0));
        if !verifier.all_valid(extracts.iter().map(|it| &it.header))
            && let Some(bad) = extracts.iter().find(|it| !verifier.all_valid([&it.header]))
        {
            return Err(flaw_of(&verifier, bad));
        }
        let fits = |it: &Extract| {
            it.records.len().max(it.proof.len()) <= it.header.header.records as usize
        };
        let all = extracts.iter().all(fits).then_some(Mirrored(extracts));
        all.ok_or_else(|| forged("a list in an extract is longer than it can be"))
    }

    fn members(
        &self,
        group: Mirrored<GroupId>,
        lineage: Mirrored<Vec<Handover>>,
    ) -> PyResult<Mirrored<Vec<PublicKey>>> {
        let committee = lock(&self.0).committee(group.0, &lineage.0);
        let committee = committee.ok_or_else(|| forged("a handover does not verify"))?;
        Ok(Mirrored(committee.members().iter().map(|member| member.key).collect()))
    }

    fn check_certificate(&self, certificate: Mirrored<FillCertificate>) -> PyResult<()> {
        let mut verifier = lock(&self.0);
        match verify::unknown_group(verifier.genesis(), &certificate.0.evidence) {
            Some(group) => {
                Err(CannotTell::new_err(verify::SavedError::NoCharter(group).to_string()))
            }
            None => certificate.0.verify(&mut verifier).map_err(forged),
        }
    }
}

/// Verified extracts, in which any record is found at once.
#[pyclass(frozen, module = "harbourline._native")]
pub struct Evidence {
    verifier: Arc<Mutex<types::Verifier>>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    by_place: HashMap<RecordRef, Arc<Proven>>,
    /// The extracts with a `Filled` record of each fill.
    by_fill: HashMap<FillId, verify::Evidence>,
    markets: HashSet<MarketId>,
    /// The trees of the extracts that have been cut, by address. One answer has many fills.
    trees: HashMap<usize, (Arc<Proven>, Option<PartialTree>)>,
}

impl Held {
    fn records(&self) -> impl Iterator<Item = (RecordRef, &Record)> {
        self.by_place.iter().filter_map(|(at, proven)| Some((*at, proven.get(*at)?)))
    }

    fn all(&self) -> verify::Evidence {
        let mut all = verify::Evidence::default();
        self.by_place.values().for_each(|proven| all.add(proven.clone()));
        all
    }

    /// Extracts of just the records at `places`, each from its first holder in `evidence`.
    fn cut(&mut self, evidence: &verify::Evidence, places: &[RecordRef]) -> Vec<Extract> {
        let mut wanted = std::collections::BTreeSet::from_iter(places);
        let part = |proven: &Arc<Proven>| {
            let own = wanted.extract_if(.., |at| proven.get(**at).is_some());
            let indices =
                Some(Vec::from_iter(own.map(|at| at.index))).filter(|it| !it.is_empty())?;
            let tree = self.trees.entry(Arc::as_ptr(proven).addr());
            let (_, tree) = tree.or_insert_with(|| (proven.clone(), proven.extract().tree()));
            proven.extract().part(tree.as_ref()?, &indices)
        };
        evidence.extracts().iter().filter_map(part).collect()
    }
}

#[pymethods]
impl Evidence {
    #[new]
    fn new(verifier: &Verifier) -> Evidence {
        Evidence { verifier: verifier.0.clone(), held: Mutex::default() }
    }

    /// Gives each record that decodes, with its place and the action whose outcome it is.
    fn add<'py>(
        &self,
        py: Python<'py>,
        extract: Mirrored<Extract>,
    ) -> PyResult<Vec<(Object<'py>, Object<'py>, Object<'py>)>> {
        let proven = {
            let mut verifier = lock(&self.verifier);
            let verified = verifier.verify(extract.0).map_err(|bad| flaw_of(&verifier, &bad))?;
            Proven::new(verified, verifier.genesis().id())
        };
        let mut held = lock(&self.held);
        for (at, record) in proven.records() {
            held.by_place.insert(*at, proven.clone());
            let actions = request_in(record).into_iter().flat_map(|it| &it.request.actions);
            held.markets.extend(actions.flat_map(|(_, it)| it.limits()).map(|it| it.market));
            if let Record::Filled(filled) = record {
                held.markets.extend(filled.terms.trades.iter().map(|trade| trade.market));
                held.by_fill.entry(filled.terms.fill).or_default().add(proven.clone());
            }
        }
        drop(held);
        // A broker may have kept a countersigned answer, which has no place in history.
        let counts =
            |id: &ActionId| id.group == proven.header().group && proven.extract().is_committed();
        let mirror = |(at, record): &(RecordRef, Record)| {
            Ok((at.to_py(py)?, record.to_py(py)?, ended_by(record).filter(counts).to_py(py)?))
        };
        proven.records().iter().map(mirror).collect()
    }

    /// Whether a request or a trade is in a market of an asset that may have joined (L7).
    fn names_unknown_market(&self) -> bool {
        let verifier = lock(&self.verifier);
        lock(&self.held).markets.iter().any(|market| verifier.genesis().market(*market).is_none())
    }

    fn certify(&self, at: Mirrored<RecordRef>) -> PyResult<Mirrored<FillCertificate>> {
        let (at, mut verifier, mut held) = (at.0, lock(&self.verifier), lock(&self.held));
        let holder = held.by_place.get(&at);
        let Some((holder, Record::Filled(filled))) = holder.and_then(|it| Some((it, it.get(at)?)))
        else {
            return Err(forged(format!("the evidence has no Filled record at {at}")));
        };
        let mut gathered = verify::Evidence::default();
        let settling = held.by_fill[&filled.terms.fill].extracts();
        [holder].into_iter().chain(settling).for_each(|it| gathered.add(it.clone()));
        gathered.gather(at, &mut verifier, |at| held.by_place.get(&at).cloned());
        let fill = Fill::assemble(verifier.genesis(), at, &gathered);
        let fill =
            fill.ok_or_else(|| forged(format!("the evidence does not prove the fill {at}")))?;
        let evidence = held.cut(&gathered, fill.proof());
        Ok(Mirrored(FillCertificate { terms: fill.terms, evidence }))
    }

    fn cut(&self, places: Mirrored<Vec<RecordRef>>) -> Mirrored<Vec<Extract>> {
        let mut held = lock(&self.held);
        let all = held.all();
        Mirrored(held.cut(&all, &places.0))
    }

    /// The places of the records that the account's changes in `group` count, in order.
    fn concerning(
        &self,
        group: Mirrored<GroupId>,
        account: Mirrored<Account>,
    ) -> Mirrored<Vec<RecordRef>> {
        let held = lock(&self.held);
        let is_own = |(at, record): &(RecordRef, &Record)| {
            at.group == group.0
                && record.concerns(&account.0)
                && !matches!(record, Record::Account(_))
        };
        let own = Vec::from_iter(held.records().filter(is_own));
        let whole =
            |(at, it): &(RecordRef, &Record)| Some(RecordRef { index: it.share()?.whole, ..*at });
        let shared: HashSet<_> = own.iter().filter_map(whole).collect();
        let mut places =
            Vec::from_iter(own.iter().map(|it| it.0).filter(|at| !shared.contains(at)));
        places.sort_unstable();
        Mirrored(places)
    }

    /// What these records show in a dispute. Raises `Forged` unless they are complete.
    fn examine<'py>(
        &self,
        py: Python<'py>,
        kind: &str,
        orders: Mirrored<(ActionId, Option<ActionId>)>,
        is_public: bool,
    ) -> PyResult<Object<'py>> {
        let (order, claimant) = orders.0;
        let kind = match kind {
            "limit" => Kind::Limit,
            "claims" => Kind::Claims,
            "cancel" => Kind::Cancel,
            _ => return Err(crate::bad_request("a proof is of a limit, claims or a cancel")),
        };
        let (found, mut places) = self.find(Question { kind, order, claimant }, is_public)?;
        places.sort_unstable();
        places.dedup();
        let claims = if let Detail::Claims(claims) = &found.detail { &claims[..] } else { &[] };
        let its =
            claims.iter().filter(|it| claimant.is_some_and(|id| it.value.claimants.contains(&id)));
        let attempts = Vec::from_iter(its.map(|it| it.value.fill));
        let trades = Vec::from_iter(found.trades.iter().map(|it| (it.value.id.to_string(), it.at)));
        let tape = Vec::from_iter(found.tape.iter().map(|it| it.value));
        let open_at = matches!(found.end.value, End::Open(_)).then_some(found.end.at);
        let action =
            if let Detail::Limit(signed) = found.detail { Some(signed.action) } else { None };
        let Finding { holds, owner, in_doubt, .. } = found;
        make!(
            py,
            evidence
                .Finding(holds, owner, action, places, trades, tape, attempts, open_at, in_doubt)
        )
    }
}

impl Evidence {
    fn find(&self, question: Question, is_public: bool) -> PyResult<(Finding, Vec<RecordRef>)> {
        let mut verifier = lock(&self.verifier);
        let all = lock(&self.held).all();
        let records = all.extracts().iter().flat_map(|proven| proven.records());
        if !verifier.all_valid(records.filter_map(|(_, record)| request_in(record))) {
            return Err(forged("a request's signature does not verify"));
        }
        match is_public {
            true => Finding::public(question, &all).map_err(forged),
            false => Finding::of(verifier.genesis(), question, &all).map_err(forged),
        }
    }
}
