//! Writes certificates and proofs with the command line's code.

use crate::{genesis::Genesis, mirror::Mirrored};
use harbourline_types::{Charter, Extract, FillCertificate, Verifier};
use harbourline_verify::{CheckedFile, Form, Proven, SavedCertificate};
use pyo3::prelude::*;
use std::sync::Arc;

#[pyclass(module = "harbourline._native")]
pub struct File {
    genesis: Arc<harbourline_types::Genesis>,
    /// What does not verify is written as it is, for `verify` to say why.
    file: Result<CheckedFile, String>,
}

impl File {
    fn new(genesis: &Genesis, form: Form, text: String, charters: &[Extract]) -> File {
        let genesis = Arc::new(harbourline_types::Genesis::clone(&genesis.0));
        for charter in Charter::among(&mut Verifier::new(genesis.clone()), charters) {
            genesis.learn_charter(&charter);
        }
        let file = CheckedFile::read(&genesis, form, &text).map_err(|_| text);
        let file = file.map(|it| CheckedFile { grounds: it.grounds_for_strangers(&genesis), ..it });
        File { genesis, file }
    }
}

#[pymethods]
impl File {
    #[staticmethod]
    fn of_fills(
        genesis: &Genesis,
        fills: Mirrored<Vec<FillCertificate>>,
        charters: Mirrored<Vec<Extract>>,
    ) -> File {
        let text = SavedCertificate::of_certificates(&genesis.0, &fills.0).to_json();
        File::new(genesis, Form::Certificate, text, &charters.0)
    }

    #[staticmethod]
    fn of_proof(genesis: &Genesis, text: String, charters: Mirrored<Vec<Extract>>) -> File {
        File::new(genesis, Form::Proof, text, &charters.0)
    }

    /// The readings of the charters that it carries.
    fn charters(&self) -> Mirrored<Vec<Extract>> {
        let vouchers = self.file.iter().flat_map(|it| &it.grounds.vouchers);
        Mirrored(vouchers.map(|it| it.extract().clone()).collect())
    }

    fn finish(&mut self, vouchers: Mirrored<Vec<Extract>>) -> PyResult<String> {
        let file = match &mut self.file {
            Ok(file) => file,
            Err(text) => return Ok(text.clone()),
        };
        let vouchers = Verifier::new(self.genesis.clone()).verify_each(vouchers.0);
        let vouchers = vouchers.into_iter().flatten().map(|it| Proven::new(it, self.genesis.id()));
        file.grounds.vouchers.extend(vouchers);
        let mut text = Vec::new();
        file.write(&self.genesis, &mut text)?;
        Ok(String::from_utf8(text)?)
    }
}
