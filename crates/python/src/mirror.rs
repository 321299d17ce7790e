//! Converts Rust values to the client's frozen dataclasses, and back.

use crate::bad_request;
use harbourline_types::Bytes;
use pyo3::{
    IntoPyObjectExt,
    prelude::*,
    sync::PyOnceLock,
    types::{PyBytes, PyString, PyTuple},
};
use std::sync::Arc;

pub type Object<'py> = Bound<'py, PyAny>;

pub trait Mirror: Sized {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>>;
    /// Raises `BadRequest` for a value that this type cannot hold.
    fn from_py(object: &Object) -> PyResult<Self>;
}

/// An argument or a result that crosses as its mirror.
pub struct Mirrored<T>(pub T);

impl<'py, T: Mirror> FromPyObject<'_, 'py> for Mirrored<T> {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        T::from_py(&object).map(Mirrored)
    }
}

impl<'py, T: Mirror> IntoPyObject<'py> for Mirrored<T> {
    type Target = PyAny;
    type Output = Object<'py>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Object<'py>> {
        self.0.to_py(py)
    }
}

pub fn is_not(object: &Object, wanted: impl std::fmt::Display) -> PyErr {
    bad_request(format!("{:.80} is not {wanted}", format!("{object:?}")))
}

/// A dataclass of the client, which is looked up when it is first needed.
pub struct Class {
    path: (&'static str, &'static str),
    found: PyOnceLock<(Py<PyAny>, Vec<Py<PyString>>)>,
}

pub fn import<'py>(py: Python<'py>, (module, name): (&str, &str)) -> PyResult<Object<'py>> {
    py.import(format!("harbourline.{module}"))?.getattr(name)
}

impl Class {
    pub const fn new(module: &'static str, name: &'static str) -> Class {
        Class { path: (module, name), found: PyOnceLock::new() }
    }

    fn found(&self, py: Python) -> PyResult<&(Py<PyAny>, Vec<Py<PyString>>)> {
        self.found.get_or_try_init(py, || {
            let class = import(py, self.path)?;
            let names = class.getattr("__match_args__")?.extract()?;
            Ok((class.unbind(), names))
        })
    }

    pub fn make<'py, const N: usize>(
        &self,
        py: Python<'py>,
        fields: [Object<'py>; N],
    ) -> PyResult<Object<'py>> {
        self.found(py)?.0.bind(py).call1(PyTuple::new(py, fields)?)
    }

    pub fn is_type_of(&self, object: &Object) -> PyResult<bool> {
        Ok(object.get_type().is(&self.found(object.py())?.0))
    }

    pub fn fields<'a, 'py>(&'a self, object: &'a Object<'py>) -> PyResult<Fields<'a, 'py>> {
        match self.is_type_of(object)? {
            true => Ok(Fields { object, names: self.found(object.py())?.1.iter() }),
            false => Err(is_not(object, format_args!("of the type {}", self.path.1))),
        }
    }
}

/// A dataclass's fields, in order.
pub struct Fields<'a, 'py> {
    object: &'a Object<'py>,
    names: std::slice::Iter<'a, Py<PyString>>,
}

impl Fields<'_, '_> {
    pub fn take<T: Mirror>(&mut self) -> PyResult<T> {
        let name = self.names.next().ok_or_else(|| is_not(self.object, "complete"))?;
        T::from_py(&self.object.getattr(name)?)
    }
}

macro_rules! class {
    ($module:ident . $name:ident) => {{
        static CLASS: Class = Class::new(stringify!($module), stringify!($name));
        &CLASS
    }};
}

macro_rules! make {
    ($py:ident, $module:ident . $class:ident ($($field:expr),*)) => {
        class!($module.$class).make($py, [$($field.to_py($py)?),*])
    };
}

/// Binds the fields of `object`, in order.
macro_rules! take {
    ($object:ident, $module:ident . $class:ident ($($field:ident),*)) => {
        let mut fields = class!($module.$class).fields($object)?;
        $(let $field = fields.take()?;)*
    };
}

