//! The formats and checks, from outside the crate.

mod attested;
mod blocks;
mod charters;
mod coding;
mod committee;
mod epoch_vectors;
mod epochs;
mod erasure_code;
mod fixture;
mod golden;
mod handover_vectors;
mod handovers;
mod lineage;
mod pages;
mod payments;
mod reads;
mod receipts;
mod report;
mod signed_batches;
mod signed_log;
mod signed_vectors;
mod signing;
mod sizes;
mod topics;
mod validator_set;
mod vectors;
