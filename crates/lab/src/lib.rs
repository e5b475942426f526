//! The lab runs a [`scenario`] on real validator processes and judges what came of it.

pub mod children;
pub mod clients;
pub mod links;
pub mod machines;
pub mod record;
pub mod report;
pub mod scenario;
pub mod verdict;
mod words;
