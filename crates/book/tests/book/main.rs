//! The book, against a naive exchange and rule by rule.

mod hostile;
mod naive;
mod piles;
mod random;
mod rig;
mod rules;