/// `Type { fields } => Class`, with the fields in the order that the class has them.
macro_rules! structs {
    ($module:ident: $($type:ident { $($field:ident $(as $way:ident)?),* } => $class:ident,)*) => {$(
        impl Mirror for $type {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                class!($module.$class).make(py, [$($($way)?(&self.$field).to_py(py)?),*])
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                let mut fields = class!($module.$class).fields(object)?;
                Ok($type { $($field: fields.take()?),* })
            }
        }
    )*};
}

/// An enum is a union of classes. A variant `as` a class is just its one field's mirror. With
/// `or Opaque`, the variants that are not listed cross as their bytes.
macro_rules! union {
    ($module:ident: $type:ident $(or $opaque:ident)? {
        $($variant:ident $({ $($named:ident),* })? $(($($unnamed:ident),*))? => $class:ident,)*
    } $({ $($wrapper:ident as $its_module:ident . $its_class:ident,)* })?) => {
        impl Mirror for $type {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                match self {
                    $($type::$variant $({ $($named),* })? $(($($unnamed),*))? => class!($module.$class)
                        .make(py, [$($($named.to_py(py)?),*)? $($($unnamed.to_py(py)?),*)?]),)*
                    $($($type::$wrapper(inner) => inner.to_py(py),)*)?
                    $(#[allow(unreachable_patterns)]
                    other => {
                        let encoded = Bytes::from(codec::encode(other));
                        class!(wire.$opaque).make(py, [encoded.to_py(py)?])
                    })?
                }
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                $(let class = class!($module.$class);
                if class.is_type_of(object)? {
                    let _fields = &mut class.fields(object)?;
                    return Ok($type::$variant
                        $({ $($named: _fields.take()?),* })?
                        $(($({ stringify!($unnamed); _fields.take()? }),*))?);
                })*
                $($(if class!($its_module.$its_class).is_type_of(object)? {
                    return Mirror::from_py(object).map($type::$wrapper);
                })*)?
                $(if let Ok(mut fields) = class!(wire.$opaque).fields(object) {
                    return codec::decode(&fields.take::<Bytes>()?).map_err(bad_request);
                })?
                Err(is_not(object, concat!("of the type ", stringify!($type))))
            }
        }
    };
}

/// An enum with no fields is a `StrEnum` with the same order.
macro_rules! words {
    ($($type:ident => $module:ident . $class:ident,)*) => {$(
        const _: () = {
            static WORDS: Words = Words::new(stringify!($module), stringify!($class));

            impl Mirror for $type {
                fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                    WORDS.all(py)?.get_item(*self as usize)
                }

                fn from_py(object: &Object) -> PyResult<Self> {
                    let position = WORDS.all(object.py())?.index(object).ok();
                    let word = position.and_then(|it| codec::decode(&[it as u8]).ok());
                    word.ok_or_else(|| is_not(object, concat!("a ", stringify!($class))))
                }
            }
        };
    )*};
}

pub struct Words((&'static str, &'static str), PyOnceLock<Py<PyTuple>>);

impl Words {
    pub const fn new(module: &'static str, name: &'static str) -> Words {
        Words((module, name), PyOnceLock::new())
    }

    pub fn all<'py>(&self, py: Python<'py>) -> PyResult<&Bound<'py, PyTuple>> {
        let list = || -> PyResult<_> {
            let members = import(py, self.0)?.try_iter()?.collect::<PyResult<Vec<_>>>()?;
            Ok(PyTuple::new(py, members)?.unbind())
        };
        Ok(self.1.get_or_try_init(py, list)?.bind(py))
    }
}

/// `Type as Other: outward, inward` has a type cross as another. `inward` may refuse.
macro_rules! through {
    ($($type:ty as $other:ty: $outward:expr, $inward:expr;)*) => {$(
        impl Mirror for $type {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                let outward: fn(&$type) -> $other = $outward;
                outward(self).to_py(py)
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                let inward: fn($other) -> Option<$type> = $inward;
                let wanted = concat!("of the type ", stringify!($type));
                inward(Mirror::from_py(object)?).ok_or_else(|| is_not(object, wanted))
            }
        }
    )*};
}

