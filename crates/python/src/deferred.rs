//! Fields that become Python objects only when they are read. Most of a fill's proof never is.

use crate::mirror::{Mirror, Object};
use pyo3::{IntoPyObjectExt, prelude::*};

type Mirroring = dyn for<'py> Fn(Python<'py>) -> PyResult<Object<'py>> + Send + Sync;

/// What such a field holds until then. `structs.deferring` hides it from every reader.
#[pyclass(frozen, module = "harbourline._native")]
pub struct Deferred(Box<Mirroring>);

#[pymethods]
impl Deferred {
    fn mirror<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        self.0(py)
    }
}

/// Has a field cross as a [`Deferred`].
pub struct OnDemand<'a, T>(pub &'a T);

impl<T: Mirror + Clone + Send + Sync + 'static> OnDemand<'_, T> {
    pub fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        let value = self.0.clone();
        Deferred(Box::new(move |py| value.to_py(py))).into_bound_py_any(py)
    }
}
