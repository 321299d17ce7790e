//! A field that follows from the others, and is worked out at most once.

use std::hash::{Hash, Hasher};
use std::sync::OnceLock;

/// It is no part of its holder's value: all are equal, and a clone is blank. So a holder may be
/// changed only before this is first read, or as a clone.
#[derive(Debug)]
pub struct Derived<T>(OnceLock<T>);

impl<T> std::ops::Deref for Derived<T> {
    type Target = OnceLock<T>;

    fn deref(&self) -> &OnceLock<T> {
        &self.0
    }
}

impl<T> Default for Derived<T> {
    fn default() -> Self {
        Derived(OnceLock::new())
    }
}

impl<T> Clone for Derived<T> {
    fn clone(&self) -> Self {
        Derived::default()
    }
}

impl<T> PartialEq for Derived<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Derived<T> {}

impl<T> Hash for Derived<T> {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[test]
fn a_clone_works_its_value_out_anew() {
    let first = Derived::default();
    assert_eq!([1, 2].map(|value| *first.get_or_init(|| value)), [1, 1]);
    assert_eq!(*first.clone().get_or_init(|| 3), 3);
}
