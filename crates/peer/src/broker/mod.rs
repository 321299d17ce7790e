//! The broker's role: it takes clients' requests to the groups that must order them.

pub mod fetches;
pub mod routes;
