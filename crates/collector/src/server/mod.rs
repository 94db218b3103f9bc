//! From an accepted connection to the handler of each of its requests.

pub(crate) mod decapsulation;
pub(crate) mod dispatch;
pub(crate) mod gateway;
pub(crate) mod mixing;
pub(crate) mod routes;
pub(crate) mod senders;
pub(crate) mod signer;
