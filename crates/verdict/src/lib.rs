//! Judges receipts and statements, and says what they prove. `tidelog verify` and a gateway's
//! `POST /v1/verify` are both this code.
//!
//! A [`Judge`] needs nothing but a cluster with its handover proofs. It asks the validators only
//! for the proofs of an epoch that it does not know yet, and to confirm what retired keys could
//! have forged (rule H9).

mod judge;
pub mod lines;
mod receipt;
mod statement;
mod strict_json;

pub use judge::{Judge, Malformed, Surroundings, Terms, Undecided, Unproven};
pub use statement::is_statement;
pub use strict_json::parse;
