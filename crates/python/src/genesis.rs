//! A network's genesis file, with the newcomers that have been learnt since.

use crate::bad_request;
use crate::mirror::Mirrored;
use harbourline_types::{
    self as types, Account, Action, ActionId, Asset, Charter, Digest, Domain, Effects, Market,
    MarketId, Millis, Newcomer, Pair, Record, RecordRef, Terms,
};
use harbourline_verify::{Facts, Signed, Told};
use pyo3::prelude::*;
use std::{collections::BTreeMap, sync::Arc};

#[pyclass(frozen, module = "harbourline._native")]
pub struct Genesis(pub Arc<types::Genesis>);

#[pymethods]
impl Genesis {
    #[new]
    fn new(text: &str) -> PyResult<Genesis> {
        Ok(Genesis(types::Genesis::from_json(text).map_err(bad_request)?.into()))
    }

    /// A copy knows no newcomer.
    fn __getnewargs__(&self) -> (String,) {
        (self.0.to_json(),)
    }

    #[getter]
    fn id(&self) -> Mirrored<Digest> {
        Mirrored(*self.0.id())
    }

    #[getter]
    fn name(&self) -> &str {
        &self.0.name
    }

    #[getter]
    fn test_network(&self) -> bool {
        self.0.test_network
    }

    #[getter]
    fn guards_accounts(&self) -> bool {
        self.0.guards_accounts()
    }

    #[getter]
    fn assets(&self) -> Mirrored<Vec<Asset>> {
        Mirrored(self.0.assets.clone())
    }

    #[getter]
    fn founders(&self) -> usize {
        self.0.assets.len()
    }

    #[getter]
    fn markets(&self) -> Mirrored<Vec<Market>> {
        Mirrored(self.0.markets.clone())
    }

    #[getter]
    fn cancel_delays(&self) -> BTreeMap<String, Millis> {
        self.0.cancel_delays.clone()
    }

    #[getter]
    fn admit_window_ms(&self) -> Millis {
        self.0.timings.admit_window_ms
    }

    #[getter]
    fn roster_lease_ms(&self) -> Millis {
        self.0.roster_lease()
    }

    #[getter]
    fn readings_in_a_charter(&self) -> usize {
        Charter::readings_needed(&self.0)
    }

    fn market(&self, number: u64) -> Option<Mirrored<Market>> {
        let Pair { base, quote, lot, tick } = self.0.market(MarketId(number))?;
        Some(Mirrored(Market {
            name: self.0.market_name(MarketId(number))?,
            base,
            quote,
            lot,
            tick,
        }))
    }

    fn learn_newcomer(&self, newcomer: Mirrored<Newcomer>) -> bool {
        self.0.learn_newcomer(&newcomer.0)
    }

    /// What comes before a value that is signed or hashed in `domain`.
    fn prefix(&self, domain: &str) -> PyResult<Vec<u8>> {
        let domain = match domain {
            "request" => Domain::Request,
            "header" => Domain::Header,
            "replacement" => Domain::Handover,
            "terms" => Domain::Terms,
            "pass" => Domain::Pass,
            other => return Err(bad_request(format!("{other} is no domain"))),
        };
        Ok(domain.message(self.0.id(), &()))
    }

    /// Why `record` cannot be a sound group's answer to the action `id`, as `owner` signed it.
    fn misfit(
        &self,
        signed: Mirrored<(ActionId, Account, Action)>,
        is_full_size: bool,
        answer: Mirrored<(Record, Vec<Terms>, Option<Effects>)>,
    ) -> Option<String> {
        let ((id, owner, action), (record, fills, effects)) = (signed.0, &answer.0);
        let signed = Signed {
            id,
            owner,
            key: owner,
            action,
            client_id: None,
            inherited: None,
            is_full_size,
            memo: None,
        };
        let at = RecordRef { group: id.group, height: 0, index: 0 };
        let (fills, effects) = (fills.iter().collect(), effects.as_ref());
        let told = Told { at, record, time: 0, fills, effects };
        Facts::of(&self.0, &told, Some(signed)).err().map(|misfit| misfit.to_string())
    }
}