macro_rules! byte_strings {
    ($($type:ident),*) => {$(
        impl Mirror for $type {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                Ok(pyo3::types::PyBytes::new(py, &self.0).into_any())
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                let bytes = object.extract::<&[u8]>().ok().and_then(|it| it.try_into().ok());
                let length = size_of::<$type>();
                bytes.map($type).ok_or_else(|| is_not(object, format_args!("{length} bytes")))
            }
        }
    )*};
}

pub(crate) use {byte_strings, class, make, structs, take, through, union, words};

macro_rules! plain {
    ($($type:ty: $wanted:literal,)*) => {$(
        impl Mirror for $type {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                self.into_bound_py_any(py)
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                object.extract().map_err(|_| is_not(object, $wanted))
            }
        }
    )*};
}

plain! {
    u8: "a whole number from 0 to 2^8 - 1",
    u16: "a whole number from 0 to 2^16 - 1",
    u32: "a whole number from 0 to 2^32 - 1",
    u64: "a whole number from 0 to 2^64 - 1",
    u128: "a whole number from 0 to 2^128 - 1",
    bool: "True or False",
    String: "text",
}

impl Mirror for Bytes {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        Ok(PyBytes::new(py, self).into_any())
    }

    fn from_py(object: &Object) -> PyResult<Self> {
        object.extract().map(Bytes::copy_from_slice).map_err(|_| is_not(object, "bytes"))
    }
}

impl<T: Mirror> Mirror for Option<T> {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        self.as_ref().map_or_else(|| Ok(py.None().into_bound(py)), |it| it.to_py(py))
    }

    fn from_py(object: &Object) -> PyResult<Self> {
        (!object.is_none()).then(|| T::from_py(object)).transpose()
    }
}

fn tuple_of<'py, T: Mirror>(py: Python<'py>, all: &[T]) -> PyResult<Object<'py>> {
    let all = all.iter().map(|it| it.to_py(py)).collect::<PyResult<Vec<_>>>()?;
    Ok(PyTuple::new(py, all)?.into_any())
}

impl<T: Mirror> Mirror for Vec<T> {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        tuple_of(py, self)
    }

    fn from_py(object: &Object) -> PyResult<Self> {
        let all = object.try_iter().map_err(|_| is_not(object, "a sequence"))?;
        all.map(|it| T::from_py(&it?)).collect()
    }
}

impl<T: Mirror> Mirror for Arc<[T]> {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        tuple_of(py, self)
    }

    fn from_py(object: &Object) -> PyResult<Self> {
        Vec::from_py(object).map(Arc::from)
    }
}

impl<T: Mirror, const N: usize> Mirror for [T; N] {
    fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        tuple_of(py, self)
    }

    fn from_py(object: &Object) -> PyResult<Self> {
        Vec::from_py(object)?.try_into().map_err(|_| is_not(object, format_args!("{N} values")))
    }
}

macro_rules! pointers {
    ($($pointer:ident),*) => {$(
        impl<T: Mirror> Mirror for $pointer<T> {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                T::to_py(self, py)
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                T::from_py(object).map($pointer::new)
            }
        }
    )*};
}

pointers!(Box, Arc);

macro_rules! tuples {
    ($(($($type:ident $at:tt),*))*) => {$(
        impl<$($type: Mirror),*> Mirror for ($($type,)*) {
            fn to_py<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
                Ok(PyTuple::new(py, [$(self.$at.to_py(py)?),*])?.into_any())
            }

            fn from_py(object: &Object) -> PyResult<Self> {
                let item = |at: usize| object.get_item(at).map_err(|_| is_not(object, "complete"));
                Ok(($($type::from_py(&item($at)?)?,)*))
            }
        }
    )*};
}

tuples!((A 0, B 1) (A 0, B 1, C 2));
